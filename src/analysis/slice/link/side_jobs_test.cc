// Calls that are not made for the request in hand. They may count as its work, but must not be
// proven to.
#include "analysis/slice/trace_test.h"
#include "base/core/known_bug.h"
#include "trace/event/task.h"

namespace stitch {
namespace {

struct SideJobs : testing::Test {
  void Ask(Id server) { trace.Write(thread, server).At(now += 100).Receive(thread, server); }
  void Step(TaskStep step, int task, int32_t value) {
    trace.At(now += 10).Add({0, thread, 0, static_cast<uint32_t>(task), value, Type::kTask,
                             Op::kOther, static_cast<uint8_t>(step)});
  }
  void Run(int task) { Step(TaskStep::kRun, task, task); }
  // How the last request is tied to the call to `metrics`, if it is.
  std::optional<Evidence> Tie() {
    const Sliced sliced = trace.Slice();
    for (const Call& call : sliced.hops.at(sliced.hops.size() - 1).calls) {
      if (call.link.connection == metrics) return call.evidence;
    }
    return std::nullopt;
  }

  Trace trace;
  Nanos now = 0;
  const Id thread = trace.Thread("server");
  const Id client = trace.Inbound();
  const Id database = trace.Outbound(5432), metrics = trace.Outbound(8125);
};

TEST_F(SideJobs, OfATimerInTheTurnThatReadsARequestAreNotProven) {
  for (int request = 0; request <= 100; ++request) {
    trace.Block(thread, Op::kPoll, 0, 1, kTimed).At(now += 1'000).Unblock(thread);
    trace.Receive(thread, client).Write(thread, database);
    if (request == 100) trace.Write(thread, metrics);
    trace.Block(thread, Op::kPoll, 0, 1'024, kTimed).At(now += 100).Unblock(thread);
    if (request == 100) trace.Receive(thread, metrics);
    trace.Receive(thread, database).Write(thread, client);
  }
  EXPECT_EQ(Tie(), Evidence::kInferred);
}

TEST_F(SideJobs, ThatAThreadStartsByTheClockInMidRequestAreNotProven) {
  for (int request = 0; request <= 100; ++request) {
    trace.At(now += 1'000).Receive(thread, client);
    Ask(database);
    if (request == 100) Ask(metrics);
    trace.Write(thread, client);
  }
  const std::optional<Evidence> tie = Tie();
  KnownBug("a job in mid-request is proven to be its work",
           [&] { EXPECT_NE(tie, Evidence::kProven); });
}

TEST_F(SideJobs, ForALaterRequestOfAKindThatSeldomCallsAreNotProven) {
  const Id later = trace.Inbound();
  for (int request = 0; request < 100; ++request) {
    trace.At(now += 1'000).Receive(thread, client);
    if (request % 2 == 0) Ask(database);
    trace.Write(thread, client);
  }
  trace.At(now += 1'000).Receive(thread, later).At(now += 10).Receive(thread, client);
  Ask(database), Ask(metrics);
  trace.Write(thread, client).Write(thread, later);
  EXPECT_EQ(Tie(), Evidence::kInferred);
}

TEST_F(SideJobs, OfAGoroutineThatItsRequestWaitsForAreNotProven) {
  constexpr int kHandler = 1, kWorker = 2;
  Run(kHandler), trace.Receive(thread, client), Step(TaskStep::kStart, kWorker, kWorker);
  Run(kWorker), Ask(metrics), Ask(database), Step(TaskStep::kReady, kHandler, 0);
  Run(kHandler), trace.Write(thread, client);
  const std::optional<Evidence> tie = Tie();
  KnownBug("a goroutine's side job is proven to be its request's work",
           [&] { EXPECT_NE(tie, Evidence::kProven); });
}

}  // namespace
}  // namespace stitch
