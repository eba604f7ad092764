#pragma once

#include "base/wire.h"
#include "event/batch.h"

namespace stitch {

// The batch's `threads` and `objects`. Names are cut to kMaxNameBytes.
void WriteDefinitions(const Batch& batch, WireWriter& out);
void ReadDefinitions(WireReader& in, Batch& batch);

}  // namespace stitch
