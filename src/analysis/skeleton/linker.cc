#include "analysis/skeleton/linker.h"

#include "analysis/skeleton/loose.h"
#include "analysis/skeleton/planning.h"
#include "base/core/error.h"

namespace stitch::linking {

Linker::Linker(const LinkerOptions& options, std::string_view residue)
    : options_(options), matcher_(options.lookahead, options.preview.has_value()) {
  join::Residue decoded = join::Residue::Decode(residue);
  if (!decoded.waiting.empty() || !decoded.trails.empty())
    throw Error("a linker was given the residue of a join partition");
  for (const join::WindowBytes& push : decoded.shares) {
    const Arrival waiting(push.bytes);
    matcher_.AddWaiting(waiting.lot.window, {waiting.share, waiting.hops});
    trails_.Add(waiting.lot, waiting.trails);
  }
  matcher_.AddResidue(decoded);
  if (!options.preview) first_state_ = StateWithoutHops(std::move(decoded));
}

Linker::~Linker() = default;

void Linker::Add(Arrival arrival) {
  const Window window = arrival.lot.window;
  if (arrival.ledger != Ledger()) ledgers_[window] += arrival.ledger;
  steps_.Add(window, Attendance::StepOf(join::Share::Decode(arrival.share.view()).attendances));
  matcher_.AddRecords(window, {std::move(arrival.share), std::move(arrival.hops)});
  trails_.Add(arrival.lot, std::move(arrival.trails));
}

Plan Linker::Link(WindowRange windows, bool everything, const Apartness* apart) {
  STITCH_CHECK(options_.seat.linkers == 1);
  Begin(windows, everything, apart);
  Excerpts none;
  Caution calm;
  return Finish({}, none, calm);
}

Outbox Linker::Begin(WindowRange windows, bool everything, const Apartness* apart) {
  STITCH_CHECK(!gatherer_ && frontier_ <= windows.begin && windows.begin < windows.end);
  run_ = {windows, options_.lookahead, everything, steps_.TakeWithin(windows, everything)};
  std::optional<std::string> state;
  if (apart != nullptr && apart->saves_state)
    state = frontier_ == INT64_MIN ? first_state_ : StateWithoutHops(matcher_.Save());
  first_state_ = std::string();
  if (apart != nullptr)
    loose_ = std::make_unique<LooseNotes>(run_, options_.seat, *apart, std::move(state));
  gatherer_ = std::make_unique<Gatherer>(run_, options_.seat, matcher_, trails_,
                                         options_.preview.has_value(), loose_.get());
  gatherer_->Begin();
  return gatherer_->TakePulls();
}

Outbox Linker::Pull(std::span<const Bytes> letters) {
  gatherer_->Serve(letters);
  return gatherer_->TakePulls();
}

Outbox Linker::Lend(std::span<const Bytes> letters, const Lender& lend) {
  if (Pull(letters).asks) throw Error("the linkers ended a round early");
  return gatherer_->TakeMembers(lend);
}

Plan Linker::Finish(std::span<const Bytes> letters, Excerpts& borrowed, Caution& caution,
                    size_t hands) {
  const join::Run& run = run_;
  std::map<Window, Gathering> gatherings = gatherer_->Finish(letters, borrowed);
  while (!ledgers_.empty() && run.Reaches(ledgers_.begin()->first)) {
    const auto ledger = ledgers_.extract(ledgers_.begin());
    gatherings[run.Booking(ledger.key())].ledger += ledger.mapped();
  }
  Plan plan;
  auto suspects = matcher_.origins().TakeSuspects(run);
  if (loose_) loose_->AddTo(gatherings, matcher_, trails_, suspects);
  Doubter doubter(caution, matcher_.origins());
  for (auto& [window, gathering] : gatherings) {
    AddTasks(std::move(gathering),
             {window, run.Visible(window), matcher_.servers(), suspects[window], doubter},
             {options_.task_bytes, hands, options_.preview}, plan);
  }
  for (const join::SeenServer& server : matcher_.TakeUnserved()) {
    if (!matcher_.servers().Has(server.key)) doubter.NoteUntraced(server);
  }
  gatherer_.reset();
  loose_.reset();
  frontier_ = run.windows.end;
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
    add(last->second, hop, trail);
  };
  matcher_.ForEachWaiting(frontier_, [&](const auto& hop) { visit(Held::Of(hop), false); });
  trails_.ForEachBefore(frontier_, [&](Held trail) { visit(trail, true); });
  return lots;
}

Bytes Linker::Save() const {
  join::Residue residue = matcher_.Save();
  const auto lots = GroupWaiting<std::array<SkeletonWriter, 2>>(
      [&](auto& writers, Held hop, bool trail) { writers[trail].Add(*hop.skeleton); });
  std::vector<Bytes> pushes;
  for (const auto& [lot, writers] : lots) {
    const std::string_view push = pushes.emplace_back(MakePush(lot, writers[0], writers[1])).view();
    residue.shares.push_back({push, lot.window});
  }
  return Bytes(residue.Encode());
}

bool Linker::holds_hops() const {
  bool holds = false;
  matcher_.ForEachWaiting(frontier_, [&](const auto&) { holds = true; });
  return holds;
}

HopsByLot Linker::Waiting() const {
  return GroupWaiting<std::vector<uint32_t>>(
      [](auto& ids, Held hop, bool) { ids.push_back(hop->id); });
}

}  // namespace stitch::linking
