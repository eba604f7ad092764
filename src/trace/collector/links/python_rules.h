// What is known of asyncio, uvloop, gevent and their libraries: the answers to bpf/python.h.
#pragma once

#include "trace/collector/links/bpf/task_records.h"
#include "trace/collector/links/cpython.h"

namespace stitch::links {

// Nothing if the thread runs no loop.
std::optional<python_thread> DescribeThread(const CPython& python, uint64_t thread_pointer);

// Nothing if the thread, which has this id, is no pool's.
std::optional<python_thread> DescribeWorker(const CPython& python, uint64_t thread_pointer,
                                            uint64_t id);

// Nothing if it takes another example.
std::optional<python_rule> RuleFor(const CPython& python, const task_question& question,
                                   uint64_t example);

}  // namespace stitch::links
