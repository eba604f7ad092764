#pragma once

#include <algorithm>
#include <map>

#include "analysis/join/residue.h"

namespace stitch::linking {

// The streams that have lately taken requests from outside. While the roll cannot tell whose calls
// are missing, a root on any other may be a callee.
class Entrances {
 public:
  void Add(join::Entrance entrance) {
    Window& latest = latest_[entrance.stream];
    latest = std::max(latest, entrance.window);
  }
  bool Has(StreamId stream) const { return latest_.contains(stream); }

  void Forget(Window frontier) {
    std::erase_if(latest_, [&](const auto& one) { return one.second < frontier - kRemembered; });
  }
  void Save(join::Residue& residue) const {
    for (const auto& [stream, window] : latest_) residue.entrances.push_back({stream, window});
  }

 private:
  static constexpr Window kRemembered = WindowOf(3600 * kSecond);

  std::map<StreamId, Window> latest_;
};

}  // namespace stitch::linking
