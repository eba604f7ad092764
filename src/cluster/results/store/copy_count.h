// Which results have all their copies, by a survey.
#pragma once

#include <map>

#include "cluster/results/store/inventory.h"

namespace stitch::results {

// The zones of some members, by their addresses.
using Sites = std::map<std::string, std::string>;

bool SpanZones(const Sites& sites);

class CopyCount {
 public:
  // The windows that count of those that a node holds.
  using Held = std::function<WindowSet(const Inventory::Node&, const Series&)>;

  // Only the copies on `staying` count. It and the inventory must outlive this.
  CopyCount(const Inventory& inventory, const Sites& staying, int copies);

  WindowSet Whole(const Series& series, const Held& held = &Inventory::Node::Held) const {
    return Count(series, held, false);
  }
  // Those of them whose copies are in different zones, if the members that stay are.
  WindowSet Apart(const Series& series, const Held& held = &Inventory::Node::Held) const {
    return Count(series, held, spans_zones_);
  }
  // Of the inventory's node. Null unless it stays.
  const std::string* ZoneOf(size_t node) const { return zones_[node]; }

 private:
  WindowSet Count(const Series& series, const Held& held, bool apart) const;

  const Inventory& inventory_;
  const int copies_;
  const bool spans_zones_;
  std::vector<const std::string*> zones_;
};

}  // namespace stitch::results
