#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace stitch {

// The name of the lock at one address: its variable, or "in" and a function that waits for it.
// Nothing tells when a lock is freed and another takes its place, but for the new callers. So a
// function names it only for as long as it goes on waiting.
class LockNamer {
 public:
  // `caller` stands for a place in the code. Returns whether that still needs a description.
  bool NoteWait(uint32_t caller, uint32_t epoch);
  void Describe(uint32_t caller, std::string text);

  // Empty while it has none.
  std::string text() const;

 private:
  struct Caller {
    uint32_t id = 0;
    std::string text;
  };

  std::string variable_;
  std::vector<Caller> callers_;  // In the order of their first waits.
  size_t current_ = 0;
  uint32_t last_caller_ = 0;
  uint32_t last_epoch_ = 0;
};

}  // namespace stitch
