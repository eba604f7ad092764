#include "trace/collector/languages/frames.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "trace/collector/thread_names.h"
#include "trace/event/names.h"

namespace stitch {

StackFrame FrameOf(std::string_view function, CodeSource source) {
  // More than in "X25519" or "Iso20022". Code can be given any file's name as it is made.
  constexpr int kLongNumber = 6;
  if (function.empty() || std::ranges::any_of(function, absl::ascii_iscntrl)) return UnreadFrame();
  if (source == CodeSource::kMadeAtRunTime) return {WithCommonWords(function), false, true};
  const bool numbered =
      !std::ranges::search_n(function, kLongNumber, true, {}, absl::ascii_isdigit).empty();
  return {numbered || function.find('@') != function.npos ? WithoutData(function)
                                                          : std::string(function),
          source == CodeSource::kApplication, true};
}

}  // namespace stitch
