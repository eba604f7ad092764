// Whether a request waits for a call that is still out. Its own events are the same either way, so
// only what its endpoint's earlier requests did can tell.
#pragma once

#include "analysis/slice/host.h"
#include "analysis/slice/path/share.h"

namespace stitch::slice {

struct Work;

enum class Awaiting : uint8_t { kYes, kPerhaps, kNo };

// For a call that is out at `time`.
Awaiting AwaitingOf(const Host& host, const Work& work, const Call& call, Nanos time);

// Whether its endpoint was seen to set a timer of about this length as it made such a call.
bool IsUsualDelay(const Host& host, const Work& work, const Call& call, Nanos length);
void NoteDelayBeside(Host& host, const Work& work, const Call& call, Nanos length);

// The request has succeeded with this call still out. `shares` is its path.
void NoteLeftCall(Host& host, const Work& work, uint32_t call, std::span<const Share> shares);

}  // namespace stitch::slice
