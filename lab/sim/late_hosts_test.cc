// What provisional results show while hosts are late, and what it costs to make them final.
#include <gmock/gmock.h>

#include <set>

#include "cluster/results/calls.h"
#include "lab/sim/trial.h"

namespace stitch::trials {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr Nanos kForEver = 1000 * kSecond;
// Its workload has short requests and close clocks, and the next one long requests and far clocks.
constexpr uint64_t kPlainSeed = 8;
constexpr uint64_t kSkewedSeed = 2;

// Follows a trial as a user would, and counts what the join sends.
class Observer {
 public:
  Observer(Rig& rig, Checker& checker) : rig_(rig), checker_(checker) {
    rig.world.on_call = [this](auto&, auto&, std::string_view method, const Message& message) {
      if (method == results::kOpen.name) {
        const auto open = *Unpack<results::wire::OpenRequest>(message);
        roles_[open.era()] = open.role();
      }
      if (method != results::kDeliver.name) return;
      const uint64_t era = Unpack<results::wire::DeliverRequest>(message)->era();
      for (const Bytes& part : message.parts) joined_bytes[roles_[era]] += part.size();
    };
  }
  ~Observer() { rig_.world.on_call = nullptr; }

  ClusterResults Reader() { return rig_.Reader(*rig_.AnyReady()); }
  Window Now() const { return WindowOf(rig_.now()); }

  // Returns the greatest age of the newest answer.
  Nanos Watch(Nanos duration) {
    Nanos oldest = 0;
    for (const Nanos end = rig_.now() + duration; rig_.now() < end;) {
      rig_.world.RunFor(kSecond / 4);
      try {
        ClusterResults results = Reader();
        const Extent extent = results.GetExtent();
        oldest = std::max(oldest, rig_.now() - StartOf(extent.windows.end));
        const Window first = std::max(extent.final_before, extent.windows.end - 2);
        AddRequests(results, {first, extent.windows.end}, shown_);
      } catch (const Error&) {
        continue;
      }
    }
    return oldest;
  }

  // Besides the promises: every request that was ever shown is a request in the end.
  void Conclude() {
    checker_.Conclude();
    ClusterResults results = Reader();
    std::set<uint64_t> made;
    AddRequests(results, results.GetExtent().windows, made);
    EXPECT_GT(shown_.size(), 10);
    EXPECT_EQ(std::erase_if(shown_, [&](uint64_t hash) { return !made.contains(hash); }), 0);
  }

  uint64_t Made(WindowRange windows) const {
    uint64_t requests = 0;
    for (const auto& [window, head] : rig_.workload.reference) {
      if (window >= windows.begin && window < windows.end) requests += head.requests;
    }
    return requests;
  }

  std::map<results::wire::Role, uint64_t> joined_bytes;

 private:
  static void AddRequests(Results& results, WindowRange windows, std::set<uint64_t>& hashes) {
    for (Window window = windows.begin; window < windows.end; ++window) {
      for (const Bytes& graphs : results.Graphs(window, false)) {
        ForEachRequest(graphs.view(), [&](const Request& one) { hashes.insert(one.id.hash); });
      }
    }
  }

  Rig& rig_;
  Checker& checker_;
  std::map<uint64_t, results::wire::Role> roles_;
  std::set<uint64_t> shown_;
};

void Play(const Rig::Options& options, const std::function<void(Rig&, Observer&)>& scenario) {
  const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
    Observer observer(rig, checker);
    checker.Watch(9 * kSecond);
    scenario(rig, observer);
    observer.Conclude();
  });
  EXPECT_EQ(verdict.violation, "");
  if (::testing::Test::HasFailure()) fmt::print(stderr, "{}", verdict.log);
}

void Lag(Rig& rig, std::string_view tier, Nanos lag) {
  for (Rig::Host& host : rig.hosts) {
    if (host.name().starts_with(tier)) host.lag = lag;
  }
}

TEST(LateHosts, TheCalleesOfALateHostAreNoRequests) {
  for (const uint64_t seed : {kPlainSeed, kSkewedSeed}) {
    for (const std::string_view tier : {"gateway", "order", "ledger"}) {
      Play({.seed = seed, .duration = 20 * kSecond}, [&](Rig& rig, Observer& observer) {
        observer.Watch(kSecond);
        Lag(rig, tier, kForEver);
        EXPECT_LT(observer.Watch(6 * kSecond), 3 * kSecond) << tier;
        Lag(rig, tier, 0);
        rig.hosts.back().lag = 2 * kSecond;
        observer.Watch(4 * kSecond);
        rig.hosts.back().lag = 0;
      });
    }
  }
}

TEST(LateHosts, WhoCallsWhomIsRememberedWhenEveryStitcherRestarts) {
  Play({.seed = kPlainSeed, .duration = 35 * kSecond}, [](Rig& rig, Observer& observer) {
    rig.hosts.back().lag = kForEver;
    observer.Watch(10 * kSecond);
    Lag(rig, "gateway", kForEver);
    rig.hosts.back().lag = 0;
    for (Rig::Server& server : rig.servers) server.machine.Restart();
    rig.world.RunFor(8 * kSecond);
    EXPECT_LT(observer.Watch(5 * kSecond), 3 * kSecond);
    Lag(rig, "gateway", 0);
  });
}

TEST(LateHosts, DataThatComesLateReachesTheAnswerWhileAnotherHostIsDead) {
  Play({.seed = kPlainSeed, .duration = 35 * kSecond}, [](Rig& rig, Observer& observer) {
    Rig::Host& dead = rig.hosts.back();
    dead.lag = kForEver;
    observer.Watch(5 * kSecond);
    Lag(rig, "gateway", kForEver);
    const WindowRange outage{observer.Now() + 2, observer.Now() + 10};
    observer.Watch(8 * kSecond);
    std::vector<WindowInfo> windows = observer.Reader().Windows(outage);
    EXPECT_EQ(RequestsIn(windows), 0);
    EXPECT_THAT(windows, Each(Field(&WindowInfo::waiting_for, Contains(HasSubstr("gateway")))));

    Lag(rig, "gateway", 0);
    EXPECT_LT(observer.Watch(5 * kSecond), 2 * kSecond);
    windows = observer.Reader().Windows(outage);
    EXPECT_NEAR(RequestsIn(windows), observer.Made(outage), observer.Made(outage) / 20.0);
    EXPECT_THAT(windows, AllOf(Not(IsEmpty()), Each(Field(&WindowInfo::final, false)),
                               Each(Field(&WindowInfo::waiting_for, ElementsAre(dead.name())))));
    dead.lag = 0;
  });
}

TEST(LateHosts, AStitcherThatDiesTakesNoProvisionalResultWithIt) {
  for (size_t victim = 0; victim < 3; ++victim) {
    Play({.seed = kPlainSeed, .duration = 35 * kSecond}, [&](Rig& rig, Observer& observer) {
      rig.hosts.back().lag = kForEver;
      const WindowRange early{observer.Now() + 4, observer.Now() + 10};
      observer.Watch(15 * kSecond);
      const uint64_t before = RequestsIn(observer.Reader().Summarize(early));
      EXPECT_GT(before, 0);
      rig.servers[victim].machine.CutPower();
      rig.servers[victim].gone = true;
      observer.Watch(5 * kSecond);
      EXPECT_LT(observer.Watch(3 * kSecond), 2 * kSecond);
      EXPECT_EQ(RequestsIn(observer.Reader().Summarize(early)), before);
      rig.hosts.back().lag = 0;
    });
  }
}

// Its answers are older than those for which a backlog waits, and waiting cannot help that.
TEST(LateHosts, ABacklogDrainsThoughEveryHostIsAlwaysALittleLate) {
  Play({.seed = kPlainSeed, .duration = 100 * kSecond}, [](Rig& rig, Observer& observer) {
    Lag(rig, "", 3 * kSecond);
    rig.hosts.back().lag = kForEver;
    observer.Watch(30 * kSecond);
    rig.hosts.back().lag = 3 * kSecond;
    for (Rig::Server& server : rig.servers) server.machine.compute_time = 60 * kMillisecond;
    observer.Watch(55 * kSecond);
    EXPECT_LT(rig.now() - StartOf(observer.Reader().GetExtent().final_before), 7 * kSecond);
    Lag(rig, "", 0);
  });
}

// With etcd away nothing is late, and until the incident no request is long. So the seal has only
// the edges of windows left to join.
TEST(LateHosts, WhatIsWholeIsJoinedOnce) {
  Play({.seed = kPlainSeed, .nodes = 1, .duration = 100 * kSecond},
       [](Rig& rig, Observer& observer) {
         rig.world.faults.etcd_away = true;
         observer.Watch(15 * kSecond);
         observer.joined_bytes[results::wire::FINAL] = 0;
         rig.world.faults.etcd_away = false;
         const Window drafted = observer.Reader().GetExtent().windows.end;
         while (observer.Reader().GetExtent().final_before < drafted) observer.Watch(kSecond / 4);
         EXPECT_LT(observer.joined_bytes[results::wire::FINAL],
                   observer.joined_bytes[results::wire::FRESH] / 5);
         EXPECT_THAT(rig.log(), Not(HasSubstr("seemed whole")));
       });
}

}  // namespace
}  // namespace stitch::trials
