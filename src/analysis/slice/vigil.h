// The times in which a stream saw all that its host's traced processes did.
#pragma once

#include <algorithm>
#include <vector>

#include "analysis/graph/attendance.h"

namespace stitch::slice {

class Vigil {
 public:
  bool watching() const { return !watches_.empty() && watches_.back().until == TimeSpan::kOpenEnd; }
  // Whether a watch has ended, and Take has yet to say so.
  bool has_news() const { return watches_.size() > (watching() ? 1 : 0); }

  bool BeginsAfter(Window window) const {
    return !watches_.empty() && watches_.front().since >= StartOf(window + 1);
  }

  void Begin(Nanos time) { watches_.push_back({time}); }
  void End(Nanos time) {
    if (watching()) watches_.back().until = time;
  }
  // A short watch between two pauses counts for nothing, which bounds their number.
  void Pause(TimeSpan unwatched) {
    const Nanos since = watches_.back().since;
    End(unwatched.since);
    if (unwatched.since < since + kWindowLength && has_paused_) watches_.pop_back();
    has_paused_ = true;
    Begin(std::max(unwatched.until, since));
  }

  // Those that the window has a part of. One that goes on is cut at its end, or else `left_open`.
  std::vector<TimeSpan> Take(Window window, bool left_open) {
    const Nanos end = StartOf(window + 1);
    std::vector<TimeSpan> taken;
    for (const auto& [since, until] : watches_) {
      if (since >= end) break;
      taken.push_back(
          {since, left_open && until == TimeSpan::kOpenEnd ? until : std::min(until, end)});
    }
    std::erase_if(watches_, [&](const TimeSpan& watch) { return watch.until <= end; });
    return taken;
  }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(watches_, has_paused_);
  }

 private:
  std::vector<TimeSpan> watches_;
  bool has_paused_ = false;
};

}  // namespace stitch::slice
