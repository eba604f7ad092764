#include "query/answers/service_sums.h"

#include <fmt/core.h>

#include <numeric>
#include <set>

#include "analysis/detect/policy.h"
#include "analysis/detect/timeline.h"
#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

std::string NameOr(std::string_view name) { return std::string(name.empty() ? kOthers : name); }

std::string CallerOf(Origin origin) {
  return origin == Origin::kOutside
             ? ""
             : fmt::format("({})", kOriginNames[static_cast<size_t>(origin)]);
}

ServiceEdge EdgeOf(const CallKey& key, Origin origin) {
  const bool served = key.caller.empty() || !key.callee.empty();
  return {NameOr(served ? key.callee : key.peer),
          key.caller.empty() ? CallerOf(origin) : NameOr(LastTier(key.caller)),
          std::string(key.operation), served};
}

bool IsAny(const ServiceEdge&) { return true; }

// A call that is refused has no hop, but others have shown whose address that is.
void NameCallees(const Summary& summary, const auto& is_wanted, ServiceTable& table) {
  const Profile profile = summary.Read({""});
  for (const auto& [edge, sums] : std::exchange(table, {})) {
    const std::optional<Server> server = !edge.traced && is_wanted(edge)
                                             ? ServerAt(profile, {}, edge.caller, edge.callee)
                                             : std::nullopt;
    table[server ? ServiceEdge{NameOr(server->tier), edge.caller, edge.operation} : edge] += sums;
  }
}

// A server that is dead, or whose host is late, has no hop in all of the range. It had before.
void NameSilentCallees(Results& results, const Extent& extent, WindowRange range,
                       ServiceTable& table) {
  const auto look_back = [&](Window end, Window minutes, const auto& is_wanted) {
    const WindowRange before = Common(extent.windows, {end - minutes * kMinuteWindows, end});
    const auto is_open = [&](const ServiceEdge& edge) { return !edge.traced && is_wanted(edge); };
    if (Length(before) == 0 || std::ranges::none_of(table | std::views::keys, is_open)) return;
    try {
      NameCallees(results.Summarize(before), is_wanted, table);
    } catch (const ResultsUnknown&) {
      return;  // The question is not about that time.
    }
  };
  if (AwaitsAHost(results, extent, range))
    look_back(std::min(range.begin, extent.final_before), 1, IsAny);
  std::set<std::string> answering;
  for (const auto& [edge, sums] : table) {
    if (sums.dropped < sums.calls) answering.insert(edge.callee);
  }
  for (const Window minutes : {1, 30, 24 * 60}) {
    look_back(range.begin, minutes,
              [&](const ServiceEdge& edge) { return !answering.contains(edge.callee); });
  }
}

ServiceSums SumsOf(const Outcomes& outcomes) {
  ServiceSums sums{.calls = outcomes.histogram.Count(),
                   .failed = outcomes.failed,
                   .dropped = outcomes.dropped,
                   .refused = outcomes.refused,
                   .unseen = outcomes.unseen,
                   .latencies = outcomes.histogram,
                   .longest = outcomes.slowest};
  outcomes.histogram.ForEach([&](int bucket, uint64_t count) {
    sums.ns +=
        count * std::midpoint(Histogram::LowerBound(bucket), Histogram::LowerBound(bucket + 1));
  });
  return sums;
}

// Heads tell far more endpoints apart than a summary does, but know their total time only roughly.
void CountEndpoints(const EntryLatencies::Entry& entry, const std::string& caller,
                    ServiceTable& table) {
  std::map<std::string, Outcomes> outcomes;
  Outcomes named;
  for (const auto& endpoint : entry.endpoints) {
    outcomes[endpoint.name] += endpoint;
    named += endpoint;
  }
  outcomes[""] = Without(entry, named);
  const ServiceEdge nameless{NameOr(entry.name), caller};
  for (auto at = table.lower_bound(nameless);
       at != table.end() && at->first.callee == nameless.callee && at->first.caller == caller;) {
    at = outcomes.contains(at->first.operation) ? std::next(at) : table.erase(at);
  }
  for (const auto& [name, its] : outcomes) {
    const ServiceEdge edge{nameless.callee, caller, name};
    ServiceSums& sums = table[edge];
    if (sums.calls != its.histogram.Count()) sums = SumsOf(its);
    if (sums.calls == 0) table.erase(edge);
  }
}

}  // namespace

ServiceSums& ServiceSums::operator+=(const ServiceSums& other) {
  calls += other.calls;
  failed += other.failed;
  dropped += other.dropped;
  refused += other.refused;
  unseen += other.unseen;
  ns = WrappingSum(ns, other.ns);
  latencies += other.latencies;
  longest = std::max(longest, other.longest);
  slowest = std::max(slowest, other.slowest);
  slowest_failed = std::max(slowest_failed, other.slowest_failed);
  return *this;
}

Services ServicesIn(Results& results, const Extent& extent, WindowRange range) {
  const Summary summary = results.Summarize(range);
  Services services;
  ServiceTable& table = services.table;
  for (const Origin origin : kAllOrigins) {
    const Profile profile = summary.Read({.origin = origin});
    for (const auto& [name, endpoint] : profile.endpoints) {
      services.lacks_operations |= IsFull(endpoint.table);
      for (const auto& [key, sums] : endpoint.table) {
        if (sums.calls == 0) continue;
        services.lacks_times |= sums.latencies.Count() < sums.calls;
        const bool failed = key.fate >= Fate::kError;
        table[EdgeOf(key, origin)] += {.calls = sums.calls,
                                       .failed = failed ? sums.calls : 0,
                                       .dropped = key.fate == Fate::kDropped ? sums.calls : 0,
                                       .refused = key.fate == Fate::kRefused ? sums.calls : 0,
                                       .unseen = key.fate == Fate::kUnseen ? sums.calls : 0,
                                       .ns = sums.ns,
                                       .latencies = sums.latencies,
                                       .longest = sums.example.ns - 1,
                                       .slowest = sums.example,
                                       .slowest_failed = failed ? sums.example : Example()};
      }
    }
  }
  NameCallees(summary, IsAny, table);
  NameSilentCallees(results, extent, range, table);
  if (!services.lacks_operations || table.contains({std::string(kOthers), ""})) return services;
  const EntryLatencies heads = HeadsOf(results, range, AnyEndpoint);
  for (const Origin origin : kAllOrigins) {
    for (const auto& entry : heads.entries(origin)) CountEndpoints(entry, CallerOf(origin), table);
  }
  return services;
}

}  // namespace stitch
