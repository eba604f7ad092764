#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "base/core/descriptor.h"

namespace stitch {

// A program or library as it is now. `cp` keeps a file's inode and changes the rest.
struct FileVersion {
  uint64_t inode = 0;    // A hash of its number and device.
  uint64_t content = 0;  // A hash of its size and some pages. The first has the build ids.
  uint64_t written = 0;  // A hash of the time, which `touch` changes too.

  auto operator<=>(const FileVersion&) const = default;
};

// Nothing if it cannot be read.
std::optional<FileVersion> VersionOf(const Descriptor& opened);

}  // namespace stitch
