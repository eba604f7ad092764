// The function of a cause: the one whose sampled time rose, not the one that was always dear.
#pragma once

#include <string_view>
#include <vector>

#include "analysis/explain/profile.h"

namespace stitch {

// Mean sampled time in each of the range's requests, and in as many like ones of the baseline.
struct StackTime {
  std::string_view stack;
  double range = 0;
  double baseline = 0;
};

struct Located {
  std::string_view function;      // Empty unless the samples are clear.
  std::string_view library;       // With no `function`, one of a library, runtime or the kernel.
  std::string_view stack;         // The one with that function that rose most.
  std::vector<StackTime> stacks;  // The heaviest, of all that were sampled.
  double part = 1;                // Of the cause's time.
  std::string_view entry{};       // The library's function in which `function` spent that time.
};

// The requests whose samples count: some bands of the range.
struct Bands {
  int first = 0;
  int last = BandOf(INT64_MAX);

  bool operator==(const Bands&) const = default;
};

// Where the threads of `cause` were, or with `of_holder` those that they waited for. The first of
// the `tries` that has enough samples decides, and then all requests do. There is one answer, or
// one for each function that has a large part, the largest first.
std::vector<Located> Locate(const Owner& cause, bool of_holder, const Period& range,
                            const Period& baseline, std::vector<Bands> tries);

// The function that has most of an endpoint's samples in a tier, of those that show any.
Located SeenIn(const Profile::Endpoint& endpoint, std::string_view tier);

// With no baseline: the heaviest stacks of a cause that takes `ns` of each request in `bands`.
// Those of all requests have more samples, and are used if the cause takes about as long in them.
std::vector<StackTime> StacksOf(const Owner& cause, bool of_holder, const Period& period,
                                Bands bands, double ns);

}  // namespace stitch
