// Results are a function of the log, so batches that crash or stall one slicer would do so on every
// stitcher. After two strikes their tenure is set aside: it gets a gap, which lets the join go on,
// and its collector goes on in a new tenure. Whatever is sliced of it later becomes a supplement.
// Pure. See docs/design/containment.md.
#pragma once

#include <vector>

#include "cluster/control/reports.h"

namespace stitch {

enum class Pace : uint8_t {
  kUsual,
  kCareful,  // The same, but one batch at a time.
  kSpare,    // With CPU that nothing else wants, and with no limit.
  kNone,
};

// How a stitcher of that build goes on with a tenure of which it has sliced the windows before
// `sliced`.
Pace PaceOf(const pb::Tenure& tenure, uint64_t build, Window sliced, const pb::Seal& seal);

// The tenure on the roster that has the batch, or null.
pb::Tenure* TenureWith(StreamId stream, uint64_t sequence, pb::ControlState& state);

// Returns false if the tenure has it already.
bool AddStrike(const pb::Strike& strike, pb::Tenure& tenure);

// Sets tenures aside, and takes back those that have been sliced after all. It must be stored only
// while the seal is `seal`. Returns whether it changed `state`.
bool PlanSetAside(const Reports& reports, const pb::Seal& seal, Nanos now, pb::ControlState& state);

// As a stitcher of that build sees them.
std::vector<pb::SetAside> ListSetAside(const pb::ControlState& state, const Reports& reports,
                                       uint64_t build);

}  // namespace stitch
