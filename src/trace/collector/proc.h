#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace stitch {

// The folder in /proc of a live thread of a process of our PID namespace, even if /proc shows an
// outer one. Its files do not exist if the process is gone.
std::filesystem::path ProcFolder(uint32_t pid);

// The folder of its parent.
std::filesystem::path ParentFolder(const std::filesystem::path& folder);

// What the paths in that folder's `maps` and `exe` start from. The process's own root may be a
// chroot below it.
std::filesystem::path MountRootOf(const std::filesystem::path& folder);

// A range of code in that folder's `maps`.
struct Mapping {
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t file_offset = 0;
  std::string inode;      // With its device.
  std::string path;       // As the process sees it. Empty for code that it compiled itself.
  bool replaced = false;  // That path no longer leads to it, as after a package's update.
};
std::vector<Mapping> MappedCode(const std::filesystem::path& folder);

// How much of that is outside the program itself, or 0 if the process is gone.
uint64_t LibraryKib(const std::filesystem::path& folder);

// The link to what is mapped there. To follow it takes CAP_CHECKPOINT_RESTORE.
std::filesystem::path LinkOf(const std::filesystem::path& folder, const Mapping& mapping);
// By which we can open the mapped file, though the process be in a container.
std::filesystem::path FileOf(const std::filesystem::path& folder, const Mapping& mapping);

std::vector<std::filesystem::path> AllProcessFolders();

// False once it has ended, even if its parent has yet to hear of that.
bool IsRunning(uint32_t pid);

// How much the process has used, or nothing if it is gone.
std::optional<Nanos> CpuTimeOf(uint32_t pid);

// It still runs the program that forked it.
bool IsOnlyForked(uint32_t pid);

// When it was forked, by SteadyClock and to within a tick.
Nanos BirthOf(uint32_t pid);

// The process that started the program which the one of that folder runs: itself, or the last that
// it descends from by forks alone.
struct Founder {
  uint32_t pid = 0;  // As /proc numbers it.
  Nanos uptime = 0;  // At its birth, rounded down to a tick.
};
Founder FounderOf(const std::filesystem::path& folder);

// Who owns the files that it makes.
uint32_t FileUserOf(const std::filesystem::path& folder);

// The oldest of its threads but the first, or 0.
uint32_t SecondThreadOf(uint32_t pid);

}  // namespace stitch
