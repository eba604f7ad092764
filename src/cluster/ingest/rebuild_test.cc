// Whatever etcd holds, a rebuild puts it back, unless it is listed here with the reason why not.
#include <gmock/gmock.h>
#include <google/protobuf/util/message_differencer.h>

#include "base/core/known_bug.h"
#include "cluster/control/seal_pages.h"
#include "cluster/ingest/rig_test.h"
#include "cluster/store/file_names.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

using Keys = std::map<std::string, std::string>;

// The state is compared by its fields instead. tests/test_manual.py checks that the table of keys
// in docs/formats/replication.md is complete, also with those that no ingest node writes.
constexpr std::array kKeysThatChange = {
    "stitch/control/change/",  // The first of a new store has the whole state.
    "stitch/control/tenure/",
    "stitch/control/address/",  // Only for the rebuild itself.
    kStampKey,
    kGenerationKey,
    kPlacePrefix,  // Its copy under kKeptPlacePrefix stands in.
};
// These only count up, and skip whatever a member that is away may have read.
constexpr std::array kFieldsThatRise = {"version", "epoch", "roster_revision", "departures",
                                        "rebuilt_from"};

class Rebuild : public testing::Test {
 protected:
  explicit Rebuild(uint64_t disk = NodeOptions().disk)
      : rig_({.hosts = 3, .seconds = 2, .node = Signing(disk)}) {}

  NodeOptions Signing(uint64_t disk) {
    NodeOptions options{.disk = disk};
    options.host_authority = [] {
      return HostAuthority{.expiry = INT64_MAX, .sign = [](auto& own, auto&) { return own.host; }};
    };
    return options;
  }

  pb::EnrolReply::Status Enrol(const std::string& host) {
    pb::EnrolRequest request;
    request.set_host(host);
    request.set_public_key("the key of " + host);
    return rig_.Ask<pb::EnrolReply>(rig_.node(0), kEnrolMethod, request).status();
  }

  pb::EnrolReply::Status Revoke(const std::string& host) {
    pb::RevokeRequest request;
    request.set_host(host);
    return rig_.Ask<pb::EnrolReply>(rig_.node(0), kRevokeMethod, request).status();
  }

  void Write(const std::string& key, const std::string& value) {
    std::optional<bool> applied;
    rig_.IngestOf(rig_.node(0))->Transact({.writes = {{key, value}}}, [&](const auto& outcome) {
      applied = outcome && outcome->applied;
    });
    ASSERT_TRUE(world_.RunUntil([&] { return applied.has_value(); }, 3 * kSecond));
    EXPECT_TRUE(*applied);
  }

  Keys LastingKeys() const {
    Keys keys;
    for (const auto& [key, entry] : world_.etcd.entries) {
      if (std::ranges::none_of(kKeysThatChange,
                               [&](auto one) { return entry.key.starts_with(one); }))
        keys[key] = entry.value;
    }
    return keys;
  }

  // Runs until the last write of a rebuild.
  void AwaitRebuild() {
    bool rebuilt = false;
    world_.on_applied = [&](const MetaStore::Transaction& applied) {
      rebuilt |= std::ranges::count(applied.writes, kGenerationKey, &Registry::Write::key) > 0;
    };
    EXPECT_TRUE(world_.RunUntil([&] { return rebuilt; }, 20 * kSecond));
    world_.on_applied = nullptr;
  }

  pb::ControlState StateInEtcd() {
    StateLog log;
    log.Catch(world_.etcd.Apply({.reads = {std::string(kControlPrefix)}}).entries,
              std::stoull(world_.etcd.entries.at(kStampKey).value), true);
    return log.state();
  }

  Rig rig_;
  sim::World& world_ = rig_.world;
};

TEST_F(Rebuild, PutsBackEveryKeyAndEveryFieldOfTheState) {
  const MetaTable early = world_.etcd;
  ASSERT_EQ(Enrol("web"), pb::EnrolReply::OK);
  ASSERT_EQ(Enrol("db"), pb::EnrolReply::OK);
  ASSERT_EQ(Revoke("db"), pb::EnrolReply::OK);
  Write(std::string(kPlacePrefix) + "a/b", "7 7");
  Write(std::string(kKeptPlacePrefix) + "a/b", "5 5");
  ASSERT_TRUE(rig_.Finish());
  for (const bool wiped : {false, true}) {
    for (const bool restarts : {false, true}) {
      world_.RunFor(5 * kSecond);
      const Keys keys = LastingKeys();
      for (const std::string prefix : Registry::kPrefixes)
        ASSERT_THAT(keys, testing::Contains(testing::Key(testing::StartsWith(prefix))));
      const pb::ControlState before = StateInEtcd();
      world_.etcd = wiped ? MetaTable() : early;
      for (int i = 0; restarts && i < rig_.nodes(); ++i) {
        rig_.node(i).CutPower();
        rig_.node(i).Restart();
      }
      AwaitRebuild();
      EXPECT_EQ(LastingKeys(), keys);
      google::protobuf::util::MessageDifferencer fields;
      for (const char* name : kFieldsThatRise)
        fields.IgnoreField(pb::ControlState::descriptor()->FindFieldByName(name));
      std::string differences;
      fields.ReportDifferencesToString(&differences);
      EXPECT_TRUE(fields.Compare(before, StateInEtcd())) << differences;
    }
  }
}

TEST_F(Rebuild, KeepsWhatAMemberMissedWhileItWasDown) {
  rig_.node(2).Kill();
  for (int i = 0; i < 50; ++i) ASSERT_EQ(Enrol(fmt::format("host{}", i)), pb::EnrolReply::OK);
  rig_.node(2).Restart();
  ASSERT_TRUE(rig_.Finish());
  // In the end only its copy is left.
  for (int i = 0; i < 2; ++i) {
    rig_.node(i).ReplaceDisk(sim::FakeDisk(world_));
    rig_.node(i).Restart();
    world_.RunFor(5 * kSecond);
  }
  const Keys keys = LastingKeys();
  world_.etcd = {};
  AwaitRebuild();
  EXPECT_EQ(LastingKeys(), keys);
}

TEST_F(Rebuild, LetsAResumedReplayKnowWhichOfItsStreamsHaveClosed) {
  ASSERT_TRUE(rig_.Finish());
  world_.etcd = {};
  world_.RunFor(5 * kSecond);
  pb::LookRequest request;
  request.add_streams(rig_.hosts[0].stream);
  const auto reply = rig_.Ask<pb::LookReply>(rig_.node(0), kLookMethod, request);
  ASSERT_EQ(reply.streams_size(), 1);
  EXPECT_EQ(reply.streams(0).state(), pb::LookReply::Stream::ENDED);
}

TEST_F(Rebuild, StillBansAKeyThatHasARandomId) {
  pb::Enrolment old;
  old.set_id(77);
  old.set_public_key("the key of web");
  old.set_expiry(INT64_MAX);
  Write(std::string(kEnrolmentPrefix) + "3/web", old.SerializeAsString());
  ASSERT_EQ(Revoke("web"), pb::EnrolReply::OK);
  world_.etcd = {};
  world_.RunFor(5 * kSecond);
  EXPECT_EQ(Enrol("web"), pb::EnrolReply::REFUSED);
}

// No other member hears of it by itself, and the one that was asked is lost with etcd.
TEST_F(Rebuild, HasEachRevocationThatWasConfirmed) {
  ASSERT_EQ(Enrol("web"), pb::EnrolReply::OK);
  ASSERT_TRUE(rig_.Finish());
  ASSERT_EQ(Revoke("web"), pb::EnrolReply::OK);
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).CutPower();
  world_.etcd = {};
  for (int i = 1; i < rig_.nodes(); ++i) rig_.node(i).Restart();
  AwaitRebuild();
  EXPECT_EQ(StateInEtcd().revoked_size(), 1);
}

// As after a full disk, or if it was down through the upgrade from 0.5.0.
TEST_F(Rebuild, IsAwaitedByAStitcherThatHasLostItsHistory) {
  rig_.node(0).Kill();
  rig_.node(0).disk().Remove(kHistoryFile);
  for (int i = 1; i < rig_.nodes(); ++i) rig_.node(i).Kill();
  world_.etcd = {};
  rig_.node(0).Restart();
  world_.RunFor(5 * kSecond);
  KnownBug(
      "it stops at each start until the others have rebuilt etcd, and is no part of their majority",
      [&] { EXPECT_THAT(rig_.stops, testing::IsEmpty()); });
}

TEST(Drained, AStitcherIsNotNeededForARebuild) {
  Rig rig({.nodes = 2, .hosts = 0});
  // The one that stays hears nothing after the write that removes the other.
  const pb::Member leaver = rig.state().members(0);
  sim::Machine& stayer = *rig.world.Find(rig.state().members(1).address());
  rig.world.on_applied = [&](const MetaStore::Transaction&) {
    StateLog log;
    log.Catch(rig.world.etcd.Apply({.reads = {std::string(kControlPrefix)}}).entries,
              std::stoull(rig.world.etcd.entries.at(kStampKey).value), true);
    if (log.state().members_size() == 1) stayer.CutPower();
  };
  pb::DrainRequest request;
  request.set_node(leaver.id());
  rig.world.RunFor(3 * kSecond);
  ASSERT_EQ(rig.Ask<pb::AdminReply>(stayer, kDrainMethod, request).status(),
            pb::AdminReply::STARTED);
  ASSERT_TRUE(
      rig.world.RunUntil([&] { return rig.stops.contains(leaver.address()); }, 20 * kSecond));
  rig.world.on_applied = nullptr;
  rig.world.etcd = {};
  stayer.Restart();
  rig.world.RunFor(20 * kSecond);
  KnownBug("it stops before the others have its leaving on their disks",
           [&] { EXPECT_NE(rig.IngestOf(stayer), nullptr); });
}

class SmallDisks : public Rebuild {
 protected:
  SmallDisks() : Rebuild(8 << 20) {}
};

TEST_F(SmallDisks, KeepTheLatestEnrolmentsAndThoseThatAreRevoked) {
  ASSERT_EQ(Enrol("banned"), pb::EnrolReply::OK);
  ASSERT_EQ(Revoke("banned"), pb::EnrolReply::OK);
  for (int i = 0; i < 400; ++i) ASSERT_EQ(Enrol(fmt::format("host{}", i)), pb::EnrolReply::OK);
  EXPECT_LE(world_.etcd.Apply({.reads = {kEnrolmentPrefix}}).entries.size(), 256);
  EXPECT_EQ(Enrol("banned"), pb::EnrolReply::REFUSED);
  EXPECT_EQ(Revoke("host0"), pb::EnrolReply::REFUSED);
  EXPECT_EQ(Revoke("host200"), pb::EnrolReply::OK);
}

}  // namespace
}  // namespace stitch
