// Completes the events of system calls with what their exits alone do not show.
#pragma once

#include "trace/collector/extension.h"

namespace stitch {

// It must step before any other extension.
std::unique_ptr<Extension> CompleteCalls(Catalog& catalog);

}  // namespace stitch
