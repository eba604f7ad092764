#include "query/answers/service_sums.h"

#include <fmt/core.h>

#include <numeric>

#include "analysis/detect/policy.h"
#include "analysis/detect/timeline.h"
#include "query/answers/queues.h"
#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

std::string NameOr(std::string_view name) { return std::string(name.empty() ? kOthers : name); }

std::string CallerOf(Origin origin, std::string_view endpoint = "") {
  if (origin == Origin::kJob && !endpoint.empty()) return QueueAsService(endpoint);
  return origin == Origin::kOutside
             ? ""
             : fmt::format("({})", kOriginNames[static_cast<size_t>(origin)]);
}

ServiceEdge EdgeOf(const CallKey& key, Origin origin) {
  const bool served = key.caller.empty() || !key.callee.empty();
  return {NameOr(served ? key.callee : key.peer),
          key.caller.empty() ? CallerOf(origin, key.operation) : NameOr(LastTier(key.caller)),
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

// How far back an address is sought, in turn.
constexpr Window kLookBacks[] = {kMinuteWindows, 30 * kMinuteWindows, 24 * 60 * kMinuteWindows};

// Of another time than the question's. Nothing if no wanted callee lacks a name.
std::optional<Summary> SummaryToNameBy(Results& results, const Extent& extent, WindowRange time,
                                       const auto& is_wanted, const ServiceTable& table) try {
  time = Common(extent.windows, time);
  const auto is_open = [&](const ServiceEdge& edge) { return !edge.traced && is_wanted(edge); };
  if (Length(time) <= 0 || std::ranges::none_of(table | std::views::keys, is_open))
    return std::nullopt;
  return results.Summarize(time);
} catch (const ResultsUnknown&) {
  return std::nullopt;
}

// Provisional results may lack any hop: its host is late, or its linker has just taken over.
void NameMissingCallees(Results& results, const Extent& extent, WindowRange range,
                        ServiceTable& table) {
  const Window since = std::min(range.begin, extent.final_before) - kMinuteWindows;
  for (const WindowRange time :
       {WindowRange{since, range.begin}, {range.end, extent.windows.end}}) {
    if (const auto summary = SummaryToNameBy(results, extent, time, IsAny, table))
      NameCallees(*summary, IsAny, table);
  }
}

// A server that is dead has no hop in all of the range. It had before.
void NameSilentCallees(Results& results, const Extent& extent, WindowRange range,
                       ServiceTable& table) {
  std::set<std::string> answering;
  for (const auto& [edge, sums] : table) {
    if (sums.dropped < sums.calls) answering.insert(edge.callee);
  }
  const auto is_silent = [&](const ServiceEdge& edge) { return !answering.contains(edge.callee); };
  for (const Window back : kLookBacks) {
    const WindowRange time{range.begin - back, range.begin};
    if (const auto summary = SummaryToNameBy(results, extent, time, is_silent, table))
      NameCallees(*summary, is_silent, table);
  }
}

void EraseUntraced(const Summary& summary, std::set<std::string>& addresses) {
  for (const Origin origin : kAllOrigins) {
    const Profile profile = summary.Read({.origin = origin});
    for (const auto& [name, endpoint] : profile.endpoints) {
      for (const auto& [key, sums] : endpoint.table) {
        if (sums.calls > 0 && key.fate != Fate::kDropped) addresses.erase(std::string(key.peer));
      }
    }
  }
}

// Any address may be a late host's, unless final results have a call that it answered. Returns
// those that they know nothing of.
std::set<std::string> NameLateCallees(Results& results, const Extent& extent, ServiceTable& table) {
  std::set<std::string> open;
  for (const ServiceEdge& edge : table | std::views::keys) {
    if (!edge.traced && edge.callee != kOthers) open.insert(edge.callee);
  }
  const auto is_open = [&](const ServiceEdge& edge) { return open.contains(edge.callee); };
  for (const Window back : kLookBacks) {
    const WindowRange time{extent.stored_before() - back, extent.stored_before()};
    if (const auto summary = SummaryToNameBy(results, extent, time, is_open, table)) {
      EraseUntraced(*summary, open);
      NameCallees(*summary, is_open, table);
    }
  }
  std::set<std::string> unknown;
  for (const ServiceEdge& edge : table | std::views::keys) {
    if (!edge.traced && is_open(edge)) unknown.insert(edge.callee);
  }
  return unknown;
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

Services ServicesIn(Results& results, const Extent& extent, WindowRange range, const Tiers& front) {
  const Summary summary = results.Summarize(range);
  Services services;
  ServiceTable& table = services.table;
  std::vector<Traffic> traffics;
  for (const std::string& tier : front) traffics.push_back({tier});
  for (const Origin origin : kAllOrigins) {
    if (front.empty()) traffics.push_back({.origin = origin});
  }
  for (const Traffic& traffic : traffics) {
    const Profile profile = summary.Read(traffic);
    for (const auto& [name, endpoint] : profile.endpoints) {
      services.lacks_operations |= IsFull(endpoint.table);
      for (const auto& [key, sums] : endpoint.table) {
        if (sums.calls == 0) continue;
        services.lacks_times |= sums.latencies.Count() < sums.calls;
        const bool failed = key.fate >= Fate::kError;
        table[EdgeOf(key, *traffic.origin)] +=
            {.calls = sums.calls,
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
  if (range.end > extent.final_before) NameMissingCallees(results, extent, range, table);
  NameSilentCallees(results, extent, range, table);
  if (AwaitsAHost(results, extent, range))
    services.perhaps_late = NameLateCallees(results, extent, table);
  if (!services.lacks_operations || table.contains({std::string(kOthers), ""})) return services;
  const EntryLatencies heads = HeadsOf(results, range, AnyEndpoint);
  for (const Traffic& traffic : traffics) {
    for (const auto& entry : heads.EntriesOf(traffic)) {
      if (traffic.Has(entry.name, "") && traffic.origin != Origin::kJob)
        CountEndpoints(entry, CallerOf(*traffic.origin), table);
    }
  }
  return services;
}

}  // namespace stitch
