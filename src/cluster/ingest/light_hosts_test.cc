// A host that cuts one batch for each window is as fresh and as safe as one that cuts five.
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"
#include "trace/ship/producer_test.h"

namespace stitch {
namespace {

TEST(LightHosts, CallOnceAWindowAndPassItAtOnce) {
  Rig rig({.hosts = 0});
  for (int i = 0; i < 12; ++i) {
    sim::Machine& host = rig.world.AddMachine(fmt::format("host{}", i));
    host.clock_error = i * 70 * kMillisecond;
    Producer::Start(host, {.cluster = {"node0"}}).light = true;
  }
  rig.world.RunFor(8 * kSecond - rig.world.now() + 250 * kMillisecond);
  int appends = 0;
  rig.world.on_call = [&](auto&, auto&, std::string_view method, auto&) {
    appends += method == kAppendMethod;
  };
  for (int window = 0; window < 10; ++window) {
    rig.world.RunFor(kWindowLength);
    ASSERT_EQ(rig.state().roster_size(), 12);
    for (const pb::Tenure& tenure : rig.state().roster()) {
      const IngestNode& owner =
          *rig.IngestOf(*rig.world.Find(AddressOf(rig.state(), tenure.owner())));
      EXPECT_EQ(owner.LocalProgress(tenure.id())->complete_before,
                WindowOf(sim::kEpoch + rig.world.now()));
    }
  }
  rig.world.on_call = nullptr;
  EXPECT_EQ(appends, 12 * 10);
}

TEST(LightHosts, SpoolOnlyWhenCutOffAndThenWithinAboutASecond) {
  Rig rig({.nodes = 1, .hosts = 0});
  sim::Machine& host = rig.world.AddMachine("host");
  Producer& producer = Producer::Start(host, {.cluster = {"node0"}});
  producer.light = true;
  const auto spools = [&] { return producer.shipper.counts().spooled > 0; };
  rig.world.RunFor(4 * kSecond);
  EXPECT_FALSE(rig.world.RunUntil(spools, 5 * kSecond));
  rig.world.RunUntil([&] { return producer.shipper.drained(); }, kSecond);
  rig.world.blocked.emplace("host", "node0");
  const Nanos unsent_from = producer.next.progress;
  ASSERT_TRUE(rig.world.RunUntil(spools, 3 * kSecond));
  EXPECT_LT(host.process().Steady() - unsent_from, 1150 * kMillisecond);
}

}  // namespace
}  // namespace stitch
