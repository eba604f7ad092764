// A request that hangs is a slow request of its own entry tier that has not finished yet.
#pragma once

#include <set>
#include <vector>

#include "analysis/explain/culprit_counts.h"
#include "analysis/explain/profile.h"

namespace stitch {

struct Hang {
  // Requests that only idle, for an endpoint of which none has ever ended. They may be long polls.
  struct Untold {
    std::string_view endpoint;
    uint64_t requests = 0;
    Nanos longest = 0;
  };

  uint64_t requests = 0;
  Nanos longest = 0;
  Nanos mean_age = 0;
  Nanos of_the_finished = 0;  // The range's percentile without them. Explain sets it.
  // Waits that name nothing, such as those for a pooled connection, and where the calls lead that
  // have hung ahead of them: the back of a queue and its front. No edge joins the two.
  std::set<Place> back;
  std::map<Owner, double> front;  // In parts of the whole.
  std::optional<Untold> untold;
  std::optional<Untold> stream;  // The oldest of Profile::streams that is new. It is not counted.
  std::optional<CulpritKey> culprit;  // Of most of their time, or of the front.
};

// HangStarts and AddHungRequests take only the hangs that pass through the period's `through`.

struct HangStart {
  Traffic traffic;
  Window start = 0;
};

// The tiers at which requests hang at the period's end, and since when, and then the endpoints: the
// most numerous first. Those in unlike waits may have begun at different times.
std::vector<HangStart> HangStarts(const Period& period);

// Where the chains of the jobs that are open at the period's end lead, and how many jobs each has.
std::map<Owner, double> WhatHoldsJobs(const Period& period, std::string_view tier,
                                      std::string_view queue);

// The waits at the range's end, but for sorts that the baseline had too, such as long polls.
std::vector<OpenWait> NewWaits(const Period& baseline, const Period& range);

// Nothing if it has all already.
std::optional<Period> WithAllTraffic(const Period& period);

// The tiers that were asked for the operation: by `caller`, or by any if that is empty.
std::set<std::string_view> CalleesFor(const Profile& profile, std::string_view caller,
                                      std::string_view operation);

// Adds to the range the requests of `traffic` that hang at its end, beyond those that the baseline
// had. Each is blamed on the wait that its chain of open hops ends in, as are those that gave up.
Hang AddHungRequests(const Traffic& traffic, const Period& baseline, Period& range);

}  // namespace stitch
