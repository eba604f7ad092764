#include "cluster/ingest/slicing_queue.h"

#include <gmock/gmock.h>

#include "base/sim/world.h"

namespace stitch {
namespace {

TEST(SlicingQueue, RunsWhatFitsInOrderAndALargeJobAlone) {
  sim::World world(1);
  sim::Machine& machine = world.AddMachine("node");
  machine.Start([](sim::Process&) { return nullptr; });
  SlicingQueue queue(machine.process(), 10, 4);
  std::vector<uint64_t> ended;
  for (const uint64_t bytes : {6, 7, 30, 1}) {
    queue.Run({bytes, false, [] {}, [&, bytes] { ended.push_back(bytes); }});
  }
  // Had they all started, each would be done within the longest time of one job.
  machine.compute_time = 1000 * kSecond;
  world.RunFor(10 * kMillisecond);
  EXPECT_THAT(ended, ::testing::ElementsAre(6));
  world.RunFor(3000 * kSecond);
  EXPECT_THAT(ended, ::testing::ElementsAre(6, 7, 30, 1));
}

TEST(SlicingQueue, ABacklogGetsOneThreadBesideFreshJobsAndAllWhenTheyAreDone) {
  sim::World world(1);
  sim::Machine& machine = world.AddMachine("node");
  machine.Start([](sim::Process&) { return nullptr; });
  machine.cores = 1;  // So that jobs end in the order in which they were let go.
  SlicingQueue queue(machine.process(), 10, 2);
  std::string ended;
  for (const char job : std::string("ffbbbff")) {
    queue.Run({0, job == 'b', [] {}, [&, job] { ended += job; }});
  }
  world.RunFor(kSecond);
  EXPECT_EQ(ended, "ffbffbb");
}

}  // namespace
}  // namespace stitch
