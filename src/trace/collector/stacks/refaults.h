#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <filesystem>

#include "base/core/time.h"

namespace stitch {

// The kernel does not mark a page that it reads back after evicting it, but it counts them.
class Refaults {
 public:
  // `root` has `proc` and `sys`.
  explicit Refaults(std::filesystem::path root = "/") : root_(std::move(root)) {}

  // Whether most of the pages that this machine has read from disk lately were such, and some of
  // them were of the process's own cgroup, and must have been read by the process itself.
  bool Prevail(uint32_t pid, Nanos now);

 private:
  struct Counts {
    Nanos looked = 0;
    uint64_t refaulted = 0;
    uint64_t read = 0;
    bool prevail = false;
    double fresh = 0;  // Pages that were read for the first time, in each nanosecond.
  };

  // False if there is no such file.
  static bool Update(Counts& counts, const std::filesystem::path& file, Nanos now);
  void UpdateOwn(Counts& own, uint32_t pid, Nanos now) const;
  std::filesystem::path CountersOf(uint32_t pid) const;

  std::filesystem::path root_;
  Counts machine_;
  absl::flat_hash_map<uint32_t, Counts> processes_;
};

}  // namespace stitch
