#include "cluster/results/driver/absences.h"

#include "analysis/join/lost_callers.h"

namespace stitch::results {
namespace {

using Absences = google::protobuf::RepeatedPtrField<wire::Absence>;

void Add(const pb::Tenure& tenure, WindowRange windows, Absences& absences) {
  wire::Absence& absence = *absences.Add();
  absence.set_tenure(tenure.id());
  absence.set_host(tenure.host());
  *absence.mutable_windows() = ToWire(windows);
}

void Begin(const pb::Tenure& tenure, Window sealed_before, Window now, Absences& absences) {
  WindowRange windows{WindowOf(tenure.end().progress()), now};
  // The other endings come from a collector that is there again.
  if (tenure.ending() == pb::SILENT || tenure.ending() == pb::RETIRED) {
    windows.end += join::kLostCallerWindows;
  }
  // Here what came before the end is missing too.
  if (tenure.destroyed_events() > 0) {
    windows = {0, tenure.has_reached() ? windows.end : windows.begin + 1};
  }
  windows.begin = std::max({windows.begin, tenure.first_window(), sealed_before});
  Add(tenure, windows, absences);
}

// Whether the cluster has been put back to a time before it knew the tenure's stream. An earlier
// tenure that has lost its copies may get them back, and otherwise makes an absence of its own.
bool WasForgotten(const pb::Tenure& tenure, const pb::ControlState& state) {
  return tenure.follows_loss() && tenure.start().progress() == 0 &&
         std::ranges::find(state.roster(), tenure.stream(), &pb::Tenure::stream)->id() ==
             tenure.id();
}

Window PresentAgain(const wire::Absence& absence, const pb::ControlState& state) {
  Window first = absence.windows().end();
  Window end = first;
  for (const pb::Tenure& later : state.roster()) {
    // A spool's stream may be opened after its successor's.
    const bool follows =
        later.id() > absence.tenure() || later.first_window() > absence.windows().begin();
    if (!follows || later.host() != absence.host() || later.first_window() > first) continue;
    first = later.first_window();
    // Unless it goes on where the other ended, it has seen only a part of its first window.
    end = std::max(first + (first > absence.windows().begin()), later.defined_by());
  }
  return end;
}

void MergeOldest(Absences& absences) {
  const WindowRange first = FromWire(absences[0].windows());
  const WindowRange second = FromWire(absences[1].windows());
  absences.erase(absences.begin());
  absences[0].clear_host();
  *absences[0].mutable_windows() =
      ToWire(WindowRange{std::min(first.begin, second.begin), std::max(first.end, second.end)});
}

}  // namespace

void NoteEarlierAbsences(const pb::ControlState& state, wire::Catalog& catalog) {
  Absences& absences = *catalog.mutable_absences();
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

void NoteAbsences(const pb::ControlState& state, Window now, wire::Catalog& catalog) {
  const Window sealed_before = EndOf(catalog);
  Absences& absences = *catalog.mutable_absences();
  for (const pb::Tenure& tenure : state.roster()) {
    if (AwaitsDisk(tenure)) continue;
    const auto noted = [&](bool before_it) {
      return std::ranges::any_of(absences, [&](const wire::Absence& absence) {
        return absence.tenure() == tenure.id() &&
               (absence.windows().begin() < tenure.first_window()) == before_it;
      });
    };
    if (tenure.ending() != pb::NOT_ENDED && tenure.ending() != pb::CLOSED && !noted(false)) {
      Begin(tenure, sealed_before, now, absences);
    }
    if (sealed_before < tenure.first_window() && WasForgotten(tenure, state) && !noted(true)) {
      Add(tenure, {sealed_before, tenure.first_window()}, absences);
    }
  }
  for (wire::Absence& absence : absences) {
    if (absence.windows().end() <= sealed_before) continue;
    absence.mutable_windows()->set_end(std::max(PresentAgain(absence, state), sealed_before));
  }
  const auto on_roster = [&](const wire::Absence& absence) {
    return FindById(state.roster(), absence.tenure()) != nullptr;
  };
  EraseIf(absences, [&](const wire::Absence& absence) {
    const WindowRange kept{catalog.floors().kept(), kEndOfTime};
    return Empty(Overlap(FromWire(absence.windows()), kept)) && !on_roster(absence);
  });
  while (absences.size() > kMostAbsences && !on_roster(absences[0])) MergeOldest(absences);
}

}  // namespace stitch::results
