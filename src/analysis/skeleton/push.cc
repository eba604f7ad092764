#include "analysis/skeleton/push.h"

#include "analysis/graph/fields.h"
#include "analysis/graph/host_window.h"
#include "analysis/join/leads.h"
#include "analysis/join/share.h"
#include "base/core/version.h"

namespace stitch::linking {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kMostHeadBytes = 96;

// It reads only the first bytes of a closed hop.
class SkeletonMaker {
 public:
  [[gnu::always_inline]] void Add(PackedHop packed, join::LotTag tag, bool trail,
                                  SkeletonWriter& out) {
    const PackedHop::Outline hop = packed.outline();
    Skeleton skeleton{.link = hop.link, .id = tag.id, .bytes = hop.body_bytes};
    if (trail) {
      skeleton.trail = {join::PrecedenceOf(packed), hop.request_size};
      skeleton.bits =
          Skeleton::kTrail | (join::IsStall(hop.duration, hop.flags) ? Skeleton::kStall : 0);
      return out.Add(skeleton, hop.calls);
    }
    skeleton.events = hop.events;
    skeleton.start = hop.cluster_start;
    skeleton.guises = GuisesOf(hop);
    skeleton.bits =
        (tag.open ? Skeleton::kOpen : 0) | (hop.flags & kHopSetUp ? Skeleton::kSetUp : 0);
    out.Add(skeleton, tag.open ? Awaited(packed, hop.calls) : hop.calls);
  }

 private:
  [[gnu::always_inline]] Guises GuisesOf(const PackedHop::Outline& hop) {
    const auto address = std::bit_cast<std::array<uint64_t, 2>>(hop.client.address);
    const auto [guises, added] =
        guises_.Find(Mix(Mix(address[0] + hop.place->hash) + address[1]), {});
    if (added) guises = hop.guises();
    return guises;
  }

  std::string_view Awaited(PackedHop packed, std::string_view ranges) {
    if (ranges.empty()) return {};
    packed.Decode(open_hop_);
    const uint32_t awaited = open_hop_.segments.back().call;
    if (awaited == kNone) return {};
    WireReader in(ranges);
    for (uint32_t call = 0; call < awaited; ++call) CallRange::Decode(in);
    const std::string_view from = in.rest();
    CallRange::Decode(in);
    return from.substr(0, from.size() - in.left());
  }

  HashIndex<Guises> guises_;  // By place and the client's address.
  Hop open_hop_;
};

Bytes Encode(LotId lot, const HostWindow& rest, const SkeletonWriter& hops,
             const SkeletonWriter& trails) {
  join::Splitter splitter(lot.window, {.lot = lot.stream}, 1);
  splitter.Add(rest);
  const Bytes share = splitter.Finish().front();
  WireWriter out;
  out.Open(share.size() + hops.size() + trails.size() + kMostHeadBytes);
  out.Fixed(kVersion);
  out.Signed(lot.window);
  out.String(share.view());
  trails.AppendTo(out);
  hops.AppendTo(out);
  return Bytes(out.Take());
}

}  // namespace

Bytes MakePush(LotId lot, std::string_view host_window) {
  HostWindow host = HostWindow::Decode(host_window);
  SkeletonMaker maker;
  join::LotTag tag;
  const auto take = [&](std::string_view& bundle, bool trail) {
    SkeletonWriter out;
    if (!trail) out.Reserve(bundle.size() / 2);
    BundleReader().Read(std::exchange(bundle, {}), [&](PackedHop hop, uint64_t next) {
      tag.ReadNext(next);
      maker.Add(hop, tag, trail, out);
    });
    return out;
  };
  const SkeletonWriter hops = take(host.bundle, false);
  const SkeletonWriter trails = take(host.trails, true);
  return Encode(lot, host, hops, trails);
}

Bytes MakePush(LotId lot, const SkeletonWriter& hops, const SkeletonWriter& trails) {
  return Encode(lot, {}, hops, trails);
}

Arrival::Arrival(std::string_view push) {
  WireReader in(push);
  ExpectVersion(in, kVersion, "a push of skeletons");
  lot.window = in.Signed();
  if (lot.window < WindowOf(INT64_MIN) || lot.window > WindowOf(INT64_MAX))
    throw Error("a push of skeletons is of no window");
  share = Bytes(std::string(in.String()));
  const join::Share decoded = join::Share::Decode(share.view());
  lot.stream = decoded.origin.lot;
  WireReader cargo(decoded.cargo);
  ledger = DecodeLedger(cargo);
  trails = Bytes(ReadSkeletons(in, true));
  hops = Bytes(ReadSkeletons(in, false));
}

}  // namespace stitch::linking
