#include "cluster/results/driver/driver.h"

#include <algorithm>

#include "base/core/log.h"
#include "cluster/control/state.h"

namespace stitch::results {
namespace {

// Work on a heap that has overflowed to disk takes longer, and starting it again makes that worse.
constexpr int kOverflowSlowness = 8;
// A step that yields is put off while answers are old. But they may be so for other reasons, and
// the backlog must shrink. So the pause is only a part of its windows' time, which rises from
// nothing at the first age to the most at the second.
constexpr Nanos kFreshAge = 2000 * kMillisecond;
constexpr Nanos kStaleAge = 3000 * kMillisecond;
constexpr Nanos kMostPauseForAWindow = kWindowLength * 2 / 5;
constexpr size_t kMostUnstored = 3;
constexpr Nanos kPostponement = 50 * kMillisecond;
constexpr Nanos kQuickSurvey = 200 * kMillisecond;
constexpr Nanos kProbation = 20 * kSecond;
constexpr Nanos kLostAfter = 30 * kSecond;
// A step that catches up covers at most this many windows with records,
constexpr uint32_t kStepWindows = 64;
constexpr uint32_t kYieldingStepWindows = 16;
// and about this many bytes of them.
constexpr uint64_t kStepBytes = 32 << 20;
// A stream that ends has records in no more than so many further windows.
constexpr Window kTailWindows = 3;
// Who a host is shows in so many windows.
constexpr Window kAcquainted = 2;
// The partitions are made fewer once a quarter of them would have done for so long.
constexpr Nanos kLongCalm = 600 * kSecond;

// Adds what `from` lacks within `windows`.
void CopyLacks(const wire::Stretch& from, WindowRange windows, wire::Stretch& to) {
  for (const wire::Stretch::Lack& lack : from.lacks()) {
    const WindowRange part = Overlap(FromWire(lack.windows()), windows);
    if (!Empty(part)) *(*to.add_lacks() = lack).mutable_windows() = ToWire(part);
  }
}

}  // namespace

Driver::Driver(Context& context, const Pending& pending, Options options)
    : context_(context),
      pending_(pending),
      options_(std::move(options)),
      patience_(options_.setbacks.patience()),
      era_(context.loop.Random() | 1),
      seal_(options_.seal),
      epoch_(context.view.state().epoch()),
      steady_since_(context.loop.Steady()),
      stored_before_(options_.first),
      laggards_(options_.setbacks.laggards()) {
  // The window before gives a cold start the callees that ended in it.
  const Window first = options_.first - (options_.cold ? 1 : 0);
  position_ = {first, first, context.view.state().roster_revision()};
  if (options_.cold) return;
  const wire::Catalog& sealed = context.catalogs.sealed;
  bool linked = false;
  if (const wire::Stretch* before = pending.EndingAt(first)) {
    start_ = before->era();
    digest_ = before->digest();
    linked = before->linked();
  } else if (!sealed.eras().empty()) {
    start_ = *sealed.eras().rbegin();
    digest_ = sealed.digest();
    linked = sealed.linked();
  }
  if (linked) start_.set_partitions(1);
}

bool Driver::Broken() {
  const pb::ControlState& state = context_.view.state();
  const Nanos now = context_.loop.Steady();
  const Sites fit = FitSites(context_);
  if (std::exchange(fit_, fit.size()) != fit.size()) steady_since_ = now;
  if (std::exchange(epoch_, state.epoch()) != epoch_) {
    steady_since_ = now;
    const pb::Member* linker = FindById(state.members(), linker_.id());
    outdated_ |= linker_.id() != 0 && (linker == nullptr || !linker->live() ||
                                       linker->incarnation() != linker_.incarnation());
    const std::vector<std::string> live = LiveAddresses(state, false);
    outdated_ |= std::ranges::any_of(
        suppliers_, [&](const std::string& one) { return std::ranges::count(live, one) == 0; });
  }
  if (const size_t nodes = layout_.nodes.size(); nodes > 0) {
    moving_ |= !std::ranges::all_of(layout_.nodes, [&](auto& one) { return fit.contains(one); });
    moving_ |= nodes < std::min<size_t>(CopiesOf(state), fit.size());
    outdated_ |= nodes > 1 && !layout_.SpansZones() && SpanZones(fit);
    // A node that crashes again and again must not start an era each time: each adds to every seal.
    moving_ |= now - steady_since_ >= kProbation &&
               Layout::NodesFor(layout_.partitions, fit.size()) > nodes;
  }
  return breakdown_ || outdated_ || (moving_ && Idle());
}

bool Driver::CanJoin() const {
  return !gathering_ && !moving_ && context_.loop.Steady() >= not_before_ &&
         linked_.size() <
             (context_.budget.tight() ? 1 : kMostUnstored - (plan_.goal.yields ? 1 : 0));
}

void Driver::Join(Goal goal) {
  STITCH_CHECK(!std::exchange(gathering_, true));
  plan_ = {.goal = goal};
  if (started_) return Gather();
  if (!ChooseLinker()) return Postpone();
  start_.id() == 0 ? Start({}) : FindResidue(false);
}

std::vector<Layout::Candidate> Driver::Candidates() const {
  std::vector<Layout::Candidate> candidates;
  for (const auto& [address, zone] : FitSites(context_)) {
    const auto used = context_.disk_used.find(address);
    candidates.push_back({address, used == context_.disk_used.end() ? 0 : used->second,
                          address == linker_.address(), zone});
  }
  return candidates;
}

// Its disk is the first of the layout, so the emptiest is best. If the coordinator links, one death
// can take both.
bool Driver::ChooseLinker() {
  const pb::ControlState& state = context_.view.state();
  const std::vector<Layout::Candidate> candidates = Candidates();
  const auto best = std::ranges::min_element(candidates, {}, [&](const Layout::Candidate& one) {
    return std::tuple(laggards_.contains(one.address), one.address == options_.avoid,
                      one.disk_used);
  });
  if (best == candidates.end()) return false;
  linker_ = *std::ranges::find_if(state.members(), [&](const pb::Member& member) {
    return member.live() && member.address() == best->address;
  });
  return true;
}

// Mostly any one copy will do, and then no slow node is waited for.
void Driver::FindResidue(bool thorough) {
  const WindowRange last{position_.next - 1, position_.next};
  const auto choose = [this, last, thorough](const Inventory& inventory) {
    const Window sealed_before = EndOf(inventory.catalogs.sealed);
    if (sealed_before > position_.next) return Fail("the seal has moved past it");
    wire::StartRequest residue;
    for (uint32_t partition = 0; partition < start_.partitions(); ++partition) {
      const Series series{start_.id(), partition, Category::kResidue};
      const Inventory::Source source = inventory.Find(series, last, context_.loop.Random());
      if (source.node == nullptr) continue;
      wire::StartRequest::Part& part = *residue.add_residue();
      part.set_address(source.node->address);
      *part.mutable_series() = ToWire(series);
    }
    const size_t missing = start_.partitions() - residue.residue_size();
    if (missing == 0) return Start(residue);
    if (!thorough) return FindResidue(true);
    if (sealed_before < position_.next) {
      return Fail("no live node holds the residue that it starts from",
                  {.stranded = true, .residue_gone = inventory.silent.empty() ? start_.id() : 0});
    }
    if (!LostForGood(inventory))
      return Fail("no live node holds a part of the seal's residue", {.stranded = true});
    Log("every copy of {} parts of the seal's residue is gone: the requests that were open at {} s "
        "will be incomplete, and the audit will not balance",
        missing, StartOf(position_.next) / kSecond);
    Start(residue);
  };
  std::vector<std::string> asked = LiveAddresses(context_.view.state(), false);
  if (!thorough) std::erase_if(asked, [&](auto& one) { return laggards_.contains(one); });
  TakeSurvey(context_.network, asked, last, context_.catalogs.sealed,
             thorough ? patience_ : kQuickSurvey, lifetime_.Guard(choose));
}

// Waiting is right while any disk may yet turn up. After that it would stop the cluster for ever.
bool Driver::LostForGood(const Inventory& inventory) {
  const Nanos now = context_.loop.Steady();
  auto& [seal, since] = context_.residue_missing;
  const bool all_heard = std::ssize(inventory.nodes) == context_.view.state().members_size() &&
                         std::ranges::none_of(inventory.nodes, &Inventory::Node::unwilling);
  if (!all_heard || seal != std::pair(position_.next, epoch_))
    context_.residue_missing = {{position_.next, epoch_}, now};
  return now - since >= kLostAfter;
}

void Driver::Start(const wire::StartRequest& residue) {
  wire::StartRequest request = residue;
  request.set_era(era_);
  request.set_slot(options_.slot);
  request.set_window(position_.next);
  *request.mutable_seam() = context_.catalogs.sealed.seam();
  request.set_timeout_ns(patience_);
  const auto next = [this, asked_at = context_.loop.Steady()](const Letter<wire::Status>& reply) {
    if (!reply.head.error().empty()) {
      return Fail(reply.head.error(), {.timed_out = context_.loop.Steady() - asked_at >= patience_,
                                       .laggards = {linker_.address()}});
    }
    started_ = true;
    // The goal is old by now.
    gathering_ = false;
    options_.changed();
  };
  CallOne(context_.network, linker_.address(), kStart, {request},
          2 * patience_ * (context_.budget.tight() ? kOverflowSlowness : 1), lifetime_.Guard(next));
}

Nanos Driver::Deadline() const {
  if (context_.budget.tight()) return patience_ * kOverflowSlowness;
  return Hurried() ? options_.setbacks.Deadline(context_.loop.Steady()) : patience_;
}

bool Driver::ChooseOwners() {
  const pb::ControlState& state = context_.view.state();
  const Window reach = plan_.goal.reach;
  plan_.roster_revision = state.roster_revision();
  std::map<NodeId, wire::GatherRequest::Owner*> owners;
  for (const pb::Tenure& tenure : state.roster()) {
    if (tenure.ending() == pb::COPIES_LOST) plan_.stretch.add_lost(tenure.id());
    if (tenure.id() > position_.roster_revision) {
      AddLack(plan_.stretch, tenure.id(),
              {std::max(tenure.first_window(), position_.next), position_.read_before});
    }
    const Progress progress = context_.view.ProgressOf(tenure);
    const bool spent =
        progress.complete_before >= reach && progress.data_before <= position_.read_before;
    if (spent || tenure.first_window() >= reach) continue;
    plan_.first_windows[tenure.id()] = tenure.first_window();
    if (progress.complete_before < reach) plan_.late.insert(tenure.id());
    // A host that joins later was untraced until then, so its callees have been requests anyway.
    const Window data_from = context_.catalogs.sealed.data_from();
    if (progress.complete_before < std::min(reach, tenure.first_window() + kAcquainted) &&
        (data_from == 0 || tenure.first_window() < data_from + kAcquainted)) {
      plan_.stranger = {tenure.id(), progress.complete_before};
    }
    const pb::Member* member = FindById(state.members(), tenure.owner());
    if (member == nullptr || !member->live()) {
      if (!Hurried() && !plan_.late.contains(tenure.id())) return false;
      plan_.ownerless.push_back(tenure.id());
      continue;
    }
    wire::GatherRequest::Owner*& owner = owners[member->id()];
    if (owner == nullptr) {
      owner = plan_.request.add_owners();
      owner->set_address(member->address());
      owner->set_laggard(Hurried() && laggards_.contains(member->address()));
    }
    owner->add_tenures(tenure.id());
  }
  return true;
}

void Driver::Gather() {
  plan_.began = context_.loop.Steady();
  // Its first step needs a window more than owners always give.
  const bool cold = position_.next < options_.first;
  if (cold) plan_.goal.reach = std::min(plan_.goal.reach, options_.first + 1 + kSkewWindows);
  plan_.goal.everything &= !cold;
  if (!ChooseOwners()) return Postpone();
  wire::GatherRequest& request = plan_.request;
  request.set_era(era_);
  request.set_number(++gathers_);
  request.set_deadline_ns(Deadline());
  const uint64_t room = std::min({kStepBytes, context_.budget.limit(Budget::kResultMemory) / 24,
                                  context_.budget.limit(Budget::kResultDisk) / 96});
  wire::PushesRequest& ask = *request.mutable_ask();
  *ask.mutable_windows() = ToWire(WindowRange{position_.read_before, plan_.goal.reach});
  ask.set_most_windows(plan_.goal.yields ? kYieldingStepWindows : kStepWindows);
  ask.set_most_bytes(cold ? UINT64_MAX : room / std::max(request.owners_size(), 1));
  ask.set_yields(plan_.goal.yields);
  ask.set_presumes(!plan_.late.empty());
  const auto next = [this](const Letter<wire::GatherReply>& reply) {
    if (!reply.head.error().empty()) {
      const bool silent = context_.loop.Steady() - plan_.began >= plan_.request.deadline_ns();
      return Fail(reply.head.error(),
                  silent ? Breakdown{.timed_out = true, .laggards = {linker()}} : Breakdown());
    }
    if (reply.head.owners_size() != plan_.request.owners_size())
      return Fail("the linker's manifest is malformed");
    if (ForgiveSilence(reply.head)) Link(reply.head);
  };
  CallOne(context_.network, linker_.address(), kGather, {request}, 2 * request.deadline_ns(),
          lifetime_.Guard(next));
}

bool Driver::ForgiveSilence(const wire::GatherReply& gathered) {
  bool waits = false;
  for (int i = 0; i < gathered.owners_size(); ++i) {
    const wire::GatherRequest::Owner& owner = plan_.request.owners(i);
    const std::string& error = gathered.owners(i).error();
    if (error.empty()) {
      laggards_.erase(owner.address());
      continue;
    }
    laggards_.insert(owner.address());
    // The linker has read a window ahead, whose hops that owner would have to supply.
    if (Hurried() && suppliers_.contains(owner.address())) {
      Fail(error, {.laggards = laggards_});
      return false;
    }
    waits |= !Hurried() && !std::ranges::all_of(owner.tenures(), [&](TenureId tenure) {
      return plan_.late.contains(tenure);
    });
  }
  if (!waits) return true;
  if (context_.loop.Steady() - plan_.began < plan_.request.deadline_ns()) {
    Postpone();
  } else {
    Fail("an owner did not push its records", {.timed_out = true});
  }
  return false;
}

Window Driver::ReachOf(const wire::GatherReply& gathered) const {
  Window reach = plan_.goal.reach;
  for (int i = 0; i < gathered.owners_size(); ++i) {
    const wire::PushesReply& owner = gathered.owners(i);
    if (!owner.error().empty()) continue;
    reach = std::min(reach, owner.reach());
    for (int index = 0; const TenureId tenure : plan_.request.owners(i).tenures()) {
      const Window passed = owner.tenures(index++).complete_before();
      // A new owner may not yet have sliced as far as the old one did.
      if (!plan_.late.contains(tenure)) reach = std::min(reach, passed);
    }
  }
  if ((plan_.goal.everything && reach == plan_.goal.reach) || reach > pending_.end()) return reach;
  // Only at the end of a stretch does it show whether the next one needs another link.
  for (auto stretch = pending_.all().rbegin(); stretch != pending_.all().rend(); ++stretch) {
    const Window stop = WindowsOf(*stretch).end;
    if (stop <= std::max(position_.next, options_.first)) break;
    if (stop + kSkewWindows <= reach) return stop + kSkewWindows;
  }
  return reach;
}

void Driver::Lay(const wire::GatherReply& gathered) {
  const Nanos now = context_.loop.Steady();
  const size_t needed =
      1 + gathered.most_bytes() / BytesForAPartition(context_.options, context_.budget);
  if (layout_.nodes.empty()) {
    // With room to grow. Beside others, the linker's own partition has no pieces.
    layout_ = Layout::Choose(Candidates(), needed * 3 / 2);
    if (layout_.partitions > 1) ++layout_.partitions;
    busy_at_ = now;
  }
  const size_t assembled = std::max<size_t>(layout_.partitions - 1, 1);
  if (4 * needed > assembled || assembled == 1) busy_at_ = now;
  linked_bytes_ += gathered.bytes();
  const bool spares = assembled < layout_.nodes.size();
  const bool filled = linked_bytes_ > BytesBeforeMoving(context_.budget) * assembled;
  moving_ |= (spares && (needed > assembled || filled)) || now - busy_at_ > kLongCalm;
}

void Driver::NoteLacks(const wire::GatherReply& gathered, Window reach) {
  const auto lack = [&](TenureId tenure, WindowRange windows, std::optional<uint64_t> end = {}) {
    const Window first = std::max(position_.read_before, plan_.first_windows.at(tenure));
    AddLack(plan_.stretch, tenure, Overlap(windows, {first, reach}), end);
  };
  for (const TenureId tenure : plan_.ownerless) lack(tenure, {0, reach});
  suppliers_.clear();
  for (int i = 0; i < gathered.owners_size(); ++i) {
    const wire::PushesReply& owner = gathered.owners(i);
    for (int index = 0; const TenureId tenure : plan_.request.owners(i).tenures()) {
      Window unread = 0;
      if (owner.error().empty()) {
        const wire::PushesReply::Tenure& own = owner.tenures(index++);
        unread = own.complete_before();
        // A stream that has stopped mostly stays so. Then its pushes are what its end will add.
        if (own.has_presumed_end()) {
          lack(tenure, {unread, unread + kTailWindows}, own.presumed_end());
          unread += kTailWindows;
        }
        if (unread >= reach) suppliers_.insert(plan_.request.owners(i).address());
      }
      lack(tenure, {unread, reach});
    }
  }
}

wire::Placement Driver::Place(const wire::Stretch& stretch) const {
  wire::Placement placement;
  placement.set_era(era_);
  placement.set_partitions(layout_.partitions);
  placement.mutable_addresses()->Assign(layout_.nodes.begin(), layout_.nodes.end());
  placement.mutable_zones()->Assign(layout_.zones.begin(), layout_.zones.end());
  placement.set_copies(std::min<int>(CopiesOf(context_.view.state()), layout_.nodes.size()));
  placement.set_seal(seal_);
  // One block that is dated too early would expire all results before it.
  placement.set_written(std::max(context_.view.NowOrLater(), StartOf(WindowsOf(stretch).end)));
  placement.set_sketch(stretch.kind() == wire::Stretch::SKETCH);
  placement.set_timeout_ns(patience_);
  return placement;
}

void Driver::Link(const wire::GatherReply& gathered) {
  const pb::ControlState& state = context_.view.state();
  const Goal& goal = plan_.goal;
  const Window reach = ReachOf(gathered);
  const bool drained = goal.everything && reach == goal.reach;
  const Position after{drained ? reach : reach - kSkewWindows, reach, plan_.roster_revision,
                       drained};
  const WindowRange kept{std::max(position_.next, options_.first), after.next};
  if (plan_.stranger && plan_.stranger->second >= reach) plan_.stranger.reset();
  if (Empty(kept) || FitSites(context_).empty()) return Postpone();
  Lay(gathered);
  NoteLacks(gathered, reach);

  wire::Stretch& stretch = plan_.stretch;
  stretch.MergeFrom(StretchOf(era_, layout_.partitions, kept));
  stretch.set_linked(true);
  stretch.set_read_before(reach);
  stretch.set_roster_revision(after.roster_revision);
  stretch.set_drained(drained);
  stretch.set_unfit(position_.next < kept.begin);
  CopyLacks(std::exchange(unsettled_, {}), {kept.begin, kEndOfTime}, stretch);
  CopyLacks(stretch, {after.next, kEndOfTime}, unsettled_);
  // No stream ends there, so the step is linked again whatever becomes of that one.
  if (plan_.stranger) {
    const auto [tenure, passed] = *plan_.stranger;
    AddLack(stretch, tenure, {std::max(kept.begin, passed), reach}, UINT64_MAX);
  }
  const bool may_change = goal.unsound || stretch.unfit() || !stretch.lacks().empty();
  if (context_.crowded && may_change && !drained) {
    stretch.set_kind(wire::Stretch::SKETCH);
    stretch.set_useless(true);
    stretch.set_unfit(true);
  }
  if (std::ssize(layout_.nodes) >= CopiesOf(state)) stretch.set_whole_in(state.epoch());

  wire::LinkRequest request;
  request.set_era(era_);
  request.set_gathered(gathers_);
  request.set_read_before(reach);
  *request.mutable_windows() = ToWire(WindowRange{position_.next, after.next});
  request.set_first_kept(kept.begin);
  request.set_everything(drained);
  request.set_yields(goal.yields);
  request.set_strangers(plan_.stranger.has_value());
  *request.mutable_placement() = Place(stretch);
  request.set_deadline_ns(Deadline());
  const Nanos now = context_.loop.Steady();
  const auto next = [this, &linked = linked_.emplace_back(Step{stretch}), began = plan_.began, now,
                     slow = goal.yields ? patience_ : 2 * kWindowLength](
                        const Letter<wire::LinkReply>& letter) {
    const wire::LinkReply& reply = letter.head;
    const Nanos took = context_.loop.Steady() - now;
    if (!reply.error().empty()) {
      return Fail(reply.error(), {.timed_out = took >= patience_,
                                  .laggards = {reply.silent().begin(), reply.silent().end()}});
    }
    wire::Stretch& done = linked.step.stretch;
    done.set_digest(reply.digest());
    done.set_ledger(reply.ledger());
    done.set_data_from(reply.data_from());
    linked.step.wanted = reply.wanted();
    linked.stored = true;
    if (now - began + took >= slow && complaints_.Due(now)) {
      Log("a join of {} windows on {} took {} ms to gather, and {} ms to link, assemble and store",
          WindowsOf(done).end - WindowsOf(done).begin, linker(), (now - began) / kMillisecond,
          took / kMillisecond);
    }
    options_.changed();
  };
  // Long enough for the steps before it, and to try other assemblers and disks.
  const Nanos timeout = 6 * patience_ * (context_.budget.tight() ? kOverflowSlowness : 1);
  CallOne(context_.network, linker_.address(), kLink, {request}, timeout, lifetime_.Guard(next));

  if (goal.yields) {
    const Nanos excess = std::clamp(context_.AgeOfPending(), kFreshAge, kStaleAge) - kFreshAge;
    not_before_ = now + kMostPauseForAWindow * excess / (kStaleAge - kFreshAge) *
                            std::min<Window>(kept.end - kept.begin, kYieldingStepWindows);
  }
  position_ = after;
  gathering_ = false;
  options_.changed();
}

std::optional<Driver::Step> Driver::TakeStored(uint64_t seal) {
  seal_ = seal;
  if (linked_.empty() || !linked_.front().stored) return std::nullopt;
  Step step = std::move(linked_.front().step);
  linked_.pop_front();
  step.stretch.set_follows(std::exchange(digest_, step.stretch.digest()));
  stored_before_ = WindowsOf(step.stretch).end;
  return step;
}

void Driver::Postpone() {
  gathering_ = false;
  not_before_ = context_.loop.Steady() + kPostponement;
}

void Driver::Fail(const std::string& error, Breakdown breakdown) {
  if (breakdown_) return;
  Log("a join failed near window {}, and will start again: {}", position_.next, error);
  breakdown_ = std::move(breakdown);
  options_.changed();
}

}  // namespace stitch::results
