// What a hop, or a whole tier of a host in one window, did with queues: docs/design/queues.md.
#pragma once

#include <string_view>
#include <vector>

#include "analysis/graph/hop.h"
#include "base/core/wire.h"
#include "trace/event/queue.h"

namespace stitch {

struct QueueNote {
  // The numbers are stored.
  enum Step : uint8_t {
    kRun,  // The hop is the job of this message. It comes first.
    kPut,
    // The rest are only in notices.
    kStart,    // Its job began.
    kPass,     // It was taken, and no job was made of it.
    kEmpty,    // A fetch found nothing.
    kWorkers,  // There are `count` at the window's end.
  };

  void Encode(WireWriter& out) const;

  Step step = kPut;
  uint8_t bits = 0;  // As in a Type::kMessage. Of a kPut, the guess is which request made it.
  Route queue;
  MessageMark mark = 0;
  Nanos time = 0;       // On the host's monotonic clock.
  Nanos held = 0;       // Of kRun and kStart: for how long the worker had had it by then.
  uint32_t count = 1;   // Past a limit, one with no mark stands for several.
  uint32_t length = 0;  // Of a kPut, as in the event. Of kWorkers: the messages that they hold.
  uint32_t busy = 0;    // Of kWorkers.
};

// Those of Hop::queue_notes. Throws Error.
std::vector<QueueNote> DecodeQueueNotes(std::string_view notes);

inline bool IsJob(const Hop& hop) {
  return !hop.queue_notes.empty() && hop.queue_notes[0] == QueueNote::kRun;
}

// A notice travels as an open hop that is no request, and has nothing but its place and notes.
inline bool IsQueueNotice(const Hop& hop) {
  return !hop.queue_notes.empty() && (hop.flags & kHopSetUp) && hop.link.connection == 0;
}

}  // namespace stitch
