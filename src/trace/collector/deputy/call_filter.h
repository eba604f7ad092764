#pragma once

#include <linux/filter.h>

#include <vector>

namespace stitch {

// A seccomp filter for this process that leaves it the system calls of a collector. None of them
// runs a program, acts on another process, loads BPF, changes a file's owner or mode, or reaches a
// Unix socket by its name. Any other fails with EPERM.
std::vector<sock_filter> CallFilter(bool network);

}  // namespace stitch
