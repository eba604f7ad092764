// The kernel's two ways to place breakpoints, and trials of what this kernel does. Deputies run
// these, with the collector's rights.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "base/core/descriptor.h"

struct bpf_program;

namespace stitch {

struct ProbeSite {
  uint64_t offset = 0;  // In the file.
  uint64_t cookie = 0;
};

// A perf event. It takes CAP_SYS_ADMIN, may be tied to any thread, and is slow to remove.
Descriptor LinkOne(int program, uint32_t task, int file, const ProbeSite& site);

// It is tied to a process, and its program must have been prepared for it before it was loaded.
void PrepareForLinksOfMany(bpf_program* program);
Descriptor LinkMany(int program, uint32_t pid, int file, std::span<const ProbeSite> sites);

// The first kernels that had them saw only a process's first thread, and do not count.
bool KernelHasLinksOfMany();
// Whether it keeps a breakpoint out of a file that was rewritten with another instruction there.
// `link` gets the trial's probe, which is slow to remove.
bool KernelChecksInstructions(Descriptor& link);

// A path to the open file. Offsets in one file would damage another, so probes are planned and
// placed through this.
inline std::filesystem::path HeldPath(int file) { return "/proc/self/fd/" + std::to_string(file); }

}  // namespace stitch
