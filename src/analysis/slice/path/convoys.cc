// The part of the path that passes a lock's many short holds. They are summed in a tight loop, by
// the holders' groups, where explaining each one would cost as much as hundreds of events.
#include <algorithm>
#include <numeric>

#include "analysis/slice/path/path.h"

namespace stitch::slice {
namespace {

constexpr size_t kBuckets = 1024;
// Further names are those of numbered threads, each of which is light.
constexpr size_t kMostSorts = 16;
constexpr Id kAnyName = UINT32_MAX;

size_t BucketOf(Id thread) { return thread * 0x9e3779b1U / (UINT32_MAX / kBuckets + 1); }

// It has all that tells two sorts of hold apart.
uint64_t HashOf(const Activity& hold) {
  return uint64_t{hold.object} << 32 | uint64_t{hold.other == 0} << 24 |
         uint64_t{static_cast<uint8_t>(hold.state)} << 16 | hold.syscall;
}

// Holds whose threads have one name and did the same.
struct Holds {
  Activity one;

  bool operator==(const Holds& more) const { return Hash() == more.Hash(); }
  uint64_t Hash() const { return HashOf(one); }
};

// It may not if its holder's own wait has to be followed, or if its holder's name is not known.
bool MayBeSummed(const Activity& hold) {
  const State state = hold.state;
  const bool leads_nowhere = state <= State::kWoken || state == State::kDisk ||
                             state == State::kSleep || state == State::kTimer;
  return hold.other == 0 || (hold.object != 0 && leads_nowhere);
}

// As Timeline::WalkBack, for a time that the timeline has all of.
[[gnu::always_inline]] inline void ForEachHold(const Timeline& holders, Interval time, auto visit) {
  const Span* const first = &holders[0];
  for (ptrdiff_t index = holders.Before(time.end); index >= 0 && time.end > time.begin; --index) {
    const Nanos begin = std::max(first[index].start, time.begin);
    visit(Interval{begin, std::exchange(time.end, begin)}, first[index].activity);
  }
}

// Sums a stretch of a lock's holds.
class Convoy {
 public:
  void Sum(const Timeline& holders, Interval time, Id waiter) {
    sums_.Clear();
    singles_.clear();
    weights_ = {};
    SumAll(holders, time);
    Nanos unheld = 0;
    for (const auto& sum : sums()) unheld += sum.owner.one.other == 0 ? sum.duration : 0;
    weights_[BucketOf(0)] -= unheld;
    // A bucket has at least the time of each of its threads, so no heavy one is missed.
    light_ = (time.end - time.begin - unheld) / kNamedPart;
    waiter_ = waiter;
    DrawWitness(holders, time);
    if (std::ranges::max(weights_) <= light_ && weights_[BucketOf(waiter)] == 0) return;
    ForEachHold(holders, time, [&](Interval span, const Activity& hold) {
      if (IsHeavy(hold) && MayBeSummed(hold)) TakeOut(span, hold);
    });
  }

  bool IsSummed(const Activity& hold) const { return MayBeSummed(hold) && !IsHeavy(hold); }
  Holds SortOf(const Activity& hold) const {
    Holds holds = {hold};
    if (hold.other != 0 && sums_.entries().size() >= kMostSorts && !sums_.Has(holds))
      holds.one.object = kAnyName;
    return holds;
  }

  const std::vector<Sums<Holds>::Entry>& sums() const { return sums_.entries(); }
  // The holds that are in no sum, and must be explained one by one.
  std::vector<std::pair<Interval, Activity>> TakeSingles() { return std::exchange(singles_, {}); }

 private:
  bool IsHeavy(const Activity& hold) const {
    return (weights_[BucketOf(hold.other)] > light_ || hold.other == waiter_) && hold.other != 0;
  }

  void TakeOut(Interval span, const Activity& hold) {
    sums_.Add(SortOf(hold), span.begin - span.end);
    singles_.emplace_back(span, hold);
  }

  // The hold at a random moment is left out of the sums, so that the groups have a witness.
  void DrawWitness(const Timeline& holders, Interval time) {
    constexpr int kDraws = 8;
    for (int draw = 0; draw < kDraws && time.begin < time.end; ++draw) {
      const auto moment =
          static_cast<Nanos>(Mix(time.begin + draw, waiter_) % (time.end - time.begin));
      const ptrdiff_t index = holders.Before(time.end - moment);
      if (index < 0) continue;
      const auto& [start, hold] = holders[index];
      if (hold.other == 0 || !IsSummed(hold)) continue;
      const Nanos end = index + 1 < std::ssize(holders) ? holders[index + 1].start : time.end;
      return TakeOut({std::max(start, time.begin), std::min(end, time.end)}, hold);
    }
  }

  void SumAll(const Timeline& holders, Interval time) {
    // By state, the last sum that was added to. No hold has this hash.
    std::array<std::pair<uint64_t, Nanos*>, static_cast<size_t>(State::kIdle) + 1> recent;
    recent.fill({UINT64_MAX, nullptr});
    ForEachHold(holders, time, [&](Interval span, const Activity& hold) {
      weights_[BucketOf(hold.other)] += span.end - span.begin;
      auto& [hash, sum] = recent[static_cast<size_t>(hold.state)];
      if (HashOf(hold) != hash) [[unlikely]] {
        if (!MayBeSummed(hold)) return void(singles_.emplace_back(span, hold));
        hash = HashOf(hold);
        sum = &sums_.Of(SortOf(hold));
      }
      *sum += span.end - span.begin;
    });
  }

  std::array<Nanos, kBuckets> weights_{};
  Nanos light_ = 0;
  Id waiter_ = 0;
  Sums<Holds> sums_;
  std::vector<std::pair<Interval, Activity>> singles_;
};

}  // namespace

void PathFinder::AddConvoy(const Timeline& holders, Interval time, const Owner& unnamed) {
  thread_local Convoy convoy;
  convoy.Sum(holders, time, thread_);
  const auto owner_of = [&](const Holds& sort) {
    const Activity& holds = sort.one;
    const Thread* one = holds.object != kAnyName ? host_.threads.Find(holds.other) : nullptr;
    const Id group = one != nullptr ? groups_.Of(one->info) : Groups::kAnyThreads;
    return HeldBy(unnamed, holds.other != 0 ? group : 0, holds.state, holds);
  };
  ptrdiff_t noted = -1;
  for (const Sample& sample : host_.samples.Between(time.begin, time.end)) {
    const Nanos middle = std::midpoint(sample.begin, sample.end);
    if (sample.serving || middle <= time.begin) continue;
    const ptrdiff_t index = holders.Before(middle);
    if (index < 0 || index == noted || holders[index].activity.other != sample.thread) continue;
    noted = index;
    const auto& [start, hold] = holders[index];
    const Nanos end = index + 1 < std::ssize(holders) ? holders[index + 1].start : time.end;
    if (convoy.IsSummed(hold)) {
      sampled_.NoteMember(hold.other, std::max(start, time.begin), std::min(end, time.end),
                          owner_of(convoy.SortOf(hold)));
    }
  }
  // The waiter's own stack is the same for any part of its sleep.
  for (const auto& sum : convoy.sums()) Add(time.end - sum.duration, time.end, owner_of(sum.owner));
  // Following one of these may lead to another convoy.
  for (const auto& [span, hold] : convoy.TakeSingles())
    AddHeld(span.begin, span.end, HeldBy(unnamed, hold.other, hold.state, hold));
}

}  // namespace stitch::slice
