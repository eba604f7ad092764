#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <random>

#include "analysis/graph/queue_notes.h"
#include "analysis/slice/trace_test.h"
#include "trace/event/task.h"

namespace stitch {
namespace {

constexpr Nanos kMs = 1000;  // About, in units.
constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;

// Times are in milliseconds.
class Works : public testing::Test, public Trace {
 public:
  Works& Ms(Nanos time) { return At(time * kMs), *this; }

  Works& Step(Id thread, Id object, QueueStep step, const std::vector<MessageMark>& marks,
              int32_t value = 1) {
    Add({0, thread, object, queue, value, Type::kQueue, Op::kOther, static_cast<uint8_t>(step)});
    for (const MessageMark mark : marks)
      Add({0, thread, object, static_cast<uint32_t>(mark), 0, Type::kMessage});
    return *this;
  }
  void Ask(Id thread, Id socket) { Write(thread, socket).Frame(thread, Framing::kRedis, kWhole); }
  void Hear(Id thread, Id socket) {
    Receive(thread, socket).Frame(thread, Framing::kRedis, kWhole, 0, 0, Status::kOk);
  }
  void Fetch() {
    Ask(worker, broker);
    Step(worker, broker, QueueStep::kFetch, {});
  }
  void Take(const std::vector<MessageMark>& marks) {
    Hear(worker, broker);
    Step(worker, broker, QueueStep::kTake, marks, marks.size());
  }
  void Acknowledge(MessageMark mark) {
    Ask(worker, broker);
    Step(worker, broker, QueueStep::kAck, {mark});
    Hear(worker, broker);
  }
  void Deliver(Id thread, MessageMark mark) {
    Receive(thread, broker).Frame(thread, Framing::kPush, kFrameControl);
    Step(thread, broker, QueueStep::kDeliver, {mark});
  }
  void Settle(Id thread, MessageMark mark) {
    Write(thread, broker);
    Step(thread, broker, QueueStep::kAck, {mark});
  }
  void Work(Id thread, Nanos until) {
    const Id database = Outbound(5432);
    Write(thread, database).Block(thread, Op::kRead, database);
    Ms(until).Arrive(database).Unblock(thread, 100);
  }

  // Each job's mark, bounds and number of calls.
  std::string Jobs() {
    Ms(5000);
    sliced = Slice();
    std::string text;
    for (const Hop& hop : sliced->hops) {
      if (!IsJob(hop)) continue;
      text += fmt::format("{}: {}-{} {}{}{}; ", DecodeQueueNotes(hop.queue_notes)[0].mark,
                          (hop.start - kOrigin) / kUnit / kMs, (hop.end - kOrigin) / kUnit / kMs,
                          hop.calls.size(), hop.status == Status::kFailed ? " failed" : "",
                          hop.doubts.empty() ? "" : " doubted");
    }
    return text;
  }

  const Id worker = Thread("worker");
  const Id broker = Outbound(6379);
  const Id queue = Named(ObjectKind::kEndpoint, "mail");
  std::optional<Sliced> sliced;
};

TEST_F(Works, AJobLastsFromItsMessageToTheNextFetch) {
  Fetch();
  Ms(300).Take({1});
  Work(worker, 1500);
  Ms(1510).Fetch();
  Ms(1520).Take({2});
  Ms(1530).Fetch();
  EXPECT_EQ(Jobs(), "1: 300-1510 1; 2: 1520-1530 0; ");
}

TEST_F(Works, AcknowledgementsSplitABatch) {
  Fetch();
  Ms(10).Take({1, 2});
  Work(worker, 200);
  Acknowledge(1);
  Work(worker, 450);
  Acknowledge(2);
  Fetch();
  EXPECT_THAT(Jobs(), testing::MatchesRegex("1: 10-200 1; 2: 200-450 [12]; "));
}

TEST_F(Works, ABatchWithNoneIsDoubted) {
  Fetch();
  Ms(10).Take({1, 2});
  Work(worker, 200);
  Fetch();
  EXPECT_THAT(Jobs(), testing::AllOf(testing::HasSubstr("1: 10-200 1 doubted; "),
                                     testing::HasSubstr("2: 10-200 0 doubted; ")));
}

TEST_F(Works, ARequestThatPopsAListIsNoJob) {
  const Id client = Inbound();
  Receive(worker, client);
  Ms(1).Fetch();
  Ms(10).Take({1});
  Ms(20).Write(worker, client);
  EXPECT_EQ(Jobs(), "");
  EXPECT_EQ(sliced->hops.at(0).calls.size(), 1);
}

TEST_F(Works, AJobFailsIfItsWorkerIsKilled) {
  Fetch();
  Ms(10).Take({1});
  Work(worker, 200);
  Ms(210).Add({.thread = worker, .position = SIGKILL, .type = Type::kEnd});
  EXPECT_EQ(Jobs(), "1: 10-210 1 failed; ");
}

TEST_F(Works, AChildsJobBeginsWhenItReadsItsPipe) {
  const Id child = Thread("child", 2), pipe = Object(ObjectKind::kPipe);
  const auto hand_over = [&](MessageMark mark) {
    Enter(worker, Op::kWrite, pipe);
    Step(worker, pipe, QueueStep::kHandOver, {mark}, 100 * mark).Exit(worker, 100);
  };
  Block(child, Op::kRead, pipe);
  Fetch();
  Ms(10).Take({1});
  Ms(11), hand_over(1);
  Unblock(child, 100);
  Fetch();
  Ms(20).Take({2});
  Ms(21).Fetch();
  Ms(12), Work(child, 700);
  Block(child, Op::kRead, pipe);
  Ms(705), hand_over(2);
  Unblock(child, 100);
  Work(child, 900);
  Block(child, Op::kRead, pipe);
  EXPECT_EQ(Jobs(), "1: 11-700 1; 2: 705-900 1; ");
  EXPECT_EQ(DecodeQueueNotes(sliced->hops.back().queue_notes)[0].held, 685 * kMs * kUnit);
}

TEST_F(Works, AProgramThatAJobRunsIsNoWorker) {
  const Id git = Thread("git", 2), pipe = Object(ObjectKind::kPipe);
  Fetch();
  Ms(10).Take({1});
  Ms(11).Add({.thread = git, .type = Type::kExec});
  Ms(12).Step(worker, pipe, QueueStep::kHandOver, {1}, 100).Write(worker, pipe).Read(git, pipe);
  Ms(300).Fetch();
  EXPECT_EQ(Jobs(), "1: 10-300 0; ");
}

TEST_F(Works, AThreadThatIsWokenForItRunsIt) {
  const Id other = Thread("pool"), feed = Object(ObjectKind::kFutex);
  Await(other, feed);
  Fetch();
  Ms(100).Take({1});
  Signal(worker, feed, other);
  Fetch();
  Ms(101), Work(other, 800);
  Await(other, feed);
  EXPECT_EQ(Jobs(), "1: 100-800 1; ");
}

TEST_F(Works, AThreadThatRestsAtOnceMayOnlyHaveStoredIt) {
  const Id other = Thread("pool"), feed = Object(ObjectKind::kFutex);
  Await(other, feed);
  Fetch();
  Ms(100).Take({1});
  Signal(worker, feed, other);
  Fetch();
  At(100 * kMs + 50).Await(other, feed);
  EXPECT_EQ(Jobs(), "1: 100-100 0 doubted; ");
}

// One carrier, and tasks whose handles are their ids.
struct GoBetween : Works {
  enum { kFetcher = 1, kBetween, kRunner, kFeedDepth = 500 };

  void Task(TaskStep step, uint32_t task, int32_t value) {
    Add({0, worker, 0, task, value, Type::kTask, Op::kOther, static_cast<uint8_t>(step)});
  }
  void Run(Nanos ms, int task) { Ms(ms), Task(TaskStep::kRun, task, task); }
  void Wake(int task) { Task(TaskStep::kReady, task, task == kRunner ? kFeedDepth : 300); }
  void Arrives(Nanos ms, MessageMark mark) {
    Run(ms, kFetcher), Take({mark}), Wake(kBetween), Fetch();
    Run(ms + 1, kBetween), Poll(worker);
  }
  // The runner's job has two calls, and a sleep between them.
  void PassesOn(Nanos ms) {
    Ms(ms), Task(TaskStep::kTimer, kBetween, 300), Run(ms, kBetween), Wake(kRunner);
    Run(ms + 1, kRunner), Ms(ms + 2), Work(worker, ms + 10), Poll(worker);
    Ms(ms + 30), Task(TaskStep::kTimer, kRunner, 900), Run(ms + 30, kRunner);
    Work(worker, ms + 50), Poll(worker);
  }
  GoBetween() {
    Run(1, kBetween), Run(2, kRunner), Run(3, kFetcher), Fetch(), Poll(worker);
    Arrives(100, 1), PassesOn(200), Arrives(400, 2), PassesOn(500);
  }
};

TEST_F(GoBetween, AJobIsRunByTheTaskThatItWakes) {
  Arrives(1000, 3), PassesOn(1100);
  EXPECT_THAT(Jobs(), testing::MatchesRegex("1: [^;]* doubted; .*3: 1100-1150 2[^;]*; "));
}

TEST_F(GoBetween, AWorkersTimerDoesNotProlongItsJob) {
  Arrives(1000, 3), PassesOn(1100);
  Ms(2100), Task(TaskStep::kTimer, kRunner, kFeedDepth), Run(2100, kRunner), Poll(worker);
  EXPECT_THAT(Jobs(), testing::EndsWith("3: 1100-1150 2; "));
}

TEST_F(GoBetween, WhatItPassesOnTogetherIsUnsplit) {
  Arrives(1000, 3), Arrives(1050, 4), PassesOn(1100);
  EXPECT_THAT(Jobs(), testing::AllOf(testing::HasSubstr("3: 1100-1150 2 doubted; "),
                                     testing::HasSubstr("4: 1100-1150 0 doubted; ")));
}

TEST_F(GoBetween, WhatItNeverPassesOnIsStillAJob) {
  Arrives(1000, 3);
  EXPECT_THAT(Jobs(), testing::ContainsRegex("3: 1000-[0-9]+ 0 doubted; "));
}

TEST_F(Works, WhatIsDeliveredDuringAJobWaitsItsTurn) {
  Ms(10).Deliver(worker, 1);
  Ms(11).Deliver(worker, 2);
  for (const MessageMark mark : {1, 2}) Work(worker, 200 * mark), Settle(worker, mark);
  EXPECT_EQ(Jobs(), "1: 10-200 1; 2: 200-400 1; ");
}

TEST_F(Works, AJobEndsThoughAnotherThreadThatReadsAcknowledgesIt) {
  const Id other = Thread("other");
  Ms(10).Deliver(worker, 1), Work(worker, 20), Settle(worker, 1);
  Ms(100).Deliver(worker, 2), Work(worker, 110);
  Ms(120).Deliver(other, 3), Work(other, 130), Settle(other, 2);
  Work(other, 140), Settle(other, 3);
  EXPECT_EQ(Jobs(), "1: 10-20 1; 2: 100-130 1 doubted; 3: 120-140 2; ");
}

TEST_F(Works, AThreadsJobEndsWhenItTurnsOutToCarryTasks) {
  Fetch();
  Ms(10).Take({1});
  Work(worker, 20);
  Ms(400).Add({0, worker, 0, 1, 1, Type::kTask, Op::kOther, static_cast<uint8_t>(TaskStep::kRun)});
  Fetch();
  EXPECT_EQ(Jobs(), "1: 10-20 1 doubted; ");
}

TEST_F(Works, AJobNeverBeginsBeforeItsMessageCame) {
  const Id one = Thread("one"), two = Thread("two"), feed = Object(ObjectKind::kFutex);
  Await(one, feed), Await(two, feed);
  Ms(100).Deliver(worker, 1), Signal(worker, feed, one), Block(worker, Op::kRead, broker);
  Ms(200).Unblock(worker, 100);
  Deliver(worker, 2), Signal(worker, feed, two), Block(worker, Op::kRead, broker);
  Ms(201), Work(one, 210), Settle(one, 2);
  EXPECT_THAT(Jobs(), testing::HasSubstr("2: 200-210 1 doubted; "));
}

TEST_F(Works, APoolsThreadThatTakesItsNextUnseenKeepsItsJobs) {
  const Id one = Thread("one"), two = Thread("two"), feed = Object(ObjectKind::kFutex);
  const Id pooled = Outbound(6379);
  const auto finish = [&](Nanos ms, MessageMark mark) {
    Work(one, ms), Ask(one, pooled), Step(one, pooled, QueueStep::kAck, {mark}), Hear(one, pooled);
  };
  Await(one, feed), Await(two, feed), Fetch();
  Ms(100).Take({1}), Signal(worker, feed, one), Fetch();
  Ms(110).Take({2}), Signal(worker, feed, two), Fetch();
  finish(120, 1), finish(200, 2);
  EXPECT_THAT(Jobs(), testing::MatchesRegex("1: 100-120 1; 2: 120-200 . doubted; "));
}

TEST_F(Works, AThreadThatOnlyRelaysMessagesIsNoWorker) {
  const Id between = Thread("between"), runner = Thread("runner");
  const Id feed = Object(ObjectKind::kFutex);
  Await(between, feed);
  Ms(100).Deliver(worker, 1), Signal(worker, feed, between), Block(worker, Op::kRead, broker);
  Ms(101), Work(runner, 110), Settle(runner, 1);
  Jobs();
  std::vector<uint32_t> counts;
  for (const Hop& hop : sliced->late_hops) {
    for (const QueueNote& note : DecodeQueueNotes(hop.queue_notes)) {
      if (note.step == QueueNote::kWorkers) counts.push_back(note.count);
    }
  }
  EXPECT_THAT(counts, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(1)));
}

TEST_F(Works, ARequestListsWhatItPut) {
  const Id client = Inbound();
  Receive(worker, client);
  Ms(1).Ask(worker, broker);
  Ms(2).Receive(worker, broker).Frame(worker, Framing::kRedis, kFrameBegins);
  Step(worker, broker, QueueStep::kPut, {7}).Frame(worker, Framing::kRedis, kFrameEnds, 99);
  Ms(3).Write(worker, client);
  EXPECT_EQ(Jobs(), "");
  const QueueNote note = DecodeQueueNotes(sliced->hops.at(0).queue_notes).at(0);
  EXPECT_EQ(std::tuple(note.mark, note.bits, note.queue.name), std::tuple(7, 0, "mail"));
}

// Slice checks the invariants, the ledger, checkpoints and upgrades.
class AnyWorks : public Works, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, AnyWorks, testing::Range(0, 50));

TEST_P(AnyWorks, StepsInAnyOrderLeaveTheStateSound) {
  std::mt19937 random(GetParam());
  const auto any = [&](const auto& all) { return all[random() % all.size()]; };
  const std::array threads = {worker, worker, Thread("a"), Thread("b"), Thread("child", 2)};
  const std::array sockets = {broker, broker, Outbound(6379), Outbound(5432), Inbound()};
  const Id pipe = Object(ObjectKind::kPipe), feed = Object(ObjectKind::kFutex);
  for (Nanos now = 0; now < 4000 * kMs;) {
    At(now += any(std::array<Nanos, 8>{0, 0, 1, 1, 50, 3 * kMs, 12 * kMs, 120 * kMs}));
    const Id thread = any(threads), other = any(threads), socket = any(sockets);
    std::vector<MessageMark> marks(random() % 4);
    for (MessageMark& mark : marks) mark = random() % 6;
    const auto step = [&](QueueStep kind) { Step(thread, socket, kind, marks, marks.size()); };
    const auto task = [&](TaskStep kind) {
      const uint32_t handle = 1 + random() % 3;
      Add({0, thread, 0, handle, static_cast<int32_t>(handle), Type::kTask, Op::kOther,
           static_cast<uint8_t>(kind)});
    };
    const std::vector<std::function<void()>> moves = {
        [&] { Ask(thread, socket), step(QueueStep::kFetch); },
        [&] { Hear(thread, socket), step(QueueStep::kTake); },
        [&] { Hear(thread, socket), step(QueueStep::kPut); },
        [&] { Receive(thread, socket), step(QueueStep::kDeliver); },
        [&] { Ask(thread, socket), step(random() % 4 ? QueueStep::kAck : QueueStep::kReject); },
        [&] { Ask(thread, socket); },
        [&] { Hear(thread, socket); },
        [&] { Step(thread, pipe, QueueStep::kHandOver, marks, 0).Write(thread, pipe); },
        [&] { Read(thread, pipe); },
        [&] { Block(thread, any(std::array{Op::kRead, Op::kPoll}), random() % 2 ? pipe : socket); },
        [&] { Await(thread, feed); },
        [&] { Await(other, feed).Signal(thread, feed, other); },
        [&] { Add({.thread = thread, .object = other, .type = Type::kFork}); },
        [&] { Add({.thread = thread, .type = random() % 8 ? Type::kSwitchIn : Type::kEnd}); },
        [&] { GetParam() % 4 == 0 ? task(static_cast<TaskStep>(random() % 4)) : void(); }};
    any(moves)();
  }
  Jobs();
}

}  // namespace
}  // namespace stitch
