#include "query/answers/traffic_sums.h"

#include <fmt/format.h>
#include <algorithm>

#include "query/answers/reading.h"
#include "query/answers/window_requests.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

// Reading a span's summary costs as much as the graphs of its requests, within these bounds.
constexpr uint64_t kLeastSummaryWork = 128;
constexpr uint64_t kMostSummaryWork = 8192;

uint64_t RequestsOf(const EntryLatencies& heads, const Traffic& traffic) {
  return OutcomesOf(heads, traffic).histogram.Count();
}

}  // namespace

Outcomes Without(const Outcomes& all, const Outcomes& some) {
  Outcomes rest{{.failed = all.failed - some.failed,
                 .dropped = all.dropped - some.dropped,
                 .refused = all.refused - some.refused,
                 .unseen = all.unseen - some.unseen,
                 .time_outs = all.time_outs - some.time_outs,
                 .untimed = all.untimed - some.untimed},
                {},
                all.slowest};
  all.histogram.ForEach([&](int bucket, uint64_t count) {
    count -= some.histogram.CountFrom(bucket) - some.histogram.CountFrom(bucket + 1);
    if (count > 0) rest.histogram.Add(Histogram::LowerBound(bucket), count);
  });
  return rest;
}

EntryLatencies::Wanted EndpointOf(const Traffic& traffic) {
  if (!traffic.endpoint) return {};
  return [traffic](std::string_view entry, const EntryLatencies::Endpoint& endpoint) {
    return traffic.Has(entry, endpoint.name);
  };
}

Outcomes OutcomesOf(const EntryLatencies& heads, const Traffic& traffic) {
  if (!traffic.endpoint) return heads.OutcomesOf(traffic);
  Outcomes sum;
  for (const EntryLatencies::Entry& entry : heads.EntriesOf(traffic)) {
    for (const auto& endpoint : entry.endpoints) {
      if (traffic.Has(entry.name, endpoint.name)) sum += endpoint;
    }
  }
  return sum;
}

EntryLatencies HeadsOf(Results& results, WindowRange range, const EntryLatencies::Wanted& wanted) {
  constexpr Window kAges = Window{1} << 36;  // A power of kSpanFactor.
  EntryLatencies sum;
  for (const WindowInfo& total : results.Totals(range, kAges, wanted)) sum += total.head.latencies;
  return sum;
}

void NoteLimits(const EntryLatencies& heads, const Traffic& traffic, std::string& note) {
  if (heads.MayLack({traffic.entry})) {
    AddNote(
        note,
        fmt::format(
            "Only {} entry tiers are counted separately, so requests of this one may be missing.",
            EntryLatencies::kMostNames));
  } else if (heads.MayLack(traffic)) {
    AddNote(note,
            fmt::format(
                "Only {} endpoints of an entry tier are counted separately, and {} in results of "
                "0.2.0, so an endpoint's counts may be too low. A shorter range may have fewer.",
                EntryLatencies::kMostEndpoints, EntryLatencies::kMostEndpointsOfOld));
  }
}

void NoteOtherOrigins(const EntryLatencies& heads, EntryFilter entry, std::string& note) {
  std::vector<std::string> parts;
  for (const auto& [origin, words] :
       {std::pair(Origin::kJob, "that are jobs"),
        std::pair(Origin::kInternal, "that traced servers made"),
        std::pair(
            Origin::kUnknown,
            "whose caller may be a host that was not reporting, or that may be TLS handshakes")}) {
    const uint64_t count = heads.OutcomesOf({.entry = entry, .origin = origin}).histogram.Count();
    if (count > 0) parts.push_back(fmt::format("{} {}", CountText(count), words));
  }
  if (parts.empty()) return;
  AddNote(
      note,
      fmt::format("Only requests from outside are shown. This time also has {}: see --origin all.",
                  fmt::join(parts, ", and ")));
}

const TrafficSums::Sum* TrafficSums::Gather(const Summary& stored, WindowRange range,
                                            const Traffic& traffic) {
  if (!stored.MayLack(traffic)) return nullptr;
  const auto [at, added] = sums_.try_emplace({range.begin, range.end, traffic});
  Sum& sum = at->second;
  if (added) {
    const EntryLatencies heads = HeadsOf(results_, range, EndpointOf(traffic));
    NoteLimits(heads, traffic, sum.limits);
    sum.requests = RequestsOf(heads, traffic);
    sum.found = stored.RequestsOf(traffic);
    if (sum.found < sum.requests) {
      // Half of what is left, so that the next period gets some too.
      int64_t work = work_ / 2;
      work_ -= work;
      Summary gathered;
      AddSpans(range, traffic, work, gathered);
      work_ += std::max<int64_t>(work, 0);
      if (const uint64_t found = gathered.RequestsOf(traffic); found > sum.found) {
        sum.found = found;
        sum.summary = std::move(gathered);
      }
    }
  }
  return &sum;
}

// The latest first. Once the work is done, each span gives what its summary has.
void TrafficSums::AddSpans(WindowRange range, const Traffic& traffic, int64_t& work, Summary& sum) {
  Window span = 1;
  while (span * kSpanFactor < range.end - range.begin) span *= kSpanFactor;
  std::vector<WindowInfo> totals = results_.Totals(range, span, EndpointOf(traffic));
  std::erase_if(totals, [&](const WindowInfo& total) {
    return RequestsOf(total.head.latencies, traffic) == 0;
  });
  std::ranges::reverse(totals);
  std::vector<WindowRange> spans;
  for (const WindowInfo& total : totals) {
    spans.push_back(
        {std::max(total.window, range.begin), std::min(total.window + span, range.end)});
    work -= std::clamp(total.head.requests, kLeastSummaryWork, kMostSummaryWork);
  }
  const std::vector<Summary> summaries = results_.SummarizeEach(spans, traffic);
  for (size_t i = 0; i < spans.size(); ++i) {
    const uint64_t found = summaries[i].RequestsOf(traffic);
    if (work > 0 && found < RequestsOf(totals[i].head.latencies, traffic)) {
      if (span > 1) {
        AddSpans(spans[i], traffic, work, sum);
        continue;
      }
      if (spans[i].begin >= graphs_from_) {
        work -= totals[i].head.requests;
        if (AddGraphs(totals[i], traffic, found, sum)) continue;
      }
    }
    sum.Merge(summaries[i].Encode(), traffic);
  }
}

// A provisional window may have only its slow graphs, and any may have lost them by now.
bool TrafficSums::AddGraphs(const WindowInfo& info, const Traffic& traffic, uint64_t more_than,
                            Summary& sum) {
  RequestFilter filter;
  filter.entry = traffic.entry;
  filter.selector.endpoint = traffic.endpoint;
  filter.selector.keyed_id = results_.KeyedIdOf(filter.selector.endpoint);
  WindowRequests requests(std::move(results_.Pick({&info.window, 1}, filter, false)[0]), filter);
  uint64_t count = 0;
  for (const WindowRequests::One& request : requests.list()) count += request.weight;
  if (count <= more_than) return false;
  for (const WindowRequests::One& request : requests.list()) request.AddTo(sum);
  return true;
}

void TrafficSums::NoteShortfall(WindowRange range, const Traffic& traffic, std::string_view period,
                                std::string& note) const {
  const auto at = sums_.find({range.begin, range.end, traffic});
  if (at == sums_.end()) return;
  const Sum& sum = at->second;
  if (!sum.limits.empty()) AddNote(note, sum.limits);
  if (sum.found >= sum.requests) return;
  AddNote(note, fmt::format("Only {} of the {}'s {} requests count. The others were summed with "
                            "those of other {}, and {}.",
                            sum.found, period, sum.requests,
                            traffic.endpoint ? "endpoints" : "entry tiers",
                            range.begin < graphs_from_
                                ? "graphs from that time have expired"
                                : "it takes a shorter range to read all their graphs"));
}

const Summary& TrafficSums::Whole(const Summary& stored, WindowRange range, const Traffic& traffic,
                                  std::string& note) {
  const Sum* sum = Gather(stored, range, traffic);
  NoteShortfall(range, traffic, "range", note);
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): the caller keeps `stored`.
  return sum != nullptr && sum->summary ? *sum->summary : stored;
}

Profile::Endpoints TrafficSums::CountEach(WindowRange range, EntryFilter entry) {
  const auto [at, added] = heads_.try_emplace({range.begin, range.end});
  if (added) at->second = HeadsOf(results_, range, AnyEndpoint);
  std::map<std::string_view, Outcomes> outcomes;
  Outcomes named;
  for (const EntryLatencies::Entry& each : at->second.entries()) {
    if (entry.value_or(each.name) != each.name) continue;
    for (const auto& endpoint : each.endpoints) {
      outcomes[endpoint.name] += endpoint;
      named += endpoint;
    }
  }
  const Outcomes all = at->second.OutcomesOf({entry});
  if (all.histogram.Count() > named.histogram.Count()) outcomes[""] = Without(all, named);
  Profile::Endpoints counts;
  for (const auto& [name, its] : outcomes) counts[name] = {its.histogram, its.slowest, its.failed};
  return counts;
}

}  // namespace stitch
