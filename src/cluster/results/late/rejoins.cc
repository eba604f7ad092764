#include "cluster/results/late/rejoins.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "cluster/results/store/overlays.h"

namespace stitch::results {
namespace {

// While hops wait, a rejoin goes on by so many windows at a time.
constexpr Window kExtension = 16;

void SetDue(const WindowSet& due, wire::Catalog& catalog) {
  catalog.clear_rejoin_due();
  for (const Interval run : due) *catalog.add_rejoin_due() = ToWire(AsRange(run));
}

void SetOwed(const Tally& owed, wire::Catalog& catalog) {
  catalog.set_rejoin_owes_count(owed.count);
  catalog.set_rejoin_owes_checksum(owed.checksum);
}

// Tallies are sums that wrap, so a difference may be added like any other.
void Rebook(const Ledger& before, const Ledger& after, wire::Catalog& catalog) {
  Ledger total = LedgerOf(catalog);
  Tally owed = OwedByRejoins(catalog);
  const auto rebook = [&](Tally& sum, const Tally& was, const Tally& is) {
    sum += is.Since(was);
    owed += was.Since(is);
  };
  rebook(total.in_graphs, before.in_graphs, after.in_graphs);
  for (size_t i = 0; i < total.unmatched.size(); ++i)
    rebook(total.unmatched[i], before.unmatched[i], after.unmatched[i]);
  SetTotal(catalog, total);
  SetOwed(owed, catalog);
  // The total has had these two since their supplements were listed. Now windows have them.
  const auto lost = [](const Ledger& one) { return std::reduce(one.lost.begin(), one.lost.end()); };
  catalog.set_late_arrived(catalog.late_arrived() - (after.arrived.count - before.arrived.count));
  catalog.set_late_lost(catalog.late_lost() - (lost(after) - lost(before)));
}

void NotePresent(WindowRange windows, wire::HostLists& hosts) {
  absl::flat_hash_map<uint64_t, WindowSet> by_gap;
  for (const wire::Supplement& one : hosts.supplements())
    by_gap[one.gap()] += AsInterval(Overlap(FromWire(one.joinable()), windows));
  for (wire::Absence& absence : *hosts.mutable_absences()) {
    const auto present = by_gap.find(absence.gap());
    if (present == by_gap.end() || present->second.empty()) continue;
    const WindowSet all = present->second + AsInterval(FromWire(absence.rejoined()));
    *absence.mutable_rejoined() = ToWire(WindowRange{all.begin()->lower(), all.rbegin()->upper()});
  }
}

}  // namespace

Tally OwedByRejoins(const wire::Catalog& catalog) {
  return {catalog.rejoin_owes_count(), catalog.rejoin_owes_checksum()};
}

WindowSet DueForRejoin(const wire::Catalog& catalog) {
  WindowSet due;
  for (const wire::Range& run : catalog.rejoin_due()) due += AsInterval(FromWire(run));
  return due;
}

Window FirstJoinable(const wire::Catalog& catalog) {
  const WindowSet loose = LooseWindowsOf(catalog) + AsInterval({0, catalog.floors().graphs()});
  if (loose.empty() || loose.rbegin()->upper() < EndOf(catalog)) return kEndOfTime;
  return std::max(loose.rbegin()->lower(), FinalBefore(catalog)) + kSkewWindows;
}

uint64_t RejoinBasis(const wire::Catalog& catalog, WindowRange windows) {
  uint64_t hash = Mix(catalog.rejoin_steps());
  const auto hosts = HostListsOf(catalog);
  for (const wire::Supplement& one : hosts->supplements()) {
    const WindowRange read =
        Overlap(FromWire(one.joinable()), {windows.begin, windows.end + kSkewWindows});
    if (!Empty(read)) hash += Mix(Mix(one.tenure(), read.begin), read.end);
  }
  return hash;
}

bool IsOpen(const Rejoined& step, const wire::Catalog& sealed) {
  return sealed.version() < step.last_seal && !sealed.rejoin_due().empty() &&
         sealed.rejoin_due(0).begin() == step.windows.begin &&
         sealed.floors().graphs() <= step.windows.begin &&
         RejoinBasis(sealed, step.windows) == step.basis;
}

void MakeDue(WindowRange windows, const Tally& unsettled, wire::Catalog& catalog) {
  const WindowRange touched{windows.begin - kSkewWindows, windows.end + kRejoinMargin};
  SetDue(DueForRejoin(catalog) + AsInterval(touched), catalog);
  SetOwed(OwedByRejoins(catalog) += unsettled, catalog);
}

void TakeRejoined(const Rejoined& step, wire::Catalog& catalog, wire::HostLists& hosts) {
  const Window end = step.windows.end;
  WindowSet due = DueForRejoin(catalog) - AsInterval({0, step.everything ? kEndOfTime : end});
  if (step.holds_hops) due += AsInterval({end, end + kExtension});
  // An earlier rejoin went on from a state that this one has replaced.
  due += AsInterval({end, Reach(RejoinedWindowsOf(catalog), end)});
  SetDue(due, catalog);
  catalog.set_rejoin_steps(catalog.rejoin_steps() + 1);
  if (!step.era) return;
  AddRejoinedWindows(*step.era, catalog);
  Rebook(step.before, step.after, catalog);
  NotePresent(step.windows, hosts);
}

bool CloseRejoins(wire::Catalog& catalog) {
  const WindowSet due = DueForRejoin(catalog);
  const Interval expired = AsInterval({0, catalog.floors().graphs()});
  SetDue(due - expired, catalog);
  if (!catalog.rejoin_due().empty() || OwedByRejoins(catalog) == Tally())
    return !(due & expired).empty();
  Ledger total = LedgerOf(catalog);
  total.unmatched[static_cast<size_t>(Unmatched::kLate)] += OwedByRejoins(catalog);
  SetTotal(catalog, total);
  SetOwed({}, catalog);
  return true;
}

bool IsSpent(const wire::Supplement& joinable, const wire::Catalog& catalog) {
  // Another host's return can make a rejoin go back to the start of the step that has that window.
  const Window needed_from = FinalBefore(catalog) - kMostRejoinedAtOnce - kSkewWindows;
  return joinable.joinable().end() <= needed_from ||
         (catalog.rejoin_due().empty() && !catalog.has_awaited_from());
}

}  // namespace stitch::results
