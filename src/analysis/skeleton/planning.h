// The second half of linking: from the hops of each request to tasks.
#pragma once

#include "analysis/skeleton/caution.h"
#include "analysis/skeleton/gathering.h"

namespace stitch::linking {

// What is known of the whole fleet, for the requests of one window.
struct Surroundings {
  Window window = 0;
  Window visible = 0;  // As in Run.
  const join::TracedServers& servers;
  const join::Suspects& suspects;
  Doubter& doubter;
};

// Appends the window's tasks. Each is filled until it has `task_bytes`, or less if that gives work
// to so many `hands`.
void AddTasks(Gathering gathering, const Surroundings& surroundings, size_t task_bytes,
              size_t hands, Plan& plan);

}  // namespace stitch::linking
