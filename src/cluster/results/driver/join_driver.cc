#include "cluster/results/driver/join_driver.h"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/join/remainder.h"
#include "base/core/log.h"
#include "cluster/results/driver/partition_runner.h"

namespace stitch::results {
namespace {

constexpr Nanos kPatience = 3 * kSecond;
// Work on a heap that has overflowed to disk takes longer, and starting it again makes that worse.
constexpr int kOverflowSlowness = 8;
// A step that yields waits before each phase while answers are old. But they may be so for other
// reasons, and the backlog must shrink. So in all it waits for only a part of its windows' time,
// which rises from nothing at the first age to the most at the second.
constexpr Nanos kFreshAge = 1700 * kMillisecond;
constexpr Nanos kStaleAge = 2700 * kMillisecond;
constexpr Nanos kMostYieldingForAWindow = kWindowLength * 2 / 5;
constexpr Nanos kYieldPeriod = 50 * kMillisecond;
// On busy nodes most of a small step is spent at its barriers, so a backlog needs large ones. But a
// phase cannot be stopped, so they grow only while answers stay fresh.
constexpr uint32_t kLeastYieldingWindows = 6;
constexpr uint32_t kMoreYieldingWindows = 2;
constexpr int kMostFailedLoads = 3;
constexpr size_t kMostUnsealed = 3;
constexpr Nanos kPostponement = 50 * kMillisecond;
constexpr Nanos kProbation = 20 * kSecond;
constexpr Nanos kLogInterval = 5 * kSecond;
constexpr Nanos kLostAfter = 30 * kSecond;
// A step that catches up covers at most this many windows with records,
constexpr uint32_t kStepWindows = 64;
// and about this many bytes of them for each node.
constexpr uint64_t kStepBytes = 7 << 20;
// Live data that is behind must gain on time, and has fewer, larger windows to spread barriers
// over.
constexpr uint64_t kCatchingUpBytes = 20 << 20;

// A stream that ends has records in no more than so many further windows.
constexpr Window kTailWindows = 3;
// Whom a host calls is taken to show in so many windows.
constexpr Window kAcquainted = 2;

// The partitions are made fewer once a quarter of them would have done for so long.
constexpr Nanos kLongCalm = 600 * kSecond;

std::map<Window, uint64_t> BytesOfEachWindow(const Replies<wire::MeasureReply>& sizes) {
  std::map<Window, uint64_t> total;
  for (const auto& [size, parts] : sizes.each) {
    for (int i = 0; i < std::min(size.windows_size(), size.bytes_size()); ++i) {
      total[size.windows(i)] += size.bytes(i);
    }
  }
  return total;
}

// Where the records that fit into one step end.
Window Fit(const std::map<Window, uint64_t>& total, Window reach, uint64_t room,
           const std::function<double(Window)>& weight, uint32_t most) {
  uint32_t windows = 0;
  for (const auto& [window, all] : total) {
    const auto bytes = static_cast<uint64_t>(static_cast<double>(all) * weight(window));
    if (bytes > room || ++windows > most) return window;
    room -= bytes;
  }
  return reach;
}

// Tells each partition how many letters it must wait for.
template <typename Request>
Addressed<Request> Announcing(Addressed<Request> requests, const Replies<wire::RoundReply>& sent) {
  for (const auto& reply : sent.each) {
    for (const uint32_t partition : reply.head.sent_to()) {
      if (partition >= requests.size()) continue;
      Request& request = requests[partition].second.head;
      request.set_letters(request.letters() + 1);
    }
  }
  return requests;
}

// The blocks of each window's summed heads. It notes their totals in `stretch`.
Parts AddUp(const Replies<wire::FinishReply>& heads, Nanos now, wire::Stretch& stretch) {
  std::array<std::vector<Block>, 2> blocks;
  for (const auto& reply : heads.each) {
    std::vector<Block> own = DecodeBlocks(reply.parts);
    if (own.size() != blocks.size()) throw Error("a partition's heads are malformed");
    for (size_t i = 0; i < own.size(); ++i) blocks[i].push_back(std::move(own[i]));
  }
  std::array sums{SumHeads(blocks[0]), SumHeads(blocks[1])};
  for (Block& sum : sums) sum.written = now;
  if (!sums[0].entries.empty()) stretch.set_data_from(sums[0].entries[0].window + 1);
  Ledger ledger;
  for (const Entry& entry : sums[0].entries) ledger += HeadOf(entry).ledger;
  SetLedger(stretch, ledger);
  return EncodeBlocks(sums);
}

// Adds what `from` lacks within `windows`.
void CopyLacks(const wire::Stretch& from, WindowRange windows, wire::Stretch& to) {
  for (const wire::Stretch::Lack& lack : from.lacks()) {
    const WindowRange part = Overlap(FromWire(lack.windows()), windows);
    if (!Empty(part)) *(*to.add_lacks() = lack).mutable_windows() = ToWire(part);
  }
}

}  // namespace

JoinDriver::JoinDriver(Context& context, const Pending& pending, Options options)
    : context_(context),
      pending_(pending),
      options_(std::move(options)),
      patience_(options_.setbacks.patience()),
      era_(context.loop.Random() | 1),
      epoch_(context.view.state().epoch()),
      steady_since_(context.loop.Steady()),
      stored_before_(options_.first) {
  // The window before gives a cold start the callees that ended in it.
  const Window first = options_.first - (options_.cold ? 1 : 0);
  position_ = {first, first, context.view.state().roster_revision()};
  if (options_.cold) return;
  const wire::Catalog& sealed = context.catalogs.sealed;
  if (const wire::Stretch* before = pending.EndingAt(first)) {
    start_ = before->era();
    digest_ = before->digest();
  } else if (!sealed.eras().empty()) {
    start_ = *sealed.eras().rbegin();
    digest_ = sealed.digest();
  }
}

bool JoinDriver::Broken() {
  const pb::ControlState& state = context_.view.state();
  const Nanos now = context_.loop.Steady();
  const size_t staying = std::ranges::count_if(state.members(), Staying);
  const Sites fit = FitSites(context_);
  if (std::exchange(fit_, fit.size()) != fit.size()) steady_since_ = now;
  for (const std::string& address : layout_.nodes) {
    if (!fit.contains(address)) (context_.unfit.contains(address) ? outdated_ : moving_) = true;
  }
  outdated_ |= layout_.nodes.size() > 1 && !layout_.SpansZones() && SpanZones(fit);
  if (std::exchange(epoch_, state.epoch()) != epoch_) {
    steady_since_ = now;
    const auto gone = [&](const pb::Member& was) {
      const auto is = std::ranges::find(state.members(), was.id(), &pb::Member::id);
      return is == state.members().end() || !Staying(*is) || is->incarnation() != was.incarnation();
    };
    const std::vector<std::string> live = LiveAddresses(state, false);
    const auto dead = [&](const auto& source) {
      return std::ranges::count(live, source.first) == 0;
    };
    outdated_ |=
        std::ranges::any_of(members_, gone) ||
        (!members_.empty() && members_.size() < std::min<size_t>(CopiesOf(state), staying)) ||
        (joining_ && std::ranges::any_of(plan_.sources, dead));
  }
  // A node that crashes again and again must not start an era each time: each adds to every seal.
  moving_ |= begun_ && now - steady_since_ >= kProbation &&
             Layout::NodesFor(layout_.partitions, fit.size()) > members_.size();
  return failure_ || outdated_ || (moving_ && Idle());
}

template <typename F>
auto JoinDriver::IfAlive(F callback) {
  return [weak = weak_from_this(), callback = std::move(callback)](auto&& result) {
    if (const auto alive = weak.lock()) callback(std::forward<decltype(result)>(result));
  };
}

template <typename M, typename F>
void JoinDriver::Command(const M& method, Addressed<typename M::Request> requests, F next) {
  // Long enough for the node to make calls of its own, and try another holder.
  const Nanos timeout = 3 * patience_ * (context_.budget.tight() ? kOverflowSlowness : 1);
  CallAll(context_.network, method, std::move(requests), timeout,
          IfAlive([this, next = std::move(next),
                   asked_at = context_.loop.Steady()](const Replies<typename M::Reply>& replies) {
            if (!replies.error.empty()) asked_at_ = asked_at;
            replies.error.empty() ? next(replies) : Fail(replies.error);
          }));
}

void JoinDriver::Yield(Task next) {
  const Nanos excess = std::clamp(context_.AgeOfDrafts(), kFreshAge, kStaleAge) - kFreshAge;
  const Nanos for_a_window = kMostYieldingForAWindow * excess / (kStaleAge - kFreshAge);
  if (!plan_.yields ||
      plan_.yielded >=
          for_a_window * std::min<Window>(plan_.windows.end - plan_.windows.begin, kStepWindows)) {
    return next();
  }
  plan_.yielded += kYieldPeriod;
  context_.loop.After(kYieldPeriod, [weak = weak_from_this(), next = std::move(next)] {
    if (const auto self = weak.lock()) self->Yield(next);
  });
}

bool JoinDriver::CanJoin() const {
  const bool tight = context_.budget.tight();
  return !joining_ && !moving_ && joined_.size() < kMostUnsealed - (tight ? 1 : 0) &&
         Assembling() <= (tight ? 0 : 1) && context_.loop.Steady() >= not_before_;
}

size_t JoinDriver::Assembling() const {
  return std::ranges::count(joined_, Joined::State::kAssembling, &Joined::state);
}

void JoinDriver::Join(Goal goal) {
  STITCH_CHECK(!std::exchange(joining_, true));
  plan_ = {.yields = goal.yields,
           .drafts = goal.drafts,
           .after = {.roster_revision = context_.view.state().roster_revision()},
           .began = context_.loop.Steady()};
  if (!ChooseSources(goal.reach)) return Postpone();
  plan_.has_drafts =
      pending_.end() > position_.read_before &&
      std::ranges::count(pending_.all(), wire::Stretch::DRAFT, &wire::Stretch::kind) > 0;
  if (addresses_.empty()) {
    for (const auto& address : LiveAddresses(context_.view.state(), true)) plan_.sources[address];
  } else if (plan_.has_drafts) {
    for (const std::string& address : addresses_) plan_.sources[address];
  }
  Addressed<wire::MeasureRequest> requests;
  for (const auto& [address, tenures] : plan_.sources) {
    wire::MeasureRequest request;
    request.mutable_tenures()->Assign(tenures.begin(), tenures.end());
    *request.mutable_windows() = ToWire(WindowRange{position_.read_before, goal.reach});
    request.set_with_drafts(plan_.has_drafts);
    request.set_with_topology(!context_.asked_for_topology);
    request.set_most(kStepWindows + 1);
    requests.push_back({address, {request}});
  }
  CallAll(context_.network, kMeasure, std::move(requests), patience_,
          IfAlive([this, goal](const auto& sizes) { Size(goal, sizes); }));
}

bool JoinDriver::ChooseSources(Window reach) {
  const pb::ControlState& state = context_.view.state();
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
    if (progress.complete_before < reach) {
      plan_.late[tenure.id()] = tenure.first_window();
      plan_.strangers |= progress.complete_before < tenure.first_window() + kAcquainted;
    }
    const auto owner = std::ranges::find(state.members(), tenure.owner(), &pb::Member::id);
    if (owner != state.members().end() && owner->live()) {
      plan_.sources[owner->address()].push_back(tenure.id());
    } else if (plan_.late.contains(tenure.id())) {
      plan_.complete_before[tenure.id()] = 0;
    } else {
      return false;
    }
  }
  return true;
}

bool JoinDriver::Lay(const Replies<wire::MeasureReply>& sizes, uint64_t window_bytes) {
  const pb::ControlState& state = context_.view.state();
  const Nanos now = context_.loop.Steady();
  const size_t needed = 1 + window_bytes / BytesForAPartition(context_.options, context_.budget);
  if (!addresses_.empty()) {
    if (4 * needed > layout_.partitions || layout_.partitions == 1) busy_at_ = now;
    const bool spares = layout_.partitions < layout_.nodes.size();
    const bool filled = joined_bytes_ > BytesBeforeMoving(context_.budget) * layout_.partitions;
    moving_ |= (spares && (needed > layout_.partitions || filled)) || now - busy_at_ > kLongCalm;
    return !moving_;
  }
  const Sites fit = FitSites(context_);
  std::vector<Layout::Candidate> candidates;
  for (auto size = sizes.each.begin(); const auto& [address, tenures] : plan_.sources) {
    const wire::MeasureReply& reply = size++->head;
    if (!fit.contains(address)) continue;
    candidates.push_back({address, reply.disk_used(), !reply.drafts().empty(), fit.at(address)});
  }
  if (candidates.empty()) return false;
  // With room to grow.
  layout_ =
      Layout::Choose(candidates, options_.setbacks.cramped() ? candidates.size() : needed * 3 / 2);
  addresses_.assign(layout_.nodes.begin(), layout_.nodes.begin() + layout_.partitions);
  std::ranges::copy_if(state.members(), std::back_inserter(members_), [&](const pb::Member& one) {
    return Staying(one) && std::ranges::count(layout_.nodes, one.address()) > 0;
  });
  busy_at_ = now;
  return true;
}

void JoinDriver::Size(Goal goal, const Replies<wire::MeasureReply>& sizes) {
  if (!sizes.error.empty()) return Postpone();
  NotePhase("measure", sizes.slowest);
  if (!std::exchange(context_.asked_for_topology, true)) Learn(sizes);
  const std::map<Window, uint64_t> bytes = BytesOfEachWindow(sizes);
  uint64_t largest = 0;
  for (const auto& [window, some] : bytes) largest = std::max(largest, some);
  if (!Lay(sizes, largest)) {
    joining_ = false;
    return options_.changed();
  }
  const uint64_t room = std::min({goal.live ? kCatchingUpBytes : kStepBytes,
                                  context_.budget.limit(Budget::kResultMemory) / 24,
                                  context_.budget.limit(Budget::kResultDisk) / 96});
  ChooseDrafts(sizes, goal.reach);
  const Window least = std::max(position_.next, options_.first) + 1;
  Window reach = Fit(bytes, goal.reach, room * addresses_.size(),
                     std::bind_front(&JoinDriver::ShareToJoin, this),
                     goal.yields ? yielding_windows_ : kStepWindows);
  reach = std::min(std::max(reach, least + kSkewWindows), goal.reach);
  for (auto size = sizes.each.begin(); const auto& [address, tenures] : plan_.sources) {
    const wire::MeasureReply& reply = size++->head;
    if (reply.complete_before_size() != std::ssize(tenures)) return Postpone();
    plan_.resting.insert(reply.resting().begin(), reply.resting().end());
    for (int i = 0; const Window passed : reply.complete_before()) {
      const TenureId tenure = tenures[i++];
      plan_.complete_before[tenure] = passed;
      // A new owner may not yet have sliced as far as the old one did.
      if (!plan_.late.contains(tenure)) reach = std::min(reach, passed);
    }
  }
  plan_.after.drained = goal.everything && reach == goal.reach;
  // Only at the end of a stretch does it show whether the next one needs another join.
  for (auto stretch = pending_.all().rbegin(); stretch != pending_.all().rend(); ++stretch) {
    const Window stop = WindowsOf(*stretch).end;
    if (plan_.after.drained || reach > pending_.end() || stop < least) break;
    if (stop + kSkewWindows > reach) continue;
    reach = stop + kSkewWindows;
    break;
  }
  plan_.after.read_before = reach;
  plan_.after.next = plan_.after.drained ? reach : reach - kSkewWindows;
  plan_.windows = {position_.next, plan_.after.next};
  if (plan_.windows.end < least) return Postpone();
  for (const auto& [window, some] : bytes) joined_bytes_ += window < reach ? some : 0;
  ChooseDrafts(sizes, reach);
  begun_ ? Yield([this] { Load({}); }) : Open();
}

void JoinDriver::ChooseDrafts(const Replies<wire::MeasureReply>& sizes, Window reach) {
  if (!plan_.has_drafts) return;
  std::vector<Holdings> held(addresses_.size());
  for (auto size = sizes.each.begin(); const auto& [address, tenures] : plan_.sources) {
    const size_t index = std::ranges::find(addresses_, address) - addresses_.begin();
    if (index < held.size()) held[index] = FromWire(size->head.drafts());
    ++size;
  }
  const WindowRange trusted{std::max(position_.read_before, options_.setbacks.trust_from()), reach};
  plan_.draft_reads = ChooseDraftReaders(pending_.all(), trusted, addresses_, held);
}

// A draft takes about a third of the bytes of its records. A late host's hops each bring several
// others back into the join.
double JoinDriver::ShareToJoin(Window window) const {
  if (!contains(plan_.draft_reads.windows, window)) return 1;
  const auto late = std::ranges::count_if(
      plan_.draft_reads.lacks, [&](const auto& lack) { return contains(lack.second, window); });
  const int hosts = std::max(context_.view.state().roster_size(), 1);
  return std::min(1.0, (1 + 8.0 * static_cast<double>(late) / hosts) / 3);
}

void JoinDriver::AskForRecords(std::map<std::string, wire::LoadRequest>& requests) {
  std::map<TenureId, const std::string*> owners;
  for (const auto& [address, tenures] : plan_.sources) {
    for (const TenureId tenure : tenures) owners[tenure] = &address;
  }
  const WindowSet all(AsInterval({position_.read_before, plan_.after.read_before}));
  const WindowSet undrafted = all - plan_.draft_reads.windows;
  if (const wire::Seam& seam = context_.catalogs.sealed.seam();
      !seam.missed().empty() && contains(undrafted, seam.window())) {
    wire::Seam& told = *requests[addresses_[0]].mutable_seam();
    told.set_window(seam.window());
    told.set_missed(seam.missed());
  }
  // Tenures that want the same windows from one owner are read together.
  std::map<std::tuple<std::string, Window, Window>, std::vector<TenureId>> reads;
  for (const auto& [tenure, complete_before] : plan_.complete_before) {
    WindowSet wanted = undrafted + plan_.draft_reads.lacks[tenure];
    const Interval passed = AsInterval({0, complete_before});
    for (const Interval run : wanted& passed) {
      reads[{*owners.at(tenure), run.lower(), run.upper()}].push_back(tenure);
    }
    wanted -= passed;
    if (wanted.empty()) continue;
    wanted -= AsInterval({0, plan_.late.at(tenure)});
    // A stream that has stopped mostly stays so. Then this is what its end will add.
    if (const auto rest = plan_.resting.find(tenure); rest != plan_.resting.end()) {
      const WindowSet tail = wanted & AsInterval({0, complete_before + kTailWindows});
      for (const Interval run : tail) {
        wire::LoadRequest::Records& records = *requests[*owners.at(tenure)].add_records();
        records.add_tenures(tenure);
        *records.mutable_windows() = ToWire(AsRange(run));
        records.set_presumed_end(rest->second);
        AddLack(plan_.stretch, tenure, AsRange(run), rest->second);
      }
      wanted -= tail;
    }
    for (const Interval run : wanted) AddLack(plan_.stretch, tenure, AsRange(run));
  }
  for (const auto& [place, tenures] : reads) {
    const auto& [address, begin, end] = place;
    wire::LoadRequest::Records& records = *requests[address].add_records();
    records.mutable_tenures()->Assign(tenures.begin(), tenures.end());
    *records.mutable_windows() = ToWire(WindowRange{begin, end});
  }
}

void JoinDriver::DescribeStep() {
  wire::Stretch& stretch = plan_.stretch;
  const WindowRange kept{std::max(plan_.windows.begin, options_.first), plan_.windows.end};
  stretch.MergeFrom(StretchOf(era_, addresses_.size(), kept));
  stretch.set_read_before(plan_.after.read_before);
  stretch.set_roster_revision(plan_.after.roster_revision);
  stretch.set_drained(plan_.after.drained);
  stretch.set_unfit(options_.cold && !begun_);
  CopyLacks(unsettled_, {kept.begin, kEndOfTime}, stretch);
  const bool drafts = plan_.drafts || stretch.unfit() || !stretch.lacks().empty();
  if (!drafts || stretch.drained()) return;
  stretch.set_kind(context_.crowded ? wire::Stretch::SKETCH : wire::Stretch::DRAFT);
  stretch.set_useless(context_.crowded);
  stretch.set_unfit(stretch.unfit() || context_.crowded);
}

void JoinDriver::Open() {
  wire::OpenRequest request;
  request.set_era(era_);
  request.set_slot(options_.slot);
  request.mutable_addresses()->Assign(layout_.nodes.begin(), layout_.nodes.end());
  request.mutable_zones()->Assign(layout_.zones.begin(), layout_.zones.end());
  request.set_partitions(layout_.partitions);
  request.set_may_shed(layout_.partitions == layout_.nodes.size());
  auto requests = ToEach(addresses_, request);
  for (size_t i = 0; i < requests.size(); ++i) requests[i].second.head.set_index(i);
  Command(kOpen, std::move(requests), [this](const auto&) {
    untold_ = context_.topology.snapshot()->All();
    start_.id() == 0 ? Load({}) : FindResidues();
  });
}

void JoinDriver::FindResidues() {
  const WindowRange last{position_.next - 1, position_.next};
  const auto choose = [this, last](const Inventory& inventory) {
    const Window sealed_before = EndOf(inventory.catalogs.sealed);
    if (sealed_before > position_.next) return Fail("the seal has moved past it");
    std::map<std::string, std::vector<Series>> residues;
    size_t missing = 0;
    for (uint32_t partition = 0; partition < start_.partitions(); ++partition) {
      const Series series{start_.id(), partition, Category::kResidue};
      const Inventory::Source source = inventory.Find(series, last, context_.loop.Random());
      source.node ? residues[source.node->address].push_back(series) : void(++missing);
    }
    if (missing == 0) return Load(residues);
    if (sealed_before < position_.next) {
      Fail("no live node holds a part of the residue that it starts from");
      failure_->stranded = true;
      if (inventory.silent.empty()) failure_->residue_gone = start_.id();
      return;
    }
    if (!LostForGood(inventory)) {
      Fail("no live node holds a part of the seal's residue");
      failure_->stranded = true;
      return;
    }
    Log("every copy of {} parts of the seal's residue is gone: the requests that were open at {} s "
        "will be incomplete, and the audit will not balance",
        missing, StartOf(position_.next) / kSecond);
    Load(residues);
  };
  TakeSurvey(context_.network, LiveAddresses(context_.view.state(), false), last,
             context_.catalogs.sealed, patience_, IfAlive(choose));
}

// Waiting is right while any disk may yet turn up. After that it would stop the cluster for ever.
bool JoinDriver::LostForGood(const Inventory& inventory) {
  const Nanos now = context_.loop.Steady();
  auto& [seal, since] = context_.residue_missing;
  const bool all_heard = std::ssize(inventory.nodes) == context_.view.state().members_size() &&
                         std::ranges::none_of(inventory.nodes, &Inventory::Node::unwilling);
  if (!all_heard || seal != std::pair(position_.next, epoch_))
    context_.residue_missing = {{position_.next, epoch_}, now};
  return now - since >= kLostAfter;
}

void JoinDriver::Load(const std::map<std::string, std::vector<Series>>& residues) {
  wire::LoadRequest common;
  common.set_era(era_);
  common.set_round(++round_);
  common.mutable_addresses()->Assign(addresses_.begin(), addresses_.end());
  common.set_residue_window(position_.next - 1);
  common.set_timeout_ns(patience_);
  common.set_yields(plan_.yields);
  std::map<std::string, wire::LoadRequest> own;
  AskForRecords(own);
  if (const wire::Seam& seam = context_.catalogs.sealed.seam(); !seam.repeated().empty()) {
    *common.mutable_seam() = seam;
    common.mutable_seam()->clear_missed();
  }
  DescribeStep();
  for (const auto& [address, some] : residues) {
    for (const Series& series : some) *own[address].add_residues() = ToWire(series);
  }
  for (const auto& [address, drafts] : plan_.draft_reads.by_address) {
    *own[address].mutable_drafts() = ToWire(drafts);
  }
  Addressed<wire::LoadRequest> requests;
  common.set_lots(addresses_.size() + own.size());
  for (size_t spare = addresses_.size(); auto& [address, request] : own) {
    request.MergeFrom(common);
    const size_t partition = std::ranges::find(addresses_, address) - addresses_.begin();
    request.set_lot(partition < addresses_.size() ? partition : spare++);
    requests.push_back({address, {std::move(request)}});
  }
  asked_at_ = context_.loop.Steady();
  // Streams move between owners with no change of members, and that should not end an era.
  CallAll(context_.network, kLoad, std::move(requests), 2 * patience_,
          IfAlive([this](const Replies<wire::RoundReply>& replies) {
            NotePhase("load", replies.slowest);
            failed_loads_ = replies.error.empty() ? 0 : failed_loads_ + 1;
            if (failed_loads_ == 0) return Yield([this, replies] { Round(true, replies); });
            failed_loads_ < kMostFailedLoads ? Postpone() : Fail(replies.error);
          }));
}

void JoinDriver::Round(bool first, const Replies<wire::RoundReply>& before) {
  wire::RoundRequest request;
  request.set_era(era_);
  request.set_round(first ? round_ : ++round_);
  request.set_timeout_ns(patience_);
  if (first) {
    *request.mutable_begin() = ToWire(plan_.windows);
    request.set_everything(plan_.after.drained);
    request.set_yields(plan_.yields);
    request.set_kind(plan_.stretch.kind());
    request.set_strangers(plan_.strangers);
    unsettled_.Clear();
    CopyLacks(plan_.stretch, {plan_.after.next, kEndOfTime}, unsettled_);
    begun_ = true;
    position_ = plan_.after;
  }
  Command(kRound, Announcing(ToEach(addresses_, request), before),
          [this](const Replies<wire::RoundReply>& replies) {
            NotePhase("round", replies.slowest);
            const auto asked = [](const auto& reply) { return reply.head.asked(); };
            const bool more = std::ranges::any_of(replies.each, asked);
            Yield([this, more, replies] { more ? Round(false, replies) : Close(replies); });
          });
}

void JoinDriver::Close(const Replies<wire::RoundReply>& before) {
  wire::CloseRequest request;
  request.set_era(era_);
  request.set_round(++round_);
  request.set_timeout_ns(patience_);
  *request.mutable_windows() = plan_.stretch.era().windows();
  request.mutable_facts()->Assign(untold_.begin(), untold_.end());
  untold_.clear();
  Command(kClose, Announcing(ToEach(addresses_, request), before), [this](const auto& replies) {
    Joined& joined = joined_.emplace_back();
    joined.step.stretch = plan_.stretch;
    if (plan_.yields) {
      const auto done = static_cast<uint32_t>(plan_.windows.end - plan_.windows.begin);
      yielding_windows_ =
          std::clamp(plan_.yielded > done * kYieldPeriod ? done / 2 : done + kMoreYieldingWindows,
                     kLeastYieldingWindows, kStepWindows);
    }
    NotePhase("close", replies.slowest);
    LogIfSlow();
    Finish(joined);
    joining_ = false;
    options_.changed();
  });
}

void JoinDriver::Finish(Joined& joined) {
  wire::FinishRequest request;
  request.set_era(era_);
  request.set_round(round_);
  Command(kFinish, ToEach(addresses_, request), [this, &joined](const auto& replies) {
    Learn(replies);
    uint64_t digest = 0;
    for (const auto& reply : replies.each) digest += reply.head.digest();
    joined.step.stretch.set_digest(digest);
    // One block that is dated too early would expire all results before it.
    const Nanos now =
        std::max(context_.view.NowOrLater(), StartOf(WindowsOf(joined.step.stretch).end));
    const auto sums =
        std::make_shared<std::pair<Parts, wire::Stretch>>(Parts(), joined.step.stretch);
    Attempt(
        context_.loop, Loop::Pool::kCompute,
        [sums, replies, now] { sums->first = AddUp(replies, now, sums->second); },
        IfAlive([this, &joined, sums](const std::string& error) {
          if (!error.empty()) return Fail(error);
          std::tie(joined.heads, joined.step.stretch) = std::move(*sums);
          joined.state = Joined::State::kWaiting;
          options_.changed();
        }));
  });
}

std::optional<JoinDriver::Step> JoinDriver::Store(uint64_t seal) {
  if (joined_.empty() || joined_.front().state == Joined::State::kAssembling) return std::nullopt;
  Joined& oldest = joined_.front();
  if (oldest.state == Joined::State::kStored) {
    Step step = std::move(oldest.step);
    joined_.pop_front();
    step.stretch.set_follows(std::exchange(digest_, step.stretch.digest()));
    stored_before_ = WindowsOf(step.stretch).end;
    return step;
  }
  if (std::exchange(oldest.state, Joined::State::kStoring) == Joined::State::kStoring)
    return std::nullopt;
  wire::StoreRequest request;
  request.set_era(era_);
  request.set_seal(seal);
  const int copies = CopiesOf(context_.view.state());
  request.set_copies(std::min<int>(copies, layout_.nodes.size()));
  if (std::ssize(layout_.nodes) >= copies) {
    oldest.step.stretch.set_whole_in(context_.view.state().epoch());
  }
  request.set_timeout_ns(patience_);
  Command(kStore, ToEach(addresses_, request, oldest.heads), [this, &oldest](const auto& replies) {
    for (const auto& reply : replies.each) Raise(oldest.step.wanted, reply.head.wanted());
    oldest.state = Joined::State::kStored;
    options_.changed();
  });
  return std::nullopt;
}

template <typename Reply>
void JoinDriver::Learn(const Replies<Reply>& replies) {
  for (const auto& reply : replies.each) {
    untold_.insert(untold_.end(), reply.head.facts().begin(), reply.head.facts().end());
  }
  std::ranges::sort(untold_);
  untold_.erase(std::ranges::unique(untold_).begin(), untold_.end());
  context_.topology.Add(untold_);
}

void JoinDriver::NotePhase(std::string_view name, const std::string& slowest) {
  const Nanos now = context_.loop.Steady();
  const Nanos took = now - std::exchange(plan_.phase_began, now);
  plan_.phases.push_back(fmt::format("{} {} ms ({})", name, took / kMillisecond, slowest));
}

void JoinDriver::LogIfSlow() {
  const Nanos now = context_.loop.Steady();
  const Nanos took = now - plan_.began;
  if (took < (plan_.yields ? kPatience : kWindowLength) || now < quiet_until_) return;
  quiet_until_ = now + kLogInterval;
  Log("a join of {} windows took {} ms; its phases and their slowest nodes: {}",
      plan_.windows.end - plan_.windows.begin, took / kMillisecond, fmt::join(plan_.phases, ", "));
}

void JoinDriver::Postpone() {
  joining_ = false;
  not_before_ = context_.loop.Steady() + kPostponement;
}

void JoinDriver::Fail(const std::string& error) {
  Log("a join failed near window {}, and will start again: {}", position_.next, error);
  failure_ = {context_.loop.Steady() - asked_at_ >= patience_,
              error.ends_with(Contradiction::kText) ? plan_.after.read_before : 0,
              error.ends_with(kTooManyWait)};
  options_.changed();
}

}  // namespace stitch::results
