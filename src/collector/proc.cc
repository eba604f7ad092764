#include "collector/proc.h"

#include <sys/syscall.h>

#include <fstream>
#include <string>

#include "base/descriptor.h"

namespace stitch {

std::filesystem::path ProcFolder(uint32_t pid) {
  std::string number = "0";
  if (const int fd = syscall(SYS_pidfd_open, pid, 0); fd >= 0) {
    const Descriptor process(fd, "");
    std::ifstream info(fmt::format("/proc/self/fdinfo/{}", fd));
    for (std::string word; info >> word;) {
      if (word == "Pid:") info >> number;
    }
  }
  return "/proc/" + number;
}

}  // namespace stitch
