#include "trace/ship/cluster_clock.h"

#include "base/core/log.h"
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
// Changes smaller than this are noise.
constexpr Nanos kDeadBand = 1 * kMillisecond;

Nanos LowerMedian(std::vector<Nanos> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

ClusterClock::ClusterClock(Loop& loop, Network& network, Directory& directory, Task measured,
                           uint64_t machine)
    : loop_(loop),
      network_(network),
      directory_(directory),
      measured_(std::move(measured)),
      machine_(machine) {
  Measure();
}

void ClusterClock::Measure() {
  const std::vector<std::string> addresses = directory_.Pick(kNodesAsked);
  const auto round = std::make_shared<Round>(std::set(addresses.begin(), addresses.end()));
  pb::ClockRequest request;
  request.set_wall_clock(loop_.Wall());
  request.set_machine(machine_);
  for (const std::string& address : addresses) {
    network_.Call(address, Network::Lane::kControl, kClockMethod, Pack(request), kTimeout,
                  [this, round, address](std::optional<Message> message) {
                    if (const auto reply = Unpack<pb::ClockReply>(message)) {
                      round->samples.push_back(reply->now() - loop_.Steady());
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

// A rise is followed at once and takes twenty times as long to undo. So one clock that agrees with
// nothing here is given time to be corrected, or outvoted by the stitchers that have yet to start.
bool ClusterClock::Doubts(const Round& round) {
  const auto disputes = [time = LowerMedian(round.samples)](Nanos other) {
    return std::abs(time - other) > kClockDispute;
  };
  const bool others_may_come = doubting_since_ || round.others_may_come;
  if (!round.confirmed.empty() || !disputes(loop_.Wall() - loop_.Steady()) ||
      !(offset_ ? disputes(*offset_) : others_may_come)) {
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
  if (!round.samples.empty() && !Doubts(round)) {
    rounds_.push_back(LowerMedian(round.confirmed.empty() ? round.samples : round.confirmed));
    if (rounds_.size() > kRoundsKept) rounds_.pop_front();
    offset_ = LowerMedian({rounds_.begin(), rounds_.end()});
    if (measured_) std::exchange(measured_, nullptr)();
  }
  loop_.After(Jitter(loop_, rounds_.size() < 3 ? kFirstPeriod : kPeriod), [this] { Measure(); });
}

Nanos NextClockOffset(Nanos previous, Nanos measured, const BatchHeader& header) {
  if (std::abs(measured - previous) < kDeadBand) return previous;
  return std::max(measured, previous - (header.progress - header.begin) / 20);
}

}  // namespace stitch
