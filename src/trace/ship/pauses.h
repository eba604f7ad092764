// No clock of a virtual machine counts a pause, so afterwards it files its hops too early, and they
// would pass for requests. Only a stitcher's answer shows that. So a live stream sends no batch
// that is much newer than an answered call, and one that an answer shows to be behind goes as
// adrift.
#pragma once

#include <set>

#include "trace/event/window.h"
#include "trace/protocol/ingest.pb.h"
#include "trace/ship/cluster_clock.h"

namespace stitch {

class Pauses {
 public:
  // On the clock of the stream's batches. A pause since `asked` may not show in the reply.
  void Hear(const pb::AppendReply& reply, Nanos asked, Nanos now) {
    // The join takes a window's word for the one before it too.
    vouched_until_ = asked + kWindowLength + kEmitDelay;
    least_offset_ = std::max<Nanos>(reply.now(), 0) - now;
    epoch_ = reply.epoch();
    adrift_.erase(adrift_.begin(), adrift_.lower_bound(reply.next_sequence()));
  }

  bool MaySend(const BatchHeader& header) const {
    return header.sequence < sent_before_ || header.progress <= vouched_until_;
  }

  // The epoch with which it is sent. A retry has the same.
  uint32_t Send(const BatchHeader& header) {
    if (header.sequence >= sent_before_) {
      sent_before_ = header.sequence + 1;
      if (epoch_ != 0 && header.epoch == epoch_ &&
          least_offset_ > header.clock_offset + kWindowLength)
        adrift_.insert(header.sequence);
    }
    return adrift_.contains(header.sequence) ? ClusterClock::kAdrift : header.epoch;
  }

 private:
  Nanos vouched_until_ = INT64_MAX;
  Nanos least_offset_ = 0;
  uint32_t epoch_ = 0;
  uint64_t sent_before_ = 0;
  std::set<uint64_t> adrift_;  // Of the batches that are under way.
};

}  // namespace stitch
