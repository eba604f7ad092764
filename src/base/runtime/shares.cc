#include "base/runtime/shares.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace stitch {
namespace {

constexpr double kFreshShare = 0.8;
constexpr double kQuestionShare = 0.1;
constexpr double kBottomShare = 0.1;
// Of the bottom. Slicing a window costs about twice as much as joining it.
constexpr double kExactPart = 1.0 / 3;
// An idle rank saves up its share of so much time, which is longer than a window.
constexpr Nanos kSavedFor = kSecond;

}  // namespace

double Shares::ShareOf(Rank rank) {
  switch (rank) {
    case Rank::kFresh:
      return kFreshShare;
    case Rank::kQuestion:
      return kQuestionShare;
    case Rank::kBacklog:
      return kBottomShare * (Of(Rank::kExact).jobs() > 0 ? 1 - kExactPart : 1);
    case Rank::kExact:
      return kBottomShare * (Of(Rank::kBacklog).jobs() > 0 ? kExactPart : 1);
  }
  return 0;
}

void Shares::Charge(Nanos now) {
  const Nanos elapsed = now - std::exchange(charged_at_, now);
  double furthest = 0;
  for (const Rank rank : order_) {
    Queue& queue = Of(rank);
    const Nanos held = elapsed * static_cast<Nanos>(queue.running);
    queue.clock += static_cast<double>(held) / ShareOf(rank) / std::ceil(cores_);
    furthest = std::max(furthest, queue.clock);
  }
  // Only the differences count. Nothing is saved, or owed, for longer.
  for (Queue& queue : ranks_) queue.clock = std::max<double>(queue.clock - furthest, -kSavedFor);
}

void Shares::Offer(JobId job, const Demand& demand, Nanos now) {
  Charge(now);
  if (Of(demand.rank).jobs() == 0) turn_ends_ = now;
  Of(demand.rank).waiting.emplace(demand.window, Job{job});
}

void Shares::End(JobId job, Rank rank, Nanos now) {
  Charge(now);
  Queue& queue = Of(rank);
  const auto at =
      std::ranges::find(queue.started, job, [](const auto& one) { return one.second.id; });
  queue.running -= at->second.runs;
  queue.started.erase(at);
}

void Shares::Give(Queue& queue, size_t cores, std::vector<Move>& moves) const {
  const auto may_start = [&] {
    if (queue.waiting.empty() || cores == 0) return false;
    if (queue.started.size() < cores) return true;
    return queue.started.size() < kStartedForACore * static_cast<size_t>(std::ceil(cores_)) &&
           queue.waiting.begin()->first < std::next(queue.started.begin(), cores - 1)->first;
  };
  while (may_start()) queue.started.insert(queue.waiting.extract(queue.waiting.begin()));
  queue.running = cores;
  for (size_t place = 0; auto& [window, job] : queue.started) {
    const bool runs = place++ < cores;
    if (std::exchange(job.runs, runs) != runs) moves.push_back({job.id, runs});
  }
}

std::vector<Shares::Move> Shares::Decide(Nanos now) {
  Charge(now);
  if (now >= turn_ends_) {
    turn_ends_ = now + kTurn;
    std::ranges::sort(order_, {}, [&](Rank rank) { return std::pair(Of(rank).clock, rank); });
  }
  std::vector<Move> moves;
  size_t given = 0;
  size_t wanted = 0;
  int ranks = 0;
  for (const Rank rank : order_) {
    Queue& queue = Of(rank);
    // A quota slows all threads alike, so only the first rank may run on a part of a core.
    const auto cores = static_cast<size_t>(given == 0 ? std::ceil(cores_) : std::floor(cores_));
    const size_t count = std::min(queue.jobs(), cores - std::min(cores, given));
    Give(queue, count, moves);
    given += count;
    wanted += queue.jobs();
    ranks += queue.jobs() > 0;
  }
  contended_ = ranks > 1 && wanted > given;
  return moves;
}

}  // namespace stitch
