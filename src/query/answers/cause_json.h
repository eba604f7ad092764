// The fields of causes, as docs/api.md lists them.
#pragma once

#include <cmath>

#include "analysis/explain/launches.h"
#include "analysis/explain/verdict.h"
#include "query/answers/json_writer.h"

namespace stitch {

inline double Rounded(double value) { return std::round(value * 1e4) / 1e4; }

void WriteCause(JsonWriter& json, const Cause& cause);
void WriteCalls(JsonWriter& json, const Cause& cause);  // If they multiplied.
void WriteLaunch(JsonWriter& json, const Launch& launch);
void WriteFailures(JsonWriter& json, const Failures& failures);

}  // namespace stitch
