#pragma once

#include <cstddef>
#include <cstdint>

namespace stitch::trials {

class Rig;

// Follows the advice of a stitcher's log, and starts it with twice the --disk. It does so only if
// that stitcher's files show a checkpoint that is too large for its share. So any other shortage
// still fails the trial.
class DiskOperator {
 public:
  explicit DiskOperator(Rig& rig);

 private:
  void Look();

  Rig& rig_;
  const uint64_t first_disk_;
  size_t read_ = 0;  // Of the log.
};

}  // namespace stitch::trials
