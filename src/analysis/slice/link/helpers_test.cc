#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// Each request's thread has an executor call two servers, one task for each.
struct FanOut : testing::Test {
  struct Owner {
    Id thread, client, future;
  };

  FanOut() {
    for (Nanos time = 0; time < 100; time += 10) {
      trace.At(time).Await(helpers[0], queue).Await(helpers[1], queue).Receive(a.thread, a.client);
      for (const Id helper : helpers) trace.Signal(a.thread, queue, helper);
      for (const size_t i : {0, 1}) {
        trace.At(time + 1 + 2 * i).Await(a.thread, a.future).At(time + 2 + 2 * i);
        Call(helpers[i], i);
        trace.Signal(helpers[i], a.future, a.thread);
      }
      trace.Write(a.thread, a.client);
    }
    trace.At(200).Receive(a.thread, a.client).At(201).Receive(b.thread, b.client);
  }

  Owner NewOwner() {
    return {trace.Thread("owner"), trace.Inbound(), trace.Object(ObjectKind::kFutex)};
  }
  Id Call(Id helper, size_t server) {
    const Id socket = trace.Outbound(80 + server);
    trace.Write(helper, socket).Receive(helper, socket);
    return socket;
  }
  void ExpectCalls(const std::vector<uint64_t>& of_a, const std::vector<uint64_t>& of_b) {
    const Sliced sliced = trace.At(300).Write(a.thread, a.client).Write(b.thread, b.client).Slice();
    EXPECT_EQ(Callees(sliced.hops.end()[-2]), of_a);
    EXPECT_EQ(Callees(sliced.hops.back()), of_b);
  }

  Trace trace;
  const Owner a = NewOwner();
  const Owner b = NewOwner();
  const std::array<Id, 2> helpers = {trace.Thread("helper"), trace.Thread("helper")};
  const Id queue = trace.Object(ObjectKind::kFutex);
};

TEST_F(FanOut, TasksComeInTheOrderInWhichTheirOwnersBeganToWait) {
  trace.At(202).Await(b.thread, b.future).At(203).Await(a.thread, a.future).At(210);
  const std::vector<uint64_t> of_b = {Call(helpers[0], 0), Call(helpers[1], 1)};
  const std::vector<uint64_t> of_a = {Call(helpers[0], 0), Call(helpers[1], 1)};
  trace.At(220).Unblock(a.thread, 0).Unblock(b.thread, 0);
  ExpectCalls(of_a, of_b);
}

TEST_F(FanOut, ARequestCallsEachServerAsOftenAsIsUsual) {
  trace.At(210);
  const std::array calls = {Call(helpers[0], 0), Call(helpers[1], 0), Call(helpers[0], 1),
                            Call(helpers[0], 1)};
  ExpectCalls({calls[0], calls[2]}, {calls[1], calls[3]});
}

TEST_F(FanOut, AWakeClaimsOnlyAsManyCallsAsATaskUsuallyMakes) {
  trace.At(202).Await(a.thread, a.future).At(203).Await(b.thread, b.future).At(210);
  const std::array calls = {Call(helpers[0], 0), Call(helpers[1], 1), Call(helpers[0], 0),
                            Call(helpers[1], 1)};
  trace.Signal(helpers[1], b.future, b.thread).At(220).Unblock(a.thread, 0);
  ExpectCalls({calls[0], calls[1]}, {calls[2], calls[3]});
}

TEST_F(FanOut, AWakeGivesNoRequestACallThatIsOlderThanIt) {
  trace.At(210);
  const std::vector<uint64_t> calls = {Call(helpers[0], 0), Call(helpers[0], 1)};
  const Owner late = NewOwner();
  trace.At(220).Receive(late.thread, late.client).Await(late.thread, late.future);
  trace.At(230).Signal(helpers[0], late.future, late.thread);
  const Sliced sliced = trace.At(300).Write(a.thread, a.client).Slice();
  EXPECT_EQ(Callees(sliced.hops.end()[-3]), calls);
}

TEST_F(FanOut, AnUnusualNumberOfCallsMarksTheRequestsThatWereInHandToo) {
  trace.At(210);
  Call(helpers[0], 0), Call(helpers[1], 1), Call(helpers[0], 0);
  const Sliced sliced =
      trace.At(300).Write(a.thread, a.client).At(310).Write(b.thread, b.client).At(500'000).Slice();
  EXPECT_EQ(sliced.hops.end()[-2].calls.size(), 2);
  for (size_t i = 0; i < sliced.hops.size(); ++i)
    EXPECT_EQ(sliced.hops[i].doubts.Has(Doubt::kAmbiguous), i + 2 >= sliced.hops.size()) << i;
}

TEST_F(FanOut, ATaskThatOutlivesItsRequestStaysWithIt) {
  trace.At(202).Signal(a.thread, queue, helpers[0]).Await(a.thread, a.future).At(210);
  const Id slow = trace.Outbound(80);
  trace.Write(helpers[0], slow).At(220).Unblock(a.thread, -ETIMEDOUT).Write(a.thread, a.client);
  trace.At(230).Receive(helpers[0], slow);
  const Id late = Call(helpers[0], 1);
  const Sliced sliced = trace.At(300).Write(b.thread, b.client).Slice();
  EXPECT_EQ(Callees(sliced.hops.end()[-2]), (std::vector<uint64_t>{slow, late}));
  EXPECT_TRUE(sliced.hops.back().calls.empty());
}

TEST_F(FanOut, AThreadThatOutlivesTheRequestThatStartedItStaysWithIt) {
  const Id child = trace.Thread("child");
  trace.At(202).Add({.thread = a.thread, .object = child, .type = Type::kFork});
  trace.At(203).Write(a.thread, a.client).At(210);
  const Id late = Call(child, 0);
  const Sliced sliced = trace.At(300).Write(b.thread, b.client).Slice();
  EXPECT_EQ(Callees(sliced.hops.end()[-2]), std::vector<uint64_t>{late});
  EXPECT_TRUE(sliced.hops.back().calls.empty());
}

// The later request gave its tasks first. All were done before either thread had to wait.
TEST_F(FanOut, TasksThatAreGivenOutOfTurnAreRightOrInDoubt) {
  trace.At(210);
  const std::vector<uint64_t> of_b = {Call(helpers[0], 0), Call(helpers[1], 1)};
  Call(helpers[0], 0), Call(helpers[1], 1);
  const Hop hop = trace.At(300)
                      .Write(a.thread, a.client)
                      .Write(b.thread, b.client)
                      .At(500'000)
                      .Slice()
                      .hops.back();
  EXPECT_TRUE(Callees(hop) == of_b || !hop.doubts.empty());
}

}  // namespace
}  // namespace stitch
