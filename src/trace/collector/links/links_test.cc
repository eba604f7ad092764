#include "trace/collector/links/links.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "trace/event/frame.h"

namespace stitch::links {
namespace {

using Headers = std::vector<std::pair<std::string, std::string>>;
using Named = std::pair<Id, Witness>;

constexpr Id kLoop = 1, kOther = 2, kStore = 3, kA = 4, kB = 5, kC = 6;
constexpr Named kNobody = {0, Witness::kOldest};

Headers Trace(int trace, int span = 1) {
  return {{"traceparent", fmt::format("00-{:032}-{:016}-01", trace, span)}};
}

struct Echo : testing::Test {
  Echo() {
    for (const Id thread : {kLoop, kOther})
      catalog.Define(ThreadInfo{.id = thread, .process = 100 + thread});
    for (const Id socket : {kStore, kA, kB, kC})
      catalog.Define(ObjectInfo{.id = socket, .kind = ObjectKind::kTcp, .accepted = socket >= kA});
  }
  std::optional<Event> Send(Id socket, Op op, const Headers& headers, std::string_view target,
                            uint8_t flags = kFrameBegins | kFrameEnds) {
    Marks marks;
    for (const auto& [name, value] : headers) marks.NoteHeader(name, value);
    marks.NoteTarget("GET", target);
    return links.Take({++now, thread, socket, 0, stream, Type::kFrame, op, flags}, socket >= kA,
                      &marks);
  }
  void Ask(Id client, const Headers& headers, std::string_view target = "/") {
    Send(client, Op::kRead, headers, target);
  }
  void Reply(Id client) { Send(client, Op::kWrite, {}, ""); }
  Named Call(const Headers& headers, std::string_view target = "/stock") {
    last = Send(kStore, Op::kWrite, headers, target).value_or(Event());
    return last.position != 0 ? Named(last.position, static_cast<Witness>(last.flags)) : kNobody;
  }
  void PassSomeOn() {
    for (int trace = 1000; trace < 1003; ++trace) {
      const std::string target = fmt::format("/{}", trace);
      Ask(kA, Trace(trace), target);
      Call(Trace(trace), target);
      Reply(kA);
    }
  }
  bool Points(Id client, Id read_from) {
    const Event read = {++now, kLoop, read_from, 0, 1, Type::kExit, Op::kRead};
    return links.Admit({++now, kLoop, kStore, client, 0, Type::kServes}, {&read, 1});
  }

  Catalog catalog{TierRules({}, "tier"), 0};
  Links links{catalog};
  Nanos now = kSecond;
  Id thread = kLoop;
  int32_t stream = 0;
  Event last;
};

TEST_F(Echo, AnIdCountsOnlyOnceItHasAgreed) {
  Ask(kB, Trace(1));
  EXPECT_EQ(Call(Trace(1, 7)), kNobody);
  PassSomeOn();
  EXPECT_EQ(Call(Trace(1, 8)), Named(kB, Witness::kUniqueId));
  EXPECT_EQ(last, (Event{now, kLoop, kStore, kB, 0, Type::kServes, Op::kOther, last.flags}));
  thread = kOther;
  EXPECT_EQ(Call(Trace(1, 9)), kNobody);
}

TEST_F(Echo, AnIdProvesNothingIfAnEarlierRequestHadItToo) {
  PassSomeOn();
  Ask(kA, Trace(1, 1)), Reply(kA);
  now += 10 * kSecond;
  Ask(kB, Trace(1, 2));
  EXPECT_EQ(Call(Trace(1, 3)), Named(kB, Witness::kContent));
}

TEST_F(Echo, TheLastOfABacklogIsStillFound) {
  PassSomeOn();
  for (stream = 1; stream <= 100; ++stream) Ask(kB, {}, "/orders");
  for (int turn = 1; turn < 100; ++turn) {
    stream = turn * 37 % 101;
    Reply(kB);
  }
  stream = 0;
  EXPECT_EQ(Call({}, "/orders"), Named(kB, Witness::kContent));
  EXPECT_EQ(last.value, 100 * 37 % 101);
}

TEST_F(Echo, ATargetNamesNoRequestOfAnotherTrace) {
  PassSomeOn();
  Ask(kA, Trace(1), "/orders");
  EXPECT_EQ(Call(Trace(2), "/orders"), kNobody);
  EXPECT_EQ(Call({}, "/orders"), Named(kA, Witness::kContent));
}

TEST_F(Echo, ATargetThatNeverVariesIsNoSignOfBeingPassedOn) {
  for (int request = 0; request < 10; ++request) {
    Ask(kA, {}, "/");
    EXPECT_EQ(Call({}, "/"), kNobody);
    Reply(kA);
  }
}

TEST_F(Echo, OtherFormatsNameARequestToo) {
  PassSomeOn();
  Ask(kA, {{"X-Request-ID", "f81d4fae-7dec"}});
  Ask(kB, {{"X-Amzn-Trace-Id", "Root=1-67891233-abcdef01"}});
  Ask(kC, {{"x-request-id", "-"}});
  EXPECT_EQ(Call({{"x-request-id", "f81d4fae-7dec"}}), Named(kA, Witness::kUniqueId));
  EXPECT_EQ(Call({{"x-amzn-trace-id", "Self=1-2;Root=1-67891233-abcdef01;Sampled=1"}}).first, kB);
  EXPECT_EQ(Call({{"x-request-id", "-"}}), kNobody);
}

TEST_F(Echo, SiblingsTieUnlessTheirOwnSpanIsPassedOn) {
  PassSomeOn();
  Ask(kA, Trace(1, 1));
  Ask(kB, Trace(1, 2));
  EXPECT_EQ(Call(Trace(1, 7)), Named(kA, Witness::kOldest));
  EXPECT_EQ(Call(Trace(1, 2)), Named(kB, Witness::kUniqueId));
  Reply(kA);
  EXPECT_EQ(Call(Trace(1, 8)), Named(kB, Witness::kContent));
  now += Requests::kIdsKept;
  EXPECT_EQ(Call(Trace(1, 9)), Named(kB, Witness::kContent));
}

TEST_F(Echo, AnIdOutlastsItsReplyAndSaysHowManyRequestsFollowed) {
  PassSomeOn();
  Ask(kA, Trace(1));
  Reply(kA);
  Ask(kA, Trace(2));
  EXPECT_EQ(Call(Trace(1)), Named(kA, Witness::kUniqueId));
  EXPECT_EQ(last.syscall, 1);
  now += Requests::kIdsKept;
  EXPECT_EQ(Call(Trace(1)), kNobody);
}

TEST_F(Echo, StreamsAreNamedAndEndInAnyOrder) {
  PassSomeOn();
  for (stream = 1; stream <= 3; stream += 2) Ask(kA, {}, "/same");
  stream = 3;
  Reply(kA);
  EXPECT_EQ(Call({}, "/same"), Named(kA, Witness::kContent));
  EXPECT_EQ(last.value, 1);
}

TEST_F(Echo, NoIdProvesAnythingJustAfterARequestMayHaveBeenMissed) {
  PassSomeOn();
  Ask(kA, Trace(1));
  Send(kB, Op::kRead, {}, "", kFrameLost);
  EXPECT_EQ(Call(Trace(1)), Named(kA, Witness::kContent));
}

TEST_F(Echo, AnIdThatAWorkerHasKeptSwitchesIdsOff) {
  PassSomeOn();
  Ask(kB, Trace(1));
  Call(Trace(1000));
  Send(kStore, Op::kRead, {}, "");
  Reply(kB);
  Ask(kB, Trace(2));
  EXPECT_EQ(Call(Trace(2)), kNobody);
}

TEST_F(Echo, AUserNarrowsATargetAndOrderBreaksTies) {
  for (const char* user : {"u=7", "u=8", "u=9"})
    Ask(kA, {{"cookie", user}}), Call({{"cookie", user}}, "/"), Reply(kA);
  Ask(kA, {{"cookie", "u=1"}});
  Ask(kB, {{"cookie", "u=1"}});
  Ask(kC, {{"cookie", "u=2"}, {"cookie", "theme=dark"}});
  EXPECT_EQ(Call({{"Cookie", "u=2; theme=dark"}}, "/"), Named(kC, Witness::kContent));
  EXPECT_EQ(Call({{"Cookie", "u=1"}}, "/"), Named(kA, Witness::kOldest));
  EXPECT_EQ(Call({{"Cookie", "u=1"}}, "/"), Named(kB, Witness::kOldest));
}

TEST_F(Echo, ATargetThatCallsOftenDoNotRepeatNamesNobody) {
  Ask(kA, {}, "/item/7");
  for (int item = 100; item < 200; ++item) {
    Call({}, fmt::format("/item/{}", item));
    EXPECT_EQ(Call({}, "/item/7"), kNobody);
  }
}

TEST_F(Echo, PointersCountOnceTheyAgreeAndUntilTheyDoNot) {
  for (int call = 0; call < 10; ++call) EXPECT_FALSE(Points(kA, kB));
  Points(kA, kA);
  Points(kB, kB);
  EXPECT_TRUE(Points(kA, kB));
  Ask(kA, Trace(1));
  Call(Trace(1));
  EXPECT_FALSE(Points(kB, kB));
  EXPECT_FALSE(Points(kC, kC));
}

}  // namespace
}  // namespace stitch::links
