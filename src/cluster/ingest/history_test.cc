// Just after some seal is written, etcd is rolled back or wiped, or every disk is put back.
#include <gmock/gmock.h>

#include "cluster/control/restores.h"
#include "cluster/control/seal_pages.h"
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"
#include "trace/ship/producer_test.h"

namespace stitch {
namespace {

class Disaster {
 public:
  explicit Disaster(uint64_t seed)
      : rig_({.seed = seed, .nodes = 2 + static_cast<int>(seed % 4), .hosts = 0}) {
    for (int i = 0; i < rig_.nodes(); ++i) seeds_.push_back(rig_.node(i).address());
    for (int i = 0; i < 2; ++i) AddHost();
    Watch(6 * kSecond);
  }

  void LoseEtcd() {
    // The latest may be the one that only a member or two have read.
    std::deque<MetaTable> earlier{MetaTable(), world_.etcd};
    for (size_t seals = 1 + Pick(6); seals > 0; --seals) earlier.push_back(AwaitSeal());
    Watch(world_.Between(0, 15 * kMillisecond));
    world_.etcd = earlier[Pick(2) == 0 ? earlier.size() - 1 : Pick(earlier.size())];
    sim::Machine& one = rig_.node(Pick(rig_.nodes()));
    switch (Pick(5)) {
      case 0:
        for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).CutPower();
        break;
      case 1:
        one.CutPower();
        break;
      case 2:
        one.Pause(4 * kSecond);
        break;
      case 3:
        rig_.Isolate(one);
        break;
      default:
        break;
    }
    // They return in any order, and some only after the others have gone on.
    for (int i = 0; i < rig_.nodes(); ++i) {
      sim::Machine& node = rig_.node(i);
      if (!node.up()) world_.After(world_.Between(0, 8 * kSecond), [&node] { node.Restart(); });
    }
    Watch(8 * kSecond);
    world_.blocked.clear();
    Watch(8 * kSecond);
  }

  // Some stitchers miss a few changes, and then have etcd to themselves as it was before those.
  // Hosts begin on both sides.
  void ForkEtcd() {
    std::vector<sim::Machine*> nodes;
    nodes.reserve(rig_.nodes());
    for (int i = 0; i < rig_.nodes(); ++i) nodes.push_back(&rig_.node(i));
    std::ranges::rotate(nodes, nodes.begin() + Pick(nodes.size()));
    const std::span behind(nodes.data(), 1 + Pick(nodes.size() - 1));
    const std::span ahead = std::span(nodes).subspan(behind.size());
    const auto stop = [this](sim::Machine* node) {
      Pick(2) == 0 ? node->CutPower() : node->Pause(world_.Between(2 * kSecond, 9 * kSecond));
    };
    const auto start = [](sim::Machine* node) {
      if (!node->up()) node->Restart();
    };
    const MetaTable earlier = world_.etcd;
    std::ranges::for_each(behind, &sim::Machine::CutPower);
    AddHost();
    Watch(world_.Between(0, 3 * kSecond));
    // Of two equal halves, only etcd can tell which may go on.
    if (behind.size() != ahead.size()) world_.etcd = earlier;
    std::ranges::for_each(ahead, stop);
    std::ranges::for_each(behind, start);
    AddHost();
    Watch(world_.Between(0, 6 * kSecond));
    std::ranges::for_each(ahead, start);
    Watch(16 * kSecond);
  }

  void ExpectNoLoss() {
    uint64_t made = 0;
    for (sim::Machine* host : hosts_) host->program<Producer>().next.last = true;
    Watch(6 * kSecond);
    for (sim::Machine* host : hosts_) made += host->program<Producer>().next.first_event;
    const auto status =
        rig_.Ask<pb::ClusterStatus>(rig_.node(0), kStatusMethod, pb::StatusRequest());
    EXPECT_EQ(status.acknowledged(), made);
    EXPECT_THAT(status.lost(), testing::Each(0));
    EXPECT_THAT(status.missing(), testing::IsEmpty());
    EXPECT_TRUE(AdmitsEra(rig_.state().cluster(), rig_.state()));
    EXPECT_EQ(first_changed_, 0) << "that seal was shown, and then another in its place";
  }

  // From snapshots, so that nothing but the collectors can tell.
  void RestoreAll() {
    for (size_t seals = 1 + Pick(4); seals > 0; --seals) AwaitSeal();
    Watch(world_.Between(0, 15 * kMillisecond));
    const MetaTable etcd = world_.etcd;
    std::deque<sim::FakeDisk> disks;
    for (int i = 0; i < rig_.nodes(); ++i) disks.emplace_back(rig_.node(i).disk());
    pb::Seal kept;
    kept.ParseFromString(etcd.entries.at(kSealKey).value);
    if (Pick(2) == 0) rig_.node(0).Restart();
    for (size_t seals = 5 + Pick(4); seals > 0; --seals) AwaitSeal();
    const Nanos shown_before = StartOf(rig_.sealed_before());
    // Collectors may run through it, or come back with their spools when many seals have followed.
    const bool away = Pick(2) == 0;
    for (sim::Machine* host : hosts_) {
      if (away) host->Kill();
    }
    world_.etcd = etcd;
    for (int i = 0; i < rig_.nodes(); ++i) {
      const Nanos born = rig_.node(i).disk().made_at;
      rig_.node(i).ReplaceDisk(disks[i]);
      rig_.node(i).disk().made_at = born;
      rig_.node(i).Restart();
    }
    Watch(away ? 10 * kSecond : 0);
    for (sim::Machine* host : hosts_) {
      if (away) Producer::Start(*host, {.cluster = seeds_}).next.host = host->address();
    }
    Watch(10 * kSecond);
    const pb::ControlState& state = rig_.IngestOf(rig_.node(0))->state();
    const auto restores = ListRestores(state);
    ASSERT_EQ(restores.size(), 1);
    EXPECT_LE(restores[0].from(), StartOf(kept.sealed_before()));
    EXPECT_GE(restores[0].to(), shown_before);
    EXPECT_FALSE(AdmitsEra(state.cluster(), state));
  }

  void ExpectToGoOn() {
    for (int i = 0; i < rig_.nodes(); ++i) {
      const IngestNode* node = rig_.IngestOf(rig_.node(i));
      ASSERT_NE(node, nullptr) << i << " " << testing::PrintToString(rig_.stops);
      EXPECT_GT(StartOf(node->seal().sealed_before()), sim::kEpoch + world_.now() - 4 * kSecond);
    }
  }

 private:
  size_t Pick(size_t count) { return world_.Random() % count; }

  void AddHost() {
    hosts_.push_back(&world_.AddMachine(fmt::format("host{}", hosts_.size())));
    Producer::Start(*hosts_.back(), {.cluster = seeds_}).next.host = hosts_.back()->address();
  }

  // Returns etcd as it was just before.
  MetaTable AwaitSeal() {
    std::optional<MetaTable> before;
    MetaTable latest;
    const auto own = world_.on_transaction;
    world_.on_transaction = [&](MetaStore::Transaction& transaction) {
      own(transaction);
      if (!transaction.writes.empty()) latest = world_.etcd;
    };
    world_.on_applied = [&](const MetaStore::Transaction& transaction) {
      if (std::ranges::count(transaction.writes, kSealKey, &StateLog::Writes::value_type::key) > 0)
        before = latest;
    };
    EXPECT_TRUE(world_.RunUntil([&] { return Look(), before.has_value(); }, 10 * kSecond));
    world_.on_transaction = own;
    world_.on_applied = nullptr;
    return before.value_or(world_.etcd);
  }

  void Watch(Nanos duration) {
    world_.RunUntil([&] { return Look(), false; }, duration);
  }

  void Look() {
    for (int i = 0; i < rig_.nodes(); ++i) {
      sim::Machine& machine = rig_.node(i);
      const auto stop = rig_.stops.find(machine.address());
      if (!machine.up() && stop != rig_.stops.end() && stop->second.ends_with("starts again")) {
        rig_.stops.erase(stop);
        world_.After(0, [&machine] { machine.Restart(); });
      }
      const IngestNode* node = rig_.IngestOf(machine);
      if (!node) continue;
      if (node->CutOff()) continue;
      const pb::Seal& seal = node->seal();
      const bool changed =
          shown_.try_emplace(seal.number(), seal.payload()).first->second != seal.payload();
      if (changed && first_changed_ == 0) first_changed_ = seal.number();
    }
  }

  Rig rig_;
  sim::World& world_ = rig_.world;
  std::vector<std::string> seeds_;
  std::vector<sim::Machine*> hosts_;
  std::map<uint64_t, std::string> shown_;  // Each seal's payload, by its number.
  uint64_t first_changed_ = 0;
};

TEST(History, NoSealThatWasShownChangesIfEtcdIsRolledBackOrWiped) {
  for (const uint64_t seed : Seeds(24)) {
    Disaster disaster(seed);
    for (int times = 0; times < 2; ++times) disaster.LoseEtcd();
    disaster.ExpectToGoOn();
    disaster.ExpectNoLoss();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

TEST(History, NoBatchThatWasAcknowledgedIsLostIfStitchersGoOnFromAnEarlierEtcd) {
  for (const uint64_t seed : Seeds(32)) {
    Disaster disaster(seed);
    for (int times = 0; times < 2; ++times) disaster.ForkEtcd();
    disaster.ExpectToGoOn();
    disaster.ExpectNoLoss();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

TEST(History, ARestoreOfAllDisksIsReportedAndEndsEveryCertificate) {
  for (const uint64_t seed : Seeds(12)) {
    Disaster disaster(seed);
    disaster.RestoreAll();
    disaster.ExpectToGoOn();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace stitch
