// What the log of incidents knows, and how the finds of a new search fit in with that. It has no
// I/O of its own.
#pragma once

#include <functional>
#include <vector>

#include "query/answers/incident_record.h"

namespace stitch::results {

struct KnownIncidents {
  // Searches for one incident over all of its time. Throws as FindIncident does.
  using Find = std::function<IncidentRecord(const ListedIncident&)>;
  using Records = std::vector<IncidentRecord>;

  // Takes in what a search of `searched` has `found`. Those that had ended by the end of `ends` are
  // appended to `stored`, and the others are `open`.
  void Revise(Records found, WindowRange searched, WindowRange ends, const Find& find);

  // Each incident once: those that a question has `found`, and the known ones that are `wanted`.
  // With `rough`, that search read longer blocks than the log's do.
  Records List(Records found, bool rough,
               const std::function<bool(const IncidentRecord&)>& wanted) const;
  // That very incident, and whether it is stored. Throws as `find` does.
  std::pair<IncidentRecord, bool> Open(const ListedIncident& id, const Find& find) const;
  // The id that the open incident was given when it was first found, or else `id` itself.
  ListedIncident NameOf(const ListedIncident& id) const;

  Window before = 0;  // The log's mark.
  Records stored{};   // They never change.
  Records open{};     // As the latest search that showed each had it.
};

}  // namespace stitch::results
