// A made-up estate and what goes wrong in it, drawn from a seed. Times count from its start.
#pragma once

#include <string>
#include <vector>

#include "analysis/graph/hop.h"

namespace stitch::stories {

inline constexpr Nanos kEpoch = 1'800'000'000 * kSecond;  // The cluster time of a story's start.
inline constexpr Nanos kForever = 100'000 * kSecond;
inline constexpr int kAny = -1;
inline constexpr int kNobody = -1;
inline constexpr size_t kMostFaults = 3;

// [from, to)
struct Span {
  bool Has(Nanos time) const { return from <= time && time < to; }
  Nanos length() const { return std::max<Nanos>(to - from, 0); }
  Span Within(Span other) const { return {std::max(from, other.from), std::min(to, other.to)}; }
  Span Widened(Nanos by) const { return {from - by, to + by}; }
  bool Meets(Span other) const { return Within(other).length() > 0; }

  Nanos from = 0;
  Nanos to = 0;
};

struct Tier {
  std::string name;  // An untraced one's is its address.
  std::vector<std::string> hosts;
  std::vector<Endpoint> addresses;
  bool traced = true;
};

struct Edge {
  int callee = 0;  // An operation.
  int tries = 1;
  Nanos limit = kForever;  // For each try.
  bool needed = true;      // If not, its caller succeeds without it.
  Nanos since = 0;         // A release adds the call at this time.
};

// Calls that are made side by side.
struct Stage {
  enum Rest : uint8_t { kAwaited, kCancelled, kLeft };

  std::vector<Edge> edges;
  Rest rest = kAwaited;  // What becomes of the others when one fails.
};

struct Operation {
  int tier = 0;
  std::string name;
  Nanos work = 0;
  Kind kind = Kind::kCpu;  // Of that work.
  std::vector<Stage> stages;
  double usual_part = 0;  // So many always get `usual_code`.
  Code usual_code = 0;
  int tracker = kNobody;  // The operation to which it reports each of its errors.
};

// The clients of one operation of an entry tier.
struct Demand {
  int operation = 0;
  double rate = 0;
  double swing = 0;  // The part by which the rate rises and falls, twice a minute.
  Nanos step_at = kForever;
  double step = 1;  // From then on the rate is so many times as high.
};

struct Fault {
  enum Sort : uint8_t {
    kSlow,
    kHang,
    kErrors,
    kHangsUp,
    kDead,          // Connections to a callee are refused.
    kRouteRemoved,  // It answers 404, on which its callers fail.
    kLimitCut,      // It gives up on its calls sooner than they ever took.
    kRefusals,
    kOutage,  // An entry tier is down, and is then started again.
    kCutOff,  // An entry tier is out of its clients' reach.
  };

  bool stops() const { return sort >= kOutage; }
  bool restarts() const { return sort == kOutage || sort == kDead; }

  Sort sort = kSlow;
  Span span;
  int tier = 0;
  int host = kAny;
  int operation = kAny;
  double part = 1;  // Of the work there.
  Nanos delay = 0;
  Kind kind = Kind::kSleep;  // Of that delay.
  Code code = 0;
};

struct Story {
  // Whether `operation` is, or leads to, work that the fault may hit.
  bool Reaches(int operation, const Fault& fault) const;
  const Tier& TierOf(int operation) const { return tiers[operations[operation].tier]; }

  uint64_t seed = 0;
  Nanos length = 0;
  bool statuses_seen = true;
  std::vector<Tier> tiers;
  std::vector<Operation> operations;
  std::vector<Demand> demands;
  std::vector<Fault> faults;
};

Story DrawStory(uint64_t seed);

std::string_view NameOf(Fault::Sort sort);
std::string Describe(Span span);
std::string Describe(const Story& story, const Fault& fault);
std::string Describe(const Story& story);

}  // namespace stitch::stories
