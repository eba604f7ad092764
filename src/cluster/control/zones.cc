#include "cluster/control/zones.h"

namespace stitch {
namespace {

using Node = pb::ClusterStatus::Node;

const char* WhyNeeded(const std::string& zone, const pb::ControlState& state, bool results_apart,
                      const pb::ClusterStatus& status) {
  const auto& nodes = status.nodes();
  if (std::ranges::any_of(nodes, &std::string::empty, &Node::zone))
    return "some stitcher has no --zone";
  const auto left = std::ranges::count_if(nodes, [&](const Node& node) {
    return node.zone() != zone && node.live() && !node.draining();
  });
  // It takes half of the members to mark the others down.
  if (left < 2 || 2 * left < nodes.size()) return "too few stitchers would be left to go on";
  if (status.repairing()) return "copies are being checked or rebuilt";
  const auto is_outside = [&](const pb::Tenure::Holder& holder) {
    const pb::Member* member = TrustedMember(state, holder);
    return member && member->zone() != zone;
  };
  const auto would_last = [&](const pb::Tenure& tenure) {
    return std::ranges::any_of(tenure.holders(), is_outside);
  };
  return results_apart && std::ranges::all_of(state.roster(), would_last)
             ? ""
             : "some copies have yet to move to another zone";
}

}  // namespace

void DescribeZones(const pb::ControlState& state, bool results_apart, pb::ClusterStatus& status) {
  std::map<std::string, uint32_t> sizes;
  for (const Node& node : status.nodes()) ++sizes[node.zone()];
  sizes.erase("");
  status.clear_zones();
  for (const auto& [name, size] : sizes) {
    pb::ClusterStatus::Zone& zone = *status.add_zones();
    zone.set_name(name);
    zone.set_stitchers(size);
    zone.set_needed_because(WhyNeeded(name, state, results_apart, status));
  }
}

}  // namespace stitch
