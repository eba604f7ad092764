// From the handles of event/task.h to what they stand for.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// A blank one if it is new, or if what was known of it may have been overtaken unseen.
Handle& HandleOf(Host& host, Id process, uint32_t bits);

void TidyHandles(Host& host);

}  // namespace stitch::slice
