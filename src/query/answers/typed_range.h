// Ranges of time as people type them. See docs/commands.md.
#pragma once

#include <functional>
#include <string>

#include "trace/event/window.h"

namespace stitch {

// The windows that overlap `text`. An end that is left out is that of `all`, the windows that there
// are. A time with no zone is in UTC. Throws a UsageError that starts with `name`.
WindowRange ParseRange(const std::string& name, const std::string& text, Nanos now,
                       WindowRange all);

// `text` with the local offset after each date or time of day that has none, so that it means
// the same to a stitcher as to the person who typed it. All else is left as it is. `newest` gives
// the end of the results, and is called only for a time of day.
std::string InLocalZone(const std::string& text, const std::function<Nanos()>& newest);

// As ParseRange reads it, whatever the zone.
std::string UnixRange(Nanos from, Nanos to);

}  // namespace stitch
