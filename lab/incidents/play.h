#pragma once

#include "lab/incidents/record.h"

namespace stitch::stories {

// Serves all of the story's requests. `trace` gets every hop of a traced tier.
Record Play(const Story& story, const std::function<void(const Hop&)>& trace);

}  // namespace stitch::stories
