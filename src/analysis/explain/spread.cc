#include "analysis/explain/spread.h"

#include <algorithm>

namespace stitch {
namespace {

// Among so many hosts, one that is like the others is too light to keep its name in a summary.
constexpr size_t kManyHosts = 16;
// Slow requests are few, so up to so many times as much of them may be chance.
constexpr double kByChance = 2;

}  // namespace

// As in Habits, a host is taken to have the part of a band's requests that it has of its tier's
// time.
Spread::Sums::Sums(const Profile& profile, int first_band) {
  const double all = std::max(1.0 * profile.latencies.Count(), 1.0);
  for (auto at = profile.bands.lower_bound(first_band); at != profile.bands.end(); ++at) {
    const Profile::Band& band = at->second;
    requests_ += band.requests / all;
    std::map<std::string_view, double> tiers;
    for (const auto& row : band.rows) tiers[TierOf(row.owner)] += row.ns;
    for (const auto& row : band.rows) {
      const Owner& owner = row.owner;
      time_[GroupOf(owner)][{owner.host, owner.label, owner.holder}] += row.ns / all;
      visits_[{TierOf(owner), owner.host}] +=
          band.requests / all * row.ns / std::max(tiers[TierOf(owner)], 1.0);
    }
  }
}

double Spread::Sums::RequestsAt(const AlikeOwners& peers) const {
  double requests = 0;
  for (const auto& [key, visits] : visits_)
    requests += key.first == peers.group.first && !peers.beside.contains(key.second) ? visits : 0;
  return requests;
}

double Spread::Sums::TimeAt(const AlikeOwners& peers, bool nameless) const {
  const auto group = time_.find(peers.group);
  if (group == time_.end()) return 0;
  const Owner& like = peers.like;
  double time = 0;
  for (const auto& [key, ns] : group->second) {
    const auto& [host, label, holder] = key;
    if ((host.empty() ? nameless : !peers.beside.contains(host)) &&
        (like.label.empty() || label == like.label) &&
        (like.holder.empty() || holder == like.holder)) {
      time += ns;
    }
  }
  return time;
}

Spread::Spread(const Profile& range, const Profile& baseline, int first_band)
    : now_(range, 0),
      before_(baseline, 0),
      slow_now_(range, first_band),
      slow_before_(baseline, first_band) {}

double Spread::RiseOf(const AlikeOwners& peers) const {
  if (peers.hosts <= peers.beside.size() || slow_now_.requests() == 0) return 0;
  const bool many = peers.hosts >= kManyHosts;
  // A balancer may have moved requests to them, from a host that is slow.
  const double earlier = before_.RequestsAt(peers);
  const double busier = earlier > 0 ? std::max(now_.RequestsAt(peers) / earlier, 1.0) : 1;
  const double usual = busier * before_.TimeAt(peers, true);
  const double slow =
      slow_now_.TimeAt(peers, many) - kByChance * busier * slow_before_.TimeAt(peers, true);
  const double part = 1 - 1.0 * peers.beside.size() / peers.hosts;
  return std::max(now_.TimeAt(peers, many) - usual, slow / slow_now_.requests() - usual) / part;
}

}  // namespace stitch
