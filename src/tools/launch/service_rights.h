#pragma once

#include <string_view>
#include <vector>

namespace stitch {

struct Capability {
  int number;
  std::string_view name;
};

// Those of the collector's capabilities that systemd does not give to stitch-collect.service.
// Empty on a machine without that service.
std::vector<Capability> WithheldFromService();

}  // namespace stitch
