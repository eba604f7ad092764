// What the first page of a list knew. It travels in the cursor, so that a later page, on any
// stitcher, gives the rest of that same list or says that it cannot.
#pragma once

#include <string>
#include <string_view>

#include "query/answers/results.h"

namespace stitch {

struct ListBounds {
  static ListBounds Of(WindowRange range, const Extent& extent);
  // A cursor ends with their Text. Throws UsageError.
  static ListBounds In(const std::string& cursor);
  std::string Text() const;

  // Throws Error if a stitcher with this extent has yet to learn of a part of the list.
  void RequireKnown(const Extent& extent) const;

  Window end = 0;
  Window stored_before = 0;  // At most `end`.
  Window graphs_from = 0;    // Of earlier windows, the reader was told that they have expired.
};

// For Page::missing, of a list that goes on at `from`. Empty if no window has gone.
std::string ExpiredSince(Window from, const Extent& extent);

[[noreturn]] void RefuseCursor(std::string_view cursor);

}  // namespace stitch
