#include "trace/collector/runtimes/file_version.h"

#include <sys/stat.h>

#include <string>

#include "base/core/hash.h"

namespace stitch {

std::optional<FileVersion> VersionOf(const Descriptor& opened) {
  struct stat file{};
  if (fstat(opened.get(), &file) != 0) return std::nullopt;
  constexpr off_t kPages = 16;
  uint64_t content = file.st_size;
  for (off_t index = 0; index < kPages; ++index) {
    std::string page(4096, 0);
    if (pread(opened.get(), page.data(), page.size(), file.st_size / kPages * index) < 0)
      return std::nullopt;
    content = HashBytes(page, content);
  }
  return FileVersion{Mix(file.st_dev, file.st_ino), content,
                     Mix(file.st_mtim.tv_sec, file.st_mtim.tv_nsec)};
}

}  // namespace stitch
