#include "query/answers/endpoint_name.h"

#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"
#include "query/answers/words.h"
#include "trace/event/operation_name.h"

namespace stitch {

std::optional<NamedEndpoint> FindNamedEndpoint(Results& results, const std::string& asked,
                                               const KeyedId& keyed_id) {
  const WindowRange kept = results.GetExtent().windows;
  if (kept.begin >= kept.end) return std::nullopt;
  const uint64_t given = IdIfUnnamed(asked);
  const uint64_t keyed = given == 0 && keyed_id ? keyed_id(asked) : given;
  const auto is_asked = [&](std::string_view, const EntryLatencies::Endpoint& each) {
    return each.id == keyed || each.name == asked;
  };
  const EntryLatencies heads = HeadsOf(results, kept, is_asked);
  NamedEndpoint found;
  for (const EntryLatencies::Entry& entry : heads.EntriesOf(kAllTraffic)) {
    for (const auto& each : entry.endpoints) {
      if (!is_asked(entry.name, each)) continue;
      if (IdIfUnnamed(each.name) == 0) found.name = each.name;
      if (each.id != HashBytes(each.name)) found.id = each.id;
    }
  }
  return found.id != 0 && !found.name.empty() ? std::optional(found) : std::nullopt;
}

void NoteUnnamed(Results& results, const std::string& name, std::string& note) {
  if (IsUnnamedRoute(name)) return;
  const EntryLatencies sum = HeadsOf(results, results.GetExtent().windows, AnyEndpoint);
  for (const EntryLatencies::Entry& entry : sum.entries()) {
    const auto& endpoints = entry.endpoints;
    if (std::ranges::count(endpoints, name, &EntryLatencies::Endpoint::name) > 0 &&
        std::ranges::any_of(endpoints, IsUnnamedRoute, &EntryLatencies::Endpoint::name)) {
      return AddNote(note,
                     "Not all collectors of that tier send every name. If some had another secret, "
                     "their requests for it may have another id, and are then not listed.");
    }
  }
}

EntryLatencies::Wanted WithEndpointName::ById(const EntryLatencies::Wanted& wanted) const {
  if (!wanted) return {};
  return [this, wanted](std::string_view entry, const EntryLatencies::Endpoint& each) {
    return each.id == endpoint_.id ? wanted(entry, {{}, each.id, endpoint_.name})
                                   : wanted(entry, each);
  };
}

std::vector<WindowInfo> WithEndpointName::Named(std::vector<WindowInfo> infos) const {
  for (WindowInfo& info : infos) info.head.latencies.NameEndpoint({endpoint_.id, endpoint_.name});
  return infos;
}

std::vector<WindowInfo> WithEndpointName::Windows(WindowRange range,
                                                  const EntryLatencies::Wanted& wanted) {
  return Named(all_.Windows(range, ById(wanted)));
}

std::vector<WindowInfo> WithEndpointName::Totals(WindowRange range, Window span,
                                                 const EntryLatencies::Wanted& wanted) {
  return Named(all_.Totals(range, span, ById(wanted)));
}

Summary WithEndpointName::Summarize(WindowRange range) {
  return std::move(SummarizeEach({&range, 1}, kAllTraffic)[0]);
}

std::vector<Summary> WithEndpointName::SummarizeEach(std::span<const WindowRange> ranges,
                                                     const Traffic& only) {
  Traffic wanted = only;
  if (only.endpoint == endpoint_.name) wanted.keyed_id = endpoint_.id;
  const Traffic named{.endpoint = endpoint_.name, .keyed_id = endpoint_.id};
  std::vector<Summary> summaries = all_.SummarizeEach(ranges, wanted);
  for (Summary& summary : summaries) summary.Merge(Summary().Encode(), named);
  return summaries;
}

}  // namespace stitch
