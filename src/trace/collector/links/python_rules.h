// What is known of asyncio, uvloop, gevent and their libraries: the answers to bpf/python.h.
#pragma once

#include "trace/collector/links/bpf/task_records.h"
#include "trace/collector/links/cpython.h"

namespace stitch::links {

// Nothing if the thread with this state runs no loop of asyncio.
std::optional<python_thread> DescribeLoop(const CPython& python, uint64_t state);

// Nothing if the thread runs no greenlets.
std::optional<python_thread> DescribeHub(const CPython& python, uint64_t thread_pointer);

// Nothing if the thread, which has this id, is no pool's.
std::optional<python_thread> DescribeWorker(const CPython& python, uint64_t state, uint64_t id);

// Nothing if it takes another example.
std::optional<python_rule> RuleFor(const CPython& python, const task_question& question,
                                   uint64_t example);

}  // namespace stitch::links
