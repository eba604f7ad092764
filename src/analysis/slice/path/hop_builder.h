// Turns the slicer's record of a hop into the one that the join reads.
#pragma once

#include <forward_list>
#include <vector>

#include "analysis/graph/segment_packer.h"
#include "analysis/slice/host.h"
#include "analysis/slice/link/certainty.h"
#include "analysis/slice/path/path.h"
#include "analysis/slice/path/stuck.h"
#include "analysis/slice/path/unread.h"

namespace stitch::slice {

class HopBuilder {
 public:
  explicit HopBuilder(Host& host) : host_(host), finder_(host) {}

  // Removes a closed hop and its work from the host. Returns null if it was no request, with its
  // events unmatched. The result is valid until the next call, and lacks the host and clock offset.
  Hop* Take(OpenHop& open);

  // A hop that is still open, up to now.
  Hop& Peek(const Stuck& stuck);

  // One that has replied and is late to be filed, up to its last write. It is marked as no request.
  Hop& PeekLate(OpenHop& open);

  // The open hop that a request will have once it is read: so far all of it is a queue.
  Hop& Peek(const Unread& request);

  // Makes the hop that was last taken into the trail of its reply.
  Hop& AsTrail(const Writing& reply);
  // The trail of any other write, or null if nothing is known of what led up to it.
  Hop* TrailOf(const Writing& message);

  // Those of the last hop or trail, which does not list them itself.
  const PackedSegments& segments() const { return segments_; }

 private:
  void Gather(const OpenHop& open);
  Hop& FinishPeek(OpenHop& open, Nanos answered = 0);
  void Describe(const OpenHop& open, bool follow);
  void ClearPath();
  void SetShares(std::vector<Share>& shares);
  void PackShares();
  void AddDelays();

  [[gnu::always_inline]] inline uint32_t ActorIndex(Id thread);
  uint32_t AddActor(Thread& thread);
  uint32_t GroupIndex(Id id);
  uint32_t LockIndex(Id object) { return object == 0 ? kNone : FindLock(object); }
  uint32_t FindLock(Id object);
  uint32_t StackIndex(Id object) { return object == 0 ? kNone : FindStack(object); }
  uint32_t FindStack(Id object);

  Host& host_;
  PathFinder finder_;
  Hop hop_;
  std::vector<Share>* shares_ = nullptr;
  Reason trouble_ = Reason::kNone;  // On the way from the client.
  PackedSegments segments_;
  WireWriter segment_bytes_;
  Work work_;
  std::vector<Job*> tree_;
  std::vector<JudgedCall> calls_;
  uint64_t serial_ = 0;  // Of the path in hand: see Listing.
  std::forward_list<std::string> labels_;
};

}  // namespace stitch::slice
