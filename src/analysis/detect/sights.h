// Collectors start one by one. When a server comes to be traced, the time that went to an untraced
// peer goes to culprits that had none before, and no request is slower for it.
#pragma once

#include <map>
#include <optional>

#include "analysis/detect/series.h"

namespace stitch {

class Sights {
 public:
  explicit Sights(const Series& series) : series_(series) {}

  // If a fair part of some tier came into sight within about that time: from when all is seen.
  std::optional<Window> LastGainedIn(WindowRange time);

 private:
  using Calls = std::map<Site, double>;  // To hosts, and to tiers and peers that answered.

  const Calls& CallsIn(const Scale::Block& block);
  Calls SharesIn(std::span<const Scale::Block> blocks);
  bool HasANewHost(std::string_view tier, std::span<const Scale::Block> blocks, size_t at);
  bool IsGainedAfter(std::span<const Scale::Block> blocks, size_t at);

  const Series& series_;
  std::map<const Scale::Block*, Calls> calls_;
};

}  // namespace stitch
