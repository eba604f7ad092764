#include "cluster/results/store/overlays.h"

#include "cluster/results/store/catalog.h"

namespace stitch::results {
namespace {

using Eras = google::protobuf::RepeatedPtrField<wire::Era>;

void Cut(WindowRange windows, Eras& eras) {
  for (const wire::Era& era : std::exchange(eras, {})) {
    for (const Interval run : WindowSet(AsInterval(FromWire(era.windows()))) - AsInterval(windows))
      *(*eras.Add() = era).mutable_windows() = ToWire(AsRange(run));
  }
}

// The eras stay in order, and the windows are in none of them yet.
void Insert(const wire::Era& era, Eras& eras) {
  const auto begin_of = [](const wire::Era& one) { return one.windows().begin(); };
  const int at = std::ranges::upper_bound(eras, begin_of(era), {}, begin_of) - eras.begin();
  if (at > 0 && eras[at - 1].id() == era.id() && eras[at - 1].windows().end() == begin_of(era))
    return eras[at - 1].mutable_windows()->set_end(era.windows().end());
  *eras.Add() = era;
  std::rotate(eras.pointer_begin() + at, eras.pointer_end() - 1, eras.pointer_end());
}

WindowSet WindowsOf(const Eras& eras) {
  WindowSet windows;
  for (const wire::Era& era : eras) windows += AsInterval(FromWire(era.windows()));
  return windows;
}

}  // namespace

void AddLooseWindows(const wire::Stretch& step, wire::Catalog& catalog) {
  if (!step.apart()) {
    if (catalog.rejoin_due().empty()) catalog.clear_loose_records();
    return;
  }
  wire::Era loose = step.era();
  loose.set_id(LooseEraOf(loose.id()));
  Insert(loose, *catalog.mutable_loose());
  Insert(loose, *catalog.mutable_loose_records());
}

void AddRejoinedWindows(const wire::Era& era, wire::Catalog& catalog) {
  Cut(FromWire(era.windows()), *catalog.mutable_loose());
  Cut(FromWire(era.windows()), *catalog.mutable_rejoined());
  Insert(era, *catalog.mutable_rejoined());
}

void DropOverlays(WindowRange windows, wire::Catalog& catalog) {
  for (Eras* eras :
       {catalog.mutable_loose(), catalog.mutable_rejoined(), catalog.mutable_loose_records()})
    Cut(windows, *eras);
}

WindowSet RejoinedWindowsOf(const wire::Catalog& catalog) { return WindowsOf(catalog.rejoined()); }

WindowSet LooseWindowsOf(const wire::Catalog& catalog) {
  return WindowsOf(catalog.loose_records());
}

}  // namespace stitch::results
