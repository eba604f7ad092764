#include "trace/collector/stacks/closed_file.h"

#include <sys/stat.h>

#include "base/core/hash.h"
#include "trace/collector/deputy/files.h"

namespace stitch {
namespace {

uint64_t Stamp(const struct stat& file) {
  return Mix(Mix(file.st_ino, file.st_mtim.tv_sec), Mix(file.st_mtim.tv_nsec, file.st_size));
}

uint64_t Stamp(int fd) {
  struct stat status{};
  return fstat(fd, &status) == 0 ? Stamp(status) : 0;
}

}  // namespace

ClosedFile::ClosedFile(int fd, std::filesystem::path path)
    : path_(std::move(path)), stamp_(Stamp(fd)) {}

size_t ClosedFile::Read(const Paths& paths, uint64_t offset, std::span<char> bytes) const {
  for (const std::filesystem::path& path : paths ? paths() : std::vector{path_}) {
    const TracedPart part = PartOfTraced(path, offset);
    if (StampOf(part.file) == stamp_) return part.bytes.copy(bytes.data(), bytes.size());
  }
  return 0;
}

uint64_t StampOf(const std::filesystem::path& path) { return StampOf(StatTraced(path)); }

uint64_t StampOf(const struct stat& file) { return file.st_ino != 0 ? Stamp(file) : 0; }

}  // namespace stitch
