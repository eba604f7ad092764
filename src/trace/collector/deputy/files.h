// The files of traced programs, and what /proc says of them. The collector may open none itself, so
// each of these asks a clerk, which takes up to 0.1 ms. If one fails, errno says why.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/core/descriptor.h"

namespace stitch {

// For reading. Only a plain file, and of those only what MayHandOver in clerk.h allows: for any
// other, errno is ENOEXEC.
std::optional<Descriptor> OpenTraced(const std::filesystem::path& path);
// Throws Error instead.
Descriptor MustOpenTraced(const std::filesystem::path& path);
// As OpenTraced, for a file that will be held, which then does not keep its volume busy. It takes
// about a millisecond. `path` is a process's `exe`.
std::optional<Descriptor> OpenTracedAside(const std::filesystem::path& path);

// Up to `most` bytes from the start of such a file. Empty if it cannot be read.
std::string TextOfTraced(const std::filesystem::path& path, size_t most);
// The same for a process's `cmdline`, `io`, `stat`, `status` or `syscall`.
std::string TextInProc(const std::filesystem::path& path);

// Up to 4 KiB of such a file, which we never hold, so that its server's death cannot stop us.
struct TracedPart {
  struct stat file{};  // All zero if it cannot be read.
  std::string bytes;
};
TracedPart PartOfTraced(const std::filesystem::path& path, uint64_t offset);

// All zero if it fails.
struct stat StatTraced(const std::filesystem::path& path);
// Empty if it fails.
std::filesystem::path ReadTracedLink(const std::filesystem::path& path);

struct TracedEntry {
  std::filesystem::path path;
  bool is_folder = false;  // And no link to one.
};
// In the kernel's order, until there are `enough` or more.
std::vector<TracedEntry> ListTraced(const std::filesystem::path& folder, size_t enough = 1 << 18);
// All but the folders, at any depth. Each entry takes one from `left`, and at 0 it stops.
std::vector<std::filesystem::path> FilesBelow(const std::filesystem::path& folder, size_t& left);

}  // namespace stitch
