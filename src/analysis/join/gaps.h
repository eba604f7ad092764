// The windows that a join reads without a stream, by the roster's word. A stream cannot tell them
// itself: it may never have been heard, or be one that says nothing while it is idle.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/graph/attendance.h"

namespace stitch::join {

struct Gap {
  // When a hop may have begun whose call is in the gap.
  TimeSpan Times() const {
    return {StartOf(windows.begin - kSkewWindows), StartOf(windows.end + kSkewWindows)};
  }
  // No request of that window began in it.
  bool IsLongBefore(Window window) const {
    return windows.end + kHorizonWindows + 2 * kSkewWindows < window;
  }

  StreamId stream = 0;
  WindowRange windows;
  Window given_up_from = WindowOf(INT64_MAX);  // Nobody expects more of it than its last word.
  Window watched_from = 0;                     // The stream's first.
  // Its collector has told these two. Otherwise it may be in any network that is traced.
  bool told = false;
  std::vector<Guise> addresses;  // Its machine's, with any port.
  std::vector<Guise> networks;   // Those in which it may have taken others.
  std::vector<Guise> machines;   // The MachineOf each other stream on its kernel.
};

std::string EncodeGaps(std::span<const Gap> gaps);
// Throws Error.
std::vector<Gap> DecodeGaps(std::string_view bytes);

// What a linker has been told. The roster forgets a gap sooner than the hops that began in it end.
class Gaps {
 public:
  // Each takes the place of those of its stream that it overlaps.
  void Add(std::vector<Gap> told);
  // Keeps only what matters from `frontier` on.
  void Forget(Window frontier);
  const std::vector<Gap>& all() const { return all_; }

 private:
  std::vector<Gap> all_;  // By stream.
};

}  // namespace stitch::join
