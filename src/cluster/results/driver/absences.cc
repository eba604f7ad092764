#include "cluster/results/driver/absences.h"

#include <absl/container/flat_hash_map.h>

#include "analysis/join/roll.h"
#include "cluster/control/restores.h"
#include "cluster/results/store/absence_pages.h"
#include "cluster/results/store/window_set.h"

namespace stitch::results {
namespace {

wire::Absence& Add(const pb::Tenure& tenure, WindowRange windows, AbsenceList& absences) {
  wire::Absence& absence = *absences.Add();
  absence.set_tenure(tenure.id());
  absence.set_host(tenure.host());
  *absence.mutable_windows() = ToWire(windows);
  return absence;
}

// With no records to wait for, it may have left the roster before any seal saw its end.
bool SentNothing(const pb::Tenure& former) {
  return former.first_window() != 0 && !former.went_on() &&
         former.end().next_sequence() == former.start().next_sequence();
}

void Begin(const pb::Tenure& tenure, Window sealed_before, Window now, AbsenceList& absences) {
  WindowRange windows{WindowOf(tenure.end().progress()), now};
  // The other endings come from a collector that is there again.
  if (tenure.ending() == pb::SILENT || tenure.ending() == pb::RETIRED) {
    windows.end += join::kLongestAbsence;
  }
  if (tenure.left_at() != 0 && tenure.succeeded_at() != 0) {
    windows.end = std::min(windows.end, WindowOf(tenure.succeeded_at()) + 1);
  }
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

// `stream` is the absent one if it shared its host's name, and else 0.
Window PresentAgain(const wire::Absence& absence, StreamId stream,
                    const std::vector<const pb::Tenure*>& of_host) {
  Window first = absence.windows().end();
  Window end = first;
  for (const pb::Tenure* tenure : of_host) {
    const pb::Tenure& later = *tenure;
    // It traces other processes under the same name.
    if (later.shares_name() && later.stream() != stream && stream != 0) continue;
    // A spool's stream may be opened after its successor's.
    const bool follows =
        later.id() > absence.tenure() || later.first_window() > absence.windows().begin();
    if (!follows || later.first_window() > first) continue;
    first = later.first_window();
    // Unless it goes on where the other ended, it has seen only a part of its first window.
    end = std::max(first + (first > absence.windows().begin()), later.defined_by());
  }
  return end;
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

// Moves those that can neither change nor be noted again to a page, once they fill one.
void Settle(const pb::ControlState& state, wire::Catalog& catalog) {
  AbsenceList& absences = *catalog.mutable_absences();
  const auto restores = ListRestores(state);
  const auto settled = [&](const wire::Absence& absence) {
    const pb::Tenure* former = FindById(state.former(), absence.tenure());
    return absence.windows().end() <= EndOf(catalog) &&
           std::ranges::none_of(restores, std::bind_front(IsOf, std::cref(absence))) &&
           !FindById(state.roster(), absence.tenure()) && !(former && SentNothing(*former));
  };
  EraseIf(absences, [&](const wire::Absence& absence) {
    const WindowRange kept{catalog.floors().kept(), kEndOfTime};
    return Empty(Overlap(FromWire(absence.windows()), kept)) && settled(absence);
  });
  if (std::ranges::count_if(absences, settled) < kPageAbsences) return;
  AbsenceList page;
  std::copy_if(absences.begin(), absences.end(), RepeatedPtrFieldBackInserter(&page), settled);
  EraseIf(absences, settled);
  *catalog.add_absence_pages() = PageOf(std::move(page));
}

}  // namespace

void NoteEarlierAbsences(const pb::ControlState& state, wire::Catalog& catalog) {
  AbsenceList& absences = *catalog.mutable_absences();
  for (const pb::Tenure& tenure : state.former()) {
    const auto follows = [&](const pb::Tenure& other) {
      return other.host() == tenure.host() && other.id() > tenure.id();
    };
    if ((tenure.ending() == pb::SILENT || tenure.ending() == pb::RETIRED) &&
        std::ranges::none_of(state.former(), follows) &&
        std::ranges::count(absences, tenure.id(), &wire::Absence::tenure) == 0) {
      Begin(tenure, EndOf(catalog), WindowOf(tenure.left_at()), absences);
    }
  }
}

void NoteLateEvents(const pb::ControlState& state, Window sealed_before, wire::Catalog& catalog) {
  for (const pb::Tenure& tenure : state.roster()) {
    const Window first = tenure.first_window();
    const WindowRange late = LateWindowsOf(tenure);
    if (Empty(late) || first < sealed_before || first >= EndOf(catalog)) continue;
    WindowSet unnamed(AsInterval(late));
    for (const Absence& known : FinalAbsences(catalog)(late)) {
      if (known.host == tenure.host()) unnamed -= AsInterval(known.windows);
    }
    for (const Interval run : unnamed)
      Add(tenure, AsRange(run), *catalog.mutable_absences()).set_learned_later(true);
  }
}

void NoteAbsences(const pb::ControlState& state, Window now, wire::Catalog& catalog) {
  const Window sealed_before = EndOf(catalog);
  AbsenceList& absences = *catalog.mutable_absences();
  NoteRestores(state, absences);
  // The first window of each of a tenure's absences: one may come before it, and one after.
  absl::flat_hash_map<TenureId, absl::InlinedVector<Window, 2>> begins;
  for (const wire::Absence& absence : absences) {
    begins[absence.tenure()].push_back(absence.windows().begin());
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
  absl::flat_hash_map<std::string_view, std::vector<const pb::Tenure*>> by_host;
  for (wire::Absence& absence : absences) {
    if (absence.windows().end() <= sealed_before) continue;
    if (by_host.empty()) {
      for (const pb::Tenure& tenure : state.roster()) by_host[tenure.host()].push_back(&tenure);
    }
    const pb::Tenure* absent = FindById(state.roster(), absence.tenure());
    if (absent == nullptr) absent = FindById(state.former(), absence.tenure());
    const StreamId stream = absent != nullptr && absent->shares_name() ? absent->stream() : 0;
    const Window end = PresentAgain(absence, stream, by_host[absence.host()]);
    absence.mutable_windows()->set_end(std::max(end, sealed_before));
  }
  Settle(state, catalog);
}

}  // namespace stitch::results
