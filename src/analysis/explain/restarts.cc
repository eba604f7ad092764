#include "analysis/explain/restarts.h"

#include <algorithm>
#include <vector>

namespace stitch {

void Tenures::Add(const Request& request) {
  for (const Node& node : OwnNodes(request)) {
    const Hop& hop = node.hop;
    if (hop.tier != tier_ || hop.host != host_ || hop.workers == 0) continue;
    // A request may be older than the process that serves it.
    auto& [first, last] = by_pid_.try_emplace(hop.actors[0].pid, hop.end, hop.end).first->second;
    first = std::min(first, hop.end);
    last = std::max(last, hop.end);
  }
}

int Tenures::Replacements(const Tenures& earlier) const {
  std::vector<std::pair<Nanos, int>> changes;
  int fresh = 0;
  for (const auto& [pid, tenure] : by_pid_) {
    changes.insert(changes.end(), {{tenure.first, 1}, {tenure.second + 1, -1}});
    fresh += earlier.by_pid_.contains(pid) ? 0 : 1;
  }
  std::ranges::sort(changes);
  int serving = 0;
  int most = 0;
  for (const auto& [time, change] : changes) most = std::max(most, serving += change);
  return std::min(fresh, static_cast<int>(by_pid_.size()) - most);
}

}  // namespace stitch
