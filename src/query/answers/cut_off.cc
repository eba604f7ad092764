#include "query/answers/cut_off.h"

#include <algorithm>

#include "query/answers/window_requests.h"

namespace stitch {
namespace {

// Whether most of its long requests had no reply. Nothing if it has none.
std::optional<bool> IsCutOff(Results& results, Window window) {
  WindowRequests slow(results.Graphs(window, true), {.least = kSecond});
  if (slow.list().empty()) return std::nullopt;
  const auto unanswered = std::ranges::count_if(slow.list(), [](const auto& request) {
    return (request.Decode().nodes.front().hop.flags & kHopNoReply) != 0;
  });
  return 2 * unanswered > std::ssize(slow.list());
}

}  // namespace

std::optional<Window> CutOffAt(Results& results, const Extent& extent) {
  if (extent.live || extent.draining) return std::nullopt;
  std::optional<Window> first;
  // Collectors are stopped one by one.
  const Window begin = std::max(extent.windows.begin + 1, extent.windows.end - kOpenWindows);
  for (Window window = extent.windows.end - 1; window >= begin; --window) {
    const std::optional<bool> cut_off = IsCutOff(results, window);
    if (cut_off == false) break;
    if (cut_off) first = window;
  }
  return first;
}

}  // namespace stitch
