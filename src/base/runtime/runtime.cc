#include "base/runtime/runtime.h"

namespace stitch {

void Loop::Usage::Add(const Demand& demand, Nanos cpu, Nanos waited) {
  const bool slices = demand.kind == Demand::kSlice;
  (demand.rank == Rank::kQuestion ? questions : slices ? slicing : joining) += cpu;
  if (slices) sliced_bytes += demand.bytes;
  if (demand.rank == Rank::kFresh) {
    ++fresh_jobs;
    fresh_waits += waited;
  } else {
    yielding += cpu;
  }
}

}  // namespace stitch
