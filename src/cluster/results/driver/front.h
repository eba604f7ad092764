// How far the hosts have come.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "cluster/control/view.h"

namespace stitch::results {

// The roster's progress at one moment. Beyond the one pass that makes it, its cost does not depend
// on the number of hosts.
struct Front {
  static Front Of(const ClusterView& view);

  // The least that any open stream has passed, of those that have passed `from`. kEndOfTime if
  // there is none.
  Window Slowest(Window from = 0) const;
  // What half of them have passed.
  Window Majority() const;
  // Whether most are behind because of the cluster.
  bool KeptBack() const { return 2 * kept_back > open; }

  absl::btree_map<Window, size_t> passed;  // How many open streams have each `complete_before`.
  size_t open = 0;
  size_t kept_back = 0;  // Of those.
  // The least that a stream has passed which the cluster does not slow. 0 if it slows none.
  Window unslowed = 0;
  Window lead = 0;               // The furthest that any stream's batches have come.
  Window received = kEndOfTime;  // The slowest will have passed this once its batches are sliced.
  bool replays = true;           // All open streams are.
  Window data_before = 0;
  // The records of later windows lack a live owner, or a copy that is being fetched.
  Window served_before = kEndOfTime;
  uint64_t lost = 0;  // A hash of the streams that have lost all copies of some batch.
};

// What the front was in the last few seconds.
class FrontHistory {
 public:
  struct Sample {
    Nanos time = 0;
    Window slowest = 0;
    Window majority = 0;
    Window lead = 0;  // No more than the majority, if that is kept back.
  };
  static constexpr Nanos kSpan = 4 * kSecond;

  // Call it several times a second.
  void Observe(const Front& front, Nanos steady);
  // The latest that is at least so much older than the last, or null.
  const Sample* Before(Nanos age) const;

 private:
  std::deque<Sample> samples_;
};

}  // namespace stitch::results
