// What an event of Type::kServes says: the call on the socket `object` is made for the request on
// the socket `position` and its stream `value`. Its `flags` is a Witness.
#pragma once

#include <cstdint>

namespace stitch {

// How the collector knows.
enum class Witness : uint8_t { kPointer, kUniqueId, kContent };

}  // namespace stitch
