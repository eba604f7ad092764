#include "analysis/explain/launches.h"

#include <algorithm>

namespace stitch {

void Launches::Add(Launch launch) {
  const auto same = std::ranges::find_if(list_, [&](const Launch& each) {
    return each.tier == launch.tier && each.host == launch.host;
  });
  if (same != list_.end()) {
    launch.window = std::max(launch.window, same->window);
    list_.erase(same);
  }
  list_.insert(std::ranges::lower_bound(list_, launch), launch);
  if (list_.size() > kMost) list_.erase(list_.begin());
}

Launches& Launches::operator+=(const Launches& other) {
  for (const Launch& launch : other.list_) Add(launch);
  return *this;
}

void Launches::Encode(WireWriter& out) const {
  out.Varint(list_.size());
  for (const auto& [window, tier, host] : list_) {
    out.Signed(window);
    out.String(tier);
    out.String(host);
  }
}

Launches Launches::Decode(WireReader& in) {
  Launches launches;
  for (size_t left = in.Count(); left > 0; --left)
    launches.Add(Launch{in.Signed(), std::string(in.String()), std::string(in.String())});
  return launches;
}

}  // namespace stitch
