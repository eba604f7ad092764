// A collector tells its machine's addresses, so that while it is late the cluster knows which
// clients may be its processes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>

namespace stitch {

// The AddressHash of each that is not local. None if several network namespaces have some: such a
// machine gets new ones with its containers, so no list can say which it has not.
std::set<uint32_t> HashesOfAddresses(const std::filesystem::path& proc = "/proc");

}  // namespace stitch
