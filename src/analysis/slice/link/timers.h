// Whether a thread that polls may now be acting on something other than the input that it just
// took in. A loop gives its poll the time to its next timer, so before that time, and with only one
// descriptor ready, nothing else can have run.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// `event` is the entry to a poll.
inline void NoteTimeout(Thread& thread, const Event& event) {
  // A loop may read a coarse clock, and as early as the end of its last poll.
  constexpr Nanos kCoarseClock = 10 * kMillisecond;
  thread.link.undivided_until = event.flags & kTimed
                                    ? thread.link.polled + event.value * kMillisecond - kCoarseClock
                                    : kNever;
  thread.link.glances = (event.flags & kTimed) && event.value == 0;
  if (!(event.flags & kTimed)) {
    thread.link.alarm = 0;  // A timer may be behind a descriptor.
  } else if (!thread.link.glances) {
    thread.link.alarm = thread.link.polled + (Nanos{event.value} - 1) * kMillisecond;
  }
}

// `event` is the exit from a poll.
inline void NoteReady(Thread& thread, const Event& event) {
  thread.link.polled = event.time;
  thread.link.timed_out = event.value == 0;
  thread.link.naps += thread.slept || (event.value == 0 && !thread.link.glances);
  if (thread.slept) {
    thread.link.idled = event.time;
    thread.link.dozed = thread.entered;
  }
  if (thread.slept || !thread.link.glances) {
    thread.link.rang = event.value == 0;
    thread.link.timer_set = event.position != 0 ? event.time - event.position * kMillisecond : 0;
  }
  if (event.value != 1) thread.link.undivided_until = 0;
}

// The thread has read something that is neither a connection nor a channel. Straight after a poll,
// that is a timer's or a signal's descriptor.
inline void NoteOtherInput(Thread& thread) {
  if (thread.work.resumed != 0) thread.link.undivided_until = 0;
}

// The thread has taken in new work. One that waits for work in a poll is a loop. One that waits in
// any other way polls only for what its own request needs.
inline void NoteWork(Thread& thread) {
  if (thread.slept) thread.link.loops = false;
  if (thread.work.resumed != 0)
    thread.link.loops = !thread.slept && thread.link.polled >= thread.work.resumed;
}

// Whether the thread slept in one of these states between the two times.
inline bool Idled(const Thread& thread, Nanos begin, Nanos end,
                  std::initializer_list<State> states) {
  bool found = false;
  thread.sched.timeline.WalkBack(begin, end, [&](Nanos, Nanos, const Activity& activity) {
    found = std::ranges::find(states, activity.state) != states.end();
    return !found;
  });
  return found;
}

// Whether something that shows a process's ways, last seen at `time`, still counts.
inline bool Lately(const Host& host, Nanos time) {
  constexpr Nanos kRemembered = 60 * kSecond;
  return time != 0 && host.now - time < kRemembered;
}

inline bool IsTimerDue(const Host& host, const ThreadLink& link) {
  return link.rang || (link.alarm != 0 && host.now >= link.alarm);
}

// Whether a call on the connection may be one that the loop's timer makes for no request.
inline bool MayBeTimers(const Host& host, const Thread& thread, const Object& connection) {
  return thread.link.own_timer && host.now >= thread.link.alarm &&
         connection.info.remote == thread.link.timer_peer;
}

inline bool Undivided(const Host& host, const Thread& thread) {
  return !thread.link.timed_out && (!thread.link.loops || host.now < thread.link.undivided_until);
}

}  // namespace stitch::slice
