#include "analysis/explain/work.h"

namespace stitch {

Work::Work(const Profile& profile, int first_band) : first_band_(first_band) {
  for (auto at = profile.bands.lower_bound(first_band); at != profile.bands.end(); ++at)
    Add(at->second, 1);
}

Work Work::OfSlowest(const Profile& profile, double part) {
  const auto all = static_cast<double>(profile.latencies.Count());
  BandParts parts = PartsBetween(profile.latencies, all * (1 - part), all);
  Work work;
  for (const auto& [index, band] : profile.bands) {
    if (parts.contains(index)) work.Add(band, parts[index]);
  }
  return work;
}

void Work::Add(const Profile::Band& band, double part) {
  requests_ += part * band.requests;
  for (const auto& [route, count] : band.hops) hops_[LastTier(route)] += part * count;
  for (const Row& row : band.rows) {
    const Owner& owner = row.owner;
    const double ns = part * row.ns;
    with_queues_[{LastTier(owner.route), owner.kind == Kind::kQueue ? owner.doing : owner.kind}] +=
        ns;
    if (owner.felt.known()) continue;
    if (owner.pid != 0) by_process_.try_emplace({owner.thread, owner.pid}, &owner);
    by_group_[{LastTier(owner.route), owner.kind}] += ns;
    if (owner.kind != Kind::kQueue) by_route_[{owner.route, owner.endpoint}] += ns;
    by_endpoint_[{{LastTier(owner.route), owner.kind}, owner.endpoint}] += ns;
    if (!owner.host.empty()) by_place_[PlaceOf(owner)].push_back(&row);
    if (owner.pid != 0) processes_.emplace(owner.host, owner.pid);
    if (!owner.thread.empty()) threads_.emplace(LastTier(owner.route), owner.thread);
  }
}

double Work::Under(std::string_view tier) const {
  double sum = 0;
  for (const auto& [key, ns] : by_route_) sum += PassesThrough(key.first, tier) ? ns : 0;
  return sum;
}

double Work::MostPartUnder(std::string_view tier, const Place& place) const {
  std::map<std::string_view, double> under;
  for (const auto& [key, ns] : by_route_)
    under[key.second] += PassesThrough(key.first, tier) ? ns : 0;
  const double least = Under(tier) / 20;
  double most = PartUnder(tier, place);
  for (const auto& [endpoint, ns] : under) {
    if (ns > least)
      most = std::max(most, At(by_endpoint_, {{place.tier, place.kind}, endpoint}) / ns);
  }
  return most;
}

bool Work::IsHeldByItsOwn(const Owner& wait) const {
  return processes_.contains({wait.host, wait.holder_pid}) ||
         threads_.contains({LastTier(wait.route), wait.holder});
}

bool PassesThrough(std::string_view route, std::string_view tier) {
  for (; !route.empty(); route.remove_suffix(LastTier(route).size() + route.ends_with(kRouteEnd))) {
    if (LastTier(route) == tier) return true;
  }
  return false;
}

}  // namespace stitch
