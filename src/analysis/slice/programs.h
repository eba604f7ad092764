// Finds the first hop that a newly started program serves. A fork starts none, so workers that are
// recycled, or forked for each connection, are no news.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

inline void BeginProgram(Host& host, const Thread& thread) {
  Process& process = host.processes[thread.info.process];
  process.seen = process.new_program = host.now;
}

inline void InheritProgram(Host& host, const Thread& parent, const Thread& child) {
  const Nanos began = host.processes[parent.info.process].new_program;
  if (began == 0) return;
  Process& process = host.processes[child.info.process];
  process.seen = host.now;
  process.new_program = began;
}

// True once for each program.
inline bool ServesItsFirst(Host& host, const Process& process) {
  const Nanos began = process.new_program;
  if (began == 0) return false;
  host.processes.ForEach([&](Process& each) {
    if (each.new_program == began) each.new_program = 0;
  });
  return true;
}

}  // namespace stitch::slice
