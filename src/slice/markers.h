// Sends each event to the rules that it concerns.
#pragma once

#include <span>

#include "slice/host.h"

namespace stitch::slice {

// An event that may change more than its thread's tally.
struct Marker {
  const Event* event = nullptr;
  Thread* thread = nullptr;  // The entry for id 0 stands in for an interrupt.
  uint64_t checksum = 0;
  PlainCalls before;  // The thread's events since its last marker.
};

void Define(Host& host, const Batch& batch);

// Most events are system calls that mark nothing. Adds those to their threads, with no branch that
// depends on the event, and returns the rest in `room`, which is as long as `events`. `index` is
// that of the first event in `stream`, and is moved past the last.
std::span<const Marker> Sift(Host& host, std::span<const Event> events, StreamId stream,
                             uint64_t& index, Marker* room);

// For any marker but a gap. `host.now` is its time.
void Apply(Host& host, const Marker& marker);

// Events were lost between `host.now` and `time`.
void NoteGap(Host& host, Nanos time);

}  // namespace stitch::slice
