#pragma once

#include "trace/collector/languages/java/vm.h"

namespace stitch {

// The addresses of its JavaThreads.
std::vector<uint64_t> ThreadsOf(const JavaVm& vm);

// What bpf/locks.h needs. Throws Error.
java_plan PlanLocks(const JavaVm& vm);

}  // namespace stitch
