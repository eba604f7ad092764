#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace stitch {

// Replaces this process. Returns only on failure, with errno set.
void Execute(const std::vector<std::string>& command);

// A process that ends with this object, or with the thread that made it.
class Child {
 public:
  // Its output is added to `log`. Throws Error.
  Child(const std::vector<std::string>& command, std::filesystem::path log);
  Child(const Child&) = delete;
  // Stops it, and kills it if that takes more than a few seconds.
  ~Child();

  // Asks it to stop, without waiting.
  void Stop();
  bool Running();
  pid_t pid() const { return pid_; }
  const std::filesystem::path& log() const { return log_; }
  std::string LastLogLine() const;

 private:
  const std::filesystem::path log_;
  pid_t pid_ = 0;
  bool reaped_ = false;
  bool stopping_ = false;
};

}  // namespace stitch
