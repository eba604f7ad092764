// The seal waits for collectors that are not on the roster yet, and no longer than it must.
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"
#include "trace/ship/producer_test.h"

namespace stitch {
namespace {

Window Now(const Rig& rig) { return WindowOf(sim::kEpoch + rig.world.now()); }

TEST(Newcomers, InARestartOfUnderASecondComeBeforeTheSeal) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Rig rig({.seed = seed, .nodes = 1, .hosts = 1});
    rig.world.RunFor(8 * kSecond + seed * 70 * kMillisecond);
    rig.node(0).Kill();
    const Window began = Now(rig);
    Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0"}});
    rig.world.RunFor(300 * kMillisecond + seed % 6 * 100 * kMillisecond);
    rig.node(0).Restart();
    rig.world.RunFor(6 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << seed;
    EXPECT_GT(rig.sealed_before(), Now(rig) - 5);
  }
}

TEST(Newcomers, LoseNothingWhileTheyWaitForASilentSeedOfAnotherName) {
  for (uint64_t seed = 0; seed < 7; ++seed) {
    // With so many nodes only the first one seals, and the seed is mostly another.
    Rig rig({.seed = seed, .nodes = 7, .hosts = 1});
    rig.world.AddMachine("alias");
    rig.world.blocked.emplace("host", "alias");
    rig.world.RunFor(8 * kSecond + seed * 70 * kMillisecond);
    const Window began = Now(rig);
    Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0", "alias"}});
    rig.world.RunFor(3 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << seed;
    EXPECT_GT(rig.sealed_before(), Now(rig) - 5);
  }
}

TEST(Newcomers, ThatNeverOpenTheirStreamsHoldTheSealOnlyForSeconds) {
  Rig rig({.nodes = 1, .hosts = 1});
  rig.world.RunFor(5 * kSecond);
  pb::ExpectRequest request;
  request.set_age(INT64_MAX);
  rig.Ask<pb::OpenReply>(rig.node(0), kExpectMethod, request);
  rig.world.RunFor(4 * kSecond);
  EXPECT_LT(rig.sealed_before(), Now(rig) - 7);
  rig.world.RunFor(2 * kSecond);
  EXPECT_GT(rig.sealed_before(), Now(rig) - 5);
}

}  // namespace
}  // namespace stitch
