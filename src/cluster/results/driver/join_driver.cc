#include "cluster/results/driver/join_driver.h"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/join/remainder.h"
#include "base/core/log.h"
#include "cluster/results/driver/partition_runner.h"

namespace stitch::results {
namespace {

constexpr Nanos kPatience = 3 * kSecond;
constexpr int kMostDoublings = 4;
constexpr Nanos kRetryDelay = 50 * kMillisecond;
// A step that yields waits before each phase while answers are old. But they may be so for other
// reasons, and the backlog must shrink. So in all it waits for only a part of its windows' time,
// which rises from nothing at the first age to the most at the second.
constexpr Nanos kFreshAge = 1400 * kMillisecond;
constexpr Nanos kStaleAge = 2600 * kMillisecond;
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

// Where the records that fit into one step end.
Window Fit(const Replies<wire::MeasureReply>& sizes, Window reach, uint64_t room,
           const std::function<double(Window)>& weight, uint32_t most) {
  std::map<Window, uint64_t> total;
  for (const auto& [size, parts] : sizes.each) {
    for (int i = 0; i < std::min(size.windows_size(), size.bytes_size()); ++i) {
      total[size.windows(i)] += size.bytes(i);
    }
  }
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

// The block of each window's summed heads. It notes their totals in `settled`.
Parts AddUp(const Replies<wire::TopologyReply>& heads, Nanos now, Settled& settled) {
  std::vector<Block> blocks;
  blocks.reserve(heads.each.size());
  for (const auto& reply : heads.each) blocks.push_back(DecodeBlock(reply.parts));
  Block sums = SumHeads(blocks);
  sums.written = now;
  if (!sums.entries.empty()) settled.first_data = sums.entries[0].window;
  for (const Entry& entry : sums.entries) settled.ledger += HeadOf(entry).ledger;
  return EncodeBlock(sums);
}

}  // namespace

void Setbacks::Note(const JoinDriver& driver, Nanos steady) {
  if (!driver.failure()) return;
  const auto [timed_out, contradicted_before] = *driver.failure();
  timeouts_ += timed_out;
  not_before_ = steady + (kRetryDelay << std::min(++failures_, kMostDoublings + 1));
  if (contradicted_before == 0) return;
  // What misled one draft has often misled the next ones too.
  const bool again = contradicted_before <= trust_from_ + kStepWindows;
  distrusted_ = again ? std::min(4 * distrusted_, 2 * kHorizonWindows) : 4;
  trust_from_ = contradicted_before + distrusted_;
}

Nanos Setbacks::patience() const { return kPatience << std::min(timeouts_, kMostDoublings); }

JoinDriver::JoinDriver(Context& context, Options options)
    : context_(context),
      options_(std::move(options)),
      lookahead_(provisional() ? 0 : kSkewWindows),
      patience_(options_.setbacks.patience()),
      era_(context.loop.Random() | 1),
      epoch_(context.view.state().epoch()),
      epoch_since_(context.loop.Steady()),
      addresses_(LiveAddresses(context.view.state(), true)),
      position_{options_.first, options_.first, context.view.state().roster_revision()} {
  std::ranges::copy_if(context.view.state().members(), std::back_inserter(members_), Staying);
}

bool JoinDriver::Broken() {
  const pb::ControlState& state = context_.view.state();
  const Nanos now = context_.loop.Steady();
  if (std::exchange(epoch_, state.epoch()) != epoch_) {
    epoch_since_ = now;
    const auto gone = [&](const pb::Member& was) {
      const auto is = std::ranges::find(state.members(), was.id(), &pb::Member::id);
      return is == state.members().end() || !Staying(*is) || is->incarnation() != was.incarnation();
    };
    const std::vector<std::string> live = LiveAddresses(state, false);
    const auto dead = [&](const auto& source) {
      return std::ranges::count(live, source.first) == 0;
    };
    outdated_ |= std::ranges::any_of(members_, gone) || std::ssize(members_) < CopiesOf(state) ||
                 (joining_ && std::ranges::any_of(plan_.sources, dead));
  }
  // A node that crashes again and again must not start an era each time: their number is limited.
  const bool outgrown = now - epoch_since_ >= kProbation &&
                        std::ranges::count_if(state.members(), Staying) > std::ssize(members_);
  return failure_ || outdated_ || outgrown;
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
  CallAll(context_.network, method, std::move(requests), 3 * patience_,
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
  const bool one_job = tight || (plan_.yields && plan_.yielded > 0);
  return !joining_ && joined_.size() < kMostUnsealed - (tight ? 1 : 0) &&
         Assembling() <= (one_job ? 0 : 1) && context_.loop.Steady() >= not_before_;
}

size_t JoinDriver::Assembling() const {
  return std::ranges::count(joined_, Joined::State::kAssembling, &Joined::state);
}

void JoinDriver::Join(Goal goal) {
  STITCH_CHECK(!std::exchange(joining_, true));
  plan_ = {.yields = goal.yields,
           .after = {.roster_revision = context_.view.state().roster_revision()},
           .began = context_.loop.Steady()};
  if (!ChooseSources(goal.reach)) return Postpone();
  // With every copy of some batches gone, a draft may have records that no longer count.
  const bool lost =
      std::ranges::count(context_.view.state().roster(), pb::COPIES_LOST, &pb::Tenure::ending) > 0;
  if (options_.role != wire::FRESH && !lost &&
      EndOf(context_.catalogs.provisional) > position_.read_before) {
    plan_.drafts.emplace(context_.catalogs.provisional);
    for (const std::string& address : addresses_) plan_.sources[address];
  }
  Addressed<wire::MeasureRequest> requests;
  for (const auto& [address, tenures] : plan_.sources) {
    wire::MeasureRequest request;
    request.mutable_tenures()->Assign(tenures.begin(), tenures.end());
    *request.mutable_windows() = ToWire(WindowRange{position_.read_before, goal.reach});
    request.set_with_drafts(plan_.drafts.has_value());
    request.set_most(kStepWindows + 1);
    requests.push_back({address, {request}});
  }
  CallAll(context_.network, kMeasure, std::move(requests), patience_,
          IfAlive([this, goal](const auto& sizes) { Size(goal, sizes); }));
}

bool JoinDriver::ChooseSources(Window reach) {
  const pb::ControlState& state = context_.view.state();
  for (const pb::Tenure& tenure : state.roster()) {
    const Progress progress = context_.view.ProgressOf(tenure);
    const bool spent =
        progress.complete_before >= reach && progress.data_before <= position_.read_before;
    if (spent || tenure.first_window() >= reach) continue;
    const auto owner = std::ranges::find(state.members(), tenure.owner(), &pb::Member::id);
    if (owner != state.members().end() && owner->live()) {
      plan_.sources[owner->address()].push_back(tenure.id());
    } else if (provisional()) {
      plan_.complete_before[tenure.id()] = 0;
    } else {
      return false;
    }
  }
  return true;
}

void JoinDriver::Size(Goal goal, const Replies<wire::MeasureReply>& sizes) {
  if (!sizes.error.empty()) return Postpone();
  NotePhase("measure", sizes.slowest);
  const uint64_t room = std::min({goal.yields || provisional() ? kCatchingUpBytes : kStepBytes,
                                  context_.budget.limit(Budget::kResultMemory) / 24,
                                  context_.budget.limit(Budget::kResultDisk) / 96});
  if (plan_.drafts) ChooseDrafts(sizes, goal.reach);
  const Window least = std::max(position_.next, options_.keep_from) + 1;
  Window reach = Fit(sizes, goal.reach, room * addresses_.size(),
                     std::bind_front(&JoinDriver::ShareToJoin, this),
                     goal.yields ? yielding_windows_ : kStepWindows);
  reach = std::min(std::max(reach, least + lookahead_), goal.reach);
  for (auto size = sizes.each.begin(); const auto& [address, tenures] : plan_.sources) {
    const auto& passed = size++->head.complete_before();
    if (passed.size() != std::ssize(tenures)) return Postpone();
    for (int i = 0; i < passed.size(); ++i) {
      plan_.complete_before[tenures[i]] = passed[i];
      // A new owner may not yet have sliced as far as the old one did.
      if (!provisional()) reach = std::min(reach, passed[i]);
    }
  }
  plan_.after.read_before = reach;
  plan_.after.drained = goal.everything && reach == goal.reach;
  plan_.after.next = plan_.after.drained ? reach : reach - lookahead_;
  plan_.windows = {position_.next, plan_.after.next};
  if (plan_.windows.end < least) return Postpone();
  if (plan_.drafts) ChooseDrafts(sizes, reach);
  begun_ ? Yield([this] { Load({}); }) : Open();
}

void JoinDriver::ChooseDrafts(const Replies<wire::MeasureReply>& sizes, Window reach) {
  std::vector<Holdings> held(addresses_.size());
  for (auto size = sizes.each.begin(); const auto& [address, tenures] : plan_.sources) {
    const size_t index = std::ranges::find(addresses_, address) - addresses_.begin();
    if (index < held.size()) held[index] = FromWire(size->head.drafts());
    ++size;
  }
  const WindowRange trusted{std::max(position_.read_before, options_.setbacks.trust_from()), reach};
  plan_.draft_reads = ChooseDraftReaders(plan_.drafts->catalog(), trusted, addresses_, held);
}

// A draft takes about a third of the bytes of its records. A late host's hops each bring several
// others back into the join.
double JoinDriver::ShareToJoin(Window window) const {
  if (!contains(plan_.draft_reads.windows, window)) return 1;
  const auto& roster = context_.view.state().roster();
  const auto late = std::ranges::count_if(roster, [&](const pb::Tenure& tenure) {
    return contains(plan_.drafts->Lacking(tenure.id()), window);
  });
  return std::min(1.0, (1 + 8.0 * static_cast<double>(late) / std::max(roster.size(), 1)) / 3);
}

void JoinDriver::AskForRecords(std::map<std::string, wire::LoadRequest>& requests) {
  std::map<TenureId, const std::string*> owners;
  for (const auto& [address, tenures] : plan_.sources) {
    for (const TenureId tenure : tenures) owners[tenure] = &address;
  }
  const WindowSet all(AsInterval({position_.read_before, plan_.after.read_before}));
  const WindowSet undrafted = all - plan_.draft_reads.windows;
  // Tenures that want the same windows from one owner are read together.
  std::map<std::tuple<std::string, Window, Window>, std::vector<TenureId>> reads;
  for (const auto& [tenure, complete_before] : plan_.complete_before) {
    WindowSet wanted = undrafted;
    if (plan_.drafts) wanted += all & plan_.drafts->Lacking(tenure);
    const Interval passed = AsInterval({0, complete_before});
    if (provisional()) plan_.lacks[tenure] = wanted - passed;
    for (const Interval run : wanted& passed) {
      reads[{*owners.at(tenure), run.lower(), run.upper()}].push_back(tenure);
    }
  }
  for (const auto& [place, tenures] : reads) {
    const auto& [address, begin, end] = place;
    wire::LoadRequest::Records& records = *requests[address].add_records();
    records.mutable_tenures()->Assign(tenures.begin(), tenures.end());
    *records.mutable_windows() = ToWire(WindowRange{begin, end});
  }
}

void JoinDriver::Open() {
  wire::OpenRequest request;
  request.set_era(era_);
  request.set_role(options_.role);
  request.set_ask_topology(!context_.asked_for_topology);
  request.mutable_addresses()->Assign(addresses_.begin(), addresses_.end());
  auto requests = ToEach(addresses_, request);
  for (size_t i = 0; i < requests.size(); ++i) requests[i].second.head.set_index(i);
  Command(kOpen, std::move(requests), [this](const auto& replies) {
    context_.asked_for_topology = true;
    Learn(replies);
    untold_ = context_.topology.snapshot()->All();
    provisional() ? Load({}) : FindResidues();
  });
}

void JoinDriver::FindResidues() {
  const WindowRange last{position_.next - 1, position_.next};
  const auto choose = [this, last, spans = context_.catalogs.Spans(Category::kResidue, last)](
                          const Inventory& inventory) {
    if (EndOf(inventory.catalogs.sealed) != position_.next)
      return Fail("another node has moved the seal");
    std::map<std::string, std::vector<Series>> residues;
    size_t missing = 0;
    for (const EraSpan& span : spans) {
      for (uint32_t partition = 0; partition < span.partitions; ++partition) {
        const Series series = span.Of(partition, Category::kResidue);
        const Inventory::Source source = inventory.Find(series, last, context_.loop.Random());
        source.node ? residues[source.node->address].push_back(series) : void(++missing);
      }
    }
    if (missing == 0) return Load(residues);
    if (!LostForGood(inventory)) return Fail("no live node holds a part of the seal's residue");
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
  std::map<std::string, wire::LoadRequest> own;
  AskForRecords(own);
  for (const auto& [address, some] : residues) {
    for (const Series& series : some) *own[address].add_residues() = ToWire(series);
  }
  for (const auto& [address, reads] : plan_.draft_reads.by_address) {
    Holdings drafts;
    for (const auto& [series, windows] : reads) drafts[series] += AsInterval(windows);
    *own[address].mutable_drafts() = ToWire(drafts);
  }
  Addressed<wire::LoadRequest> requests;
  for (auto& [address, request] : own) {
    request.MergeFrom(common);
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
  const WindowRange kept{std::max(plan_.windows.begin, options_.keep_from), plan_.windows.end};
  wire::CloseRequest request;
  request.set_era(era_);
  request.set_round(++round_);
  request.set_timeout_ns(patience_);
  *request.mutable_windows() = ToWire(kept);
  request.mutable_facts()->Assign(untold_.begin(), untold_.end());
  untold_.clear();
  Command(kClose, Announcing(ToEach(addresses_, request), before),
          [this, kept](const auto& replies) {
            Joined& joined = joined_.emplace_back();
            joined.step = {{era_, static_cast<uint32_t>(addresses_.size()), kept},
                           plan_.after,
                           context_.loop.Steady() - plan_.began,
                           std::move(plan_.lacks)};
            if (plan_.yields) {
              const auto done = static_cast<uint32_t>(plan_.windows.end - plan_.windows.begin);
              yielding_windows_ = std::clamp(
                  plan_.yielded > done * kYieldPeriod ? done / 2 : done + kMoreYieldingWindows,
                  kLeastYieldingWindows, kStepWindows);
            }
            NotePhase("close", replies.slowest);
            LogIfSlow(joined.step);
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
    // One block that is dated too early would expire all results before it.
    const Nanos now =
        std::max(context_.view.NowOrLater(), StartOf(joined.step.settled.windows.end));
    const auto sums = std::make_shared<std::pair<Parts, Settled>>(Parts(), joined.step.settled);
    Attempt(
        context_.loop, Loop::Pool::kCompute,
        [sums, replies, now] { sums->first = AddUp(replies, now, sums->second); },
        IfAlive([this, &joined, sums](const std::string& error) {
          if (!error.empty()) return Fail(error);
          std::tie(joined.heads, joined.step.settled) = std::move(*sums);
          joined.state = Joined::State::kWaiting;
          options_.changed();
        }));
  });
}

std::optional<JoinDriver::Step> JoinDriver::Store() {
  if (joined_.empty() || joined_.front().state == Joined::State::kAssembling) return std::nullopt;
  Joined& oldest = joined_.front();
  if (oldest.state == Joined::State::kStored) {
    Step step = std::move(oldest.step);
    joined_.pop_front();
    return step;
  }
  if (std::exchange(oldest.state, Joined::State::kStoring) == Joined::State::kStoring)
    return std::nullopt;
  wire::StoreRequest request;
  request.set_era(era_);
  request.set_seal(context_.view.seal().number() + 1);
  const int copies = CopiesOf(context_.view.state());
  request.set_copies(provisional() ? std::min<int>(copies, addresses_.size()) : copies);
  request.set_timeout_ns(patience_);
  Command(kStore, ToEach(addresses_, request, oldest.heads), [this, &oldest](const auto& replies) {
    for (const auto& reply : replies.each) Raise(oldest.step.settled.wanted, reply.head.wanted());
    oldest.state = Joined::State::kStored;
    options_.changed();
  });
  return std::nullopt;
}

void JoinDriver::Learn(const Replies<wire::TopologyReply>& replies) {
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

void JoinDriver::LogIfSlow(const Step& step) {
  const Nanos now = context_.loop.Steady();
  if (step.join_time < (plan_.yields ? kPatience : kWindowLength) || now < quiet_until_) return;
  quiet_until_ = now + kLogInterval;
  Log("a {} join of {} windows took {} ms; its phases and their slowest nodes: {}",
      provisional() ? "provisional" : "final", plan_.windows.end - plan_.windows.begin,
      step.join_time / kMillisecond, fmt::join(plan_.phases, ", "));
}

void JoinDriver::Postpone() {
  joining_ = false;
  not_before_ = context_.loop.Steady() + kPostponement;
}

void JoinDriver::Fail(const std::string& error) {
  Log("the {} join failed near window {}, and will start again: {}",
      provisional() ? "provisional" : "final", position_.next, error);
  failure_ = {context_.loop.Steady() - asked_at_ >= patience_,
              error.ends_with(Contradiction::kText) ? plan_.after.read_before : 0};
  options_.changed();
}

}  // namespace stitch::results
