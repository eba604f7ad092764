#pragma once

#include <array>
#include <span>
#include <vector>

#include "trace/event/event.h"

namespace stitch {

// The kernel side places a transfer's bytes at its exit. Another thread's transfer may have got
// between the bytes and the exit. This flags the positions for which that may have happened.
class Overlaps {
 public:
  // Before the checks of these events, in which it may also flag earlier ones.
  void Begin(std::span<Event> events);

  // For an exit with FLAG_COUNTED, FLAG_SOCKET or FLAG_KERNEL_TLS, which it clears.
  void Check(size_t index);

  // For the entry to a transfer, whose bytes may have moved just before it was seen.
  void Enter(size_t index);

 private:
  // The last transfer, or entry to one, in one direction of an object.
  struct Last {
    Id object = 0;
    Id thread = 0;
    Nanos time = 0;
    Nanos doubted = 0;         // When a transfer last gave cause for doubt.
    uint32_t end = 0;          // TCP: where the socket stood,
    uint32_t counted = 0;      // and where the exits so far would have it.
    Nanos longest_return = 0;  // From a call's bytes to its exit. 0 for TCP.
    uint64_t serial = 0;       // Of the event, from 1.
  };

  Last& LastOf(const Event& event);
  static void CheckTcp(Event& event, Last& last);
  void CheckCounted(size_t index, Last& last);

  std::span<Event> events_;
  uint64_t first_serial_ = 1;
  std::vector<uint64_t> earlier_;  // By event: the serial of the transfer shortly before it, or 0.
  std::array<Last, 1 << 14> lasts_{};
};

}  // namespace stitch
