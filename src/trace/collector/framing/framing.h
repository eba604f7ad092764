// Turns the kernel's excerpts of transfers into the events of event/frame.h.
#pragma once

#include "trace/collector/extension.h"

namespace stitch {

std::unique_ptr<Extension> MakeFraming(const CollectorOptions& options, Catalog& catalog);

}  // namespace stitch
