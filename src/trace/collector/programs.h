// The kernel side as libbpf's skeleton shows it: its programs, maps and variables by name.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "trace/collector/bpf/records.h"
#include "trace/event/event.h"
// The skeleton uses the types of records.h, and these of the kernel side.
using s32 = int32_t;
using u8 = uint8_t;
using u32 = uint32_t;
using u64 = uint64_t;
#include "base/core/descriptor.h"
#include "trace.skel.h"
#include "trace/collector/requirements.h"

namespace stitch {

// Not loaded yet. Throws Error.
std::unique_ptr<trace_bpf, void (*)(trace_bpf*)> OpenPrograms(const KernelFeatures& features);

// The last of libbpf's warnings on this thread.
std::string& LibraryMessages();

// The programs of bpf/stand_ins.h, for the kernel side that has these maps. Throws Error.
std::vector<Descriptor> LoadStandIns(std::span<const int> maps);

// All zero for one that is not loaded.
bpf_prog_info Describe(const bpf_program* program);

// How often the kernel has skipped it, because it was already running on that CPU.
inline uint64_t SkippedRunsOf(const bpf_program* program) {
  return Describe(program).recursion_misses;
}

// Does nothing if it is attached, or not loaded. Throws Error.
void AttachOnce(bpf_program* program, bpf_link*& link);

// For something that user space defines.
inline Id NewId(trace_bpf& programs) { return ++std::atomic_ref(programs.bss->last_id); }

}  // namespace stitch
