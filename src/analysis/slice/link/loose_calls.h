// The calls of one process that nothing has proven to be any request's. Each may belong to any
// request that was in hand as it began, so none of those is known to have all its calls.
#pragma once

#include <algorithm>
#include <vector>

#include "analysis/slice/work/work.h"

namespace stitch::slice {

class LooseCalls {
 public:
  void Add(OpenCall& call, Nanos time) {
    Remove(call);
    Add(call.listed = time, call.self);
  }
  // Without `call`, it is one that no job keeps.
  void Add(Nanos time, Ref<OpenCall> call = {}) {
    if (calls_.size() == kMost) Forget(calls_[kMost / 2].time + 1);
    calls_.insert(From(time + 1), {time, call});
  }

  void Remove(OpenCall& call) {
    const Nanos time = std::exchange(call.listed, 0);
    if (time == 0) return;
    const auto last = From(time + 1),
               found = std::ranges::find(From(time), last, call.self, &Entry::call);
    if (found != last) calls_.erase(found);
  }

  // Whether one may have begun between these times and is not `excused`.
  bool Any(Nanos begin, Nanos end, const auto& excused) const {
    return begin < forgotten_ ||
           !std::all_of(
               From(begin), From(end + 1), [&](const Entry& entry) { return excused(entry.call); });
  }

  void Forget(Nanos before) {
    const auto kept = From(before);
    if (kept == calls_.begin()) return;
    forgotten_ = std::max(forgotten_, kept[-1].time + 1);
    calls_.erase(calls_.begin(), kept);
  }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(calls_, forgotten_);
  }

 private:
  static constexpr size_t kMost = 1024;

  struct Entry {
    Nanos time = 0;
    Ref<OpenCall> call;  // It may be gone.
  };

  std::vector<Entry>::const_iterator From(Nanos time) const {
    if (calls_.empty() || calls_.back().time < time) return calls_.end();
    return std::ranges::lower_bound(calls_, time, {}, &Entry::time);
  }

  std::vector<Entry> calls_;  // By time.
  Nanos forgotten_ = 0;
};

}  // namespace stitch::slice
