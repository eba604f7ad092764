#include "cluster/ingest/flow.h"

#include <algorithm>
#include <cmath>

#include "trace/protocol/methods.h"

namespace stitch {
namespace {

// A stream that is further behind the clock is too late for fresh answers, and must not make the
// others late too.
constexpr Nanos kFresh = kSecond;
// One that has stood still for a failover needs little to be fresh again, so it goes before the
// long backlogs that the same failover brings.
constexpr Nanos kNearlyFresh = 2 * kSecond;
constexpr Nanos kFarBehind = 10 * kSecond;
// If most are so far behind, there are no fresh answers to make way for.
constexpr Nanos kMostlyBehind = 5 * kSecond;
// Hosts may be ahead of the join by what it does in this time, beside the windows that it awaits.
constexpr Nanos kAdmitted = 3 * kSecond;
constexpr Nanos kSealSpeedPeriod = 1500 * kMillisecond;
constexpr double kGaining = 1.5;           // Times the clock's speed.
constexpr uint64_t kBytesForAWindow = 80;  // In a copy's index, like the next.
constexpr uint64_t kBytesForABatch = 300;

// What is in memory may all go to disk at once, so it must fit into the disk's reserve too.
uint64_t LimitOf(const Budget& budget, Budget::Account account) {
  return std::min(budget.limit(account), budget.limit(Budget::kLogDisk) / 10);
}

}  // namespace

void Flow::Tick(Nanos now) {
  const Window recent = WindowOf(peers_.Now() - kMostlyBehind);
  Window slowest = kEndOfTime;
  Window latest = kEndOfTime;  // Of the streams that the cluster does not keep back.
  int behind = 0;              // Less those that are not.
  for (const pb::Tenure& tenure : control_.state().roster()) {
    const Progress progress = peers_.ProgressOf(tenure);
    const Window passed = progress.complete_before;
    slowest = std::min(slowest, passed);
    if (!progress.KeptBack()) latest = std::min(latest, passed);
    if (passed != kEndOfTime) behind += passed < recent ? 1 : -1;
  }
  const bool most_are_behind = behind > 0;
  if (now - measured_at_ >= kSealSpeedPeriod) {
    const Window sealed = control_.seal().sealed_before();
    const Window then = std::exchange(sealed_then_, sealed);
    // The first seal jumps from 1970.
    const Nanos moved = then == 0 ? 0 : StartOf(sealed - then);
    seal_speed_ = static_cast<double>(moved) / static_cast<double>(now - measured_at_);
    measured_at_ = now;
  }
  const Window joinable = control_.Lead(slowest);
  // Half of the lead, so that hosts a little apart are not taken for late ones.
  seal_lacks_cpu_ =
      control_.Lead(latest) >= kAwaitedWindows / 2 || most_are_behind || seal_speed_ > kGaining;
  const bool roomy = budget_.used(Budget::kRecordMemory) <= RecordLimit() / 2;
  const Window admitted =
      kAwaitedWindows + (roomy ? WindowOf(std::llround(seal_speed_ * kAdmitted)) : 0);
  const bool holds = most_are_behind && peers_.sealing().waits_for() == pb::Sealing::JOIN;
  admit_before_ = holds && joinable >= admitted ? slowest - joinable + admitted : 0;
  slice_before_ = holds ? slowest - joinable + admitted + kAwaitedWindows : 0;
}

uint64_t Flow::Allowance() const {
  return std::clamp<uint64_t>(LimitOf(budget_, Budget::kBatchMemory) / copies_, 1, 2 * kMaxCredit);
}

uint64_t Flow::DiskAllowance() const {
  return std::clamp<uint64_t>(budget_.limit(Budget::kLogDisk) / 5 / copies_, 1, 32 << 20);
}

uint64_t Flow::RecordLimit() const {
  // The rest is for the jobs and the writes that are under way.
  return LimitOf(budget_, Budget::kRecordMemory) / 4 * 3;
}

Window Flow::LeadOf(const pb::Tenure& tenure) const {
  return control_.Lead(peers_.ProgressOf(tenure).complete_before);
}

bool Flow::Urgent(const pb::Tenure& tenure) const { return LeadOf(tenure) < kAwaitedWindows; }

bool Flow::IsBacklog(const pb::Tenure& tenure, const pb::Mark& received) const {
  return !tenure.replayed() && peers_.Now() - received.progress() > kFarBehind;
}

// Fresh streams take turns, after the join's jobs.
Demand Flow::DemandOf(const pb::Tenure& tenure, const pb::Mark& sliced) const {
  const Nanos behind = tenure.replayed() ? 0 : peers_.Now() - sliced.progress();
  if (behind <= kFresh) return {.kind = Demand::kSlice, .window = WindowOf(peers_.Now())};
  return {.rank = Rank::kBacklog,
          .kind = Demand::kSlice,
          .window = behind <= kNearlyFresh ? 0 : WindowOf(sliced.progress())};
}

bool Flow::MustWait(const pb::Tenure& tenure, const pb::Mark& received) const {
  const bool ahead = admit_before_ != 0 && WindowOf(received.progress()) >= admit_before_;
  return (ahead || DiskFor(tenure) != pb::DISK_OK) && !Urgent(tenure);
}

bool Flow::HasRoomToSpool(const pb::Tenure& tenure, uint64_t batches) const {
  return DiskFor(tenure) == pb::DISK_OK && storage_.IsRoomy() &&
         batches * kBytesForABatch < budget_.limit(Budget::kRecordMemory) / copies_;
}

bool Flow::IndexIsFull() const {
  return spilled_windows_ * kBytesForAWindow > budget_.limit(Budget::kRecordMemory);
}

pb::DiskLevel Flow::OwnDisk() const {
  return std::max(storage_.level(), IndexIsFull() ? pb::DISK_RESERVE : pb::DISK_OK);
}

pb::DiskLevel Flow::DiskFor(const pb::Tenure& tenure) const {
  return std::max(OwnDisk(), peers_.BeatOf(tenure.follower()).disk());
}

}  // namespace stitch
