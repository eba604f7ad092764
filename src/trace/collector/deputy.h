// The few calls that take CAP_SYS_ADMIN or CAP_LEASE. The collector parses traced programs' files
// and messages, so it leaves those rights to a child that takes three numbers and a descriptor.
#pragma once

#include <cstdint>

#include "base/core/descriptor.h"
#include "base/core/time.h"

namespace stitch::deputy {

// Starts the child and gives up the rights. Call it before any thread is started. It does nothing
// without them, or as plain root, which could take them back. The child ends when we do.
void Appoint();

// Whether we or the child have it.
bool Has(int capability);

// These return what their system calls do, and set errno.

// A perf event for each `period` in which the CPU is busy.
int OpenTimer(int cpu, Nanos period);
// A perf event for a breakpoint, in the process of `task` or with 0 in all.
int OpenUprobe(const Descriptor& file, uint64_t offset, uint32_t task);
// A lease for reading.
int Lease(const Descriptor& file);

}  // namespace stitch::deputy
