// The seal waits for a collector that has reached a stitcher and must spool, unless it is shut out.
#include <gmock/gmock.h>

#include "cluster/control/restores.h"
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"
#include "trace/ship/producer_test.h"

namespace stitch {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class TurnedAway : public testing::Test {
 protected:
  explicit TurnedAway(int nodes = 1) : rig_({.nodes = nodes, .hosts = 0, .node = Signing()}) {
    for (int i = 0; i < nodes; ++i) seeds_.push_back(rig_.node(i).address());
    rig_.world.on_call = [this](auto& from, auto&, auto, Message& request) {
      if (from == "host" && shown_)
        request.caller = std::make_shared<CallersCertificate>(CallersCertificate{shown_});
    };
    StartOther();
    Run(8 * kSecond);
  }

  NodeOptions Signing() {
    NodeOptions options;
    options.host_authority = [this] {
      return HostAuthority{.expiry = INT64_MAX,
                           .sign = [this](auto& own, auto&) { return (issued_ = own).host; }};
    };
    return options;
  }

  // A host with an empty spool, for whose sake the seal would move.
  void StartOther() {
    other_.Kill();
    other_.ReplaceDisk(sim::FakeDisk(rig_.world));
    Producer::Start(other_, {.cluster = seeds_}).next.host = "other";
  }

  // Returns its first window.
  Window Start(const std::string& name) { return Start(name, host_); }
  Window Start(const std::string& name, sim::Machine& machine) {
    const auto introduce = [](pb::OpenRequest& request) { request.mutable_origin(); };
    Producer::Start(machine, {.cluster = seeds_, .host = name, .introduce = introduce}).next.host =
        name;
    return Now();
  }

  // The gate refuses by throwing, which the simulated network passes on.
  void Run(Nanos duration) {
    for (const Nanos end = rig_.world.now() + duration; rig_.world.now() < end;) {
      try {
        rig_.world.RunFor(end - rig_.world.now());
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr("the certificate of host"));
      }
    }
  }

  void Order(std::string_view method, auto request, const std::string& host,
             pb::EnrolReply::Status status = pb::EnrolReply::OK) {
    request.set_host(host);
    rig_.world.blocked.emplace("host", "node0");  // No refusal may interrupt the call.
    Run(100 * kMillisecond);
    EXPECT_EQ(rig_.Ask<pb::EnrolReply>(rig_.node(0), method, request).status(), status);
    rig_.world.blocked.clear();
  }

  HostIdentity Enrol(const std::string& host) {
    pb::EnrolRequest request;
    request.set_public_key(std::to_string(++keys_));
    Order(kEnrolMethod, request, host);
    return issued_;
  }

  void Revoke(const std::string& host, bool new_key = false) {
    pb::RevokeRequest request;
    request.set_new_key(new_key);
    Order(kRevokeMethod, request, host);
  }

  // Bars "web", and returns what restores a copy of this moment.
  Task BarAndCopy() {
    Enrol("web");
    Revoke("web");
    return [this, etcd = rig_.world.etcd,
            disk = std::make_shared<sim::FakeDisk>(rig_.node(0).disk())] {
      Run(3 * kSecond);  // The seals of this time prove the restore.
      rig_.node(0).Kill();
      Run(kSecond);
      rig_.world.etcd = etcd;
      rig_.node(0).ReplaceDisk(*disk);
      rig_.node(0).Restart();
      Run(15 * kSecond);
    };
  }

  Window Now() const { return WindowOf(sim::kEpoch + rig_.world.now()); }
  const IngestNode& Node() { return *rig_.IngestOf(rig_.node(0)); }
  bool SealKeepsUp() { return Node().seal().sealed_before() > Now() - 5; }

  std::vector<std::string> Listed() {
    std::vector<std::string> hosts;
    for (const auto& refused : Node().state().refused()) hosts.push_back(refused.host());
    return hosts;
  }

  Window FirstWindowOf(const std::string& host) {
    const auto& roster = Node().state().roster();
    const auto tenure = std::ranges::find(roster, host, &pb::Tenure::host);
    return tenure == roster.end() ? INT64_MAX : tenure->first_window();
  }

  HostIdentity issued_;
  std::optional<HostIdentity> shown_;  // By the collector on `host_`.
  int keys_ = 0;
  std::vector<std::string> seeds_;
  Rig rig_;
  sim::Machine& host_ = rig_.world.AddMachine("host");
  sim::Machine& other_ = rig_.world.AddMachine("other");
};

class Renamed : public TurnedAway {
 protected:
  Renamed() {
    shown_ = Enrol("web");
    began_ = Start("www");
    Run(20 * kSecond);
    EXPECT_THAT(Listed(), IsEmpty());
  }

  Window began_ = 0;
};

TEST_F(Renamed, IsTakenWithItsOldCertificate) {
  EXPECT_LE(FirstWindowOf("www"), began_);
  EXPECT_TRUE(SealKeepsUp());
}

TEST_F(Renamed, IsShutOutByItsNewName) {
  Revoke("www");
  Run(15 * kSecond);
  EXPECT_EQ(FirstWindowOf("www"), INT64_MAX);
  EXPECT_TRUE(SealKeepsUp());
}

TEST_F(Renamed, StrandsNoSpoolIfItGetsItsOldNameAgain) {
  rig_.world.blocked.emplace("host", "node0");
  Run(5 * kSecond);
  host_.Kill();
  rig_.world.blocked.clear();
  Start("web");
  Run(15 * kSecond);
  EXPECT_TRUE(SealKeepsUp());
  EXPECT_TRUE(host_.program<Producer>().shipper.counts().spooled == 0);
  EXPECT_GT(Node().state().departed_events(), 23 * 10 * Producer::kEvents);
}

TEST_F(Renamed, LosesNothingIfItsOldNameIsRevokedFirst) {
  Revoke("web");
  Run(15 * kSecond);
  shown_ = Enrol("www");
  Run(15 * kSecond);
  ASSERT_NE(FirstWindowOf("www"), INT64_MAX);
  EXPECT_LE(FirstWindowOf("www"), began_);
}

TEST_F(Renamed, LeavesNoWaitIfItsOldNameIsFreedFirst) {
  Revoke("web", true);
  Run(15 * kSecond);
  shown_ = Enrol("www");
  Run(15 * kSecond);
  EXPECT_LE(FirstWindowOf("www"), began_);
  EXPECT_TRUE(SealKeepsUp());
}

TEST_F(TurnedAway, AFreedHostIsAwaitedFromItsFirstCall) {
  for (int turn = 0; turn < 10; ++turn) {
    const std::string name = fmt::format("web{}", turn);
    shown_ = Enrol(name);
    Revoke(name, true);
    Run(turn * 130 * kMillisecond);
    const Window began = Start(name);
    Run(4 * kSecond);
    shown_ = Enrol(name);
    Run(3 * kSecond);
    EXPECT_LE(FirstWindowOf(name), began) << turn;
    host_.program<Producer>().next.last = true;
    Run(8 * kSecond);
    host_.Kill();
    EXPECT_TRUE(SealKeepsUp()) << turn;
  }
}

TEST_F(TurnedAway, AKeyThatWasReplacedHoldsUpNothing) {
  shown_ = Enrol("web");
  Revoke("web", true);
  Enrol("web");
  Start("web");
  for (int second = 0; second < 10; ++second) {
    Run(kSecond);
    EXPECT_TRUE(SealKeepsUp()) << second;
  }
}

// The collector calls only a stitcher that is cut off, and so knows of no revocation.
class RevokedUnheard : public TurnedAway {
 protected:
  RevokedUnheard() : TurnedAway(3) {
    shown_ = Enrol("web");
    rig_.world.blocked = cut_;
    Run(15 * kSecond);
  }

  void RevokeAndCall(bool new_key) {
    pb::RevokeRequest request;
    request.set_host("web");
    request.set_new_key(new_key);
    ASSERT_EQ(rig_.Ask<pb::EnrolReply>(rig_.node(0), kRevokeMethod, request).status(),
              pb::EnrolReply::OK);
    rig_.world.blocked.insert({{"host", "node0"}, {"host", "node1"}});
    Start("web");
    Run(8 * kSecond);
  }

  void Heal() {
    rig_.world.blocked.clear();
    Run(25 * kSecond);
  }

  const decltype(sim::World::blocked) cut_ = {{"node2", "node0"},
                                              {"node2", "node1"},
                                              {"node0", "node2"},
                                              {"node1", "node2"},
                                              {"node2", sim::kEtcd}};
};

TEST_F(RevokedUnheard, GetsNoTenureFromAKeptOpen) {
  RevokeAndCall(false);
  host_.Kill();
  Run(10 * kSecond);
  Heal();
  EXPECT_EQ(FirstWindowOf("web"), INT64_MAX);
  EXPECT_TRUE(SealKeepsUp());
}

TEST_F(RevokedUnheard, GetsNoTenureWhileItCalls) {
  RevokeAndCall(false);
  Heal();
  EXPECT_EQ(FirstWindowOf("web"), INT64_MAX);
  EXPECT_TRUE(SealKeepsUp());
}

TEST_F(RevokedUnheard, IsAwaitedUntilItEnrolsIfItsNameIsFree) {
  RevokeAndCall(true);
  host_.Kill();
  Heal();
  EXPECT_EQ(FirstWindowOf("web"), INT64_MAX);
  EXPECT_THAT(Listed(), ElementsAre("web"));
  shown_ = Enrol("web");
  Start("web");
  Run(20 * kSecond);
  EXPECT_NE(FirstWindowOf("web"), INT64_MAX);
  EXPECT_THAT(Listed(), IsEmpty());
}

TEST_F(TurnedAway, AHostThatWasLetInAfterTheCopyIsAwaitedAfterARestore) {
  const Task restore = BarAndCopy();
  for (int keys = 0; keys < 2; ++keys) {
    Revoke("web", true);
    shown_ = Enrol("web");
  }
  restore();
  const Window began = Start("web");
  Run(20 * kSecond);
  EXPECT_THAT(Listed(), ElementsAre("web"));
  Revoke("web", true);
  shown_ = Enrol("web");
  Run(15 * kSecond);
  EXPECT_LE(FirstWindowOf("web"), began);
  EXPECT_TRUE(SealKeepsUp());
}

TEST_F(TurnedAway, AHostThatIsRevokedAgainAfterARestoreIsNotAwaited) {
  const Task restore = BarAndCopy();
  Revoke("web", true);
  shown_ = Enrol("web");
  restore();
  Start("web");
  Run(10 * kSecond);
  EXPECT_FALSE(SealKeepsUp());
  Revoke("web");
  Run(15 * kSecond);
  EXPECT_TRUE(SealKeepsUp());
}

TEST_F(TurnedAway, AStoppedHostIsRevokedByItsId) {
  shown_ = Enrol("web");
  Start("web");
  Run(3 * kSecond);
  const HostId id = host_.program<Producer>().shipper.id();
  host_.program<Producer>().next.last = true;
  Run(8 * kSecond);
  host_.Kill();
  ASSERT_EQ(FirstWindowOf("web"), INT64_MAX);
  Revoke(IdText(id));
  Start("web");
  Run(10 * kSecond);
  EXPECT_EQ(FirstWindowOf("web"), INT64_MAX);
  EXPECT_TRUE(SealKeepsUp());
}

TEST_F(TurnedAway, ARevocationThatBansNothingFails) {
  const Task restore = BarAndCopy();
  restore();
  ASSERT_FALSE(ListRestores(Node().state()).empty());
  Order(kRevokeMethod, pb::RevokeRequest(), "mistyped", pb::EnrolReply::REFUSED);
  pb::EnrolRequest request;
  request.set_public_key("one key");
  Order(kEnrolMethod, request, "old");
  request.set_former_host("old");
  Order(kEnrolMethod, request, "new");
  Order(kRevokeMethod, pb::RevokeRequest(), "old", pb::EnrolReply::REFUSED);
}

// Of three stitchers, the first has started anew without etcd, and has one host.
class Rebuilt : public TurnedAway {
 protected:
  Rebuilt() : TurnedAway(3) {}

  void Rebuild() {
    Start("web");
    Run(5 * kSecond);
    for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Kill();
    rig_.world.etcd = {};
    rig_.node(0).ReplaceDisk(sim::FakeDisk(rig_.world));
    NodeOptions alone = Signing();
    alone.lone = true;
    rig_.Start(rig_.node(0), alone);
    StartOther();
    began_ = Now();
    Run(30 * kSecond);
    EXPECT_LE(Node().seal().sealed_before(), began_);
  }

  // Each run of the collector ends before it would move.
  void ExpectRestartsToRenewNoWait() {
    Rebuild();
    for (int run = 0; run < 4; ++run) {
      host_.Kill();
      Start("web");
      Run(40 * kSecond);
      EXPECT_EQ(SealKeepsUp(), run > 0) << run;
    }
    EXPECT_EQ(FirstWindowOf("web"), INT64_MAX);
  }

  // A second collector of the old cluster starts so long after the first has begun to call.
  void ExpectToAwaitOneThatStartsAfter(Nanos delay) {
    sim::Machine& second = rig_.world.AddMachine("second");
    Start("db", second);
    Run(5 * kSecond);
    second.Kill();
    Rebuild();
    Run(delay - 30 * kSecond);
    EXPECT_EQ(FirstWindowOf("web") != INT64_MAX, delay > Allegiance::kPatience);
    const Window began = Start("db", second);
    Run(55 * kSecond);
    EXPECT_LE(Node().seal().sealed_before(), began);
    Run(25 * kSecond);
    EXPECT_LE(FirstWindowOf("db"), began);
    EXPECT_TRUE(SealKeepsUp());
  }

  Window began_ = 0;
};

TEST_F(Rebuilt, AwaitsACollectorThatHasYetToMove) {
  Rebuild();
  Run(50 * kSecond);
  EXPECT_LE(FirstWindowOf("web"), began_);
  EXPECT_TRUE(SealKeepsUp());
}

TEST_F(Rebuilt, AwaitsACollectorThatStartsBeforeTheFirstHasMoved) {
  ExpectToAwaitOneThatStartsAfter(50 * kSecond);
}

TEST_F(Rebuilt, AwaitsACollectorThatStartsAfterTheFirstHasMoved) {
  ExpectToAwaitOneThatStartsAfter(95 * kSecond);
}

TEST_F(Rebuilt, DoesNotAwaitARestartedCollectorForEver) { ExpectRestartsToRenewNoWait(); }

TEST_F(Rebuilt, DoesNotAwaitARestartedCollectorWithACertificateForEver) {
  shown_ = Enrol("web");
  ExpectRestartsToRenewNoWait();
}

TEST_F(Rebuilt, AwaitsACollectorWithACertificateOnlyWhileItCalls) {
  shown_ = Enrol("web");
  Rebuild();
  host_.Kill();
  Run(15 * kSecond);
  EXPECT_THAT(Listed(), IsEmpty());
  EXPECT_TRUE(SealKeepsUp());
}

}  // namespace
}  // namespace stitch
