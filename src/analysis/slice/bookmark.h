#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <iterator>
#include <utility>

#include "base/core/time.h"

namespace stitch::slice {

// Where a search in a list by time last ended. A question is usually about a time near the last
// one's, so the next search widens from there. It only saves time, and is in no checkpoint.
class Bookmark {
 public:
  // The index of the last item that is before `time`, or -1.
  [[gnu::always_inline]] ptrdiff_t LastBefore(const auto& items, Nanos time, auto time_of) const {
    const auto before = [&](ptrdiff_t index) { return std::invoke(time_of, items[index]) < time; };
    const ptrdiff_t size = std::ssize(items);
    if (size == 0 || before(size - 1)) return size - 1;
    ptrdiff_t low = std::min(found_, size - 2);
    ptrdiff_t high = low + 1;
    for (ptrdiff_t step = 1; low >= 0 && !before(low); step *= 2) {
      high = std::exchange(low, std::max<ptrdiff_t>(low - step, -1));
    }
    for (ptrdiff_t step = 1; before(high); step *= 2) {
      low = std::exchange(high, std::min(high + step, size - 1));
    }
    for (ptrdiff_t left = high - low; left > 1; left -= left / 2) {
      const ptrdiff_t middle = low + left / 2;
      low = __builtin_unpredictable(before(middle)) ? middle : low;
    }
    return found_ = low;
  }

  // A walk has come to this item.
  void MoveTo(ptrdiff_t index) const { found_ = index; }

  template <typename Archive>
  void Transfer(Archive&) {}

 private:
  mutable ptrdiff_t found_ = 0;
};

}  // namespace stitch::slice
