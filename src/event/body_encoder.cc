// Parts a batch's events into markers and quiet ones, and writes who made each and when.
#include <array>

#include "event/body.h"
#include "event/columns.h"
#include "event/definitions.h"
#include "event/lane_encoder.h"
#include "event/numbering.h"

namespace stitch {
namespace {

using namespace body;

constexpr Nanos TickOf(const Event& event) {
  return event.time >> std::countr_zero<uint64_t>(kTick);
}

// What an entry and its exit have in common.
uint64_t CallOf(const Event& event) {
  return uint64_t{event.object} << 32 | uint64_t{event.syscall} << 16 | event.flags << 8 |
         static_cast<int>(event.op);
}
constexpr uint64_t kNoCall = UINT64_MAX;

// In place of the run before an event, these say that the event is quiet itself.
constexpr uint32_t kQuietEntry = UINT32_MAX - 2;
constexpr uint32_t kLoneExit = UINT32_MAX - 1;
constexpr uint32_t kPairedExit = UINT32_MAX;

struct Note {
  uint32_t thread;
  uint32_t previous;  // That thread's event before this one.
  uint32_t run;
};

struct Thread {
  uint64_t call = kNoCall;  // Its last event entered this, and is quiet if the exit comes next.
  uint32_t last = 0;
  uint32_t run = 0;          // Since its last marker.
  uint32_t earlier_run = 0;  // Before its last event.
  uint32_t events = 0;
  uint32_t quiet_events = 0;
  uint32_t quiet_exits = 0;
  bool on_cpu = false;  // If not, its next event is news of when it came back.
};

class Encoder {
 public:
  std::string Encode(const Batch& batch, const KnownFiles& files) {
    events_ = batch.events;
    Numbering ids;
    Classify(batch.header, files, ids);
    Separate();
    WireWriter out;
    WriteThreads(batch, ids, out);
    WriteMarkers(batch.header, out);
    WriteQuietEvents(out);
    WriteTies(out);
    return out.Take();
  }

 private:
  [[gnu::noinline]] void Classify(const BatchHeader& header, const KnownFiles& files,
                                  Numbering& ids) {
    const std::span events = events_;
    Note* const notes = Room(notes_, events.size());
    uint32_t* tie = Room(tie_room_, events.size());
    threads_.clear();
    Nanos previous = header.begin / kTick;
    Nanos disorder = 0;
    for (uint32_t i = 0; i < events.size(); ++i) {
      const Event& event = events[i];
      const Nanos step = TickOf(event) - std::exchange(previous, TickOf(event));
      disorder |= step;
      *tie = i;
      tie += step == 0;
      const uint32_t number = ids.Of(event.thread);
      if (number == threads_.size()) [[unlikely]] {
        threads_.push_back({.last = i, .events = 1, .on_cpu = event.type != Type::kSwitchOut});
        notes[i] = {number, i, 0};
        continue;
      }
      Thread& thread = threads_[number];
      const bool on_file =
          files.Has(event.object) & (event.op == Op::kRead | event.op == Op::kWrite);
      const bool on_cpu = std::exchange(thread.on_cpu, event.type != Type::kSwitchOut);
      const bool inert = (event.op == Op::kOther) | on_file;
      const bool exit = event.type == Type::kExit;
      const uint64_t call = CallOf(event);
      const uint32_t paired = Mask(exit & (call == thread.call));
      const uint32_t lone =
          Mask(exit & (inert | (event.op == Op::kFutexWake)) & (thread.run == 0) & on_cpu);
      const uint32_t quiet = paired | lone;
      const bool opens =
          (event.type == Type::kEnter) & inert & on_cpu & ((event.value | event.position) == 0);
      const uint32_t run = thread.run;
      const uint32_t last = thread.last;
      notes[Select(paired, last, i)].run = kQuietEntry;
      notes[i] = {number, last, Select(quiet, kLoneExit - paired, run)};
      const uint32_t grown =
          Select(paired, thread.earlier_run + QuietRun::Of(2).bits, QuietRun::Of(1).bits);
      thread.call = call | (uint64_t{opens} - 1);
      thread.last = i;
      thread.run = (grown | (event.op == Op::kWrite ? QuietRun::kWrote : 0)) & quiet;
      thread.earlier_run = run;
      thread.events += 1;
      thread.quiet_events -= quiet + paired;
      thread.quiet_exits -= quiet;
    }
    if (disorder < 0 || previous > header.progress / kTick) {
      throw Error("an event's time is out of order");
    }
    ties_ = {tie_room_.data(), tie};
  }

  // Lists the markers in the order of time, and the quiet exits thread by thread.
  [[gnu::noinline]] void Separate() {
    marker_starts_.clear();
    exit_starts_.clear();
    uint32_t markers = 0;
    uint32_t exits = 0;
    for (const Thread& thread : threads_) {
      marker_starts_.push_back(
          std::exchange(markers, markers + thread.events - thread.quiet_events));
      exit_starts_.push_back(std::exchange(exits, exits + thread.quiet_exits));
    }
    // Each event is written to both lists, and to the spare row unless it is a quiet exit.
    Row* const exit_rows = Room(exit_room_, exits + 1);
    Row* marker = Room(marker_room_, markers + 1);
    std::vector<uint32_t> places = exit_starts_;
    const std::span notes(notes_.data(), events_.size());
    for (uint32_t i = 0; i < notes.size(); ++i) {
      const Note note = notes[i];
      *marker = {i, note.thread, {note.run}};
      marker += note.run < kQuietEntry;
      const uint32_t exit = Mask(note.run > kQuietEntry);
      const uint32_t place = places[note.thread];
      places[note.thread] = place - exit;
      exit_rows[Select(exit, place, exits)] = {i, note.thread, {}};
    }
    markers_ = {marker_room_.data(), markers};
    exits_ = {exit_rows, exits};
  }

  void WriteThreads(const Batch& batch, const Numbering& ids, WireWriter& out) const {
    WireWriter table;
    WriteDefinitions(batch, table);
    table.Varint(threads_.size());
    for (size_t i = 0; i < threads_.size(); ++i) {
      table.Varint(ids.keys()[i]);
      table.Varint(threads_[i].events - threads_[i].quiet_events);
      table.Varint(threads_[i].run);
    }
    WriteColumn(table.view(), Texture::kRepetitive, out);
  }

  void WriteMarkers(const BatchHeader& header, WireWriter& out) const {
    const auto step = [rows = markers_, events = events_,
                       previous = header.begin / kTick](size_t i) mutable {
      const Nanos tick = TickOf(events[rows[i].event]);
      return tick - std::exchange(previous, tick);
    };
    const auto change = [rows = markers_, last = 0U](size_t i) mutable {
      const uint32_t thread = rows[i].thread;
      return (thread + 1) & Mask(thread != std::exchange(last, thread));
    };
    WriteSmallNumbers(markers_.size(), step, Texture::kNoisy, out);
    WriteSmallNumbers(markers_.size(), change, Texture::kNoisy, out);
    EncodeLane(events_.data(), markers_, marker_starts_, out);
  }

  void WriteQuietEvents(WireWriter& out) {
    const auto since_previous = [events = events_.data(), notes = notes_.data()](uint32_t i) {
      return TickOf(events[i]) - TickOf(events[notes[i].previous]);
    };
    uint32_t* const entries = Room(entry_room_, exits_.size());
    size_t count = 0;
    for (const Row& row : exits_) {
      entries[count] = notes_[row.event].previous;
      count += notes_[row.event].run == kPairedExit;
    }
    WriteSmallNumbers(
        count, [=](size_t i) { return since_previous(entries[i]); }, Texture::kNoisy, out);
    WriteSmallNumbers(
        exits_.size(), [=, rows = exits_](size_t i) { return since_previous(rows[i].event); },
        Texture::kNoisy, out);
    EncodeLane(events_.data(), exits_, exit_starts_, out);
  }

  // The order within each tick that has a quiet event and some other.
  void WriteTies(WireWriter& out) {
    std::vector<uint32_t> order;
    for (size_t i = 0; i < ties_.size();) {
      const uint32_t begin = std::max(ties_[i], 1U) - 1;
      uint32_t end = ties_[i++] + 1;
      for (; i < ties_.size() && ties_[i] == end; ++i) ++end;
      const std::span tick(notes_.data() + begin, end - begin);
      if (tick.size() < 2 ||
          std::ranges::none_of(tick, [](const Note& note) { return note.run >= kQuietEntry; })) {
        continue;
      }
      if (tick.size() == 2) {
        order.push_back(tick[0].thread > tick[1].thread);
      } else {
        for (const Note& note : tick) order.push_back(note.thread);
      }
    }
    WriteVarints(order, Texture::kNoisy, out);
  }

  std::span<const Event> events_;
  std::span<const uint32_t> ties_;  // Events with the time of the one before.
  std::span<const Row> markers_;
  std::span<const Row> exits_;
  std::vector<Thread> threads_;
  std::vector<uint32_t> marker_starts_;  // By thread.
  std::vector<uint32_t> exit_starts_;
  std::vector<Note> notes_;  // By event.
  std::vector<uint32_t> tie_room_;
  std::vector<uint32_t> entry_room_;
  std::vector<Row> marker_room_;
  std::vector<Row> exit_room_;
};

}  // namespace

std::string EncodeBody(const Batch& batch, const KnownFiles& files) {
  thread_local Encoder encoder;
  return encoder.Encode(batch, files);
}

}  // namespace stitch
