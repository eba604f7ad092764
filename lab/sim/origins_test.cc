// Fresh windows count the requests from outside, and no others, whatever the join has not read.
#include <gmock/gmock.h>

#include <atomic>

#include "base/core/known_bug.h"
#include "cluster/results/link/link_service.h"
#include "lab/sim/play_test.h"
#include "query/answers/local_answerer.h"
#include "query/answers/words.h"
#include "trace/protocol/methods.h"

namespace stitch::trials {
namespace {

constexpr Nanos kForEver = 1000 * kSecond;
// Its workload has short requests and close clocks.
constexpr uint64_t kPlainSeed = 8;

// STITCH_SEEDS=COUNT runs more, and --gtest_random_seed=N those from N thousand on.
void RunSeeds(size_t count, const std::function<Verdict(size_t seed)>& trial) {
  if (const char* seeds = std::getenv("STITCH_SEEDS")) count = std::stoul(seeds);
  const uint64_t first = GTEST_FLAG_GET(random_seed) * uint64_t{1000};
  for (const Verdict& verdict : RunTrials(count, 4, [&](size_t at) { return trial(first + at); }))
    ADD_FAILURE() << "seed " << verdict.seed << ": " << verdict.violation << "\n" << verdict.log;
}

void Lag(Rig& rig, std::string_view tier, Nanos lag) {
  for (Rig::Host& host : rig.hosts) {
    if (host.name().starts_with(tier)) host.lag = lag;
  }
}

uint64_t Made(const Rig& rig, WindowRange windows) {
  uint64_t requests = 0;
  for (const auto& [window, head] : rig.workload.reference) {
    if (window >= windows.begin && window < windows.end) requests += head.requests;
  }
  return requests;
}

// Runs the world, and returns the most requests from outside that each window was seen to have.
std::map<Window, uint64_t> MostShown(Rig& rig, Nanos duration) {
  std::map<Window, uint64_t> most;
  for (const Nanos end = rig.now() + duration; rig.now() < end;) {
    rig.world.RunFor(kSecond / 8);
    const Rig::Server* home = rig.AnyReady();
    if (home == nullptr) continue;
    try {
      const WindowRange fresh{WindowOf(rig.now() - 4 * kSecond), kEndOfTime};
      for (const WindowInfo& info : rig.Reader(*home).Windows(fresh)) {
        most[info.window] = std::max(most[info.window], RequestsIn({info}));
      }
    } catch (const Error&) {
      continue;  // A fault may cost time.
    }
  }
  return most;
}

// The same, and none may have more than were made.
std::map<Window, uint64_t> Count(Rig& rig, Nanos duration) {
  const std::map<Window, uint64_t> most = MostShown(rig, duration);
  for (const auto& [window, count] : most)
    Require(count <= Made(rig, {window, window + 1}), "window {} shows {} requests", window, count);
  return most;
}

void ExpectAllCounted(Rig& rig) {
  const WindowRange next{WindowOf(rig.now()), WindowOf(rig.now()) + 4};
  auto counts = Count(rig, 5 * kSecond);
  for (Window window = next.begin; window < next.end; ++window)
    EXPECT_EQ(counts[window], Made(rig, {window, window + 1})) << window;
}

// Among these pairs are the two that hold the join's state, and the coordinator.
void PlayWithEachPair(const Rig::Options& options,
                      const std::function<void(Rig&, Checker&, const Task& cut)>& scenario) {
  int skips = 0;
  for (int first = 0; first < options.nodes; ++first) {
    for (int second = 0; second < first; ++second) {
      Play(options, [&](Rig& rig, Checker& checker) {
        rig.world.on_call = [&](auto&, auto&, std::string_view method, const Message& message) {
          if (method != results::kStart.name) return;
          const auto start = *Unpack<results::wire::StartRequest>(message);
          skips += start.cold() && start.residue().empty();
        };
        scenario(rig, checker, [&] {
          for (const int victim : {first, second}) rig.servers[victim].machine.CutPower();
        });
      });
    }
  }
  EXPECT_GT(skips, 0);
}

TEST(Origins, RequestsAreCountedWhileBothCopiesOfTheResidueAreAwayAndHostsAreLate) {
  const Rig::Options options{.seed = kPlainSeed, .nodes = 5, .duration = 30 * kSecond};
  int counted = 0;
  PlayWithEachPair(options, [&](Rig& rig, Checker& checker, const Task& cut) {
    checker.Watch(9 * kSecond);
    Lag(rig, "order", kForEver);
    cut();
    Count(rig, 12 * kSecond);
    // A stream whose two copies are away is late too.
    ClusterResults results = rig.Reader(*rig.AnyReady());
    const Window end = results.GetExtent().windows.end;
    const std::vector<std::string> late = results.Windows({end - 1, end}).at(0).waiting_for;
    if (std::ranges::any_of(late, [](auto& host) { return host.starts_with("gateway"); })) return;
    ExpectAllCounted(rig);
    ++counted;
  });
  EXPECT_GT(counted, 5);
}

TEST(Origins, CalleesOfAGivenUpHostAreNotCountedWhileTheResidueIsAway) {
  Rig::Options options{.seed = kPlainSeed, .nodes = 5, .duration = 30 * kSecond};
  options.node.silence_limit = 3 * kSecond;
  PlayWithEachPair(options, [](Rig& rig, Checker&, const Task& cut) {
    rig.world.RunFor(8 * kSecond);
    Lag(rig, "order", kForEver);
    Count(rig, 8 * kSecond);
    cut();
    Count(rig, 14 * kSecond);
  });
}

// One host holds up the seal from the start, and the fresh join never reads the other.
TEST(Origins, ANewClusterCountsRequestsBeforeAnyWindowIsFinal) {
  Play({.seed = kPlainSeed, .duration = 20 * kSecond}, [](Rig& rig, Checker& checker) {
    Lag(rig, "order", 4 * kSecond);
    rig.world.RunFor(rig.workload.start - rig.now());
    rig.world.faults.etcd_away = true;
    Count(rig, 9 * kSecond);
    ExpectAllCounted(rig);
    EXPECT_LE(rig.Reader(*rig.AnyReady()).GetExtent().final_before, WindowOf(rig.workload.start));
    rig.world.faults.etcd_away = false;
    Lag(rig, "order", 0);
    checker.Conclude();
  });
}

// It has shown nothing of itself, and the seal waits for it.
TEST(Origins, AHostThatDiesAtOnceDoesNotBlindANewClusterForLong) {
  Play({.seed = kPlainSeed, .duration = 40 * kSecond}, [](Rig& rig, Checker&) {
    Rig::Host& host = rig.hosts.back();
    rig.world.RunUntil([&] { return host.offered > 0; }, kForEver);
    host.lag = kForEver;
    rig.world.RunFor(32 * kSecond);
    ExpectAllCounted(rig);
  });
}

TEST(Origins, AHostThatNeverSendsDoesNotBlindANewClusterForLong) {
  Play({.seed = kPlainSeed}, [](Rig& rig, Checker&) {
    rig.hosts.back().lag = kForEver;
    rig.world.RunFor(10 * kSecond);
    ExpectAllCounted(rig);
  });
}

TEST(Origins, AHostThatNeverSendsAndTellsNoAddressDoesNotBlindANewClusterForLong) {
  Play({.seed = kPlainSeed, .wanders = true}, [](Rig& rig, Checker&) {
    rig.hosts.back().lag = kForEver;
    rig.world.RunFor(10 * kSecond);
    KnownBug("it may be anyone's caller", [&] { ExpectAllCounted(rig); });
  });
}

// They might be making their first calls, but not to where requests are known to enter.
TEST(Origins, LateHostsThatHaveOnlyServedHideNoRequest) {
  Play({.seed = kPlainSeed, .duration = 20 * kSecond}, [](Rig& rig, Checker&) {
    rig.world.RunFor(8 * kSecond);
    Lag(rig, "ledger", kForEver);
    Count(rig, 4 * kSecond);
    ExpectAllCounted(rig);
  });
}

void ExpectCalleesMissed(Rig& rig, Window end) {
  ClusterResults results = rig.Reader(*rig.AnyReady());
  const Page page =
      LocalAnswerer(results).Ask({"requests", {{"range", RangeText({end - 10, end})}}});
  EXPECT_NE(page.lines.find("missing_callee"), std::string::npos);
}

TEST(Origins, AHostThatIsAwayForLongerThanTheHorizonIsStillTraced) {
  Rig::Options options{.seed = kPlainSeed, .duration = 86 * kSecond};
  options.node.silence_limit = 75 * kSecond;
  Play(options, [&](Rig& rig, Checker&) {
    rig.world.RunFor(8 * kSecond);
    Lag(rig, "ledger", kForEver);
    rig.world.RunFor(73 * kSecond);
    const Window end = rig.Reader(*rig.AnyReady()).GetExtent().windows.end;
    ExpectCalleesMissed(rig, end);
    rig.world.RunFor(30 * kSecond);
    ASSERT_GE(rig.Reader(*rig.AnyReady()).GetExtent().final_before, end);
    ExpectCalleesMissed(rig, end);
  });
}

TEST(Origins, AHostThatFreshWindowsHaveNeverReadIsStillTraced) {
  Play({.seed = kPlainSeed, .duration = 36 * kSecond}, [](Rig& rig, Checker& checker) {
    Lag(rig, "ledger", 10 * kSecond);
    rig.world.RunFor(32 * kSecond);
    ExpectCalleesMissed(rig, rig.Reader(*rig.AnyReady()).GetExtent().windows.end);
    Lag(rig, "ledger", 0);
    checker.Conclude();
  });
}

TEST(Origins, SteadyHostsCostEtcdNoWrites) {
  Play({.seed = kPlainSeed, .duration = 30 * kSecond}, [](Rig& rig, Checker&) {
    int writes = 0;
    rig.world.on_transaction = [&](const MetaStore::Transaction& transaction) {
      for (const auto& write : transaction.writes) writes += write.key.starts_with("stitch/looks/");
    };
    rig.world.RunFor(rig.workload.start + 10 * kSecond - rig.now());
    EXPECT_GE(std::exchange(writes, 0), rig.hosts.size());
    rig.servers[InOrderOfId(rig)[0]].machine.CutPower();
    rig.world.RunFor(15 * kSecond);
    EXPECT_EQ(writes, 0);
  });
}

TEST(Origins, WindowsThatAreNotJoinedYetAreNoOutage) {
  for (const std::string_view late : {"nobody", "gateway", "order"}) {
    Play({.seed = kPlainSeed + 1, .duration = 50 * kSecond}, [late](Rig& rig, Checker&) {
      rig.world.RunFor(28 * kSecond);
      Lag(rig, late, kForEver);
      // At first no link succeeds, and then only those of fresh windows.
      const Nanos resumed = rig.now() + 12 * kSecond;
      rig.world.on_call = [&](auto&, auto&, std::string_view method, Message& message) {
        if (method != results::kLink.name) return;
        const Window first = Unpack<results::wire::LinkRequest>(message)->windows().begin();
        results::wire::LinkRequest other;
        other.set_era(2);
        if (first < WindowOf(resumed)) message.head += other.SerializeAsString();
      };
      for (int look = 0; look < 44; ++look) {
        rig.world.RunFor(kSecond / 2);
        ClusterResults results = rig.Reader(rig.servers[0]);
        const std::string why = LocalAnswerer(results).Ask({"why"}).lines;
        ASSERT_THAT(why, ::testing::Not(::testing::HasSubstr("stopped"))) << late << look;
      }
      const Extent extent = rig.Reader(rig.servers[0]).GetExtent();
      EXPECT_GT(extent.windows.end, WindowOf(resumed) + 8);
      EXPECT_LT(extent.final_before, WindowOf(resumed));
    });
  }
}

TEST(Origins, WindowsWhoseResultsAreOutOfReachAreNoOutage) {
  const Rig::Options options{.seed = kPlainSeed + 1, .nodes = 4, .duration = 50 * kSecond};
  int out_of_reach = 0;
  PlayWithEachPair(options, [&](Rig& rig, Checker&, const Task& cut) {
    rig.world.RunFor(10 * kSecond);
    rig.hosts.back().lag = kForEver;
    const WindowRange range{WindowOf(rig.now()) + 4, WindowOf(rig.now()) + 10};
    rig.world.RunFor(8 * kSecond);
    cut();
    rig.world.RunFor(12 * kSecond);
    const std::vector<WindowInfo> windows = rig.Reader(*rig.AnyReady()).Windows(range);
    out_of_reach += RequestsIn(windows) == 0;
    // `why` tells of no outage where the entry tier's hosts are awaited.
    for (const WindowInfo& info : windows) {
      if (RequestsIn({info}) < Made(rig, {info.window, info.window + 1}))
        EXPECT_THAT(info.waiting_for, ::testing::Contains(::testing::StartsWith("gateway")));
    }
  });
  EXPECT_GT(out_of_reach, 0);
}

// Some of these hosts die for good. A window must not show more than it is sealed with.
TEST(Origins, HostsThatAreGivenUpAddNoRequest) {
  const auto trial = [](size_t seed) {
    Rig::Options options{.seed = seed, .nodes = 4, .duration = 24 * kSecond};
    options.node.silence_limit = 8 * kSecond;
    if (seed % 3 == 0) options.node.linker_bytes = 200;
    return RunTrial(options, [](Rig& rig, Checker&) {
      rig.world.RunFor(rig.workload.start - rig.now());
      std::map<Window, uint64_t> most;
      while (rig.now() < rig.workload.end) {
        for (Rig::Host& host : rig.hosts) {
          if (rig.world.Chance(0.04)) host.lag = kForEver;
        }
        for (Rig::Server& server : rig.servers) {
          if (!rig.world.Chance(server.machine.up() ? 0.1 : 0.25)) continue;
          server.machine.up() ? server.machine.CutPower() : server.machine.Restart();
        }
        for (const auto& [window, count] :
             MostShown(rig, rig.world.Between(kSecond / 4, 2 * kSecond)))
          most[window] = std::max(most[window], count);
      }
      for (Rig::Server& server : rig.servers) server.machine.Restart();
      rig.world.RunFor(20 * kSecond);
      // The silence limit does not run for those that were the last to send.
      for (const Rig::Host& host : rig.hosts) {
        if (host.offered < host.batches.size()) rig.Retire(host);
      }
      rig.world.RunFor(20 * kSecond);
      for (const WindowInfo& info : rig.Reader(rig.servers[0]).Windows(kAllTime)) {
        Require(info.final && most[info.window] <= RequestsIn({info}),
                "window {} showed {} requests, and has {}", info.window, most[info.window],
                RequestsIn({info}));
      }
    });
  };
  RunSeeds(8, trial);
}

// Hosts stop and go on at any moment, and most workloads' clocks are nearly a window apart.
TEST(Origins, HostsThatComeAndGoNeverAddARequest) {
  const auto trial = [](size_t seed) {
    return RunTrial({.seed = seed, .duration = 30 * kSecond}, [seed](Rig& rig, Checker& checker) {
      rig.world.RunFor(rig.workload.start - rig.now());
      while (rig.now() < rig.workload.end) {
        for (Rig::Host& host : rig.hosts) {
          if (rig.world.Chance(0.3)) host.lag = rig.world.Chance(0.4) ? kForEver : 0;
        }
        for (Rig::Server& server : rig.servers) {
          if (seed / 8 % 2 == 1 && rig.world.Chance(0.08)) server.machine.Restart();
        }
        Count(rig, rig.world.Between(kSecond / 4, 2 * kSecond));
      }
      Lag(rig, "", 0);
      checker.Conclude();
    });
  };
  RunSeeds(16, trial);
}

// The requests whose callers and callees are either side of the step are in one run of the linkers.
TEST(Origins, AStepOfAnySizeChangesNoRequest) {
  constexpr Nanos kDuration = 6 * kSecond;
  const auto shapes = [](const Workload& workload) {
    std::multiset<std::tuple<uint64_t, uint32_t, size_t, Origin>> all;
    for (const Bytes& graphs : workload.graphs) {
      ForEachRequest(graphs.view(), [&](const Request& request) {
        const Link root = request.nodes[0].hop.link;
        all.emplace(root.connection, root.position, OwnNodes(request).size(), request.origin);
      });
    }
    return all;
  };
  for (const Nanos seconds : {61, 300, 3600, 30 * 24 * 3600}) {
    const Nanos step = seconds * kSecond;
    EXPECT_TRUE(shapes(SteppingWorkloadOf(step, kDuration)) ==
                shapes(SteppingWorkloadOf(1, kDuration)))
        << seconds;
    Play({.seed = kPlainSeed, .duration = kDuration, .replay = true, .clock_step = step},
         [](Rig&, Checker& checker) { checker.Conclude(); });
  }
}

// So a machine that was paused soon says that it is adrift, and its hops are no requests.
TEST(Origins, EveryAnswerToAnAppendTellsTheTime) {
  Play({.seed = kPlainSeed, .duration = 4 * kSecond}, [](Rig& rig, Checker&) {
    rig.world.RunFor(8 * kSecond);
    pb::AppendRequest ask;
    ask.set_version(kIngestVersion);
    std::optional<pb::AppendReply> reply;
    ClusterNetwork network(rig.hosts[0].machine.process(),
                           [&] { return rig.servers[0].node().cluster(); });
    network.Call(
        rig.servers[0].machine.address(), Network::Lane::kBulk, kAppendMethod, Pack(ask), kSecond,
        [&](const std::optional<Message>& answer) { reply = Unpack<pb::AppendReply>(answer); });
    ASSERT_TRUE(rig.world.RunUntil([&] { return reply.has_value(); }, kSecond));
    EXPECT_NEAR(reply->now(), rig.now(), 50 * kMillisecond);
    EXPECT_NE(reply->epoch(), 0);
  });
}

// The first half second is in no window yet when its host falls silent.
TEST(Origins, HostsThatDieBeforeTheirFirstWindowOrCallAddNoStoredRequest) {
  const auto trial = [](size_t seed) {
    Rig::Options options{.seed = seed, .duration = 16 * kSecond, .wanders = seed % 2 == 1};
    options.node.wait_for_hosts = 2 * kSecond;
    if (seed % 3 == 0) options.node.linker_bytes = 200;
    return RunTrial(options, [](Rig& rig, Checker&) {
      rig.world.RunFor(rig.workload.start - rig.now());
      for (Rig::Host& host : rig.hosts) {
        // A tier that was never heard, and tells no address, is in no network that is known.
        if (rig.options().wanders ? host.name().ends_with("-1") : rig.world.Chance(0.5)) continue;
        rig.world.After(rig.world.Between(0, kSecond), [&host] { host.lag = kForEver; });
      }
      Count(rig, 25 * kSecond);
      ClusterResults results = rig.Reader(*rig.AnyReady());
      for (const WindowInfo& info : results.Windows(kAllTime)) {
        for (const Bytes& graphs : results.Graphs(info.window, false)) {
          ForEachRequest(graphs.view(), [&](const Request& request) {
            const Hop& root = request.nodes[0].hop;
            Require((request.origin == Origin::kOutside) == (root.tier == "gateway") ||
                        root.doubts.Has(Doubt::kStartUnseen),
                    "a request at {} in window {} is {}", root.host, info.window,
                    kOriginNames[static_cast<size_t>(request.origin)]);
          });
        }
      }
    });
  };
  RunSeeds(12, trial);
}

// The link of a root from outside, or after `true`, that of a call that has time as external.
using Claim = std::tuple<bool, uint64_t, uint32_t>;

void AddClaims(const Bytes& graphs, std::set<Claim>& claims) {
  ForEachRequest(graphs.view(), [&](const Request& request) {
    const Link root = request.nodes[0].hop.link;
    if (request.origin == Origin::kOutside) claims.emplace(false, root.connection, root.position);
    for (const Step& step : request.path) {
      const Hop& hop = request.nodes[step.node].hop;
      const uint32_t call = hop.segments[step.segment].call;
      if (step.kind == Kind::kExternal && call != kNone)
        claims.emplace(true, hop.calls[call].link.connection, hop.calls[call].link.position);
    }
  });
}

// Hosts fall behind and take new addresses meanwhile, and stitchers restart.
void ExpectNoClaimContradicted(bool placed_front) {
  std::array<std::atomic<size_t>, 2> claimed{};
  const auto trial = [&](size_t seed) {
    const Rig::Options options{
        .seed = seed, .duration = 24 * kSecond, .wanders = true, .placed_front = placed_front};
    return RunTrial(options, [&](Rig& rig, Checker& checker) {
      std::set<Claim> provisional;
      std::set<Claim> final;
      for (const Bytes& graphs : rig.workload.graphs) AddClaims(graphs, final);
      rig.world.RunFor(rig.workload.start - rig.now());
      while (rig.now() < rig.workload.end) {
        for (Rig::Host& host : rig.hosts) {
          if (rig.world.Chance(0.05)) host.lag = rig.world.Chance(0.4) ? kForEver : 0;
        }
        for (Rig::Server& server : rig.servers) {
          if (seed % 2 == 1 && rig.world.Chance(0.03)) server.machine.Restart();
        }
        rig.world.RunFor(kSecond / 2);
        if (rig.AnyReady() == nullptr) continue;
        try {
          ClusterResults results = rig.Reader(*rig.AnyReady());
          for (const WindowInfo& info : results.Windows({WindowOf(rig.now()) - 6, kEndOfTime})) {
            if (info.stored()) continue;
            for (const Bytes& graphs : results.Graphs(info.window, false))
              AddClaims(graphs, provisional);
          }
        } catch (const Error&) {
          continue;  // A fault may cost time.
        }
      }
      for (const Claim& claim : provisional) {
        const auto& [external, connection, position] = claim;
        ++claimed[external];
        Require(final.contains(claim), "{:x} at {} was shown as {}", connection, position,
                external ? "external" : "from outside");
      }
      Lag(rig, "", 0);
      checker.Conclude();
    });
  };
  RunSeeds(8, trial);
  EXPECT_GT(claimed[0], 100);
  EXPECT_GT(claimed[1], 10);
}

TEST(Origins, NoFinalResultContradictsAProvisionalOutsideOrExternal) {
  ExpectNoClaimContradicted(/*placed_front=*/false);
}

TEST(Origins, NoFinalResultContradictsAProvisionalOneIfTheFrontTellsItsNetwork) {
  ExpectNoClaimContradicted(/*placed_front=*/true);
}

}  // namespace
}  // namespace stitch::trials
