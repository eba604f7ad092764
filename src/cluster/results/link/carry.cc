#include "cluster/results/link/carry.h"

#include <algorithm>

#include "analysis/join/residue.h"
#include "analysis/skeleton/push.h"
#include "base/core/version.h"

namespace stitch::results {
namespace {

// It follows those of the partitions' residues.
constexpr uint8_t kVersion = 6;

template <typename T>
void Append(std::vector<T>& to, const std::vector<T>& from) {
  to.insert(to.end(), from.begin(), from.end());
}

// Adds hops whose tags number them on from the last.
void AddRenumbered(std::string_view bundles, WireWriter& out) {
  BundleReader reader;
  BundleWriter writer(out);
  reader.Read(bundles, [&](PackedHop hop, uint64_t) { writer.Add(hop, 0); });
  writer.End();
}

// Partitions kept hops without the names of their streams, so each window's become one lot.
Carry OfPartitions(std::span<const Bytes> stored) {
  struct Lot {
    WireWriter hops;
    WireWriter trails;
  };
  std::map<Window, Lot> lots;
  join::Residue all;
  for (const Bytes& bytes : stored) {
    const join::Residue part = join::Residue::Decode(bytes.view());
    for (const auto& [bundles, window] : part.waiting) AddRenumbered(bundles, lots[window].hops);
    for (const auto& [bundles, window] : part.trails) AddRenumbered(bundles, lots[window].trails);
    Append(all.marks, part.marks);
    Append(all.recent_covers, part.recent_covers);
    Append(all.lingering_covers, part.lingering_covers);
    Append(all.spent, part.spent);
    Append(all.servers, part.servers);
    Append(all.clients, part.clients);
    Append(all.sightings, part.sightings);
    all.roll += part.roll;
  }
  Carry carry;
  std::vector<Bytes> pushes;
  for (const auto& [window, lot] : lots) {
    const std::string records = join::RecordsOf(lot.hops.view(), lot.trails.view());
    all.shares.push_back(
        {pushes.emplace_back(linking::MakePush({window}, records)).view(), window});
    carry.hops[{window}] = Bytes(std::string(lot.hops.view()).append(lot.trails.view()));
  }
  carry.residue = Bytes(all.Encode());
  return carry;
}

}  // namespace

Bytes Carry::Encode() const {
  if (residue.empty()) return {};
  WireWriter out;
  out.Fixed(kVersion);
  out.String(residue.view());
  for (const auto& [lot, bundles] : hops) {
    out.Signed(lot.window);
    out.Fixed(lot.stream);
    out.String(bundles.view());
  }
  return Bytes(out.Take());
}

Carry Carry::Decode(std::span<const Bytes> stored) {
  if (stored.size() != 1 || stored[0].empty() || stored[0].view()[0] < kVersion)
    return OfPartitions(stored);
  const Bytes& bytes = stored[0];
  WireReader in(bytes.view());
  ExpectVersion(in, kVersion, "the join's residue");
  Carry carry{bytes.Share(in.String())};
  while (!in.done()) {
    const linking::LotId lot{in.Signed(), in.Fixed<StreamId>()};
    carry.hops[lot] = bytes.Share(in.String());
  }
  return carry;
}

void Carry::AddTo(join::Taken& taken) const {
  const join::Residue decoded = join::Residue::Decode(residue.view());
  taken.AddMarks(decoded.marks);
  for (const join::WindowBytes& push : decoded.shares) {
    const linking::Arrival waiting(push.bytes);
    std::vector<uint32_t> ids;
    ForEachSkeleton(waiting.hops.view(), [&](const Skeleton& hop) { ids.push_back(hop.id); });
    std::ranges::sort(ids);
    const auto whole = hops.find(waiting.lot);
    if (whole == hops.end()) throw Error("the join's residue lacks some of its hops");
    join::LotTag tag;
    BundleReader().Read(whole->second.view(), [&](PackedHop hop, uint64_t next) {
      tag.ReadNext(next);
      if (std::ranges::binary_search(ids, tag.id)) taken.AddWaiting(hop);
    });
  }
}

}  // namespace stitch::results
