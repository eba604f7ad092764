// Why a percentile rose. docs/why.md describes the method.
#pragma once

#include <vector>

#include "analysis/explain/narrow.h"
#include "analysis/explain/noise.h"

namespace stitch {

struct Period {
  WindowRange windows;
  Profile profile;
};

struct Verdict {
  struct Side {
    uint64_t requests = 0;
    uint64_t incomplete = 0;
    Nanos latency = 0;  // The percentile.
  };

  Side range;
  Side baseline;
  // For a hang, the longest wait so far stands for the range's percentile if that is larger.
  Nanos rise = 0;
  RiseTest test;
  double coverage = 0;        // The part of the time around the percentile that is not `unknown`.
  std::vector<Cause> causes;  // Largest first. Names are views into the periods' summaries.
};

// `searched`: see TestRise.
Verdict Explain(const Period& range, const Period& baseline, double percentile, bool searched);

// Whether the verdict on a peak may be no more than a busy moment of the machine, which any calm
// system has now and then.
bool IsBlip(const Verdict& verdict, WindowRange peak);

}  // namespace stitch
