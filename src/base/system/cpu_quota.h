#pragma once

#include <filesystem>

namespace stitch {

// The cores that this process may keep busy at present, given its affinity and the quotas of its
// cgroup and of those above. Tests give another `root` of the file system.
double AllowedCores(const std::filesystem::path& root = "/");

}  // namespace stitch
