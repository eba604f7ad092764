#include "cluster/results/late/finality.h"

#include <numeric>

#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/results/driver/absences.h"
#include "cluster/results/late/rejoins.h"

namespace stitch::results {
namespace {

// No event may be both in a tail and in a record that has been stored since.
bool TailStands(const wire::Supplement& tail, const pb::Tenure* tenure,
                const wire::Catalog& catalog) {
  if (tenure == nullptr || !HasOpenGap(*tenure)) return false;
  const pb::Supplemented* done = FindById(catalog.supplemented(), tenure->id());
  return tenure->gaps().rbegin()->opened_in() == tail.gap() &&
         (done == nullptr || done->before() <= tail.tail_from());
}

void TakeTail(const wire::Supplement& tail, wire::HostLists& hosts) {
  EraseIf(*hosts.mutable_supplements(), [&](const wire::Supplement& old) {
    return old.tenure() == tail.tenure() && old.has_tail_at();
  });
  *hosts.add_supplements() = tail;
}

// `joinable_from` is as from FirstJoinable.
void TakeRecords(const wire::SupplementOffer& offer, const pb::Tenure& tenure, Window joinable_from,
                 wire::Catalog& catalog, wire::HostLists& hosts) {
  wire::Supplement added = offer.supplement();
  pb::Supplemented done;
  done.set_id(tenure.id());
  done.set_before(offer.windows().end());
  InsertById(*catalog.mutable_supplemented(), done);
  const WindowRange windows = FromWire(added.era().windows());
  const Window sent_before = tenure.has_end() ? WindowOf(tenure.end().progress()) + 1 : kEndOfTime;
  const Window records_end = std::max(windows.end, std::min(offer.windows().end(), sent_before));
  // After a clean stop nothing is missing, however long the gap went on.
  const WindowRange covered{offer.windows().begin(),
                            tenure.ending() == pb::CLOSED ? offer.windows().end() : records_end};
  const pb::Gap& gap = *GapAt(tenure, covered.begin);
  Ledger ledger = LedgerOf(added);
  // The join did not know of a stream in its first gap, and so kept nothing apart for it.
  if (covered.begin >= joinable_from && !Empty(covered) && gap.opened_in() != tenure.id()) {
    *added.mutable_joinable() = ToWire(covered);
    Tally& late = ledger.unmatched[static_cast<size_t>(Unmatched::kLate)];
    MakeDue(covered, std::exchange(late, {}), catalog);
  }
  const uint64_t lost = std::reduce(ledger.lost.begin(), ledger.lost.end());
  SetTotal(catalog, LedgerOf(catalog) += ledger);
  catalog.set_late_arrived(catalog.late_arrived() + ledger.arrived.count);
  catalog.set_late_lost(catalog.late_lost() + lost);
  if (added.has_era()) NoteLateRecords(tenure, gap, {windows.begin, records_end}, hosts);
  if (!added.has_era() && !added.has_joinable()) return;
  auto& all = *hosts.mutable_supplements();
  const auto earlier = std::ranges::find_if(all, [&](const wire::Supplement& old) {
    return added.has_era() && old.era().id() == added.era().id() &&
           old.era().windows().end() == windows.begin && old.has_joinable() == added.has_joinable();
  });
  wire::Supplement& listed = earlier != all.end() ? *earlier : *all.Add() = added;
  if (added.has_era()) listed.mutable_era()->mutable_windows()->set_end(windows.end);
  if (added.has_joinable()) listed.mutable_joinable()->set_end(covered.end);
  listed.clear_ledger();
  listed.set_arrived(listed.arrived() + ledger.arrived.count);
  listed.set_lost(listed.lost() + lost);
}

// Returns whether that calls for a seal.
bool DropOutdated(const pb::ControlState& state, wire::Catalog& catalog, wire::HostLists& hosts) {
  EraseIf(*catalog.mutable_supplemented(), [&](const pb::Supplemented& done) {
    const pb::Tenure* tenure = FindById(state.roster(), done.id());
    return tenure == nullptr || tenure->gaps().empty();
  });
  const int before = hosts.supplements_size();
  EraseIf(*hosts.mutable_supplements(), [&](const wire::Supplement& one) {
    if (one.has_joinable()) return one.joinable().end() <= catalog.floors().graphs();
    return one.has_tail_at() ? !TailStands(one, FindById(state.roster(), one.tenure()), catalog)
                             : one.era().windows().end() <= catalog.floors().graphs();
  });
  bool dropped = hosts.supplements_size() != before;
  // Its entry stays for the audit, and its files go.
  for (wire::Supplement& one : *hosts.mutable_supplements()) {
    if (!one.has_joinable() || !one.has_era() || !IsSpent(one, catalog)) continue;
    one.clear_era();
    dropped = true;
  }
  return dropped;
}

// The final mark never moves back, so a host that comes for final windows holds up only later ones.
void MoveFinalMark(const pb::ControlState& state, Window final_before, wire::Catalog& catalog,
                   wire::HostLists& hosts) {
  hosts.clear_awaited();
  Window first = kEndOfTime;
  const auto await = [&](const std::string& host, Window lacking) {
    const Window from = std::max(lacking - kSkewWindows, final_before);
    if (from >= EndOf(catalog)) return;
    wire::AwaitedHost& awaited = *hosts.add_awaited();
    awaited.set_host(host);
    awaited.set_from(from);
    first = std::min(first, from);
  };
  for (const pb::Tenure& tenure : state.roster()) {
    if (!IsGivenUp(tenure) && !tenure.set_aside().retired())
      await(tenure.host(), FirstUnsupplemented(tenure, catalog.supplemented()));
  }
  for (const pb::ControlState::Refused& refused : state.refused()) {
    if (!refused.given_up()) await(refused.host(), refused.first_window());
  }
  if (!catalog.rejoin_due().empty() && catalog.rejoin_due(0).begin() < EndOf(catalog)) {
    const Window due = catalog.rejoin_due(0).begin();
    for (const wire::Supplement& one : hosts.supplements()) {
      if (one.has_joinable() && one.joinable().end() + kRejoinMargin > due)
        await(one.host(), std::max(one.joinable().begin(), due + kSkewWindows));
    }
    first = std::min(first, due);
  }
  first == kEndOfTime ? catalog.clear_awaited_from() : catalog.set_awaited_from(first);
}

}  // namespace

bool IsOpen(const wire::SupplementOffer& offer, const pb::ControlState& state,
            const wire::Catalog& sealed) {
  const wire::Supplement& supplement = offer.supplement();
  const pb::Tenure* tenure = FindById(state.roster(), supplement.tenure());
  if (tenure == nullptr || offer.epoch() != state.epoch() || sealed.version() >= offer.last_seal())
    return false;
  if (!supplement.has_tail_at())
    return offer.windows().begin() == FirstUnsupplemented(*tenure, sealed.supplemented());
  const auto is_as_far = [&](const wire::Supplement& listed) {
    return listed.tenure() == tenure->id() && listed.has_tail_at() &&
           listed.gap() == supplement.gap() && listed.tail_at() >= supplement.tail_at();
  };
  return TailStands(supplement, tenure, sealed) &&
         std::ranges::none_of(HostListsOf(sealed)->supplements(), is_as_far);
}

bool NoteLateHosts(const pb::ControlState& state, const wire::Catalog& sealed, Offers& offers,
                   wire::Catalog& catalog, wire::HostLists& hosts) {
  std::erase_if(offers, [&](const auto& one) { return !IsOpen(one.second, state, sealed); });
  const Window joinable_from = FirstJoinable(catalog);
  for (const auto& [id, offer] : offers) {
    offer.supplement().has_tail_at()
        ? TakeTail(offer.supplement(), hosts)
        : TakeRecords(offer, *FindById(state.roster(), id), joinable_from, catalog, hosts);
    if (offer.together()) catalog.set_together_in(sealed.version() + 1);
  }
  const bool closed = CloseRejoins(catalog);
  MoveFinalMark(state, FinalBefore(sealed), catalog, hosts);
  const bool dropped = DropOutdated(state, catalog, hosts);
  return !offers.empty() || closed || dropped || FinalBefore(catalog) != FinalBefore(sealed) ||
         hosts.awaited_size() != HostListsOf(sealed)->awaited_size();
}

void SetLateMarks(const wire::Catalog& catalog, pb::Seal& seal) {
  if (catalog.has_awaited_from()) seal.set_awaited_from(catalog.awaited_from());
  *seal.mutable_supplemented() = catalog.supplemented();
}

bool HasAllSupplements(const ClusterView& view, const wire::Catalog& sealed) {
  if (!sealed.rejoin_due().empty()) return false;
  const pb::ControlState& state = view.state();
  std::map<TenureId, Window> tails_from;
  const auto hosts = HostListsOf(sealed);
  for (const wire::Supplement& one : hosts->supplements()) {
    if (!one.has_tail_at()) continue;
    const pb::Tenure* tenure = FindById(state.roster(), one.tenure());
    if (!TailStands(one, tenure, sealed) || one.tail_at() < view.ProgressOf(*tenure).next_sequence)
      return false;
    tails_from[one.tenure()] = one.tail_from();
  }
  return std::ranges::all_of(state.roster(), [&](const pb::Tenure& tenure) {
    const Window first = FirstUnsupplemented(tenure, sealed.supplemented());
    if (!IsGivenUp(tenure)) return first == kEndOfTime;
    return tails_from.contains(tenure.id()) && tails_from[tenure.id()] <= first;
  });
}

std::map<TenureId, uint64_t> TailsOf(const wire::Catalog& sealed) {
  std::map<TenureId, uint64_t> tails;
  const auto hosts = HostListsOf(sealed);
  for (const wire::Supplement& one : hosts->supplements()) {
    if (one.has_tail_at()) tails[one.tenure()] = one.tail_at();
  }
  return tails;
}

}  // namespace stitch::results
