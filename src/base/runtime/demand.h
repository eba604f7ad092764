// What a job says of itself, so that it is served in its turn. See docs/design/scheduler.md.
#pragma once

#include <cstdint>

namespace stitch {

// Each has a share of the CPU and the disk, and what one leaves goes to the others.
enum class Rank : uint8_t {
  kFresh,     // Answers about the last few seconds wait for it.
  kQuestion,  // A user waits for it.
  kBacklog,   // Slicing that is far behind the clock, and upkeep.
  kExact,     // Joining windows that no fresh answer waits for.
};

struct Demand {
  // What is done with the bytes.
  enum Kind : uint8_t {
    kDisk,      // They are read or written. Only such a job may wait long for the disk.
    kPass,      // They are copied, encoded or decoded.
    kSlice,     // Batches.
    kLink,      // Pushed skeletons.
    kAssemble,  // The hops of tasks.
    kRead,      // Stored results, for a question.
    kSetAside,  // Batches that may take for ever. They get only CPU that nothing else wants.
  };

  // A short pass runs on the loop, since it takes less time than a busy node's wait for a thread.
  bool IsShort() const { return kind == kPass && bytes <= 1 << 20; }

  Rank rank = Rank::kFresh;
  Kind kind = kPass;
  uint64_t bytes = 0;  // An estimate will do.
  int64_t window = 0;  // Within a rank the oldest goes first, and then the first to be offered.
};

// For a small file, or a change to the folder.
inline constexpr Demand kDiskJob{Rank::kFresh, Demand::kDisk};

}  // namespace stitch
