// Hosts that have been passed: those that stay dead, and those that come back.
#include "cluster/results/link/link_service.h"
#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

// While etcd is full their gaps cannot be closed, so whatever the join read would be late.
TEST(DeadHosts, ThatAreBackDoNotCarryTheJoinPastThemselves) {
  Play({.duration = 40 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.retirement = true;
    checker.Watch(10 * kSecond);
    for (Rig::Host& host : rig.hosts) host.lag = sim::kForever;
    rig.world.RunFor(2 * kSecond);
    for (Rig::Host& host : rig.hosts) rig.Retire(host);
    rig.world.RunFor(15 * kSecond);
    const Nanos stored = rig.servers[0].node().Status().stored_before();
    Window linked = 0;
    rig.world.on_call = [&](auto&, auto&, std::string_view method, const Message& message) {
      if (method != results::kLink.name) return;
      const auto link = *Unpack<results::wire::LinkRequest>(message);
      if (!link.placement().preview()) linked = link.windows().end();
    };
    rig.world.faults.etcd_full = true;
    for (Rig::Host& host : rig.hosts) host.lag = 0;
    rig.world.RunFor(10 * kSecond);
    rig.world.on_call = nullptr;
    rig.world.faults.etcd_full = false;
    EXPECT_LE(linked, WindowOf(stored));
    checker.Conclude();
  });
}

// An hour's worth of one every 45 s, with a wait that is as much shorter.
TEST(DeadHosts, ThatPileUpLeaveCpuMemoryAndTheAgeOfStoredResultsLevel) {
  constexpr int kDeaths = 80;
  constexpr int kLooks = 12;
  constexpr Nanos kApart = 3 * kSecond;
  Rig::Options options{
      .duration = kDeaths * kApart + 10 * kSecond,
      .node = {.wait_for_hosts = 2 * kApart, .keep_graphs = 10 * kSecond},
      .prepare = [](sim::Machine& machine) { machine.cores = machine.magnify = 1; },
      .hosts = 4};
  Play(options, [](Rig& rig, Checker&) {
    struct Quarter {
      Nanos cpu = 0;
      std::vector<uint64_t> memory;
      Nanos age = 0;
    };
    std::array<Quarter, 4> quarters;
    const auto cpu = [&] {
      Nanos sum = 0;
      for (Rig::Server& server : rig.servers) sum += server.machine.process().CpuUsage().cpu;
      return sum;
    };
    rig.world.RunFor(8 * kSecond);
    for (int death = 0; death < kDeaths; ++death) {
      Quarter& quarter = quarters[4 * death / kDeaths];
      rig.OpenAndDie(fmt::format("spot-{}", death));
      quarter.cpu -= cpu();
      for (int look = 0; look < kLooks; ++look) {
        rig.world.RunFor(kApart / kLooks);
        const pb::ClusterStatus status = rig.servers[0].node().Status();
        quarter.age = std::max(quarter.age, rig.now() - status.stored_before());
        for (const auto& node : status.nodes())
          quarter.memory.push_back(node.usage().memory_bytes());
      }
      quarter.cpu += cpu();
    }
    ASSERT_EQ(rig.servers[0].node().Status().hosts_size(), kDeaths + rig.hosts.size());
    const auto median = [](std::vector<uint64_t> all) {
      std::ranges::sort(all);
      return all[all.size() / 2];
    };
    EXPECT_LT(quarters[3].cpu, quarters[0].cpu * 11 / 10);
    EXPECT_LT(median(quarters[3].memory), median(quarters[0].memory) * 11 / 10);
    EXPECT_LT(quarters[3].age, 3 * kApart);
  });
}

}  // namespace
}  // namespace stitch::trials
