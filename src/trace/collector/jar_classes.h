#pragma once

#include <zlib.h>

#include <functional>
#include <string>
#include <string_view>

namespace stitch {

// Unpacks a Java archive's classes as its bytes come, and passes over its settings and data. It
// goes by the heads of the entries and not by the directory, so it also reads the archives that
// frameworks nest in one. Any bytes are safe to give it.
class JarClasses {
 public:
  // Returns whether to go on.
  using Taker = std::function<bool(std::string_view code)>;

  JarClasses();
  JarClasses(const JarClasses&) = delete;
  JarClasses& operator=(const JarClasses&) = delete;
  ~JarClasses();

  void Take(std::string_view bytes, const Taker& take);

 private:
  // Each takes off what it has read, and returns false if it needs more bytes.
  bool FindClass(std::string_view& rest);
  bool Inflate(std::string_view& rest, const Taker& take);

  z_stream stream_{};
  std::string waiting_;
  bool inflating_ = false;
  size_t stored_ = 0;  // Bytes to come of a class that is not packed.
};

}  // namespace stitch
