#include "slice/timeline.h"

#include <functional>
#include <utility>

#include "slice/sums.h"

namespace stitch::slice {

Kind KindOf(State state) {
  switch (state) {
    case State::kRunning:
      return Kind::kCpu;
    case State::kPreempted:
    case State::kWoken:
      return Kind::kRunqueue;
    case State::kThrottled:
      return Kind::kThrottled;
    case State::kDisk:
      return Kind::kDisk;
    case State::kSleep:
    case State::kTimer:
      return Kind::kSleep;
    case State::kMutex:
    case State::kBlocked:
      return Kind::kLock;
    case State::kWait:
    case State::kIdle:
      return Kind::kWait;
    case State::kPoll:
    case State::kSocket:
      return Kind::kNetwork;
    case State::kPipe:
      return Kind::kIpc;
    case State::kUnknown:
      break;
  }
  return Kind::kUnknown;
}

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
  if (old < 16) return;
  // At most one span in 16 is long, and one in 16 closes a run of short ones for its age.
  const Nanos length = (spans_[old].start - spans_[0].start) / (old / 16) + 1;
  constexpr size_t kKept = 3;

  std::vector<Span> coarse;
  Sums<Activity> sums;
  std::vector<std::pair<Nanos, Activity>> run;
  Nanos written = spans_[0].start;
  const auto flush = [&](Nanos until) {
    sums.Drain([&](const Activity& activity, Nanos sum) { run.emplace_back(sum, activity); });
    std::ranges::sort(run, std::greater());
    run.resize(std::min(run.size(), kKept));
    Nanos kept = 0;
    for (const auto& [sum, activity] : run) kept += sum;
    // The lightest are too many to keep, so the heaviest stand for them in proportion.
    const Nanos begin = written;
    Nanos before = 0;
    for (const auto& [sum, activity] : run) {
      const auto offset = static_cast<Nanos>(__int128{until - begin} * before / kept);
      const Nanos start = begin + offset / kTick * kTick;
      if (!coarse.empty() && coarse.back().start == start) coarse.pop_back();
      coarse.push_back({start, activity});
      before += sum;
    }
    run.clear();
    written = until;
  };
  for (size_t i = 0; i < old; ++i) {
    const Nanos end = spans_[i + 1].start;
    if (end - spans_[i].start >= length) flush(spans_[i].start);
    sums.Add(spans_[i].activity, end - spans_[i].start);
    if (end - written >= length || i + 1 == old) flush(end);
  }
  coarse.insert(coarse.end(), spans_.begin() + old, spans_.end());
  spans_.swap(coarse);
}

}  // namespace stitch::slice
