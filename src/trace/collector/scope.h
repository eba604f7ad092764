// Which threads a collector traces. Never its own, except for the self-test.
#pragma once

#include <filesystem>

#include "trace/collector/bpf/records.h"

namespace stitch {

using Scope = scope;

// Every process in our PID namespace and in those below it.
Scope NamespaceScope();

// A process and its descendants, present and future. Throws Error if there is no such process.
Scope ProcessScope(int pid);

// A cgroup and those below it: a folder in any mounted hierarchy, v1 or v2. Throws Error.
Scope CgroupScope(const std::filesystem::path& path);

// The id of the cgroup that has taken the place of the scope's at `path`, or 0. A service manager
// removes a service's cgroup and makes it anew at each restart.
uint64_t SuccessorCgroup(const Scope& scope, const std::filesystem::path& path);

}  // namespace stitch
