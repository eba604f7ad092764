#include "query/answers/window_requests.h"

#include "analysis/explain/histogram.h"

namespace stitch {
namespace {

// No sample has more, but damaged graphs may.
constexpr uint32_t kMostWeight = 256;

// What is left out unread must still be counted, and only its origin is known.
std::string_view NameToOpen(const RequestFilter& filter) {
  const auto& name = filter.selector.host ? filter.selector.host : filter.selector.tier;
  return name && filter.least == 0 && !filter.entry ? std::string_view(*name) : "";
}

// Returns the latencies of the others.
std::vector<Nanos> AddWeighted(const Request& request, uint32_t weight, Summary& summary) {
  if (weight <= 1) {
    summary.Add(request);
    return {};
  }
  std::vector<Nanos> alike(std::min(weight, kMostWeight) - 1, request.latency);
  summary.Count(request, alike);
  summary.AddBlame(request, Weight::For(request.latency, alike));
  return alike;
}

}  // namespace

void WindowRequests::One::AddTo(Summary& summary) const { AddWeighted(Decode(), weight, summary); }

void WindowRequests::One::AddTo(Summary& summary, EntryLatencies& latencies) const {
  const Request& request = Decode();
  latencies.Add(request, AddWeighted(request, weight, summary));
}

Picked PickFrom(const Bytes& graphs, const RequestFilter& filter) {
  join::StoredRequests stored(graphs.view(), NameToOpen(filter));
  const std::vector<RequestOutline> all = stored.Outlines();
  std::vector<uint32_t> passing;
  Picked picked{.left_out = stored.LeftOut(filter.origin)};
  // They are counted as heads count them, in whole buckets.
  RequestFilter counted = filter;
  counted.least = Histogram::LowerBound(Histogram::BucketOf(filter.least));
  for (const RequestOutline& request : all) {
    if (!counted.Passes(request)) continue;
    if (request.latency >= filter.least && stored.Passes(request.index, filter.selector)) {
      passing.push_back(request.index);
    } else {
      picked.left_out += request.weight;
    }
  }
  if (passing.empty()) return picked;
  if (2 * passing.size() > all.size() + stored.LeftOut({}) || !stored.has_present_rules())
    return {{graphs}};
  picked.graphs = {stored.Copy(passing)};
  return picked;
}

WindowRequests::WindowRequests(Picked picked, const RequestFilter& filter)
    : graphs_(std::move(picked.graphs)), candidates_(picked.left_out) {
  for (const Bytes& part : graphs_) {
    join::StoredRequests& stored = stored_.emplace_back(part.view(), NameToOpen(filter));
    candidates_ += stored.LeftOut(filter.origin);
    for (const RequestOutline& request : stored.Outlines()) {
      if (!filter.Passes(request)) continue;
      candidates_ += request.weight;
      if (stored.Passes(request.index, filter.selector)) list_.push_back({request, &stored});
    }
  }
}

}  // namespace stitch
