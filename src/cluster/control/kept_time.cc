#include "cluster/control/kept_time.h"

#include <algorithm>
#include <utility>

#include "cluster/control/agreed_clock.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

constexpr size_t kCollectorsKept = 5;
// Another's reading errs by a message's delay.
constexpr Nanos kNoise = 100 * kMillisecond;

}  // namespace

void KeptTime::NoteCollector(Reading kept) {
  collectors_.push_back(kept);
  if (collectors_.size() > kCollectorsKept) collectors_.pop_front();
}

void KeptTime::Update(Nanos agreed, const std::vector<Reading>& peers, Nanos elapsed) {
  const auto error = [agreed](const Reading& reading) { return std::abs(reading.time - agreed); };
  std::vector<Reading> others = peers;
  if (std::vector sorted(collectors_.begin(), collectors_.end()); !sorted.empty()) {
    std::ranges::sort(sorted, {}, &Reading::time);
    others.push_back(sorted[sorted.size() / 2]);
  }
  epoch_age_ += elapsed;
  if (!in_use_ || !reading_) reading_ = Reading{agreed};
  if (!others.empty()) {
    // A stitcher goes on from the time that is in use: at its start, and after a suspension.
    const Reading best = std::ranges::min(others, {}, error);
    if (!std::exchange(in_use_, true) ||
        (best.epoch == reading_->epoch && error(best) + kClockTolerance < error(*reading_))) {
      reading_ = {error(best) < kNoise ? agreed : best.time, best.epoch};
    }
  }
  if (error(*reading_) > kClockDispute) Step(agreed, others);
  for (const Reading& peer : peers) {
    if (std::abs(peer.time - reading_->time) <= kClockTolerance)
      reading_->epoch = std::max(reading_->epoch, peer.epoch);
  }
  // While this process stood still, no collector followed it.
  const Nanos most = std::min(elapsed, kSecond) / kSlewDivisor;
  reading_->time = std::clamp(agreed, reading_->time - most, reading_->time + most);
}

void KeptTime::Step(Nanos agreed, const std::vector<Reading>& others) {
  // A step that is taken back leads to the epoch that collectors may never have left.
  std::vector<Reading> known = others;
  if (before_step_) known.insert(known.begin(), *before_step_);
  known.push_back(*reading_);
  const auto near = std::ranges::find_if(known, [&](const Reading& reading) {
    return std::abs(reading.time - agreed) <= kClockTolerance;
  });
  const Reading fresh{agreed, std::ranges::max(known, {}, &Reading::epoch).epoch + 1};
  before_step_ = std::exchange(reading_, near == known.end() ? fresh : *near);
  epoch_age_ = 0;
}

}  // namespace stitch
