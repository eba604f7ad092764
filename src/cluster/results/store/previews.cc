#include "cluster/results/store/previews.h"

#include <algorithm>

#include "cluster/control/life.h"
#include "cluster/control/state.h"

namespace stitch::results {
namespace {

// Past these the oldest eras are forgotten, and the oldest runs are made one.
constexpr int kMostEras = 256;
constexpr size_t kMostRuns = 8;

using Ranges = google::protobuf::RepeatedPtrField<wire::Range>;

WindowSet SetOf(const Ranges& ranges) {
  WindowSet windows;
  for (const wire::Range& run : ranges) windows += AsInterval(FromWire(run));
  return windows;
}

void Assign(WindowSet windows, Ranges& ranges) {
  while (windows.iterative_size() > kMostRuns)
    windows += Interval(windows.begin()->lower(), std::next(windows.begin())->upper());
  ranges.Clear();
  for (const Interval run : windows) *ranges.Add() = ToWire(AsRange(run));
}

Lacks LacksOf(const wire::Previews& previews) {
  wire::Previews::Lacks listed;
  listed.ParseFromString(previews.lacks());
  Lacks lacks;
  for (const wire::Previews::Lack& lack : listed.by_tenure())
    lacks.emplace_hint(lacks.end(), lack.tenure(), SetOf(lack.windows()));
  return lacks;
}

void SetLacks(wire::Previews& previews, const Lacks& lacks, WindowRange within) {
  wire::Previews::Lacks listed;
  for (const auto& [tenure, all] : lacks) {
    const WindowSet windows = all & AsInterval(within);
    if (windows.empty()) continue;
    wire::Previews::Lack& lack = *listed.add_by_tenure();
    lack.set_tenure(tenure);
    Assign(windows, *lack.mutable_windows());
  }
  previews.set_lacks(listed.SerializeAsString());
}

void KeepEras(wire::Previews& previews, WindowRange within) {
  for (wire::Era& era : *previews.mutable_eras())
    *era.mutable_windows() = ToWire(Overlap(FromWire(era.windows()), within));
  EraseIf(*previews.mutable_eras(), [](const auto& era) { return Empty(FromWire(era.windows())); });
}

}  // namespace

void AddPreview(wire::Previews& previews, const wire::Stretch& step, bool sampled,
                const Lacks& lacks, const pb::ControlState& state) {
  const WindowRange windows = WindowsOf(step);
  Lacks all = LacksOf(previews);
  for (const auto& [tenure, some] : lacks) all[tenure] += some;
  for (const pb::Tenure& tenure : state.roster()) {
    if (tenure.id() <= previews.roster_revision()) continue;
    // The step itself may have read it.
    const Window unread = tenure.id() > step.roster_revision() ? step.read_before() : windows.begin;
    if (tenure.first_window() < unread)
      all[tenure.id()] += AsInterval({tenure.first_window(), unread});
  }
  std::erase_if(all, [&](const auto& one) { return !FindById(state.roster(), one.first); });
  previews.set_roster_revision(step.roster_revision());

  auto& eras = *previews.mutable_eras();
  KeepEras(previews, {eras.size() < kMostEras ? 0 : eras[0].windows().end(), windows.begin});
  if (eras.empty() || eras.rbegin()->id() != step.era().id()) *eras.Add() = step.era();
  eras.rbegin()->mutable_windows()->set_end(windows.end);
  SetLacks(previews, all, {eras[0].windows().begin(), kEndOfTime});
  WindowSet samples = SetOf(previews.sampled());
  if (sampled) samples += AsInterval(windows);
  Assign(samples, *previews.mutable_sampled());
  if (previews.data_from() == 0) previews.set_data_from(step.data_from());
  previews.set_drained(step.drained());
}

bool TrimPreviews(wire::Previews& previews, Window stored_before) {
  if (previews.eras().empty() || previews.eras(0).windows().begin() >= stored_before) return false;
  const WindowRange rest{stored_before, kEndOfTime};
  KeepEras(previews, rest);
  SetLacks(previews, previews.eras().empty() ? Lacks() : LacksOf(previews), rest);
  Assign(SetOf(previews.sampled()) & AsInterval(rest), *previews.mutable_sampled());
  return true;
}

Lacking::Lacking(const Catalogs& catalogs)
    : lacks_(LacksOf(catalogs.provisional)),
      roster_revision_(catalogs.provisional.roster_revision()) {
  const WindowRange all{EndOf(catalogs.sealed), EndOf(catalogs.provisional)};
  if (!Empty(all)) unjoined_ = all_ += AsInterval(all);
  for (const wire::Era& era : catalogs.provisional.eras())
    unjoined_ -= AsInterval(FromWire(era.windows()));
}

WindowSet Lacking::Of(const pb::Tenure& tenure, const Progress& progress) const {
  WindowSet windows = tenure.id() > roster_revision_ ? all_ : unjoined_;
  if (const auto found = lacks_.find(tenure.id()); found != lacks_.end())
    windows += found->second & all_;
  // It has turned out to have nothing for these.
  if (progress.data_before < progress.complete_before)
    windows -= AsInterval({progress.data_before, progress.complete_before});
  // No seal may have named it yet.
  for (const pb::Gap& gap : tenure.gaps()) {
    if (!IsGivenUp(tenure)) windows += all_ & AsInterval({gap.begin(), gap.end()});
  }
  return windows & AsInterval({tenure.first_window(), kEndOfTime});
}

}  // namespace stitch::results
