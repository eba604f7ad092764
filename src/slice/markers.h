// Sends each event to the rules that it concerns.
#pragma once

#include "slice/activity.h"
#include "slice/host.h"

namespace stitch::slice {

void Define(Host& host, const Batch& batch);

// Events were lost between `host.now` and `time`.
void NoteGap(Host& host, Nanos time);

// For any event but a gap and those that ApplyPlain takes. `host.now` is its time.
void Apply(Host& host, const Event& event, const Tally& tally);

// Most events are system calls that mark nothing. Returns whether this was one.
inline bool ApplyPlain(Host& host, const Event& event, uint64_t checksum) {
  if (event.op != Op::kOther || event.type > Type::kExit) return false;
  Thread& thread = host.threads[event.thread];
  if (thread.state != State::kRunning) [[unlikely]] {
    NoteRunning(thread, event.time);
  }
  thread.events += {1, checksum};
  thread.seen = event.time;
  thread.op = Op::kOther;
  thread.syscall = event.type == Type::kEnter ? event.syscall : Segment::kNoSyscall;
  return true;
}

}  // namespace stitch::slice
