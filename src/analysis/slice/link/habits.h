// What a process usually does for a request. It breaks ties between requests that could each have
// caused the same call, and never proves a link.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "analysis/slice/pool.h"
#include "trace/event/event.h"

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

// A value that is nearly always the same, if there is one.
struct Usual {
  static constexpr int32_t kAgreed = 4, kMostly = 12;

  void Note(int32_t seen) {
    agreement = std::clamp(agreement + (seen == value ? 1 : -3), 0, 32);
    if (agreement == 0) value = seen;
  }
  bool Fits(int32_t seen) const { return agreement >= kAgreed && seen == value; }
  bool MostlyIs(int32_t seen) const { return agreement > kMostly && seen == value; }
  bool RulesOut(int32_t seen) const { return agreement >= kAgreed && seen != value; }

  int32_t value = 0;
  int32_t agreement = 0;
};

// The highest count of late.
struct Peak {
  Nanos time = 0;
  uint32_t count = 0;
};

// Servers that have been called, as two bits each. So it may err, but only by having too many.
struct ServerSet {
  static uint64_t BitsOf(const Endpoint& server) {
    const auto [high, low] = std::bit_cast<std::array<uint64_t, 2>>(server.address);
    const uint64_t hash = Mix(high + server.port, low);
    return uint64_t{1} << hash % 64 | uint64_t{1} << hash / 64 % 64;
  }
  void Add(const Endpoint& server) { bits |= BitsOf(server); }
  bool MayHave(const Endpoint& server) const { return (BitsOf(server) & ~bits) == 0; }

  uint64_t bits = 0;
};

struct Habits {
  RecentMean calls;
  RecentMean helper_calls;  // Those made by threads that neither read nor answer requests.
  RecentMean task_calls;    // Those that such a thread makes before it returns a task.
  RecentMean server_calls;  // Those that go to one server.
  Usual growth;             // By how much a request's first call is longer than the request.
  Usual helper_growth;

  Usual count;       // Of a request's calls, where guesses have a part in that.
  Usual ends;        // Whether a stream's reply ends by itself, and is no feed.
  Usual turn_calls;  // Those of a pool's worker that was woken for it.
  Usual side_calls;  // The same, if it did not report back.
  Peak most_calls;
  ServerSet servers;
};

}  // namespace stitch::slice
