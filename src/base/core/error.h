#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace stitch {

// A failure that a user can act on: bad input, a full disk, a refused request.
class Error : public std::runtime_error {
 public:
  template <typename... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// A wrong flag or parameter. The command line exits with 2, and HTTP answers 400.
class UsageError : public Error {
 public:
  using Error::Error;
};

[[noreturn]] void BrokenInvariant(const char* file, int line, const char* condition);

}  // namespace stitch

// Ends the process. For our own mistakes only: no input may be able to make it fire.
#define STITCH_CHECK(condition) \
  ((condition) ? void() : ::stitch::BrokenInvariant(__FILE__, __LINE__, #condition))
