// Faults on a cluster that is 70% busy, and overload. Each prints its figures, and with
// STITCH_LOG=1 the ages and loads of every other second.
#include "lab/sim/drill.h"

#include "base/core/known_bug.h"
#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

constexpr Nanos kDuration = 190 * kSecond;
constexpr Nanos kFresh = 3 * kSecond;
constexpr Nanos kFinalAgain = 60 * kSecond;

class Drills : public ::testing::Test {
  void SetUp() override {
    if (__has_feature(address_sanitizer)) GTEST_SKIP() << "each would take over a minute";
  }
};

void RunDrill(double busy, const std::function<void(Rig&, Drill&)>& faults) {
  Play(Drill::OptionsFor(kDuration), [&](Rig& rig, Checker&) {
    Drill drill(rig, busy);
    ASSERT_NEAR(drill.Busy(), busy, 0.03);
    ASSERT_LT(drill.AgeOfAnswers(), kFresh);
    faults(rig, drill);
    if (std::getenv("STITCH_LOG")) fmt::print("{}", rig.log());
  });
}

void Watch(Drill& drill, Nanos duration) {
  drill.Watch(duration);
  const auto seconds = [](Nanos time) {
    return time == sim::kForever ? "never" : fmt::format("{:.1f} s", 1e-9 * time);
  };
  fmt::print("answers {}, final again {}, the seal stood {}, goodput {:.0f}%\n",
             seconds(drill.AgeOfAnswers()), seconds(drill.UntilFinalAgain()),
             seconds(drill.LongestStand()), 100 * drill.Goodput());
}

void ExpectFreshAndFinalAgain(Drill& drill, Nanos duration) {
  Watch(drill, duration);
  EXPECT_LT(drill.AgeOfAnswers(), kFresh);
  EXPECT_LE(drill.UntilFinalAgain(), kFinalAgain);
}

int ShortOfCpu(Rig& rig) {
  const pb::ClusterStatus status = rig.AnyReady()->node().Status();
  return std::ranges::count_if(status.nodes(), &pb::ClusterStatus::Node::starved);
}

TEST_F(Drills, AnswersStayFreshWhenAStitcherDiesAndReturns) {
  Nanos final_again = 0;
  RunDrill(0.7, [&](Rig& rig, Drill& drill) {
    drill.victim().Kill();
    Watch(drill, 70 * kSecond);
    EXPECT_LT(drill.AgeOfAnswers(), kFresh);
    final_again = drill.UntilFinalAgain();
    drill.victim().Restart();
    ExpectFreshAndFinalAgain(drill, 70 * kSecond);
    EXPECT_EQ(ShortOfCpu(rig), 0);
  });
  EXPECT_LE(final_again, kFinalAgain);
}

TEST_F(Drills, AnswersStayFreshWhenAStitcherRunsAtHalfSpeed) {
  RunDrill(0.7, [](Rig&, Drill& drill) {
    drill.victim().quota = 0.5;
    ExpectFreshAndFinalAgain(drill, 90 * kSecond);
  });
}

TEST_F(Drills, AnswersStayFreshWhenASixthOfTheHostsReturn) {
  Nanos final_again = 0;
  RunDrill(0.7, [&](Rig& rig, Drill& drill) {
    for (size_t host = 0; host < rig.hosts.size(); host += 6) rig.hosts[host].lag = sim::kForever;
    Watch(drill, 45 * kSecond);
    EXPECT_LT(drill.AgeOfAnswers(), kFresh);
    for (Rig::Host& host : rig.hosts) host.lag = 0;
    Watch(drill, 100 * kSecond);
    EXPECT_LT(drill.AgeOfAnswers(), kFresh);
    EXPECT_GT(drill.Goodput(), 0.9) << "final results gain on the clock";
    final_again = drill.UntilFinalAgain();
  });
  EXPECT_NE(final_again, sim::kForever);
  KnownBug("the spare CPU is too little for 60 s", [&] { EXPECT_LE(final_again, kFinalAgain); });
}

// The wait for a silent host is 90 s.
TEST_F(Drills, AnswersStayFreshAndResultsAreStoredAgainWhenHostsVanish) {
  RunDrill(0.7, [](Rig& rig, Drill& drill) {
    drill.FollowStored();
    for (const size_t host : {5, 20, 40}) rig.hosts[host].lag = sim::kForever;
    Watch(drill, 90 * kSecond);
    EXPECT_LT(drill.AgeOfAnswers(), kFresh);
    Watch(drill, 70 * kSecond);
    EXPECT_LT(drill.AgeOfAnswers(), kFresh);
    EXPECT_GT(drill.Goodput(), 0.7) << "stored results gain on the clock";
  });
}

// However many ask, a stitcher lets two long reads go to its scheduler. These take 50 ms each.
void KeepAsking(sim::Machine& machine) {
  const auto bytes = static_cast<uint64_t>(10e6 / machine.magnify);
  machine.process().Offload(
      {Rank::kQuestion, Demand::kRead, bytes, 1}, [] {}, [&] { KeepAsking(machine); });
}

TEST_F(Drills, AnswersStayFreshWhileTwentyUsersAsk) {
  RunDrill(0.7, [](Rig& rig, Drill& drill) {
    for (Rig::Server& server : rig.servers) {
      for (int job = 0; job < 2; ++job) KeepAsking(server.machine);
    }
    ExpectFreshAndFinalAgain(drill, 60 * kSecond);
  });
}

TEST_F(Drills, AtThreeTimesCapacityMostWorkIsStoredAndTheSealKeepsMoving) {
  RunDrill(0.5, [](Rig& rig, Drill& drill) {
    drill.SetLoad(3);
    sim::Machine& victim = drill.victim();
    rig.world.After(40 * kSecond, [&] { victim.Kill(); });
    rig.world.After(50 * kSecond, [&] { victim.Restart(); });
    Watch(drill, 120 * kSecond);
    EXPECT_GE(drill.Goodput(), 0.8);
    EXPECT_LE(drill.LongestStand(), 10 * kSecond);
  });
}

}  // namespace
}  // namespace stitch::trials
