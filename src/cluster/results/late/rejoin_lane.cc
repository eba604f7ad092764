#include "cluster/results/late/rejoin_lane.h"

#include "base/core/log.h"
#include "cluster/control/gaps.h"
#include "cluster/control/zones.h"
#include "cluster/results/driver/policy.h"
#include "cluster/results/driver/roster_gaps.h"
#include "cluster/results/late/rejoin_job.h"
#include "cluster/results/late/series_reader.h"
#include "cluster/results/store/overlays.h"
#include "cluster/results/store/placing.h"

namespace stitch::results {
namespace {

constexpr Nanos kSurveyTimeout = 2 * kSecond;
constexpr Nanos kPutTimeout = 10 * kSecond;
// As for the seal's residue: waiting is right while any disk may yet turn up.
constexpr Nanos kLostAfter = 30 * kSecond;
constexpr uint64_t kMostSealsToSpare = 1024;
// A step reads about so many compressed bytes, and takes up to so many times that in memory.
constexpr uint64_t kMostBytes = 8 << 20;
constexpr uint64_t kMemoryFactor = 16;
// Each step also waits for disks and a seal, so smaller ones would never catch up.
constexpr uint64_t kLeastBytes = 256 << 10;
// An era ends after this part of a node's room for results, so that all disks fill alike.
constexpr uint64_t kErasOnADisk = 64;
// Where a search finds nothing, the next looks so many times as far.
constexpr Window kStride = 16;

// How far the next step could go.
struct Reachable {
  WindowRange windows;
  bool everything = false;  // Nothing follows its last window.
};

Reachable ReachableBy(const pb::ControlState& state, const wire::Catalog& sealed,
                      const Front& front) {
  const Window first = sealed.rejoin_due(0).begin();
  // A host that is still delivering would soon make the same windows due again. One that is away,
  // or has ended, holds nothing up.
  Window delivered = kEndOfTime;
  for (const pb::Tenure& tenure : state.roster()) {
    if (tenure.gaps().empty() || HasOpenGap(tenure) || tenure.ending() != pb::NOT_ENDED) continue;
    const Window lacking = FirstUnsupplemented(tenure, sealed.supplemented());
    if (lacking > first) delivered = std::min(delivered, lacking);
  }
  const Window end = EndOf(sealed);
  const bool everything = delivered == kEndOfTime && sealed.drained() && front.open == 0 &&
                          !WholeGoal(front, {end, end, true}, kEndOfTime);
  return {{first, everything ? end : std::min(end, delivered) - kSkewWindows}, everything};
}

// The hosts that these windows still lack, once they have the joinable supplements.
std::vector<join::Gap> GapsLeft(const pb::ControlState& state, const wire::Catalog& sealed,
                                WindowRange read) {
  std::map<StreamId, WindowSet> joinable;
  const auto hosts = HostListsOf(sealed);
  for (const wire::Supplement& one : hosts->supplements())
    joinable[one.stream()] += AsInterval(FromWire(one.joinable()));
  std::vector<join::Gap> left;
  for (const join::Gap& gap : RosterGaps(state).In({read.begin - kRejoinMargin, read.end})) {
    for (const Interval run : WindowSet(AsInterval(gap.windows)) - joinable[gap.stream])
      left.emplace_back(gap).windows = AsRange(run);
  }
  return left;
}

}  // namespace

// It goes by the catalog as that was when it began. The sealer takes it only if that still holds.
class RejoinLane::Step {
 public:
  Step(RejoinLane& lane, Reachable reachable)
      : lane_(lane), context_(lane.context_), reachable_(reachable) {
    const WindowSet rejoined = RejoinedWindowsOf(sealed());
    const auto before = rejoined.find(first() - 1);
    hops_from_ = before == rejoined.end() ? first() : before->lower();
  }

  void Start() {
    const WindowRange kept{sealed().floors().graphs(), kEndOfTime};
    TakeSurvey(context_.network, LiveAddresses(context_.view.state(), false), kept, sealed(),
               kSurveyTimeout, lifetime_.Guard([this](Inventory inventory) {
                 inventory_ = std::make_shared<Inventory>(std::move(inventory));
                 hops_from_ < first() ? FindRejoinState(1) : FindLinkerStates(1);
               }));
  }

 private:
  const wire::Catalog& sealed() const { return catalogs_.sealed; }
  Window first() const { return reachable_.windows.begin; }
  std::shared_ptr<SeriesReader> NewReader() {
    return std::make_shared<SeriesReader>(context_.network, inventory_, context_.loop.Random());
  }
  Finished Then(Task next) {
    return lifetime_.Guard([this, next = std::move(next)](const std::string& error) {
      error.empty() ? next() : Fail(error);
    });
  }
  void Fail(const std::string& error) { lane_.Finish(std::nullopt, error); }

  // Whether the step may go on without what the reader has missed. Otherwise it has failed.
  bool DoesWithout(const SeriesReader& reader) {
    if (reader.missing_before() == 0) return true;
    const Nanos now = context_.loop.Steady();
    const bool all_heard = std::ssize(inventory_->nodes) == context_.view.state().members_size() &&
                           std::ranges::none_of(inventory_->nodes, &Inventory::Node::unwilling);
    if (!all_heard || !lane_.missing_since_) lane_.missing_since_ = now;
    missed_ = true;
    if (now - *lane_.missing_since_ >= kLostAfter) return true;
    Fail("no stitcher that answers holds all its input");
    return false;
  }

  // Takes the entries of the latest window that has any, or else calls `none`.
  void FindState(std::span<const EraSpan> spans, Field field, Task none) {
    const auto reader = NewReader();
    reader->Add(spans, Category::kGraphs, field);
    reader->ReadAll(kEndOfTime, Then([this, reader, field, none = std::move(none)] {
                      if (!DoesWithout(*reader)) return;
                      for (const SeriesReader::Source& source : reader->sources()) {
                        for (const Entry& entry : source.entries) {
                          if (!state_.empty() && entry.window > state_[0].window) state_.clear();
                          if (state_.empty() || entry.window == state_[0].window)
                            state_.push_back(entry);
                        }
                      }
                      if (state_.empty()) return none();
                      Read(state_[0].window + (field == Field::kRejoinState ? 1 : 0));
                    }));
  }

  void FindRejoinState(Window back) {
    const Window from = std::max(first() - back, hops_from_);
    FindState(catalogs_.OverlaySpans(Category::kGraphs, {from, first()}), Field::kRejoinState,
              [=, this] {
                if (from > hops_from_) return FindRejoinState(back * kStride);
                // Its first step has no state of its own before it, and must have its input.
                if (from <= sealed().floors().graphs()) hops_from_ = first();
                FindLinkerStates(1);
              });
  }

  void FindLinkerStates(Window back) {
    const Window from = hops_from_ + 1 - back;
    FindState(catalogs_.LooseRecordSpans({from, hops_from_ + 1}), Field::kLinkerState, [=, this] {
      if (!catalogs_.LooseRecordSpans({0, from}).empty()) return FindLinkerStates(back * kStride);
      Read(hops_from_);
    });
  }

  // A state may be from before the first window that is due. The runs up to that store nothing.
  void Read(Window begin, Window least_end = 0) {
    input_ = NewReader();
    input_->Add(catalogs_.LooseRecordSpans({begin, kEndOfTime}), Category::kGraphs,
                Field::kLooseRecords);
    input_->Add(catalogs_.SupplementSpans({std::max(begin, hops_from_), kEndOfTime}, true),
                Category::kGraphs, Field::kLateRecords);
    const Window limit = std::min(reachable_.windows.end, sealed().rejoin_due(0).end());
    least_end != 0 ? ReadRest({begin, least_end}) : ReadFirst({begin, limit}, kMostRejoinedAtOnce);
  }

  // Finds how many windows fit one run.
  void ReadFirst(WindowRange most, Window length) {
    const uint64_t bytes = std::min(
        {kMostBytes, context_.budget.limit(Budget::kResultDisk) / 32,
         std::max(kLeastBytes, context_.budget.limit(Budget::kResultMemory) / 4 / kMemoryFactor)});
    const Window until = most.begin + std::min(most.end - most.begin, length);
    input_->ReadSome(until + kSkewWindows, bytes, Then([=, this] {
                       Window end = std::min(until, input_->read_before() - kSkewWindows);
                       Window first_entry = kEndOfTime;
                       for (const SeriesReader::Source& source : input_->sources()) {
                         if (!source.entries.empty())
                           first_entry = std::min(first_entry, source.entries[0].window);
                       }
                       if (first_entry == kEndOfTime && end == until && until < most.end)
                         return ReadFirst(most, length * kStride);
                       if (first_entry < end)
                         end = std::min(end, first_entry + kMostRejoinedAtOnce);
                       ReadRest({most.begin, std::max(end, most.begin + 1)});
                     }));
  }

  void ReadRest(WindowRange windows) {
    input_->ReadAll(windows.end + kSkewWindows, Then([=, this] {
                      if (!DoesWithout(*input_)) return;
                      input_->missing_before() == 0 ? Join(windows)
                                                    : Skip(input_->missing_before());
                    }));
  }

  void Join(WindowRange windows) {
    const auto job = std::make_shared<RejoinJob>(RejoinJob{
        .windows = windows,
        .everything = reachable_.everything && windows.end == reachable_.windows.end,
        .first_kept = first(),
        .hops_from = hops_from_,
        .state = state_,
        .gaps = GapsLeft(context_.view.state(), sealed(), {windows.begin, windows.end + 1})});
    uint64_t bytes = 0;
    const auto input = std::exchange(input_, nullptr);
    for (const SeriesReader::Source& source : input->sources()) {
      for (const Entry& entry : source.entries) {
        if (entry.window >= windows.end + kSkewWindows) break;
        bytes += job->input.emplace_back(entry).bytes.size();
      }
    }
    const auto memory = static_cast<int64_t>(kMemoryFactor * bytes);
    context_.budget.Add(Budget::kResultMemory, memory);
    const Finished joined = Then([this, job] { TakeJoined(*job); });
    Attempt(
        context_.loop, {Rank::kBacklog, Demand::kAssemble, kMemoryFactor / 4 * bytes},
        [job] { job->Run(); },
        [&budget = context_.budget, memory, joined](const std::string& error) {
          budget.Add(Budget::kResultMemory, -memory);
          joined(error);
        });
  }

  void TakeJoined(RejoinJob& job) {
    if (job.needs > reachable_.windows.end) return Fail("it waits for a step of the clock");
    if (job.needs != 0) return Read(job.windows.begin, job.needs);
    if (job.windows.end <= first()) {
      state_ = {job.saved};
      return Read(job.windows.end);
    }
    Rejoined rejoined = Outcome({first(), job.windows.end});
    rejoined.after = job.ledger;
    rejoined.holds_hops = job.holds_hops;
    rejoined.everything = job.everything;
    job.entries.push_back(job.saved);
    const auto heads = NewReader();
    heads->Add(catalogs_.OverlaySpans(Category::kKept, rejoined.windows), Category::kKept,
               Field::kHead);
    heads->ReadAll(kEndOfTime, Then([this, heads, rejoined, entries = std::move(job.entries)] {
                     if (!DoesWithout(*heads)) return;
                     heads->missing_before() == 0 ? Store(rejoined, *heads, entries)
                                                  : Skip(heads->missing_before());
                   }));
  }

  void Store(Rejoined rejoined, const SeriesReader& heads, std::vector<Entry> entries) {
    try {
      for (const SeriesReader::Source& source : heads.sources()) {
        for (const Entry& entry : source.entries) {
          WireReader in(entry.bytes.view());
          rejoined.before += PieceHead::Decode(in).ledger;
        }
      }
    } catch (const Error& error) {
      return Fail(error.what());
    }
    uint64_t bytes = 0;
    for (const Entry& entry : entries) bytes += entry.bytes.size();
    wire::Placement placement = lane_.Place(rejoined.windows, bytes);
    placement.set_seal(rejoined.last_seal);
    rejoined.era = StretchOf(placement.era(), 1, rejoined.windows).era();
    rejoined.together = !stitch::SpanZones(placement.zones());
    StorePartition(context_, placement, 0, rejoined.windows, std::move(entries),
                   lifetime_.Guard([this, rejoined](const wire::PutReply& reply) {
                     if (!reply.error().empty()) return Fail(reply.error());
                     if (!missed_) lane_.missing_since_.reset();
                     lane_.Finish(rejoined, "");
                   }));
  }

  void Skip(Window missing_before) {
    const WindowRange windows{first(),
                              std::clamp(missing_before, first() + 1, reachable_.windows.end)};
    Log("every copy of some results from {} s to {} s is gone, so late hosts stay out of them",
        StartOf(windows.begin) / kSecond, StartOf(windows.end) / kSecond);
    Rejoined skipped = Outcome(windows);
    skipped.everything = reachable_.everything && windows.end == reachable_.windows.end;
    lane_.Finish(skipped, "");
  }

  Rejoined Outcome(WindowRange windows) const {
    return {.windows = windows,
            .basis = RejoinBasis(sealed(), windows),
            .last_seal = context_.catalogs.sealed.version() + lane_.seals_to_spare_,
            .epoch = context_.view.state().epoch(),
            .conditions = context_.conditions};
  }

  RejoinLane& lane_;
  Context& context_;
  const Reachable reachable_;
  const Catalogs catalogs_{context_.catalogs.sealed};
  Window hops_from_ = 0;  // As in RejoinJob: the start of the rejoined windows just before these.
  std::shared_ptr<const Inventory> inventory_;
  std::vector<Entry> state_;
  std::shared_ptr<SeriesReader> input_;
  bool missed_ = false;
  Lifetime lifetime_;
};

RejoinLane::RejoinLane(Context& context, Task changed)
    : context_(context), changed_(std::move(changed)) {}

RejoinLane::~RejoinLane() = default;

void RejoinLane::Poke(const Front& front) {
  const pb::ControlState& state = context_.view.state();
  const wire::Catalog& sealed = context_.catalogs.sealed;
  if (const std::optional<Rejoined>& offered = context_.rejoined) {
    if (IsOpen(*offered, sealed) && offered->epoch == state.epoch() &&
        offered->conditions == context_.conditions)
      return;
    if (sealed.version() >= offered->last_seal)
      seals_to_spare_ = std::min(2 * seals_to_spare_, kMostSealsToSpare);
    context_.rejoined.reset();
  }
  if (step_ || sealed.rejoin_due().empty() || !retry_.Due(context_.loop.Steady()) ||
      std::ssize(StayingSites(state)) < CopiesOf(state))
    return;
  const Reachable reachable = ReachableBy(state, sealed, front);
  if (Empty(reachable.windows) || reachable.windows.begin < sealed.floors().graphs()) return;
  step_ = std::make_shared<Step>(*this, reachable);
  step_->Start();
}

void RejoinLane::Stop() {
  step_.reset();
  era_.reset();
  context_.rejoined.reset();
}

// No two blocks of an era may differ for the same window, so an era never goes back.
wire::Placement RejoinLane::Place(WindowRange windows, uint64_t bytes) {
  const uint64_t epoch = context_.view.state().epoch();
  if (!era_ || era_->end != windows.begin || era_->epoch != epoch ||
      era_->bytes >= context_.budget.limit(Budget::kResultDisk) / kErasOnADisk) {
    era_ = {.placement = PlaceAtRandom(context_, kPutTimeout), .epoch = epoch};
    era_->placement.set_rejoined(true);
    era_->placement.set_rank(ToWire(Rank::kBacklog));
  }
  era_->end = windows.end;
  era_->bytes += bytes;
  era_->placement.set_written(context_.view.NowOrLater());
  return era_->placement;
}

void RejoinLane::Finish(std::optional<Rejoined> rejoined, const std::string& error) {
  const Nanos now = context_.loop.Steady();
  error.empty() ? retry_.Clear() : retry_.Note({error}, now);
  if (!retry_.failure().empty() && complaints_.Due(now))
    Log("cannot join the events of late hosts yet: {}", error);
  context_.rejoined = std::move(rejoined);
  // The step is still at work further up the stack.
  context_.loop.Post([done = std::exchange(step_, nullptr)] {});
  changed_();
}

}  // namespace stitch::results
