#include "base/runtime/runtime.h"

namespace stitch {

void Loop::Usage::Add(const Demand& demand, Nanos cpu, Nanos waited) {
  const bool slices = demand.kind == Demand::kSlice;
  if (demand.rank == Rank::kQuestion) questions += cpu;
  if (demand.kind == Demand::kLink) joining += cpu;
  if (slices) slicing += cpu;
  if (slices) sliced_bytes += demand.bytes;
  if (demand.rank == Rank::kFresh) {
    ++fresh_jobs;
    fresh_waits += waited;
  } else {
    yielding += cpu;
  }
}

}  // namespace stitch
