#include "cluster/results/driver/setbacks.h"

#include <algorithm>

namespace stitch::results {
namespace {

constexpr Nanos kPatience = 3 * kSecond;
constexpr Nanos kDeadline = 500 * kMillisecond;
constexpr Nanos kMissForgottenAfter = 20 * kSecond;
constexpr int kMostDoublings = 4;
constexpr Nanos kRetryDelay = 50 * kMillisecond;

}  // namespace

void Setbacks::Note(const Breakdown& breakdown, Nanos steady) {
  stranded_ = breakdown.stranded;
  slow_ = breakdown.timed_out || !breakdown.laggards.empty();
  error_ = breakdown.error;
  timeouts_ += breakdown.timed_out;
  not_before_ = steady + (kRetryDelay << std::min(++failures_, kMostDoublings + 1));
  laggards_ = breakdown.laggards;
  if (!laggards_.empty()) {
    misses_ = std::min(RecentMisses(steady) + 1, kMostDoublings);
    missed_at_ = steady;
    // The next driver does without them, so there is nothing to wait for.
    if (failures_ == 1) not_before_ = steady;
  }
}

Nanos Setbacks::patience() const { return kPatience << std::min(timeouts_, kMostDoublings); }

int Setbacks::RecentMisses(Nanos steady) const {
  return static_cast<int>(
      std::max<Nanos>(misses_ - (steady - missed_at_) / kMissForgottenAfter, 0));
}

Nanos Setbacks::Deadline(Nanos steady) const { return kDeadline << RecentMisses(steady); }

}  // namespace stitch::results
