#include "analysis/slice/slicer.h"

#include <algorithm>

#include "analysis/slice/archive.h"
#include "analysis/slice/exchange/gaps.h"
#include "analysis/slice/marker_queue.h"
#include "analysis/slice/markers.h"
#include "analysis/slice/stored/carry.h"
#include "analysis/slice/upkeep.h"
#include "analysis/slice/work/invariants.h"
#include "base/core/error.h"
#include "base/core/version.h"

namespace stitch {
namespace {

constexpr uint8_t kCheckpointVersion = 9;

// Hops are closed and windows emitted at multiples of this on the host's own clock, so that no
// graph depends on the mapping to cluster time.
constexpr Nanos kTickPeriod = kFilingPeriod;
// Nothing that was open lasts through a longer stretch with no batch and no event.
constexpr Nanos kLongestSilence = 90 * kSecond;
// The events that a gap lost are shared out over its windows, but no more than these.
constexpr Window kMostLossWindows = WindowOf(6 * 3600 * kSecond);

// As many of the first events as can be applied at once: up to a gap, or to the time `until`.
std::span<const Marker> FirstRun(std::span<const Marker> events, Nanos until, bool has_gaps) {
  events = events.first(std::min(events.size(), slice::kMaxEventsPerApply));
  auto end = events.end();
  if (events.back().time >= until) end = std::ranges::lower_bound(events, until, {}, &Event::time);
  if (has_gaps) end = std::ranges::find(events.begin(), end, Type::kGap, &Event::type);
  return {events.begin(), end};
}

bool RunsAnything(const slice::Host& host) {
  bool runs = false;
  host.threads.ForEach([&](const slice::Thread& thread) {
    runs |= thread.info.id != 0 && thread.info.traced && !thread.ended && !IsTask(thread);
  });
  return runs;
}

}  // namespace

struct Slicer::State : slice::StreamState {
  void Push(std::string_view bytes, std::vector<SlicedWindow>& out);
  void PushHeld(std::vector<SlicedWindow>& out);
  void Consume(const MarkedBatch& batch, slice::MarkerQueue& queue, std::vector<SlicedWindow>& out);
  // `serial` is as for slice::Apply, and moves past the events.
  void BookLate(uint32_t count, uint64_t& serial);
  void TakeRun(Id thread, QuietRun run, uint64_t& serial);
  void AdvanceTo(Nanos time, std::vector<SlicedWindow>& out);
  // The events from `host.now` to `end` are missing.
  void CrossGap(Nanos end, const BatchHeader& header, std::vector<SlicedWindow>& out);
  // This part of the losses that the header tells and that are not booked yet, rounded up.
  LossCounts TakeLosses(const BatchHeader& header, Nanos part = 1, Nanos whole = 1);
  // It is `closed` if it has had its last batch.
  void Finish(bool closed, std::vector<SlicedWindow>& out);
  // Differs between releases, and between builds whose states have other fields.
  static uint64_t Layout();

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(host, filing, first, lost, next_tick, ended, foresight);
  }
};

void Slicer::State::Push(std::string_view bytes, std::vector<SlicedWindow>& out) {
  // Shared by all the slicers that a thread runs, and so likely to be in its cache.
  thread_local MarkedBatch batch;
  thread_local slice::MarkerQueue queue;
  bool malformed = false;
  try {
    queue.Open(bytes, batch);
  } catch (const Error&) {
    batch = {{ReadBatchHeader(bytes)}};
    malformed = true;
  }
  const BatchHeader& header = batch.markers.header;
  filing.Follow(header);
  if (next_tick == 0) {
    filing.Begin(std::max(first, WindowOf(header.begin + header.clock_offset)));
  } else if (header.begin > host.now) {
    CrossGap(header.begin, header, out);
  }
  AdvanceTo(header.begin, out);

  Tally arrived = {header.events, RangeChecksum(header.stream, header.first_event, header.events)};
  host.ledger.arrived += arrived;
  if (malformed || header.begin < host.now) {
    slice::Unmatch(host, Unmatched::kMalformed, arrived);
    CrossGap(std::max(host.now, header.progress), header, out);
  } else if (header.events == 0 && batch.has_gaps) {
    // One that stands for dropped batches has its marker at the beginning.
    slice::Define(host, batch.markers);
    CrossGap(header.progress, header, out);
  } else {
    Consume(batch, queue, out);
  }
  filing.BookLoss(std::max(header.begin, host.last_gap), TakeLosses(header));
  AdvanceTo(header.progress, out);
  slice::Tidy(host, batch.tails);
  if (header.last) Finish(true, out);
}

void Slicer::State::PushHeld(std::vector<SlicedWindow>& out) {
  const slice::Foresight held = std::exchange(foresight, {});
  if (!held.batches.empty()) slice::Define(host, held.Definitions());
  for (const std::string& batch : held.batches) Push(batch, out);
}

void Slicer::State::Consume(const MarkedBatch& batch, slice::MarkerQueue& queue,
                            std::vector<SlicedWindow>& out) {
  const BatchHeader& header = batch.markers.header;
  slice::Define(host, batch.markers);
  const Companions* const companions = queue.companions();
  uint64_t serial = header.stream + header.first_event;
  const auto is_late = [&](Nanos time) { return time + header.clock_offset < StartOf(first); };
  for (std::span<const Marker> markers;
       !(markers = queue.Peek(slice::kMaxEventsPerApply + slice::kLookAhead)).empty();) {
    const Marker& next = markers.front();
    if (is_late(next.time)) {
      BookLate(queue.runs()->events() + companions[next.companions].events() +
                   (next.type == Type::kGap ? 0 : 1),
               serial);
      queue.Pop(1);
      continue;
    }
    if (next.type == Type::kGap) {
      TakeRun(next.thread, *queue.runs(), serial);
      CrossGap(next.time, header, out);
      queue.Pop(1);
      continue;
    }
    AdvanceTo(next.time, out);
    host.upcoming.end = markers.data() + markers.size();
    const std::span<const Marker> some = FirstRun(markers, next_tick, batch.has_gaps);
    serial = slice::Apply(host, some, queue.runs(), companions, serial);
    queue.Pop(some.size());
    filing.FileSettledHops();
    if (slice::Overflowing(host)) filing.Shed();
  }
  for (const auto& [thread, run] : batch.tails) {
    is_late(header.progress) ? BookLate(run.events(), serial) : TakeRun(thread, run, serial);
  }
}

void Slicer::State::BookLate(uint32_t count, uint64_t& serial) {
  Tally late = {count, RangeChecksum(0, serial, count)};
  slice::Unmatch(host, Unmatched::kLate, late);
  serial += count;
}

void Slicer::State::TakeRun(Id thread, QuietRun run, uint64_t& serial) {
  if (run.empty()) return;
  slice::ApplyQuietRun(host.threads[thread], run, RangeChecksum(0, serial, run.events()));
  serial += run.events();
}

void Slicer::State::AdvanceTo(Nanos time, std::vector<SlicedWindow>& out) {
  if (time - host.now > kLongestSilence) filing.FileEverything(Unmatched::kBackground);
  while (next_tick <= time) {
    if (host.jobs.size() == 0) next_tick = time / kTickPeriod * kTickPeriod;
    host.now = std::max(host.now, next_tick / kTick * kTick);
    next_tick += kTickPeriod;
    filing.FileClosedHops();
    filing.EmitDue(out);
  }
  host.now = std::max(host.now, time);
}

void Slicer::State::CrossGap(Nanos end, const BatchHeader& header, std::vector<SlicedWindow>& out) {
  slice::NoteGap(host, end);
  filing.NoteAbsence({host.now, end});
  for (Window left = kMostLossWindows; left > 0 && host.now < end; --left) {
    const Nanos until = std::min(end, filing.WindowEnd(host.now));
    const LossCounts share = TakeLosses(header, until - host.now, header.progress - host.now);
    if (share == LossCounts{}) break;
    filing.BookLoss(host.now, share);
    AdvanceTo(until, out);
  }
  AdvanceTo(end, out);
}

LossCounts Slicer::State::TakeLosses(const BatchHeader& header, Nanos part, Nanos whole) {
  LossCounts taken{};
  for (size_t i = 0; i < lost.size(); ++i) {
    if (header.lost[i] <= lost[i]) continue;
    const unsigned __int128 unbooked = header.lost[i] - lost[i];
    taken[i] = (unbooked * part + whole - 1) / whole;
    lost[i] += taken[i];
  }
  return taken;
}

void Slicer::State::Finish(bool closed, std::vector<SlicedWindow>& out) {
  filing.FileEverything(Unmatched::kBackground);
  slice::SettleLooseEvents(host);
  filing.NoteEnd(closed, RunsAnything(host));
  filing.EmitAll(out);
  ended = true;
}

uint64_t Slicer::State::Layout() {
  static const uint64_t kHash = [] {
    slice::Layout layout{HashBytes(STITCH_VERSION)};
    slice::Archive{layout}(*std::make_unique<State>());
    return layout.hash;
  }();
  return kHash;
}

Slicer::Slicer(Window first, const LossCounts& lost_before, uint64_t damaged_events)
    : state_(std::make_unique<State>()) {
  state_->first = first;
  state_->lost = lost_before;
  state_->filing.Begin(first);
  state_->host.ledger.lost[static_cast<size_t>(Loss::kSpoolDamaged)] = damaged_events;
}

Slicer::~Slicer() = default;

std::unique_ptr<Slicer> Slicer::Restore(std::string_view checkpoint, As as) {
  WireReader in(checkpoint);
  const uint8_t version =
      ReadVersion(in, slice::carry::kOldestVersion, kCheckpointVersion, "the checkpoint");
  const auto checksum = in.Fixed<uint64_t>();
  if (checksum != HashBytes(in.rest())) throw Error("the checkpoint is damaged");
  auto slicer = std::make_unique<Slicer>(0);
  State& state = *slicer->state_;
  if (version <= slice::carry::kLastUntaggedVersion) {
    slice::carry::ReadUntagged(version, in.rest(), state);
  } else if (const std::string_view carry = in.String();
             as == As::kAnotherRelease || in.Fixed<uint64_t>() != State::Layout()) {
    slice::carry::Decode(carry, state);
  } else {
    slice::Archive{in}(state);
  }
  return slicer;
}

std::string Slicer::Checkpoint(As readable) const {
  WireWriter out;
  out.Fixed(kCheckpointVersion);
  out.Fixed(uint64_t{0});
  const size_t head = out.size();
  out.String(readable == As::kAnotherRelease ? slice::carry::Encode(*state_) : "");
  out.Fixed(State::Layout());
  slice::Archive archive(out);
  archive(*state_);
  out.Patch<uint64_t>(sizeof kCheckpointVersion, HashBytes(out.view().substr(head)));
  return out.Take();
}

void Slicer::Push(std::string_view batch, std::vector<SlicedWindow>& out) {
  STITCH_CHECK(!state_->ended);
  if (!holds()) return state_->Push(batch, out);
  if (state_->foresight.Hold(batch)) state_->PushHeld(out);
}

void Slicer::HoldUntil(Window window) { state_->foresight.until = StartOf(window); }

bool Slicer::holds() const { return state_->foresight.holds(); }

void Slicer::Truncate(std::vector<SlicedWindow>& out) {
  state_->PushHeld(out);
  if (!state_->ended) state_->Finish(false, out);
}

void Slicer::ShiftFiling(Nanos shift) { state_->filing.set_shift(shift); }

void Slicer::CheckInvariants() const { slice::CheckInvariants(state_->host); }

size_t Slicer::MemoryBytes() const {
  return sizeof(State) + slice::EstimateMemory(state_->host) + state_->filing.MemoryBytes() +
         state_->foresight.bytes();
}

Window Slicer::next_window() const { return state_->filing.next_window(); }

}  // namespace stitch
