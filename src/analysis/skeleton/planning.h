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

struct TaskRules {
  // Each task is filled until it has so many bytes, or fewer if that gives work to all `hands`.
  size_t bytes = 0;
  size_t hands = 1;
  std::optional<Sampling> preview;
};

// Appends the window's tasks.
void AddTasks(Gathering gathering, const Surroundings& surroundings, const TaskRules& rules,
              Plan& plan);

}  // namespace stitch::linking
