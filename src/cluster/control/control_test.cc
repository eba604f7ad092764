#include "cluster/control/control.h"

#include <gmock/gmock.h>

#include "base/sim/world.h"

namespace stitch {
namespace {

class ControlTest : public testing::Test {
 protected:
  ControlTest() {
    options_.on_stop = [this](bool, const std::string& message) { stop_ = message; };
    machine_.Start([this](sim::Process& process) {
      return std::make_shared<Control>(process, process.disk(), process, options_);
    });
    Write();
  }

  Control& control() { return machine_.program<Control>(); }

  void Write() {
    control().Update([](Control::Edit&) { return true; }, [](bool) {});
    world_.RunFor(kSecond);
  }

  NodeOptions options_;
  std::string stop_;
  sim::World world_{1};
  sim::Machine& machine_ = world_.AddMachine("node");
};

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
  Write();
  EXPECT_THAT(stop_, testing::HasSubstr("gone back"));
  EXPECT_EQ(world_.etcd.revision, revision);
}

}  // namespace
}  // namespace stitch
