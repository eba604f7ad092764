// The critical path may come to pass through a callee that is no slower. The table of calls tells,
// since it times those off the path too.
#pragma once

#include <vector>

#include "analysis/explain/narrow.h"

namespace stitch {

// Takes out of `rise` the usual time of calls that ran beside others in the baseline. Where they
// are now made in a row, that time is their caller's, and is returned as a cause.
std::vector<Cause> TakeUsualBranches(const Profile& range, const Profile& baseline,
                                     const Typical& typical, double percentile, Amounts& rise);

// Whether the calls that a tier served took as long as before, on average and at their slowest.
bool IsAsFast(std::string_view tier, const Profile& range, const Profile& baseline);

}  // namespace stitch
