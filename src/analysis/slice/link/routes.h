// A process's endpoints differ in the calls that they make, so each has habits of its own. Those of
// the whole process stand in until it has shown them.
#pragma once

#include <algorithm>

#include "analysis/slice/host.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {

// The entry of the hop's endpoint. A new one may take the place of the one unused for longest.
template <typename Entries, typename Entry = Entries::value_type>
Entry& KeepRoute(Entries& entries, size_t most, const OpenHop& hop) {
  auto own = std::ranges::find(entries, hop.route, &Entry::route);
  if (own == entries.end()) {
    own = entries.size() < most ? entries.emplace(entries.end())
                                : std::ranges::min_element(entries, {}, &Entry::used);
    *own = {hop.route};
  }
  own->used = hop.read;
  return *own;
}

// Those of the hop's endpoint, if it has one and they are kept.
inline Habits* OwnHabits(Process& process, const OpenHop* hop) {
  for (RouteHabits& each : process.link.routes) {
    if (hop != nullptr && each.route == hop->route) return &each.habits;
  }
  return nullptr;
}

// The same, but they are kept from now on.
inline Habits* KeepHabits(Process& process, const OpenHop* hop) {
  constexpr size_t kMaxRoutes = 32;
  return hop->route != 0 ? &KeepRoute(process.link.routes, kMaxRoutes, *hop).habits : nullptr;
}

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
