// The routine steps of one stitcher that keep failing, such as thinning or the join. Each is tried
// again and again, so nothing else would show that it makes no progress.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/throttle.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {

class FailingSteps {
 public:
  // Steps also fail for some seconds whenever a stitcher dies.
  static constexpr Nanos kPatience = 30 * kSecond;

  // The outcome of one try. An empty error is success. Logs those that have failed for kPatience.
  void Note(std::string_view step, std::string_view error, Nanos now);
  // Those that have failed for kPatience, and are still being tried.
  std::vector<pb::FailingStep> List(Nanos now) const;

 private:
  struct Failures {
    // The work may have moved to another stitcher, so that no success is ever noted here.
    bool Stale(Nanos now) const { return now - last > std::max(kPatience, 3 * between); }
    bool Lasting() const { return last - first >= kPatience; }

    Nanos first = 0;
    Nanos last = 0;
    Nanos between = 0;  // The last two.
    std::string error;
    Throttle complaints{600 * kSecond};
  };

  std::map<std::string, Failures, std::less<>> steps_;
};

}  // namespace stitch
