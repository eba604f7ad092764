// Sends each event to the rules that it concerns.
#pragma once

#include <span>

#include "slice/host.h"

namespace stitch::slice {

void Define(Host& host, const Batch& batch);

inline constexpr size_t kMaxEventsPerApply = 256;

// `events` has no gap marker. `identity` is the stream's id plus the index of the first of them.
void Apply(Host& host, std::span<const Event> events, uint64_t identity);

// Events were lost between `host.now` and `time`.
void NoteGap(Host& host, Nanos time);

}  // namespace stitch::slice
