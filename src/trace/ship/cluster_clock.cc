#include "trace/ship/cluster_clock.h"

#include <ctime>

#include "base/core/log.h"
#include "trace/event/window.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

// Medians over stitchers and then over rounds outvote one wrong clock and a delayed reply.
constexpr size_t kNodesAsked = 3;
constexpr size_t kRoundsKept = 5;
constexpr Nanos kPeriod = 3 * kSecond;
constexpr Nanos kFirstPeriod = 500 * kMillisecond;
constexpr Nanos kTimeout = 1 * kSecond;
// No stream opens before the first measurement, and the seal goes on meanwhile. So once that has a
// confirmed time, it waits only so long for more.
constexpr Nanos kGrace = 50 * kMillisecond;
constexpr Nanos kLongestDoubt = 60 * kSecond;
// By then every collector has heard of a step, so all take it at once.
constexpr Nanos kStepNotice = kPeriod + 2 * kTimeout;
// The first offset dates a stream's start, and errs low by as much as its round trip. Beyond this
// the start could fall in sealed time, so a few more rounds are tried.
constexpr Nanos kPromptRound = kEmitDelay;
constexpr int kMostSlowRounds = 3;
// Changes smaller than this are noise.
constexpr Nanos kDeadBand = 1 * kMillisecond;
constexpr Nanos kLeastSleep = 100 * kMillisecond;

template <typename T>
T LowerMedian(std::vector<T> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

Nanos TimeSuspended() {
  // It errs high by the time between two readings.
  Nanos least = INT64_MAX;
  for (int tries = 0; tries < 3; ++tries) {
    const Nanos steady = SteadyClock();
    timespec up{};
    clock_gettime(CLOCK_BOOTTIME, &up);
    least = std::min(least, up.tv_sec * kSecond + up.tv_nsec - steady);
  }
  return least;
}

ClusterClock::ClusterClock(Loop& loop, Network& network, Directory& directory, Task measured,
                           uint64_t machine, std::function<Nanos()> suspended)
    : loop_(loop),
      network_(network),
      directory_(directory),
      measured_(std::move(measured)),
      machine_(machine),
      suspended_(std::move(suspended)) {
  Measure();
}

Nanos ClusterClock::Slept() const {
  const Nanos slept = suspended_() - slept_;
  return slept > kLeastSleep ? slept : 0;
}

void ClusterClock::WakeUp() {
  const Nanos slept = Slept();
  slept_ += slept;
  if (offset_) *offset_ += slept;
  if (least_) *least_ += slept;
  for (Nanos& round : rounds_) round += slept;
}

std::optional<Nanos> ClusterClock::offset() const {
  return offset_ ? std::optional(*offset_ + Slept()) : std::nullopt;
}

void ClusterClock::NoteTime(Nanos now, uint32_t epoch) {
  WakeUp();
  if (!offset_ || epoch == 0 || epoch != epoch_) return;
  least_ = std::max(least_.value_or(INT64_MIN), std::max<Nanos>(now, 0) - loop_.Steady());
}

bool ClusterClock::Unsettled() const {
  return rounds_.size() < 3 || stepping_ || missed_ ||
         (least_ && *least_ > *offset_ + kWindowLength);
}

void ClusterClock::Measure() {
  WakeUp();
  const std::vector<std::string> addresses =
      confirmed_ && !Unsettled() ? directory_.Usual(kNodesAsked) : directory_.Pick(kNodesAsked);
  const auto round = std::make_shared<Round>(std::set(addresses.begin(), addresses.end()));
  pb::ClockRequest request;
  request.set_wall_clock(loop_.Wall());
  request.set_machine(machine_);
  if (offset_) request.set_kept_time(loop_.Steady() + *offset_);
  request.set_epoch(epoch_);
  request.set_confirmed(confirmed_);
  for (const std::string& address : addresses) {
    network_.Call(
        address, Network::Lane::kControl, kClockMethod, Pack(request), kTimeout,
        [this, round, address, sent = loop_.Steady()](std::optional<Message> message) {
          if (const auto reply = Unpack<pb::ClockReply>(message)) {
            round->slow |= loop_.Steady() - sent > kPromptRound;
            round->samples.push_back({reply->now() - loop_.Steady(), reply->epoch(),
                                      loop_.Steady() - reply->epoch_age(), loop_.Steady() - sent});
            round->doubted |= reply->doubted();
            if (reply->earlier_epoch() != 0)
              round->earlier =
                  Sample{reply->earlier_time() - loop_.Steady(), reply->earlier_epoch()};
            if (!reply->unconfirmed()) round->confirmed.push_back(round->samples.back());
            if (!reply->unconfirmed() && !offset_) {
              directory_.BeginWith(address);
              loop_.After(kGrace, [this, round] { Conclude(*round); });
            }
            round->others_may_come |= reply->forming();
            if (!reply->secret().empty()) secret_ = reply->secret();
          } else {
            round->others_may_come = true;
            directory_.NoteSilence(address);
          }
          round->awaited.erase(address);
          if (round->awaited.empty()) Conclude(*round);
        });
  }
}

bool ClusterClock::IsUnlikely(const Round& round) const {
  const Nanos time = loop_.Steady() + LowerMedian(round.samples).offset;
  return round.confirmed.empty() && std::abs(time - loop_.Wall()) > kClockDispute;
}

// A rise is followed at once and takes twenty times as long to undo. So one clock that agrees with
// nothing here is given time to be corrected, or outvoted by the stitchers that have yet to start.
bool ClusterClock::Doubts(const Round& round) {
  const bool may_change =
      offset_ ? std::abs(LowerMedian(round.samples).offset - *offset_) > kClockDispute
              : doubting_since_ || round.others_may_come;
  if (!IsUnlikely(round) || !may_change) {
    doubting_since_.reset();
    return false;
  }
  if (!doubting_since_) {
    doubting_since_ = loop_.Steady();
    Log("the cluster's time rests on one clock, which disagrees with this host's: waiting up to {} "
        "s "
        "for another",
        kLongestDoubt / kSecond);
  }
  return loop_.Steady() - *doubting_since_ < kLongestDoubt;
}

void ClusterClock::Conclude(Round& round) {
  if (std::exchange(round.over, true)) return;
  for (const std::string& address : round.awaited) directory_.Shun(address);
  if (round.slow && !offset_ && slow_rounds_++ < kMostSlowRounds) return Measure();
  missed_ = round.samples.empty();
  if (!missed_) Take(round);
  MeasureBy(loop_.Steady() + Jitter(loop_, kPeriod) - kFirstPeriod);
}

void ClusterClock::MeasureBy(Nanos due) {
  loop_.After(Jitter(loop_, kFirstPeriod),
              [this, due] { Unsettled() || loop_.Steady() >= due ? Measure() : MeasureBy(due); });
}

void ClusterClock::Take(const Round& round) {
  WakeUp();
  const bool confirmed = !round.confirmed.empty();
  const Sample told = LowerMedian(confirmed ? round.confirmed : round.samples);
  if (!offset_ && round.earlier) StepTo(*round.earlier);
  const bool doubts = Doubts(round);
  const uint64_t number = ++taken_;
  stepping_ = epoch_ != 0 && told.epoch != 0 && told.epoch != epoch_ &&
              std::abs(told.offset - *offset_) > kWindowLength;
  if (stepping_) {
    const Nanos due = told.epoch_began + (round.doubted ? kLongestDoubt : kStepNotice);
    return loop_.After(std::max<Nanos>(due - loop_.Steady(), 0), [=, this] {
      if (number != taken_) return;
      Log("the cluster's time steps by {:+} s", (told.offset - *offset_) / kSecond);
      StepTo(told);
      confirmed_ = confirmed;
    });
  }
  if (doubts) return;
  least_ = told.offset;
  rounds_.push_back(told.offset);
  errors_.push_back(told.took);
  if (rounds_.size() > kRoundsKept) rounds_.pop_front(), errors_.pop_front();
  offset_ = LowerMedian(std::vector(rounds_.begin(), rounds_.end()));
  epoch_ = told.epoch;
  confirmed_ = confirmed;
  if (measured_) std::exchange(measured_, nullptr)();
}

void ClusterClock::StepTo(const Sample& sample) {
  offset_ = least_ = sample.offset;
  rounds_ = {sample.offset};
  errors_ = {sample.took};
  epoch_ = sample.epoch;
  if (measured_) std::exchange(measured_, nullptr)();
}

uint32_t ClusterClock::EpochOf(Nanos clock_offset) const {
  clock_offset -= Slept();
  // It is still falling towards the time, or its virtual machine was paused, or its answers take
  // too long. A round never errs high.
  const bool adrift = clock_offset - *offset_ > kWindowLength ||
                      *least_ > clock_offset + kWindowLength ||
                      LowerMedian(std::vector(errors_.begin(), errors_.end())) > kWindowLength;
  return adrift && epoch_ != 0 ? kAdrift : epoch_;
}

Nanos NextClockOffset(Nanos previous, Nanos measured, const BatchHeader& header) {
  if (std::abs(measured - previous) < kDeadBand) return previous;
  return std::max(measured, previous - (header.progress - header.begin) / 20);
}

}  // namespace stitch
