#include "trace/collector/proc.h"

#include <sys/syscall.h>

#include <fstream>
#include <string>

#include "base/core/descriptor.h"

namespace stitch {

namespace fs = std::filesystem;

fs::path ProcFolder(uint32_t pid) {
  std::string number = "0";
  if (const int fd = syscall(SYS_pidfd_open, pid, 0); fd >= 0) {
    const Descriptor process(fd, "");
    std::ifstream info(fmt::format("/proc/self/fdinfo/{}", fd));
    for (std::string word; info >> word;) {
      if (word == "Pid:") info >> number;
    }
  }
  fs::path process = "/proc/" + number;
  // The process's own folder is that of its first thread, which may have ended before the others.
  std::error_code gone;
  for (fs::directory_iterator thread(process / "task", gone), end; thread != end;
       thread.increment(gone)) {
    if (fs::exists(thread->path() / "root", gone)) return thread->path();
  }
  return process;
}

}  // namespace stitch
