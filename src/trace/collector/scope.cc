#include "trace/collector/scope.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <string>

#include "base/core/descriptor.h"
#include "base/core/time.h"

namespace stitch {
namespace {

// The options of the file system on `device`, such as ",rw,cpu,cpuacct,".
std::string MountOptions(dev_t device) {
  const std::string wanted = fmt::format("{}:{}", major(device), minor(device));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string mount, parent, numbers;
    std::istringstream(line) >> mount >> parent >> numbers;
    if (numbers == wanted) return "," + line.substr(line.rfind(' ') + 1) + ",";
  }
  return "";
}

// Lines of /proc/self/cgroup read "id:controllers:path".
uint32_t V1Hierarchy(const std::filesystem::path& path, dev_t device) {
  const std::string options = MountOptions(device);
  std::ifstream hierarchies("/proc/self/cgroup");
  for (std::string line; std::getline(hierarchies, line);) {
    const size_t from = line.find(':') + 1;
    const std::string controller = line.substr(from, line.find_first_of(":,", from) - from);
    if (options.find("," + controller + ",") != std::string::npos) return std::stoul(line);
  }
  throw Error("cannot tell which cgroup hierarchy {} is in", path.string());
}

}  // namespace

Scope NamespaceScope() { return {.kind = SCOPE_NAMESPACE}; }

Scope ProcessScope(int pid) {
  if (kill(pid, 0) != 0 && errno == ESRCH) throw Error("there is no process {}", pid);
  return {.kind = SCOPE_PROCESS,
          .pid = static_cast<uint32_t>(pid),
          .started = static_cast<uint64_t>(SteadyClock())};
}

Scope CgroupScope(const std::filesystem::path& path) {
  struct stat folder{};
  struct statfs system{};
  const std::string action = fmt::format("read the cgroup {}", path.string());
  Must(stat(path.c_str(), &folder), action);
  Must(statfs(path.c_str(), &system), action);
  const bool v1 = system.f_type == CGROUP_SUPER_MAGIC;
  if (!S_ISDIR(folder.st_mode) || (!v1 && system.f_type != CGROUP2_SUPER_MAGIC)) {
    throw UsageError("{} is not a cgroup: give a folder under /sys/fs/cgroup", path.string());
  }
  return {.kind = SCOPE_CGROUP,
          .cgroup = folder.st_ino,
          .hierarchy = v1 ? V1Hierarchy(path, folder.st_dev) : 0};
}

uint64_t SuccessorCgroup(const Scope& scope, const std::filesystem::path& path) {
  struct stat folder{};
  if (stat(path.c_str(), &folder) != 0 || folder.st_ino == scope.cgroup) return 0;
  try {
    const Scope successor = CgroupScope(path);
    return successor.hierarchy == scope.hierarchy ? successor.cgroup : 0;
  } catch (const Error&) {
    return 0;  // It has gone again.
  }
}

}  // namespace stitch
