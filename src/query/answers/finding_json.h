#pragma once

#include "query/answers/finding.h"
#include "query/answers/json_writer.h"

namespace stitch {

// The fields of docs/api.md's incident, and of its verdict.
void WriteIncident(JsonWriter& json, const Finding& finding);
void WriteFinding(JsonWriter& json, const Finding& finding);

}  // namespace stitch
