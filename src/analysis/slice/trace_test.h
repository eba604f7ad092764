// Writes small traces for tests, and slices them.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "analysis/graph/doubts.h"
#include "analysis/graph/host_window.h"
#include "analysis/graph/packed_hop.h"
#include "analysis/slice/slicer.h"
#include "trace/event/socket_state.h"

namespace stitch {

// Traces are written in units of about a microsecond, which are whole ticks.
inline constexpr Nanos kUnit = 4 * kTick;
inline constexpr Nanos kOrigin = 1000 * kSecond;

struct Sliced {
  std::vector<SlicedWindow> windows;
  Ledger ledger;
  std::vector<Hop> hops;  // By start.
  std::vector<Hop> open_hops;
  std::vector<Hop> late_hops;  // Told as open, though they have replied.
  std::map<Window, size_t> open_calls;
  Window last_filed = 0;  // The last with a hop.

  explicit Sliced(std::vector<SlicedWindow> sliced) : windows(std::move(sliced)) {
    for (const SlicedWindow& sliced_window : windows) {
      const HostWindow window = HostWindow::Decode(sliced_window.records.view());
      ledger += window.ledger;
      window.ForEachHop([&](PackedHop hop, bool open) {
        const bool late = hop.outline().flags & kHopSetUp;
        hop.Decode((!open ? hops : late ? late_hops : open_hops).emplace_back());
        last_filed = sliced_window.window;
      });
      for (WireReader in(window.open_calls); !in.done(); CallRange::Decode(in)) {
        ++open_calls[sliced_window.window];
      }
    }
    std::ranges::sort(hops, {}, &Hop::start);
  }

  Tally Settled() const {
    Tally settled;
    for (const Hop& hop : hops) settled += hop.events;
    for (const Tally& unmatched : ledger.unmatched) settled += unmatched;
    return settled;
  }
  uint64_t Count(Unmatched reason) const {
    return ledger.unmatched[static_cast<size_t>(reason)].count;
  }
};

// Slices the batches with an upgrade to another release before each of those at these indexes.
inline Sliced SliceThroughUpgrades(const std::vector<std::string>& batches, auto upgrades_before,
                                   Window first = 0) {
  std::vector<SlicedWindow> windows;
  auto slicer = std::make_unique<Slicer>(first);
  for (size_t index = 0; index < batches.size(); ++index) {
    if (upgrades_before(index))
      slicer = Slicer::Restore(slicer->Checkpoint(), Slicer::As::kAnotherRelease);
    slicer->CheckInvariants();
    slicer->Push(batches[index], windows);
  }
  slicer->Truncate(windows);
  Sliced sliced(std::move(windows));
  EXPECT_EQ(sliced.Settled(), sliced.ledger.arrived) << "stored/fields.h leaves out some events";
  return sliced;
}

// Slices the batches straight through, and again from a checkpoint before each one. Expects the
// same bytes both ways, and a ledger that balances.
inline Sliced SliceBatches(const std::vector<std::string>& batches, Window first = 0) {
  std::vector<SlicedWindow> straight;
  std::vector<SlicedWindow> restored;
  Slicer slicer(first);
  std::string checkpoint = slicer.Checkpoint();
  for (const std::string& batch : batches) {
    slicer.Push(batch, straight);
    slicer.CheckInvariants();
    const auto again = Slicer::Restore(checkpoint);
    again->Push(batch, restored);
    checkpoint = again->Checkpoint();
  }
  EXPECT_TRUE(checkpoint == slicer.Checkpoint());
  EXPECT_TRUE(std::ranges::equal(straight, restored, [](const auto& a, const auto& b) {
    return a.window == b.window && a.records.view() == b.records.view();
  }));
  SliceThroughUpgrades(batches, [](size_t) { return true; }, first);
  slicer.Truncate(straight);
  Sliced sliced(std::move(straight));
  EXPECT_EQ(sliced.Settled(), sliced.ledger.arrived);
  return sliced;
}

// Units of the hop's path that are of this kind, and had this holder if one is given.
inline Nanos Spent(const Hop& hop, Kind kind, std::string_view holder = {}) {
  Nanos sum = 0;
  for (const Segment& segment : hop.segments) {
    const bool held = segment.holder != kNone && hop.actors[segment.holder].name == holder;
    if (segment.kind == kind && (holder.empty() || held)) sum += segment.duration;
  }
  return sum / kUnit;
}

// The connections that the hop called.
inline std::vector<uint64_t> Callees(const Hop& hop) {
  std::vector<uint64_t> callees;
  callees.reserve(hop.calls.size());
  for (const Call& call : hop.calls) callees.push_back(call.link.connection);
  return callees;
}

inline bool IsComplete(const Hop& hop) {
  return hop.doubts.empty() && !hop.unproven && hop.evidence == Evidence::kProven &&
         std::ranges::count(hop.calls, Evidence::kInferred, &Call::evidence) == 0;
}

inline const Segment& Longest(const Hop& hop) {
  return *std::ranges::max_element(hop.segments, {}, &Segment::duration);
}

// Events happen at a cursor that only At and Pass move, and are sorted by time afterwards.
class Trace {
 public:
  Id Thread(std::string name, Id process = 1, std::string tier = "tier") {
    const Id id = ++ids_;
    threads_.push_back({id, process, id, process, true, std::move(name), std::move(tier)});
    Add({.thread = id, .type = Type::kSwitchIn});
    return id;
  }
  Id Neighbour(std::string name) {
    const Id id = ++ids_;
    threads_.push_back({id, id, id, id, false, std::move(name), ""});
    return id;
  }
  // Its key is its id, and a futex's address 64 times that.
  Id Object(ObjectKind kind, bool accepted = false) {
    const Id id = ++ids_;
    objects_.push_back({id, kind, accepted, false, kind == ObjectKind::kFutex ? id * 64 : id});
    return id;
  }
  Id Stack(std::string frames) {
    Object(ObjectKind::kStack);
    objects_.back().label = std::move(frames);
    return ids_;
  }
  Id Inbound(uint16_t port = 0, uint8_t address = 0) {
    Object(ObjectKind::kTcp, true);
    objects_.back().local = {{address}, port};
    return ids_;
  }
  Id InboundFromAfar() {
    Inbound(80, 1);
    objects_.back().remote.address = {2};
    return ids_;
  }
  Id Outbound(uint16_t port = 0, uint8_t from = 0) {
    Object(ObjectKind::kTcp);
    objects_.back().local.address = {from};
    objects_.back().remote.port = port;
    return ids_;
  }

  // All such connections have the same addresses.
  Id ThroughFirewall(bool accepted) {
    Object(ObjectKind::kTcp, accepted);
    objects_.back().key = kByAddresses;
    return ids_;
  }

  // The client's end of an inbound connection.
  Id ClientOf(Id inbound) {
    Outbound();
    objects_.back().key = inbound;
    return ids_;
  }

  // An outbound socket that never gets its connection.
  Id Unconnected() {
    Outbound(9);
    objects_.back().key = 0;
    return ids_;
  }

  Trace& At(Nanos units) {
    now_ = kOrigin + units * kUnit;
    return *this;
  }
  Trace& Add(Event event) {
    event.time = now_;
    events_.push_back(event);
    return *this;
  }
  Trace& Enter(Id thread, Op op, Id object = 0, int32_t value = 0, uint8_t flags = 0) {
    const auto syscall = static_cast<uint16_t>(op);
    return Add(calls_[thread] = {0, thread, object, 0, value, Type::kEnter, op, flags, syscall});
  }
  Trace& Exit(Id thread, int32_t value = 0) {
    Event event = calls_[thread];
    event.type = Type::kExit;
    event.value = value;
    if (event.op == Op::kRead || event.op == Op::kWrite) {
      uint32_t& position = (event.op == Op::kRead ? read_ : written_)[event.object];
      event.position = std::exchange(position, position + std::max(value, 0));
    }
    return Add(event);
  }
  Trace& Call(Id thread, Op op, Id object = 0, int32_t value = 0) {
    return Enter(thread, op, object).Exit(thread, value);
  }
  Trace& Read(Id thread, Id object, int32_t size = 100) {
    return Call(thread, Op::kRead, object, size);
  }
  Trace& Write(Id thread, Id object, int32_t size = 100) {
    return Call(thread, Op::kWrite, object, size);
  }
  // An edge of a message, so many bytes into the thread's last read or write.
  Trace& Frame(Id thread, Framing framing, uint8_t flags, uint32_t offset = 0, int32_t stream = 0,
               Status status = Status::kUnknown) {
    const Event& last = *std::ranges::find_if(
        events_.rbegin(), events_.rend(),
        [&](const Event& e) { return e.thread == thread && e.type == Type::kExit; });
    return Add({0, thread, last.object, last.position + offset, stream, Type::kFrame, last.op,
                flags, FrameDetail{framing, status}.Pack()});
  }
  Id Named(ObjectKind kind, std::string label) {
    Object(kind);
    objects_.back().label = std::move(label);
    return ids_;
  }
  Trace& Poll(Id thread) { return Call(thread, Op::kPoll, 0, 1); }
  Trace& Arrive(Id socket, uint32_t size = 100) {
    return Add({.object = socket, .position = arrived_[socket] += size, .type = Type::kArrive});
  }
  Trace& State(Id socket, SocketState state, Id thread = 0) {
    const bool survey = state >= SocketState::kAwaited;
    const uint32_t written = written_[socket], arrived = arrived_[socket];
    const uint32_t own = state >= SocketState::kShutDown ? written : 0;
    return Add({0, thread, socket, survey ? arrived : own,
                static_cast<int32_t>(survey ? written : arrived - read_[socket]), Type::kState,
                Op::kOther, static_cast<uint8_t>(state)});
  }
  Trace& Receive(Id thread, Id socket, int32_t size = 100) {
    return Arrive(socket, size).Read(thread, socket, size);
  }
  Trace& Off(Id thread, stitch::Off why, Id by = 0) {
    return Add({0, thread, by, 0, 0, Type::kSwitchOut, Op::kOther, static_cast<uint8_t>(why)});
  }
  Trace& On(Id thread) { return Add({.thread = thread, .type = Type::kSwitchIn}); }
  Trace& Block(Id thread, Op op, Id object = 0, int32_t value = 0, uint8_t flags = 0) {
    return Enter(thread, op, object, value, flags).Off(thread, Off::kSleeping);
  }
  Trace& Wake(Id thread, Id waker = 0) {
    return Add({.thread = waker, .object = thread, .type = Type::kWake});
  }
  // An interrupt ends the thread's sleep, and its call returns.
  Trace& Unblock(Id thread, int32_t value = 1) {
    return Wake(thread).On(thread).Exit(thread, value);
  }
  Trace& Lock(Id thread, Id futex) { return Block(thread, Op::kFutexWait, futex, 2); }
  Trace& Await(Id thread, Id futex) {
    return Block(thread, Op::kFutexWait, futex, 0, kFutexBitset);
  }
  // `waker` wakes the thread, which runs at once.
  Trace& Signal(Id waker, Id futex, Id thread) {
    Enter(waker, Op::kFutexWake, futex, 1).Wake(thread, waker).Exit(waker, 1);
    return On(thread).Exit(thread);
  }
  // Bytes pass on the socket with no event.
  void Skip(Id socket, uint32_t size) {
    for (auto* positions : {&read_, &written_, &arrived_}) (*positions)[socket] += size;
  }

  std::vector<std::string> Encode(Nanos clock_offset = 0) {
    std::ranges::sort(order(), {}, [&](size_t i) { return std::pair(events_[i].time, i); });
    std::vector<std::string> batches;
    Batch batch = {{.stream = 7, .progress = kOrigin, .clock_offset = clock_offset, .host = "h"}};
    for (auto next = order_.begin(); !batch.header.last; ++batch.header.sequence) {
      batch.header.blind = blind;
      batch.threads = threads_;
      batch.objects = objects_;
      batch.header.begin = batch.header.progress;
      batch.header.progress += 100 * kMillisecond;
      batch.events.clear();
      for (; next != order_.end() && events_[*next].time < batch.header.progress; ++next) {
        batch.events.push_back(events_[*next]);
      }
      batch.header.last = next == order_.end() && batch.header.progress > now_;
      batches.push_back(EncodeBatch(batch));
      batch.header.first_event += ReadBatchHeader(batches.back()).events;
    }
    return batches;
  }
  Sliced Slice() { return SliceBatches(Encode()); }

  uint32_t blind = 0;  // As in a batch's header.

 private:
  std::vector<size_t>& order() {
    while (order_.size() < events_.size()) order_.push_back(order_.size());
    return order_;
  }

  Id ids_ = 10;
  Nanos now_ = kOrigin;
  std::vector<ThreadInfo> threads_;
  std::vector<ObjectInfo> objects_;
  std::vector<Event> events_;
  std::vector<size_t> order_;
  std::map<Id, Event> calls_;
  std::map<Id, uint32_t> read_;
  std::map<Id, uint32_t> written_;
  std::map<Id, uint32_t> arrived_;
};

}  // namespace stitch
