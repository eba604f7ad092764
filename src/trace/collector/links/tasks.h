#pragma once

#include "trace/collector/extension.h"

namespace stitch::links {

// Answers what bpf/tasks.h asks about the threads and types of CPython, by reading its memory.
std::unique_ptr<Extension> ReadTasks();

}  // namespace stitch::links
