#pragma once

#include "trace/collector/probe.h"

namespace stitch {

// Traces a thread of our own through a futex call, a socket exchange and a sleep, and throws an
// Error that names what was not seen. Leaves the probe with no scope and nothing to deliver.
void RunSelfTest(Probe& probe);

}  // namespace stitch
