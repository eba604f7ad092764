// Connections that are turned away before their first request.
#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr uint8_t kOfHandshake = kFrameControl | kFrameInTls;

struct TurnedAway : testing::Test {
  TurnedAway() { trace.Receive(thread, client).At(10).Call(thread, Op::kConnect, server); }

  void Answer() { trace.Block(thread, Op::kPoll).At(100).Unblock(thread).Receive(thread, server); }
  void Greet() {
    trace.Write(thread, server).Frame(thread, Framing::kUnknown, kOfHandshake);
    Answer();
    trace.Frame(thread, Framing::kUnknown, kOfHandshake);
  }
  void Fail(Code code, uint8_t flags) {
    trace.Add({0, thread, server, code, 0, Type::kCode});
    trace.Frame(thread, Framing::kUnknown, flags, 0, 0, Status::kFailed);
  }
  // Of the calls that were refused.
  std::vector<Code> Codes() {
    trace.At(110).Call(thread, Op::kClose, server).Write(thread, client);
    const Sliced sliced = trace.At(kSecond / kUnit).Slice();
    std::vector<Code> codes;
    for (const Call& call : sliced.hops.at(0).calls) {
      if (call.outcome == Outcome::kRefused && call.server.port == 443) codes.push_back(call.code);
    }
    return codes;
  }

  Trace trace;
  const Id thread = trace.Thread("server"), client = trace.Inbound(), server = trace.Outbound(443);
};

TEST_F(TurnedAway, AnErrorInPlaceOfAGreetingIsARefusal) {
  constexpr Code kTooMany = MakeCode(CodeFamily::kMysql, 1040);
  Answer();
  Fail(kTooMany, 0);
  EXPECT_EQ(Codes(), std::vector{kTooMany});
}

TEST_F(TurnedAway, AHandshakeThatEndsInAnAlertIsARefusal) {
  Greet();
  trace.Write(thread, server, 7);
  Fail(CodeOfHandshake(true, 45), kOfHandshake | kFrameGoodbye);
  EXPECT_EQ(Codes(), std::vector{CodeOfHandshake(true, 45)});
}

TEST_F(TurnedAway, ACallerThatClosesOnTheServersHelloHasBrokenOffTheHandshake) {
  Greet();
  EXPECT_EQ(Codes(), std::vector{CodeOfHandshake(true)});
}

TEST_F(TurnedAway, AFinishedHandshakeIsNoRefusalThoughNoRequestFollows) {
  Greet();
  trace.Write(thread, server, 80).Frame(thread, Framing::kUnknown, kOfHandshake);
  EXPECT_THAT(Codes(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace stitch
