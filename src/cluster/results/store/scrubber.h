#pragma once

#include "cluster/results/context.h"

namespace stitch::results {

// Reads a node's final results round and round. Reading is what finds damage, which then shows in
// surveys as a missing copy. The first pass is quick, since anything may have happened to a disk
// while its node was down.
class Scrubber {
 public:
  explicit Scrubber(Context& context) : context_(context) {}

  void Start();
  // All that the disk had at the start has been read once.
  bool verified() const { return verified_; }

 private:
  void Continue();
  // Returns false at the end of a pass.
  bool ReadSome(const Catalogs& catalogs, size_t bytes);

  Context& context_;
  bool verified_ = false;
  Window pass_end_ = 0;  // So that series which grow do not keep a pass from ending.
  Series series_;
  Window window_ = 0;
};

}  // namespace stitch::results
