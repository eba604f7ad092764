// The seal waits for collectors that are not on the roster yet, and no longer than it must.
#include "analysis/graph/host_window.h"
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

// Starts a collector whose certificate is of another era for as long as `outdated` is true.
void StartOutdated(Rig& rig, const bool& outdated,
                   HostIdentity own = {.host = "web", .enrolment = 7, .era = 5}) {
  rig.world.on_call = [&, own](auto& from, auto&, auto, Message& request) {
    if (from != "host" || !outdated) return;
    request.caller = std::make_shared<CallersCertificate>(CallersCertificate{own});
  };
  Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0"}}).next.host = "web";
}

// The gate refuses by throwing, which the simulated network passes on.
void RunThroughRefusals(Rig& rig, Nanos duration, const char* words = "`stitch enrol` again") {
  for (const Nanos end = rig.world.now() + duration; rig.world.now() < end;) {
    try {
      rig.world.RunFor(end - rig.world.now());
    } catch (const Error& error) {
      const std::string_view refusal = error.what();
      EXPECT_TRUE(refusal.find(words) != refusal.npos || refusal.find("starting") != refusal.npos);
    }
  }
}

TEST(Newcomers, ThatMustEnrolAgainAreAwaited) {
  // At these sizes the rig lets only the coordinator seal, as a real cluster does.
  for (const int nodes : {1, 7}) {
    bool outdated = true;
    Rig rig({.nodes = nodes, .hosts = 1, .seconds = 50});
    rig.world.RunFor(8 * kSecond);
    const Window began = Now(rig);
    StartOutdated(rig, outdated);
    RunThroughRefusals(rig, 20 * kSecond);
    EXPECT_EQ(rig.tenures.size(), 1);
    outdated = false;
    RunThroughRefusals(rig, 15 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << nodes;
    EXPECT_GT(rig.sealed_before(), Now(rig) - 5) << nodes;
  }
}

TEST(Newcomers, ThatMustEnrolAgainHoldTheSealOnlyUntilRevokedOrGivenUp) {
  for (const bool revoked : {true, false}) {
    const bool outdated = true;
    Rig::Options options{.nodes = 1, .hosts = 1, .seconds = 70};
    if (!revoked) options.node.silence_limit = 15 * kSecond;
    Rig rig(options);
    rig.world.RunFor(8 * kSecond);
    StartOutdated(rig, outdated);
    RunThroughRefusals(rig, 24 * kSecond);
    EXPECT_LT(rig.sealed_before(), Now(rig) - 44) << "a host that keeps calling is not silent";
    pb::RevokeRequest request;
    request.set_host("web");
    rig.world.blocked.emplace("host", "node0");  // No refusal may interrupt the call.
    RunThroughRefusals(rig, 100 * kMillisecond);
    if (revoked) {
      rig.Ask<pb::EnrolReply>(rig.node(0), kRevokeMethod, request);
      rig.world.blocked.clear();
    }
    RunThroughRefusals(rig, (revoked ? 10 : 25) * kSecond, "been revoked");
    EXPECT_GT(rig.sealed_before(), Now(rig) - 5) << revoked;
    EXPECT_EQ(rig.tenures.size(), 1);
  }
}

TEST(Newcomers, ThatMustEnrolAgainAreAwaitedForAsLongAsThereIsRoom) {
  const bool outdated = true;
  Rig rig({.nodes = 1, .hosts = 0});
  Producer::Start(rig.world.AddMachine("other"), {.cluster = {"node0"}}).next.host = "other";
  rig.world.RunFor(8 * kSecond);
  const Window began = Now(rig);
  StartOutdated(rig, outdated);
  RunThroughRefusals(rig, 700 * kSecond);
  EXPECT_LE(rig.sealed_before(), began);
  rig.node(0).disk().faults.capacity = rig.node(0).disk().UsedBytes() + (64 << 10);
  RunThroughRefusals(rig, 55 * kSecond);
  EXPECT_LE(rig.sealed_before(), began) << "the shortage may pass";
  RunThroughRefusals(rig, 30 * kSecond);
  EXPECT_GT(rig.sealed_before(), began + 600);
}

TEST(Newcomers, ThatMustEnrolAgainAreAwaitedWhileTheyRestart) {
  bool outdated = true;
  Rig rig({.nodes = 1, .hosts = 1, .seconds = 70});
  rig.world.RunFor(8 * kSecond);
  const Window began = Now(rig);
  StartOutdated(rig, outdated);
  RunThroughRefusals(rig, 5 * kSecond);
  rig.world.blocked.emplace("host", "node0");
  RunThroughRefusals(rig, 25 * kSecond);
  outdated = false;
  rig.world.blocked.clear();
  RunThroughRefusals(rig, 20 * kSecond);
  EXPECT_LE(rig.tenures.at(2).first_window(), began);
  EXPECT_GT(rig.sealed_before(), Now(rig) - 5);
}

std::vector<std::string> Blamed(Rig& rig) {
  std::vector<std::string> hosts;
  const auto status = rig.Ask<pb::ClusterStatus>(rig.node(0), kStatusMethod, pb::StatusRequest());
  for (const auto& host : status.hosts()) {
    if (host.holds_up()) hosts.push_back(host.host() + " " + host.state());
  }
  return hosts;
}

TEST(Newcomers, ThatWereRefusedAreNamedAndPassedOnceTheyStopCalling) {
  const bool outdated = true;
  Rig rig({.nodes = 1, .hosts = 0});
  Producer::Start(rig.world.AddMachine("other"), {.cluster = {"node0"}}).next.host = "other";
  rig.world.RunFor(8 * kSecond);
  const Window began = Now(rig);
  StartOutdated(rig, outdated);
  RunThroughRefusals(rig, 5 * kSecond);
  rig.world.blocked.emplace("host", "node0");
  RunThroughRefusals(rig, 80 * kSecond);
  EXPECT_LE(rig.sealed_before(), began);
  EXPECT_EQ(Blamed(rig), std::vector<std::string>{"web refused"});
  RunThroughRefusals(rig, 55 * kSecond);
  EXPECT_GT(rig.sealed_before(), Now(rig) - 5) << "though it has stopped calling";
  pb::RetireRequest request;
  request.add_hosts("web");
  for (const auto status : {pb::AdminReply::STARTED, pb::AdminReply::ABSENT})
    EXPECT_EQ(rig.Ask<pb::AdminReply>(rig.node(0), kRetireMethod, request).status(), status);
  rig.node(0).Restart();
  rig.world.blocked.clear();
  RunThroughRefusals(rig, 15 * kSecond);
  EXPECT_GT(rig.sealed_before(), Now(rig) - 5) << "though it calls again";
}

TEST(Newcomers, OfAnotherVersionAreAwaitedUntilTheyAreUpgraded) {
  Rig rig({.nodes = 1, .hosts = 1, .seconds = 60});
  rig.world.RunFor(8 * kSecond);
  const Window began = Now(rig);
  pb::OpenRequest open;
  open.set_version(kIngestVersion);
  open.add_streams()->set_host("web");
  sim::Machine& host = rig.world.AddMachine("host");
  rig.node(0).process().Tell("node0", Network::Lane::kControl, kOpenMethod, Pack(open), kSecond);
  rig.world.RunFor(20 * kSecond);
  EXPECT_LE(rig.sealed_before(), began);
  EXPECT_EQ(Blamed(rig), std::vector<std::string>{"web refused"});
  Producer::Start(host, {.cluster = {"node0"}}).next.host = "web";
  rig.world.RunFor(10 * kSecond);
  EXPECT_GT(rig.sealed_before(), Now(rig) - 5);
  EXPECT_TRUE(rig.state().refused().empty());
}

TEST(Status, BlamesNoStoppedHostForItsStitchers) {
  Rig rig({.nodes = 5, .hosts = 0});
  Producer& web = Producer::Start(rig.world.AddMachine("web"), {.cluster = {"node0"}});
  web.next.host = "web";
  rig.world.RunFor(8 * kSecond);
  sim::Machine& dead = rig.world.AddMachine("db");
  Producer::Start(dead, {.cluster = {"node0"}}).next.host = "db";
  rig.world.RunFor(2 * kSecond);
  dead.Kill();
  rig.world.RunFor(2 * kSecond);
  web.next.last = true;
  rig.world.RunFor(2 * kSecond);
  const pb::Tenure closed = rig.state().roster(0);
  ASSERT_EQ(closed.ending(), pb::CLOSED);
  const std::set holders{AddressOf(rig.state(), closed.owner()),
                         AddressOf(rig.state(), closed.follower())};
  int asked = 0;
  for (int i = 0; i < rig.nodes(); ++i)
    holders.contains(fmt::format("node{}", i)) ? rig.node(i).Kill() : rig.node(asked = i).Restart();
  rig.world.RunFor(20 * kSecond);
  const auto status =
      rig.Ask<pb::ClusterStatus>(rig.node(asked), kStatusMethod, pb::StatusRequest());
  ASSERT_EQ(status.hosts(0).host(), "web");
  EXPECT_FALSE(status.hosts(0).holds_up());
}

TEST(Newcomers, ThatWereRevokedAreAwaitedAgainOnceTheirNameIsFree) {
  const bool outdated = true;
  Rig rig({.nodes = 1, .hosts = 1, .seconds = 70});
  rig.world.RunFor(8 * kSecond);
  StartOutdated(rig, outdated);
  for (const bool free_name : {false, true}) {
    RunThroughRefusals(rig, 8 * kSecond, "been revoked");
    pb::RevokeRequest request;
    request.set_host("web");
    request.set_new_key(free_name);
    rig.world.blocked.emplace("host", "node0");
    RunThroughRefusals(rig, 100 * kMillisecond, "been revoked");
    rig.Ask<pb::EnrolReply>(rig.node(0), kRevokeMethod, request);
    rig.world.blocked.clear();
  }
  RunThroughRefusals(rig, 20 * kSecond, "been revoked");
  EXPECT_LT(rig.sealed_before(), Now(rig) - 20);
}

TEST(Newcomers, WhoseCertificateIsKnownToBeRevokedAreAwaitedOnceTheirNameIsFree) {
  HostIdentity own;
  Rig::Options options{.nodes = 1, .hosts = 1, .seconds = 70};
  options.node.host_authority = [&] {
    return HostAuthority{.expiry = INT64_MAX,
                         .sign = [&](auto& given, auto&) { return (own = given).host; }};
  };
  Rig rig(options);
  rig.world.RunFor(8 * kSecond);
  pb::EnrolRequest enrol;
  enrol.set_host("web");
  enrol.set_public_key("key");
  rig.Ask<pb::EnrolReply>(rig.node(0), kEnrolMethod, enrol);
  pb::RevokeRequest revoke;
  revoke.set_host("web");
  rig.Ask<pb::EnrolReply>(rig.node(0), kRevokeMethod, revoke);
  const bool outdated = true;
  StartOutdated(rig, outdated, own);
  RunThroughRefusals(rig, 15 * kSecond, "been revoked");
  EXPECT_GT(rig.sealed_before(), Now(rig) - 5);
  rig.world.blocked.emplace("host", "node0");
  RunThroughRefusals(rig, 100 * kMillisecond, "been revoked");
  revoke.set_new_key(true);
  rig.Ask<pb::EnrolReply>(rig.node(0), kRevokeMethod, revoke);
  rig.world.blocked.clear();
  RunThroughRefusals(rig, 20 * kSecond, "been revoked");
  EXPECT_LT(rig.sealed_before(), Now(rig) - 20);
}

TEST(Newcomers, ThatAreRefusedAreAwaitedThoughAnotherSendsUnderTheirName) {
  const bool outdated = true;
  Rig rig({.nodes = 1, .hosts = 0});
  StartOutdated(rig, outdated);
  RunThroughRefusals(rig, 8 * kSecond);
  Producer::Start(rig.world.AddMachine("new"), {.cluster = {"node0"}}).next.host = "web";
  RunThroughRefusals(rig, 20 * kSecond);
  EXPECT_LT(rig.sealed_before(), Now(rig) - 20);
}

TEST(Newcomers, ThatAreEnrolledAndComeWithTheSharedCertificateAreTracedUnderANameApart) {
  Rig::Options options{.nodes = 1, .hosts = 1, .seconds = 40};
  options.node.host_authority = [] {
    return HostAuthority{.expiry = INT64_MAX, .sign = [](auto& own, auto&) { return own.host; }};
  };
  Rig rig(options);
  rig.world.RunFor(8 * kSecond);
  pb::EnrolRequest enrol;
  enrol.set_host("web");
  enrol.set_public_key("key");
  rig.Ask<pb::EnrolReply>(rig.node(0), kEnrolMethod, enrol);
  const Window began = Now(rig);
  rig.world.on_call = [](auto& from, auto&, auto, Message& request) {
    if (from == "host")
      request.caller = std::make_shared<CallersCertificate>(CallersCertificate{.shared = true});
  };
  Producer& producer = Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0"}});
  producer.next.host = "web";
  rig.world.RunFor(20 * kSecond);
  EXPECT_LE(rig.tenures.at(2).first_window(), began);
  EXPECT_EQ(rig.tenures.at(2).host(), "web~" + IdText(producer.shipper.id()).substr(0, 8));
  EXPECT_GT(rig.sealed_before(), Now(rig) - 5);
}

TEST(Newcomers, ThatRestartToEnrolAreAwaitedThoughTheStitchersRestartToo) {
  bool outdated = true;
  Rig rig({.nodes = 1, .hosts = 1, .seconds = 70});
  rig.world.RunFor(8 * kSecond);
  const Window began = Now(rig);
  StartOutdated(rig, outdated);
  RunThroughRefusals(rig, 5 * kSecond);
  rig.world.blocked.emplace("host", "node0");
  RunThroughRefusals(rig, kSecond);
  rig.node(0).Restart();
  RunThroughRefusals(rig, 25 * kSecond);
  outdated = false;
  rig.world.blocked.clear();
  RunThroughRefusals(rig, 10 * kSecond);
  EXPECT_LE(rig.tenures.at(2).first_window(), began);
}

TEST(Newcomers, ThatAreCutOffAloneLoseNothing) {
  Rig rig({.nodes = 1, .hosts = 1, .seconds = 40});
  rig.world.RunFor(8 * kSecond);
  const Window began = Now(rig);
  rig.world.blocked.emplace("host", "node0");
  Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0"}});
  rig.world.RunFor(15 * kSecond);
  rig.world.blocked.clear();
  rig.world.RunFor(10 * kSecond);
  EXPECT_GT(rig.tenures.at(2).first_window(), began + 20);
  EXPECT_LE(SlicedFrom(rig.tenures.at(2)), began);
  EXPECT_LE(rig.sealed.at(2).begin()->first, began);
  for (const auto& [window, records] : rig.sealed.at(2))
    EXPECT_EQ(HostWindow::Decode(records.view()).ledger.unmatched[size_t(Unmatched::kLate)].count,
              0);
}

TEST(Newcomers, ThatStartJustAsTheLastStreamEndsLoseNothing) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Rig rig({.seed = seed, .hosts = 0});
    Producer& last = Producer::Start(rig.world.AddMachine("last"), {.cluster = {"node0"}});
    rig.world.RunFor(8 * kSecond + seed * 50 * kMillisecond);
    last.next.last = true;
    rig.world.RunFor(300 * kMillisecond);
    const Window began = Now(rig);
    Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0"}});
    rig.world.RunFor(3 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << seed;
  }
}

TEST(Newcomers, LoseNothingToAReplayThatIsAheadOfTheClock) {
  Rig rig({.hosts = 1});
  rig.hosts[0].lag = -5 * kSecond;
  rig.world.RunFor(8 * kSecond);
  const Window began = Now(rig);
  Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0"}});
  rig.world.RunFor(3 * kSecond);
  EXPECT_LE(rig.tenures.at(2).first_window(), began);
}

// A reply that lies unread makes the cluster's time seem earlier than it is.
TEST(Newcomers, ThatStallWhileTheyAskForTheTimeDateNothingEarly) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    Rig rig({.seed = seed, .nodes = 7, .hosts = 1});
    rig.world.RunFor(8 * kSecond + seed * 100 * kMillisecond);
    sim::Machine& host = rig.world.AddMachine("host");
    int stalls = 1;
    rig.world.on_call = [&](auto& from, auto&, std::string_view method, auto&) {
      if (from == "host" && method == kClockMethod && stalls-- > 0) host.Pause(900 * kMillisecond);
    };
    Nanos begin = 0;
    const Nanos began = sim::kEpoch + rig.world.now();
    const auto note = [&](pb::OpenRequest& request) {
      if (!request.streams().empty()) begin = request.streams(0).begin();
    };
    Producer& producer = Producer::Start(host, {.cluster = {"node0"}, .introduce = note});
    producer.next.begin = producer.next.progress;
    producer.shipper.Enroll({producer.next});
    rig.world.RunFor(4 * kSecond);
    rig.world.on_call = nullptr;
    EXPECT_NEAR(begin - began, 0, 10 * kMillisecond) << seed;
    EXPECT_LE(rig.tenures.at(2).first_window(), WindowOf(begin)) << seed;
  }
}

TEST(Newcomers, AreAwaitedByTheMemberThatSealsForAStarvedOne) {
  Rig rig({.nodes = 7, .hosts = 14, .seconds = 30});
  sim::Machine& starved = *rig.world.Find(rig.state().members(0).address());
  starved.cores = 1;
  starved.cpu_sharers = 600;
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.state().members(0).starved(); }, 15 * kSecond));
  rig.world.RunFor(6 * kSecond);
  const Window began = Now(rig);
  rig.Ask<pb::OpenReply>(*rig.world.Find(rig.state().members(3).address()), kExpectMethod,
                         pb::ExpectRequest());
  rig.world.RunFor(3 * kSecond);
  EXPECT_LE(rig.sealed_before(), began);
}

}  // namespace
}  // namespace stitch
