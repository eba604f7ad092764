// The untraced clients inside traced networks, such as a cloud's load balancers. One that called
// while a host was reporting, and that the host did not own up to, is none of its new containers.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "analysis/join/roll.h"

namespace stitch::join {

class Regulars {
 public:
  // `client` is an address with any port. False if it is no news.
  bool Add(Guise client, Window window) {
    const Visits now{window, HourOf(window)};
    const auto [at, added] = visits_.try_emplace(client, now);
    const Visits known = at->second;
    at->second = known.LapsedBy(window)
                     ? now
                     : Visits{std::min(known.first, now.first), std::max(known.hour, now.hour)};
    return added || at->second != known;
  }
  bool CalledBefore(Guise client, Window window) const {
    const auto found = visits_.find(client);
    return found != visits_.end() && found->second.first < window;
  }
  void Forget(Window frontier) {
    absl::erase_if(visits_, [&](const auto& one) { return one.second.LapsedBy(frontier); });
  }

  std::string Encode() const {
    WireWriter out;
    for (const auto& [client, visits] : visits_) {
      out.Fixed(client);
      out.Signed(visits.first);
      out.Signed(visits.hour - visits.first);
    }
    return out.Take();
  }
  // Throws Error.
  void Load(std::string_view bytes) {
    const auto get = [](WireReader& in) {
      return std::clamp(in.Signed(), WindowOf(INT64_MIN), WindowOf(INT64_MAX));
    };
    for (WireReader in(bytes); !in.done();) {
      Visits& visits = visits_[in.Fixed<Guise>()];
      visits.first = get(in);
      visits.hour = visits.first + get(in);
    }
  }

 private:
  struct Visits {
    bool LapsedBy(Window window) const { return HourOf(window) > hour + kRememberedWindows; }
    bool operator==(const Visits&) const = default;

    Window first = 0;
    Window hour = 0;  // Of the latest.
  };

  absl::btree_map<Guise, Visits> visits_;
};

}  // namespace stitch::join
