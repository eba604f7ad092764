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
  explicit Disaster(uint64_t seed) : Disaster(seed, 2 + static_cast<int>(seed % 4)) {}
  Disaster(uint64_t seed, int nodes) : rig_({.seed = seed, .nodes = nodes, .hosts = 0}) {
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
    StartAllAtRandom();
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
    world_.etcd = earlier;
    std::ranges::for_each(ahead, stop);
    std::ranges::for_each(behind, start);
    AddHost();
    Watch(world_.Between(0, 6 * kSecond));
    std::ranges::for_each(ahead, start);
    Watch(16 * kSecond);
  }

  // A collector ends, and the answer to its last call is lost. Its successor finds those batches in
  // the spool, when etcd has lost that they were taken.
  void LoseLastReplyAndEtcd() {
    const MetaTable earlier = Pick(2) == 0 ? MetaTable() : world_.etcd;
    sim::Machine& host = *hosts_[0];
    auto& producer = host.program<Producer>();
    const auto own = world_.on_call;
    world_.on_call = [&](auto& from, auto&, auto method, const Message& request) {
      if (from != host.address() || method != kAppendMethod || request.parts.empty() ||
          !ReadBatchHeader(request.parts.back().view()).last)
        return;
      for (const std::string& node : seeds_) world_.blocked.emplace(node, from);
    };
    producer.next.last = true;
    Watch(6 * kSecond);
    world_.on_call = own;
    EXPECT_GT(producer.shipper.counts().spooled, 0);
    EXPECT_EQ(std::ranges::count(rig_.state().roster(), producer.stream, &pb::Tenure::stream), 0);
    made_ += producer.next.first_event;
    host.Kill();
    world_.blocked.clear();
    world_.etcd = earlier;
    Watch(world_.Between(0, 6 * kSecond));
    Producer::Start(host, {.cluster = seeds_}).next.host = host.address();
    Watch(10 * kSecond);
  }

  // One machine had etcd and a stitcher, and comes back empty. The others run on, or stay away for
  // up to minutes. A new host begins meanwhile.
  void LoseEtcdWithAMember() {
    const uint64_t cluster = rig_.state().cluster();
    const bool away = Pick(3) > 0;
    sim::Machine& emptied = rig_.node(Pick(rig_.nodes()));
    for (int i = 0; away && i < rig_.nodes(); ++i) rig_.node(i).CutPower();
    emptied.ReplaceDisk(sim::FakeDisk(world_));
    world_.etcd = {};
    emptied.Restart();
    Watch(8 * kSecond);
    AddHost();
    for (Nanos left = away ? world_.Between(0, 150 * kSecond) : 0; left > 0; left -= kSecond) {
      const IngestNode* node = rig_.IngestOf(emptied);
      ASSERT_TRUE(!node || node->CutOff()) << "it would answer that there is nothing";
      Watch(kSecond);
    }
    StartAllAtRandom();
    Watch(25 * kSecond);
    EXPECT_EQ(rig_.state().cluster(), cluster);
  }

  // One folder is put back from a copy as etcd is lost, and the only other member that has the
  // latest seals is the last to return.
  void LoseEtcdAndRollBackAMember() {
    const sim::FakeDisk copy = rig_.node(0).disk();
    rig_.node(1).CutPower();
    Watch(6 * kSecond);
    for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).CutPower();
    world_.etcd = {};
    rig_.node(0).ReplaceDisk(copy);
    for (int i = 0; i < 2; ++i) rig_.node(i).Restart();
    Watch(8 * kSecond);
    StartAllAtRandom();
    Watch(25 * kSecond);
  }

  // All stop, and some or all return at new addresses, to which the hosts' names for them lead.
  void LoseEtcdAndMove() {
    const MetaTable earlier = Pick(2) == 0 ? MetaTable() : world_.etcd;
    Watch(world_.Between(0, 2 * kSecond));
    for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).CutPower();
    world_.etcd = earlier;
    const bool all = Pick(2) == 0;
    for (int i = 0; i < rig_.nodes(); ++i) {
      if (!all && Pick(2) == 0) continue;
      const std::string old = rig_.node(i).address();
      sim::Machine& moved = rig_.node(i);
      world_.Move(moved, old + "'");
      rig_.Start(moved, {});
      moved.Kill();
      for (auto& [link, to] : world_.misled) to = to == old ? moved.address() : to;
      for (const sim::Machine* host : hosts_)
        world_.misled[{host->address(), old}] = moved.address();
    }
    StartAllAtRandom();
    Watch(30 * kSecond);
  }

  // One half goes on alone, and etcd goes back. Then the other half has it to itself. Hosts reach
  // that half, or are cut off with the first, or some of each.
  void LetHalvesTakeTurns() {
    const int half = rig_.nodes() / 2;
    const bool paused = Pick(2) == 0;
    const MetaTable earlier = world_.etcd;
    for (int i = half; i < rig_.nodes(); ++i) paused ? rig_.node(i).Pause() : rig_.node(i).Kill();
    AddHost();
    Watch(world_.Between(7 * kSecond, 12 * kSecond));
    for (int i = 0; i < half; ++i) rig_.node(i).Kill();
    world_.etcd = earlier;
    for (const sim::Machine* host : hosts_) {
      for (int i = Pick(2) == 0 ? half : rig_.nodes(); i < rig_.nodes(); ++i)
        world_.blocked.emplace(host->address(), rig_.node(i).address());
    }
    for (int i = half; i < rig_.nodes(); ++i)
      paused ? rig_.node(i).Resume() : rig_.node(i).Restart();
    AddHost();
    Watch(14 * kSecond);
    world_.blocked.clear();
    StartAllAtRandom();
    Watch(25 * kSecond);
  }

  enum class Then : uint8_t { kEtcdElects, kTheOthersRestart, kAHostIsLostTooAndTheOthersRestart };

  // Returns whether the other half seals again within that time.
  bool OutlivesHalf(Then then, Nanos limit) {
    const int half = rig_.nodes() / 2;
    for (int i = 0; i < half; ++i) rig_.node(i).CutPower();
    if (then == Then::kAHostIsLostTooAndTheOthersRestart) hosts_[0]->Pause();
    for (int i = half; then != Then::kEtcdElects && i < rig_.nodes(); ++i) rig_.node(i).Restart();
    world_.faults.etcd_away = true;
    Watch(3 * kSecond);
    world_.faults.etcd_away = false;
    return TakesOver(limit);
  }

  bool TakesOver(Nanos limit) {
    const auto has_taken_over = [&] {
      const auto runs = [&](const pb::Member& one) { return world_.Find(one.address())->up(); };
      return std::ranges::all_of(rig_.state().members(),
                                 [&](const pb::Member& one) { return one.live() == runs(one); });
    };
    return world_.RunUntil(has_taken_over, limit);
  }

  // The last member is all that is left, and it had missed the last seals or not.
  void LoseEtcdAndAllButOne(bool lagged) {
    sim::Machine& survivor = rig_.node(rig_.nodes() - 1);
    if (lagged) survivor.CutPower();
    Watch(6 * kSecond);
    for (int i = 0; i + 1 < rig_.nodes(); ++i) rig_.node(i).CutPower();
    world_.etcd = {};
    if (lagged) survivor.Restart();
    for (int i = 0; i + 1 < rig_.nodes(); ++i) {
      Watch(10 * kSecond);
      EXPECT_FALSE(world_.etcd.entries.contains(kStampKey));
      ForceOut(i);
    }
    Watch(20 * kSecond);
    const IngestNode* node = rig_.IngestOf(survivor);
    ASSERT_NE(node, nullptr);
    EXPECT_EQ(node->state().members_size(), 1);
    EXPECT_GT(StartOf(node->seal().sealed_before()), sim::kEpoch + world_.now() - 4 * kSecond);
    if (lagged) EXPECT_EQ(ListRestores(node->state()).size(), 1);
  }

  // The first half is marked down, and later has a turn of its own, which etcd loses.
  void LetTheHalfThatWasDownHaveATurn() {
    const auto each = [this](int first, void (sim::Machine::*act)()) {
      for (int i = first; i < first + 2; ++i) (rig_.node(i).*act)();
    };
    each(0, &sim::Machine::Kill);
    Watch(8 * kSecond);
    each(2, &sim::Machine::Kill);
    const MetaTable earlier = world_.etcd;
    each(0, &sim::Machine::Restart);
    AddHost();
    Watch(20 * kSecond);
    each(0, &sim::Machine::Kill);
    world_.etcd = earlier;
    each(2, &sim::Machine::Restart);
    Watch(15 * kSecond);
    each(0, &sim::Machine::Restart);
    Watch(25 * kSecond);
  }

  // All stop, one host too. One stitcher stays away, and a new one starts before the others.
  bool GoesOnWithAReplacement() {
    hosts_[0]->Pause();
    for (int i = 0; i < 3; ++i) rig_.node(i).Kill();
    rig_.AddNode();
    Watch(2 * kSecond);
    for (int i = 1; i < 3; ++i) rig_.node(i).Restart();
    return TakesOver(5 * kSecond);
  }

  void ForceOut(int node) {
    pb::DrainRequest request;
    request.set_address(rig_.node(node).address());
    request.set_force(true);
    EXPECT_EQ(rig_.Ask<pb::AdminReply>(rig_.node(rig_.nodes() - 1), kDrainMethod, request).status(),
              pb::AdminReply::STARTED);
  }

  void ExpectNoLoss() {
    uint64_t made = made_;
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

  void StartAllAtRandom() {
    for (int i = 0; i < rig_.nodes(); ++i) {
      sim::Machine& node = rig_.node(i);
      if (!node.up()) world_.After(world_.Between(0, 8 * kSecond), [&node] { node.Restart(); });
    }
  }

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
      if (node->CutOff() || IsBlank(node->state())) continue;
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
  uint64_t made_ = 0;  // By the collectors that have ended.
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

void ExpectToSurvive(void (Disaster::*fault)(), uint64_t seed, int nodes) {
  Disaster disaster(seed, nodes);
  (disaster.*fault)();
  disaster.ExpectToGoOn();
  disaster.ExpectNoLoss();
  ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed;
}

TEST(History, AStreamWhoseLastReplyWasLostCountsOnceAfterARebuild) {
  for (const uint64_t seed : Seeds(8))
    ASSERT_NO_FATAL_FAILURE(ExpectToSurvive(&Disaster::LoseLastReplyAndEtcd, seed, 2 + seed % 4));
}

TEST(History, AnEmptyStitcherInAnEmptyEtcdGivesWayHoweverLateTheOthersReturn) {
  for (const uint64_t seed : Seeds(12))
    ASSERT_NO_FATAL_FAILURE(ExpectToSurvive(&Disaster::LoseEtcdWithAMember, seed, 2 + seed % 4));
}

TEST(History, AFolderThatWasPutBackMakesNoMajorityForARebuild) {
  for (const uint64_t seed : Seeds(4))
    ASSERT_NO_FATAL_FAILURE(ExpectToSurvive(&Disaster::LoseEtcdAndRollBackAMember, seed, 3));
}

TEST(History, EtcdIsRebuiltAtNewAddresses) {
  for (const uint64_t seed : Seeds(12))
    ASSERT_NO_FATAL_FAILURE(ExpectToSurvive(&Disaster::LoseEtcdAndMove, seed, 2 + seed % 4));
}

TEST(History, NoHalfGoesOnFromAnEtcdThatHasLostWhatTheOtherHalfDid) {
  for (const uint64_t seed : Seeds(12))
    ASSERT_NO_FATAL_FAILURE(ExpectToSurvive(&Disaster::LetHalvesTakeTurns, seed, 4 + seed % 2 * 2));
}

TEST(History, HalfGoOnIfTheyHaveRunThroughoutOrEveryCollectorAgrees) {
  for (const uint64_t seed : Seeds(4)) {
    const int nodes = 4 + static_cast<int>(seed % 2) * 4;
    EXPECT_TRUE(Disaster(seed, nodes).OutlivesHalf(Disaster::Then::kEtcdElects, 3 * kSecond));
    EXPECT_TRUE(
        Disaster(seed, nodes).OutlivesHalf(Disaster::Then::kTheOthersRestart, 15 * kSecond));
  }
}

TEST(History, AHalfThatWasAllThatLivedStillHeedsCollectors) {
  for (const uint64_t seed : Seeds(6)) {
    ASSERT_NO_FATAL_FAILURE(ExpectToSurvive(&Disaster::LetTheHalfThatWasDownHaveATurn, seed, 4));
  }
}

TEST(History, ANewStitcherTakesNoMajorityAway) {
  for (const uint64_t seed : Seeds(4)) EXPECT_TRUE(Disaster(seed, 3).GoesOnWithAReplacement());
}

TEST(History, HalfThatCannotTellGoOnOnceAnotherIsForcedOut) {
  Disaster disaster(1, 4);
  EXPECT_FALSE(
      disaster.OutlivesHalf(Disaster::Then::kAHostIsLostTooAndTheOthersRestart, 30 * kSecond));
  disaster.ForceOut(0);
  EXPECT_TRUE(disaster.TakesOver(3 * kSecond));
}

TEST(History, AMinorityRebuildsEtcdOnceTheOthersAreForcedOutAndSaysWhatItMissed) {
  for (const uint64_t seed : Seeds(8)) {
    Disaster(seed, 3).LoseEtcdAndAllButOne(seed % 2 == 0);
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
