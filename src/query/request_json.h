#pragma once

#include "explain/owner.h"
#include "query/json_writer.h"

namespace stitch {

// The fields of a blame row, but for its time.
void WriteOwner(JsonWriter& json, const Owner& owner);

// The fields of a request. `detail` adds what a waterfall needs.
void WriteRequest(JsonWriter& json, const Request& request, bool final, bool detail);

}  // namespace stitch
