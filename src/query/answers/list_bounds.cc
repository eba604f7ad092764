#include "query/answers/list_bounds.h"

#include <algorithm>
#include <cstdio>

#include "base/core/error.h"
#include "query/answers/words.h"

namespace stitch {

ListBounds ListBounds::Of(WindowRange range, const Extent& extent) {
  return {range.end, std::min(range.end, extent.stored_before()), extent.graphs_from};
}

ListBounds ListBounds::In(const std::string& cursor) {
  const size_t at = std::min(cursor.find('.'), cursor.size());
  ListBounds bounds;
  if (std::sscanf(cursor.c_str() + at, ".%10lx_%10lx_%10lx", &bounds.end, &bounds.stored_before,
                  &bounds.graphs_from) != 3) {
    RefuseCursor(cursor);
  }
  return bounds;
}

std::string ListBounds::Text() const {
  return fmt::format(".{:x}_{:x}_{:x}", end, stored_before, graphs_from);
}

void ListBounds::RequireKnown(const Extent& extent) const {
  const bool more_to_come = extent.live || extent.draining;
  if (extent.stored_before() >= stored_before && (extent.windows.end >= end || !more_to_come))
    return;
  throw Error(
      "this stitcher is behind: the list goes on to {}, and its results are stored before {}",
      TimeText(StartOf(end)), TimeText(StartOf(extent.stored_before())));
}

std::string ExpiredSince(Window from, const Extent& extent) {
  if (!extent.expired || extent.windows.begin <= from) return "";
  return fmt::format("results from before {} expired while it was read",
                     TimeText(StartOf(extent.windows.begin)));
}

void RefuseCursor(std::string_view cursor) {
  throw UsageError("after: \"{}\" is not from an earlier page", Printable(cursor));
}

}  // namespace stitch
