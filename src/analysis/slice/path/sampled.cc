#include "analysis/slice/path/sampled.h"

#include <algorithm>
#include <bitset>
#include <tuple>
#include <utility>

#include "analysis/slice/sched/activity.h"

namespace stitch::slice {
namespace {

// A long path through a busy host is told well enough by this many.
constexpr size_t kMostSamples = 128;
// The collector samples a sleep outside a poll once in so long.
constexpr Nanos kSleepPeriod = 5 * kMillisecond;

constexpr size_t kFilterBits = 1024;

size_t BitOf(const Owner& owner) { return Mix(owner.Hash()) % kFilterBits; }

// It may be a loop that is idle in its poll, where no sample is ever taken.
bool MayBeIdle(const Owner& owner) {
  return (owner.holder != 0 ? owner.doing : owner.kind) == Kind::kWait &&
         owner.syscall == Segment::kNoSyscall;
}

}  // namespace

void SampledTime::Prepare(std::span<const Sample> during) {
  if (++path_ == 0) lulls_ = {};
  ends_ = {during.front().end, during.back().end};
  grain_ = 0;
  if (during.size() > kMostSamples) {
    threads_ = UINT64_MAX;
    grain_ = (ends_.end - ends_.begin) / Nanos{kMostSamples};
  } else {
    for (const Sample& sample : during) threads_ |= Bit(sample.thread);
  }
}

void SampledTime::NoteThread(Id thread, Nanos begin, Nanos end, Owner owner, bool of_holder) {
  const Kind kind = of_holder ? owner.doing : owner.kind;
  // A loop's idle time may be a surveyed stretch, whose samples are of the turns within it.
  if (kind == Kind::kSleep && IsEpoll(owner.syscall)) return;
  const auto samples = samples_.Of(thread);
  auto at = std::ranges::lower_bound(samples, std::max(begin, ends_.begin), {}, &Sample::end);
  lulls_[thread % lulls_.size()] = {thread, path_, at != samples.begin() ? at[-1].end : 0,
                                    at != samples.end() ? at[0].begin : INT64_MAX};
  for (Nanos next = begin; at != samples.end() && at[0].begin < end && at[0].end <= ends_.end;
       ++at) {
    const Sample* const sample = &*at;
    const bool ran = sample->begin == sample->end;
    if (ran != (kind == Kind::kCpu) || sample->end < next) continue;
    if (ran) next = sample->end + grain_;
    const Nanos weight = ran ? 1 : std::min(end, sample->end) - std::max(begin, sample->begin);
    if (weight > 0) Add({owner, of_holder, sample->reason, sample->stack, weight}, 1);
  }
}

void SampledTime::Add(Seen seen, size_t count) {
  seen.at_most = std::max<Nanos>(seen.weight, count * kSleepPeriod);
  const auto same = std::ranges::find_if(seen_, [&](const Seen& other) {
    return other.stack == seen.stack && other.owner == seen.owner &&
           other.of_holder == seen.of_holder && other.reason == seen.reason;
  });
  if (same != seen_.end()) {
    same->weight += seen.weight;
    same->at_most += seen.at_most;
  } else if (seen_.size() < kMostSamples) {
    seen_.push_back(seen);
  }
}

void SampledTime::SplitShares(std::vector<Share>& shares, size_t first) {
  std::bitset<kFilterBits> sampled;
  for (const Seen& seen : seen_) sampled[BitOf(seen.owner)] = true;
  for (const size_t end = shares.size(); first < end; ++first) {
    if (!sampled[BitOf(shares[first].owner)]) continue;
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
      if (seen.reason == Reason::kSpinning && by_holder) part.owner.doing = Kind::kLock;
      if (seen.reason == Reason::kSpinning && !by_holder) part.owner.kind = Kind::kLock;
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
