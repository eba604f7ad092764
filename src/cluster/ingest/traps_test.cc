// Known ways in which replicated logs have lost data. The journal's replication.md lists them.
#include <gmock/gmock.h>

#include "analysis/graph/host_window.h"
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

using Reply = pb::AppendReply;

// Cuts every node's power a few times, at moments when batches have just been acknowledged.
::testing::AssertionResult RunWithPowerCuts(Rig& rig) {
  for (int cut = 0; cut < 4; ++cut) {
    rig.world.RunFor(3 * kSecond);
    rig.TimeToResume();
    for (int i = 0; i < rig.nodes(); ++i) rig.node(i).CutPower();
    for (int i = 0; i < rig.nodes(); ++i) rig.node(i).Restart();
  }
  return rig.Finish();
}

// Nothing that the host sends from now on is acknowledged for five seconds.
::testing::AssertionResult Stalls(Rig& rig, int host) {
  const uint64_t sent = rig.hosts[host].shipper->counts().sent;
  rig.world.RunFor(5 * kSecond);
  if (rig.hosts[host].acknowledged() <= sent) return ::testing::AssertionSuccess();
  return ::testing::AssertionFailure() << "batches were acknowledged";
}

TEST(Trap1, AcknowledgedBatchesSurvivePowerLossOnEveryNode) {
  for (const int nodes : {1, 3}) {
    Rig rig({.nodes = nodes});
    EXPECT_TRUE(RunWithPowerCuts(rig));
  }
}

TEST(Trap2, NothingIsAcknowledgedFromAFailedWrite) {
  Rig rig({.nodes = 2});
  rig.world.RunFor(kSecond);
  sim::Machine& follower = rig.FollowerOf(0);
  follower.disk().faults.capacity = 0;
  EXPECT_TRUE(Stalls(rig, 0));
  EXPECT_GT(rig.Counters(follower).disk_errors(), 0);
  follower.disk().faults = {};
  EXPECT_LT(rig.TimeToResume(), 15 * kSecond);
  EXPECT_TRUE(rig.Finish());
}

TEST(Trap2, AFileWhoseSyncFailedIsNotTrustedAgain) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Rig rig({.seed = seed, .nodes = 1, .seconds = 8});
    rig.node(0).disk().faults.error = 0.1;
    rig.world.RunFor(3 * kSecond);
    // The page cache outlives the process, and still shows what never reached the disk.
    rig.node(0).Kill();
    rig.node(0).disk().faults = {};
    rig.node(0).Restart();
    rig.TimeToResume();
    rig.node(0).CutPower();
    rig.node(0).Restart();
    EXPECT_TRUE(rig.Finish()) << "seed " << seed;
  }
}

TEST(Trap3, ABatchSentAgainAfterALostReplyOrAFailoverCountsOnce) {
  Rig rig({});
  sim::Machine& owner = rig.OwnerOf(0);
  rig.world.RunFor(2 * kSecond);
  pb::AppendRequest request = rig.AppendRequestOf(0);
  EXPECT_GT(
      rig.Ask<Reply>(owner, kAppendMethod, request, {rig.hosts[0].batches[3]}).next_sequence(), 3);
  EXPECT_EQ(rig.Counters(owner).duplicate_batches(), 1);
  rig.world.faults.lose_reply = 0.05;
  owner.Kill();
  rig.TimeToResume();
  rig.world.faults = {};
  rig.TimeToResume();
  sim::Machine& heir = rig.OwnerOf(0);
  EXPECT_GT(rig.Ask<Reply>(heir, kAppendMethod, request, {rig.hosts[0].batches[3]}).next_sequence(),
            3);
  EXPECT_GE(rig.Counters(heir).duplicate_batches(), 1);
  EXPECT_TRUE(rig.Finish());
}

TEST(Trap4, AHighMarkOutlivesItsData) {
  Rig rig({.seconds = 3, .node = {.raw_retention = kSecond}});
  ASSERT_TRUE(rig.Finish());
  rig.world.RunFor(10 * kSecond);
  for (int i = 0; i < rig.nodes(); ++i) {
    EXPECT_EQ(rig.node(i).disk().List().size(), 3)
        << "only the identity, the history and the folder's mark are left";
    rig.node(i).Restart();
  }
  rig.world.RunUntil([&] { return rig.Whole(); }, 10 * kSecond);
  // It has no time until a beat has come through, which may be the second or the third.
  rig.world.RunFor(650 * kMillisecond);
  const auto reply = rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, rig.OpenRequestOf(0));
  ASSERT_EQ(reply.status(), pb::OpenReply::OK) << reply.error();
  EXPECT_EQ(reply.streams(0).owner(), "");
  EXPECT_EQ(reply.streams(0).next_sequence(), rig.hosts[0].batches.size());
  EXPECT_TRUE(rig.Finish());
}

TEST(Trap5, ABatchWhoseReplyNeverCameIsStillInTheTenureThatStoredIt) {
  Rig rig({});
  rig.world.RunFor(2 * kSecond);
  for (int i = 0; i < rig.nodes(); ++i) rig.world.blocked.insert({rig.node(i).address(), "host0"});
  rig.world.RunFor(kSecond);
  rig.Retire(0);
  uint64_t counted = rig.IngestOf(rig.OwnerOf(0))->Status().acknowledged();
  for (const auto status = rig.IngestOf(rig.OwnerOf(0))->Status();
       const auto& host : status.hosts())
    counted -= host.acknowledged();
  EXPECT_GT(counted, rig.hosts[0].acknowledged());
  rig.world.blocked.clear();
  EXPECT_TRUE(rig.Finish());
}

TEST(Trap6, AnEmptyOrOldDiskIsNotTakenForTheTruth) {
  for (const bool wiped : {true, false}) {
    Rig rig({.nodes = 5});
    rig.world.RunFor(kSecond);
    sim::Machine& owner = rig.OwnerOf(0);
    sim::Machine& follower = rig.FollowerOf(0);
    const sim::FakeDisk disk = wiped ? sim::FakeDisk(rig.world) : owner.disk();
    rig.world.RunFor(3 * kSecond);
    rig.Isolate(follower);
    owner.ReplaceDisk(disk);
    owner.Restart();
    EXPECT_TRUE(Stalls(rig, 0));
    EXPECT_EQ(rig.TenureOf(0).ending(), pb::NOT_ENDED);
    rig.world.blocked.clear();
    EXPECT_TRUE(rig.Finish());
  }
}

TEST(Trap7, DamageIsRepairedFromTheOtherCopyWhichIsNeverCutToMatch) {
  for (const char* files : {"batches", "checkpoints", "windows", "identity"}) {
    Rig rig({.nodes = 2, .node = {.raw_retention = 0}});
    rig.hosts[1].lag = 15 * kSecond;
    rig.world.RunFor(13 * kSecond);
    sim::Machine& owner = rig.OwnerOf(0);
    for (int i = 0; i < 2; ++i) rig.node(i).Kill();
    for (int i = 0; i < 30; ++i) owner.disk().FlipBit(files);
    for (int i = 0; i < 2; ++i) rig.node(i).Restart();
    rig.TimeToResume();
    if (files != std::string("identity"))
      EXPECT_GT(rig.Counters(owner).damaged_records(), 0) << files;
    EXPECT_TRUE(rig.Finish()) << files;
  }
}

TEST(Trap7, DamageThatIsFoundWhileRunningStopsTheNode) {
  Rig rig({});
  rig.hosts[1].lag = 15 * kSecond;
  rig.world.RunFor(13 * kSecond);
  sim::Machine& owner = rig.OwnerOf(0);
  for (int i = 0; i < 200; ++i) owner.disk().FlipBit("windows");
  EXPECT_TRUE(rig.Finish());
  EXPECT_THAT(rig.stops[owner.address()], ::testing::HasSubstr(".log is damaged at byte"));
}

TEST(Trap8, AnOwnerThatWakesAfterItsReplacementCanAcknowledgeNothing) {
  Rig rig({});
  rig.hosts[0].lag = 10 * kSecond;
  sim::Machine& owner = rig.OwnerOf(0);
  owner.Pause(4 * kSecond);
  // It wakes with its old view, and can reach its old follower but not the meta store.
  rig.world.blocked.insert({owner.address(), sim::kEtcd});
  rig.world.on_call = [](auto&, auto&, std::string_view method, Message& request) {
    if (method == "peer.recall") request.head = "\xff";  // Nor does a peer tell it.
  };
  rig.world.RunFor(4100 * kMillisecond);
  ASSERT_NE(&rig.OwnerOf(0), &owner);
  const Reply reply =
      rig.Ask<Reply>(owner, kAppendMethod, rig.AppendRequestOf(0), {rig.hosts[0].batches[0]});
  EXPECT_GT(rig.Counters(owner).batches(), 0);
  EXPECT_EQ(reply.status(), Reply::RETRY);
  EXPECT_EQ(reply.next_sequence(), 0);
  rig.world.blocked.clear();
  EXPECT_TRUE(rig.Finish());
}

TEST(Trap8, AWriteIsNotConfirmedIfTheEpochChangesDuringItsSync) {
  for (const bool changes : {false, true}) {
    Rig rig({.hosts = 1});
    rig.hosts[0].lag = 10 * kSecond;
    rig.world.RunFor(kSecond);
    const pb::Tenure tenure = rig.TenureOf(0);
    pb::CopyRequest request;
    request.set_tenure(tenure.id());
    request.set_epoch(tenure.epoch());
    request.set_incarnation(FindById(rig.state().members(), tenure.follower())->incarnation());
    sim::Machine& follower = rig.FollowerOf(0);
    follower.disk_time = 4 * kSecond;
    if (changes) rig.world.After(10 * kMillisecond, [&] { rig.OwnerOf(0).Restart(); });
    const auto reply =
        rig.Ask<pb::CopyReply>(follower, kStoreMethod, request, rig.hosts[0].batches);
    EXPECT_EQ(reply.ok(), !changes);
  }
}

TEST(Trap9, ANewPairAcknowledgesNothingUntilItIsRecorded) {
  Rig rig({.hosts = 1});
  rig.world.RunFor(kSecond);
  rig.FollowerOf(0).Kill();
  // The new placement is stored, and no later change is.
  int changes = 0;
  const auto observe = rig.world.on_transaction;
  rig.world.on_transaction = [&](MetaStore::Transaction& transaction) {
    observe(transaction);
    if (transaction.writes.size() > 1 && ++changes > 1) transaction.conditions.push_back({"no", 1});
  };
  const uint64_t epoch = rig.TenureOf(0).epoch();
  EXPECT_TRUE(Stalls(rig, 0));
  EXPECT_EQ(rig.TenureOf(0).epoch(), epoch + 1);
  rig.world.on_transaction = observe;
  EXPECT_TRUE(rig.Finish());
}

// A drain moves every stream of a node. The store goes away at each instant of that in turn.
TEST(Trap9, AMoveGoesOnWithoutTheMetaStore) {
  for (int instant = 0; instant < 30; ++instant) {
    Rig rig({.seed = 1 + static_cast<uint64_t>(instant), .nodes = 4});
    rig.world.RunFor(3 * kSecond);
    sim::Machine& leaving = instant % 2 == 0 ? rig.OwnerOf(0) : rig.FollowerOf(0);
    const uint64_t epoch = rig.TenureOf(0).epoch();
    pb::DrainRequest drain;
    drain.set_address(leaving.address());
    rig.Ask<pb::AdminReply>(leaving, kDrainMethod, drain);
    while (rig.TenureOf(0).epoch() == epoch && rig.world.now() < 10 * kSecond) {
      rig.world.RunFor(kMillisecond / 10);
    }
    rig.world.RunFor(instant * instant * kMillisecond / 10);
    rig.world.faults.etcd_away = true;
    rig.world.RunFor(5 * kSecond);
    EXPECT_FALSE(Stalls(rig, 0)) << instant;
    // Whichever holders the store names must have all that was acknowledged meanwhile.
    sim::Machine& owner = rig.OwnerOf(0);
    owner.ReplaceDisk(sim::FakeDisk(rig.world));
    rig.world.faults.etcd_away = false;
    owner.Restart();
    ASSERT_TRUE(rig.Finish()) << instant;
  }
}

TEST(Trap9, ANewFollowerCountsOnlyOnceItHasCaughtUp) {
  Rig rig({.nodes = 5});
  rig.world.RunFor(2 * kSecond);
  sim::Machine& owner = rig.OwnerOf(0);
  const sim::FakeDisk old = owner.disk();
  rig.world.RunFor(kSecond);
  const NodeId first_follower = rig.TenureOf(0).follower();
  // Followers are given the batches, but nothing that is sent to them arrives whole.
  rig.world.on_call = [&](auto& from, auto&, std::string_view method, Message& request) {
    if (from == owner.address() && method == kStoreMethod) request.parts.clear();
  };
  rig.FollowerOf(0).ReplaceDisk(sim::FakeDisk(rig.world));
  rig.world.RunUntil([&] { return rig.TenureOf(0).follower() != first_follower; }, 5 * kSecond);
  rig.world.RunFor(kSecond);
  owner.Kill();
  rig.world.on_call = nullptr;
  EXPECT_TRUE(Stalls(rig, 0));
  EXPECT_NE(&rig.OwnerOf(0), &owner);
  // Its owner is back, but its follower never will be. That matters only if it lacks a batch.
  const sim::FakeDisk whole = owner.disk();
  owner.ReplaceDisk(old);
  owner.Restart();
  EXPECT_TRUE(Stalls(rig, 0));
  owner.ReplaceDisk(whole);
  owner.Restart();
  EXPECT_FALSE(Stalls(rig, 0));
  pb::DrainRequest drain;
  drain.set_address(AddressOf(rig.state(), first_follower));
  drain.set_force(true);
  EXPECT_EQ(rig.Ask<pb::AdminReply>(owner, kDrainMethod, drain).status(), pb::AdminReply::STARTED);
  EXPECT_TRUE(rig.Finish());
}

TEST(Trap10, APowerCutAtAnyWriteChangesNoRecord) {
  for (int write = 1; write < 400; ++write) {
    // A small disk and a late host bring checkpoints, spills and deletions within reach.
    Rig rig(
        {.nodes = 1, .hosts = 2, .seconds = 4, .node = {.memory = 16 << 10, .disk = 100 << 10}});
    rig.hosts[1].lag = 2 * kSecond;
    rig.node(0).CutPowerAtWrite(write);
    rig.world.RunUntil([&] { return !rig.node(0).up(); }, 8 * kSecond);
    rig.node(0).disk().faults = {};
    rig.node(0).Restart();
    ASSERT_TRUE(rig.Finish()) << "write " << write;
  }
}

TEST(Trap11, SilenceIsNotProgress) {
  Rig rig({.node = {.wait_for_hosts = 900 * kSecond}});
  rig.world.RunFor(5 * kSecond);
  rig.hosts[0].lag = 600 * kSecond;
  rig.world.RunFor(2 * kSecond);
  const Window frontier = rig.sealed_before();
  rig.world.RunFor(590 * kSecond);
  EXPECT_EQ(rig.sealed_before(), frontier);
  const pb::ClusterStatus status = rig.IngestOf(rig.node(0))->Status();
  for (const auto& host : status.hosts()) EXPECT_EQ(host.holds_up(), host.host() == "host0");
  EXPECT_TRUE(rig.Finish());
  EXPECT_EQ(rig.tenures.size(), rig.hosts.size());
}

TEST(Trap12, AHostThatWasRetiredOrGivenUpReturnsToItsOwnSlicer) {
  for (const pb::Ending ending : {pb::RETIRED, pb::SILENT}) {
    Rig rig({.seconds = 30, .node = {.silence_limit = 8 * kSecond}});
    rig.world.RunFor(3 * kSecond);
    rig.hosts[0].lag = 100 * kSecond;
    // A batch that is sent after the retirement is the host's return already.
    ASSERT_TRUE(rig.world.RunUntil([&] { return rig.hosts[0].shipper->drained(); }, kSecond));
    if (ending == pb::RETIRED) rig.Retire(0);
    rig.world.RunFor(15 * kSecond);
    EXPECT_EQ(OutcomeOf(rig.TenureOf(0)), ending);
    EXPECT_GT(rig.sealed_before(), WindowOf(sim::kEpoch + 15 * kSecond));
    rig.hosts[0].lag = 0;
    EXPECT_TRUE(rig.Finish());
    EXPECT_EQ(rig.tenures.size(), rig.hosts.size());
  }
}

TEST(Trap13, AClockThatIsADayFastMovesNothing) {
  Rig rig({});
  rig.hosts[0].lag = 5 * kSecond;
  BatchHeader header = ReadBatchHeader(rig.hosts[0].batches[0].view());
  header.clock_offset += 86400 * kSecond;
  const Bytes early(ReplaceBatchHeader(rig.hosts[0].batches[0].view(), header));
  const Reply reply =
      rig.Ask<Reply>(rig.OwnerOf(0), kAppendMethod, rig.AppendRequestOf(0), {early});
  EXPECT_EQ(reply.status(), Reply::TOO_EARLY);
  EXPECT_EQ(rig.Counters(rig.OwnerOf(0)).refused_too_early(), 1);
  pb::OpenRequest open = rig.OpenRequestOf(0);
  open.mutable_streams(0)->set_stream(1);
  open.mutable_streams(0)->set_begin(header.begin + header.clock_offset);
  EXPECT_EQ(rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, open).status(),
            pb::OpenReply::REFUSED);
  rig.world.RunFor(3 * kSecond);
  EXPECT_EQ(rig.sealed_before(), 0);
  EXPECT_TRUE(rig.Finish());
}

// A refusal would end a replay, and keep a collector from its stream's next owner.
TEST(Trap13, ASlowClockRefusesNoStreamThatIsOnTheRoster) {
  Rig rig({.nodes = 2});
  rig.world.RunFor(5 * kSecond);
  rig.node(0).clock_error -= 3600 * kSecond;
  rig.world.RunFor(kSecond);
  EXPECT_EQ(rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, rig.OpenRequestOf(0)).status(),
            pb::OpenReply::OK);
  rig.node(0).clock_error += 3600 * kSecond;
  EXPECT_TRUE(rig.Finish());
}

// A collector follows a rise at once, and would need twenty days to come back from this one.
TEST(Trap13, AFastClockThatIsLeftAloneTellsTheClustersTime) {
  Rig rig({});
  rig.world.RunFor(5 * kSecond);
  const auto told = [&] {
    return rig.Ask<pb::ClockReply>(rig.node(0), kClockMethod, pb::ClockRequest()).now();
  };
  const Nanos before = told();
  rig.node(0).clock_error += 86400 * kSecond;
  rig.world.RunFor(kSecond);
  rig.node(1).Kill();
  rig.node(2).Kill();
  rig.world.RunFor(10 * kSecond);
  EXPECT_NEAR(told() - before, 11 * kSecond, kSecond);
}

TEST(Trap14, ALateHostCostsDiskAndNotMemory) {
  const auto peak_memory = [](Nanos lag) {
    Rig rig({.seconds = 130, .requests_per_second = 40, .node = {.wait_for_hosts = 900 * kSecond}});
    rig.hosts[0].lag = lag;
    rig.world.RunFor(120 * kSecond);
    EXPECT_LT(rig.TimeToResume(1), kSecond) << "the other hosts are not slowed";
    const uint64_t while_waiting = rig.peak_memory;
    rig.hosts[0].lag = 0;
    EXPECT_TRUE(rig.Finish(20 * kSecond));
    return while_waiting;
  };
  // Only the accounts that a lag can swell are summed. They hold a few seconds before they spill.
  EXPECT_LT(peak_memory(600 * kSecond), 1.1 * peak_memory(10 * kSecond));
}

TEST(Trap14, ALateHostAndAFullDiskDoNotDeadlock) {
  const NodeOptions node = {.memory = 1 << 20, .disk = 1 << 20};
  Rig rig({.seconds = 100, .requests_per_second = 40, .node = node});
  // It passes a window now and then, and so is waited for.
  for (int step = 0; step < 8; ++step) {
    rig.hosts[0].lag += 9400 * kMillisecond;
    rig.world.RunFor(10 * kSecond);
  }
  rig.hosts[0].lag = 600 * kSecond;
  EXPECT_TRUE(Stalls(rig, 1));
  rig.OwnerOf(1).Kill();
  rig.world.RunFor(5 * kSecond);
  rig.hosts[0].lag = 0;
  EXPECT_TRUE(rig.Finish());
  const Budget budget(node.memory, node.disk);
  EXPECT_LE(rig.peak_disk, budget.limit(Budget::kLogDisk));
  EXPECT_LE(rig.peak_memory,
            budget.limit(Budget::kBatchMemory) + budget.limit(Budget::kRecordMemory));
}

TEST(Trap16, APlantedSkippedSyncIsCaught) {
  Rig rig({});
  for (int i = 0; i < rig.nodes(); ++i) {
    rig.node(i).disk().faults.skips_sync = [](auto& name) { return name.starts_with("batches"); };
  }
  EXPECT_FALSE(RunWithPowerCuts(rig));
}

}  // namespace
}  // namespace stitch
