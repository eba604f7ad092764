#include "analysis/explain/selector.h"

#include <algorithm>
#include <bit>

#include "analysis/explain/owner.h"
#include "base/core/hash.h"
#include "base/core/number.h"

namespace stitch {
namespace {

constexpr char kVersion = 1;
constexpr size_t kBitsPerKey = 20;
constexpr int kProbes = 10;
constexpr size_t kLeastBytes = 16;

enum Salt : uint8_t { kEndpoint = 1, kTier, kHost, kClient, kTrace, kFailed };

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
    visit(1 + bit / 8, static_cast<char>(1 << bit % 8));
  }
}

}  // namespace

bool Selector::Passes(const Exchange& exchange) const {
  const Route& route = exchange.route;
  return (!failed || exchange.status == Status::kFailed) &&
         (!client || (exchange.client.address == client->address &&
                      (client->port == 0 || exchange.client.port == client->port))) &&
         (!endpoint || (route.id != 0 && (route.name == *endpoint || route.id == keyed_id ||
                                          route.id == EndpointId(*endpoint))));
}

bool Selector::PassesHops(const Request& request) const {
  const auto has = [&](const auto& name, auto field) {
    return !name || std::ranges::any_of(OwnNodes(request),
                                        [&](const Node& node) { return node.hop.*field == *name; });
  };
  return has(tier, &Hop::tier) && has(host, &Hop::host) && has(trace, &Hop::trace);
}

std::vector<uint64_t> Selector::Keys() const {
  std::vector<uint64_t> keys;
  if (endpoint && keyed_id == 0) keys.push_back(Mix(kEndpoint, EndpointId(*endpoint)));
  if (tier) keys.push_back(HashBytes(*tier) + kTier);
  if (host) keys.push_back(HashBytes(*host) + kHost);
  if (client) keys.push_back(KeyOf(kClient, client->address, client->port));
  if (trace) keys.push_back(KeyOf(kTrace, *trace));
  if (failed) keys.push_back(Mix(kFailed));
  return keys;
}

[[gnu::always_inline]] inline bool RequestIndexWriter::AddKey(uint64_t key) {
  const bool added = known_.Find(key, true).second;
  if (added) keys_.push_back(key);
  return added;
}

void RequestIndexWriter::Add(const Request& request) {
  const Hop& root = request.nodes.front().hop;
  if (root.route.id != 0 && AddKey(Mix(kEndpoint, root.route.id)) && !root.route.name.empty()) {
    AddKey(Mix(kEndpoint, EndpointId(root.route.name)));
  }
  if (AddKey(KeyOf(kClient, root.client.address, root.client.port))) {
    AddKey(KeyOf(kClient, root.client.address));
  }
  if (root.status == Status::kFailed) AddKey(Mix(kFailed));
  TraceId trace{};
  for (const Node& node : OwnNodes(request)) {
    // Each request's is new, so it is not looked up.
    if (node.hop.trace != TraceId{} && std::exchange(trace, node.hop.trace) != node.hop.trace) {
      keys_.push_back(KeyOf(kTrace, trace));
    }
    uint64_t& recent = recent_places_[node.hop.place % recent_places_.size()];
    if (std::exchange(recent, node.hop.place) == node.hop.place && recent != 0) continue;
    AddKey(HashBytes(node.hop.host) + kHost);
    AddKey(HashBytes(node.hop.tier) + kTier);
  }
}

std::string RequestIndexWriter::Finish() const {
  if (keys_.empty()) return "";
  const size_t bytes = std::max(keys_.size() * kBitsPerKey / 8, kLeastBytes);
  std::string index(1 + bytes, 0);
  index[0] = kVersion;
  for (const uint64_t key : keys_) {
    ForEachBit(key, bytes,
               [&](size_t byte, char bit) { index[byte] = static_cast<char>(index[byte] | bit); });
  }
  return index;
}

bool MayHold(std::string_view index, std::span<const uint64_t> keys) {
  if (index.size() < 2 || index[0] != kVersion) return true;
  bool all = true;
  for (const uint64_t key : keys) {
    ForEachBit(key, index.size() - 1,
               [&](size_t byte, char bit) { all &= (index[byte] & bit) != 0; });
  }
  return all;
}

}  // namespace stitch
