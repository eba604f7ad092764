#pragma once

#include "query/answers/finding.h"
#include "query/answers/json_writer.h"
#include "query/answers/results.h"

namespace stitch {

// The fields of docs/api.md's incident, and of its verdict.
void WriteIncident(JsonWriter& json, const Finding& finding);
void WriteFinding(JsonWriter& json, const Finding& finding);

// Call it before a finding is written: what did not rise has no causes.
void DropCausesOfNoise(Finding& finding);
// The fields that end an answer of `why`.
void WriteState(JsonWriter& json, bool final, std::vector<std::string> late, WindowRange range,
                const Extent& extent, std::string note);

}  // namespace stitch
