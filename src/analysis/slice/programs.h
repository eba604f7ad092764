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

// Marks the hop if it is the first of its program, or the first since its server began to listen.
inline void MarkIfFirst(Host& host, const Process& process, Hop& hop) {
  const Nanos began = process.new_program;
  hop.not_listening = host.listeners.TakeOutage(hop, began);
  hop.first_of_program = began != 0;
  if (began == 0) return;
  host.processes.ForEach([&](Process& each) {
    if (each.new_program == began) each.new_program = 0;
  });
}

}  // namespace stitch::slice
