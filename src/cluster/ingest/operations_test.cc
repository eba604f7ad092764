// What operators and collectors see of the control and ingest planes.
#include <gmock/gmock.h>

#include "cluster/ingest/raw.h"
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Pair;
using Reply = pb::AppendReply;

TEST(Ingest, SlicedRecordsNeverReachTheDiskInSteadyState) {
  Rig rig({.seconds = 40});
  rig.world.RunFor(39 * kSecond);
  for (int i = 0; i < rig.nodes(); ++i) EXPECT_EQ(rig.Counters(rig.node(i)).spilled_bytes(), 0);
  EXPECT_TRUE(rig.Finish());
}

TEST(Ingest, AcknowledgementsResumeWithinThreeSecondsOfAnyNodesDeath) {
  for (int victim = 0; victim < 4; ++victim) {
    for (const bool power : {false, true}) {
      Rig rig({.nodes = 4, .hosts = 12, .seconds = 12});
      rig.world.RunFor(6 * kSecond);
      power ? rig.node(victim).CutPower() : rig.node(victim).Kill();
      EXPECT_LT(rig.TimeToResume(), 3 * kSecond);
      EXPECT_TRUE(rig.Finish());
    }
  }
}

TEST(Ingest, ABrokenLinkBetweenTwoNodesCostsOneOfThemItsPlace) {
  for (int from = 0; from < 3; ++from) {
    Rig rig({.hosts = 6});
    rig.world.blocked.insert({rig.node(from).address(), rig.node((from + 1) % 3).address()});
    EXPECT_LT(rig.TimeToResume(), 6 * kSecond);
    const uint64_t epoch = rig.state().epoch();
    EXPECT_TRUE(rig.Finish());
    EXPECT_LE(rig.state().epoch(), epoch + 1);
  }
}

TEST(Ingest, ANodeWhoseDiskFailsIsRelieved) {
  Rig rig({});
  rig.OwnerOf(0).disk().faults.capacity = 0;
  EXPECT_LT(rig.TimeToResume(), 4 * kSecond);
  EXPECT_TRUE(rig.Finish());
}

TEST(Ingest, ANodeWhoseDiskHangsIsRelieved) {
  Rig rig({});
  sim::Machine& owner = rig.OwnerOf(0);
  owner.disk_time = 2000 * kSecond;
  EXPECT_LT(rig.TimeToResume(), 8 * kSecond);
  EXPECT_TRUE(rig.Finish());
}

TEST(Ingest, AReplayFarLargerThanMemoryAndDiskRunsAtFullSpeed) {
  const NodeOptions node = {.memory = 512 << 10, .disk = 2 << 20};
  Rig rig({.seconds = 600, .requests_per_second = 40, .full_speed = true, .node = node});
  EXPECT_TRUE(rig.Finish(120 * kSecond));
  EXPECT_LE(rig.peak_memory, node.memory / 4);
  EXPECT_LE(rig.peak_disk, node.disk / 5 * 2);
}

TEST(Ingest, ALargeHistoryTakesItsRoomFromTheLogs) {
  const NodeOptions node = {
      .memory = 512 << 10, .disk = 2 << 20, .silence_limit = 2 * kSecond, .keep_given_up = 0};
  Rig rig({.seconds = 200, .requests_per_second = 40, .full_speed = true, .node = node});
  pb::OpenRequest request;
  request.set_version(kIngestVersion);
  for (int i = 0; i < 400; ++i) {
    pb::OpenRequest::Stream& stream = *request.add_streams();
    stream.set_stream(rig.world.Random());
    stream.set_host(std::string(200, 'h') + std::to_string(i));
    stream.set_begin(sim::kEpoch + rig.world.now());
  }
  ASSERT_EQ(rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, request).status(), pb::OpenReply::OK);
  rig.world.RunFor(5 * kSecond);
  rig.world.faults.etcd_full = true;
  rig.world.RunFor(10 * kSecond);
  for (int i = 0; i < rig.nodes(); ++i) {
    sim::FakeDisk& disk = rig.node(i).disk();
    EXPECT_GT(disk.Read("history", 0, node.disk).size(), node.disk / 20);
    EXPECT_LE(disk.UsedBytes(), node.disk / 5 * 2);
  }
}

TEST(Ingest, SlicersThatDoNotFitInMemoryArePackedAndGiveTheSameRecords) {
  const auto slicer_memory = [](uint64_t memory) {
    Rig rig({.nodes = 1, .hosts = 20, .seconds = 6, .node = {.memory = memory}});
    rig.world.RunFor(5 * kSecond);
    const uint64_t used = rig.slicer_memory;
    EXPECT_TRUE(rig.Finish());
    return used;
  };
  const uint64_t unlimited = slicer_memory(1 << 30);
  EXPECT_LE(slicer_memory(unlimited), unlimited / 4);
}

TEST(Ingest, EveryNodeNamesEveryTenureToTheDeepAudit) {
  Rig rig({.seconds = 6});
  const auto expect_all_named = [&](pb::Ending ending) {
    for (int i = 0; i < rig.nodes(); ++i) {
      pb::RawRequest past_the_log;
      past_the_log.set_after("z");
      const auto reply = rig.Ask<pb::RawReply>(rig.node(i), kRawMethod, past_the_log);
      EXPECT_EQ(reply.tenures_size(), rig.hosts.size());
      for (const pb::Tenure& tenure : reply.tenures()) EXPECT_EQ(tenure.ending(), ending);
    }
  };
  rig.world.RunFor(4 * kSecond);
  expect_all_named(pb::NOT_ENDED);
  ASSERT_TRUE(rig.Finish());
  rig.world.RunFor(kSecond);
  expect_all_named(pb::CLOSED);
}

// Or the deep audit would take it for open, and cut short, once one disk is lost.
TEST(Ingest, BothDisksOfATenureSayHowItEnded) {
  Rig rig({.node = {.keep_given_up = 0}});
  rig.world.RunFor(4 * kSecond);
  rig.hosts[0].lag = sim::kForever;
  const std::array holders{&rig.OwnerOf(0), &rig.FollowerOf(0)};
  rig.Retire(0);
  rig.world.RunFor(2 * kSecond);
  for (const sim::Machine* holder : holders) {
    int notes = 0;
    for (pb::RawRequest request;;) {
      const auto reply = rig.Ask<pb::RawReply>(*holder, kRawMethod, request);
      request.set_after(reply.segment());
      if (reply.segment().empty()) break;  // The last reply is from memory.
      notes += std::ranges::count(reply.tenures(), pb::RETIRED, &pb::Tenure::ending);
    }
    EXPECT_EQ(notes, 1) << holder->address();
  }
}

TEST(Ingest, AMalformedBatchIsRefusedAndCounted) {
  Rig rig({});
  rig.hosts[0].lag = 5 * kSecond;
  const std::vector<Bytes>& batches = rig.hosts[0].batches;
  BatchHeader misnumbered = ReadBatchHeader(batches[1].view());
  ++misnumbered.first_event;
  const std::vector<Bytes> bad = {
      Bytes(), Bytes(std::string(100, 'x')), Bytes(std::string(batches[1].view().substr(1))),
      rig.hosts[1].batches[1], Bytes(ReplaceBatchHeader(batches[1].view(), misnumbered))};
  for (const Bytes& batch : bad) {
    const Reply reply =
        rig.Ask<Reply>(rig.OwnerOf(0), kAppendMethod, rig.AppendRequestOf(0), {batches[0], batch});
    EXPECT_EQ(reply.status(), Reply::MALFORMED);
    EXPECT_EQ(reply.next_sequence(), 1);
    EXPECT_THAT(reply.error(), HasSubstr("batch 1 is malformed"));
  }
  EXPECT_EQ(rig.Counters(rig.OwnerOf(0)).refused_malformed(), bad.size());
  EXPECT_TRUE(rig.Finish());
}

TEST(Ingest, AnUncleanEndIsRecordedAndCountedAsLoss) {
  Rig rig({.hosts = 1});
  rig.world.RunFor(2 * kSecond);
  rig.hosts[0].lag = 1000 * kSecond;
  rig.world.RunFor(kSecond);
  pb::AppendRequest request = rig.AppendRequestOf(0);
  request.set_unclean_end(true);
  EXPECT_EQ(rig.Ask<Reply>(rig.OwnerOf(0), kAppendMethod, request).status(), Reply::ENDED);
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.state().roster().empty(); }, 5 * kSecond));
  const IngestTotals totals = DepartedTotals(rig.state());
  EXPECT_EQ(totals.acknowledged, rig.hosts[0].acknowledged());
  EXPECT_EQ(totals.lost[size_t(Loss::kUncleanEnd)], 1);
}

TEST(Ingest, TheCountIncludesAllThatWasAcknowledgedBeforeTheQuestion) {
  Rig rig({});
  for (int i = 0; i < 30; ++i) {
    rig.world.RunFor(137 * kMillisecond);
    uint64_t acknowledged = 0;
    for (const Rig::Host& host : rig.hosts) acknowledged += host.acknowledged();
    std::optional<IngestTotals> totals;
    rig.IngestOf(rig.node(i % 3))->CountAcknowledged([&](auto counted) { totals = counted; });
    ASSERT_TRUE(rig.world.RunUntil([&] { return totals.has_value(); }, kSecond));
    EXPECT_GE(totals->acknowledged, acknowledged);
  }
}

TEST(Roster, AReplayOfSealedTimeIsRefusedWhole) {
  Rig rig({});
  rig.world.RunFor(5 * kSecond);
  pb::OpenRequest request = rig.OpenRequestOf(0);
  request.set_refuse_sealed(true);
  request.mutable_streams(0)->set_stream(1);
  pb::OpenRequest::Stream& timely = *request.add_streams();
  timely.set_stream(2);
  timely.set_begin(sim::kEpoch + rig.world.now());
  const auto reply = rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, request);
  EXPECT_EQ(reply.status(), pb::OpenReply::REFUSED);
  EXPECT_THAT(reply.error(), HasSubstr("too old"));
  EXPECT_TRUE(rig.Finish());
}

TEST(Roster, AReplayCanResumeThoughSomeOfItsStreamsHaveClosed) {
  Rig rig({.hosts = 2, .seconds = 5});
  rig.world.RunFor(4 * kSecond);
  rig.hosts[1].lag = 10 * kSecond;
  rig.world.RunFor(3 * kSecond);
  pb::OpenRequest request = rig.OpenRequestOf(0);
  request.set_refuse_sealed(true);
  EXPECT_EQ(rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, request).status(),
            pb::OpenReply::REFUSED);
  request.MergeFrom(rig.OpenRequestOf(1));
  EXPECT_EQ(rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, request).status(), pb::OpenReply::OK);
  EXPECT_TRUE(rig.Finish());
}

TEST(Roster, AHostWhoseBatchesMakeNoProgressIsRetiredLikeASilentOne) {
  Rig rig({.seconds = 30, .node = {.silence_limit = 5 * kSecond}});
  BatchHeader header = ReadBatchHeader(rig.hosts[0].batches[0].view());
  header.progress = header.begin;
  for (Bytes& batch : rig.hosts[0].batches) {
    batch = Bytes(EncodeBatch({header}));
    ++header.sequence;
  }
  const TenureId first = rig.TenureOf(0).id();
  // Its silence begins with the last batch that reaches a new window, or that is turned away.
  const auto silence = [&] {
    const pb::ClusterStatus status = rig.IngestOf(rig.OwnerOf(0))->Status();
    return std::ranges::find(status.hosts(), "host0", &pb::ClusterStatus::Host::host)->silent_for();
  };
  rig.world.RunFor(5 * kSecond);
  EXPECT_EQ(OutcomeOf(rig.tenures[first]), pb::NOT_ENDED);
  ASSERT_GT(silence(), 0);
  rig.world.RunFor(7 * kSecond - silence());
  EXPECT_EQ(OutcomeOf(rig.tenures[first]), pb::SILENT);
  EXPECT_GT(rig.Counters(rig.OwnerOf(0)).batches(), 40);
}

TEST(Members, DeleteOldestEndsWithItsDrain) {
  for (const bool force : {false, true}) {
    Rig rig({.nodes = 4, .seconds = 30});
    rig.world.RunFor(3 * kSecond);
    if (force) rig.node(0).Kill();
    rig.world.RunFor(10 * kSecond);
    pb::DrainRequest request;
    request.set_address("node0");
    request.set_force(force);
    request.set_delete_oldest(true);
    rig.Ask<pb::AdminReply>(rig.node(1), kDrainMethod, request);
    rig.world.RunFor(15 * kSecond);
    EXPECT_EQ(rig.state().members_size(), 3);
    EXPECT_FALSE(rig.state().delete_oldest()) << force;
  }
}

TEST(Members, ANewNodeGetsItsShareAndADrainedOneLeaves) {
  Rig rig({.hosts = 24, .seconds = 30});
  rig.AddNode();
  rig.world.RunFor(10 * kSecond);
  for (const pb::ClusterStatus status = rig.IngestOf(rig.node(0))->Status();
       const auto& node : status.nodes()) {
    EXPECT_NEAR(node.owned(), 6, 1);
    EXPECT_NEAR(node.followed(), 6, 1);
  }
  pb::DrainRequest request;
  request.set_address("node0");
  EXPECT_EQ(rig.Ask<pb::AdminReply>(rig.node(1), kDrainMethod, request).status(),
            pb::AdminReply::STARTED);
  EXPECT_LT(rig.TimeToResume(), kSecond);
  EXPECT_TRUE(rig.Finish());
  EXPECT_THAT(rig.stops, Contains(Pair("node0", HasSubstr("drained"))));
  EXPECT_EQ(rig.state().members_size(), 3);
}

TEST(Members, OneOfTwoNodesNeverAcknowledgesAlone) {
  Rig rig({.nodes = 2});
  rig.node(1).Kill();
  rig.world.RunFor(10 * kSecond);
  for (const Rig::Host& host : rig.hosts) EXPECT_LT(host.acknowledged(), 10);
  rig.node(1).Restart();
  EXPECT_TRUE(rig.Finish());
}

TEST(Members, ALoneNodeKeepsOneCopyUntilAnotherJoins) {
  Rig rig({.nodes = 1});
  rig.world.RunFor(8 * kSecond);
  EXPECT_EQ(rig.IngestOf(rig.node(0))->Status().copies(), 1);
  rig.AddNode();
  rig.world.RunFor(2 * kSecond);
  EXPECT_EQ(rig.IngestOf(rig.node(0))->Status().copies(), 2);
  rig.node(0).ReplaceDisk(sim::FakeDisk(rig.world));
  rig.node(0).Restart();
  EXPECT_TRUE(rig.Finish());
}

TEST(Members, NodesThatSwapAddressesKeepTheirData) {
  Rig rig({.nodes = 2});
  rig.world.RunFor(4 * kSecond);
  const sim::FakeDisk first = rig.node(0).disk();
  rig.node(0).ReplaceDisk(rig.node(1).disk());
  rig.node(1).ReplaceDisk(first);
  rig.node(0).Restart();
  rig.world.RunFor(3 * kSecond);
  rig.node(1).Restart();
  EXPECT_TRUE(rig.Finish());
}

TEST(Members, LosingBothCopiesIsReportedAndTheStreamGoesOn) {
  Rig rig({.hosts = 1});
  rig.world.RunFor(4 * kSecond);
  const TenureId tenure = rig.TenureOf(0).id();
  for (sim::Machine* node : {&rig.OwnerOf(0), &rig.FollowerOf(0)}) {
    node->ReplaceDisk(sim::FakeDisk(rig.world));
    node->Restart();
  }
  EXPECT_LT(rig.TimeToResume(), 5 * kSecond);
  EXPECT_EQ(rig.tenures[tenure].ending(), pb::COPIES_LOST);
  EXPECT_TRUE(rig.world.RunUntil([&] { return rig.state().roster().empty(); }, 30 * kSecond));
}

TEST(MetaStore, IngestGoesOnWhileItIsAway) {
  Rig rig({.seconds = 30});
  rig.world.RunFor(3 * kSecond);
  rig.world.faults.etcd_away = true;
  rig.world.faults.lose_reply = 0.01;
  rig.world.RunFor(kSecond);
  const Window frontier = rig.sealed_before();
  rig.world.RunFor(15 * kSecond);
  rig.world.faults.lose_reply = 0;
  EXPECT_LT(rig.TimeToResume(), 5 * kSecond);
  EXPECT_EQ(rig.sealed_before(), frontier);
  const uint64_t epoch = rig.state().epoch();
  rig.world.faults = {};
  EXPECT_TRUE(rig.Finish());
  EXPECT_EQ(rig.state().epoch(), epoch) << "its return costs no node its place";
}

TEST(MetaStore, ThatIsRolledBackOrWipedIsRebuiltAndNoRecordChanges) {
  for (const bool wiped : {false, true}) {
    for (const bool restart : {false, true}) {
      Rig rig({});
      rig.world.RunFor(3 * kSecond);
      const MetaTable old = wiped ? MetaTable() : rig.world.etcd;
      rig.world.RunFor(4 * kSecond);
      rig.world.etcd = old;
      for (int i = 0; restart && i < rig.nodes(); ++i) rig.node(i).Restart();
      EXPECT_TRUE(rig.Finish());
      EXPECT_TRUE(rig.stops.empty());
    }
  }
}

TEST(Seal, IsHeldUpByNoDiskOfThreeThatHangs) {
  Rig rig({.hosts = 1});
  for (int i = 0; i < rig.nodes(); ++i) {
    if (&rig.node(i) != &rig.OwnerOf(0) && &rig.node(i) != &rig.FollowerOf(0))
      rig.node(i).disk_time = 1000 * kSecond;
  }
  rig.world.RunFor(10 * kSecond);
  EXPECT_GT(rig.IngestOf(rig.OwnerOf(0))->seal().sealed_before(),
            WindowOf(sim::kEpoch + rig.world.now() - 2 * kSecond));
}

TEST(ForcedOut, AStitcherThatReturnsHandsOverItsBatches) {
  Rig rig({.nodes = 4, .hosts = 2, .seconds = 4});
  rig.hosts[1].lag = 60 * kSecond;
  rig.world.RunFor(10 * kSecond);
  sim::Machine& owner = rig.OwnerOf(0);
  sim::Machine& follower = rig.FollowerOf(0);
  owner.Kill();
  follower.ReplaceDisk(sim::FakeDisk(rig.world));
  follower.Restart();
  pb::DrainRequest drain;
  drain.set_address(owner.address());
  drain.set_force(true);
  rig.world.RunFor(10 * kSecond);
  ASSERT_EQ(rig.Ask<pb::AdminReply>(follower, kDrainMethod, drain).status(),
            pb::AdminReply::STARTED);
  rig.world.RunFor(10 * kSecond);
  owner.Restart();
  EXPECT_TRUE(rig.Finish());
  EXPECT_EQ(DepartedTotals(rig.state()).lost[kCopiesLost], 0);
}

}  // namespace
}  // namespace stitch
