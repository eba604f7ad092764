// The part of a checkpoint that every later release reads: what a slicer has been told, and not
// what it has learnt. See docs/formats/checkpoint.md.
#pragma once

#include <string>
#include <string_view>

#include "analysis/slice/stream.h"

namespace stitch::slice::carry {

std::string Encode(const StreamState& state);

// These two fill an empty state. It has no habits yet, and no link that it holds is proven.
void Decode(std::string_view bytes, StreamState& state);
// From a checkpoint of before there were tags.
inline constexpr uint8_t kOldestVersion = 4, kLastUntaggedVersion = 8;
void ReadUntagged(uint8_t version, std::string_view bytes, StreamState& state);

}  // namespace stitch::slice::carry
