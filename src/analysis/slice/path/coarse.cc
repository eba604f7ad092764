// The part of the path that keeps notices of open hops cheap. In a backlog thousands wait through
// the same thousands of spans, and are walked again for each window. So they may look at only a few
// instants: see journal/paths-in-a-backlog.md.
#include <algorithm>

#include "analysis/slice/path/path.h"
#include "base/core/hash.h"

namespace stitch::slice {
namespace {

constexpr Nanos kPointsPerPath = 16;
// Fewer spans than this are walked sooner than they are sampled.
constexpr ptrdiff_t kFewSpans = 8;

}  // namespace

void PathFinder::BeginCoarsely() {
  seed_ = Mix(work_->start ^ Mix(work_->end + work_->socket));
  grain_ = (work_->end - work_->start) / kPointsPerPath;
}

Points PathFinder::PointsOver(Interval time, Nanos weight) {
  // An open hop's last segment is its present wait.
  const auto phase = static_cast<uint16_t>(time.end == host_.now ? UINT16_MAX : Mix(++seed_));
  return {time, std::max<Nanos>((weight + grain_ / 2) / grain_, 1), weight, phase};
}

bool PathFinder::MaySample(const Timeline& timeline, Nanos from, Nanos to) const {
  if (to - from < grain_) return false;
  const ptrdiff_t last = timeline.Before(to);
  return last >= kFewSpans && timeline[last - kFewSpans].start > from;
}

bool PathFinder::AddCoarsely(const Stretch& stretch) {
  const auto [begin, end] = stretch.time;
  if (points_) return !points_.AnyIn(begin, end);
  const Kind kind = KindOf(stretch.activity.state);
  const bool plain =
      kind == Kind::kCpu || (kind == Kind::kRunqueue && end - begin < kShortestEviction);
  if (end <= begin || (plain && !stretch.queued)) return false;
  if (end - begin >= grain_ || end == host_.now) {
    Expand(stretch, end - begin);
    return true;
  }
  // One stands for all its like, and is drawn by its length.
  Stratum& like = strata_[2 * static_cast<size_t>(kind) + stretch.queued];
  like.time += end - begin;
  const auto draw = static_cast<unsigned __int128>(Mix(++seed_)) * like.time >> 64;
  if (static_cast<Nanos>(draw) < end - begin) like.drawn = stretch;
  if (like.time >= grain_) Expand(like.drawn, std::exchange(like.time, 0));
  return true;
}

void PathFinder::ExpandStrata() {
  for (Stratum& like : strata_) {
    if (like.time != 0) Expand(like.drawn, std::exchange(like.time, 0));
  }
}

void PathFinder::Expand(const Stretch& stretch, Nanos weight) {
  const auto outer = std::pair(thread_, in_hand_);
  std::tie(thread_, in_hand_) = std::pair(stretch.thread, stretch.in_hand);
  points_ = PointsOver(stretch.time, weight);
  const auto [begin, end] = stretch.time;
  stretch.queued ? AddQueued(begin, end, stretch.activity) : AddOwn(begin, end, stretch.activity);
  points_ = {};
  std::tie(thread_, in_hand_) = outer;
}

}  // namespace stitch::slice
