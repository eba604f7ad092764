#include "cluster/control/agreed_clock.h"

#include <algorithm>
#include <utility>

#include "trace/protocol/methods.h"

namespace stitch {
namespace {

// Batches may be kMaxClockLead early, so only a clock further behind the seal is surely wrong.
constexpr Nanos kBehindTheSeal = kMaxClockLead + 2 * kClockTolerance;
constexpr size_t kMostWitnesses = 16;

// The lower median of the clocks that the seal does not prove slow. A time that is too early only
// keeps batches waiting, while one that is too late lets the future be sealed.
Nanos Likeliest(const std::vector<Nanos>& sorted, Nanos sealed) {
  const auto first = std::ranges::lower_bound(sorted, sealed - kBehindTheSeal);
  if (first == sorted.end()) return sorted.back();
  const Nanos median = first[(sorted.end() - first - 1) / 2];
  // The cluster did not go by a clock that is behind the seal, so one near it is the better guess.
  const auto unsealed = std::ranges::lower_bound(sorted, std::max(median, sealed));
  return unsealed != sorted.end() && *unsealed - median <= kClockDispute ? *unsealed : median;
}

// Whether the slower of just two clocks is still as far behind as when it was outvoted. Running
// collectors then have the other's time. A lag may be out of date, so it never makes a time itself.
bool StaysOutvoted(const AgreedClock::Evidence& evidence) {
  return evidence.clocks.size() == 2 && std::ranges::any_of(evidence.made_up, [&](Nanos clock) {
           return std::abs(clock - evidence.clocks[1]) < kLeastClockLag;
         });
}

// Where clocks disagree, one that NTP has set is a better guess than one that it has not.
Nanos Guess(const AgreedClock::Evidence& evidence) {
  if (!evidence.set.empty()) {
    const Nanos set = Likeliest(evidence.set, evidence.sealed);
    const Nanos any = Likeliest(evidence.clocks, evidence.sealed);
    if (set >= evidence.sealed - kBehindTheSeal && std::abs(set - any) > kClockTolerance)
      return set;
  }
  return StaysOutvoted(evidence) ? evidence.clocks[1] : Likeliest(evidence.clocks, evidence.sealed);
}

// Keeps a time from drifting away from the clock that it agrees with.
Nanos Anchored(Nanos time, const std::vector<Nanos>& clocks) {
  const Nanos nearest = std::ranges::min(clocks, {}, [&](Nanos c) { return std::abs(c - time); });
  return std::abs(nearest - time) <= kClockTolerance ? nearest : time;
}

}  // namespace

void AgreedClock::NoteWitness(uint64_t machine, Witness witness) {
  if (witnesses_.size() < kMostWitnesses || witnesses_.contains(machine))
    witnesses_[machine] = witness;
}

void AgreedClock::Update(Evidence evidence, Nanos elapsed) {
  const Nanos own = evidence.clocks[0];
  std::ranges::sort(evidence.clocks);
  std::ranges::sort(evidence.set);
  Agree(evidence, elapsed);
  disputed_ = time_ && !confirmed_ && evidence.clocks.size() > 1;
  // The others' clocks are read late, by a message's delay.
  if (time_)
    kept_.Update(std::abs(own - *time_) <= kClockTolerance ? own : *time_, evidence.kept, elapsed);
}

void AgreedClock::Agree(const Evidence& evidence, Nanos elapsed) {
  const Nanos clock = evidence.clocks[0];
  const auto before =
      std::exchange(lone_clock_, evidence.members == 1 ? std::optional(clock) : std::nullopt);
  // Somebody has set the only clock there is.
  if (before && lone_clock_ && std::abs(clock - *before) > kClockTolerance) confirmed_ = false;
  // A machine that was suspended has a time that is too early, and none has one that is too late.
  for (const Nanos told : evidence.told) {
    if (!std::exchange(confirmed_, true) || told > time_.value_or(told) + kClockTolerance)
      time_ = told;
  }
  const std::optional<Nanos> target = Target(evidence);
  if (!target) return time_.reset();
  if (!time_ && *target < evidence.sealed - kBehindTheSeal) time_ = evidence.sealed;
  // A step back into sealed time would shut out every host until the clock was there again.
  const bool slews = time_ && *target < std::min(*time_ - kClockTolerance, evidence.sealed);
  time_ = slews ? std::max(*target, *time_ - elapsed / kSlewDivisor) : *target;
}

std::optional<Nanos> AgreedClock::Target(const Evidence& evidence) {
  const std::vector<Nanos>& clocks = evidence.clocks;
  const size_t most = evidence.members / 2 + 1;
  const std::optional<Nanos> kept =
      confirmed_ && time_ ? std::optional(Anchored(*time_, clocks)) : std::nullopt;
  // Half of the members can go on by themselves, so they need a time too.
  const bool half = clocks.size() > 1 && 2 * clocks.size() == evidence.members;
  if ((clocks.size() < most && !half) || (kept && evidence.members == 1)) return kept;
  Nanos target = kept.value_or(Guess(evidence));
  if (!half) target = std::clamp(target, clocks[clocks.size() - most], clocks[most - 1]);
  confirmed_ |= std::ranges::count_if(clocks, [&](Nanos clock) {
                  return std::abs(clock - target) <= kClockDispute;
                }) > 1;
  const std::optional<Nanos> witnessed = confirmed_ ? std::nullopt : Witnessed(evidence);
  if (!witnessed || clocks.size() == 1 || *witnessed < evidence.sealed - kBehindTheSeal)
    return target;
  confirmed_ = true;
  return witnessed;
}

std::optional<Nanos> AgreedClock::Witnessed(const Evidence& evidence) const {
  for (const Nanos clock : evidence.clocks) {
    int votes = 0;
    for (const auto& [machine, witness] : witnesses_) {
      // A collector on a member's machine has only that member's clock.
      if (!witness.confirmed && std::ranges::count(evidence.machines, machine) > 0) continue;
      const bool agrees =
          witness.clock >= clock - kClockDispute && witness.clock <= clock + kClockDispute;
      votes += agrees ? 1 : -1;
    }
    if (votes > 0) return clock;
  }
  return std::nullopt;
}

}  // namespace stitch
