// All that a join has learnt of one stream, for other joins that must do without its records.
#pragma once

#include "analysis/graph/attendance.h"

namespace stitch::join {

// What stays true is told again in each hour, so that what has stopped can be forgotten.
inline Window HourOf(Window window) { return window - window % WindowOf(3600 * kSecond); }

struct Looks {
  static constexpr uint8_t kGone = 1, kHasNetworks = 2;

  void Encode(WireWriter& out) const {
    out.Fixed(stream);
    out.Signed(heard);
    out.Fixed<uint8_t>((gone ? kGone : 0) | kHasNetworks);
    portrait.Encode(out);
  }
  // Throws Error.
  static Looks Decode(WireReader& in) {
    const auto [stream, heard] = std::pair{in.Fixed<StreamId>(), in.Signed()};
    const auto bits = in.Fixed<uint8_t>();
    return {stream, heard, (bits & kGone) != 0, Portrait::Decode(in, bits & kHasNetworks)};
  }

  StreamId stream = 0;
  Window heard = 0;   // It attended this window, and perhaps later ones.
  bool gone = false;  // As in an Attendance.
  Portrait portrait;  // With the guises in which its calls were sighted, too.
};

}  // namespace stitch::join
