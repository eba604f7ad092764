#pragma once

#include <vector>

#include "analysis/graph/request.h"
#include "analysis/join/follower.h"
#include "analysis/join/path_walker.h"
#include "analysis/join/tree.h"

namespace stitch::join {

// Turns trees into requests, reusing its memory.
class Blamer {
 public:
  explicit Blamer(BlameRules rules = kPresentRules) : rules_(rules) {}

  // The first step, which does not read `tree.lost`. Throws Error.
  const Request& DecodeHops(const Tree& tree);
  void ForEachWithoutCallee(const auto& visit) const { walker_.ForEachWithoutCallee(visit); }

  // The second. The request is valid until the next one, and as long as the tree's bytes.
  const Request& Blame(const Tree& tree, Window window);

 private:
  void Resize(size_t nodes);
  void AddTrails(const Tree& tree);

  const BlameRules rules_;
  Request request_;
  Follower follower_{request_};
  PathWalker walker_{request_, follower_, rules_};
  std::vector<Node> spare_;
  std::vector<PackedHop::Path> paths_;
};

}  // namespace stitch::join
