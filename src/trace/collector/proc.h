#pragma once

#include <cstdint>
#include <filesystem>

namespace stitch {

// The folder in /proc of a live thread of a process of our PID namespace, even if /proc shows an
// outer one. Its files do not exist if the process is gone.
std::filesystem::path ProcFolder(uint32_t pid);

}  // namespace stitch
