// What requests did themselves, as opposed to what was done while they waited for others.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "analysis/explain/amounts.h"

namespace stitch {

// The own time and the hops of a profile's requests, from one band on. It has views into the rows.
class Work {
 public:
  using Row = BasicRow<std::string_view>;

  Work(const Profile& profile, int first_band);
  // Of the slowest `part` of its requests.
  static Work OfSlowest(const Profile& profile, double part);

  int first_band() const { return first_band_; }
  double requests() const { return requests_; }
  double Hops(std::string_view tier) const { return At(hops_, tier); }
  // In the place's whole tier.
  double Of(const Place& place) const { return At(by_group_, {place.tier, place.kind}); }
  double PerHop(const Place& place) const { return Of(place) / std::max(Hops(place.tier), 1.0); }
  // With what the threads did there that requests were queued behind, or waited for.
  double WithQueues(const Place& place) const { return At(with_queues_, {place.tier, place.kind}); }
  // In the tier and those that it calls, but for queues.
  double Under(std::string_view tier) const;
  // The part of that which is at `place`: over all requests, and in the endpoint where it is most.
  double PartUnder(std::string_view tier, const Place& place) const {
    return Of(place) / std::max(Under(tier), 1.0);
  }
  double MostPartUnder(std::string_view tier, const Place& place) const;
  std::vector<const Row*> RowsAt(const Place& place) const { return At(by_place_, place); }
  // Whether the wait's holder is of a process, or else of a pool of threads, that serves requests
  // in the wait's own tier.
  bool IsHeldByItsOwn(const Owner& wait) const;
  // Some time that the process of the wait's holder spent for a request, in any tier. Or null.
  const Owner* WorkOfHolder(const Owner& wait) const {
    return At(by_process_, {wait.holder, wait.holder_pid});
  }
  // Whether it is a thread that no request was seen on, as a background job that keeps a pool's
  // places.
  bool IsHeldByAJob(const Owner& wait) const {
    return !wait.holder.empty() && wait.holder != wait.thread &&
           !threads_.contains({LastTier(wait.route), wait.holder});
  }

 private:
  Work() = default;
  void Add(const Profile::Band& band, double part);

  template <typename Map>
  static typename Map::mapped_type At(const Map& map, const typename Map::key_type& key) {
    const auto at = map.find(key);
    return at == map.end() ? typename Map::mapped_type() : at->second;
  }

  int first_band_ = 0;
  double requests_ = 0;
  std::map<std::string_view, double> hops_;  // By tier.
  std::map<Group, double> by_group_;
  std::map<Group, double> with_queues_;
  std::map<std::pair<std::string_view, std::string_view>, double> by_route_;  // And endpoint.
  std::map<std::pair<Group, std::string_view>, double> by_endpoint_;
  std::map<Place, std::vector<const Row*>> by_place_;
  std::set<std::pair<std::string_view, uint32_t>> processes_;        // By host.
  std::set<std::pair<std::string_view, std::string_view>> threads_;  // By tier.
  // By a thread's name, since containers that share a machine may count as several hosts.
  std::map<std::pair<std::string_view, uint32_t>, const Owner*> by_process_;
};

bool PassesThrough(std::string_view route, std::string_view tier);

}  // namespace stitch
