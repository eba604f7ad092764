// The table of calls, summed by tier: who calls whom, how often, and how that went.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "analysis/detect/front.h"
#include "query/answers/results.h"

namespace stitch {

// Stands for the names that a bounded table has dropped.
inline constexpr std::string_view kOthers = "(other)";

// Of the histograms that Prometheus gets.
inline constexpr std::array kBucketBounds = {
    kMillisecond,      5 * kMillisecond,    10 * kMillisecond,  25 * kMillisecond,
    50 * kMillisecond, 100 * kMillisecond,  250 * kMillisecond, 500 * kMillisecond,
    kSecond,           2500 * kMillisecond, 10 * kSecond};

struct ServiceEdge {
  std::string callee;  // A tier, or else an address.
  std::string caller;  // Empty from outside.
  std::string operation{};
  bool traced = true;

  auto operator<=>(const ServiceEdge&) const = default;
};

struct ServiceSums {
  ServiceSums& operator+=(const ServiceSums& other);

  uint64_t calls = 0;
  uint64_t failed = 0;
  uint64_t dropped = 0;  // Of those, with no reply.
  uint64_t refused = 0;
  uint64_t unseen = 0;
  Nanos ns = 0;
  Histogram latencies;
  Nanos longest = -1;
  Example slowest;
  Example slowest_failed;
};

using ServiceTable = std::map<ServiceEdge, ServiceSums>;

struct Services {
  ServiceTable table;
  bool lacks_times = false;            // Some calls were counted by a release that kept none.
  bool lacks_operations = false;       // Some calls count under no operation, though they had one.
  std::set<std::string> perhaps_late;  // Addresses that may be untraced, or a late host's.
};

// Of requests of every origin, or with a `front` of those from outside that entered there.
Services ServicesIn(Results& results, const Extent& extent, WindowRange range,
                    const Tiers& front = {});

}  // namespace stitch
