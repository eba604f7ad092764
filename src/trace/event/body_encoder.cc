// Parts a batch's events into markers and quiet ones, and writes who made each and when.
#include <algorithm>
#include <bit>
#include <utility>

#include "trace/event/body.h"
#include "trace/event/columns.h"
#include "trace/event/definitions.h"
#include "trace/event/lane_encoder.h"
#include "trace/event/numbering.h"
#include "trace/event/reason.h"

namespace stitch {
namespace {

using namespace body;

constexpr Nanos TickOf(const Event& event) {
  return event.time >> std::countr_zero<uint64_t>(kTick);
}

bool MayBeQuiet(const Event& exit, const KnownFiles& files) {
  if (ShortageOf(exit.value) != Reason::kNone) [[unlikely]]
    return false;
  return IsTransfer(Type::kExit, exit.op) ? files.Has(exit.object)
                                          : exit.op == Op::kOther || exit.op == Op::kFutexWake;
}

// But for its time.
bool IsEntryOf(const Event& entry, const Event& exit) {
  return ((KindOf(exit) ^ KindOf(entry) ^ static_cast<uint64_t>(Type::kExit)) |
          (exit.object ^ entry.object) | static_cast<uint32_t>(entry.value) | entry.position) == 0;
}

// As far as a batch keeps them.
bool IsSame(const Event& a, const Event& b) {
  return a.type == b.type && a.thread == b.thread && TickOf(a) == TickOf(b) && a.op == b.op &&
         a.object == b.object && a.position == b.position && a.value == b.value &&
         a.flags == b.flags && a.syscall == b.syscall;
}

constexpr uint32_t kNone = UINT32_MAX;

struct Thread {
  uint32_t last = kNone;  // Its last two events.
  uint32_t before = kNone;
  uint32_t row = 0;      // Of its last marker,
  uint32_t run = 0;      // and since then.
  uint32_t markers = 0;  // Less those that are another's companions.
  uint32_t quiet_exits = 0;
};

struct QuietExit {
  uint32_t event;
  uint32_t thread;
  uint32_t previous;      // Its thread's event before it.
  uint32_t before_entry;  // If that is quiet too, the one before that.
};

class Encoder {
 public:
  std::string Encode(const Batch& batch, const KnownFiles& files, uint32_t& gaps) {
    events_ = batch.events;
    ids_ = {};
    sets_ = {};
    sets_.Of(0);
    threads_.clear();
    companions_.clear();
    quiet_.assign(events_.size() / 64 + 1, 0);
    gaps = Part(batch.header, files);
    GroupByThread();
    WireWriter out;
    WriteThreads(batch, out);
    WriteMarkers(batch.header, out);
    WriteQuietEvents(out);
    WriteTies(out);
    return out.Take();
  }

 private:
  // Lists the markers and the quiet exits. An entry is a marker until its exit says otherwise.
  // Returns the number of gaps.
  [[gnu::noinline]] uint32_t Part(const BatchHeader& header, const KnownFiles& files) {
    const std::span events = events_;
    Row* const rows = Room(marker_room_, events.size());
    QuietExit* quiet = Room(quiet_room_, events.size());
    uint32_t count = 0, gaps = 0;
    bool holes = false;
    Nanos tick = header.begin / kTick, disorder = 0;
    for (uint32_t i = 0; i < events.size(); ++i) {
      const Event& event = events[i];
      __builtin_prefetch(
          &events[std::min<size_t>(i + 48, events.size() - 1)]);  // Of earlier polls.
      disorder |= TickOf(event) - std::exchange(tick, TickOf(event));
      const uint32_t number = ids_.Of(event.thread, [&] { threads_.emplace_back(); });
      Thread& thread = threads_[number];
      const uint32_t previous = std::exchange(thread.last, i);
      const uint32_t before = std::exchange(thread.before, previous);
      uint32_t set = 0;
      if (event.type != Type::kExit) {
        gaps += event.type == Type::kGap;
      } else if (MayBeQuiet(event, files) && thread.run == 0 && LeavesOnCpu(previous)) {
        const bool paired =
            event.op != Op::kFutexWake && IsEntryOf(events[previous], event) && LeavesOnCpu(before);
        *quiet++ = {i, number, previous, paired ? before : kNone};
        ++thread.quiet_exits;
        MarkQuiet(i);
        if (paired) {
          MarkQuiet(previous);
          thread.run = rows[thread.row].run.bits + QuietRun::Of(1).bits;
          --thread.markers;
          rows[thread.row].event = kNone;
          holes |= thread.row + 1 != count;
          count -= thread.row + 1 == count;
        }
        thread.run =
            (thread.run + QuietRun::Of(1).bits) | (event.op == Op::kWrite) * QuietRun::kWrote;
        continue;
      } else if (IsTransfer(event.type, event.op) && companions_.size() + 1 < kMaxCompanions) {
        Companions some = CompanionsAfter(events.subspan(i));
        some.entry = i != 0 && previous == i - 1 && TickOf(events[previous]) == tick &&
                     IsEntryOf(events[previous], event);
        set = sets_.Of(std::bit_cast<uint64_t>(some), [&] { companions_.push_back(some); });
        if (some.entry) {
          thread.run = rows[--count].run.bits;
          --thread.markers;
        }
        thread.last += some.events() - uint32_t{some.entry};
      }
      thread.row = count;
      rows[count++] = {i, number, {std::exchange(thread.run, 0)}, set};
      ++thread.markers;
      i = thread.last;
    }
    if (disorder < 0 || tick > header.progress / kTick)
      throw Error("an event's time is out of order");
    const auto is_hole = [](const Row& row) { return row.event == kNone; };
    markers_ = {rows, holes ? std::remove_if(rows, rows + count, is_hole) : rows + count};
    quiet_exits_ = {quiet_room_.data(), quiet};
    return gaps;
  }

  // A thread's first event stays a marker, and so does one after a switch-out, which tells when the
  // thread came back.
  bool LeavesOnCpu(uint32_t event) const {
    return event != kNone && events_[event].type != Type::kSwitchOut;
  }

  void MarkQuiet(uint32_t event) { quiet_[event / 64] |= uint64_t{1} << event % 64; }

  // Of the first of `events`.
  Companions CompanionsAfter(std::span<const Event> events) const {
    if (events.size() < 2 || !IsSame(events[1], WholeFrameOf(events[0], events[1].syscall)))
      return {};
    // Very many endpoints must not fill the table.
    const bool noted = events.size() > 2 && companions_.size() < kMaxCompanions / 2 &&
                       IsSame(events[2], NoteOf(events[0], events[2].position));
    return {false, true, events[1].syscall, noted ? events[2].position : 0};
  }

  [[gnu::noinline]] void GroupByThread() {
    marker_starts_.clear();
    exit_starts_.clear();
    uint32_t markers = 0, exits = 0;
    for (const Thread& thread : threads_) {
      marker_starts_.push_back(std::exchange(markers, markers + thread.markers));
      exit_starts_.push_back(std::exchange(exits, exits + thread.quiet_exits));
    }
    Row* const rows = Room(exit_room_, exits);
    QuietExit* const grouped = Room(grouped_room_, exits);
    std::vector<uint32_t> places = exit_starts_;
    for (const QuietExit& exit : quiet_exits_) {
      const uint32_t place = places[exit.thread]++;
      rows[place] = {exit.event, exit.thread, {}};
      grouped[place] = exit;
    }
    exits_ = {rows, exits};
    quiet_exits_ = {grouped, exits};
  }

  void WriteThreads(const Batch& batch, WireWriter& out) const {
    WireWriter table;
    WriteDefinitions(batch, table);
    table.Varint(threads_.size());
    for (size_t i = 0; i < threads_.size(); ++i) {
      table.Varint(ids_.keys()[i]);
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
    const auto ticks = [events = events_.data()](uint32_t from, uint32_t to) {
      return TickOf(events[to]) - TickOf(events[from]);
    };
    const std::span exits = quiet_exits_;
    QuietExit* const paired = quiet_room_.data();
    size_t count = 0;
    for (const QuietExit& exit : exits) {
      paired[count] = exit;
      count += exit.before_entry != kNone;
    }
    WriteSmallNumbers(
        count, [=](size_t i) { return ticks(paired[i].before_entry, paired[i].previous); },
        Texture::kNoisy, out);
    WriteSmallNumbers(
        exits.size(), [=](size_t i) { return ticks(exits[i].previous, exits[i].event); },
        Texture::kNoisy, out);
    EncodeLane(events_.data(), exits_, exit_starts_, {}, out);
  }

  // The order within each tick that has a quiet event and some other.
  void WriteTies(WireWriter& out) {
    const std::span events = events_;
    uint32_t* order = Room(order_room_, events.size());
    size_t end = 0;
    for (size_t word = 0; word < quiet_.size(); ++word) {
      for (uint64_t bits = quiet_[word]; bits != 0; bits &= bits - 1) {
        size_t begin = 64 * word + std::countr_zero(bits);
        if (begin < end) continue;
        const Nanos tick = TickOf(events[begin]);
        end = begin + 1;
        while (begin > 0 && TickOf(events[begin - 1]) == tick) --begin;
        while (end < events.size() && TickOf(events[end]) == tick) ++end;
        if (end - begin == 2) {
          const Id first = events[begin].thread, second = events[begin + 1].thread;
          *order++ = first != second && ids_.Of(first) > ids_.Of(second);
        } else if (end - begin > 2) {
          for (size_t i = begin; i < end; ++i) *order++ = ids_.Of(events[i].thread);
        }
      }
    }
    WriteVarints({order_room_.data(), order}, Texture::kNoisy, out);
  }

  std::span<const Event> events_;
  std::span<const Row> markers_;
  std::span<const Row> exits_;
  std::span<const QuietExit> quiet_exits_;
  Numbering<Id> ids_;
  std::vector<Thread> threads_;
  std::vector<uint32_t> marker_starts_;  // By thread.
  std::vector<uint32_t> exit_starts_;
  Numbering<uint64_t> sets_;
  std::vector<Companions> companions_;
  std::vector<uint64_t> quiet_;  // A bit for each event.
  std::vector<QuietExit> quiet_room_, grouped_room_;
  std::vector<Row> marker_room_, exit_room_;
  std::vector<uint32_t> order_room_;
};

}  // namespace

std::string EncodeBody(const Batch& batch, const KnownFiles& files, uint32_t& gaps) {
  thread_local Encoder encoder;
  return encoder.Encode(batch, files, gaps);
}

}  // namespace stitch
