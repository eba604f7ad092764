// Stitches recordings in this process, with the slicer and the join that a cluster runs.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "analysis/skeleton/sample.h"
#include "query/answers/results.h"

namespace stitch {

// Each path is a recording or a folder of them. Every window of the result is final. Long work
// shows its progress on stderr, if that is a terminal. Throws an Error that names file and place.
// With `preview`, which is for the lab, they are joined as a cluster's preview would.
std::unique_ptr<Results> StitchRecordings(const std::vector<std::string>& paths,
                                          std::optional<linking::Sampling> preview = std::nullopt);

}  // namespace stitch
