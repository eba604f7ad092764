// What a process usually does for a request. It breaks ties between requests that could each have
// caused the same call, and never proves a link.
#pragma once

#include <algorithm>
#include <cstdint>

#include "slice/rhythm.h"

namespace stitch::slice {

// The mean of about the last 32 counts. Giving a call to the wrong request does not change it.
struct RecentMean {
  static constexpr int32_t kOne = 1024;

  void Add(size_t count) {
    samples = std::min(samples + 1, 32);
    mean += (static_cast<int32_t>(std::min<size_t>(count, 1000)) * kOne - mean) / samples;
  }
  size_t Rounded() const { return (mean + kOne / 2) / kOne; }

  int32_t mean = 0;
  int32_t samples = 0;
};

// By how much a call is usually longer than its request.
struct UsualGrowth {
  void Note(int32_t growth) {
    agreement = std::clamp(agreement + (growth == bytes ? 1 : -3), 0, 32);
    if (agreement == 0) bytes = growth;
  }
  bool Fits(int32_t growth) const { return agreement >= 8 && growth == bytes; }
  bool RulesOut(int32_t growth) const { return agreement >= 8 && growth != bytes; }

  int32_t bytes = 0;
  int32_t agreement = 0;
};

struct Habits {
  Rhythm rhythm;
  RecentMean calls;
  RecentMean helper_calls;  // Those made by threads that neither read nor answer requests.
  RecentMean task_calls;    // Those that such a thread makes before it returns a task.
  RecentMean server_calls;  // Those that go to one server.
  UsualGrowth growth;       // Of a request's first call.
  UsualGrowth helper_growth;
};

}  // namespace stitch::slice
