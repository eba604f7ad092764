#include "cluster/results/driver/absences.h"

#include <absl/container/flat_hash_map.h>

#include "analysis/join/roll.h"
#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/control/restores.h"
#include "cluster/control/same_host.h"
#include "cluster/results/store/absence_pages.h"
#include "cluster/results/store/window_set.h"
#include "query/answers/unwatched.h"

namespace stitch::results {
namespace {

constexpr int kMostStopped = 5000;
// A host that is given up is named as missing for so long.
constexpr Window kLongestAbsence = WindowOf(3600 * kSecond);

wire::Absence& Add(const pb::Tenure& tenure, WindowRange windows, AbsenceList& absences) {
  wire::Absence& absence = *absences.Add();
  absence.set_tenure(tenure.id());
  absence.set_host(tenure.host());
  *absence.mutable_windows() = ToWire(windows);
  return absence;
}

// With no records to wait for, it may have left the roster before any seal saw its end.
bool SentNothing(const pb::Tenure& former) {
  return former.first_window() != 0 && !WentOn(former) &&
         former.end().next_sequence() == former.start().next_sequence();
}

void Begin(const pb::Tenure& tenure, Window sealed_before, Window now, AbsenceList& absences) {
  if (tenure.given_up_at() != 0 && !IsDeath(tenure.ending())) now = WindowOf(tenure.given_up_at());
  WindowRange windows{WindowOf(tenure.end().progress()), now};
  // The other endings come from a collector that is there again.
  if (tenure.ending() == pb::SILENT || tenure.ending() == pb::RETIRED) {
    windows.end += kLongestAbsence;
  }
  const Nanos succeeded_at = SucceededAt(tenure, tenure.end().progress());
  if (tenure.left_at() != 0 && succeeded_at != 0)
    windows.end = std::min(windows.end, WindowOf(succeeded_at) + 1);
  // Here what came before the end is missing too.
  if (tenure.destroyed_events() > 0) {
    windows = {0, tenure.has_reached() ? windows.end : windows.begin + 1};
  }
  windows.begin = std::max(windows.begin, tenure.first_window());
  const WindowRange sealed = Overlap(windows, {0, sealed_before});
  if (SentNothing(tenure) && windows.begin != 0 && !Empty(sealed))
    Add(tenure, sealed, absences).set_learned_later(true);
  windows.begin = std::max(windows.begin, sealed_before);
  Add(tenure, windows, absences);
}

// Whether the cluster has been put back to a time before it knew the tenure's stream. An earlier
// tenure that has lost its copies may get them back, and otherwise makes an absence of its own.
bool WasForgotten(const pb::Tenure& tenure, const pb::ControlState& state) {
  return tenure.follows_loss() && tenure.start().progress() == 0 &&
         std::ranges::find(state.roster(), tenure.stream(), &pb::Tenure::stream)->id() ==
             tenure.id();
}

HostTraits TraitsOf(const wire::StoppedHost& stopped) { return {stopped, stopped.machine()}; }

// A spool serves one collector at a time, so one that ran beside another's last window is a
// clone's. Recordings of one host may overlap.
bool RanBeside(const pb::Tenure& tenure, Window last) {
  return tenure.host_id() != 0 && SlicedFrom(tenure) + kSkewWindows < last;
}

// Where an absence ends because its host sends again. `absent` is its tenure.
Window PresentAgain(const wire::Absence& absence, const pb::Tenure& absent,
                    const HostIndex& roster) {
  const Window begin = absence.windows().begin();
  const Nanos last_heard = absent.gaps().empty() || absent.ending() != pb::NOT_ENDED
                               ? absent.end().progress()
                               : absent.gaps().rbegin()->heard_until();
  Window first = absence.windows().end();
  Window end = first;
  for (const pb::Tenure* tenure : roster.Candidates(absent)) {
    const pb::Tenure& later = *tenure;
    const bool goes_on = later.stream() == absent.stream() && absent.stream() != 0;
    if (!goes_on && (!IsSameHost(absent, later) || RanBeside(later, WindowOf(last_heard))))
      continue;
    // A spool's stream may be opened after its successor's.
    const bool follows = later.id() > absence.tenure() || later.first_window() > begin;
    if (!follows || later.first_window() > first) continue;
    first = later.first_window();
    // Unless it goes on where the other ended, it has seen only a part of its first window.
    end = std::max(first + (first > begin), later.defined_by());
  }
  // Only once the cluster has given a host up does another machine take its place.
  const pb::Ending outcome = OutcomeOf(absent);
  const bool given_up = outcome == pb::RETIRED || outcome == pb::SILENT || outcome == pb::REPLACED;
  const Nanos succeeded_at = given_up ? SucceededAt(absent, last_heard) : 0;
  const bool returned = first != absence.windows().end();
  return returned || succeeded_at == 0 ? end : std::min(end, WindowOf(succeeded_at) + 1);
}

bool IsOf(const wire::Absence& absence, const pb::Missing& restore) {
  return absence.restore() && absence.windows().end() == WindowOf(restore.to()) + 1;
}

void NoteRestores(const pb::ControlState& state, AbsenceList& absences) {
  if (MayYetVouch(state)) return;
  for (const pb::Missing& restore : ListRestores(state)) {
    if (std::ranges::any_of(absences, [&](const auto& known) { return IsOf(known, restore); }))
      continue;
    Add({}, {WindowOf(restore.from()), WindowOf(restore.to()) + 1}, absences).set_restore(true);
  }
}

// The gap that the absence is of, while the roster has it.
const pb::Gap* GapOf(const wire::Absence& absence, const pb::ControlState& state) {
  const pb::Tenure* tenure = FindById(state.roster(), absence.tenure());
  if (tenure == nullptr) return nullptr;
  const auto gap = std::ranges::find(tenure->gaps(), absence.gap(), &pb::Gap::opened_in);
  return gap == tenure->gaps().end() ? nullptr : &*gap;
}

// A tenure's first gap is of windows that were stored before it was known, and is not noted here.
void NoteGaps(const pb::ControlState& state, Window sealed_before, AbsenceList& absences) {
  absl::flat_hash_map<uint64_t, wire::Absence*> noted;
  for (wire::Absence& absence : absences) {
    if (absence.gap() == 0 || absence.learned_later()) continue;
    noted[absence.gap()] = &absence;
    if (!GapOf(absence, state))
      absence.mutable_windows()->set_end(std::min(absence.windows().end(), sealed_before));
  }
  for (const pb::Tenure& tenure : state.roster()) {
    for (const pb::Gap& gap : tenure.gaps()) {
      if (gap.opened_in() == tenure.id()) continue;
      wire::Absence*& absence = noted[gap.opened_in()];
      if (absence == nullptr) absence = &Add(tenure, {gap.begin(), kEndOfTime}, absences);
      absence->set_gap(gap.opened_in());
      if (absence->windows().end() <= sealed_before) continue;
      const Window untraced_from =
          IsGivenUp(tenure) ? WindowOf(tenure.given_up_at()) + kLongestAbsence : kEndOfTime;
      absence->mutable_windows()->set_end(
          std::max(std::min(gap.end(), untraced_from), sealed_before));
    }
  }
}

void AddUnwatched(const std::string& host, WindowRange windows, wire::HostLists& hosts) {
  if (Empty(windows)) return;
  wire::Absence& absence = *hosts.add_absences();
  absence.set_host(host);
  *absence.mutable_windows() = ToWire(windows);
  absence.set_learned_later(true);
  absence.set_unwatched(true);
}

// A machine that is in a pool, or has booted while the cluster ran, was meant to be traced all
// along. Its applications may have been at work before its first collector.
void NoteNewcomers(const pb::ControlState& state, const wire::Catalog& catalog,
                   wire::HostLists& hosts) {
  const Window sealed_before = EndOf(catalog);
  for (const pb::Tenure& tenure : state.roster()) {
    const pb::Origin& origin = tenure.origin();
    const Window first = SlicedFrom(tenure), booted = first - WindowOf(origin.traces_from());
    if (tenure.first_window() < sealed_before || tenure.start().next_sequence() != 0 ||
        origin.traces_from() == 0 || catalog.data_from() == 0 ||
        (origin.pool() == 0 && booted < catalog.data_from()))
      continue;
    const auto precedes = [&](const pb::Tenure& other) {
      return other.id() < tenure.id() &&
             (IsSameHost(tenure, other) || other.origin().boot() == origin.boot());
    };
    if (std::ranges::any_of(state.roster(), precedes) ||
        std::ranges::any_of(state.former(), precedes) ||
        std::ranges::any_of(hosts.stopped(),
                            [&](const wire::StoppedHost& one) {
                              return one.id() != tenure.id() && IsSameHost(tenure, TraitsOf(one));
                            }) ||
        std::ranges::any_of(hosts.absences(), [&](const wire::Absence& one) {
          return one.unwatched() && one.host() == tenure.host() && one.windows().end() == first + 1;
        }))
      continue;
    // An earlier collector that was stopped before that would be forgotten.
    const Window from = std::max({booted, catalog.data_from(), first - join::kRememberedWindows});
    if (from < first) AddUnwatched(tenure.host(), {from, first + 1}, hosts);
  }
}

// A host whose collector was stopped may be gone for good, which needs no note. Only its next
// collector or recording shows that it went unwatched.
void NoteUnwatched(const pb::ControlState& state, Window sealed_before, wire::HostLists& hosts,
                   const std::function<Nanos(const pb::Tenure&)>& closed_at) {
  const auto end_of = [&](const pb::Tenure& tenure) {
    return tenure.ending() != pb::NOT_ENDED ? tenure.end().progress()
           : closed_at                      ? closed_at(tenure)
                                            : 0;
  };
  auto& stopped = *hosts.mutable_stopped();
  for (const pb::Tenure& tenure : state.roster()) {
    if (tenure.ending() > pb::CLOSED || end_of(tenure) == 0 || FindById(stopped, tenure.id()))
      continue;
    wire::StoppedHost one;
    one.set_id(tenure.id());
    one.set_host(tenure.host());
    one.set_host_id(tenure.host_id());
    one.set_shares_name(tenure.shares_name());
    one.set_machine(tenure.origin().machine());
    one.set_from(WindowOf(end_of(tenure)));
    InsertById(stopped, std::move(one));
  }
  const HostIndex roster = stopped.empty() ? HostIndex() : HostIndex(state.roster());
  for (wire::StoppedHost& one : stopped) {
    if (one.back()) continue;
    std::vector<Watched> others;
    const pb::Tenure* next = nullptr;
    for (const pb::Tenure* other : roster.Candidates(TraitsOf(one))) {
      Watched watched{SlicedFrom(*other)};
      if (other->ending() != pb::NOT_ENDED || end_of(*other) != 0)
        watched.last = WindowOf(end_of(*other));
      if (watched.last.value_or(kEndOfTime) <= one.from()) continue;
      if (IsSameHost(TraitsOf(one), *other) && !RanBeside(*other, one.from())) {
        others.push_back(watched);
        if (next == nullptr || watched.first < SlicedFrom(*next)) next = other;
      } else if (other->host() == one.host()) {
        one.set_name_in_use(true);
      }
    }
    if (next == nullptr) continue;
    one.set_back(true);
    AddUnwatched(next->host(), UnwatchedAfter(one.from(), others).value(), hosts);
  }
  EraseIf(stopped, [&](const wire::StoppedHost& one) {
    return (one.back() || one.from() + join::kRememberedWindows < sealed_before) &&
           !FindById(state.roster(), one.id());
  });
  stopped.DeleteSubrange(0, std::max(stopped.size() - kMostStopped, 0));
}

// Moves those that can neither change nor be noted again to a page, once they fill one.
void Settle(const pb::ControlState& state, wire::Catalog& catalog, AbsenceList& absences) {
  const auto restores = ListRestores(state);
  const Window unchanging =
      catalog.rejoin_due().empty() ? EndOf(catalog) : catalog.rejoin_due(0).begin();
  const auto settled = [&](const wire::Absence& absence) {
    if (absence.gap() != 0)
      return absence.windows().end() <= std::min(unchanging, EndOf(catalog)) &&
             !GapOf(absence, state);
    const pb::Tenure* former = FindById(state.former(), absence.tenure());
    return absence.windows().end() <= EndOf(catalog) &&
           std::ranges::none_of(restores, std::bind_front(IsOf, std::cref(absence))) &&
           !FindById(state.roster(), absence.tenure()) && !(former && SentNothing(*former));
  };
  EraseIf(absences, [&](const wire::Absence& absence) {
    const WindowRange kept{catalog.floors().kept(), kEndOfTime};
    return !intersects(StillAbsent(absence), AsInterval(kept)) && settled(absence);
  });
  if (std::ranges::count_if(absences, settled) < kPageAbsences) return;
  AbsenceList page;
  std::copy_if(absences.begin(), absences.end(), RepeatedPtrFieldBackInserter(&page), settled);
  EraseIf(absences, settled);
  *catalog.add_absence_pages() = PageOf(std::move(page));
}

}  // namespace

void NoteEarlierAbsences(const pb::ControlState& state, wire::Catalog& catalog) {
  wire::HostLists hosts = *HostListsOf(catalog);
  AbsenceList& absences = *hosts.mutable_absences();
  for (const pb::Tenure& tenure : state.former()) {
    const auto follows = [&](const pb::Tenure& other) {
      return other.id() > tenure.id() && IsSameHost(tenure, other);
    };
    if ((tenure.ending() == pb::SILENT || tenure.ending() == pb::RETIRED) &&
        std::ranges::none_of(state.former(), follows) &&
        std::ranges::count(absences, tenure.id(), &wire::Absence::tenure) == 0) {
      Begin(tenure, EndOf(catalog), WindowOf(tenure.left_at()), absences);
    }
  }
  SetHostLists(catalog, hosts);
}

void NoteLateRecords(const pb::Tenure& tenure, const pb::Gap& gap, WindowRange windows,
                     wire::HostLists& hosts) {
  AbsenceList& absences = *hosts.mutable_absences();
  WindowSet unnamed(AsInterval(windows));
  for (const wire::Absence& known : absences) {
    if (known.host() == tenure.host() && !known.unwatched())
      unnamed -= AsInterval(FromWire(known.windows()));
  }
  for (const Interval run : unnamed) {
    const auto earlier = std::ranges::find_if(absences, [&](const wire::Absence& known) {
      return known.gap() == gap.opened_in() && known.learned_later() &&
             known.windows().end() == run.lower();
    });
    wire::Absence& absence =
        earlier != absences.end() ? *earlier : Add(tenure, AsRange(run), absences);
    absence.mutable_windows()->set_end(AsRange(run).end);
    absence.set_learned_later(true);
    absence.set_gap(gap.opened_in());
  }
}

void NoteAbsences(const pb::ControlState& state, Window now, wire::Catalog& catalog,
                  wire::HostLists& hosts,
                  const std::function<Nanos(const pb::Tenure&)>& closed_at) {
  const Window sealed_before = EndOf(catalog);
  AbsenceList& absences = *hosts.mutable_absences();
  NoteRestores(state, absences);
  NoteGaps(state, sealed_before, absences);
  NoteNewcomers(state, catalog, hosts);
  NoteUnwatched(state, sealed_before, hosts, closed_at);
  // The first window of each of a tenure's absences: one may come before it, and one after.
  absl::flat_hash_map<TenureId, absl::InlinedVector<Window, 2>> begins;
  for (const wire::Absence& absence : absences) {
    if (absence.gap() == 0) begins[absence.tenure()].push_back(absence.windows().begin());
  }
  for (const pb::Tenure& tenure : state.roster()) {
    if (AwaitsDisk(tenure)) continue;
    const auto noted = [&](bool before_it) {
      return std::ranges::any_of(begins[tenure.id()], [&](Window begin) {
        return (begin < tenure.first_window()) == before_it;
      });
    };
    if (tenure.ending() != pb::NOT_ENDED && tenure.ending() != pb::CLOSED && !noted(false)) {
      Begin(tenure, sealed_before, now, absences);
    }
    if (sealed_before < tenure.first_window() && WasForgotten(tenure, state) && !noted(true)) {
      Add(tenure, {sealed_before, tenure.first_window()}, absences);
    }
  }
  for (const pb::Tenure& tenure : state.former()) {
    if (SentNothing(tenure) && !begins.contains(tenure.id()))
      Begin(tenure, sealed_before, WindowOf(tenure.left_at()), absences);
  }
  std::optional<HostIndex> roster;
  for (wire::Absence& absence : absences) {
    if (absence.windows().end() <= sealed_before || absence.unwatched()) continue;
    if (!roster) roster.emplace(state.roster());
    const pb::Tenure* absent = FindById(state.roster(), absence.tenure());
    // No other stream stands in for one that is awaited.
    if (absence.gap() != 0 && !(absent && IsGivenUp(*absent))) continue;
    if (absent == nullptr) absent = FindById(state.former(), absence.tenure());
    pb::Tenure forgotten;  // Only its name is left.
    forgotten.set_host(absence.host());
    const Window end = PresentAgain(absence, absent ? *absent : forgotten, *roster);
    absence.mutable_windows()->set_end(std::max(end, sealed_before));
  }
  Settle(state, catalog, absences);
}

}  // namespace stitch::results
