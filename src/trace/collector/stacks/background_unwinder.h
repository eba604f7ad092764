#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "trace/collector/stacks/errands.h"
#include "trace/collector/stacks/unwinder.h"

namespace stitch {

// An Unwinder for a thread that must not wait for files. A stack that needs one goes without
// names, and a thread of this class reads the file for those that follow.
class BackgroundUnwinder {
 public:
  using Frames = std::optional<std::vector<StackFrame>>;

  // `readers` may be null, and otherwise outlives this. The threads start now, since a traced
  // command may later take all that its cgroup allows.
  explicit BackgroundUnwinder(Readers* readers);

  void Add(const StackCopy& stack);

  // For each stack that was added since the last call. Those that need a runtime's memory are
  // unwound now, by another thread, for which this waits only briefly.
  std::vector<Frames> Take();

 private:
  // A copy that owns its bytes.
  struct Kept {
    explicit Kept(const StackCopy& given);
    Kept(Kept&&) = default;
    Kept& operator=(Kept&&) = default;

    bool CopySleeper();

    std::vector<uint8_t> bytes, outer_bytes;
    std::vector<uint64_t> trail;
    StackCopy stack;
  };
  struct PutOff {
    size_t index;
    Kept kept;
    Frames frames;
  };

  void Want(Kept stack);
  void UnwindPutOff(std::vector<PutOff>& stacks);
  void Work(const std::stop_token& stop);

  std::vector<Frames> unwound_;
  std::vector<PutOff> put_off_;
  std::mutex unwinding_;
  Unwinder unwinder_;  // Guarded by unwinding_.
  std::mutex asking_;
  std::condition_variable_any asked_;
  std::deque<Kept> wanted_;               // Guarded by asking_.
  absl::flat_hash_map<Id, int> unnamed_;  // Samples, by process. Guarded by asking_.
  std::optional<Kept> overdue_;           // Guarded by asking_.
  std::jthread worker_;
  Errands errands_;
};

}  // namespace stitch
