#include "query/answers/known_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <numeric>
#include <ranges>

#include "analysis/explain/selector.h"
#include "query/answers/finding_text.h"
#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"
#include "query/answers/words.h"
#include "trace/event/operation_name.h"

namespace stitch {
namespace {

constexpr size_t kNearest = 8;

using Counts = std::map<std::string, uint64_t, std::less<>>;

// The fewest edits that make `typed` a part of `name`, whatever their case.
size_t Distance(std::string_view typed, std::string_view name) {
  std::vector<size_t> row(name.size() + 1);
  for (const char letter : typed) {
    size_t diagonal = row[0]++;
    for (size_t i = 0; i < name.size(); ++i) {
      const size_t swap = absl::ascii_tolower(letter) == absl::ascii_tolower(name[i]) ? 0 : 1;
      diagonal = std::exchange(row[i + 1], std::min({diagonal + swap, row[i] + 1, row[i + 1] + 1}));
    }
  }
  return std::ranges::min(row);
}

std::string Nearest(std::string_view typed, const Counts& known) {
  constexpr size_t kCompared = 64;
  typed = typed.substr(0, kCompared);
  std::vector<std::tuple<size_t, size_t, uint64_t, std::string_view>> ranked;
  for (const auto& [name, requests] : known) {
    if (name.empty()) continue;
    const size_t distance = Distance(typed, name);
    const bool near = 3 * distance <= typed.size();
    ranked.emplace_back(near ? distance : SIZE_MAX, near ? name.size() : 0, ~requests, name);
  }
  std::ranges::sort(ranked);
  std::vector<std::string_view> names;
  for (const auto& each : ranked | std::views::take(kNearest)) names.push_back(std::get<3>(each));
  return Listed(names);
}

// The names in some results, with their requests.
struct Known {
  Known(Results& results, const Extent& extent, WindowRange range, EntryFilter asked) {
    EntryLatencies heads = HeadsOf(results, range, AnyEndpoint);
    heads.TakeSites().ForEach([&](const Site& site, const SiteCounts& counts) {
      if (site.sort != Site::kHost) return;
      const uint64_t hops = std::reduce(counts.buckets.begin(), counts.buckets.end());
      tiers[site.tier] += hops;
      hosts[site.name] += hops;
      ++sites;
    });
    heads = heads.Only({});
    for (const EntryLatencies::Entry& entry : heads.entries()) {
      entries[entry.name] = entry.histogram.Count();
      if (asked.value_or(entry.name) != entry.name) continue;
      for (const auto& its : entry.endpoints) endpoints[its.name] += its.histogram.Count();
    }
    all_entries = !entries.contains("");
    all_endpoints = !heads.MayLack({asked, ""});
    // All of its requests may hang, or not have been heard of yet.
    const WindowRange end = Common(range, {range.end - kOpenWindows, range.end});
    const Summary last = results.Summarize(end);
    for (const OpenWait& wait : last.Read({""}).open) {
      for (Counts* each : {&entries, &tiers}) each->emplace(LastTier(wait.owner.route), 0);
      hosts.emplace(wait.owner.host, 0);
      if (!wait.owner.endpoint.empty()) endpoints.emplace(wait.owner.endpoint, 0);
    }
    for (const std::string& host : AbsentHosts(range, extent)) hosts.emplace(host, 0);
    for (const WindowInfo& info : results.Windows(end)) {
      for (const std::string& host : info.waiting_for) hosts.emplace(host, 0);
    }
  }

  Counts entries, endpoints, tiers, hosts;
  size_t sites = 0;
  bool all_entries = true;
  bool all_endpoints = true;
};

// Heads of earlier releases have no sites, but their pieces' indexes know every tier and host.
bool IsInOlderResults(Results& results, const Extent& extent, const Selector& selector) {
  const WindowRange older = Common(extent.windows, {0, extent.upgraded_at});
  return Length(older) > 0 && (older.begin < extent.graphs_from ||
                               !results.WindowsThatMayHold(older, selector.Keys()).empty());
}

void Check(const Known& known, const std::optional<std::string>& entry, const Selector& selector,
           const std::function<bool(const Selector&)>& is_older) {
  if (entry && known.all_entries && !known.entries.contains(*entry)) {
    throw NotFound(
        "no request entered at tier \"{}\"; they entered at: {}. For a tier that they pass "
        "through, use --tier. {}",
        Printable(*entry), Nearest(*entry, known.entries), kOnlyRequests);
  }
  const auto names = known.endpoints | std::views::keys;
  if (const auto& endpoint = selector.endpoint;
      endpoint && known.all_entries && known.all_endpoints &&
      std::ranges::none_of(names, [&](const auto& name) { return IsCalled(name, *endpoint); })) {
    throw NotFound(
        "no request had the endpoint \"{}\"; {}{}", Printable(*endpoint),
        names.empty() ? "the collectors saw no endpoints"
                      : "the nearest are: " + Nearest(*endpoint, known.endpoints),
        std::ranges::any_of(names, IsUnnamedRoute) && !IsUnnamedRoute(*endpoint)
            ? ". Without --name-routes, a name with an uncommon word is known only by its id"
            : "");
  }
  if (known.sites >= Sites::kMost[Site::kHost]) return;
  for (const auto& [what, name, all, only] :
       {std::tuple("tier", selector.tier, &known.tiers, Selector{.tier = selector.tier}),
        std::tuple("host", selector.host, &known.hosts, Selector{.host = selector.host})}) {
    if (!name || all->contains(*name) || is_older(only)) continue;
    throw NotFound("no request passed through the {} \"{}\"{}. {}", what, Printable(*name),
                   all->empty() ? "" : "; the nearest are: " + Nearest(*name, *all), kOnlyRequests);
  }
}

}  // namespace

bool CheckNames(Results& results, const Question& question) {
  const auto text = [&](const char* name) -> std::optional<std::string> {
    const auto at = question.parameters.find(name);
    return at == question.parameters.end() ? std::nullopt : std::optional(at->second);
  };
  const std::optional<std::string> entry = text("entry");
  // An export, which asks for calls, must go on while one of its tiers has no requests.
  if (const auto front = text("front"); front && !text("after") && !text("calls")) {
    for (const auto tier : absl::StrSplit(*front, ',', absl::SkipEmpty()))
      CheckNames(results, {"front", {{"entry", FromPrintable(std::string(tier))}}});
  }
  // Peers may be compared by an endpoint of their own, which only their graphs have.
  const Selector selector{text("against") ? std::nullopt : text("endpoint"), text("tier"),
                          text("host")};
  if ((!entry && selector.empty()) || text("after")) return false;
  const Extent extent = results.GetExtent();
  const auto check = [&](WindowRange range) {
    Known known(results, extent, range, entry);
    // A list of a tier that is only called is truly empty. A verdict would be of nothing.
    if (entry && known.tiers.contains(*entry) && question.name != "why") known.entries[*entry];
    if (known.entries.empty() && range.begin == extent.windows.begin) return false;
    Check(known, entry, selector, std::bind_front(IsInOlderResults, std::ref(results), extent));
    return true;
  };
  // Nearly every name that is asked for is in use, so the latest minute is tried first.
  const Window latest = std::max(extent.windows.begin, extent.windows.end - kMinuteWindows);
  for (const Window begin : {latest, extent.windows.begin}) {
    try {
      return check({begin, extent.windows.end});
    } catch (const NotFound&) {
      if (begin == extent.windows.begin) throw;
    } catch (const Error&) {
      break;  // The name may be in what cannot be read. The answer itself tells if that matters.
    }
  }
  return false;
}

void NameChecker::Check(Results& results, const Question& question, Nanos now) {
  constexpr size_t kMost = 1024;
  std::string key = question.name;
  for (const char* name : {"entry", "endpoint", "tier", "host", "front"}) {
    if (const auto at = question.parameters.find(name); at != question.parameters.end())
      key += fmt::format(" {}={:?}", name, at->second);
  }
  std::unique_lock lock(mutex_);
  if (std::abs(now - since_) > StartOf(kMinuteWindows) || passed_.size() >= kMost) {
    passed_.clear();
    since_ = now;
  }
  if (passed_.contains(key)) return;
  lock.unlock();
  if (!CheckNames(results, question)) return;
  lock.lock();
  passed_.insert(std::move(key));
}

void CheckEndpointGoesOn(const Series& series, const Search& search, WindowRange range) {
  constexpr uint64_t kEnough = 20;
  const std::vector<Searched> matches = TrafficsOf(series.total, search);
  if (matches.empty()) return;
  const Traffic& traffic = matches[0].traffic;
  Window last = 0;
  for (const Searched& match : matches) {
    for (const auto& block : series.main().Of(match.traffic))
      last = std::max(last, block.windows.end);
  }
  EntryLatencies before, since;
  for (const auto& [windows, latencies, sites] : series.main().blocks) {
    // Old and new ids overlap in the block of the change.
    if (windows.end < last) before += latencies;
    if (windows.begin >= last && windows.begin < range.end) since += latencies;
  }
  std::vector<std::string_view> fresh;
  uint64_t requests = 0;
  for (const EntryLatencies::Entry& entry : since.entries()) {
    for (const auto& its : entry.endpoints) {
      if (entry.name == traffic.entry && IsUnnamedRoute(its.name) &&
          before.OutcomesOf({entry.name, its.name}).histogram.Count() == 0) {
        requests += its.histogram.Count();
        fresh.push_back(its.name);
      }
    }
  }
  const double expected = 1.0 * before.OutcomesOf(traffic).histogram.Count() *
                          since.Of(traffic.entry).Count() /
                          std::max<uint64_t>(before.Of(traffic.entry).Count(), 1);
  if (expected < kEnough || 2 * requests < expected) return;
  throw NotFound(
      "no request had the endpoint \"{}\" in --range {}, where these ids are new: {}. It may be "
      "one of them, since a name with an uncommon word gets a new id when collectors of 0.2.0 are "
      "upgraded. Give that id, or give collectors --name-routes",
      Printable(*search.traffic.endpoint), RangeText({last, range.end}), Listed(fresh));
}

}  // namespace stitch
