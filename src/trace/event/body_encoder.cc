// Parts a batch's events into markers and quiet ones, and writes who made each and when.
#include <bit>

#include "trace/event/body.h"
#include "trace/event/columns.h"
#include "trace/event/definitions.h"
#include "trace/event/lane_encoder.h"
#include "trace/event/numbering.h"

namespace stitch {
namespace {

using namespace body;

constexpr Nanos TickOf(const Event& event) {
  return event.time >> std::countr_zero<uint64_t>(kTick);
}

// Whether the event is an exit that may be quiet.
bool IsInertExit(const Event& event, const KnownFiles& files) {
  const auto bit = [](Op op) { return uint32_t{1} << static_cast<int>(op) % 32; };
  const uint32_t ops = bit(Op::kOther) | bit(Op::kFutexWake) |
                       ((bit(Op::kRead) | bit(Op::kWrite)) & Mask(files.Has(event.object)));
  return (ops & bit(event.op) & Mask(event.type == Type::kExit)) != 0;
}

// As far as a batch keeps them.
bool IsSame(const Event& a, const Event& b) {
  return a.type == b.type && a.thread == b.thread && TickOf(a) == TickOf(b) && a.op == b.op &&
         a.object == b.object && a.position == b.position && a.value == b.value &&
         a.flags == b.flags && a.syscall == b.syscall;
}

enum Role : uint32_t { kMarker, kQuietEntry, kLoneExit, kPairedExit };

struct Note {
  uint32_t previous;  // Its thread's event before this one.
  Role role;
};

constexpr uint32_t kNoEvent = UINT32_MAX;

struct Thread {
  uint32_t last = kNoEvent;
  uint32_t quiet_events = 0;
  uint32_t quiet_exits = 0;
  uint32_t events = 0;
  uint32_t markers = 0;  // Less those that are another's companions.
  uint32_t run = 0;      // Since its last marker.
};

class Encoder {
 public:
  std::string Encode(const Batch& batch, const KnownFiles& files) {
    events_ = batch.events;
    if (FindTiesAndTasks(batch.header)) SwapTasks();
    Numbering<Id> ids;
    ids.Number(
        events_.size(), [events = events_](size_t i) { return events[i].thread; },
        Room(thread_of_, events_.size()));
    threads_.assign(ids.keys().size(), {});
    Classify(files);
    Separate();
    Attach();
    WireWriter out;
    WriteThreads(batch, ids, out);
    WriteMarkers(batch.header, out);
    WriteQuietEvents(out);
    WriteTies(out);
    return out.Take();
  }

 private:
  void SwapTasks() {
    swapped_.assign(events_.begin(), events_.end());
    for (Event& event : swapped_) SwapIf(Mask(event.type == Type::kTask), event);
    events_ = swapped_;
  }

  // Returns whether there is any task.
  [[gnu::noinline]] bool FindTiesAndTasks(const BatchHeader& header) {
    const std::span events = events_;
    uint32_t* tie = Room(tie_room_, events.size());
    Nanos previous = header.begin / kTick;
    Nanos disorder = 0;
    bool tasks = false;
    for (uint32_t i = 0; i < events.size(); ++i) {
      const Nanos step = TickOf(events[i]) - std::exchange(previous, TickOf(events[i]));
      disorder |= step;
      tasks |= events[i].type == Type::kTask;
      *tie = i;
      tie += step == 0;
    }
    if (disorder < 0 || previous > header.progress / kTick) {
      throw Error("an event's time is out of order");
    }
    ties_ = {tie_room_.data(), tie};
    return tasks;
  }

  // Takes every event for a marker, and lists those that may be quiet exits. Then looks at those.
  [[gnu::noinline]] void Classify(const KnownFiles& files) {
    const std::span events = events_;
    Note* const notes = Room(notes_, events.size());
    Thread* const threads = threads_.data();
    const uint32_t* const thread_of = thread_of_.data();
    uint32_t* const exits = Room(index_room_, events.size());
    uint32_t* exit = exits;
    for (uint32_t i = 0; i < events.size(); ++i) {
      Thread& thread = threads[thread_of[i]];
      notes[i] = {std::exchange(thread.last, i), kMarker};
      ++thread.events;
      *exit = i;
      exit += IsInertExit(events[i], files);
    }
    uint32_t* kept = exits;
    for (const uint32_t i : std::span(exits, exit)) {
      if (Quieten(i)) *kept++ = i;
    }
  }

  // Makes this exit quiet if it can be, with its entry if that can be. A thread's first event stays
  // a marker, and so does one after a switch-out, which tells when the thread came back.
  bool Quieten(uint32_t i) {
    const auto on_cpu = [&](uint32_t event) {
      return event != kNoEvent && events_[event].type != Type::kSwitchOut;
    };
    Note* const notes = notes_.data();
    const uint32_t previous = notes[i].previous;
    if (!on_cpu(previous) || notes[previous].role != kMarker) return false;
    const Event& exit = events_[i];
    const Event& entry = events_[previous];
    const uint64_t differences =
        (KindOf(exit) ^ KindOf(entry) ^ static_cast<uint64_t>(Type::kExit)) |
        (exit.object ^ entry.object) | static_cast<uint32_t>(entry.value) | entry.position |
        (exit.op == Op::kFutexWake);
    const bool paired = on_cpu(notes[previous].previous) && differences == 0;
    notes[previous].role = paired ? kQuietEntry : kMarker;
    notes[i].role = paired ? kPairedExit : kLoneExit;
    Thread& thread = threads_[thread_of_[i]];
    thread.quiet_events += 1 + paired;
    ++thread.quiet_exits;
    return true;
  }

  // Lists the markers in the order of time, and the quiet exits thread by thread.
  [[gnu::noinline]] void Separate() {
    exit_starts_.clear();
    uint32_t markers = 0;
    uint32_t exits = 0;
    for (Thread& thread : threads_) {
      markers += thread.markers = thread.events - thread.quiet_events;
      exit_starts_.push_back(std::exchange(exits, exits + thread.quiet_exits));
    }
    markers_ = {Room(marker_room_, markers + 1), markers};
    exits_ = {Room(exit_room_, exits), exits};
    std::vector<uint32_t> places = exit_starts_;
    for (const uint32_t i : std::span(index_room_.data(), exits)) {
      exit_room_[places[thread_of_[i]]++] = {i, thread_of_[i], {}};
    }
    Row* marker = marker_room_.data();
    const std::span events = events_;
    Thread* const threads = threads_.data();
    for (uint32_t i = 0; i < events.size(); ++i) {
      const uint32_t quiet = Mask(notes_[i].role != kMarker);
      const uint32_t thread = thread_of_[i];
      const uint32_t run = threads[thread].run;
      threads[thread].run =
          ((run + QuietRun::Of(1).bits) | (events[i].op == Op::kWrite) * QuietRun::kWrote) & quiet;
      *marker = {i, thread, {run}};
      marker += quiet + 1;
    }
  }

  // Takes the companions of reads and writes off the list of markers.
  [[gnu::noinline]] void Attach() {
    companions_.clear();
    Numbering<uint64_t> numbers;
    numbers.Of(0);
    const Row* const end = markers_.data() + markers_.size();
    Row* const first = marker_room_.data();
    Row* kept = first;
    for (const Row* row = first; row != end; ++row) {
      const Event& event = events_[row->event];
      Row marker = *row;
      if (IsTransfer(event.type, event.op) && companions_.size() + 1 < kMaxCompanions) {
        const Companions some =
            CompanionsOf(marker, kept != first ? kept - 1 : nullptr, {row + 1, end});
        marker.companions = numbers.Of(std::bit_cast<uint64_t>(some));
        if (marker.companions > companions_.size()) companions_.push_back(some);
        if (some.entry) marker.run = (--kept)->run;
        row += some.events() - uint32_t{some.entry};
        threads_[marker.thread].markers -= some.events();
      }
      *kept++ = marker;
    }
    markers_ = {first, kept};
    marker_starts_.clear();
    for (uint32_t start = 0; const Thread& thread : threads_)
      marker_starts_.push_back(std::exchange(start, start + thread.markers));
  }

  Companions CompanionsOf(const Row& row, const Row* before, std::span<const Row> after) const {
    const Event& exit = events_[row.event];
    Companions some;
    some.entry =
        before != nullptr && row.run.empty() && IsSame(events_[before->event], EntryOf(exit));
    if (after.empty() || !after[0].run.empty()) return some;
    const Event& frame = events_[after[0].event];
    if (!IsSame(frame, WholeFrameOf(exit, frame.syscall))) return some;
    some.frame = true;
    some.detail = frame.syscall;
    // Very many endpoints must not fill the table.
    if (after.size() < 2 || !after[1].run.empty() || companions_.size() >= kMaxCompanions / 2)
      return some;
    const Event& note = events_[after[1].event];
    if (IsSame(note, NoteOf(exit, note.position))) some.note = note.position;
    return some;
  }

  void WriteThreads(const Batch& batch, const Numbering<Id>& ids, WireWriter& out) const {
    WireWriter table;
    WriteDefinitions(batch, table);
    table.Varint(threads_.size());
    for (size_t i = 0; i < threads_.size(); ++i) {
      table.Varint(ids.keys()[i]);
      table.Varint(threads_[i].markers);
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
    EncodeLane(events_.data(), markers_, marker_starts_, companions_, out);
  }

  void WriteQuietEvents(WireWriter& out) {
    const auto since_previous = [events = events_.data(), notes = notes_.data()](uint32_t i) {
      return TickOf(events[i]) - TickOf(events[notes[i].previous]);
    };
    uint32_t* const entries = Room(index_room_, exits_.size());
    size_t count = 0;
    for (const Row& row : exits_) {
      entries[count] = notes_[row.event].previous;
      count += notes_[row.event].role == kPairedExit;
    }
    WriteSmallNumbers(
        count, [=](size_t i) { return since_previous(entries[i]); }, Texture::kNoisy, out);
    WriteSmallNumbers(
        exits_.size(), [=, rows = exits_](size_t i) { return since_previous(rows[i].event); },
        Texture::kNoisy, out);
    EncodeLane(events_.data(), exits_, exit_starts_, {}, out);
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
          std::ranges::none_of(tick, [](const Note& note) { return note.role != kMarker; })) {
        continue;
      }
      if (tick.size() == 2) {
        order.push_back(thread_of_[begin] > thread_of_[begin + 1]);
      } else {
        order.insert(order.end(), thread_of_.begin() + begin, thread_of_.begin() + end);
      }
    }
    WriteVarints(order, Texture::kNoisy, out);
  }

  std::span<const Event> events_;
  std::vector<Event> swapped_;
  std::span<const uint32_t> ties_;  // Events with the time of the one before.
  std::span<const Row> markers_;
  std::span<const Row> exits_;
  std::vector<Thread> threads_;
  std::vector<uint32_t> marker_starts_;  // By thread.
  std::vector<uint32_t> exit_starts_;
  std::vector<Companions> companions_;
  std::vector<Note> notes_;  // By event.
  std::vector<uint32_t> thread_of_;
  std::vector<uint32_t> tie_room_;
  // The quiet exits in the order of time, and later the entries.
  std::vector<uint32_t> index_room_;
  std::vector<Row> marker_room_;
  std::vector<Row> exit_room_;
};

}  // namespace

std::string EncodeBody(const Batch& batch, const KnownFiles& files) {
  thread_local Encoder encoder;
  return encoder.Encode(batch, files);
}

}  // namespace stitch
