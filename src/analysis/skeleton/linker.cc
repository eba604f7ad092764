#include "analysis/skeleton/linker.h"

#include "analysis/skeleton/planning.h"

namespace stitch::linking {

Linker::Linker(const LinkerOptions& options, std::string_view residue)
    : options_(options), matcher_(options.lookahead, options.waiting) {
  const join::Residue decoded = join::Residue::Decode(residue);
  if (!decoded.waiting.empty() || !decoded.trails.empty())
    throw Error("a linker was given the residue of a join partition");
  for (const join::WindowBytes& push : decoded.shares) {
    const Arrival waiting(push.bytes);
    matcher_.AddWaiting(waiting.lot.window, {waiting.share, waiting.hops});
    trails_.Add(waiting.lot, waiting.trails);
  }
  matcher_.AddResidue(decoded);
}

void Linker::Add(Arrival arrival) {
  const Window window = arrival.lot.window;
  if (arrival.ledger != Ledger()) ledgers_[window] += arrival.ledger;
  matcher_.AddRecords(window, {std::move(arrival.share), std::move(arrival.hops)});
  trails_.Add(arrival.lot, std::move(arrival.trails));
}

Plan Linker::Link(WindowRange windows, bool everything, bool strangers) {
  STITCH_CHECK(frontier_ <= windows.begin && windows.begin < windows.end);
  const join::Run run{windows, options_.lookahead, everything};
  std::map<Window, Gathering> gatherings = Gather(run, matcher_, trails_);
  while (!ledgers_.empty() && run.Reaches(ledgers_.begin()->first)) {
    const auto ledger = ledgers_.extract(ledgers_.begin());
    gatherings[run.Booking(ledger.key())].ledger += ledger.mapped();
  }
  Plan plan;
  auto suspects = matcher_.origins().TakeSuspects(run);
  for (auto& [window, gathering] : gatherings) {
    if (strangers) suspects[window].SuspectAll();
    AddTasks(std::move(gathering),
             {window, run.Visible(window), matcher_.servers(), suspects[window]},
             options_.task_bytes, plan);
  }
  // There is no other linker to tell.
  matcher_.TakeAliases();
  matcher_.origins().TakeNews();

  frontier_ = windows.end;
  matcher_.Close(run);
  matcher_.servers().Forget(frontier_);
  trails_.Close(run);
  return plan;
}

template <typename OfLot>
std::map<LotId, OfLot> Linker::GroupWaiting(const auto& add) const {
  std::map<LotId, OfLot> lots;
  auto last = lots.end();
  const auto visit = [&](Held hop, bool trail) {
    const LotId lot = hop.name().lot;
    if (last == lots.end() || last->first != lot) last = lots.try_emplace(lot).first;
    add(last->second, *hop.skeleton, trail);
  };
  matcher_.ForEachWaiting(frontier_, [&](const auto& hop) { visit(Held::Of(hop), false); });
  trails_.ForEachBefore(frontier_, [&](Held trail) { visit(trail, true); });
  return lots;
}

Linker::Saved Linker::Save() const {
  const auto lots = GroupWaiting<std::array<SkeletonWriter, 2>>(
      [](auto& writers, const Skeleton& hop, bool trail) { writers[trail].Add(hop); });
  join::Residue residue = matcher_.Save(true);
  uint64_t digest = residue.Digest();
  std::vector<Bytes> pushes;
  for (const auto& [lot, writers] : lots) {
    const std::string_view push = pushes.emplace_back(MakePush(lot, writers[0], writers[1])).view();
    residue.shares.push_back({push, lot.window});
    digest += HashBytes(push);
  }
  return {Bytes(residue.Encode()), digest};
}

HopsByLot Linker::Waiting() const {
  return GroupWaiting<std::vector<uint32_t>>(
      [](auto& ids, const Skeleton& hop, bool) { ids.push_back(hop.id); });
}

}  // namespace stitch::linking
