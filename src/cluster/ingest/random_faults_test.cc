// Seeded runs under faults drawn at random. STITCH_SEEDS=FIRST:COUNT runs others.
#include <cstdio>
#include <cstdlib>

#include "cluster/ingest/rig_test.h"

namespace stitch {
namespace {

class Storm {
 public:
  explicit Storm(uint64_t seed) : rig_(OptionsOf(seed)) {}

  ::testing::AssertionResult Run() {
    if (world_.Chance(0.5))
      world_.faults = {.most_delay = 20 * kMillisecond,
                       .lose_request = 0.01,
                       .lose_reply = 0.01,
                       .straggle = 0.01};
    if (world_.Chance(0.3)) rig_.hosts[0].lag = world_.Between(0, 20 * kSecond);
    while (world_.now() < 25 * kSecond) {
      world_.RunFor(world_.Between(0, 3 * kSecond));
      Strike(rig_.node(world_.Random() % rig_.nodes()));
    }
    Heal();
    world_.faults = {};
    for (int round = 0; round < 20; ++round) {
      world_.RunFor(kSecond);
      Heal();
    }
    return rig_.Finish() << "\n" << history_;
  }

 private:
  static Rig::Options OptionsOf(uint64_t seed) {
    Rig::Options options{.seed = seed, .nodes = 1 + static_cast<int>(seed % 5), .seconds = 25};
    if (Mix(seed) % 3 == 0) {
      options.node.memory = 200 << 10;
      options.node.disk = 1 << 20;
    }
    options.node.raw_retention = Mix(seed, 1) % 2 * 5 * kSecond;
    return options;
  }

  void Note(const sim::Machine& node, std::string_view what) {
    history_ += fmt::format("{:.3f} {} {}\n", 1e-9 * world_.now(), node.address(), what);
  }

  void Heal() {
    world_.blocked.clear();
    world_.faults.etcd_away = false;
    for (int i = 0; i < rig_.nodes(); ++i) {
      sim::Machine& node = rig_.node(i);
      node.disk().faults = {};
      node.disk_time = 4 * kMillisecond;
      if (node.up()) continue;
      // A drained folder cannot join again.
      if (const auto stop = rig_.stops.extract(node.address());
          stop && stop.mapped().find("drained") != std::string::npos) {
        node.ReplaceDisk(sim::FakeDisk(world_));
      }
      node.Restart();
    }
  }

  // The promise covers the loss of one copy, so the last such fault must have been repaired.
  void HarmDisk(sim::Machine& node) {
    if (rig_.nodes() == 1) return;
    const auto repaired = [&] {
      Heal();  // Again and again, since a power cut may still be due.
      return rig_.Whole();
    };
    ASSERT_TRUE(world_.RunUntil(repaired, 20 * kSecond)) << "no repair after\n" << history_;
    if (const int kind = world_.Random() % 3; kind == 0 || !backups_.contains(&node)) {
      Note(node, "is wiped");
      node.ReplaceDisk(sim::FakeDisk(world_));
    } else if (kind == 1) {
      Note(node, "is rolled back");
      node.ReplaceDisk(backups_.at(&node));
    } else {
      Note(node, "has bits flipped");
      node.Kill();
      for (int i = 0; i < 10; ++i) node.disk().FlipBit();
    }
    node.disk().faults = {};
    node.Restart();
  }

  void Block(const sim::Machine& node) {
    Note(node, "loses links");
    const bool both_ways = world_.Chance(0.5);
    for (int i = 0; i <= rig_.nodes(); ++i) {
      const std::string other = i < rig_.nodes() ? rig_.node(i).address() : sim::kEtcd;
      if (other == node.address() || world_.Chance(0.3)) continue;
      const bool outward = world_.Chance(0.5);
      if (both_ways || outward) world_.blocked.insert({node.address(), other});
      if (both_ways || !outward) world_.blocked.insert({other, node.address()});
    }
  }

  void Strike(sim::Machine& node) {
    switch (world_.Random() % 18) {
      case 0:
        Note(node, "is killed");
        return node.Kill();
      case 1:
        Note(node, "loses power at a write");
        return node.CutPowerAtWrite(world_.Between(1, 30));
      case 2:
        Note(node, "restarts");
        return node.Restart();
      case 3:
        Note(node, "pauses");
        return node.Pause(world_.Between(0, 5 * kSecond));
      case 4:
        return Block(node);
      case 5:
        Note(node, "and all others lose power");
        for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).CutPower();
        return;
      case 6:
        Note(node, "and all others lose etcd");
        world_.faults.etcd_away = true;
        return;
      case 7:
        if (rig_.nodes() == 1) return;
        Note(node, "has a full disk");
        node.disk().faults.capacity = node.disk().UsedBytes() + world_.Between(0, 10'000);
        return;
      case 8:
      case 9:
        return HarmDisk(node);
      case 10: {
        pb::RetireRequest request;
        request.add_hosts(rig_.hosts[world_.Random() % rig_.hosts.size()].name);
        Note(node, "retires " + request.hosts(0));
        rig_.Ask<pb::AdminReply>(node, "peer.retire", request);
        return;
      }
      case 13:
        Note(node, "has disk errors");
        node.disk().faults.error = 0.05;
        return;
      case 14:
        Note(node, "has a slow disk");
        node.disk_time = world_.Between(0, 3 * kSecond);
        return;
      case 11:
        return Note(rig_.AddNode(), "is added");
      case 12: {
        // With fewer the cluster would keep one copy, which the faults here could destroy.
        if (rig_.nodes() < 4 || std::exchange(drained_, true)) return;
        pb::DrainRequest request;
        request.set_address(node.address());
        Note(node, "drains");
        rig_.Ask<pb::AdminReply>(node, "peer.drain", request);
        return;
      }
      default:
        Note(node, "is backed up, and all heals");
        backups_.erase(&node);
        backups_.emplace(&node, node.disk());
        return Heal();
    }
  }

  Rig rig_;
  sim::World& world_ = rig_.world;
  std::map<const sim::Machine*, sim::FakeDisk> backups_;
  bool drained_ = false;
  std::string history_;
};

TEST(RandomFaults, LoseNothingAndChangeNoRecord) {
  for (const uint64_t seed : Seeds(60)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_TRUE(Storm(seed).Run());
  }
}

}  // namespace
}  // namespace stitch
