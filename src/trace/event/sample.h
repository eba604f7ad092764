// A Type::kSample event says where a thread was. Its `thread` is 0, since that thread did nothing.
//
//   value     the id of the thread
//   object    its stack, or 0 if only the reason is known
//   op        kOther if it was on a CPU just now, and kSleep if it has just slept or still does
//   position  for a sleep, how many microseconds ago that began
//   flags     a Reason
#pragma once

#include <string_view>

namespace stitch {

// Begins the name of a frame that is not in the application's own code.
inline constexpr char kForeignFrame = '~';

}  // namespace stitch
