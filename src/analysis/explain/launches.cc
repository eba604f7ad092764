#include "analysis/explain/launches.h"

#include <algorithm>

namespace stitch {

void Launches::Add(Launch launch) {
  const auto same = std::ranges::find_if(list_, [&](const Launch& each) {
    return each.tier == launch.tier && each.host == launch.host;
  });
  if (same != list_.end()) {
    launch.window = std::max(launch.window, same->window);
    launch.not_listening = std::max(launch.not_listening, same->not_listening);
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
  for (const auto& [window, tier, host, not_listening] : list_) {
    out.Signed(window);
    out.String(tier);
    out.String(host);
    out.Signed(not_listening);
  }
}

Launches Launches::Decode(WireReader& in, bool has_outages) {
  Launches launches;
  for (size_t left = in.Count(); left > 0; --left)
    launches.Add(Launch{in.Signed(), std::string(in.String()), std::string(in.String()),
                        has_outages ? in.Signed() : 0});
  return launches;
}

}  // namespace stitch
