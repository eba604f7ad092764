#include "analysis/explain/entry_latencies.h"

#include <algorithm>
#include <ranges>

#include "analysis/explain/summary.h"
#include "analysis/explain/summary_tables.h"
#include "trace/event/operation_name.h"

namespace stitch {
namespace {

constexpr auto kJobs = static_cast<size_t>(Origin::kJob);
// The first layout had no endpoints or failures, and began with a count that is less than these.
constexpr uint64_t kSecondLayout = 127;
constexpr uint64_t kThirdLayout = 126;   // It says which entries are full.
constexpr uint64_t kFourthLayout = 125;  // It has origins, fates and sites.
constexpr uint64_t kFifthLayout = 124;   // It has the openings of listeners, and counts time-outs.
constexpr uint64_t kSixthLayout = 123;   // It has culprits, jobs and queues.

// Null if there is no room for another.
EntryLatencies::Endpoint* Find(EntryLatencies::Entry& entry, const Route& route) {
  auto& endpoints = entry.endpoints;
  const auto at = std::ranges::lower_bound(endpoints, route.id, {}, &EntryLatencies::Endpoint::id);
  if (at != endpoints.end() && at->id == route.id) {
    // Not every collector may have sent its name.
    if (!route.name.empty() && SaysMore(route.name, at->name)) at->name = route.name;
    return &*at;
  }
  if (endpoints.size() >= EntryLatencies::kMostEndpoints) return nullptr;
  entry.full |= endpoints.size() + 1 == EntryLatencies::kMostEndpoints;
  return &*endpoints.insert(at, {{}, route.id, EndpointName(route)});
}

void EncodeOutcomes(const Outcomes& outcomes, WireWriter& out) {
  outcomes.histogram.Encode(out);
  out.Signed(outcomes.slowest);
  outcomes.Encode(out);
}

// A status came with an endpoint. Without one, what failed was most likely hung up on.
void InferFates(EntryLatencies::Entry& entry, bool has_failures) {
  entry.dropped = entry.failed;
  for (EntryLatencies::Endpoint& endpoint : entry.endpoints) {
    entry.older += endpoint.older = endpoint.histogram.Count();
    entry.dropped -= std::min(entry.dropped, endpoint.failed);
  }
  const uint64_t all = entry.histogram.Count();
  if (entry.full) std::tie(entry.older, entry.dropped) = std::pair(all, 0);
  entry.unseen = all - std::min(all, entry.older + entry.dropped);
  if (!has_failures) entry.older = all;
}

}  // namespace

Outcomes& Outcomes::operator+=(const Outcomes& other) {
  histogram += other.histogram;
  slowest = std::max(slowest, other.slowest);
  Fates::operator+=(other);
  return *this;
}

EntryLatencies::Entry& EntryLatencies::Entry::operator+=(const Entry& other) {
  Outcomes::operator+=(other);
  full |= other.full;
  culprits += other.culprits;
  for (const Endpoint& each : other.endpoints) {
    Endpoint* own = Find(*this, {each.id, each.name});
    if (own == nullptr) continue;
    *own += each;
    own->culprits += each.culprits;
  }
  return *this;
}

uint64_t EntryLatencies::Entry::WithEndpoints() const {
  uint64_t requests = 0;
  for (const Endpoint& each : endpoints) requests += each.histogram.Count();
  return requests;
}

void EntryLatencies::Add(std::string_view entry, Nanos latency, const Route& route, Fate fate,
                         Code code, Origin origin, bool left, std::span<const Nanos> alike) {
  const auto add_to = [&](Outcomes& outcomes) {
    outcomes.Add(latency, fate, code, left);
    for (const Nanos other : alike) outcomes.Add(other, fate, code, left);
  };
  Entry& own = At(entries_[static_cast<size_t>(origin)], entry);
  add_to(own);
  if (route.id == 0) return;
  if (Endpoint* endpoint = Find(own, route)) add_to(*endpoint);
}

EntryLatencies::Entry& EntryLatencies::At(std::vector<Entry>& entries, std::string_view entry) {
  const auto find = [&] {
    return std::ranges::lower_bound(entries, entry, std::less(), &Entry::name);
  };
  auto at = find();
  if (at != entries.end() && at->name == entry) return *at;
  const size_t named = entries.size() - (!entries.empty() && entries[0].name.empty());
  if (named == kMostNames && !entry.empty()) {
    if (at == entries.end()) return At(entries, "");
    const Entry displaced = std::move(entries.back());
    entries.pop_back();
    At(entries, "") += displaced;
    at = find();
  }
  return *entries.insert(at, {{}, std::string(entry)});
}

void EntryLatencies::SetCulprits(const Summary& summary) {
  const SummaryTables& tables = summary.tables();
  for (Entry& entry : entries_ | std::views::join) entry.culprits = {};
  for (const auto& [key, table] : tables.traffic) {
    std::vector<Entry>& entries = entries_[static_cast<size_t>(key.origin)];
    const auto entry = std::ranges::find(entries, key.tier, &Entry::name);
    if (entry == entries.end()) continue;
    CulpritCounts counts(table, tables);
    entry->culprits += counts;
    const auto endpoint = std::ranges::find(entry->endpoints, key.endpoint, &Endpoint::name);
    if (endpoint != entry->endpoints.end()) endpoint->culprits = std::move(counts);
  }
}

EntryLatencies& EntryLatencies::operator+=(const EntryLatencies& other) {
  for (size_t origin = 0; origin < entries_.size(); ++origin) {
    for (const Entry& entry : other.entries_[origin]) At(entries_[origin], entry.name) += entry;
  }
  sites_ += other.sites_;
  launches_ += other.launches_;
  openings_ += other.openings_;
  queues_ += other.queues_;
  return *this;
}

void EntryLatencies::NameEndpoint(const Route& route) {
  for (Entry& entry : entries_ | std::views::join) {
    if (std::ranges::binary_search(entry.endpoints, route.id, {}, &Endpoint::id))
      Find(entry, route);
  }
}

void EntryLatencies::KeepEndpoints(const Wanted& wanted) {
  if (!wanted) sites_ = {};
  for (Entry& entry : entries_ | std::views::join) {
    std::erase_if(entry.endpoints,
                  [&](const Endpoint& each) { return !wanted || !wanted(entry.name, each); });
    entry.endpoints.shrink_to_fit();
  }
}

EntryLatencies EntryLatencies::Only(std::optional<Origin> origin) const {
  EntryLatencies only;
  for (size_t each = 0; each < entries_.size(); ++each) {
    if (origin && each != static_cast<size_t>(*origin)) continue;
    for (const Entry& entry : entries_[each])
      At(only.entries_[static_cast<size_t>(Origin::kOutside)], entry.name) += entry;
  }
  return only;
}

uint64_t EntryLatencies::CountOf(Origin origin) const {
  uint64_t requests = 0;
  for (const Entry& entry : entries(origin)) requests += entry.histogram.Count();
  return requests;
}

bool EntryLatencies::MayLack(const Traffic& traffic) const {
  const auto is_beyond = [&](const std::vector<Entry>& all) {
    return all.size() > kMostNames && traffic.entry > std::string_view(all.back().name);
  };
  return std::ranges::any_of(entries_, is_beyond) ||
         (traffic.endpoint && std::ranges::any_of(EntriesOf(traffic), [&](const Entry& entry) {
            return entry.full && traffic.entry.value_or(entry.name) == entry.name;
          }));
}

Outcomes EntryLatencies::OutcomesOf(const Traffic& traffic) const {
  Outcomes sum;
  for (const Entry& entry : EntriesOf(traffic)) {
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

const CulpritCounts* EntryLatencies::CulpritsOf(const Traffic& traffic) const {
  for (const Entry& entry : EntriesOf(traffic)) {
    if (entry.name != traffic.entry) continue;
    if (!traffic.endpoint) return &entry.culprits;
    const auto endpoint = std::ranges::find(entry.endpoints, *traffic.endpoint, &Endpoint::name);
    if (endpoint != entry.endpoints.end()) return &endpoint->culprits;
  }
  return nullptr;
}

void EntryLatencies::Encode(WireWriter& out) const {
  out.Varint(kSixthLayout);
  const auto write_entries = [&](const std::vector<Entry>& entries) {
    out.Varint(entries.size());
    for (const Entry& entry : entries) {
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
  };
  std::ranges::for_each(std::span(entries_).first(kJobs), write_entries);
  sites_.Encode(out);
  launches_.Encode(out);
  openings_.Encode(out);
  write_entries(entries_[kJobs]);
  for (const Entry& entry : entries_ | std::views::join) {
    entry.culprits.Encode(out);
    for (const Endpoint& endpoint : entry.endpoints) endpoint.culprits.Encode(out);
  }
  queues_.Encode(out);
}

EntryLatencies EntryLatencies::Decode(WireReader& in) {
  const uint64_t first = in.Varint();
  const bool timed = first == kFifthLayout || first == kSixthLayout;
  const bool current = timed || first == kFourthLayout;
  const bool has_endpoints = current || first == kSecondLayout || first == kThirdLayout;
  const auto outcomes = [&] {
    Outcomes read{{}, Histogram::Decode(in), in.Signed()};
    static_cast<Fates&>(read) =
        current ? Fates::Decode(in) : Fates{has_endpoints ? in.Varint() : 0};
    if (!timed) read.untimed = read.histogram.Count();
    return read;
  };
  const auto read_entries = [&](std::vector<Entry>& entries) {
    for (uint64_t left = has_endpoints ? in.Count() : first; left > 0; --left) {
      Entry& entry = At(entries, in.String());
      static_cast<Outcomes&>(entry) = outcomes();
      if (current || first == kThirdLayout) entry.full = in.Varint() != 0;
      for (size_t more = has_endpoints ? in.Count() : 0; more > 0; --more) {
        Endpoint* endpoint = Find(entry, {in.Fixed<uint64_t>(), in.String()});
        Outcomes read = outcomes();
        if (endpoint != nullptr) static_cast<Outcomes&>(*endpoint) = std::move(read);
      }
      if (first == kSecondLayout && entry.endpoints.size() >= kMostEndpointsOfOld)
        entry.full = entry.WithEndpoints() < entry.histogram.Count();
      if (!current) InferFates(entry, has_endpoints);
    }
  };
  EntryLatencies decoded;
  if (current) {
    std::ranges::for_each(std::span(decoded.entries_).first(kJobs), read_entries);
    decoded.sites_ = Sites::Decode(in, !timed);
    decoded.launches_ = Launches::Decode(in, timed);
    if (timed) decoded.openings_ = Launches::Decode(in, true);
  } else {
    read_entries(decoded.entries_[static_cast<size_t>(Origin::kOutside)]);
  }
  if (first != kSixthLayout) return decoded;
  read_entries(decoded.entries_[kJobs]);
  for (Entry& entry : decoded.entries_ | std::views::join) {
    entry.culprits = CulpritCounts::Decode(in);
    for (Endpoint& endpoint : entry.endpoints) endpoint.culprits = CulpritCounts::Decode(in);
  }
  decoded.queues_ = QueueCounts::Decode(in);
  return decoded;
}

}  // namespace stitch
