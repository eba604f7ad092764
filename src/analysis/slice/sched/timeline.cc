#include "analysis/slice/sched/timeline.h"

#include <functional>
#include <utility>

#include "analysis/slice/sums.h"

namespace stitch::slice {

void Timeline::Forget(Nanos time) {
  // Waiting until half can go keeps the cost of moving the rest constant per span.
  if (spans_.size() < 2 || spans_[spans_.size() / 2].start >= time) return;
  spans_.erase(spans_.begin(), spans_.begin() + Before(time));
  if (spans_.capacity() > 64 + 16 * spans_.size()) {
    std::vector<Span> smaller;
    smaller.reserve(spans_.capacity() / 2);
    smaller.assign(spans_.begin(), spans_.end());
    spans_.swap(smaller);
  }
}

void Timeline::Coarsen() {
  const size_t old = spans_.size() * 3 / 4;

  // At most one span in 32 is long, and one in 32 closes a run of short ones for its age.
  const Nanos length = (spans_[old].start - spans_[0].start) / (old / 32) + 1;
  constexpr size_t kKept = 7;

  std::vector<Span> coarse;
  Sums<Activity> sums;
  std::vector<std::pair<Nanos, Activity>> run;
  Nanos written = spans_[0].start;
  const auto flush = [&](Nanos until) {
    sums.Drain([&](const Activity& activity, Nanos sum) { run.emplace_back(sum, activity); });
    std::ranges::sort(run, std::greater());
    if (run.size() > kKept) {
      // The lightest are too many to keep. They go as one span that names nobody.
      run.resize(kKept + 1);
      run.back().second = {.state = run.back().second.state};
    }
    for (const auto& [sum, activity] : run) {
      coarse.push_back({written, activity});
      written += sum;
    }
    run.clear();
    written = until;
  };
  for (size_t i = 0; i < old; ++i) {
    const Nanos end = spans_[i + 1].start;
    if (end - spans_[i].start >= length) flush(spans_[i].start);
    Activity activity = spans_[i].activity;
    if (activity.state == State::kRunning) activity.object = 0;
    sums.Add(activity, end - spans_[i].start);
    if (end - written >= length || i + 1 == old) flush(end);
  }
  coarse.insert(coarse.end(), spans_.begin() + old, spans_.end());
  spans_.swap(coarse);
}

}  // namespace stitch::slice
