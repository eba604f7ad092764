// What each system call means to the collector.
#pragma once

#include <cstdint>
#include <span>

#include "trace/collector/bpf/records.h"

namespace stitch {

// Fills a table that is indexed by the numbers in events. Calls that it leaves alone are plain.
void FillSyscallRules(std::span<syscall_rule, SYSCALL_SLOTS> rules);

// Gives each of this machine's calls its number in events.
void FillEventNumbers(std::span<uint16_t, SYSCALL_SLOTS> numbers);

}  // namespace stitch
