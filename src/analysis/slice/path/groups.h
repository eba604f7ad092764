// Groups of holders. In a convoy each request waits behind hundreds of threads, each for a moment.
// Naming them all would make the work on a lock grow with the square of its waiters.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>
#include <vector>

#include "analysis/slice/host.h"
#include "analysis/slice/path/share.h"

namespace stitch::slice {

// A thread keeps its name if it has more than one part in so many of the held time of one kind of
// wait, or of one lock. So does a group.
inline constexpr Nanos kNamedPart = 32;

// Between two waits for calls, adds each share to the first that is like it.
void SumAlike(std::vector<Detail>& waits, std::vector<Share>& shares);

// The groups of one path. They have ids beyond those of any stream's threads.
class Groups {
 public:
  // The group with no name.
  static constexpr Id kAnyThreads = 4'050'000'000;

  struct Group {
    Actor actor;  // It has no tid and no task.
    Listing listing;
    bool is_process = false;  // It has all of a process's light threads, under one's name.
  };

  void Clear() {
    if (!empty()) ids_.clear();
    groups_.resize(1);
  }
  bool empty() const { return groups_.size() == 1; }
  // Null if the id is no group's.
  Group* Find(Id id) {
    return id - kAnyThreads < groups_.size() ? &groups_[id - kAnyThreads] : nullptr;
  }
  // The group of those that are named as the thread is.
  Id Of(const ThreadInfo& thread);

  // If the path has many holders, puts the light ones in groups, and sums what is then alike.
  // Kinds, locks, leads, reasons and stacks stay as they are.
  void Fold(Host& host, std::vector<Detail>& waits, std::vector<Share>& shares);

 private:
  Id Add(const Group& group);
  // The next larger group than a thread or group that is light in the wait.
  Id Widen(Host& host, Id light, const Owner& wait);
  // Returns whether any was light.
  bool WidenLight(Host& host, std::vector<Detail>& waits, std::vector<Share>& shares);

  std::vector<Group> groups_ = {{}};
  absl::flat_hash_map<std::tuple<std::string_view, std::string_view, uint32_t, bool>, Id> ids_;
};

}  // namespace stitch::slice
