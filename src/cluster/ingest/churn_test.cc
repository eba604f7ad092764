// Hosts that die, are replaced or are traced twice, and stitchers that are copied or restarted.
#include <gmock/gmock.h>

#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;

constexpr Nanos kLimit = 10 * kSecond;

Nanos SealLag(const Rig& rig) {
  return sim::kEpoch + rig.world.now() - StartOf(rig.sealed_before());
}

pb::ClusterStatus StatusOf(Rig& rig, int node = 0) {
  return rig.Ask<pb::ClusterStatus>(rig.node(node), kStatusMethod, pb::StatusRequest());
}

TEST(DeadHosts, EachHasItsOwnTimerWhichOutlivesItsOwner) {
  Rig rig({.nodes = 5, .hosts = 8, .seconds = 50, .node = {.silence_limit = kLimit}});
  rig.world.RunFor(3 * kSecond);
  Nanos worst = 0;
  for (int second = 0; second < 40; ++second) {
    if (second % 5 == 0 && second < 30) rig.hosts[second / 5].lag = sim::kForever;
    if (second == 13) rig.OwnerOf(1).CutPower();
    rig.world.RunFor(kSecond);
    worst = std::max(worst, SealLag(rig));
  }
  EXPECT_GT(worst, kLimit);
  EXPECT_LT(worst, kLimit + 5 * kSecond);
  EXPECT_EQ(OutcomeOf(rig.TenureOf(5)), pb::SILENT);
  EXPECT_EQ(OutcomeOf(rig.TenureOf(6)), pb::NOT_ENDED);
}

TEST(DeadHosts, NoneIsGivenUpForTheClustersOwnOutage) {
  Rig rig({.seconds = 50, .node = {.silence_limit = kLimit}});
  rig.world.RunFor(3 * kSecond);
  for (int i = 0; i < 2; ++i) rig.node(i).Kill();
  rig.world.RunFor(2 * kLimit);
  rig.node(2).Pause(2 * kLimit);
  rig.world.RunFor(2 * kLimit);
  for (int i = 0; i < 2; ++i) rig.node(i).Restart();
  EXPECT_TRUE(rig.Finish());
  EXPECT_EQ(rig.tenures.size(), rig.hosts.size());
}

TEST(DeadHosts, StayInTheStatusUntilTheyAreRetired) {
  Rig rig({.hosts = 2, .seconds = 30, .node = {.silence_limit = 3 * kSecond}});
  rig.world.RunFor(3 * kSecond);
  for (const auto status = StatusOf(rig); const auto& host : status.hosts()) {
    EXPECT_FALSE(host.holds_up()) << "a healthy cluster waits for nobody";
  }
  rig.hosts[0].lag = sim::kForever;
  rig.world.RunFor(40 * kSecond);
  ASSERT_EQ(rig.state().roster_size(), 1);
  const auto states = [&] {
    std::map<std::string, std::string> found;
    for (const auto status = StatusOf(rig); const auto& host : status.hosts()) {
      found[host.host()] = host.state();
    }
    return found;
  };
  rig.IngestOf(rig.node(0))->TakeResultsHealthFrom([epoch = rig.state().epoch()] {
    return ResultsHealth{.whole_in = epoch};
  });
  EXPECT_FALSE(StatusOf(rig).repairing());
  // The second lost events.
  EXPECT_THAT(states(), ElementsAre(Pair("host0", "silent"), Pair("host1", "closed")));
  pb::RetireRequest request;
  request.add_hosts("host0");
  EXPECT_EQ(rig.Ask<pb::AdminReply>(rig.node(0), kRetireMethod, request).status(),
            pb::AdminReply::STARTED);
  EXPECT_THAT(states(), ElementsAre(Pair("host1", "closed")));
}

// Collectors that only open their streams. Run N makes stream N, and started at N seconds.
class Collectors : public ::testing::Test {
 protected:
  pb::OpenRequest Opening(uint64_t run, uint64_t scope, const std::vector<uint64_t>& running) {
    pb::OpenRequest request;
    request.set_version(kIngestVersion);
    pb::OpenRequest::Stream& stream = *request.add_streams();
    stream.set_stream(run);
    stream.set_host("db");
    stream.set_begin(sim::kEpoch + rig_.world.now());
    pb::Origin& origin = *request.mutable_origin();
    origin.set_boot(1);
    origin.set_run(run);
    origin.set_started(run * kSecond);
    origin.add_covers(scope);
    origin.add_within(scope);
    request.mutable_census()->set_taken_at(run * kSecond + 1);
    request.mutable_census()->mutable_runs()->Add(running.begin(), running.end());
    return request;
  }
  pb::OpenReply Open(const pb::OpenRequest& request) {
    return rig_.Ask<pb::OpenReply>(rig_.node(1), kOpenMethod, request);
  }
  pb::Ending FirstEnding() {
    rig_.world.RunFor(2 * kSecond);
    return rig_.tenures.begin()->second.ending();
  }

  static constexpr Nanos kSilenceLimit = 900 * kSecond;
  Rig rig_{{.hosts = 0, .node = {.silence_limit = kSilenceLimit}}};
};

TEST_F(Collectors, OneThatFindsItsPredecessorGoneEndsThatStream) {
  Open(Opening(1, 7, {1}));
  EXPECT_EQ(Open(Opening(2, 7, {2})).status(), pb::OpenReply::OK);
  EXPECT_EQ(FirstEnding(), pb::REPLACED);
  EXPECT_EQ(StatusOf(rig_).lost(size_t(Loss::kUncleanEnd)), 1);
}

TEST_F(Collectors, ASuccessorEndsAStreamThatItsOwnerHasJustGivenUp) {
  Open(Opening(1, 7, {1}));
  rig_.world.RunFor(kSilenceLimit - 5 * kSecond);
  rig_.world.faults.etcd_full = true;  // The owner's proposal has to wait.
  rig_.world.RunFor(10 * kSecond);
  rig_.world.faults.etcd_full = false;
  EXPECT_EQ(Open(Opening(2, 7, {2})).status(), pb::OpenReply::OK);
  EXPECT_EQ(FirstEnding(), pb::REPLACED);
  EXPECT_NE(rig_.tenures.begin()->second.gone_by(), 0) << "the successor must have come first";
  EXPECT_EQ(StatusOf(rig_).lost(size_t(Loss::kUncleanEnd)), 1);
}

TEST_F(Collectors, NoStreamIsEndedWithoutProof) {
  Open(Opening(10, 7, {10}));
  EXPECT_EQ(Open(Opening(11, 8, {10, 11})).status(), pb::OpenReply::OK) << "it runs";
  EXPECT_EQ(Open(Opening(9, 9, {9})).status(), pb::OpenReply::OK) << "it started after the census";
  pb::OpenRequest heir = Opening(12, 7, {12});
  heir.add_inherited(10);
  EXPECT_EQ(Open(heir).status(), pb::OpenReply::OK) << "the spool has the rest of it";
  pb::OpenRequest stranger = Opening(13, 10, {13});
  stranger.mutable_streams(0)->set_host("web");
  EXPECT_EQ(Open(stranger).status(), pb::OpenReply::OK) << "its own successor may have its spool";
  EXPECT_EQ(FirstEnding(), pb::NOT_ENDED);
}

TEST_F(Collectors, OfTwoWithOneNameEachIsReplacedOnlyByItsOwnSuccessor) {
  Open(Opening(1, 7, {1}));
  Open(Opening(2, 8, {1, 2}));
  Open(Opening(3, 8, {3}));
  EXPECT_EQ(FirstEnding(), pb::NOT_ENDED);
  EXPECT_EQ(StatusOf(rig_).lost(size_t(Loss::kUncleanEnd)), 1);
  Open(Opening(4, 7, {3, 4}));
  EXPECT_EQ(FirstEnding(), pb::REPLACED);
}

TEST_F(Collectors, ASecondOnTheSameProcessesIsRefusedUnderAnyName) {
  Open(Opening(1, 7, {1}));
  pb::OpenRequest inner = Opening(2, 8, {1, 2});
  inner.mutable_streams(0)->set_host("other");
  inner.mutable_origin()->add_within(7);
  const pb::OpenReply reply = Open(inner);
  EXPECT_TRUE(reply.duplicate());
  EXPECT_THAT(reply.error(), HasSubstr("\"db\""));
  inner.mutable_origin()->set_boot(2);
  EXPECT_EQ(Open(inner).status(), pb::OpenReply::OK) << "on another machine";
}

TEST(Roster, NoHostReopensAnothersStreamThatHasLeftIt) {
  Rig rig({.hosts = 2, .seconds = 30, .node = {.keep_given_up = kSecond}});
  rig.world.RunFor(3 * kSecond);
  rig.hosts[0].lag = sim::kForever;
  rig.world.RunFor(kSecond);
  rig.Retire(0);
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.state().departures() > 0; }, 30 * kSecond));
  for (const std::string& host : {std::string("other"), rig.hosts[0].name}) {
    pb::OpenRequest request = rig.OpenRequestOf(0);
    request.set_certificate(pb::OpenRequest::OWN);
    request.mutable_streams(0)->set_host(host);
    EXPECT_EQ(rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, request).status(),
              host == "other" ? pb::OpenReply::REFUSED : pb::OpenReply::OK);
  }
}

pb::Ending EndingOfAReplayThatHasLeft(int hosts) {
  Rig rig({.hosts = hosts, .seconds = 30});
  rig.world.RunFor(3 * kSecond);
  rig.hosts[0].lag = sim::kForever;
  Shipper& replay = *rig.hosts[0].shipper;
  replay.Leave();
  EXPECT_TRUE(rig.world.RunUntil([&] { return replay.drained(); }, 3 * kSecond));
  const TenureId tenure = rig.TenureOf(0).id();
  for (int i = 0; i < rig.nodes(); ++i) rig.node(i).Restart();
  rig.world.RunFor(2 * kLeavePatience);
  return OutcomeOf(rig.tenures.at(tenure));
}

TEST(Roster, AReplayThatHasLeftIsRetiredThoughTheStitchersRestart) {
  EXPECT_EQ(EndingOfAReplayThatHasLeft(2), pb::RETIRED);
}

TEST(Roster, AReplayThatHasLeftIsNotRetiredWhileItKeepsNobodyWaiting) {
  EXPECT_EQ(EndingOfAReplayThatHasLeft(1), pb::NOT_ENDED);
}

TEST(Roster, AShiftedReplayThatHasLeftIsNotRetiredWhileItKeepsNobodyWaiting) {
  Rig rig({.nodes = 1, .hosts = 0});
  pb::OpenRequest open;
  open.set_version(kIngestVersion);
  open.set_shift(kSecond);
  open.add_streams()->set_stream(1);
  open.mutable_streams(0)->set_begin(sim::kEpoch + rig.world.now());
  rig.world.RunFor(3 * kSecond);
  ASSERT_EQ(rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, open).status(), pb::OpenReply::OK);
  rig.world.RunFor(kSecond);
  pb::AppendRequest leave;
  leave.set_version(kIngestVersion);
  leave.set_stream(1);
  leave.set_leaving(true);
  rig.Ask<pb::AppendReply>(rig.node(0), kAppendMethod, leave);
  rig.world.RunFor(2 * kLeavePatience);
  EXPECT_EQ(rig.tenures.at(1).stage(), pb::Tenure::LEAVING);
  EXPECT_EQ(OutcomeOf(rig.tenures.at(1)), pb::NOT_ENDED);
}

TEST(Roster, AReplayThatArrivesAgainKeepsAStreamOfWhichNothingIsDue) {
  for (const Nanos away : {kSecond, kLeavePatience - 100 * kMillisecond}) {
    Rig rig({.hosts = 2, .seconds = 60});
    rig.world.RunFor(3 * kSecond);
    const TenureId tenure = rig.TenureOf(0).id();
    rig.hosts[0].lag = sim::kForever;
    Shipper& replay = *rig.hosts[0].shipper;
    replay.Leave();
    ASSERT_TRUE(rig.world.RunUntil([&] { return replay.drained(); }, 3 * kSecond));
    rig.world.RunFor(away);
    replay.Arrive();
    rig.world.RunFor(2 * kLeavePatience);
    EXPECT_EQ(OutcomeOf(rig.tenures.at(tenure)), pb::NOT_ENDED) << away;
  }
}

TEST(Clones, ACopyOfADataFolderCannotStopItsOriginal) {
  Rig rig({});
  rig.world.RunFor(3 * kSecond);
  const uint64_t epoch = rig.state().epoch();
  sim::Machine& clone = rig.AddNode();
  for (int start = 0; start < 3; ++start) {
    clone.ReplaceDisk(rig.node(2).disk());
    clone.Restart();
    rig.world.RunFor(kSecond);
  }
  EXPECT_THAT(rig.stops, ElementsAre(Pair(clone.address(), HasSubstr("a copy of"))));
  EXPECT_EQ(rig.state().epoch(), epoch);

  rig.node(2).CutPower();
  clone.Restart();
  EXPECT_TRUE(rig.Finish());
  EXPECT_THAT(rig.state().members(), Contains(::testing::Property(&pb::Member::address, "node3")))
      << "with the original gone, it is a folder that has moved";
}

TEST(Status, DoesNotGoBackAfterARestart) {
  Rig rig({.hosts = 6, .seconds = 40});
  for (int round = 0; round < 6; ++round) {
    rig.world.RunFor(3 * kSecond);
    const int node = round % rig.nodes();
    const pb::ClusterStatus before = StatusOf(rig, node);
    rig.node(node).Restart();
    pb::ClusterStatus after;
    while (after.nodes().empty()) after = StatusOf(rig, node);
    EXPECT_GE(after.acknowledged(), before.acknowledged());
    EXPECT_GE(after.final_before(), before.final_before());
  }
}

TEST(Status, ShowsOnEveryNodeThatEtcdIsFull) {
  Rig rig({.seconds = 30});
  rig.world.RunFor(3 * kSecond);
  for (const bool full : {true, false}) {
    rig.world.faults.etcd_full = full;
    rig.world.RunFor(8 * kSecond);
    for (int node = 0; node < rig.nodes(); ++node) {
      const pb::ClusterStatus status = StatusOf(rig, node);
      EXPECT_TRUE(status.meta_store_reachable());
      EXPECT_EQ(status.meta_store_writable(), !full);
      EXPECT_EQ(status.final_backlog() > 5 * kSecond, full);
    }
  }
  EXPECT_TRUE(rig.Finish());
}

TEST(Roster, TakesThousandsOfStreamsAndItsKeysStayBounded) {
  Rig rig({.hosts = 1,
           .seconds = 60,
           .node = {.silence_limit = 2 * kSecond, .keep_given_up = 0, .kept_departures = 256}});
  pb::OpenRequest request;
  request.set_version(kIngestVersion);
  for (int i = 0; i < 5000; ++i) {
    request.add_streams()->set_stream(rig.world.Random());
    request.mutable_streams(i)->set_begin(sim::kEpoch + rig.world.now());
  }
  EXPECT_EQ(rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, request).status(), pb::OpenReply::OK);
  EXPECT_TRUE(rig.Finish());
  // The high marks, the hosts that stay in sight, and the latest changes.
  EXPECT_LE(rig.world.etcd.entries.size(), 256 + 1000 + 40);
}

TEST(Roster, AStreamWhoseMarkIsForgottenCannotCountTwice) {
  Rig rig({.hosts = 2, .seconds = 4, .node = {.kept_departures = 0}});
  rig.hosts[1].lag = sim::kForever;
  rig.world.RunFor(5 * kSecond);
  rig.hosts[1].lag = 0;
  ASSERT_TRUE(rig.Finish());
  rig.world.RunFor(2 * kSecond);
  ASSERT_GT(rig.state().forgotten_by(), 0);
  const uint64_t acknowledged = StatusOf(rig).acknowledged();

  const auto opened = rig.Ask<pb::OpenReply>(rig.node(0), kOpenMethod, rig.OpenRequestOf(0));
  rig.world.RunFor(kSecond);
  const auto reply =
      rig.Ask<pb::AppendReply>(*rig.world.Find(opened.streams(0).owner()), kAppendMethod,
                               rig.AppendRequestOf(0), {rig.hosts[0].batches[0]});
  EXPECT_EQ(reply.status(), pb::AppendReply::MALFORMED);
  EXPECT_THAT(reply.error(), HasSubstr("so old"));
  EXPECT_EQ(StatusOf(rig).acknowledged(), acknowledged);
}

}  // namespace
}  // namespace stitch
