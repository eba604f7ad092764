// What a process usually does for a request. It breaks ties between requests that could each have
// caused the same call, and never proves a link.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "analysis/slice/link/rhythm.h"
#include "analysis/slice/pool.h"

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
  static constexpr int32_t kAgreed = 4;

  void Note(int32_t seen) {
    agreement = std::clamp(agreement + (seen == value ? 1 : -3), 0, 32);
    if (agreement == 0) value = seen;
  }
  bool Fits(int32_t seen) const { return agreement >= kAgreed && seen == value; }
  bool RulesOut(int32_t seen) const { return agreement >= kAgreed && seen != value; }
  int Votes(int32_t seen) const { return Fits(seen) - RulesOut(seen); }

  int32_t value = 0;
  int32_t agreement = 0;
};

// A loop's first call for a request, its second, and so on.
struct CallShapes {
  struct Shape {
    Usual server;  // A hash.
    Usual growth;
  };
  Shape& After(size_t calls) { return shapes[std::min(calls, shapes.size() - 1)]; }

  std::array<Shape, 8> shapes;
};

// Hashes of how many calls went to each server, for the last few requests.
struct Outlines {
  static constexpr size_t kKept = 32;

  void Note(uint8_t outline) { last[noted++ % kKept] = outline; }
  // Whether it is a rare one, or rare ones are so many that the others may be chance.
  bool Doubts(uint8_t outline) const {
    const auto seen = std::span(last).first(std::min<size_t>(noted, kKept));
    const auto rare = [&](uint8_t one) {
      return std::ranges::count(seen, one) * 8 < std::ssize(seen);
    };
    return rare(outline) || std::ranges::count_if(seen, rare) * 4 > std::ssize(seen);
  }

  std::array<uint8_t, kKept> last{};
  uint32_t noted = 0;
};

struct Habits {
  Rhythm rhythm;
  RecentMean calls;
  RecentMean helper_calls;  // Those made by threads that neither read nor answer requests.
  RecentMean task_calls;    // Those that such a thread makes before it returns a task.
  RecentMean server_calls;  // Those that go to one server.
  Usual growth;             // By how much a request's first call is longer than the request.
  Usual helper_growth;
  CallShapes shapes;

  Usual count;       // Of the calls that a request has made by its reply.
  Usual turn_calls;  // Those of a pool's worker that was woken for it.
  Nanos bare = 0;  // When a request was last answered with no call, and not straight after another.
  Outlines outlines;  // Of the requests whose calls were assigned together.
};

}  // namespace stitch::slice
