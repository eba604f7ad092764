#include "base/heap/cgroup.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace stitch {
namespace {

namespace fs = std::filesystem;

std::string Read(const fs::path& path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

bool Write(const fs::path& path, const auto& value) {
  return (std::ofstream(path) << value << std::flush).good();
}

}  // namespace

bool LimitOwnCgroup(uint64_t bytes) {
  // With the second version of cgroups alone, that is one line.
  const std::string line = Read("/proc/self/cgroup");
  if (!line.starts_with("0::/")) return false;
  const fs::path own = "/sys/fs/cgroup" + line.substr(3, line.find('\n') - 3);
  const fs::path below = own / "stitcher";
  struct stat folder{};
  // Root owns those that were delegated to nobody.
  if (stat(own.c_str(), &folder) != 0 || folder.st_uid != geteuid() || folder.st_uid == 0 ||
      Read(own / "cgroup.procs") != std::to_string(getpid()) + "\n" ||
      Read(own / "cgroup.controllers").find("memory") == std::string::npos)
    return false;
  // What it has touched so far stays on the account of the cgroup that it leaves.
  uint64_t mapped = 0, resident = 0, shared = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> shared;
  bytes -= std::min(bytes / 4, (resident - shared) * getpagesize());
  mkdir(below.c_str(), 0755);
  return Write(below / "cgroup.procs", 0) && Write(own / "cgroup.subtree_control", "+memory") &&
         Write(below / "memory.high", bytes);
}

}  // namespace stitch
