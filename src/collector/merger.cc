#include "collector/merger.h"

#include <algorithm>

namespace stitch {
namespace {

// What is left of one lane's share.
struct Run {
  Nanos time;
  const Event* next;
  const Event* end;
};

// Restores a heap with the earliest run first, after that run has changed.
void Sink(std::vector<Run>& heap) {
  const Run run = heap[0];
  size_t at = 0;
  for (size_t child = 1; child < heap.size(); child = 2 * at + 1) {
    child += static_cast<size_t>(child + 1 < heap.size() && heap[child + 1].time < heap[child].time);
    if (heap[child].time >= run.time) break;
    heap[at] = heap[child];
    at = child;
  }
  heap[at] = run;
}

}  // namespace

void Merger::Release(Nanos until, std::vector<Event>& out) {
  const auto due_end = [until](std::vector<Event>& lane) { return std::ranges::lower_bound(lane, until, {}, &Event::time); };
  std::vector<Run> heap;
  for (std::vector<Event>& lane : lanes_) {
    const auto due = due_end(lane) - lane.begin();
    if (due > 0) heap.push_back({lane[0].time, lane.data(), lane.data() + due});
  }
  std::ranges::sort(heap, {}, &Run::time);
  while (!heap.empty()) {
    Run& first = heap[0];
    out.push_back(*first.next++);
    if (first.next != first.end) {
      first.time = first.next->time;
    } else {
      first = heap.back();
      heap.pop_back();
      if (heap.empty()) break;
    }
    Sink(heap);
  }
  for (std::vector<Event>& lane : lanes_) lane.erase(lane.begin(), due_end(lane));
}

}  // namespace stitch
