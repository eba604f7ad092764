#include "cluster/control/stragglers.h"

#include <gtest/gtest.h>

#include <map>
#include <optional>

#include "cluster/control/effort.h"

namespace stitch {
namespace {

// Four members want 0.7 cores each, and no job waits. After a minute the first has only `cores` for
// `duration`.
class Four {
 public:
  static constexpr Nanos kCut = 60 * kSecond;

  Four(double cores, Nanos duration) : cores_(cores), duration_(duration) {
    for (NodeId node = 1; node <= 4; ++node) {
      pb::Member& member = *state_.add_members();
      member.set_id(node);
      member.set_live(true);
    }
  }

  // The time since the cut at which a mark next changes.
  std::optional<Nanos> NextChange(Nanos limit = 10 * kSecond) {
    constexpr Nanos kBeat = 200 * kMillisecond;
    while ((now_ += kBeat) < kCut + limit) {
      std::vector<const pb::Effort*> efforts;
      efforts.reserve(beats_.size());
      for (const auto& [node, beat] : beats_) efforts.push_back(&beat.effort());
      for (NodeId node = 1; node <= 4; ++node) {
        Loop::Usage& usage = usages_[node];
        usage.cores = node == 1 && now_ >= kCut && now_ < kCut + duration_ ? cores_ : 1;
        usage.slicing = usage.cpu += static_cast<Nanos>(std::min(usage.cores, 0.7) * kBeat);
        usage.sliced_bytes = usage.cpu / 40;
        meters_[node].Observe(now_, usage, false, efforts);
        beats_[node].set_number(now_);
        *beats_[node].mutable_effort() = meters_[node].effort();
      }
      if (MarkStarved(state_, [&](NodeId node) -> const pb::Beat& { return beats_[node]; }))
        return now_ - kCut;
    }
    return std::nullopt;
  }

  double Slowness() const {
    std::map<NodeId, pb::Effort> efforts;
    for (const auto& [node, beat] : beats_) efforts[node] = beat.effort();
    return SlownessOf(efforts).at(1);
  }
  NodeId coordinator() const { return Coordinator(state_)->id(); }

 private:
  const double cores_;
  const Nanos duration_;
  Nanos now_ = 0;
  pb::ControlState state_;
  std::map<NodeId, Loop::Usage> usages_;
  std::map<NodeId, EffortMeter> meters_;
  std::map<NodeId, pb::Beat> beats_;
};

TEST(Relief, ComesSoonForOneThatLosesCoresWhichItWasUsing) {
  EXPECT_EQ(Four(0.05, 10 * kSecond).NextChange(), 0);
  EXPECT_LT(Four(0.5, 10 * kSecond).NextChange().value_or(kSecond), kSecond);
}

TEST(Relief, IsNotForOneThatHasJustStartedAndMeasuredNothing) {
  pb::Effort usual;
  usual.set_cores(1);
  usual.set_seen(1);
  EffortMeter meter;
  meter.Observe(kSecond, {.cores = 0}, false, {{&usual, &usual, &usual}});
  EXPECT_FALSE(meter.effort().starved());
  meter.Observe(kSecond + 200 * kMillisecond, {.cpu = kMillisecond}, false, {{&usual, &usual}});
  EXPECT_FALSE(meter.effort().starved());
}

TEST(Relief, IsNotForAStallOrASmallLoss) {
  EXPECT_EQ(Four(0.25, 400 * kMillisecond).NextChange(), std::nullopt);
  EXPECT_EQ(Four(0.75, 10 * kSecond).NextChange(), std::nullopt);
}

TEST(Relief, IsNotForAnIdleOneWhoseFewJobsWaitForItsQuotaNorAfterAStall) {
  pb::Effort others;
  others.set_cores(0.2);
  others.set_seen(1);
  others.set_cpu_while_waiting(1);
  EffortMeter meter;
  Loop::Usage usage{.cores = 0.2};
  for (int beat = 1; beat < 300; ++beat) {
    const bool stall = beat == 100;
    const int jobs = stall ? 20 : beat % 3 == 0;
    usage.cpu += 10 * kMillisecond;
    usage.fresh_jobs += jobs;
    usage.fresh_waits += jobs * (stall ? 500 : 150) * kMillisecond;
    meter.Observe(beat * kSecond / 5, usage, false, {{&others}});
    ASSERT_FALSE(meter.effort().starved()) << beat;
  }
}

TEST(Relief, EndsAtOnceIfTheOthersTurnOutToHaveAsFewCores) {
  pb::Effort others;
  others.set_cores(30);
  others.set_seen(1);
  EffortMeter meter;
  Nanos now = 0;
  const auto beats = [&](int count, double cores) {
    for (; count > 0; --count) {
      now += kSecond / 5;
      meter.Observe(now, {.cores = cores, .cpu = now / 7}, false, {{&others}});
    }
    return meter.effort().starved();
  };
  EXPECT_FALSE(beats(300, 30));
  EXPECT_TRUE(beats(1, 0.2));
  others.set_cores(0.2);
  EXPECT_FALSE(beats(1, 0.2));
  EXPECT_NEAR(meter.effort().cpu() / meter.effort().seen(), 0.7, 0.05);
}

TEST(Relief, FollowsTheCoresAtOnceAndGivesDutiesBackLater) {
  Four four(0.5, 20 * kSecond);
  four.NextChange();
  EXPECT_EQ(four.coordinator(), 2);
  EXPECT_NEAR(four.Slowness(), 2, 0.2);
  EXPECT_EQ(four.NextChange(21 * kSecond), std::nullopt);
  EXPECT_EQ(four.Slowness(), 1);
  EXPECT_TRUE(four.NextChange(90 * kSecond));
  EXPECT_EQ(four.coordinator(), 1);
}

}  // namespace
}  // namespace stitch
