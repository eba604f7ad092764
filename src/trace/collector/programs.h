// The kernel side as libbpf's skeleton shows it: its programs, maps and variables by name.
#pragma once

#include <atomic>
#include <cstdint>

#include "trace/collector/bpf/records.h"
#include "trace/event/event.h"
// The skeleton uses the types of records.h, and these of the kernel side.
using s32 = int32_t;
using u32 = uint32_t;
using u64 = uint64_t;
#include "trace.skel.h"

namespace stitch {

// For something that user space defines.
inline Id NewId(trace_bpf& programs) { return ++std::atomic_ref(programs.bss->last_id); }

}  // namespace stitch
