#include "analysis/explain/subtree.h"

#include <algorithm>
#include <cmath>

namespace stitch {

Request Subtree(const Request& request, uint32_t node) {
  const std::span<const Node> all = OwnNodes(request);
  Request part{.id = request.id,
               .start = request.start + all[node].offset,
               .latency = all[node].hop.end - all[node].hop.start};
  std::vector<uint32_t> numbers(all.size(), kNone);
  std::vector<std::vector<Nanos>> served;  // By node and call.
  for (uint32_t i = node; i < all.size(); ++i) {
    const uint32_t parent = i == node ? kNone : numbers[all[i].parent];
    if (i != node && (parent == kNone || all[i].call >= served[parent].size())) continue;
    numbers[i] = part.nodes.size();
    part.nodes.emplace_back(all[i]).parent = parent;
    part.doubts.Add(all[i].hop.doubts);
    served.emplace_back(all[i].hop.calls.size());
    if (parent != kNone) served[parent][all[i].call] += all[i].hop.end - all[i].hop.start;
  }

  std::vector<std::vector<double>> awaited;  // The part of each call that is on the path.
  for (uint32_t i = 0; i < part.nodes.size(); ++i) {
    const Node& own = part.nodes[i];
    const double weight = i == 0 ? 1 : awaited[own.parent][own.call];
    awaited.emplace_back(own.hop.calls.size());
    for (uint32_t index = 0; index < own.hop.segments.size(); ++index) {
      const Segment& segment = own.hop.segments[index];
      Step step{
          std::llround(weight * segment.duration), segment.kind, i, index, kNone, segment.reason};
      if (segment.call != kNone) {
        const Call& call = own.hop.calls[segment.call];
        const Nanos below = served[i][segment.call];
        const double of_call =
            1.0 * step.duration / std::max({call.end - call.start, below, Nanos{1}});
        awaited[i][segment.call] += of_call;
        step.duration -= std::llround(of_call * below);
        step.kind = below > 0 ? Kind::kNetwork : Kind::kExternal;
        step.reason = call.reason;
      }
      if (step.duration > 0) part.path.push_back(step);
    }
  }
  return part;
}

}  // namespace stitch
