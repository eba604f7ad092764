#include "analysis/slice/link/rhythm.h"

#include <algorithm>

namespace stitch::slice {
namespace {

// Counts are halved here, so that a process can change its ways.
constexpr uint8_t kMostSamples = 250;
constexpr int kRare = 24;

}  // namespace

void Rhythm::Note(Output output, Pace pace) {
  Stage& stage = stages_[std::min(pace.calls, kStages - 1)];
  const auto kind = static_cast<size_t>(output);
  ++stage.counts[kind][std::min(pace.lag, kLags - 1)];
  if (++stage.totals[kind] < kMostSamples) return;
  for (size_t i = 0; i < stage.counts.size(); ++i) {
    stage.totals[i] = 0;
    for (uint8_t& count : stage.counts[i]) stage.totals[i] += count /= 2;
  }
}

bool Rhythm::Knows(size_t calls) const {
  constexpr int kEnough = 3;
  const Stage& stage = stages_[std::min(calls, kStages - 1)];
  return std::max<int>(stage.totals[0] + stage.totals[1], stage.calls) >= kEnough;
}

Odds Rhythm::OddsOf(Output output, Pace pace) const {
  const Stage& stage = stages_[std::min(pace.calls, kStages - 1)];
  const size_t lag = std::min(pace.lag, kLags - 1);
  const auto kind = static_cast<size_t>(output);
  const auto& counts = stage.counts[kind];
  const int total = stage.totals[kind];
  const int all = stage.totals[0] + stage.totals[1];
  if (all == 0) return lag == 0 ? Odds::kLikely : Odds::kPossible;
  if (total * kRare < all) return Odds::kRemote;

  int count = counts[lag];
  // Where a loop does not act at once it waits for something, and the longest waiter is next.
  if (counts[0] * 5 < total * 4) {
    for (size_t earlier = 0; earlier < lag; ++earlier) count += counts[earlier];
  }
  if (count * kRare < total) return Odds::kRemote;
  return count >= stage.counts[1 - kind][lag] ? Odds::kLikely : Odds::kPossible;
}

bool Rhythm::RepliesAtOnce(size_t calls) const {
  const Stage& stage = stages_[std::min(calls, kStages - 1)];
  const auto kind = static_cast<size_t>(Output::kReply);
  return stage.counts[kind][0] * 2 > stage.totals[kind];
}

bool Rhythm::CallsAgain(size_t calls) const {
  const Stage& stage = stages_[std::min(calls, kStages - 1)];
  return stage.totals[0] * kRare >= stage.totals[1];
}

bool Rhythm::HasSeenCallAfter(size_t calls) const {
  return stages_[std::min(calls, kStages - 1)].totals[0] > 0 && CallsAgain(calls);
}

void Rhythm::NoteCall(size_t calls) {
  Stage& stage = stages_[std::min(calls, kStages - 1)];
  if (++stage.calls < kMostSamples) return;
  stage.calls /= 2;
  stage.fan_outs /= 2;
}

void Rhythm::NoteFanOut(size_t calls) {
  Stage& stage = stages_[std::min(calls, kStages - 1)];
  stage.fan_outs += stage.fan_outs < stage.calls;
}

Odds Rhythm::OddsOfFanOut(size_t calls) const {
  const Stage& stage = stages_[std::min(calls, kStages - 1)];
  if (stage.fan_outs * kRare / 2 < stage.calls) return Odds::kRemote;
  return stage.fan_outs * 2 > stage.calls ? Odds::kLikely : Odds::kPossible;
}

}  // namespace stitch::slice
