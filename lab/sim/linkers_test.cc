// How many nodes link, and what their deaths cost.
#include "cluster/results/link/link_service.h"
#include "cluster/results/link/post.h"
#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

// Keeps the linkers of the exact lane's latest era.
class Eras {
 public:
  explicit Eras(Rig& rig) : rig_(rig) {
    rig.world.on_call = [this](auto&, auto&, std::string_view method, const Message& message) {
      if (method != results::kStart.name) return;
      const auto start = *Unpack<results::wire::StartRequest>(message);
      if (start.preview()) return;
      ids.insert(start.era());
      linkers.assign(start.linkers().begin(), start.linkers().end());
    };
  }
  ~Eras() { rig_.world.on_call = nullptr; }

  std::set<uint64_t> ids;
  std::vector<std::string> linkers;

 private:
  Rig& rig_;
};

Nanos OldestAnswer(Rig& rig, Nanos duration) {
  Nanos oldest = 0;
  Window newest = WindowOf(rig.now()) - 3;
  for (const Nanos end = rig.now() + duration; rig.now() < end;) {
    rig.world.RunFor(kSecond / 10);
    try {
      newest = std::max(newest, rig.Reader(*rig.AnyReady()).GetExtent().windows.end);
    } catch (const Error&) {
      // The last answer only gets older.
      newest = std::max<Window>(newest, 0);
    }
    oldest = std::max(oldest, rig.now() - StartOf(newest));
  }
  return oldest;
}

TEST(Linkers, OneIsEnoughForALightLoadAndMoreShareAHeavyOne) {
  for (const bool heavy : {false, true}) {
    Rig::Options options{.seed = 3, .nodes = 7, .duration = 30 * kSecond};
    if (heavy) options.node.linker_bytes = 2000;
    Play(options, [heavy](Rig& rig, Checker& checker) {
      const Eras eras(rig);
      checker.Watch(15 * kSecond);
      EXPECT_LT(OldestAnswer(rig, 10 * kSecond), 2 * kSecond);
      EXPECT_LE(eras.ids.size(), 4) << "they grow with the load, and then stay";
      EXPECT_EQ(eras.linkers.size() > 2, heavy);
      EXPECT_EQ(eras.linkers.size() == 1, !heavy);
      checker.Conclude();
    });
  }
}

// With little memory no later step is under way, which would meet the sender's failure.
TEST(Linkers, TheLossOfAStepsLastLetterCostsSeconds) {
  Rig::Options options{.seed = 3, .duration = 30 * kSecond};
  options.node.linker_bytes = 100;
  options.node.memory_is_tight = [] { return true; };
  Play(options, [](Rig& rig, Checker& checker) {
    checker.Watch(12 * kSecond);
    bool lost = false;
    rig.world.on_call = [&](auto& from, auto& to, std::string_view method, const Message& message) {
      if (method != results::kLetter.name ||
          Unpack<results::wire::LetterRequest>(message)->round() != UINT32_MAX ||
          std::exchange(lost, true))
        return;
      rig.world.blocked.insert({from, to});
      rig.world.After(0, [&rig] { rig.world.blocked.clear(); });
    };
    rig.world.RunFor(12 * kSecond);
    rig.world.on_call = nullptr;
    ASSERT_TRUE(lost);
    EXPECT_LT(rig.now() - rig.AnyReady()->node().Status().final_before(), 3 * kSecond);
    checker.Conclude();
  });
}

// Only the residue says which hops of the first open window are in stored requests already.
TEST(Linkers, ThatPreviewFromTheSealWithoutItsResidueInventNoRequest) {
  for (const Nanos at : {12 * kSecond, 12'500 * kMillisecond, 13 * kSecond}) {
    Play({.seed = 231}, [first = WindowOf(sim::kEpoch + at)](Rig& rig, Checker& checker) {
      bool broken = false;
      rig.world.on_call = [&](auto&, auto&, std::string_view method, Message& message) {
        const bool breaks = !broken && method == results::kLink.name &&
                            Unpack<results::wire::LinkRequest>(message)->windows().begin() == first;
        broken |= breaks;
        if (breaks || (broken && method.ends_with(".survey"))) message.head.insert(0, "\xff\xff");
      };
      checker.Watch(StartOf(first) + 6 * kSecond - rig.now());
      rig.world.on_call = nullptr;
      EXPECT_EQ(rig.AnyReady()->node().Status().stored_before(), StartOf(first));
      const std::vector<WindowInfo> shown = rig.Reader(rig.servers[0]).Windows({first, first + 1});
      for (const WindowInfo& info : shown)
        EXPECT_LE(RequestsIn({info}), rig.workload.reference.at(first).requests);
      checker.Conclude();
    });
  }
}

TEST(Linkers, TheDeathOfOneCostsASecondOrTwoAndChangesNoResult) {
  for (const uint64_t bytes : {2000, 1 << 20}) {
    for (const uint64_t seed : {2, 3, 8}) {
      Rig::Options options{.seed = seed, .nodes = 7, .zones = 3, .duration = 30 * kSecond};
      options.node.linker_bytes = bytes;
      Play(options, [](Rig& rig, Checker& checker) {
        const Eras eras(rig);
        checker.Watch(15 * kSecond);
        Rig::Server& victim = *std::ranges::find(rig.servers, eras.linkers.back(),
                                                 [](auto& one) { return one.machine.address(); });
        victim.machine.CutPower();
        EXPECT_LT(OldestAnswer(rig, 10 * kSecond), 4 * kSecond);
        victim.machine.Restart();
        checker.Conclude();
      });
    }
  }
}

}  // namespace
}  // namespace stitch::trials
