#include "trace/collector/deputy/mounts.h"

#include <fcntl.h>
#include <linux/mount.h>
#include <sched.h>
#include <sys/syscall.h>

#include <thread>

namespace stitch::deputy {

// The kernel copies only a mount of the caller's namespace, so a thread goes there.
std::optional<Descriptor> OnOwnMount(int file, const std::filesystem::path& process) try {
  int copy = -1;
  const auto make = [&] {
    copy = static_cast<int>(
        syscall(SYS_open_tree, file, "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  };
  make();
  if (copy < 0 && errno == EINVAL) {
    const Descriptor mounts(open((process / "ns/mnt").c_str(), O_RDONLY | O_CLOEXEC), "find it");
    std::thread([&] {
      if (unshare(CLONE_FS) == 0 && setns(mounts.get(), CLONE_NEWNS) == 0) make();
    }).join();
  }
  return Descriptor(copy, "copy its mount");
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace stitch::deputy
