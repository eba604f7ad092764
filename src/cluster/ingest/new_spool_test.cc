// A host's very first run, with the cluster away from its start to its stop.
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"
#include "trace/ship/producer_test.h"

namespace stitch {
namespace {

// Whether, after a second run, the first one's events have arrived or are said to be lost, if it
// has not ended with an error.
bool IsAccountedFor(const sim::FakeDisk::Faults& faults) {
  Rig rig({.hosts = 0});
  sim::Machine& host = rig.world.AddMachine("host");
  uint64_t made = 0;
  bool failed = false;
  const auto run = [&] {
    Producer& producer =
        Producer::Start(host, {.cluster = {"node0", "node1", "node2"}, .spool_bytes = 1 << 30});
    rig.world.RunFor(5 * kSecond);
    producer.next.last = true;
    rig.world.RunFor(2 * kSecond);
    producer.shipper.DipIntoReserve();
    producer.shipper.Flush();
    rig.world.RunFor(10 * kSecond);
    failed |= producer.shipper.failure().has_value();
    made += producer.next.first_event;
    host.Kill();
  };
  for (int i = 0; i < rig.nodes(); ++i) rig.world.blocked.emplace("host", rig.node(i).address());
  host.disk().faults = faults;
  run();
  const uint64_t first = made;
  rig.world.blocked.clear();
  host.disk().faults = {};
  run();
  const auto status = rig.Ask<pb::ClusterStatus>(rig.node(0), kStatusMethod, pb::StatusRequest());
  EXPECT_GE(status.acknowledged(), made - first);
  EXPECT_EQ(failed, faults.locked);
  return failed ||
         status.acknowledged() + status.lost(static_cast<int>(Loss::kSpoolFull)) == made ||
         !status.missing().empty();
}

TEST(NewSpool, OnADiskThatCanMakeNoFileLosesNothingUnreported) {
  EXPECT_TRUE(IsAccountedFor({}));
  EXPECT_TRUE(IsAccountedFor({.capacity = 0}));
  EXPECT_TRUE(IsAccountedFor({.locked = true}));
}

}  // namespace
}  // namespace stitch
