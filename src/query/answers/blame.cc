#include <ranges>

#include "query/answers/answers.h"
#include "query/answers/parameters.h"
#include "query/answers/reading.h"
#include "query/answers/request_json.h"
#include "query/answers/traffic_sums.h"

namespace stitch {

Page AnswerBlame(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question, {"range", "entry", "endpoint", "origin", "slower_than"},
                              now);
  const int first_band = BandOf(parameters.Duration("slower_than").value_or(0));
  const Extent extent = results.GetExtent();
  Page page;
  const WindowRange range = RangeToList(results, parameters, extent, page.note);
  const auto entry = parameters.Text("entry");
  const auto endpoint = parameters.Text("endpoint");
  const Traffic traffic{entry, endpoint, parameters.Origins()};
  const Summary stored = results.Summarize(range);
  TrafficSums gathered(results, extent);
  const Summary& summary = gathered.Whole(stored, range, traffic, page.note);
  if (!parameters.Text("origin")) NoteOtherOrigins(HeadsOf(results, range, {}), entry, page.note);
  std::map<Owner, Nanos> sums;
  for (const auto& [index, band] : summary.Read(traffic).bands) {
    if (index < first_band) continue;
    for (const auto& row : band.rows) {
      Owner shown = row.owner;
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
