#pragma once

#include <string_view>

#include "base/core/descriptor.h"

namespace stitch {

// The bytes of a file that somebody else may write or cut short at any time, as `cp` does to the
// file that it replaces. What is gone reads as zeros, where a plain mapping would raise SIGBUS.
class MappedFile {
 public:
  // Throws Error.
  explicit MappedFile(const Descriptor& file);
  MappedFile(const MappedFile&) = delete;
  ~MappedFile();

  std::string_view bytes() const { return bytes_; }

 private:
  std::string_view bytes_;
};

}  // namespace stitch
