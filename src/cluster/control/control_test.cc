#include "cluster/control/control.h"

#include <gmock/gmock.h>

#include "base/sim/world.h"
#include "cluster/control/identity.h"
#include "cluster/control/keeper.h"
#include "cluster/control/rebuilder.h"
#include "cluster/control/seal_pages.h"

namespace stitch {
namespace {

struct Node {
  Node(sim::Process& process, const NodeOptions& options)
      : control(process, process.disk(), process, options),
        keeper(process, process, control),
        rebuilder(process, process, control) {
    pb::Identity identity;
    identity.set_format(kFolderFormat);
    identity.set_node(1);
    control.Start(LoadIdentity(process.disk()).value_or(identity),
                  HistoryFile::Load(process.disk()));
  }

  Control control;
  SealKeeper keeper;
  Rebuilder rebuilder;
};

// The only member of a cluster.
class ControlTest : public testing::Test {
 protected:
  ControlTest() {
    options_.address = "node";
    options_.on_stop = [this](bool, const std::string& message) { stop_ = message; };
    machine_.Start([this](sim::Process& p) { return std::make_shared<Node>(p, options_); });
    Write();
  }

  Control& control() { return machine_.program<Node>().control; }

  void Write() {
    const auto name = [this](Control::Edit& edit) {
      edit.state.set_cluster(cluster_);
      edit.state.set_departed_events(1);  // A cluster with no data gives way to any other.
      if (edit.state.members().empty()) edit.state.add_members()->set_id(1);
      return true;
    };
    control().Update(name, [](bool) {});
    world_.RunFor(kSecond);
  }

  // Returns as soon as the node shows the seal.
  void Seal(const std::vector<std::string>& parts = {}) {
    pb::Seal seal;
    SetPayload(seal, parts);
    seal.set_number(control().seal().number() + 1);
    seal.set_sealed_before(control().seal().sealed_before() + 1);
    control().MoveSeal(seal, control().state().epoch(), 0, [](bool) {});
    ASSERT_TRUE(
        world_.RunUntil([&] { return control().seal().number() == seal.number(); }, kSecond));
  }

  NodeOptions options_;
  uint64_t cluster_ = 1;
  std::string stop_;
  sim::World world_{1};
  sim::Machine& machine_ = world_.AddMachine("node");
};

TEST_F(ControlTest, ASealWritesOnlyItsNewPagesAndIsReadWhole) {
  std::vector<std::string> parts = {"rest"};
  size_t most = 0;
  world_.on_transaction = [&](const MetaStore::Transaction& transaction) {
    most = std::max(most, transaction.writes.size());
  };
  for (int i = 0; i < 120; ++i) {
    parts.insert(parts.end() - 1, std::to_string(i));
    Seal(parts);
  }
  EXPECT_EQ(most, 2);
  const std::string payload = control().seal().payload();
  EXPECT_THAT(payload, testing::MatchesRegex("012345.*118119rest"));
  machine_.Restart();
  world_.RunFor(kSecond);
  EXPECT_EQ(control().seal().payload(), payload);

  sim::Machine& cut_off = world_.AddMachine("peer");
  cut_off.Start([&](sim::Process& process) { return std::make_shared<Node>(process, options_); });
  Control& peer = cut_off.program<Node>().control;
  world_.RunFor(kSecond);
  world_.blocked.emplace("peer", sim::kEtcd);
  Seal({"0", "new", "rest"});
  Write();
  peer.Learn(control().Recall(peer.state().version()));
  EXPECT_EQ(peer.latest_seal().payload(), "0newrest");

  Seal({"0", "new", "rest"});
  EXPECT_LE(most, 100);
  EXPECT_EQ(std::ranges::count_if(
                world_.etcd.entries,
                [](const auto& entry) { return entry.first.starts_with(kSealPagePrefix); }),
            2);
}

TEST_F(ControlTest, ASealOfAnySizeIsStoredInWritesThatEtcdTakes) {
  world_.on_transaction = [&](const MetaStore::Transaction& transaction) {
    size_t bytes = 0;
    for (const auto& write : transaction.writes) bytes += write.value.value_or("").size();
    EXPECT_LT(bytes, 1536 << 10);
    EXPECT_LE(transaction.writes.size(), 100);
  };
  std::vector<std::string> parts(300);
  std::string payload;
  for (size_t i = 0; i < parts.size(); ++i) {
    const size_t size = i % 100 == 99 ? 2 << 20 : 100;
    while (parts[i].size() < size) parts[i] += fmt::format("{}:{} ", i, parts[i].size());
    payload += parts[i];
  }
  Seal(parts);
  machine_.Restart();
  world_.RunFor(kSecond);
  EXPECT_TRUE(control().seal().payload() == payload);
}

TEST_F(ControlTest, AStaleReadIsNoStoreThatHasGoneBack) {
  const MetaTable old = world_.etcd;
  Write();
  const MetaTable current = world_.etcd;
  world_.on_transaction = [&](const MetaStore::Transaction& transaction) {
    world_.etcd = transaction.writes.empty() ? old : current;
  };
  bool synced = false;
  control().Sync([&](bool ok) { synced = ok; });
  world_.RunFor(kSecond);
  EXPECT_TRUE(synced);
  EXPECT_EQ(stop_, "");
  EXPECT_EQ(world_.etcd.revision, current.revision);
}

TEST_F(ControlTest, NoWriteTakesThePlaceOfALostOneThatOnlyAPeerSaw) {
  const int64_t revision = world_.etcd.revision;
  control().NoteRevision(revision + 1);
  bool applied = true;
  control().Update([](Control::Edit&) { return true; }, [&](bool ok) { applied = ok; });
  ASSERT_TRUE(world_.RunUntil([&] { return !applied; }, kSecond));
  EXPECT_NE(control().ruins(), nullptr);
  EXPECT_EQ(world_.etcd.revision, revision);
}

TEST_F(ControlTest, ASealThatWasShownIsPutBackAfterAPowerCutAndALossOfTheStore) {
  for (const bool wiped : {false, true}) {
    const MetaTable old = wiped ? MetaTable() : world_.etcd;
    const std::string page = wiped ? "second" : "first";
    Seal({page, "rest"});
    const uint64_t number = control().seal().number();
    machine_.CutPower();
    world_.etcd = old;
    machine_.Restart();
    world_.RunFor(3 * kSecond);
    EXPECT_TRUE(control().reachable());
    EXPECT_EQ(control().shown().number(), number);
    EXPECT_EQ(control().seal().payload(), page + "rest");
  }
  EXPECT_EQ(stop_, "");
}

TEST_F(ControlTest, AStateOfThousandsOfTenuresIsPutBackInWritesThatEtcdTakes) {
  const auto fill = [](Control::Edit& edit) {
    for (int id = 1; id <= 3000; ++id) {
      pb::Tenure& tenure = *edit.state.add_roster();
      tenure.set_id(id);
      tenure.set_host(std::string(600, 'h'));
    }
    return true;
  };
  control().Update(fill, [](bool) {});
  world_.RunFor(kSecond);
  world_.etcd = {};
  world_.on_transaction = [](const MetaStore::Transaction& transaction) {
    size_t bytes = 0;
    for (const auto& write : transaction.writes) bytes += write.value.value_or("").size();
    EXPECT_LE(transaction.writes.size(), 100);
    EXPECT_LE(bytes, 1 << 20);
  };
  world_.RunFor(4 * kSecond);
  machine_.ReplaceDisk(sim::FakeDisk(world_));
  machine_.Restart();
  world_.RunFor(kSecond);
  EXPECT_EQ(control().state().roster_size(), 3000);
}

TEST_F(ControlTest, TheHistoryStaysSmallHoweverManySealsThereAre) {
  for (int i = 0; i < 300; ++i) Seal({std::string(2000, 'x') + std::to_string(i)});
  EXPECT_LT(machine_.disk().UsedBytes(), 100 << 10);
}

TEST_F(ControlTest, AMomentAtAnotherClustersStoreLeavesNoTrace) {
  const MetaTable own = world_.etcd;
  const sim::FakeDisk disk = machine_.disk();
  cluster_ = 2;
  world_.etcd = {};
  machine_.ReplaceDisk(sim::FakeDisk(world_));
  machine_.Restart();
  for (int i = 0; i < 5; ++i) Write();
  machine_.ReplaceDisk(disk);
  machine_.Restart();
  world_.RunFor(3 * kSecond);
  EXPECT_THAT(std::exchange(stop_, ""), testing::HasSubstr("another cluster"));
  world_.etcd = own;
  machine_.Restart();
  world_.RunFor(3 * kSecond);
  EXPECT_EQ(stop_, "");
}

TEST_F(ControlTest, NoSealIsShownThatOnlyAHungDiskIsToHave) {
  Seal();
  machine_.disk_time = 1000 * kSecond;
  pb::Seal next;
  next.set_number(2);
  next.set_read_before(9);
  control().MoveSeal(next, 0, 0, [](bool moved) { EXPECT_FALSE(moved); });
  world_.RunFor(5 * kSecond);
  EXPECT_EQ(control().seal().number(), 1);
  EXPECT_EQ(control().seal().read_before(), 9) << "or a new stream could begin in what it has read";
}

TEST_F(ControlTest, AnotherClustersStoreIsNeverRebuiltThoughItIsBehind) {
  const MetaTable strangers = world_.etcd;
  cluster_ = 2;
  world_.etcd = {};
  machine_.ReplaceDisk(sim::FakeDisk(world_));
  machine_.Restart();
  for (int i = 0; i < 3; ++i) Write();
  world_.etcd = strangers;
  world_.RunFor(3 * kSecond);
  EXPECT_THAT(stop_, testing::HasSubstr("another cluster"));
  EXPECT_EQ(world_.etcd.revision, strangers.revision);
}

}  // namespace
}  // namespace stitch
