#include "cluster/ingest/slicing_queue.h"

#include <gmock/gmock.h>

#include <set>

#include "base/sim/world.h"

namespace stitch {
namespace {

TEST(SlicingQueue, RunsWhatFitsInOrderAndALargeJobAlone) {
  sim::World world(1);
  sim::Machine& machine = world.AddMachine("node");
  machine.Start([](sim::Process&) { return nullptr; });
  SlicingQueue queue(machine.process(), 10);
  std::vector<uint64_t> ended;
  for (const uint64_t bytes : {6, 7, 30, 1}) {
    queue.Run({bytes, [] {}, [&, bytes] { ended.push_back(bytes); }});
  }
  // Had they all started, each would be done within the longest time of one job.
  machine.compute_time = 1000 * kSecond;
  world.RunFor(10 * kMillisecond);
  EXPECT_THAT(ended, ::testing::ElementsAre(6));
  world.RunFor(3000 * kSecond);
  EXPECT_THAT(ended, ::testing::ElementsAre(6, 7, 30, 1));
}

TEST(SlicingQueue, ATurnLastsUntilItIsGivenUpAndShowsWhenOthersWait) {
  sim::World world(1);
  sim::Machine& machine = world.AddMachine("node");
  machine.Start([](sim::Process&) { return nullptr; });
  SlicingQueue queue(machine.process(), 10);
  std::vector<std::unique_ptr<SlicingQueue::Turn>> turns;
  const auto ask = [&](uint64_t bytes) {
    queue.AskForTurn(bytes, [&](auto turn) { turns.push_back(std::move(turn)); });
    world.RunFor(kSecond);
  };
  ask(30);
  EXPECT_FALSE(queue.contended()) << "one that is too large has nothing to gain by ending";
  ask(4);
  ask(4);
  EXPECT_EQ(turns.size(), 1);
  EXPECT_TRUE(queue.contended());
  turns.clear();
  world.RunFor(kSecond);
  ASSERT_EQ(turns.size(), 2);
  EXPECT_FALSE(queue.contended());
  turns[0]->Resize(7);
  EXPECT_TRUE(queue.overdrawn());
}

TEST(SlicingQueue, SmallJobsShareAThreadAndLargeOnesDoNot) {
  for (const uint64_t input_bytes : {100, 1 << 20}) {
    sim::World world(1);
    sim::Machine& machine = world.AddMachine("node");
    machine.Start([](sim::Process&) { return nullptr; });
    SlicingQueue queue(machine.process(), 10);
    std::multiset<Nanos> ends;
    for (int i = 0; i < 5; ++i) {
      queue.Run({0,
                 [] {},
                 [&] { ends.insert(world.now()); },
                 {Rank::kFresh, Demand::kSlice, input_bytes}});
    }
    world.RunFor(kSecond);
    ASSERT_EQ(ends.size(), 5);
    EXPECT_EQ(ends.count(*ends.begin()), input_bytes == 100 ? 5 : 1);
  }
}

}  // namespace
}  // namespace stitch
