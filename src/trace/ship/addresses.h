// A collector tells its machine's addresses, so that while it is late the cluster knows which
// clients may be its processes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <vector>

namespace stitch {

// Those that are not local.
struct Addresses {
  // `traced` has some processes that stand for those of a collector. With none, it traces all.
  static Addresses Find(const std::filesystem::path& proc, const std::vector<int>& traced = {});

  std::set<uint32_t> own;  // The AddressHash of each in the first process's network namespace.
  // That of each in any other that is traced. They may have been calling before the collector
  // began.
  std::set<uint32_t> containers;
  // The NetworkHash of each in any other, since containers come and go.
  std::set<uint32_t> networks;
};

}  // namespace stitch
