// The body of a batch: its definitions and events, as docs/formats/batch.md specifies.
#pragma once

#include <string>
#include <string_view>

#include "base/core/wire.h"
#include "trace/event/batch.h"

namespace stitch {

// Also counts its gap markers.
std::string EncodeBody(const Batch& batch, const KnownFiles& files, uint32_t& gaps);

// These need the header filled in, and throw Error.

// Reads the first part of a body.
void DecodeMarkers(WireReader& body, MarkedBatch& batch);
void DecodeBody(std::string_view body, Batch& batch);

}  // namespace stitch
