#include <gtest/gtest.h>

#include <memory>

#include "base/core/known_bug.h"
#include "trace/collector/bpf/records.h"
#include "trace/collector/calls/descriptors.h"
#include "trace/collector/calls/omissions.h"
#include "trace/collector/calls/overlaps.h"
#include "trace/collector/calls/overtaken.h"

namespace stitch {
namespace {

Event Write(Nanos micros, Id thread, uint32_t position, int32_t bytes, uint8_t kind) {
  return {
      kSecond + micros * kMicrosecond, thread, 9, position, bytes, Type::kExit, Op::kWrite, kind};
}

Event Entry(Nanos micros, Id thread) {
  return {kSecond + micros * kMicrosecond, thread, 9, 0, 0, Type::kEnter, Op::kWrite};
}

Event SwitchIn(Nanos micros, Id thread) {
  return {.time = kSecond + micros * kMicrosecond, .thread = thread, .type = Type::kSwitchIn};
}

// A letter for each exit: s for sure and u for unsure.
std::string Check(std::vector<Event>& events,
                  const std::unique_ptr<Overlaps>& overlaps = std::make_unique<Overlaps>()) {
  overlaps->Begin(events);
  for (size_t index = 0; index < events.size(); ++index) {
    const Event& event = events[index];
    if (event.type == Type::kEnter) overlaps->Enter(index);
    if (event.type == Type::kExit) overlaps->Check(index);
    if (event.type != Type::kEnter) overlaps->NoteRunning(event);
  }
  std::string letters;
  for (const Event& event : events) {
    if (event.type == Type::kExit) letters += event.flags == 0 ? 's' : 'u';
  }
  return letters;
}

TEST(Overlaps, TcpWritesAreUnsureWhileOneHasNotReturned) {
  std::vector events = {Write(0, 1, 0, 4, FLAG_SOCKET),  Write(1, 2, 4, 4, FLAG_SOCKET),
                        Write(2, 1, 12, 4, FLAG_SOCKET), Write(3, 2, 16, 4, FLAG_SOCKET),
                        Write(4, 1, 16, 4, FLAG_SOCKET), Write(5, 1, 20, 4, FLAG_SOCKET)};
  EXPECT_EQ(Check(events), "ssuuus");
}

TEST(Overlaps, BytesThatNoCallMovedAreForgiven) {
  std::vector events = {Write(0, 1, 0, 4, FLAG_SOCKET), Write(1, 1, 100, 4, FLAG_SOCKET),
                        Write(20'000, 1, 104, 4, FLAG_SOCKET)};
  EXPECT_EQ(Check(events), "sus");
}

TEST(Overlaps, ThePipeWritesThatAnotherThreadMayHavePassedAreUnsure) {
  for (const Nanos stall : {2, 5000}) {
    std::vector events = {Write(0, 2, 0, 4, FLAG_COUNTED),
                          SwitchIn(400, 1),
                          Write(500, 1, 4, 4, FLAG_COUNTED),
                          Write(520, 1, 8, 4, FLAG_COUNTED),
                          Write(520 + stall, 2, 12, 4, FLAG_COUNTED),
                          Write(20'003, 1, 16, 4, FLAG_COUNTED | FLAG_PROMPT)};
    EXPECT_EQ(Check(events), "suuus");
  }
}

TEST(Overlaps, PipeWritesOfAnEarlierPollThatMayHaveBeenPassedAreUnsure) {
  const auto overlaps = std::make_unique<Overlaps>();
  std::vector passing = {SwitchIn(0, 2), SwitchIn(400, 1), Write(500, 1, 0, 4, FLAG_COUNTED)};
  std::vector slow = {Write(5'000, 2, 4, 4, FLAG_COUNTED)};
  const std::string sent = Check(passing, overlaps);
  EXPECT_EQ(Check(slow, overlaps), "u");
  KnownBug("they have been sent as sure", [&] { EXPECT_EQ(sent, "u"); });
}

TEST(Overlaps, ALongerStallReachesBackPastAShorterOne) {
  std::vector events = {SwitchIn(0, 3),
                        Write(100, 1, 0, 4, FLAG_COUNTED),
                        SwitchIn(200, 2),
                        Write(300, 1, 4, 4, FLAG_COUNTED),
                        Write(400, 2, 8, 4, FLAG_COUNTED),
                        Write(500, 3, 12, 4, FLAG_COUNTED)};
  EXPECT_EQ(Check(events), "uuuu");
}

TEST(Overlaps, ThreadsThatTakeTurnsAreSureHoweverQuickly) {
  std::vector events = {Write(0, 2, 0, 4, FLAG_COUNTED), SwitchIn(1, 1), Entry(1, 1),
                        Write(2, 1, 4, 4, FLAG_COUNTED)};
  EXPECT_EQ(Check(events), "ss");
}

TEST(Overlaps, AWriteMayBePassedJustBeforeItIsPreempted) {
  std::vector events = {Write(0, 2, 0, 4, FLAG_COUNTED), Entry(2, 1),
                        Write(50'000, 1, 4, 4, FLAG_COUNTED)};
  EXPECT_EQ(Check(events), "uu");
}

TEST(Overlaps, WritesThroughTheKernelsTlsCoverTheirRecords) {
  std::vector events = {Write(0, 1, 0, 900, FLAG_SOCKET), Write(1, 1, 922, 100, FLAG_KERNEL_TLS),
                        Write(2, 1, 1044, 50, FLAG_KERNEL_TLS)};
  EXPECT_EQ(Check(events), "sss");
  EXPECT_EQ(std::pair(events[1].position, events[1].value), std::pair(900U, 122));
  EXPECT_EQ(std::pair(events[2].position, events[2].value), std::pair(1022U, 72));
}

TEST(Overtaken, AWriteIsEnteredBeforeItsBytesAreRead) {
  const auto read = [](Nanos micros, uint32_t position) {
    Event event = Write(micros, 2, position, 4, FLAG_COUNTED);
    event.op = Op::kRead;
    return event;
  };
  const Event exit = Write(43, 1, 4, 4, FLAG_COUNTED);
  const Event wake = {.time = exit.time, .thread = 1, .object = 2, .type = Type::kWake};
  std::vector events = {read(0, 0), read(10, 4), Entry(40, 1), wake, exit};
  Overtaken overtaken;
  for (const size_t end : {1, 2, 5}) overtaken.Mend(std::span(events).first(end));
  EXPECT_EQ(events, (std::vector{read(0, 0), Entry(10, 1), read(10, 4), wake, exit}));
}

// Threads 1 to 3 of one process, and objects 11 to 13, which all get one descriptor.
class OneDescriptor : public testing::Test {
 protected:
  OneDescriptor() {
    for (Id id = 1; id <= 3; ++id) {
      catalog_.Define(ThreadInfo{.id = id, .pid = 7});
      catalog_.Define(ObjectInfo{.id = 10 + id});
    }
  }

  void Use(Id thread, Id object) {
    descriptors_->Use(thread, 5, object);
    descriptors_->NoteExit(thread);
  }

  Id Close(Id thread, Id successor = 0) { return descriptors_->Close(thread, 5, successor); }

  Catalog catalog_{TierRules({}, "tier"), 0};
  std::unique_ptr<Descriptors> descriptors_ = std::make_unique<Descriptors>(catalog_);
};

TEST_F(OneDescriptor, ClosesThatOverlapEachHaveTheirOwnObject) {
  Use(1, 11);
  Use(2, 12);
  EXPECT_EQ(Close(1), 11);
  EXPECT_EQ(Close(2), 12);
}

TEST_F(OneDescriptor, ACloseOutlastsSeveralLaterUsers) {
  Use(1, 11);
  Use(2, 12);
  Use(3, 13);
  EXPECT_EQ(Close(1, 13), 11);
  EXPECT_EQ(Close(3), 13);
  EXPECT_EQ(Close(2), 12);
}

TEST_F(OneDescriptor, AnotherThreadThanItsUserMayCloseIt) {
  Use(1, 11);
  Use(2, 12);
  EXPECT_EQ(Close(3, 12), 11);
}

TEST_F(OneDescriptor, AnObjectThatWentUnseenIsNotThatOfALaterClose) {
  Use(1, 11);
  Use(2, 12);
  descriptors_->NoteExit(1);
  EXPECT_EQ(Close(1), 12);
}

int Missing(std::string_view letters) {
  Omissions omissions;
  int missing = 0;
  for (const char letter : letters) {
    const Type type = letter == 'i'   ? Type::kSwitchIn
                      : letter == 'w' ? Type::kWake
                      : letter == 'x' ? Type::kExit
                                      : Type::kSwitchOut;
    const Off off = letter == 's' ? Off::kSleeping : Off::kPreempted;
    missing += omissions.Before({1, 1, 1, 0, 0, type, Op::kOther, static_cast<uint8_t>(off)});
  }
  return missing;
}

// The letters are for a sleep, a preemption, a wake, a switch in and an exit.
TEST(Omissions, CountsTheSwitchesAndWakesThatMustHaveBeen) {
  EXPECT_EQ(Missing("piswixpixwsix"), 0);
  EXPECT_EQ(Missing("pisix"), 1);
  EXPECT_EQ(Missing("piswx"), 1);
  EXPECT_EQ(Missing("pisx"), 2);
}

}  // namespace
}  // namespace stitch
