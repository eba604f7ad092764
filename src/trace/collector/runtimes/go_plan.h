// Where the probes go in a Go program, and what each one reads.
#pragma once

#include <string>
#include <vector>

#include "trace/collector/runtimes/bpf/go_records.h"
#include "trace/collector/runtimes/go_program.h"

namespace stitch {

// The programs of bpf/go.h and bpf/go_tls.h.
enum class GoHandler : uint8_t { kExecute, kQueue, kLockWait, kStep, kEncrypt, kDecrypted };

inline bool ReadsTls(GoHandler handler) { return handler >= GoHandler::kEncrypt; }

struct GoPlan {
  go_process settings{};
  std::vector<GoHandler> handlers;   // For each of its sites.
  std::vector<std::string> unknown;  // Libraries that it has in a version that is not understood.
};

// Throws Error if the runtime itself is not understood.
GoPlan PlanProbes(const GoProgram& program);

}  // namespace stitch
