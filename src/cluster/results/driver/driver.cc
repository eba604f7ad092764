#include "cluster/results/driver/driver.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "analysis/join/clock_steps.h"
#include "base/core/log.h"
#include "cluster/control/state.h"
#include "cluster/control/zones.h"
#include "cluster/results/late/apartness.h"

namespace stitch::results {
namespace {

constexpr size_t kMostUnstored = 4;
// Until it is stored, a step takes about so many times the bytes of its records and residue. A
// linker that does not assemble needs half.
constexpr uint64_t kMemoryFactor = 8;
constexpr Nanos kPostponement = 50 * kMillisecond;
constexpr Nanos kQuickSurvey = 200 * kMillisecond;
constexpr Nanos kLostAfter = 30 * kSecond;
// A step that catches up covers about this many bytes of records for each linker.
constexpr uint64_t kStepBytes = 32 << 20;
// A preview goes on without an owner that has not pushed by then.
constexpr Nanos kPushDeadline = 500 * kMillisecond;
// The exact lane has no deadline: lost calls, lost members and bad disks end its steps. This many
// times its patience bounds only what none of those shows.
constexpr int kExactTimeouts = 10;
// Hosts that are slowed may get no further until the seal moves.
constexpr Nanos kLongestCrossing = 30 * kSecond;
constexpr Nanos kSlowExactStep = 12 * kSecond;

}  // namespace

Driver::Driver(Context& context, Options options)
    : context_(context),
      options_(std::move(options)),
      era_(context.loop.Random() | 1),
      seal_(options_.seal),
      team_(context, options_.preview, options_.team),
      position_{options_.first, options_.first} {
  const wire::Catalog& sealed = context.catalogs.sealed;
  if (!sealed.eras().empty()) start_ = *sealed.eras().rbegin();
  if (sealed.linkers() > 0) start_.set_partitions(sealed.linkers());
  if (options_.first == EndOf(sealed)) return;
  STITCH_CHECK(options_.preview);
  // The window before gives it the callees that ended there.
  position_ = {options_.first - 1, options_.first - 1};
  SkipResidue();
}

void Driver::SkipResidue() {
  cold_ = true;
  // A callee can seem to begin in a later window than its caller has ended in.
  unread_.SkipTo(position_.next + kSkewWindows);
}

void Driver::Review() {
  team_.Review();
  if (!started_ || Idle()) return;
  const Nanos began = linked_.empty() ? plan_.began : linked_.front().step.began;
  if (context_.loop.Steady() - began < options_.patience) return;
  for (const std::string& address : context_.unfit) {
    if (team_.Uses(address))
      return Fail({fmt::format("the disk of {} holds it up", address), {address}});
  }
}

bool Driver::CanJoin() const {
  // The seal has stood since the last driver failed, and later steps would only delay the first.
  const bool first = !options_.preview && !linked_.empty() &&
                     WindowsOf(linked_.front().step.stretch).begin == options_.first;
  const size_t most = team_.Tight() || first ? 1 : kMostUnstored;
  const bool fits = linked_.empty() || (linked_.size() + 1) * step_memory_ <= team_.Memory();
  return !breakdown_ && !pushing_ && !linking_ && !team_.outgrown() && linked_.size() < most &&
         fits && context_.loop.Steady() >= not_before_;
}

void Driver::Join(Goal goal, Rank rank, uint32_t most_windows) {
  STITCH_CHECK(!std::exchange(pushing_, true));
  plan_ = {.goal = goal, .rank = rank, .most_windows = most_windows};
  if (started_) return Push();
  if (!team_.ChooseLinkers(context_.catalogs.sealed.linkers())) return Postpone();
  start_.id() == 0 ? Start({}) : FindResidue(false);
}

// Mostly any one copy will do, and then no slow node is waited for.
void Driver::FindResidue(bool thorough) {
  std::vector<std::string> asked = LiveAddresses(context_.view.state(), false);
  if (!thorough) std::erase_if(asked, [&](auto& one) { return laggards_.contains(one); });
  TakeSurvey(context_.network, asked, {start_.windows().end() - 1, start_.windows().end()},
             context_.catalogs.sealed, thorough ? options_.patience : kQuickSurvey,
             lifetime_.Guard([=, this](const Inventory& all) { ChooseResidue(all, thorough); }));
}

void Driver::ChooseResidue(const Inventory& inventory, bool thorough) {
  const WindowRange last{start_.windows().end() - 1, start_.windows().end()};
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
  if (options_.preview && missing > 0) SkipResidue();
  // Every part has all that is known of hosts.
  while (cold_ && residue.residue_size() > 1) residue.mutable_residue()->RemoveLast();
  if (cold_ || missing == 0) return Start(residue);
  if (!thorough) return FindResidue(true);
  if (!LostForGood(inventory)) return Fail({"no live node holds a part of the seal's residue"});
  Log("every copy of {} parts of the seal's residue is gone: the requests that were open at {} s "
      "will be incomplete, and the audit will not balance",
      missing, StartOf(position_.next) / kSecond);
  Start(residue);
}

// Waiting is right while any disk may yet turn up. After that it would stop the cluster for ever.
bool Driver::LostForGood(const Inventory& inventory) {
  const Nanos now = context_.loop.Steady();
  auto& [seal, since] = context_.residue_missing;
  const uint64_t epoch = context_.view.state().epoch();
  const bool all_heard = std::ssize(inventory.nodes) == context_.view.state().members_size() &&
                         std::ranges::none_of(inventory.nodes, &Inventory::Node::unwilling) &&
                         EndOf(inventory.catalogs.sealed) == position_.next;
  if (!all_heard || seal != std::pair(position_.next, epoch))
    context_.residue_missing = {{position_.next, epoch}, now};
  return now - since >= kLostAfter;
}

void Driver::Start(const wire::StartRequest& residue) {
  wire::StartRequest request = residue;
  request.set_era(era_);
  request.set_preview(options_.preview);
  request.set_window(position_.next);
  request.set_residue_end(start_.windows().end());
  request.set_cold(cold_);
  *request.mutable_seam() = seam_;
  request.set_timeout_ns(options_.patience);
  const std::vector<std::string>& linkers = team_.linkers();
  request.mutable_linkers()->Assign(linkers.begin(), linkers.end());
  request.set_own_residue(!cold_ && context_.catalogs.sealed.linkers() == linkers.size() &&
                          std::cmp_equal(residue.residue_size(), linkers.size()));
  auto requests = ToEach(linkers, request);
  for (int seat = 0; auto& [address, letter] : requests) {
    if (request.own_residue()) {
      letter.head.clear_residue();
      *letter.head.add_residue() = residue.residue(seat);
    }
    letter.head.set_seat(seat++);
  }
  const auto next = [this](const Replies<wire::Status>& replies) {
    Breakdown breakdown{replies.error};
    for (size_t seat = 0; seat < replies.each.size(); ++seat) {
      if (!replies.each[seat].head.error().empty()) breakdown.silent.insert(team_.linkers()[seat]);
    }
    if (!replies.error.empty()) return Fail(breakdown);
    started_ = true;
    // The goal is old by now.
    pushing_ = false;
    options_.changed();
  };
  CallAll(context_.network, kStart, std::move(requests), Timeout(), lifetime_.Guard(next));
}

Nanos Driver::Timeout() const {
  return options_.patience * (options_.preview ? 1 : kExactTimeouts);
}

bool Driver::ChooseOwners() {
  const pb::ControlState& state = context_.view.state();
  const Window reach = plan_.goal.reach;
  plan_.roster_revision = state.roster_revision();
  std::map<NodeId, size_t> places;
  for (const pb::Tenure& tenure : state.roster()) {
    const Progress progress = context_.view.ProgressOf(tenure);
    const bool passed = progress.complete_before >= reach;
    if ((passed && progress.data_before <= position_.read_before) || tenure.first_window() >= reach)
      continue;
    plan_.first_windows[tenure.id()] = tenure.first_window();
    const pb::Member* member = FindById(state.members(), tenure.owner());
    if (member == nullptr || !member->live()) {
      if (!options_.preview) return false;
      plan_.ownerless.push_back(tenure.id());
      continue;
    }
    const auto [place, added] = places.try_emplace(member->id(), places.size());
    if (added) {
      plan_.owners.push_back({member->address(), {}});
      options_.preview ? void(plan_.unawaited.insert(member->address()))
                       : team_.Use(member->address());
    }
    if (passed && !laggards_.contains(member->address())) plan_.unawaited.erase(member->address());
    plan_.owners[place->second].second.head.add_tenures(tenure.id());
  }
  return true;
}

void Driver::Push() {
  plan_.began = context_.loop.Steady();
  // Its first step needs a window more than owners always give.
  const bool skipping = position_.next < options_.first;
  if (skipping) plan_.goal = {std::min(plan_.goal.reach, options_.first + 1 + kSkewWindows)};
  const bool crossing = crosses_to_ > position_.read_before;
  if (crossing && plan_.goal.reach > crosses_to_) plan_.goal = {crosses_to_};
  if (!ChooseOwners()) return Postpone();
  const std::vector<std::string>& linkers = team_.linkers();
  const uint64_t room =
      std::min({kStepBytes, team_.Memory() / 24, context_.budget.limit(Budget::kResultDisk) / 96});
  wire::PushesRequest ask;
  *ask.mutable_windows() =
      ToWire(WindowRange{probes_ ? plan_.goal.reach : position_.read_before, plan_.goal.reach});
  ask.set_most_windows(crossing ? crosses_to_ - position_.read_before : plan_.most_windows);
  ask.set_most_bytes(skipping || crossing
                         ? UINT64_MAX
                         : room * linkers.size() / std::max<size_t>(plan_.owners.size(), 1));
  ask.set_rank(ToWire(plan_.rank));
  ask.set_preview(options_.preview);
  *ask.mutable_seam() = seam_;
  ask.mutable_seam()->clear_missed();
  ask.mutable_linkers()->Assign(linkers.begin(), linkers.end());
  // So that an owner has time to say which linker is silent.
  ask.set_timeout_ns(Timeout() * 3 / 4);
  wire::Delivery& delivery = *ask.mutable_delivery();
  delivery.set_era(era_);
  delivery.set_step(++steps_);
  delivery.set_linked_step(linked_step_);
  for (auto& [address, request] : plan_.owners) {
    delivery.set_owner(address);
    request.head.MergeFrom(ask);
  }
  const Nanos deadline = options_.preview ? std::max(kPushDeadline, step_time_) : Timeout();
  AskForPushes(context_, plan_.owners, plan_.unawaited, deadline, Timeout(),
               lifetime_.Guard([this](const Manifest& manifest) { TakePushes(manifest); }));
}

void Driver::TakePushes(const Manifest& manifest) {
  if (auto unreached = UnreachedLinkers(plan_.owners, manifest); !unreached.empty())
    return Fail({fmt::format("{} did not take the owners' pushes", *unreached.begin()), unreached});
  if (std::ranges::any_of(manifest, &wire::PushesReply::sealed))
    return Fail({"the seal has moved past it"});
  laggards_.clear();
  for (size_t i = 0; i < manifest.size(); ++i) {
    if (!manifest[i].error().empty()) laggards_.insert(plan_.owners[i].first);
  }
  if (!options_.preview) context_.view.NoteStep("gathering hops", FirstError(manifest));
  const Window reach = OutsideClockSteps(manifest, ReachOf(manifest));
  const bool drained = plan_.goal.everything && reach == plan_.goal.reach;
  const Position after{drained ? reach : reach - kSkewWindows, reach, drained};
  const bool too_soon = after.next <= std::max(position_.next, options_.first);
  if (std::exchange(probes_, too_soon) && !too_soon) {
    pushing_ = false;
    return options_.changed();
  }
  too_soon ? Postpone() : Link(manifest, after);
}

Window Driver::ReachOf(const Manifest& manifest) const {
  Window reach = plan_.goal.reach;
  for (const wire::PushesReply& owner : manifest) {
    if (owner.error().empty()) reach = std::min(reach, owner.reach());
    if (options_.preview) continue;
    if (!owner.error().empty()) return 0;
    // A new owner may not yet have sliced as far as the old one did.
    for (const Window passed : owner.complete_before()) reach = std::min(reach, passed);
  }
  return reach;
}

// The linkers look across a step of the clock only within one run.
Window Driver::OutsideClockSteps(const Manifest& manifest, Window reach) {
  if (options_.preview || (plan_.goal.everything && reach == plan_.goal.reach)) return reach;
  join::ClockSteps steps;
  for (const wire::PushesReply& owner : manifest) {
    for (const auto& [from, to] : owner.steps()) steps.Add(from, to);
  }
  const Window end = steps.EndBefore(reach - kSkewWindows);
  if (end + kSkewWindows == reach || end > position_.next) return end + kSkewWindows;
  const Nanos now = context_.loop.Steady();
  if (crosses_to_ <= position_.read_before) crossing_since_ = now;
  crosses_to_ = steps.EndAfter(reach - kSkewWindows) + kSkewWindows;
  return now - crossing_since_ < kLongestCrossing ? end + kSkewWindows : reach;
}

Lacks Driver::LacksOf(const Manifest& manifest, Window reach) const {
  Lacks lacks;
  const auto note = [&](TenureId tenure, Window passed) {
    const Window first = std::max({passed, position_.read_before, plan_.first_windows.at(tenure)});
    if (first < reach) lacks[tenure] += AsInterval({first, reach});
  };
  for (const TenureId tenure : plan_.ownerless) note(tenure, 0);
  for (size_t i = 0; i < manifest.size(); ++i) {
    for (int index = 0; const TenureId tenure : plan_.owners[i].second.head.tenures())
      note(tenure, manifest[i].error().empty() ? manifest[i].complete_before(index++) : 0);
  }
  for (const pb::Tenure& tenure : context_.view.state().roster()) {
    const WindowRange missed{std::max(tenure.first_window(), position_.next),
                             position_.read_before};
    if (tenure.id() > roster_revision_ && !Empty(missed)) lacks[tenure.id()] += AsInterval(missed);
  }
  return lacks;
}

wire::LinkRequest Driver::Weigh(const Manifest& manifest, Window reach) {
  std::map<Window, uint64_t> bytes;
  wire::LinkRequest request;
  for (size_t i = 0; i < manifest.size(); ++i) {
    if (!manifest[i].error().empty() || manifest[i].bytes().empty()) continue;
    request.add_owners(plan_.owners[i].first);
    team_.Use(plan_.owners[i].first);
    for (const auto& [window, some] : manifest[i].bytes()) bytes[window] += some;
  }
  uint64_t largest = 0;
  uint64_t all = 0;
  for (const auto& [window, some] : bytes) {
    largest = std::max(largest, some);
    all += window < reach ? some : 0;
  }
  team_.Weigh(largest, all, residue_bytes_);
  const uint64_t factor = team_.Place().partitions() > 1 ? kMemoryFactor / 2 : kMemoryFactor;
  step_memory_ = factor * (all + residue_bytes_) / team_.linkers().size();
  return request;
}

wire::Placement Driver::Place(WindowRange windows) const {
  wire::Placement placement = team_.Place();
  placement.set_era(era_);
  placement.set_seal(seal_);
  // One block that is dated too early would expire all results before it.
  placement.set_written(std::max(context_.view.NowOrLater(), StartOf(windows.end)));
  placement.set_preview(options_.preview);
  placement.set_rank(ToWire(plan_.rank));
  placement.set_timeout_ns(options_.patience);
  return placement;
}

void Driver::Link(const Manifest& manifest, const Position& after) {
  if (FitSites(context_).empty()) return Postpone();
  const WindowRange kept{std::max(position_.next, options_.first), after.next};
  wire::LinkRequest request = Weigh(manifest, after.read_before);
  request.set_era(era_);
  request.set_step(linked_step_ = steps_);
  request.set_read_before(after.read_before);
  *request.mutable_windows() = ToWire(WindowRange{position_.next, after.next});
  request.set_first_kept(kept.begin);
  request.set_everything(after.drained);
  request.set_rank(ToWire(plan_.rank));
  request.set_timeout_ns(Timeout());
  const wire::Placement& placement = *request.mutable_placement() = Place(kept);
  const bool apart = !options_.preview && KeepApartIfNeeded(context_, request);

  const std::vector<std::string>& linkers = team_.linkers();
  Linked& linked = linked_.emplace_back(
      Step{.stretch = StretchOf(era_, placement.partitions(), kept), .began = plan_.began},
      context_.loop.Steady(), plan_.rank, linkers.size());
  wire::Stretch& stretch = linked.step.stretch;
  stretch.set_linkers(linkers.size());
  stretch.set_read_before(after.read_before);
  stretch.set_roster_revision(plan_.roster_revision);
  stretch.set_drained(after.drained);
  stretch.set_apart(apart);
  stretch.set_together(!stitch::SpanZones(placement.zones()));
  std::vector<join::Gap> gaps =
      RosterGaps(context_.view.state()).In({position_.next, after.read_before});
  if (options_.preview) {
    linked.step.lacks = LacksOf(manifest, after.read_before);
    *request.mutable_caution() =
        unread_.CautionFor(linked.step.lacks, {kept.begin, after.read_before}, gaps);
  }
  request.set_gaps(join::EncodeGaps(gaps));

  const std::vector<std::string> assemblers = team_.Assemblers(plan_.rank);
  for (auto own = assemblers.begin(); const std::string& linker : linkers) {
    const auto first = std::exchange(own, own + std::ssize(assemblers) / std::ssize(linkers));
    request.mutable_assemblers()->Assign(first, own);
    // Long enough for the steps before it, and to try other assemblers and disks.
    CallOne(context_.network, linker, kLink, {request}, 3 * Timeout(),
            lifetime_.Guard([this, &linked](const auto& reply) { Note(linked, reply.head); }));
  }
  const bool newest = plan_.rank == Rank::kFresh && after.read_before == plan_.goal.reach;
  if (newest && step_time_ > kWindowLength / 2) AwaitLinking();
  position_ = after;
  roster_revision_ = plan_.roster_revision;
  pushing_ = false;
  options_.changed();
}

// Fresh steps that would queue at the linkers are made one, which has the rounds only once.
void Driver::AwaitLinking() {
  linking_ = true;
  wire::LinkingRequest ask;
  ask.set_era(era_);
  CallOne(context_.network, team_.linkers()[0], kLinking, {ask}, options_.patience,
          lifetime_.Guard([this](const auto&) {
            linking_ = false;
            options_.changed();
          }));
}

void Driver::Note(Linked& linked, const wire::LinkReply& reply) {
  if (!reply.error().empty())
    return Fail({reply.error(), {reply.silent().begin(), reply.silent().end()}});
  wire::Stretch& stretch = linked.step.stretch;
  if (!reply.ledger().empty()) {
    stretch.set_ledger(reply.ledger());
    stretch.set_data_from(reply.data_from());
  }
  linked.step.sampled |= reply.sampled();
  linked.replies.push_back(reply);
  Raise(linked.step.wanted, reply.wanted());
  if (--linked.unanswered > 0) return;
  residue_bytes_ = 0;
  for (const wire::LinkReply& one : linked.replies) residue_bytes_ += one.residue_bytes();
  const Nanos now = context_.loop.Steady();
  const Nanos took = now - linked.step.began;
  const bool fresh = linked.rank == Rank::kFresh;
  if (fresh) step_time_ += (std::min(took, options_.patience) - step_time_) / 4;
  team_.NoteLinking(WindowsOf(stretch), reply.linking_ns(), linked.rank);
  if (took >= (fresh ? 2 * kWindowLength : kSlowExactStep) && complaints_.Due(now)) {
    Log("a {} of {} windows took {} ms to push, and {} ms to link, assemble and store; its "
        "linkers are {}",
        options_.preview ? "preview" : "join", WindowsOf(stretch).end - WindowsOf(stretch).begin,
        (linked.pushed_at - linked.step.began) / kMillisecond,
        (now - linked.pushed_at) / kMillisecond, fmt::join(team_.linkers(), ", "));
  }
  options_.changed();
}

std::optional<Driver::Step> Driver::TakeStored(uint64_t seal) {
  seal_ = seal;
  if (linked_.empty() || linked_.front().unanswered > 0) return std::nullopt;
  Step step = std::move(linked_.front().step);
  TellAlbum(context_, linked_.front().replies);
  linked_.pop_front();
  return step;
}

void Driver::Postpone() {
  pushing_ = false;
  not_before_ = context_.loop.Steady() + kPostponement;
}

void Driver::Fail(Breakdown breakdown) {
  if (breakdown_) return;
  Log("a {} failed near window {}, and will start again: {}", options_.preview ? "preview" : "join",
      position_.next, breakdown.error);
  breakdown_ = std::move(breakdown);
  options_.changed();
}

}  // namespace stitch::results
