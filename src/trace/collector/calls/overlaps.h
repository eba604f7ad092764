#pragma once

#include <array>
#include <span>

#include "trace/event/event.h"

namespace stitch {

// The kernel side places a transfer's bytes at its exit. Another thread's transfer may have got
// between the bytes and the exit. This flags the positions for which that may have happened.
//
// TCP's own counters show it. Pipes and Unix sockets have none, and a call that was not seen at its
// start may have moved its bytes at any time since its thread's last event. Once another thread's
// transfer falls in such a time, the kernel side is to see calls at their start, and then it knows.
// See journal/collector/racing-writers.md.
class Overlaps {
 public:
  // Before the checks of these events, in which it may also flag earlier ones.
  void Begin(std::span<Event> events);

  // For an exit with FLAG_COUNTED, FLAG_SOCKET or FLAG_KERNEL_TLS. It clears those, and
  // FLAG_PROMPT. Returns whether counted calls may have raced.
  bool Check(size_t index);

  // The same for the entry to a transfer.
  bool Enter(size_t index);

  // For each exit, after its check, and each switch in.
  void NoteRunning(const Event& event) {
    Thread& thread = ThreadOf(event);
    if (event.type == Type::kExit || thread.id != event.thread || !thread.in_transfer)
      thread = {event.time, event.thread};
  }

 private:
  // The last transfer in one direction of an object.
  struct Last {
    Id object = 0;
    Id thread = 0;  // 0 for TCP.
    Nanos time = 0;
    Nanos doubted = 0;     // TCP: when it last gave cause for doubt. Others: since when it has.
    uint32_t end = 0;      // TCP: where the socket stood,
    uint32_t counted = 0;  // and where the exits so far would have it.
  };

  struct Thread {
    Nanos free = 0;  // When it was last seen outside a transfer.
    Id id = 0;
    bool in_transfer = false;
  };

  Last& LastOf(const Event& event);
  Thread& ThreadOf(const Event& event) { return threads_[event.thread % threads_.size()]; }
  static void CheckTcp(Event& event, Last& last);
  bool CheckCounted(size_t index, bool prompt, Last& last);

  std::span<Event> events_;
  std::array<Last, 1 << 14> lasts_{};
  std::array<Thread, 1 << 12> threads_{};
};

}  // namespace stitch
