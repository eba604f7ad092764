// The names that linkers must agree on without talking to each other.
#pragma once

#include <cstdint>

#include "analysis/graph/attendance.h"
#include "analysis/graph/link_time.h"
#include "analysis/graph/packed_hop.h"
#include "base/core/hash.h"
#include "trace/event/window.h"

namespace stitch::join {

// A shard is whole in one linker, however many there are. So a limit on each shard bounds a
// linker, and yet gives the same results with any count of them.
inline constexpr size_t kShards = 1024;

inline size_t ShardOf(uint64_t connection) { return ((Mix(connection) >> 32) * kShards) >> 32; }

inline size_t LinkerOf(uint64_t connection, size_t linkers) {
  return ShardOf(connection) * linkers / kShards;
}

// Orders links by connection and then position, in one comparison.
inline unsigned __int128 OrderOf(Link link) {
  return static_cast<unsigned __int128>(link.connection) << 64 | link.position;
}

inline bool MeetByStream(Link call, Link hop) {
  return link_time::StreamOf(call) != 0 && link_time::StreamOf(hop) != 0;
}

// False for a call that only connected, or never got that far.
inline bool WroteBytes(const CallRange& call) {
  return call.size > 0 && call.link.connection != 0 && !call.lead;
}

// With its window, a request's id. It ends in the root's shard, as it always has.
inline uint64_t HashOfRoot(Link root, uint64_t rest) {
  const uint64_t hash = Mix(Mix(root.connection, root.position), rest);
  return hash - hash % kShards + ShardOf(root.connection);
}
inline uint64_t HashOfRequest(Link root, uint32_t low_start) {
  return HashOfRoot(root, uint64_t{link_time::StreamOf(root)} << 32 | low_start);
}

using CallId = uint64_t;
// Stands for calls that nothing tells apart. None of them gets the callee.
inline constexpr CallId kAmbiguousCall = 0;

// `window` holds the hop that made the call.
inline CallId IdOf(const CallRange& call, Window window) {
  const uint64_t bytes = Mix(call.link.connection, uint64_t{call.size} << 32 | call.link.position);
  const uint64_t time = link_time::IsTimed(call.link) ? Mix(call.link.stream) : 0;
  return Mix(bytes + window + time) | uint64_t{1} << 63;
}

}  // namespace stitch::join
