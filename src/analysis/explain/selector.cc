#include "analysis/explain/selector.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "analysis/explain/owner.h"
#include "base/core/hash.h"
#include "base/core/number.h"
#include "base/core/wire.h"

namespace stitch {
namespace {

constexpr char kVersion = 2;  // The first had no peaks and no ids.
constexpr size_t kBitsPerKey = 20;
constexpr int kProbes = 10;
constexpr size_t kLeastBytes = 16;

enum Salt : uint8_t { kEndpoint = 1, kTier, kHost, kClient, kTrace, kFailed, kEntry, kAny, kAsked };

uint64_t KeyOf(Salt salt, const std::array<uint8_t, 16>& bytes, uint64_t more = 0) {
  const auto halves = std::bit_cast<std::array<uint64_t, 2>>(bytes);
  return Mix(Mix(halves[0] + salt, halves[1]), more);
}

// An id in hex, or else the hash of a name, under which the index also has a named endpoint.
uint64_t EndpointId(std::string_view text) {
  uint64_t id = 0;
  return text.size() == 16 && ParseNumber(text, id, 16) ? id : HashBytes(text);
}

void ForEachBit(uint64_t key, size_t bytes, const auto& visit) {
  const uint64_t step = Mix(key) | 1;
  for (int probe = 0; probe < kProbes; ++probe, key += step) {
    const auto bit = static_cast<size_t>(static_cast<unsigned __int128>(key) * (8 * bytes) >> 64);
    visit(bit / 8, static_cast<char>(1 << bit % 8));
  }
}

Peaks::Key PeakKeyOf(uint64_t key, Origin origin, Peaks::Sort sort) {
  return Peaks::KeyOf(Mix(key, static_cast<uint64_t>(origin)), sort);
}

std::string EncodeIndex(std::string_view peaks, std::string_view filter) {
  WireWriter out;
  out.Fixed(kVersion);
  out.String(peaks);
  out.Raw(filter);
  return out.Take();
}

struct Index {
  explicit Index(std::string_view bytes) {
    if (bytes.empty() || bytes[0] < 1 || bytes[0] > kVersion) return;
    WireReader in(bytes.substr(1));
    if (bytes[0] > 1) peaks = in.String();
    filter = in.rest();
  }

  std::string_view peaks;
  std::string_view filter;
};

}  // namespace

bool Selector::Passes(const Exchange& exchange) const {
  const Route& route = exchange.route;
  return (!failed || exchange.failed) &&
         (!client || exchange.client == *client ||
          (client->port == 0 &&
           (exchange.client.address == client->address ||
            (exchange.forwarded_for == client->address && client->address != Asker::Address{})))) &&
         (!endpoint || (route.id != 0 && (route.name == *endpoint || route.id == keyed_id ||
                                          route.id == EndpointId(*endpoint))));
}

bool Selector::PassesHops(const Request& request) const {
  const auto has = [&](const auto& name, auto field) {
    return !name || std::ranges::any_of(OwnNodes(request), [&](const Node& node) {
      return std::invoke(field, node.hop) == *name;
    });
  };
  return has(tier, &Hop::tier) && has(host, &Hop::host) && has(trace, &Hop::trace) &&
         has(request_id, [](const Hop& hop) { return hop.asker.request_id(); });
}

std::vector<uint64_t> Selector::Keys() const {
  std::vector<uint64_t> keys;
  if (endpoint && keyed_id == 0) keys.push_back(Mix(kEndpoint, EndpointId(*endpoint)));
  if (tier) keys.push_back(HashBytes(*tier) + kTier);
  if (host) keys.push_back(HashBytes(*host) + kHost);
  if (client) keys.push_back(KeyOf(kClient, client->address, client->port));
  if (trace) keys.push_back(KeyOf(kTrace, *trace));
  if (request_id) keys.push_back(HashBytes(*request_id) + kAsked);
  if (failed) keys.push_back(Mix(kFailed));
  return keys;
}

PeakKeys::PeakKeys(const Selector& selector, const std::optional<std::string>& entry,
                   std::optional<Origin> origin) {
  Selector names = selector;
  names.client.reset();
  names.trace.reset();
  names.request_id.reset();
  std::vector<uint64_t> keys = names.Keys();
  keys.push_back(entry ? HashBytes(*entry) + kEntry : Mix(kAny));
  for (size_t index = 0; index < kOriginNames.size(); ++index) {
    const auto each = static_cast<Origin>(index);
    if (origin.value_or(each) != each) continue;
    std::vector<Peaks::Key>& own = of_origins_.emplace_back();
    for (const uint64_t key : keys) own.push_back(PeakKeyOf(key, each, Peaks::kName));
    if (selector.client)
      own.push_back(PeakKeyOf(KeyOf(kClient, selector.client->address), each, Peaks::kClient));
  }
}

Nanos PeakKeys::BoundIn(std::string_view peaks) const {
  Nanos bound = Peaks::kNoRequest;
  for (const auto& keys : of_origins_) bound = std::max(bound, Peaks::Bound(peaks, keys));
  return bound;
}

[[gnu::always_inline]] inline void RequestIndexWriter::Note(const Request& request, uint64_t hash,
                                                            const auto& make_row) {
  const auto [index, added] = by_hash_.Find(hash, rows_.size());
  if (added) [[unlikely]]
    rows_.emplace_back(make_row()).slowest.fill(Peaks::kNoRequest);
  Nanos& slowest = rows_[index].slowest[static_cast<size_t>(request.origin)];
  slowest = std::max({slowest, request.latency, Nanos{0}});
}

void RequestIndexWriter::Add(const Request& request) {
  const auto place_of = [](const Hop& hop) {
    return hop.place != 0 ? hop.place : Mix(HashBytes(hop.host), HashBytes(hop.tier));
  };
  const Hop& root = request.nodes.front().hop;
  keys_.push_back(Mix(request.id.hash));
  Note(request, Mix(kEntry, place_of(root)),
       [&] { return Row{{HashBytes(root.tier) + kEntry, Mix(kAny)}}; });
  if (const Route& route = root.route; route.id != 0) {
    // Another collector may send the same id without its name.
    Note(request, Mix(kEndpoint + route.name.size(), route.id), [&] {
      return Row{{Mix(kEndpoint, route.id),
                  route.name.empty() ? 0 : Mix(kEndpoint, EndpointId(route.name))}};
    });
  }
  const uint64_t client = KeyOf(kClient, root.client.address);
  Note(request, client, [&] { return Row{{client}, Peaks::kClient}; });
  if (const Asker::Address address = root.asker.forwarded_for(); address != Asker::Address{}) {
    const uint64_t forwarded = KeyOf(kClient, address);
    Note(request, forwarded, [&] { return Row{{forwarded}, Peaks::kClient}; });
  }
  const uint64_t port = KeyOf(kClient, root.client.address, root.client.port);
  if (ports_.Find(port, true).second) keys_.push_back(port);
  if (HasFailed(root)) Note(request, Mix(kFailed), [] { return Row{{Mix(kFailed)}}; });
  TraceId trace{};
  std::string_view id;
  for (const Node& node : OwnNodes(request)) {
    const Hop& hop = node.hop;
    // Each request's is new, so it is not looked up.
    if (hop.trace != TraceId{} && std::exchange(trace, hop.trace) != hop.trace)
      keys_.push_back(KeyOf(kTrace, trace));
    if (const auto own = hop.asker.request_id(); !own.empty() && std::exchange(id, own) != own)
      keys_.push_back(HashBytes(id) + kAsked);
    Note(request, place_of(hop),
         [&] { return Row{{HashBytes(hop.host) + kHost, HashBytes(hop.tier) + kTier}}; });
  }
}

std::string RequestIndexWriter::Finish() const {
  if (keys_.empty()) return "";
  std::vector<uint64_t> keys = keys_;
  HashIndex<bool> known(rows_.size());
  Peaks peaks;
  for (const Row& row : rows_) {
    for (const uint64_t key : row.keys) {
      if (key == 0) continue;
      if (known.Find(key, true).second) keys.push_back(key);
      for (size_t origin = 0; origin < row.slowest.size(); ++origin) {
        if (row.slowest[origin] != Peaks::kNoRequest)
          peaks.Add(PeakKeyOf(key, static_cast<Origin>(origin), row.sort), row.slowest[origin]);
      }
    }
  }
  std::string filter(std::max(keys.size() * kBitsPerKey / 8, kLeastBytes), 0);
  for (const uint64_t key : keys) {
    ForEachBit(key, filter.size(), [&](size_t byte, char bit) {
      filter[byte] = static_cast<char>(filter[byte] | bit);
    });
  }
  return EncodeIndex(peaks.Encode(), filter);
}

bool MayHold(std::string_view index, std::span<const uint64_t> keys) {
  const std::string_view filter = Index(index).filter;
  if (filter.empty()) return true;
  bool all = true;
  for (const uint64_t key : keys) {
    ForEachBit(key, filter.size(),
               [&](size_t byte, char bit) { all &= (filter[byte] & bit) != 0; });
  }
  return all;
}

bool MayHoldRequest(std::string_view index, uint64_t hash) {
  return !index.starts_with(kVersion) || MayHold(index, std::array{Mix(hash)});
}

std::string_view PeaksIn(std::string_view index) { return Index(index).peaks; }

std::string WithoutPeaks(std::string_view index) {
  return PeaksIn(index).empty() ? std::string(index) : EncodeIndex("", Index(index).filter);
}

}  // namespace stitch
