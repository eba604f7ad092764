#include "analysis/explain/call_codec.h"

#include "base/core/error.h"

namespace stitch {
namespace {

// In the order of their bits in a row's mask. Most are 0.
void ForEachNumber(auto& sums, const auto& visit) {
  visit(sums.calls);
  visit(sums.ns);
  visit(sums.overlapped);
  for (auto* pool : {&sums.connections, &sums.workers}) {
    visit(pool->held);
    visit(pool->queued);
    visit(pool->places);
  }
  visit(sums.example.ns);
  visit(sums.latest);
  visit(sums.sampled);
  for (auto& time : sums.own) visit(time);
  for (auto& time : sums.on_path) visit(time);
}

template <typename T>
T AtMost(uint64_t value, T most) {
  if (value > static_cast<uint64_t>(most)) throw Error("a summary's calls are damaged");
  return static_cast<T>(value);
}

// The calls that hops at the route served. A tier's name alone will do as a route.
CallKey KeyOfRoute(std::string_view route, Fate fate) {
  const std::string_view tier = LastTier(route);
  return {route.substr(0, tier.data() - route.data()), tier, fate};
}

}  // namespace

void EncodeKey(const CallKey& key, NumberOfName number, WireWriter& out) {
  for (const std::string_view name : {key.caller, key.callee, key.peer, key.operation})
    out.Varint(number(name));
  out.Fixed(key.fate);
  out.Fixed(key.caller_fate);
  out.Fixed(key.outcome);
  out.Varint(key.code);
}

CallKey DecodeKey(WireReader& in, NameOfNumber name) {
  CallKey key;
  for (std::string_view* field : {&key.caller, &key.callee, &key.peer, &key.operation})
    *field = name(in.Varint());
  key.fate = AtMost(in.Varint(), Fate::kDropped);
  key.caller_fate = AtMost(in.Varint(), Fate::kTold);
  key.outcome = static_cast<Outcome>(AtMost(in.Varint(), kOutcomeNames.size() - 1));
  key.code = AtMost(in.Varint(), UINT32_MAX);
  return key;
}

void EncodeCalls(const CallTable& table, NumberOfName number, WireWriter& out) {
  for (const auto& [key, sums] : Bounded(table)) {
    EncodeKey(key, number, out);
    uint64_t mask = 0;
    int bit = 0;
    ForEachNumber(sums, [&](uint64_t value) { mask |= uint64_t{value != 0} << bit++; });
    out.Varint(mask);
    ForEachNumber(sums, [&](uint64_t value) {
      if (value != 0) out.Varint(value);
    });
    if (sums.example.ns != 0) {
      out.Signed(WrappingDifference(sums.example.id.window, sums.latest));
      out.Fixed(sums.example.id.hash);
    }
    sums.latencies.Encode(out);
  }
}

void MergeCalls(WireReader in, NameOfNumber name, CallTable& table) {
  while (!in.done()) {
    const CallKey key = DecodeKey(in, name);
    CallSums sums;
    uint64_t mask = in.Varint();
    ForEachNumber(sums, [&]<typename T>(T& value) {
      if (std::exchange(mask, mask >> 1) & 1)
        value = AtMost(in.Varint(), std::numeric_limits<T>::max());
    });
    AtMost(mask, 0);
    if (sums.example.ns != 0)
      sums.example.id = {WrappingSum(in.Signed(), sums.latest), in.Fixed<uint64_t>()};
    sums.latencies = Histogram::Decode(in);
    table[key] += sums;
  }
}

void MergeCalls(const OlderCounts& counts, const Names& names, CallTable& table) {
  std::map<CallKey, uint64_t> rest;
  for (const auto& [route, hops] : counts.hops)
    rest[KeyOfRoute(names[route], Fate::kUnseen)] += hops;
  for (const auto& [name, failed] : counts.failed) {
    std::string_view route = names[name];
    // A further end marks the failures that a caller got over.
    const bool tolerated = route.size() > 1 && LastTier(route).empty();
    route.remove_suffix(tolerated ? 1 : 0);
    CallKey key = KeyOfRoute(route, Fate::kError);
    if (!tolerated && !key.caller.empty()) key.caller_fate = Fate::kError;
    table[key].calls += failed;
    uint64_t& others = rest[KeyOfRoute(route, Fate::kUnseen)];
    others -= std::min(others, failed);
  }
  for (const auto& [key, calls] : rest) {
    if (calls > 0) table[key].calls += calls;
  }
}

}  // namespace stitch
