#pragma once

#include <set>
#include <string>

#include "base/core/log.h"
#include "base/core/throttle.h"

namespace stitch {

// Logs who does what. Pages, followers and commands that wait repeat themselves every second, so a
// line is logged once a minute. For one thread.
class AccessLog {
 public:
  void Note(std::string line) {
    if (period_.Due(SteadyClock()) || logged_.size() == kMostRemembered) logged_.clear();
    if (const auto [at, is_new] = logged_.insert(std::move(line)); is_new) LogLine(*at);
  }

 private:
  static constexpr size_t kMostRemembered = 256;

  Throttle period_{60 * kSecond};
  std::set<std::string> logged_;
};

}  // namespace stitch
