// The body of a batch: its definitions and events, as docs/formats/batch.md specifies.
#pragma once

#include <string>
#include <string_view>

#include "event/batch.h"

namespace stitch {

std::string EncodeBody(const Batch& batch);

// `batch.header` must be filled in. Throws Error.
void DecodeBody(std::string_view body, Batch& batch);

}  // namespace stitch
