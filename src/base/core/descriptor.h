#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <string_view>
#include <utility>

#include "base/core/error.h"

namespace stitch {

// Passes on the result of a system call, or throws "cannot `action`: reason" if it is negative.
template <typename Result>
Result Must(Result result, std::string_view action) {
  if (result < 0) throw Error("cannot {}: {}", action, std::strerror(errno));
  return result;
}

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  Descriptor(int fd, std::string_view action) : fd_(Must(fd, action)) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor() {
    if (fd_ >= 0) close(fd_);
  }

  int get() const { return fd_; }

 private:
  int fd_ = -1;
};

}  // namespace stitch
