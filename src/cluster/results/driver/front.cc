#include "cluster/results/driver/front.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/core/hash.h"

namespace stitch::results {
namespace {

constexpr Nanos kSamplePeriod = 50 * kMillisecond;

}  // namespace

Front Front::Of(const ClusterView& view) {
  absl::flat_hash_set<NodeId> live;
  for (const pb::Member& member : view.state().members()) {
    if (member.live()) live.insert(member.id());
  }
  Front front;
  Window unslowed = kEndOfTime;
  bool slows = false;
  for (const pb::Tenure& tenure : view.state().roster()) {
    const Progress progress = view.ProgressOf(tenure);
    front.data_before = std::max(front.data_before, progress.data_before);
    if (tenure.ending() == pb::COPIES_LOST) front.lost += Mix(tenure.id());
    const bool open = progress.complete_before != kEndOfTime;
    if (!live.contains(tenure.owner())) {
      if (open || progress.data_before > view.seal().sealed_before()) front.served_before = 0;
    } else if (tenure.whole_epoch() != tenure.epoch()) {
      front.served_before = std::min(front.served_before, progress.complete_before);
    }
    if (!open) continue;
    ++front.open;
    front.replays &= tenure.replayed();
    front.received =
        std::min(front.received, std::max(progress.received_before, progress.complete_before));
    ++front.passed[progress.complete_before];
    front.kept_back += progress.KeptBack();
    slows |= progress.slowed;
    if (!progress.slowed) unslowed = std::min(unslowed, progress.complete_before);
    if (progress.complete_before > tenure.first_window())
      front.lead = std::max(front.lead, progress.complete_before);
  }
  front.lead = std::max(front.lead, front.data_before);
  if (slows) front.unslowed = unslowed;
  return front;
}

Window Front::Slowest(Window from) const {
  const auto first = passed.lower_bound(from);
  return first == passed.end() ? kEndOfTime : first->first;
}

Window Front::Majority() const {
  for (size_t behind = 0; const auto& [window, streams] : passed) {
    behind += streams;
    if (2 * behind >= open) return std::min(window, lead);
  }
  return lead;
}

void FrontHistory::Observe(const Front& front, Nanos steady) {
  if (!samples_.empty() && steady - samples_.back().time < kSamplePeriod) return;
  const Window majority = front.Majority();
  samples_.push_back({steady, std::min(front.Slowest(), front.lead), majority,
                      front.KeptBack() ? majority : front.lead});
  while (samples_.size() > 1 && samples_[1].time <= steady - kSpan) samples_.pop_front();
}

const FrontHistory::Sample* FrontHistory::Before(Nanos age) const {
  if (samples_.empty()) return nullptr;
  const auto after =
      std::ranges::upper_bound(samples_, samples_.back().time - age, {}, &Sample::time);
  return after == samples_.begin() ? nullptr : &*std::prev(after);
}

}  // namespace stitch::results
