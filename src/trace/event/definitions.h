#pragma once

#include "base/core/wire.h"
#include "trace/event/batch.h"

namespace stitch {

// The batch's `threads` and `objects`. Names are cut to kMaxNameBytes.
void WriteDefinitions(const Batch& batch, WireWriter& out);
void ReadDefinitions(WireReader& in, Batch& batch);

}  // namespace stitch
