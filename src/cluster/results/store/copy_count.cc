#include "cluster/results/store/copy_count.h"

#include "cluster/control/zones.h"

namespace stitch::results {

bool SpanZones(const Sites& sites) { return stitch::SpanZones(sites, &Sites::value_type::second); }

CopyCount::CopyCount(const Inventory& inventory, const Sites& staying, int copies)
    : inventory_(inventory), copies_(copies), spans_zones_(SpanZones(staying)) {
  for (const Inventory::Node& node : inventory.nodes) {
    const auto site = staying.find(node.address);
    zones_.push_back(site == staying.end() ? nullptr : &site->second);
  }
}

WindowSet CopyCount::Count(const Series& series, const Held& held, bool apart) const {
  std::vector<std::pair<std::string_view, WindowSet>> earlier;
  WindowSet enough;
  for (const uint32_t holder : inventory_.Holders(series)) {
    if (zones_[holder] == nullptr) continue;
    WindowSet own = held(inventory_.nodes[holder], series);
    if (copies_ == 1) enough += own;
    for (const auto& [zone, windows] : earlier) {
      if (!apart || stitch::Apart(zone, *zones_[holder])) enough += own & windows;
    }
    earlier.emplace_back(*zones_[holder], std::move(own));
  }
  return enough;
}

}  // namespace stitch::results
