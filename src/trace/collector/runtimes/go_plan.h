// Where the probes go in a Go program, and what each one reads.
#pragma once

#include <string>
#include <vector>

#include "trace/collector/runtimes/bpf/go_records.h"
#include "trace/collector/runtimes/go_program.h"

namespace stitch {

struct GoPlan {
  go_process settings{};
  size_t site_count = 0;
  std::vector<std::string> unknown;  // Libraries that it has in a version that is not understood.
};

// Throws Error if the runtime itself is not understood.
GoPlan PlanProbes(const GoProgram& program);

}  // namespace stitch
