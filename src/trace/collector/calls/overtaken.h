#pragma once

#include <array>
#include <span>

#include "trace/event/event.h"

namespace stitch {

// A write to a pipe that is interrupted just before its exit can be reported after the read of its
// bytes. This moves its entry before that read.
class Overtaken {
 public:
  // The last of `events` is an exit, which still has the kernel side's flags.
  void Mend(std::span<Event> events);

 private:
  struct Read {
    Id object = 0;
    uint32_t end = 0;
  };

  std::array<Read, 1 << 10> last_reads_{};
};

}  // namespace stitch
