// A collector tells its machine's addresses, so that while it is late the cluster knows which
// clients may be its processes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>

namespace stitch {

// Those that are not local.
struct Addresses {
  static Addresses Find(const std::filesystem::path& proc = "/proc");

  std::set<uint32_t> own;  // The AddressHash of each in the first process's network namespace.
  // The NetworkHash of each in any other. Containers come and go, so no list of theirs would last.
  std::set<uint32_t> networks;
};

}  // namespace stitch
