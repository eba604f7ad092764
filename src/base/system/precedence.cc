#include "base/system/precedence.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace stitch {
namespace {

// With no core free, a rank still runs for one part in so many of the time.
constexpr std::array<int, 3> kPartsOfTime = {1, 4, 8};
constexpr Nanos kCountPeriod = 250 * kMillisecond;
// So little shows chance more than the machine.
constexpr Nanos kLeastEvidence = 10 * kMillisecond;

}  // namespace

void Precedence::Ended(Rank rank, const Run& run) {
  --ranks_[rank].running;
  ranks_[rank].owed_at = run.began + std::lround(kPartsOfTime[rank] * static_cast<double>(run.cpu) /
                                                 std::min(quota_, 1.0));
  if (rank == kFresh) CountCores(run);
}

void Precedence::CountCores(const Run& fresh) {
  fresh_cpu_ += fresh.cpu;
  fresh_time_ += fresh.ended - fresh.began;
  if (fresh.ended - counted_at_ < kCountPeriod) return;
  const bool evident = fresh_time_ >= kLeastEvidence;
  if (evident && fresh_cpu_ < fresh_time_ / 5 * 3) {
    cores_ = std::max(1, cores_ / 2);
  } else if (!evident || fresh_cpu_ > fresh_time_ / 5 * 4) {
    cores_ = std::min(most_cores_, cores_ + 1);
  }
  counted_at_ = fresh.ended;
  fresh_cpu_ = fresh_time_ = 0;
}

std::optional<Nanos> Precedence::Start(Nanos now) {
  std::optional<Nanos> again;
  int busy = 0;
  for (OfRank& rank : ranks_) {
    const auto may_start = [&] {
      return &rank == &ranks_[kFresh] || busy + rank.running < std::min<double>(cores_, quota_) ||
             (rank.running == 0 && now >= rank.owed_at);
    };
    for (; !rank.waiting.empty() && may_start(); rank.waiting.pop_front()) {
      ++rank.running;
      rank.waiting.front()();
    }
    if (!rank.waiting.empty() && rank.running == 0) {
      again = std::min(again.value_or(rank.owed_at), rank.owed_at);
    }
    busy += rank.running;
  }
  LoadAt(now);
  const double threads = std::min<double>(std::ceil(quota_), most_cores_);
  fresh_share_ = std::min(ranks_[kFresh].running / threads, 1.0);
  any_share_ = std::min(busy / threads, 1.0);
  return again;
}

Loop::Load Precedence::LoadAt(Nanos now) {
  const auto elapsed = static_cast<double>(now - std::exchange(loaded_at_, now));
  return load_ = {quota_, load_.fresh + std::lround(elapsed * fresh_share_),
                  load_.any + std::lround(elapsed * any_share_)};
}

}  // namespace stitch
