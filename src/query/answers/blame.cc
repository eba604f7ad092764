#include <algorithm>
#include <ranges>
#include <set>

#include "query/answers/answers.h"
#include "query/answers/graph_sums.h"
#include "query/answers/parameters.h"
#include "query/answers/reading.h"
#include "query/answers/request_json.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

// A wait may be followed from a server back to one of its clients, which is no call. So a tier that
// requests do call is put where they call it, as near to `route` as may be.
std::string_view CalledRoute(std::string_view route, const std::set<std::string_view>& called) {
  std::pair<ptrdiff_t, std::string_view> best = {-1, route};
  for (const std::string_view other : called) {
    const ptrdiff_t common = std::ranges::mismatch(route, other).in1 - route.begin();
    if (LastTier(other) == LastTier(route) && common > best.first) best = {common, other};
  }
  return best.second;
}

}  // namespace

Page AnswerBlame(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(
      question, {"range", "entry", "endpoint", "origin", "slower_than", "from_graphs"}, now);
  const int first_band = BandOf(parameters.Duration("slower_than").value_or(0));
  const Extent extent = results.GetExtent();
  Page page;
  const WindowRange range =
      Summable(results, RangeToList(results, parameters, extent, page.note), page.note);
  const auto entry = parameters.Text("entry");
  const auto endpoint = parameters.Text("endpoint");
  const Traffic traffic{entry, endpoint, parameters.Origins()};
  std::optional<Summary> read;
  if (parameters.Switch("from_graphs")) read = SumGraphs(results, range, extent, traffic);
  const Summary stored = read ? std::move(*read) : results.Summarize(range);
  TrafficSums gathered(results, extent);
  const Summary& summary = gathered.Whole(stored, range, traffic, page.note);
  if (!parameters.Text("origin")) NoteOtherOrigins(HeadsOf(results, range, {}), entry, page.note);
  std::map<Owner, Nanos> sums;
  const Profile profile = summary.Read(traffic);
  std::set<std::string_view> called;
  for (const auto& [index, band] : profile.bands) {
    for (const auto& [route, hops] : band.hops) {
      if (hops > 0) called.insert(route);
    }
  }
  for (const auto& [index, band] : profile.bands) {
    if (index < first_band) continue;
    for (const auto& row : band.rows) {
      Owner shown = row.owner;
      if (shown.felt.known()) shown.route = CalledRoute(shown.route, called);
      shown.felt = shown.behind = shown.ahead = {};
      shown.endpoint = {};
      sums[shown] += row.ns;
    }
  }
  JsonWriter json(page.lines);
  for (const auto& [owner, ns] : sums) {
    std::vector<std::string_view> route;
    for (const auto tier : std::views::split(owner.route, kRouteEnd)) {
      if (!tier.empty()) route.emplace_back(tier.begin(), tier.end());
    }
    json.Line([&] {
      json.Values("route", route);
      WriteOwner(json, owner);
      json.Field("ns", ns);
    });
  }
  return page;
}

}  // namespace stitch
