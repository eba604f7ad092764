#include "analysis/explain/sites.h"

#include <bit>
#include <bitset>
#include <numeric>

#include "base/core/error.h"
#include "base/core/hash.h"
#include "trace/event/endpoint.h"

namespace stitch {
namespace {

constexpr size_t kMostParts = 8;
constexpr uint64_t kSameGroup = 3;  // In place of a sort.

constexpr uint64_t kHasSlowest = 64;  // Added to the first bucket.

// Takes sites in order, and sums those that are equal.
class RowWriter {
 public:
  void Add(const Site& site, const SiteCounts& counts) {
    if (open_ && site == site_) return void(counts_ += counts);
    Flush();
    open_ = true;
    site_ = site;
    counts_ = counts;
  }
  Bytes Finish() {
    Flush();
    return Bytes(out_.Take());
  }

 private:
  void Flush() {
    if (!open_ || ++written_[site_.sort] > Sites::kMost[site_.sort]) return;
    const bool same = site_.sort == last_.sort && site_.tier == last_.tier;
    const size_t shared = std::ranges::mismatch(site_.name, last_.name).in1 - site_.name.begin();
    out_.Varint(shared << 2 | (same ? kSameGroup : site_.sort));
    if (!same) out_.String(site_.tier);
    out_.String(std::string_view(site_.name).substr(shared));
    counts_.Encode(out_);
    const auto& buckets = counts_.buckets;
    size_t first = 0;
    size_t end = buckets.size();
    while (end > 0 && buckets[end - 1] == 0) --end;
    while (first < end && buckets[first] == 0) ++first;
    const bool known = counts_.slowest != INT64_MAX;
    out_.Varint(first + (known ? kHasSlowest : 0));
    if (known) out_.Varint(counts_.slowest / kMicrosecond);
    out_.Varint(end - first);
    for (size_t i = first; i < end; ++i) out_.Varint(buckets[i]);
    std::swap(last_, site_);
  }

  WireWriter out_;
  std::array<size_t, Sites::kMost.size()> written_{};
  bool open_ = false;
  Site site_;
  SiteCounts counts_;
  Site last_;
};

struct RowReader {
  bool Next() {
    if (!NextSite()) return false;
    ReadCounts();
    return true;
  }
  bool NextSite() {
    if (in.done()) return false;
    const uint64_t lead = in.Varint();
    if ((lead & 3) != kSameGroup) {
      site.sort = static_cast<Site::Sort>(lead & 3);
      site.tier = in.String();
    }
    site.name.resize(std::min<uint64_t>(lead >> 2, site.name.size()));
    site.name += in.String();
    return true;
  }
  void SkipCounts() {
    for (int fates = std::popcount(in.Varint()); fates > 0; --fates) in.Varint();
    if (in.Varint() >= kHasSlowest) in.Varint();
    for (size_t buckets = in.Count(); buckets > 0; --buckets) in.Varint();
  }
  void ReadCounts() {
    // In place: copying the fates or all the buckets took a third of a long search's time.
    new (static_cast<Fates*>(&counts)) Fates(Fates::Decode(in));
    std::fill_n(counts.buckets.begin() + first, size, 0);
    first = in.Varint();
    counts.slowest = INT64_MAX;
    if (first >= kHasSlowest) {
      first -= kHasSlowest;
      counts.slowest = std::min<uint64_t>(in.Varint(), INT64_MAX / kMicrosecond) * kMicrosecond;
    }
    size = in.Count();
    if (first > SiteCounts::kBuckets || first + size > SiteCounts::kBuckets)
      throw Error("a head's sites are damaged");
    for (size_t i = 0; i < size; ++i) counts.buckets[first + i] = in.Varint();
    if (untimed) counts.untimed = std::reduce(counts.buckets.begin(), counts.buckets.end());
  }

  WireReader in;
  bool untimed = false;
  Site site{};
  SiteCounts counts{};
  uint64_t first = 0;  // Of the buckets that were read.
  size_t size = 0;
};

}  // namespace

SiteCounts& SiteCounts::operator+=(const SiteCounts& other) {
  Fates::operator+=(other);
  slowest = std::max(slowest, other.slowest);
  std::ranges::transform(buckets, other.buckets, buckets.begin(), std::plus());
  return *this;
}

Histogram SiteCounts::Spread() const {
  Histogram histogram;
  const auto first = std::ranges::find_if(buckets, std::identity());
  if (first == buckets.end()) return histogram;
  // So it grows only once.
  const auto end = std::find_if(buckets.rbegin(), buckets.rend(), std::identity()).base();
  for (const auto edge : {first, end})
    histogram.Add(Histogram::LowerBound(kFirst + (edge - buckets.begin()) * kWidth), 0);
  for (int bucket = 0; bucket < kBuckets; ++bucket) {
    const auto up_to = [&](int part) { return (buckets[bucket] * part + kWidth / 2) / kWidth; };
    for (int part = 0; part < kWidth && buckets[bucket] > 0; ++part) {
      const Nanos latency = Histogram::LowerBound(kFirst + bucket * kWidth + part);
      if (const uint64_t count = up_to(part + 1) - up_to(part))
        histogram.Add(std::min(latency, slowest), count);
    }
  }
  return histogram;
}

// A callee takes as long as its caller saw, so a slow link counts for its host too.
void Sites::Add(const Request& request, uint64_t times) {
  Table& table = added_ ? *added_ : added_.emplace();
  const std::span<const Node> nodes = OwnNodes(request);
  std::vector<Table::Visit>& visits = table.visits;
  std::vector<uint8_t>& served = table.served;
  if (visits.size() < nodes.size()) visits.resize(nodes.size());
  uint32_t calls = 0;
  for (size_t index = 0; const Node& node : nodes)
    visits[index++].first_call = std::exchange(calls, calls + node.hop.calls.size());
  served.assign(calls, 0);
  for (size_t index = 0; const Node& node : nodes) {
    const Hop& hop = node.hop;
    const auto host = [&] {
      return Site{Site::kHost, std::string(hop.tier), std::string(hop.host)};
    };
    Table::Row& own =
        table.At(hop.place != 0 ? hop.place : Mix(~HashBytes(hop.tier), HashBytes(hop.host)), host);
    const uint64_t tier = visits[index++].tier = own.tier;
    if (node.parent == kNone || node.call >= nodes[node.parent].hop.calls.size()) {
      node.parent == kNone
          ? own.counts.Add(request.latency, FateOfRequest(hop), hop.code, WasLeft(hop), times)
          : own.counts.Add(hop.end - hop.start, FateOf(hop), hop.code, false, times);
      continue;
    }
    const Hop& caller = nodes[node.parent].hop;
    const Call& call = caller.calls[node.call];
    const Nanos latency = call.end - call.start;
    own.counts.Add(latency, FateOf(hop), hop.code, false, times);
    const Table::Visit& above = visits[node.parent];
    if (std::exchange(served[above.first_call + node.call], 1)) continue;
    --calls;
    const auto edge = [&] {
      return Site{Site::kCallee, std::string(caller.tier), std::string(hop.tier)};
    };
    table.At(above.tier * 3 + tier, edge)
        .counts.Add(latency, FateOf(caller, call, &hop), hop.code, WasLeft(call), times);
  }
  if (calls == 0) return;
  size_t index = 0;
  for (size_t node = 0; node < nodes.size(); ++node) {
    for (const Call& call : nodes[node].hop.calls) {
      if (served[index++]) continue;
      const auto peer = [&] {
        return Site{Site::kPeer, std::string(nodes[node].hop.tier), EndpointText(call.server)};
      };
      const auto address = std::bit_cast<std::array<uint64_t, 2>>(call.server.address);
      table.At(Mix(Mix(address[0], address[1]), visits[node].tier + call.server.port), peer)
          .counts.Add(call.end - call.start, FateOf(nodes[node].hop, call, nullptr), call.code,
                      WasLeft(call), times);
    }
  }
}

Sites::Table::Row& Sites::Table::AddRow(uint64_t key, Site site) {
  by_key.Find(key, rows.size());
  const uint64_t tier = HashBytes(site.tier);
  return rows.emplace_back(Row{std::move(site), tier});
}

Bytes Sites::Table::Pack() const {
  std::vector<const Row*> sorted;
  sorted.reserve(rows.size());
  for (const Row& row : rows) sorted.push_back(&row);
  std::ranges::sort(sorted, {}, &Row::site);
  RowWriter out;
  for (const Row* row : sorted) out.Add(row->site, row->counts);
  return out.Finish();
}

Sites::Part Sites::Merge(std::span<const Part> parts) {
  std::vector<RowReader> readers;
  for (const Part& part : parts) {
    if (!readers.emplace_back(WireReader(part.rows.view()), part.untimed).Next())
      readers.pop_back();
  }
  RowWriter out;
  for (Site least; !readers.empty();) {
    least = std::ranges::min_element(readers, {}, &RowReader::site)->site;
    for (auto at = readers.begin(); at != readers.end();) {
      const bool has_it = at->site == least;
      if (has_it) out.Add(least, at->counts);
      at = has_it && !at->Next() ? readers.erase(at) : at + 1;
    }
  }
  return {out.Finish()};
}

Sites::Part Sites::Packed() const {
  std::vector<Part> parts = parts_;
  if (added_) parts.push_back({added_->Pack()});
  return parts.size() == 1 ? parts[0] : Merge(parts);
}

void Sites::Encode(WireWriter& out) const {
  const Part all = Packed();
  out.String((all.untimed ? Merge({&all, 1}) : all).rows.view());
}

Sites& Sites::operator+=(const Sites& other) {
  parts_.insert(parts_.end(), other.parts_.begin(), other.parts_.end());
  if (other.added_) parts_.push_back({other.added_->Pack()});
  if (parts_.size() > kMostParts) parts_ = {Merge(parts_)};
  return *this;
}

void Sites::ForEach(const std::function<void(const Site&, const SiteCounts&)>& visit) const {
  const Part packed = Packed();
  for (RowReader rows{WireReader(packed.rows.view()), packed.untimed}; rows.Next();)
    visit(rows.site, rows.counts);
}

std::vector<SiteCounts> Sites::Of(std::span<const Site> wanted) const {
  std::bitset<4096> names;
  const auto mark = [&](std::string_view name) {
    size_t sum = 0;
    for (const unsigned char byte : name) sum = 33 * sum + byte;
    return sum % names.size();
  };
  for (const Site& site : wanted) names.set(mark(site.name));
  std::vector<SiteCounts> sums(wanted.size());
  const Part packed = Packed();
  RowReader rows{WireReader(packed.rows.view()), packed.untimed};
  const auto add_to = [&](const Site& site) {
    const auto at = std::ranges::lower_bound(wanted, site);
    if (at != wanted.end() && *at == site) sums[at - wanted.begin()] += rows.counts;
  };
  while (rows.NextSite()) {
    const bool is_host = rows.site.sort == Site::kHost;
    if (is_host && !names[mark(rows.site.name)]) {
      rows.SkipCounts();
      continue;
    }
    rows.ReadCounts();
    add_to(rows.site);
    if (!is_host) add_to({Site::kCalls, rows.site.tier});
  }
  return sums;
}

Sites Sites::Decode(WireReader& in, bool untimed) {
  Sites sites;
  if (const std::string_view rows = in.String(); !rows.empty())
    sites.parts_.push_back({Bytes(std::string(rows)), untimed});
  return sites;
}

}  // namespace stitch
