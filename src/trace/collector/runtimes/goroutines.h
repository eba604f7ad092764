#pragma once

#include "trace/collector/extension.h"

namespace stitch {

// Reports the steps of goroutines in traced Go programs: see event/task.h.
std::unique_ptr<Extension> FollowGoroutines(Catalog& catalog);

}  // namespace stitch
