#pragma once

#include <map>
#include <set>
#include <string_view>

#include "analysis/graph/hop.h"
#include "base/core/hash.h"
#include "trace/event/operation_name.h"

namespace stitch {

// Sums go by an endpoint's or a statement's text, which is only its id where a collector has kept
// its name. This gives those the name, if any collector has sent it.
class OperationNames {
 public:
  static constexpr size_t kMost = 2048;  // The least ids stay, whatever the order.

  // The name must outlast this. Returns whether Shown has given another text for that id.
  bool Learn(const Route& route) {
    // A plain id never comes without its name, and a statement's verb is always the same.
    if (route.name.empty() || route.id == HashBytes(route.name) ||
        (IdIfUnnamed(route.name) != 0 && route.name.find(" /") == route.name.npos))
      return false;
    const auto [known, is_new] = names_.emplace(route.id, route.name);
    if (!is_new && !SaysMore(route.name, known->second)) return false;
    known->second = route.name;
    if (names_.size() > kMost) names_.erase(std::prev(names_.end()));
    return names_.contains(route.id) && (!is_new || unnamed_.contains(route.id));
  }

  std::string_view Shown(std::string_view text) {
    const uint64_t id = IdIfUnnamed(text);
    if (id == 0) return text;
    if (const auto name = names_.find(id); name != names_.end()) return name->second;
    unnamed_.insert(id);
    return text;
  }

  const std::map<uint64_t, std::string_view>& all() const { return names_; }

 private:
  std::map<uint64_t, std::string_view> names_;
  std::set<uint64_t> unnamed_;
};

}  // namespace stitch
