// A pool whose connections have leaked shows in no wait: nothing ends those. It shows in the calls
// that are no longer made.
#pragma once

#include <optional>

#include "analysis/explain/failures.h"
#include "analysis/explain/profile.h"

namespace stitch {

struct CeasedCalls {
  std::string_view callee;  // A tier, or else an address.
  Window last = 0;
  // If it still serves calls that no request waits for, and far more slowly: the medians.
  Nanos takes = 0;
  Nanos took = 0;
};

// For a wait that nothing was seen to end. The periods must have all traffic.
std::optional<CeasedCalls> FindCeasedCalls(const Owner& wait, const Period& range,
                                           const Period& baseline);

// A client that tries again in the background makes its calls for no request. So if the tier's
// failing hops lack their usual call, and its callee now fails most such calls, that is the
// culprit. The `stray` profiles are of those calls.
std::optional<Culprit> FindFailingCallee(std::string_view tier, const Profile& now,
                                         const Profile& before, const Profile& stray_now,
                                         const Profile& stray_before);

}  // namespace stitch
