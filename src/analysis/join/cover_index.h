#pragma once

#include <span>
#include <vector>

#include "analysis/graph/packed_hop.h"
#include "analysis/join/buckets.h"
#include "analysis/join/keys.h"
#include "trace/event/window.h"

namespace stitch::join {

// Bytes [first, last] of a connection, and the call that wrote them.
struct Cover {
  uint64_t connection = 0;
  uint32_t first = 0;
  uint32_t last = 0;
  CallId call = kAmbiguousCall;
  Window window = 0;
  bool lingers = false;  // Its callee may end long after it.
  // A call whose link has a stream has one more cover, with that `stream`, for all positions. The
  // others are then `only_streamless`: for callees whose links have none. A timed link's cover
  // has its bytes and its `stream`.
  bool only_streamless = false;
  // Whether a hop has been found under it, and whether one was of an earlier window.
  mutable bool served = false;
  mutable bool served_early = false;
  uint32_t stream = 0;
};

// Appends the call's cover, or two if its positions wrap.
void AddCovers(const CallRange& range, CallId call, Window window, std::vector<Cover>& covers);

// Of two covers of `link`, whether the first began at a time that is known to be nearer to its.
bool IsNearer(const Cover& cover, const Cover& other, Link link);

// Finds the call that wrote a byte. Where covers overlap, the one that begins first keeps the
// bytes, whatever order they were given in.
class CoverIndex {
 public:
  CoverIndex() = default;
  explicit CoverIndex(const std::vector<Cover>& covers);

  const Cover* Find(Link link) const;
  // For two links that will be looked up, of which the first will later be given as the second.
  void Prefetch(Link later, Link sooner) const {
    buckets_.PrefetchIndex(KeyOf(later));
    buckets_.PrefetchItems(KeyOf(sooner));
  }

  // With no overlaps left.
  std::span<const Cover> covers() const { return buckets_.items(); }
  size_t MemoryBytes() const { return buckets_.MemoryBytes(); }

 private:
  static uint64_t KeyOf(Link link) { return Mix(link.connection + link_time::StreamOf(link)); }
  const Cover* FindExactly(Link link) const;
  const Cover* FindTimed(Link link) const;
  Buckets<Cover> buckets_;
};

}  // namespace stitch::join
