// A worker waits for a tool, which waits for a hook. No job ties them to its request.
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

struct Children : testing::Test {
  Children() {
    trace.At(10).Receive(worker, client);
    trace.At(20).Add({.thread = starter, .object = tool, .type = Type::kFork});
    trace.Block(worker, Op::kWaitChild);
    trace.At(1'000).Add({.thread = tool, .object = hook, .type = Type::kFork});
    trace.Block(tool, Op::kWaitChild).At(1'500).Block(hook, Op::kSleep);
  }
  // Its first switch comes after its fork.
  Id Unborn(std::string name, Id process, Nanos first_run) {
    return trace.At(first_run).Thread(std::move(name), process);
  }
  static std::string_view ActorOf(const Hop& hop) { return hop.actors[Longest(hop).actor].name; }

  Trace trace;
  const Id worker = trace.Thread("worker"), starter = trace.Thread("starter");
  const Id tool = Unborn("tool", 2, 21), hook = Unborn("hook", 3, 1'001);
  const Id client = trace.Inbound();
};

TEST_F(Children, TheirTimeIsTheRequestsOwn) {
  trace.At(50'000).Unblock(hook).Wake(tool, hook).Add({.thread = hook, .type = Type::kEnd});
  trace.On(tool).Exit(tool).At(50'500).Wake(worker, tool).Add({.thread = tool, .type = Type::kEnd});
  const Sliced sliced = trace.On(worker).Exit(worker).At(50'600).Write(worker, client).Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(Spent(hop, Kind::kSleep), 48'500);
  EXPECT_EQ(Spent(hop, Kind::kIpc), 0);
  EXPECT_EQ(ActorOf(hop), "hook");
}

TEST_F(Children, ARuntimesMonitorThatWakesOneIsNoSleep) {
  const Id monitor = Unborn("monitor", 3, 2'001), word = trace.Object(ObjectKind::kFutex);
  trace.At(2'000).Unblock(hook).Add({.thread = hook, .object = monitor, .type = Type::kFork});
  trace.Await(hook, word);
  for (Nanos time = 2'010; time < 50'000; time += 8'000)
    trace.At(time).Block(monitor, Op::kSleep).At(time + 7'990).Unblock(monitor);
  trace.Signal(monitor, word, hook).Wake(tool, hook).On(tool).Exit(tool).Wake(worker, tool);
  const Sliced sliced = trace.On(worker).Exit(worker).At(50'600).Write(worker, client).Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kSleep), 500);
}

TEST_F(Children, OneThatIsKilledWasWaitingForItsOwn) {
  trace.At(50'000).Wake(tool, starter).On(tool).Exit(tool);
  trace.At(50'010).Wake(worker, tool).Add({.thread = tool, .type = Type::kEnd});
  const Sliced sliced = trace.On(worker).Exit(worker).At(50'600).Write(worker, client).Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kSleep), 48'500);
  EXPECT_EQ(ActorOf(sliced.hops[0]), "hook");
}

}  // namespace
}  // namespace stitch
