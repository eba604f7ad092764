// What each system call means to the collector.
#pragma once

#include <span>

#include "trace/collector/bpf/records.h"

namespace stitch {

// Fills a table that is indexed by the x86-64 number. Calls that it leaves alone are plain.
void FillSyscallRules(std::span<syscall_rule, SYSCALL_SLOTS> rules);

}  // namespace stitch
