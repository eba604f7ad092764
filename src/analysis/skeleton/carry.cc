#include "analysis/skeleton/carry.h"

#include <algorithm>
#include <set>

#include "analysis/join/share.h"
#include "analysis/skeleton/push.h"
#include "base/core/compress.h"
#include "base/core/error.h"
#include "base/core/version.h"

namespace stitch::linking {
namespace {

// It follows those of the partitions' residues.
constexpr uint8_t kVersion = 8;
constexpr uint8_t kFirstCarryVersion = 6;  // Earlier ones are residues of partitions.
constexpr uint8_t kFirstCompressedVersion = 8;
constexpr size_t kMostBytes = size_t{64} << 30;

[[noreturn]] void Damaged() { throw Error("the join's residue lacks some of its hops"); }

// Calls `visit(skeleton, hop)` for each hop and trail that waits.
void ForEachWaiting(const Arrival& waiting, const Excerpts& excerpts, BundleReader& reader,
                    const auto& visit) {
  const auto excerpt = excerpts.find(waiting.lot);
  if (excerpt == excerpts.end()) Damaged();
  std::map<uint32_t, PackedHop> hops;
  join::LotTag tag;
  reader.Read(excerpt->second.view(), [&](PackedHop hop, uint64_t next) {
    tag.ReadNext(next);
    hops.emplace_hint(hops.end(), tag.id, hop);
  });
  for (const Bytes& records : {waiting.hops, waiting.trails}) {
    ForEachSkeleton(records.view(), [&](const Skeleton& skeleton) {
      const auto hop = hops.find(skeleton.id);
      if (hop == hops.end()) Damaged();
      visit(skeleton, hop->second);
    });
  }
}

// Adds hops whose tags number them on from the last.
void AddRenumbered(std::string_view bundles, WireWriter& out) {
  BundleReader reader;
  BundleWriter writer(out);
  reader.Read(bundles, [&](PackedHop hop, uint64_t) { writer.Add(hop, 0); });
  writer.End();
}

// It kept hops without the names of their streams, so each window's become one lot.
Carry OfPartition(const Bytes& stored) {
  join::Residue residue = join::Residue::Decode(stored.view());
  std::map<Window, std::array<WireWriter, 2>> lots;
  for (const auto& [bundles, window] : std::exchange(residue.waiting, {}))
    AddRenumbered(bundles, lots[window][0]);
  for (const auto& [bundles, window] : std::exchange(residue.trails, {}))
    AddRenumbered(bundles, lots[window][1]);
  Carry carry;
  std::vector<Bytes> pushes;
  const StreamId name = HashBytes(stored.view());
  for (const auto& [window, some] : lots) {
    const auto& [hops, trails] = some;
    const LotId lot{window, name};
    pushes.push_back(MakePush(lot, join::RecordsOf(hops.view(), trails.view())));
    residue.shares.push_back({pushes.back().view(), window});
    carry.hops[lot] = Bytes(std::string(hops.view()).append(trails.view()));
  }
  carry.residue = Bytes(residue.Encode());
  return carry;
}

// Collects one seat's part of some carries.
class Divider {
 public:
  explicit Divider(Seat seat) : seat_(seat) {}

  void Add(Carry added) {
    const Carry& carry = carries_.emplace_back(std::move(added));
    const join::Residue part = join::Residue::Decode(carry.residue.view());
    Take(part.marks, all_.marks, [](const join::Mark& mark) { return mark.link.connection; });
    Take(part.recent_covers, all_.recent_covers, &join::Cover::connection);
    Take(part.lingering_covers, all_.lingering_covers, &join::Cover::connection);
    Take(part.spent, all_.spent, &join::SpentCall::connection);
    Take(part.clients, all_.clients, &join::KnownClient::connection);
    Take(part.unserved, all_.unserved, &join::UnservedCall::connection);
    Take(part.served, all_.served, &join::ServedConnection::connection);
    // Each part that has these has them all.
    if (all_.servers.empty()) all_.servers = part.servers;
    if (all_.sightings.empty()) all_.sightings = part.sightings;
    if (all_.roll.empty()) all_.roll = part.roll;
    if (all_.gaps.empty()) all_.gaps = part.gaps;
    if (all_.regulars.empty()) all_.regulars = part.regulars;
    for (const join::WindowBytes& push : part.shares) {
      const Arrival& waiting = arrivals_.emplace_back(push.bytes);
      ForEachWaiting(waiting, carry.hops, reader_, [&](const Skeleton& skeleton, PackedHop hop) {
        if (Has(skeleton.link.connection)) lots_[waiting.lot][skeleton.id] = {&skeleton, hop};
      });
    }
  }

  Carry Finish() {
    Carry carry;
    std::vector<Bytes> pushes;
    for (const auto& [lot, hops] : lots_) {
      std::array<SkeletonWriter, 2> skeletons;
      WireWriter excerpt;
      BundleWriter whole(excerpt);
      for (uint32_t previous = 0; const auto& [id, both] : hops) {
        skeletons[(both.first->bits & Skeleton::kTrail) != 0].Add(*both.first);
        whole.Add(both.second, join::LotTag::OfClosed(id, std::exchange(previous, id)));
      }
      whole.End();
      pushes.push_back(MakePush(lot, skeletons[0], skeletons[1]));
      all_.shares.push_back({pushes.back().view(), lot.window});
      carry.hops[lot] = Bytes(excerpt.Take());
    }
    carry.residue = Bytes(all_.Encode());
    return carry;
  }

 private:
  bool Has(uint64_t connection) const {
    return join::LinkerOf(connection, seat_.linkers) == seat_.index;
  }
  template <typename T>
  void Take(const std::vector<T>& from, std::vector<T>& to, auto connection_of) const {
    std::ranges::copy_if(from, std::back_inserter(to),
                         [&](const T& one) { return Has(std::invoke(connection_of, one)); });
  }

  const Seat seat_;
  std::vector<Carry> carries_;
  std::vector<Arrival> arrivals_;
  BundleReader reader_;
  join::Residue all_;
  std::map<LotId, std::map<uint32_t, std::pair<const Skeleton*, PackedHop>>> lots_;
};

}  // namespace

// A disk holds two of these while a step is stored, and a burst of slow requests makes them large.
Bytes Carry::Encode() const {
  if (residue.empty()) return {};
  WireWriter out;
  out.String(residue.view());
  for (const auto& [lot, bundles] : hops) {
    out.Signed(lot.window);
    out.Fixed(lot.stream);
    out.String(bundles.view());
  }
  return Bytes(static_cast<char>(kVersion) + Compress(out.view()));
}

Carry Carry::Decode(const Bytes& stored) {
  if (stored.empty()) return {};
  if (static_cast<uint8_t>(stored.view()[0]) < kFirstCarryVersion) return OfPartition(stored);
  WireReader head(stored.view());
  const auto version = ReadVersion(head, kFirstCarryVersion, kVersion, "the join's residue");
  Bytes body = stored.Share(stored.view().substr(1));
  if (version >= kFirstCompressedVersion) {
    std::string whole;
    Decompress(body.view(), kMostBytes, whole);
    body = Bytes(std::move(whole));
  }
  WireReader in(body.view());
  Carry carry{body.Share(in.String())};
  while (!in.done()) {
    const LotId lot{in.Signed(), in.Fixed<StreamId>()};
    carry.hops[lot] = body.Share(in.String());
  }
  return carry;
}

Carry Carry::Divide(std::span<const Bytes> stored, Seat seat) {
  Divider divider(seat);
  for (const Bytes& part : stored) divider.Add(Decode(part));
  return divider.Finish();
}

Carry Carry::Acquaintances() const {
  const join::Residue all = join::Residue::Decode(residue.view());
  const join::Residue known{.servers = all.servers,
                            .sightings = all.sightings,
                            .roll = all.roll,
                            .regulars = all.regulars};
  return {Bytes(known.Encode())};
}

void Carry::AddTo(join::Taken& taken) const {
  const join::Residue decoded = join::Residue::Decode(residue.view());
  taken.AddMarks(decoded.marks);
  BundleReader reader;
  for (const join::WindowBytes& push : decoded.shares) {
    ForEachWaiting(Arrival(push.bytes), hops, reader, [&](const Skeleton& skeleton, PackedHop hop) {
      if (!(skeleton.bits & Skeleton::kTrail)) taken.AddWaiting(hop);
    });
  }
}

}  // namespace stitch::linking
