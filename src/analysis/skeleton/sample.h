// Chooses the requests that a preview assembles: docs/design/join.md.
//
// Hops of one kind and of about one latency are a class. A request is the likelier to be chosen the
// rarer its rarest hop's class. So the slowest, the failed and those with a rare call are all there
// while they are few, and a twentieth of the rest.
#pragma once

#include <span>
#include <vector>

#include "analysis/graph/request.h"
#include "analysis/skeleton/traits.h"

namespace stitch::linking {

struct Sampling {
  size_t whole = 500;  // A window with no more requests is assembled whole.
  Window from = 0;     // So are earlier windows, which lets the lab compare the two in one answer.
};

struct Candidate {
  Traits root;
  Origin origin = Origin::kOutside;
  uint64_t lot = 0;  // A hash of its name.
};
struct Callee {
  Traits traits;
  uint32_t request = 0;  // Its place among the candidates.
};

struct Chosen {
  uint32_t request = 0;
  // The latencies of those that it stands for. They have its origin, kind and band of latency.
  std::vector<Nanos> alike;
};

// In the order of the candidates, each of which is chosen or stood for once. It aims at an eighth
// of them at most, or at `whole` if that is more.
std::vector<Chosen> ChooseSample(std::span<const Candidate> candidates,
                                 std::span<const Callee> callees, size_t whole);

}  // namespace stitch::linking
