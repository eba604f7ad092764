// A process's endpoints differ in the calls that they make, so each has habits of its own. Those of
// the whole process stand in until it has shown them.
#pragma once

#include "analysis/slice/host.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {

// Those of the hop's endpoint, if it has one and they are kept.
Habits* OwnHabits(Process& process, const OpenHop* hop);
// The same, but they are kept from now on, if need be in place of those unused for longest.
Habits* KeepHabits(Process& process, const OpenHop* hop);

// Those of the hop's endpoint, even if it has shown none yet, for where another's would mislead.
inline const Habits& OnlyHabitsOf(Process& process, const OpenHop& hop) {
  static constexpr Habits kNoHabits;
  const Habits* habits = hop.route == 0 ? &process.link.habits : OwnHabits(process, &hop);
  return habits != nullptr ? *habits : kNoHabits;
}

// Calls `note` with the habits of the process, and with those of the hop's endpoint.
template <typename Note>
void Learn(Process& process, const OpenHop* hop, Note note) {
  note(process.link.habits);
  if (Habits* own = KeepHabits(process, hop)) note(*own);
}

}  // namespace stitch::slice
