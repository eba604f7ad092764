#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

namespace stitch {

// Reads one version of a file without keeping it open, which would keep its volume from being
// unmounted once its program has ended.
class ClosedFile {
 public:
  // Where it may be found at present.
  using Paths = std::function<std::vector<std::filesystem::path>()>;

  ClosedFile() = default;
  ClosedFile(int fd, std::filesystem::path path);

  // Returns how many bytes it read: none if no path leads to that version. With no `paths`, it
  // tries the first one again.
  size_t Read(const Paths& paths, uint64_t offset, std::span<char> bytes) const;

 private:
  std::filesystem::path path_;
  uint64_t stamp_ = 0;
};

// It changes when the file is written, and differs between files. 0 if there is none.
uint64_t StampOf(const std::filesystem::path& path);
uint64_t StampOf(const struct stat& file);

}  // namespace stitch
