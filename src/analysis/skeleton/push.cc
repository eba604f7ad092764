#include "analysis/skeleton/push.h"

#include "analysis/explain/owner.h"
#include "analysis/graph/fields.h"
#include "analysis/graph/host_window.h"
#include "analysis/join/leads.h"
#include "analysis/join/origins.h"
#include "analysis/join/share.h"
#include "analysis/join/trail_walker.h"
#include "base/core/version.h"

namespace stitch::linking {
namespace {

constexpr uint8_t kVersion = 1;

class SkeletonMaker {
 public:
  void Add(PackedHop packed, join::LotTag tag, bool trail, SkeletonWriter& out) {
    packed.Decode(hop_);
    if (std::exchange(place_, hop_.place) != hop_.place) {
      tier_ = KeyOfTier(hop_.tier);
      host_ = HashBytes(hop_.host);
    }
    ListRanges();
    ListSegments(trail);
    const uint64_t precedence = join::PrecedenceOf(packed);
    out.Add({.traits = {tier_, hop_.route.id, hop_.clock_offset, host_,
                        static_cast<uint32_t>(precedence), hop_.doubts, hop_.flags, hop_.outcome,
                        hop_.status, tag.open},
             .guises = join::GuisesOf(hop_),
             .events = hop_.events,
             .start = hop_.start,
             .link = hop_.link,
             .id = tag.id,
             .bytes = static_cast<uint32_t>(packed.body().size()),
             .shape = static_cast<uint32_t>(precedence >> 32),
             .trail_size = trail ? hop_.request_size : 0,
             .waits = CountWaits()},
            ranges_, segments_);
  }

 private:
  void ListRanges() {
    ranges_.clear();
    for (const Call& call : hop_.calls) {
      ranges_.emplace_back() = {.link = call.link,
                                .size = call.size,
                                .answered = call.answered,
                                .reason = call.reason,
                                .outcome = call.outcome,
                                .start = call.start,
                                .end = call.end,
                                .transit = call.transit,
                                .server = ServerKey(AsKnownTo(hop_.host, call.server))};
    }
    for (const Lead& lead : hop_.leads)
      ranges_.push_back({.link = lead.link,
                         .lead = true,
                         .inferred = lead.evidence == Evidence::kInferred,
                         .end = lead.span});
  }

  void ListSegments(bool trail) {
    segments_.clear();
    std::optional<Kind> growing;  // The last segment's, if more may join it.
    for (const Segment& segment : hop_.segments) {
      const bool own = segment.call == kNone && !IsRemote(segment.kind);
      const bool leads = segment.call == kNone && segment.lead < join::kLeadsFollowed[0];
      const Kind kind =
          !own || (trail && join::NamesNothing(segment)) ? segment.kind : Kind::kUnknown;
      if (own && !leads && growing == kind && segments_.back().count < UINT8_MAX) {
        segments_.back().duration += segment.duration;
        segments_.back().count += trail;
        continue;
      }
      Skeleton::Segment& added = segments_.emplace_back() = {segment.duration, segment.call, kind};
      if (!own) added.reason = segment.reason;
      if (leads) added.lead = segment.lead;
      growing = own && !leads ? std::optional(kind) : std::nullopt;
    }
  }

  uint32_t CountWaits() const {
    uint32_t waits = 0;
    for (uint32_t last = kNone; const Segment& segment : hop_.segments) {
      if (segment.behind != kNone) waits += std::exchange(last, segment.behind) != segment.behind;
    }
    return waits;
  }

  Hop hop_;
  std::optional<uint64_t> place_;  // Of the next two.
  TierKey tier_ = 0;
  uint32_t host_ = 0;
  std::vector<Skeleton::Call> ranges_;
  std::vector<Skeleton::Segment> segments_;
};

Bytes Encode(LotId lot, const HostWindow& rest, const SkeletonWriter& hops,
             const SkeletonWriter& trails) {
  join::Splitter splitter(lot.window, {.lot = lot.stream}, 1);
  splitter.Add(rest);
  WireWriter out;
  out.Fixed(kVersion);
  out.Signed(lot.window);
  out.String(splitter.Finish().front().view());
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
  trails = Bytes(ReadSkeletons(in));
  hops = Bytes(ReadSkeletons(in));
}

}  // namespace stitch::linking
