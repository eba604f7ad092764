#include "cluster/ingest/workbench.h"

#include <gmock/gmock.h>

#include "base/sim/world.h"

namespace stitch {
namespace {

TEST(Workbench, RunsWhatFitsInOrderAndALargeJobAlone) {
  sim::World world(1);
  sim::Machine& machine = world.AddMachine("node");
  machine.Start([](sim::Process&) { return nullptr; });
  Workbench workbench(machine.process(), 10);
  std::vector<uint64_t> ended;
  for (const uint64_t bytes : {6, 7, 30, 1}) {
    workbench.Run(bytes, [] {}, [&, bytes] { ended.push_back(bytes); });
  }
  // Had they all started, each would be done within the longest time of one job.
  machine.compute_time = 1000 * kSecond;
  world.RunFor(10 * kMillisecond);
  EXPECT_THAT(ended, ::testing::ElementsAre(6));
  world.RunFor(3000 * kSecond);
  EXPECT_THAT(ended, ::testing::ElementsAre(6, 7, 30, 1));
}

}  // namespace
}  // namespace stitch
