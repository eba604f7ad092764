#include "analysis/skeleton/push.h"

#include "analysis/graph/doubts.h"
#include "analysis/graph/fields.h"
#include "analysis/graph/host_window.h"
#include "analysis/join/leads.h"
#include "analysis/join/share.h"
#include "analysis/skeleton/traits.h"
#include "base/core/version.h"

namespace stitch::linking {
namespace {

constexpr uint8_t kVersion = 2;
constexpr size_t kMostHeadBytes = 96;

// Of a closed hop it reads only the first bytes, or for a preview all but its path.
class SkeletonMaker {
 public:
  SkeletonMaker(join::Splitter& splitter, bool preview) : splitter_(splitter), preview_(preview) {}

  [[gnu::always_inline]] void Add(PackedHop packed, join::LotTag tag, bool trail,
                                  std::span<SkeletonWriter> linkers) {
    const PackedHop::Outline hop = packed.outline();
    SkeletonWriter& out =
        linkers[linkers.size() == 1 ? 0 : join::LinkerOf(hop.link.connection, linkers.size())];
    Skeleton skeleton{.link = hop.link, .id = tag.id, .bytes = hop.body_bytes};
    if (trail) {
      skeleton.trail = {join::PrecedenceOf(packed), hop.request_size};
      skeleton.bits =
          Skeleton::kTrail | (join::IsStall(hop.duration, hop.flags) ? Skeleton::kStall : 0);
      return out.Add(skeleton, hop.calls);
    }
    skeleton.events = hop.events;
    if (preview_) skeleton.events.checksum = traits_.Read(packed).AsChecksum();
    skeleton.start = hop.cluster_start;
    skeleton.guises = GuisesOf(hop);
    skeleton.bits = (tag.open ? Skeleton::kOpen : 0) |
                    (hop.flags & kHopSetUp && !MayBeRequest(packed) ? Skeleton::kSetUp : 0) |
                    (hop.flags & kHopTruncated ? Skeleton::kTruncated : 0);
    if (!tag.open) splitter_.AddCalls(hop.calls);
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

  [[gnu::noinline]] bool MayBeRequest(PackedHop set_up) {
    set_up.Decode(decoded_);
    return decoded_.doubts.Has(Doubt::kMayBeSetUp);
  }

  std::string_view Awaited(PackedHop packed, std::string_view ranges) {
    if (ranges.empty()) return {};
    packed.Decode(decoded_);
    const uint32_t awaited = decoded_.segments.back().call;
    if (awaited == kNone) return {};
    WireReader in(ranges);
    for (uint32_t call = 0; call < awaited; ++call) CallRange::Decode(in);
    const std::string_view from = in.rest();
    CallRange::Decode(in);
    return from.substr(0, from.size() - in.left());
  }

  join::Splitter& splitter_;
  const bool preview_;
  TraitsReader traits_;
  HashIndex<Guises> guises_;  // By place and the client's address.
  Hop decoded_;
};

Bytes Encode(Window window, std::string_view share, const SkeletonWriter& hops,
             const SkeletonWriter& trails) {
  WireWriter out;
  out.Open(share.size() + hops.size() + trails.size() + kMostHeadBytes);
  out.Fixed(kVersion);
  out.Signed(window);
  out.String(share);
  trails.AppendTo(out);
  hops.AppendTo(out);
  return Bytes(out.Take());
}

}  // namespace

std::vector<Bytes> MakePushes(LotId lot, std::string_view host_window, size_t linkers,
                              bool preview) {
  const HostWindow host = HostWindow::Decode(host_window);
  join::Splitter splitter(host, linkers);
  SkeletonMaker maker(splitter, preview);
  join::LotTag tag;
  const auto take = [&](std::string_view bundle, bool trail) {
    std::vector<SkeletonWriter> out(linkers);
    for (SkeletonWriter& one : out) one.Reserve(trail ? 0 : bundle.size() / 2 / linkers);
    BundleReader().Read(bundle, [&](PackedHop hop, uint64_t next) {
      tag.ReadNext(next);
      maker.Add(hop, tag, trail, out);
    });
    return out;
  };
  const std::vector<SkeletonWriter> hops = take(host.bundle, false);
  const std::vector<SkeletonWriter> trails = take(host.trails, true);
  std::vector<Bytes> pushes;
  pushes.reserve(linkers);
  for (size_t i = 0; i < linkers; ++i)
    pushes.push_back(Encode(lot.window, splitter.Finish(lot.stream, i), hops[i], trails[i]));
  return pushes;
}

Bytes MakePush(LotId lot, const SkeletonWriter& hops, const SkeletonWriter& trails) {
  return Encode(lot.window, join::Splitter({}, 1).Finish(lot.stream, 0), hops, trails);
}

Bytes MakePush(Window window, std::string_view share) { return Encode(window, share, {}, {}); }

Arrival::Arrival(std::string_view push) {
  WireReader in(push);
  const bool has_networks = ReadVersion(in, 1, kVersion, "a push of skeletons") >= 2;
  lot.window = in.Signed();
  if (lot.window < WindowOf(INT64_MIN) || lot.window > WindowOf(INT64_MAX))
    throw Error("a push of skeletons is of no window");
  share = Bytes(std::string(in.String()));
  const join::Share decoded = join::Share::Decode(share.view());
  lot.stream = decoded.stream;
  ledger = decoded.ledger;
  trails = Bytes(ReadSkeletons(in, true));
  hops = Bytes(ReadSkeletons(in, false, has_networks));
}

}  // namespace stitch::linking
