#include "cluster/ingest/slicing.h"

#include "analysis/join/seam.h"
#include "analysis/slice/slicer.h"
#include "base/core/failure.h"
#include "base/core/give_way.h"
#include "base/core/hash.h"
#include "cluster/control/gaps.h"
#include "cluster/control/state.h"
#include "cluster/ingest/checkpoint.h"

namespace stitch {
namespace {

// A new owner slices again from the last stored checkpoint, so these bound its work.
constexpr Nanos kSnapshotInterval = 10 * kSecond;
constexpr uint64_t kCheckpointsUncovered = 6;  // Times its size, and at least `checkpoint_bytes`.
constexpr Nanos kLeastSnapshotInterval = 3 * kSecond;
constexpr Nanos kSealPatience = 4 * kSecond;
// A seal that lags is short of CPU or network, and a spill would take more of both. This is in the
// stream's own time, which is what a new owner would have to slice again.
constexpr Nanos kSlowSealPatience = 60 * kSecond;
// Records that wait for a late host go to disk this often, once the join has had time to read them.
constexpr Nanos kSpillInterval = 2 * kSecond;
constexpr Window kJustSliced = 2;
constexpr Nanos kStoreRetry = 200 * kMillisecond;
// A job's records are counted against the budget only when it ends.
constexpr uint64_t kJobBatches = 16;
// A slicer that is restored takes about so many times the size of its checkpoint.
constexpr uint64_t kUnpackingFactor = 16;
// In a turn. Unpacking and packing cost about as much as slicing ten to twenty.
constexpr uint64_t kTurnBatches = 64;
// While memory is tight. Such jobs may be slow, and the join waits behind one.
constexpr uint64_t kTightJobBatches = 2;
// A checkpoint costs more than slicing that part of `checkpoint_bytes` again, so it waits longer
// the more streams there are.
constexpr uint64_t kLightOneIn = 4;
constexpr Nanos kDelayForAStream = 50 * kMillisecond;
constexpr Nanos kMostDelay = 30 * kSecond;
// Fewer batches are copied sooner than a checkpoint is made to stand for them.
constexpr uint64_t kShortcutOneIn = 2;
// A slicer may use a whole core, and beside that about twenty times the usual CPU for each byte.
// Each `kStallCpu` that it takes beyond those is a strike.
constexpr Nanos kCpuForAByte = kMicrosecond;
constexpr Nanos kStallCpu = 10 * kSecond;
// A job cannot be stopped, so one that takes this long restarts the stitcher.
constexpr Nanos kMostCpuOfAJob = 15 * kSecond;
constexpr Demand kSpareDemand{Rank::kExact, Demand::kSetAside};

// The part of those limits at which a stream gives up waiting. If all did so at once, the writes
// would stop the node for seconds.
double PatienceOf(const pb::Tenure& tenure) {
  return 0.5 + static_cast<double>(Mix(tenure.id()) % 100) / 200;
}

}  // namespace

// Whatever a slicer does, on any thread, runs under one.
struct Slicing::Guard {
  void Run(const Task& work) {
    error = FailureOf([&] { cpu = options->run_marked(job, cpu_limit, work); });
  }
  SlicerCrash Failure() const { return {job, fmt::format("failed ({})", error)}; }

  const NodeOptions* options = nullptr;
  SlicerJob job;
  Nanos cpu_limit = 0;

  Nanos cpu = 0;
  std::string error;
};

struct Slicing::Job {
  Guard guard;
  Engine engine;
  pb::CheckpointHead at;
  bool restore = false;  // The first input is a checkpoint.
  bool truncate = false;
  bool replayed = false;
  bool snapshot = false;
  bool pack = false;
  uint64_t growth = 0;  // A slicer that grows by more is packed too, since no room was set aside.
  Nanos filing_shift = 0;
  std::vector<Bytes> inputs;
  Nanos allowed_cpu = 0;

  std::vector<SlicedWindow> windows;
  Bytes saved;

  void Run() {
    guard.Run([this] { Slice(); });
    inputs.clear();
  }

  void Slice() {
    std::shared_ptr<Slicer> slicer = std::move(engine.slicer);
    if (!slicer) {
      slicer =
          UnpackSlicer(restore ? DecodeCheckpoint(inputs[0].view()).slicer : engine.packed.view());
    }
    slicer->ShiftFiling(filing_shift);
    for (size_t i = restore; i < inputs.size(); ++i) {
      slicer->Push(inputs[i].view(), windows);
      GiveWay();
    }
    if (truncate && !at.mark().last()) slicer->Truncate(windows);
    at.set_finished(truncate || at.mark().last());
    at.set_next_window(slicer->next_window());
    if (!windows.empty()) at.set_data_before(windows.back().window + 1);
    // A recording that has not begun may be due much later, and must not draw the seal there.
    if (at.finished() && !(replayed && at.mark().progress() == 0))
      at.set_data_before(at.next_window());
    engine = at.finished() ? Engine() : PutAway(std::move(slicer));
  }

  Engine PutAway(std::shared_ptr<Slicer> slicer) {
    // Its own count leaves out indexes, short lists and what the allocator adds.
    const uint64_t bytes = slicer->MemoryBytes() / 2 * 3;
    pack |= bytes - std::min(bytes, engine.unpacked_bytes) > growth;
    if (snapshot || pack) {
      saved =
          PackSlicer(*slicer, snapshot ? Slicer::As::kAnotherRelease : Slicer::As::kThisRelease);
    }
    // The next job may be twice as long.
    const uint64_t grown = bytes - std::min(bytes, engine.last_bytes.value_or(bytes));
    const uint64_t next = bytes + 2 * grown;
    return pack ? Engine{nullptr, saved, next, bytes} : Engine{std::move(slicer), {}, next, bytes};
  }
};

Slicing::Slicing(IngestContext& context, const pb::Tenure& tenure, Copy& copy, Task changed)
    : context_(context),
      tenure_(tenure),
      copy_(copy),
      changed_(std::move(changed)),
      at_(copy.checkpoint()),
      // Streams that start together must not all save at once.
      next_snapshot_(context.loop.Steady() + context.loop.Random() % kSnapshotInterval) {
  TakeOver();
}

Slicing::~Slicing() {
  ChargeSlicer(0);
  for (OnTail& reader : tail_readers_) context_.loop.Post([reader] { reader(std::nullopt); });
}

Progress Slicing::progress() const {
  return {at_.finished() ? kEndOfTime : at_.next_window(), at_.data_before()};
}

SlicerPlace Slicing::place() const {
  return {progress().complete_before, position(),
          position() == copy_.received().next_sequence() && pace() != Pace::kNone};
}

Pace Slicing::pace() const {
  if (context_.strikes.IsPending(tenure_.stream())) return Pace::kNone;
  const Pace pace =
      PaceOf(tenure_, context_.options.build, at_.next_window(), context_.control.seal());
  return pace == Pace::kUsual && excess_cpu_ > 0 ? Pace::kCareful : pace;
}

Slicing::Guard Slicing::NextGuard(uint64_t batches) const {
  // The batch after its last is the next tenure's.
  const bool back = batches == 0 && position() > tenure_.start().next_sequence();
  return {&context_.options,
          {tenure_.stream(), position() - back, batches},
          pace() == Pace::kSpare ? 0 : kMostCpuOfAJob};
}

uint64_t Slicing::EventsAside() const {
  uint64_t first = position();
  while (first < copy_.received().next_sequence() &&
         copy_.MarkAt(first + 1).progress() <= StartOf(tenure_.gaps().rbegin()->begin()))
    ++first;
  return copy_.received().events() - copy_.MarkAt(first).events();
}

Progress Slicing::ProgressForJoin() const {
  return {SkipGaps(tenure_, progress().complete_before, context_.control.seal()),
          at_.data_before()};
}

std::map<Window, Blob> Slicing::RecordsForJoin(WindowRange windows, size_t most) const {
  std::map<Window, Blob> found;
  for (const pb::Gap& gap : tenure_.gaps()) {
    found.merge(Records({windows.begin, std::min(windows.end, gap.begin())}, most - found.size()));
    windows.begin = std::max(windows.begin, ReadAgainFrom(tenure_, gap));
  }
  found.merge(Records(windows, most - found.size()));
  return found;
}

Window Slicing::FirstNeeded() const { return FirstNeededWindow(tenure_, context_.control.seal()); }

uint64_t Slicing::record_bytes() const {
  return record_bytes_ + (snapshot_ ? snapshot_->slicer.size() : 0);
}

std::map<Window, Blob> Slicing::Records(WindowRange windows, size_t most) const {
  std::map<Window, Blob> found;
  const auto gather = [&](const auto& source, auto to_blob) {
    size_t taken = 0;
    for (auto at = source.lower_bound(windows.begin);
         at != source.end() && at->first < windows.end && taken++ < most; ++at) {
      found.try_emplace(at->first, to_blob(at->second));
    }
  };
  gather(records_, [](const Bytes& bytes) { return Blob{bytes}; });
  gather(copy_.windows(), [](const Location& location) { return Blob{.location = location}; });
  while (found.size() > most) found.erase(std::prev(found.end()));
  return found;
}

// A copy of the slicer is ended. It is saved on the loop, since a batch may come at any moment.
void Slicing::ReadTail(OnTail done) const {
  if (pace() == Pace::kNone) return done(std::nullopt);
  if (running_) return tail_readers_.push_back(std::move(done));
  const auto tail = std::make_shared<Tail>(progress());
  tail->next_sequence = position();
  for (const auto& [window, records] : resliced_) {
    tail->resliced.push_back({tenure_.id(), window, records});
  }
  const auto guard = std::make_shared<Guard>(NextGuard(0));
  const Task conclude = [&strikes = context_.strikes, guard, tail, done] {
    if (guard->error.empty()) return done(std::move(*tail));
    strikes.Report(guard->Failure());
    done(std::nullopt);
  };
  const auto end = [&queue = context_.queue, guard, tail, conclude, id = tenure_.id(),
                    bytes = engine_.unpacked_bytes, spare = pace() == Pace::kSpare](auto restore) {
    const auto truncate = [tail, id, restore = std::move(restore)] {
      std::vector<SlicedWindow> windows;
      restore()->Truncate(windows);
      for (SlicedWindow& one : windows) {
        tail->records.push_back({id, one.window, std::move(one.records)});
      }
    };
    queue.Run({.bytes = spare ? 0 : bytes,
               .work = [guard, truncate] { guard->Run(truncate); },
               .done = conclude,
               .demand = spare ? kSpareDemand : Demand()});
  };
  if (engine_.slicer) {
    Bytes saved;
    guard->Run([&] { saved = Bytes(engine_.slicer->Checkpoint(Slicer::As::kThisRelease)); });
    guard->error.empty() ? end([saved] { return Slicer::Restore(saved.view()); }) : conclude();
  } else if (!engine_.packed.empty()) {
    end([packed = engine_.packed] { return UnpackSlicer(packed.view()); });
  } else if (at_.finished() || copy_.checkpoint_location().segment == nullptr) {
    done(std::move(*tail));
  } else {
    // It has had no batch since it started from the copy's checkpoint.
    context_.storage.Load({{.location = copy_.checkpoint_location()}}, [end](auto loaded) {
      end([bytes = loaded[0]] { return UnpackSlicer(DecodeCheckpoint(bytes.view()).slicer); });
    });
  }
}

void Slicing::Charge(int64_t bytes) {
  record_bytes_ += bytes;
  context_.budget.Add(Budget::kRecordMemory, bytes);
}

void Slicing::ChargeSlicer(uint64_t bytes) {
  context_.budget.Add(Budget::kSlicerMemory, bytes - std::exchange(slicer_bytes_, bytes));
}

void Slicing::ChargeEngine() {
  takes_turns_ = !Fits();
  if (turn_ && engine_.slicer && takes_turns_) {
    turn_->Resize(std::max<uint64_t>(engine_.unpacked_bytes, 1));
    return ChargeSlicer(0);
  }
  turn_.reset();
  ChargeSlicer(engine_.slicer ? engine_.unpacked_bytes : engine_.packed.size());
}

// Whether it may stay unpacked with no turn.
bool Slicing::Fits() const {
  if (context_.budget.tight()) return false;
  const uint64_t limit = context_.budget.limit(Budget::kSlicerMemory);
  const uint64_t others = context_.budget.used(Budget::kSlicerMemory) - slicer_bytes_;
  // The margin keeps the same slicers unpacked from one batch to the next.
  return others + engine_.unpacked_bytes <= (engine_.slicer && !turn_ ? limit : limit / 8 * 7);
}

// Whether there is no room for it even when it is packed.
bool Slicing::MustStow() const {
  const uint64_t others = context_.budget.used(Budget::kSlicerMemory) - slicer_bytes_;
  const uint64_t limit = context_.budget.limit(Budget::kSlicerMemory);
  return (turn_ || !engine_.slicer) && others >= (context_.budget.tight() ? limit / 2 : limit);
}

void Slicing::AskForTurn() {
  running_ = true;
  context_.queue.AskForTurn(std::max<uint64_t>(engine_.unpacked_bytes, 1),
                            lifetime_.Guard([this](auto turn) {
                              running_ = false;
                              turn_ = std::move(turn);
                              turn_ends_ = position() + kTurnBatches;
                              changed_();
                              if (!running_) ChargeEngine();
                            }));
}

void Slicing::Forget(Window before) {
  while (!records_.empty() && records_.begin()->first < before) {
    Charge(-std::ssize(records_.extract(records_.begin()).mapped()));
  }
  const Window sealed_before = context_.control.seal().sealed_before();
  resliced_.erase(resliced_.begin(), resliced_.lower_bound(sealed_before - join::kSeamWindows));
}

void Slicing::TakeOver() { replay_before_ = copy_.received().next_sequence(); }

bool Slicing::Shortcut(uint64_t sequence) {
  const uint64_t saved = copy_.BytesFrom(sequence) - copy_.BytesFrom(std::max(sequence, limit_));
  const uint64_t instead = record_bytes_ + copy_.checkpoint_location().size;
  const bool soon = !takes_turns_ && !context_.flow.IsBacklog(tenure_, copy_.received());
  const bool pays =
      soon && saved > context_.options.checkpoint_bytes / kShortcutOneIn + 2 * instead;
  shortcut_ |= pays;
  return pays;
}

void Slicing::Advance(uint64_t limit, bool truncate) {
  limit_ = limit;
  // The next owner goes on from a checkpoint, and storing records costs less than making them
  // again.
  const bool leaves = tenure_.owner() == context_.control.self() && IsMoving(tenure_) &&
                      tenure_.next_owner() != tenure_.owner();
  leaving_from_ = !leaves ? 0 : leaving_from_ != 0 ? leaving_from_ : at_.mark().progress();
  const bool hands_over =
      leaving_from_ - copy_.checkpoint().mark().progress() > kLeastSnapshotInterval;
  const bool shortcut = std::exchange(shortcut_, false) || hands_over;
  if (!running_ && RankOf(copy_.checkpoint()) > RankOf(at_)) {
    // Another owner has been further.
    engine_ = {};
    at_ = copy_.checkpoint();
    replay_before_ = copy_.received().next_sequence();
    ChargeEngine();
  }
  if (!engine_.packed.empty() && RankOf(copy_.checkpoint()) == RankOf(at_) && MustStow()) {
    engine_.packed = {};
    ChargeSlicer(0);
  }
  // Its host may never return.
  if (!running_ && HasOpenGap(tenure_) && slicer_bytes_ > 0 &&
      copy_.holdings().checkpoint() == RankOf(at_)) {
    engine_ = {};
    ChargeEngine();
  }
  if (snapshot_ && RankOf(snapshot_->head) <= copy_.holdings().checkpoint()) snapshot_.reset();
  Forget(std::max(FirstNeeded(), copy_.holdings().windows_before()));
  // New batches would wait too long behind a replay or for a turn to be worth their memory. On
  // disk more of them may wait, which makes turns longer.
  const bool far = copy_.BytesFrom(position()) >= context_.flow.Allowance();
  copy_.CacheFrom(position() < replay_before_ || takes_turns_ || far ? UINT64_MAX : position());
  StoreSnapshot(shortcut);
  SpillRecords();
  if (running_ || at_.finished()) return;
  const Pace pace = this->pace();
  if (pace == Pace::kNone || (pace == Pace::kSpare && tenure_.owner() != context_.control.self()))
    return Rest();
  // While it slices again, the tenure's progress may be an earlier owner's.
  const bool ahead = position() >= replay_before_
                         ? !context_.flow.Urgent(tenure_)
                         : context_.storage.HasDeniedRoom() &&
                               context_.control.Lead(at_.next_window()) >= kAwaitedWindows;
  const bool yields = (ahead && context_.flow.RecordsMustSpill()) ||
                      context_.flow.IsAheadOfJoin(tenure_, at_.next_window());
  yields ? Slice(position(), false, shortcut) : Slice(limit, truncate, shortcut);
}

// It may wait for weeks. So it keeps no turn, and no memory once the join has all that it will get.
void Slicing::Rest() {
  turn_.reset();
  const bool passed =
      tenure_.has_set_aside() && SkipGaps(tenure_, 0, context_.control.seal()) == kEndOfTime;
  passed ? Rewind() : ChargeEngine();
}

void Slicing::Rewind() {
  engine_ = {};
  at_ = copy_.checkpoint();
  snapshot_.reset();
  replay_before_ = copy_.received().next_sequence();
  while (!records_.empty() && records_.rbegin()->first >= at_.next_window())
    Charge(-std::ssize(records_.extract(std::prev(records_.end())).mapped()));
  ChargeEngine();
}

bool Slicing::Pressed() const {
  return context_.flow.DiskFor(tenure_) != pb::DISK_OK ||
         (context_.flow.RecordsMustSpill() && !records_.empty()) ||
         (!engine_.packed.empty() && MustStow());
}

bool Slicing::SpillsAsItGoes() const {
  const Flow& flow = context_.flow;
  return !records_.empty() && !flow.Urgent(tenure_) &&
         (!flow.SealLacksCpu() || flow.RecordsMustSpill(PatienceOf(tenure_)));
}

bool Slicing::SnapshotDue(bool wanted) const {
  const uint64_t uncovered = copy_.BytesFrom(0) - copy_.BytesFrom(position());
  const Nanos delay =
      std::min(kMostDelay, kDelayForAStream * (std::ssize(context_.control.state().roster()) - 1));
  const uint64_t least = context_.options.checkpoint_bytes;
  Nanos due = next_snapshot_ + (uncovered < least / kLightOneIn ? delay : 0);
  if (uncovered >= std::max(least, kCheckpointsUncovered * copy_.checkpoint_location().size))
    due -= kSnapshotInterval - kLeastSnapshotInterval;
  // The seal waits for a new owner to get as far as the last one.
  if (position() < replay_before_ && context_.control.Lead(at_.next_window()) < kAwaitedWindows)
    due = INT64_MAX;
  return !snapshot_ && uncovered > 0 &&
         (wanted || context_.loop.Steady() >= due ||
          context_.flow.DiskFor(tenure_) != pb::DISK_OK ||
          uncovered >= context_.flow.DiskAllowance() / 2);
}

void Slicing::Slice(uint64_t limit, bool truncate, bool shortcut) {
  // A new slicer grows by leaps, and its memory counts only when a job ends.
  uint64_t most = std::min(context_.budget.tight() ? kTightJobBatches : kJobBatches,
                           1 + position() - tenure_.start().next_sequence());
  // A new owner first takes each of its streams just as far as the next seal needs, and one batch
  // more, since the slicer rounds on the host's own clock.
  const Window needed = context_.control.seal().sealed_before() + 1 + kSkewWindows;
  if (position() < replay_before_ && at_.next_window() < needed) {
    while (most > 2 && CompleteBefore(copy_.MarkAt(position() + most - 2).progress(), 0) >= needed)
      --most;
  }
  if (pace() == Pace::kCareful) most = 1;
  const bool spare = pace() == Pace::kSpare;
  std::vector<Blob> inputs =
      copy_.Batches(position(), std::min(limit, position() + most), context_.flow.Allowance());
  const uint64_t end = position() + inputs.size();
  truncate &= end >= limit;
  const bool restore =
      !engine_.slicer && engine_.packed.empty() && copy_.checkpoint_location().segment != nullptr;
  if (restore && engine_.unpacked_bytes == 0) {
    engine_.unpacked_bytes = kUnpackingFactor * copy_.checkpoint_location().size;
  }
  const bool turn_over =
      end >= std::min(limit, turn_ends_) ? context_.queue.contended() : context_.queue.overdrawn();
  const bool pack = turn_ ? turn_over : engine_.slicer && !Fits();
  const bool snapshot =
      SnapshotDue(shortcut && end >= limit_) || (pack && !snapshot_ && MustStow());
  if (inputs.empty() && !truncate && !snapshot && !(pack && engine_.slicer)) return;
  if (!engine_.slicer && !turn_ && !Fits()) return AskForTurn();
  // Others would wait for the turn of one that may take for ever.
  if (spare) turn_.reset();

  running_ = true;
  const auto job =
      std::make_shared<Job>(Job{.guard = NextGuard(inputs.size()),
                                .at = at_,
                                .restore = restore,
                                .truncate = truncate,
                                .replayed = tenure_.replayed(),
                                .snapshot = snapshot,
                                .pack = pack,
                                .growth = turn_ ? UINT64_MAX : context_.flow.SlicerShare(),
                                .filing_shift = context_.options.filing_shift});
  *job->at.mutable_mark() = copy_.MarkAt(end);
  job->allowed_cpu = std::clamp<Nanos>(job->at.mark().progress() - at_.mark().progress(), 0,
                                       std::ssize(inputs) * kSecond);
  // Charged now, so that the slicers that start before this job ends see the change.
  ChargeSlicer(turn_ ? 0 : engine_.unpacked_bytes);
  job->engine = std::exchange(engine_, {});
  if (restore) {
    inputs.insert(inputs.begin(), {.location = copy_.checkpoint_location()});
  } else if (!job->engine.slicer && job->engine.packed.empty()) {
    job->engine.slicer = NewSlicer(tenure_);
  }
  context_.storage.Load(
      std::move(inputs), lifetime_.Guard([this, job, spare](std::vector<Bytes> loaded) {
        job->inputs = std::move(loaded);
        const bool whole = job->snapshot || job->pack || !job->engine.slicer;
        Demand demand = spare ? kSpareDemand : context_.flow.DemandOf(tenure_, at_.mark());
        for (const Bytes& input : job->inputs) demand.bytes += input.size();
        const uint64_t state_bytes = whole ? job->engine.unpacked_bytes : 0;
        job->allowed_cpu += kCpuForAByte * static_cast<Nanos>(demand.bytes + state_bytes);
        context_.queue.Run({.work = [job] { job->Run(); },
                            .done = lifetime_.Guard([this, job] { Sliced(*job); }),
                            .demand = demand,
                            .state_bytes = state_bytes});
      }));
}

// CPU time, and not the clock's, so that a busy machine is no stall. An overflowing heap takes many
// times the CPU, for no fault of the batches.
void Slicing::NoteCpu(const Job& job) {
  if (tenure_.has_set_aside() || context_.options.overflow_bytes() > 0) return;
  excess_cpu_ = std::max<Nanos>(excess_cpu_ + job.guard.cpu - job.allowed_cpu, 0);
  if (excess_cpu_ < kStallCpu) return;
  excess_cpu_ = 0;
  context_.strikes.Report({job.guard.job, "took too much CPU", false});
}

void Slicing::Sliced(Job& job) {
  running_ = false;
  if (!job.guard.error.empty()) {
    context_.strikes.Report(job.guard.Failure());
    Rewind();
    for (const OnTail& reader : std::exchange(tail_readers_, {})) reader(std::nullopt);
    return;
  }
  NoteCpu(job);
  engine_ = std::move(job.engine);
  ChargeEngine();
  at_ = job.at;
  for (SlicedWindow& sliced : job.windows) {
    if (sliced.window < context_.control.seal().sealed_before() && !GapAt(tenure_, sliced.window)) {
      resliced_[sliced.window] = sliced.records;
    }
    Charge(std::ssize(sliced.records));
    records_[sliced.window] = std::move(sliced.records);
  }
  if (job.snapshot || at_.finished()) {
    snapshot_ = {at_, std::move(job.saved), context_.loop.Steady()};
    next_snapshot_ = context_.loop.Steady() + kSnapshotInterval;
  }
  for (OnTail& reader : std::exchange(tail_readers_, {})) ReadTail(std::move(reader));
  changed_();
}

pb::Chunk Slicing::RecordsBefore(Window end, std::vector<Bytes>& parts) {
  pb::Chunk chunk;
  chunk.set_sealed_before(FirstNeeded());
  for (auto at = records_.begin(); at != records_.end() && at->first < end; ++at) {
    chunk.add_windows(at->first);
    parts.push_back(at->second);
    context_.counters.set_spilled_bytes(context_.counters.spilled_bytes() + at->second.size());
  }
  return chunk;
}

bool Slicing::MayStore(Window end, uint64_t freed) {
  uint64_t bytes = 0;
  for (auto at = records_.begin(); at != records_.end() && at->first < end; ++at)
    bytes += at->second.size();
  if (bytes <= freed || context_.storage.AskForRoom(bytes)) return true;
  next_store_ = context_.loop.Steady() + kStoreRetry;
  return false;
}

// The next checkpoint lists them, and takes them to the follower. Until then the batches stand in.
void Slicing::SpillRecords() {
  const Nanos now = context_.loop.Steady();
  const bool must = context_.flow.RecordsMustSpill();
  if (storing_ || now < next_store_ || !(must || (now >= next_spill_ && SpillsAsItGoes()))) return;
  const Window end = must ? kEndOfTime : at_.next_window() - kJustSliced;
  if (!MayStore(end, 0)) return;
  std::vector<Bytes> parts;
  const pb::Chunk chunk = RecordsBefore(end, parts);
  if (parts.empty()) return;
  storing_ = true;
  next_spill_ = now + kSpillInterval;
  const Window last = *chunk.windows().rbegin();
  copy_.Accept(chunk, std::move(parts), lifetime_.Guard([this, last] {
    storing_ = false;
    if (copy_.holdings().windows_before() > last) return;
    next_store_ = context_.loop.Steady() + kStoreRetry;
  }));
}

void Slicing::StoreSnapshot(bool wanted) {
  const Nanos now = context_.loop.Steady();
  if (!snapshot_ || storing_ || now < next_store_) return;
  pb::CheckpointHead& head = snapshot_->head;
  const bool sealed = records_.lower_bound(head.next_window()) == records_.begin();
  const auto ahead = static_cast<double>(at_.mark().progress() - head.mark().progress());
  const bool overdue = SpillsAsItGoes() || (context_.flow.SealLacksCpu()
                                                ? ahead >= PatienceOf(tenure_) * kSlowSealPatience
                                                : now - snapshot_->taken_at >= kSealPatience);
  // No checkpoint frees what the logs hold in place of a spool.
  const uint64_t allowance = context_.flow.DiskAllowance();
  const uint64_t held =
      copy_.BytesFrom(0) - (std::max(copy_.BytesFrom(position()), allowance) - allowance);
  const bool can_wait = !overdue && !Pressed() && held < 2 * allowance;
  if (!sealed && can_wait && !wanted) return;
  keeps_batches_ = !MayStore(head.next_window(), held);
  if (keeps_batches_) return;

  std::vector<Bytes> parts;
  pb::Chunk chunk = RecordsBefore(head.next_window(), parts);
  chunk.set_checkpoint(true);
  head.set_sealed_before(chunk.sealed_before());
  head.clear_spilled();
  pb::CheckpointHead::Run* run = nullptr;
  const auto list = [&](Window window) {
    if (!run || run->end() != window) (run = head.add_spilled())->set_begin(window);
    run->set_end(window + 1);
  };
  for (const auto& [window, location] : copy_.windows()) {
    if (window < head.next_window()) list(window);
  }
  std::ranges::for_each(chunk.windows(), list);
  parts.push_back(EncodeCheckpoint({head, snapshot_->slicer.view()}));

  storing_ = true;
  copy_.Accept(chunk, std::move(parts), lifetime_.Guard([this, rank = RankOf(head)] {
    storing_ = false;
    if (copy_.holdings().checkpoint() < rank) next_store_ = context_.loop.Steady() + kStoreRetry;
  }));
}

}  // namespace stitch
