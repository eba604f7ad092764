#include "analysis/explain/entry_latencies.h"

#include <algorithm>

namespace stitch {
namespace {

// The first layout had no endpoints or failures, and began with a count that is less than these.
constexpr uint64_t kSecondLayout = 127;
constexpr uint64_t kThirdLayout = 126;  // It says which entries are full.

// Null if there is no room for another.
EntryLatencies::Endpoint* Find(EntryLatencies::Entry& entry, const Route& route) {
  auto& endpoints = entry.endpoints;
  const auto at = std::ranges::lower_bound(endpoints, route.id, {}, &EntryLatencies::Endpoint::id);
  if (at != endpoints.end() && at->id == route.id) return &*at;
  if (endpoints.size() >= EntryLatencies::kMostEndpoints) return nullptr;
  entry.full |= endpoints.size() + 1 == EntryLatencies::kMostEndpoints;
  return &*endpoints.insert(at, {{}, route.id, EndpointName(route)});
}

void EncodeOutcomes(const Outcomes& outcomes, WireWriter& out) {
  outcomes.histogram.Encode(out);
  out.Signed(outcomes.slowest);
  out.Varint(outcomes.failed);
}

}  // namespace

Outcomes& Outcomes::operator+=(const Outcomes& other) {
  histogram += other.histogram;
  slowest = std::max(slowest, other.slowest);
  failed += other.failed;
  return *this;
}

EntryLatencies::Entry& EntryLatencies::Entry::operator+=(const Entry& other) {
  Outcomes::operator+=(other);
  full |= other.full;
  for (const Endpoint& each : other.endpoints) {
    if (Endpoint* own = Find(*this, {each.id, each.name})) *own += each;
  }
  return *this;
}

uint64_t EntryLatencies::Entry::WithEndpoints() const {
  uint64_t requests = 0;
  for (const Endpoint& each : endpoints) requests += each.histogram.Count();
  return requests;
}

void EntryLatencies::Add(std::string_view entry, Nanos latency, const Route& route, bool failed) {
  Entry& own = At(entry);
  own.Add(latency, failed);
  if (route.id == 0) return;
  if (Endpoint* endpoint = Find(own, route)) {
    endpoint->Add(latency, failed);
  }
}

EntryLatencies::Entry& EntryLatencies::At(std::string_view entry) {
  const auto find = [&] {
    return std::ranges::lower_bound(entries_, entry, std::less(), &Entry::name);
  };
  auto at = find();
  if (at != entries_.end() && at->name == entry) return *at;
  const size_t named = entries_.size() - (!entries_.empty() && entries_[0].name.empty());
  if (named == kMostNames && !entry.empty()) {
    if (at == entries_.end()) return At("");
    const Entry displaced = std::move(entries_.back());
    entries_.pop_back();
    At("") += displaced;
    at = find();
  }
  return *entries_.insert(at, {{}, std::string(entry)});
}

EntryLatencies& EntryLatencies::operator+=(const EntryLatencies& other) {
  for (const Entry& entry : other.entries_) At(entry.name) += entry;
  return *this;
}

void EntryLatencies::KeepEndpoints(const Wanted& wanted) {
  for (Entry& entry : entries_) {
    std::erase_if(entry.endpoints,
                  [&](const Endpoint& each) { return !wanted || !wanted(entry.name, each); });
    entry.endpoints.shrink_to_fit();
  }
}

bool EntryLatencies::MayLack(const Traffic& traffic) const {
  const bool beyond_the_names =
      entries_.size() > kMostNames && traffic.entry > std::string_view(entries_.back().name);
  return beyond_the_names ||
         (traffic.endpoint && std::ranges::any_of(entries_, [&](const Entry& entry) {
            return entry.full && traffic.entry.value_or(entry.name) == entry.name;
          }));
}

Outcomes EntryLatencies::OutcomesOf(const Traffic& traffic) const {
  Outcomes sum;
  for (const Entry& entry : entries_) {
    if (traffic.entry && entry.name != *traffic.entry) continue;
    if (!traffic.endpoint) {
      sum += entry;
      continue;
    }
    for (const Endpoint& endpoint : entry.endpoints) {
      if (endpoint.name == *traffic.endpoint) sum += endpoint;
    }
  }
  return sum;
}

void EntryLatencies::Encode(WireWriter& out) const {
  out.Varint(kThirdLayout);
  out.Varint(entries_.size());
  for (const Entry& entry : entries_) {
    out.String(entry.name);
    EncodeOutcomes(entry, out);
    out.Varint(entry.full ? 1 : 0);
    out.Varint(entry.endpoints.size());
    for (const Endpoint& endpoint : entry.endpoints) {
      out.Fixed(endpoint.id);
      out.String(endpoint.name == EndpointName({endpoint.id}) ? "" : endpoint.name);
      EncodeOutcomes(endpoint, out);
    }
  }
}

EntryLatencies EntryLatencies::Decode(WireReader& in) {
  const uint64_t first = in.Varint();
  const bool has_endpoints = first == kSecondLayout || first == kThirdLayout;
  const auto outcomes = [&] {
    return Outcomes{Histogram::Decode(in), in.Signed(), has_endpoints ? in.Varint() : 0};
  };
  EntryLatencies decoded;
  for (uint64_t left = has_endpoints ? in.Count() : first; left > 0; --left) {
    Entry& entry = decoded.At(in.String());
    static_cast<Outcomes&>(entry) = outcomes();
    if (first == kThirdLayout) entry.full = in.Varint() != 0;
    for (size_t more = has_endpoints ? in.Count() : 0; more > 0; --more) {
      Endpoint* endpoint = Find(entry, {in.Fixed<uint64_t>(), in.String()});
      Outcomes read = outcomes();
      if (endpoint != nullptr) static_cast<Outcomes&>(*endpoint) = std::move(read);
    }
    if (first == kSecondLayout && entry.endpoints.size() >= kMostEndpointsOfOld)
      entry.full = entry.WithEndpoints() < entry.histogram.Count();
  }
  return decoded;
}

}  // namespace stitch
