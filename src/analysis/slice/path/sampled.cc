#include "analysis/slice/path/sampled.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace stitch::slice {
namespace {

// A long path through a busy host is told well enough by this many.
constexpr size_t kMostSamples = 128;
// A sleep is kept even so if it lasts this part of the time.
constexpr int kLongSleepParts = 32;
// The collector samples a sleep outside a poll once in so long.
constexpr Nanos kSleepPeriod = 5 * kMillisecond;

// It may be a loop that is idle in its poll, where no sample is ever taken.
bool MayBeIdle(const Owner& owner) {
  return (owner.holder != 0 ? owner.doing : owner.kind) == Kind::kWait &&
         owner.syscall == Segment::kNoSyscall;
}

}  // namespace

void SampledTime::Index(std::span<const Sample> samples) {
  samples_.clear();
  const size_t stride = samples.size() / kMostSamples + 1;
  const Nanos long_sleep = (samples.back().end - samples.front().end) / kLongSleepParts;
  for (size_t i = 0, next = 0; i < samples.size() && samples_.size() < 2 * kMostSamples; ++i) {
    if (i < next && samples[i].end - samples[i].begin <= long_sleep) continue;
    next = i + stride;
    samples_.push_back(samples[i]);
    threads_ |= Bit(samples[i].thread);
  }
  sorted_ = false;
}

void SampledTime::NoteThread(Nanos begin, Nanos end, Owner owner, bool of_holder) {
  const Id thread = of_holder ? owner.holder : owner.actor;
  const Kind kind = of_holder ? owner.doing : owner.kind;
  // Many a path has none of the threads that were sampled.
  if (!std::exchange(sorted_, true)) {
    std::ranges::sort(samples_, {}, [](const Sample& one) {
      return std::tie(one.thread, one.end, one.begin, one.stack, one.reason);
    });
  }
  auto sample =
      std::ranges::lower_bound(samples_, std::pair(thread, begin), {},
                               [](const Sample& one) { return std::pair(one.thread, one.end); });
  lulls_[of_holder] = {
      thread, sample != samples_.begin() && sample[-1].thread == thread ? sample[-1].end : 0,
      sample != samples_.end() && sample->thread == thread ? sample->begin : INT64_MAX};
  for (; sample != samples_.end() && sample->thread == thread && sample->begin < end; ++sample) {
    const bool ran = sample->begin == sample->end;
    if (ran != (kind == Kind::kCpu)) continue;
    const Nanos weight = ran ? 1 : std::min(end, sample->end) - std::max(begin, sample->begin);
    if (weight <= 0) continue;
    const auto same = std::ranges::find_if(seen_, [&](const Seen& seen) {
      return seen.stack == sample->stack && seen.owner == owner && seen.of_holder == of_holder &&
             seen.reason == sample->reason;
    });
    if (same != seen_.end()) {
      same->weight += weight;
      same->at_most += std::max(weight, kSleepPeriod);
    } else if (seen_.size() < kMostSamples) {
      seen_.push_back({owner, of_holder, sample->reason, sample->stack, weight,
                       std::max(weight, kSleepPeriod)});
    }
  }
}

void SampledTime::SplitShares(std::vector<Share>& shares, size_t first) {
  for (const size_t end = shares.size(); first < end; ++first) {
    Share whole = shares[first];
    // Where there is a holder, what it did is the news, and the waiter just keeps its usual place.
    const bool by_holder = whole.owner.holder != 0;
    Nanos total = 0, heaviest = 0, at_most = 0;
    for (const Seen& seen : seen_) {
      if (seen.owner != whole.owner) continue;
      if (seen.of_holder == by_holder) {
        total += seen.weight;
        at_most += seen.at_most;
      } else if (seen.weight > heaviest) {
        std::tie(heaviest, whole.stack) = std::pair(seen.weight, seen.stack);
        if (seen.reason == Reason::kKernelLock) whole.reason = seen.reason;
      }
    }
    shares[first] = whole;
    Nanos left = whole.duration;
    if (total > 0 && MayBeIdle(whole.owner) && at_most + kSleepPeriod < left) {
      left = at_most / kTick * kTick;
      shares.emplace_back(whole).duration -= left;
    }
    for (const Seen& seen : seen_) {
      if (seen.owner != whole.owner || seen.of_holder != by_holder) continue;
      Share part = whole;
      (by_holder ? part.holder_stack : part.stack) = seen.stack;
      if (whole.reason == Reason::kNone) part.reason = seen.reason;
      if (seen.reason == Reason::kSpinning)
        (by_holder ? part.owner.doing : part.owner.kind) = Kind::kLock;
      // The last takes what rounding has left, in place of the whole.
      part.duration =
          seen.weight == total
              ? left
              : static_cast<Nanos>(static_cast<double>(left) * seen.weight / total) / kTick * kTick;
      left -= part.duration;
      total -= seen.weight;
      if (total == 0) {
        shares[first] = part;
      } else if (part.duration > 0) {
        shares.push_back(part);
      }
    }
  }
  seen_.clear();
}

}  // namespace stitch::slice
