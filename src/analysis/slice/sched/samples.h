// The stacks that the collector has sampled lately: see trace/event/sample.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <ranges>
#include <span>
#include <vector>

#include "analysis/slice/bookmark.h"
#include "analysis/slice/small_vector.h"
#include "trace/event/event.h"
#include "trace/event/reason.h"

namespace stitch::slice {

struct Sample {
  Nanos begin = 0;  // Of a sleep. On a CPU it is the same as `end`.
  Nanos end = 0;
  Id thread = 0;
  Id stack = 0;
  Reason reason = Reason::kNone;
  bool serving = false;  // It slept on a futex with a request in hand.
};

class Samples {
 public:
  // `thread` is the thread or task that the event is about.
  void Add(const Event& event, Id thread, bool serving = false);

  // Those that end in this time, in order.
  std::span<const Sample> Between(Nanos begin, Nanos end) const;

  // Those of one thread, in order.
  auto Of(Id thread) {
    return std::views::transform(
        PlacesOf(thread), [this](uint32_t place) -> auto& { return samples_[place - dropped_]; });
  }

  // May drop those that end before `time`.
  void Forget(Nanos time);

  // Whether the thread has mostly been found collecting garbage when it ran.
  bool IsCollector(Id thread) const;
  bool has_collectors() const { return !collectors_.empty(); }

  size_t size() const { return samples_.size(); }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(samples_, collectors_);
  }

 private:
  struct Collector {
    Id thread = 0;
    int score = 0;
  };

  void Score(const Sample& sample);
  void Drop(size_t count);
  std::span<const uint32_t> PlacesOf(Id thread);

  std::vector<Sample> samples_;
  std::vector<Collector> collectors_;  // By thread.

  // An index that catches up when it is asked. Places count the dropped samples too.
  absl::flat_hash_map<Id, SmallVector<uint32_t, 2>> places_;
  uint32_t dropped_ = 0;
  uint32_t indexed_ = 0;
  Bookmark bookmark_;
};

}  // namespace stitch::slice
