// The names that partitions must agree on without talking to each other.
#pragma once

#include <cstdint>

#include "base/hash.h"
#include "graph/packed_hop.h"
#include "graph/window.h"

namespace stitch::join {

// A shard is whole in one partition, however many there are. So a limit on each shard bounds a
// partition, and yet cuts the same hops with any count of them.
inline constexpr size_t kShards = 1024;

inline size_t ShardOf(uint64_t connection) { return ((Mix(connection) >> 32) * kShards) >> 32; }

inline size_t PartitionOf(uint64_t connection, size_t partitions) {
  return ShardOf(connection) * partitions / kShards;
}

// A call of one hop. The tag tells apart two hops' calls that claim the same bytes.
struct TaggedCall {
  CallRange range;
  uint32_t tag = 0;

  static constexpr size_t kPackedBytes = CallRange::kPackedBytes + sizeof(uint32_t);

  static TaggedCall Of(PackedHop hop, uint32_t index) {
    return {hop.call(index), static_cast<uint32_t>(hop.checksum()) + index};
  }
  void Encode(WireWriter& out) const {
    range.Encode(out);
    out.Fixed(tag);
  }
  static TaggedCall Decode(WireReader& in) { return {CallRange::Decode(in), in.Fixed<uint32_t>()}; }
};

// False for a call that only connected, or never got that far.
inline bool WroteBytes(const CallRange& call) { return call.size > 0 && call.link.connection != 0; }

using CallId = uint64_t;
// Stands for calls that nothing tells apart. None of them gets the callee.
inline constexpr CallId kAmbiguousCall = 0;

// `window` holds the hop that made the call.
inline CallId IdOf(const TaggedCall& call, Window window) {
  const CallRange& range = call.range;
  const uint64_t bytes =
      Mix(range.link.connection, uint64_t{range.size} << 32 | range.link.position);
  return Mix(bytes + (static_cast<uint64_t>(window) << 32 | call.tag)) | uint64_t{1} << 63;
}

inline uint64_t ServerKey(const Endpoint& server) {
  return HashBytes({reinterpret_cast<const char*>(server.address.data()), server.address.size()},
                   server.port);
}

}  // namespace stitch::join
