// Hosts follow a step of the cluster's clock some milliseconds apart, so a call and its callee may
// be on either side of it. The windows before the step then look across it, if one run has them
// all.
#pragma once

#include <algorithm>
#include <map>

#include "trace/event/window.h"

namespace stitch::join {

class ClockSteps {
 public:
  // As a stream has told in its window `from`.
  void Add(Window from, Window to) {
    if (to > from) steps_[from] = std::max(steps_[from], to);
  }
  const std::map<Window, Window>& all() const { return steps_; }

  // The last window at or before `end` at which a run may end, and the first at or after it.
  Window EndBefore(Window end) const {
    for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
      if (Spans(*step, end - 1)) end = step->first - kSkewWindows;
    }
    return end;
  }
  Window EndAfter(Window end) const {
    for (const auto& step : steps_) {
      if (Spans(step, end - 1)) end = step.second + 1;
    }
    return end;
  }

  // Takes out those that begin before the end of the run, and returns those that are wholly in it.
  ClockSteps TakeWithin(WindowRange run, bool everything) {
    ClockSteps within;
    for (; !steps_.empty() && (everything || steps_.begin()->first < run.end);
         steps_.erase(steps_.begin())) {
      const auto [from, to] = *steps_.begin();
      if (from >= run.begin && (everything || to < run.end)) within.Add(from, to);
    }
    return within;
  }

  // The window itself, or the one that a step from there has led to.
  Window Across(Window window) const {
    Window across = window;
    for (const auto& step : steps_) {
      if (Spans(step, window)) across = std::max(across, step.second);
    }
    return across;
  }

 private:
  static bool Spans(std::pair<Window, Window> step, Window window) {
    return step.first - kSkewWindows <= window && window < step.second;
  }

  std::map<Window, Window> steps_;
};

}  // namespace stitch::join
