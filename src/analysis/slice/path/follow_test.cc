#include "analysis/slice/trace_test.h"
#include "trace/event/socket_delay.h"

namespace stitch {
namespace {

std::vector<Hop> TrailsOf(const Sliced& sliced) {
  std::vector<Hop> trails;
  for (const SlicedWindow& window : sliced.windows) {
    BundleReader().Read(HostWindow::Decode(window.records.view()).trails,
                        [&](PackedHop trail, uint64_t) { trail.Decode(trails.emplace_back()); });
  }
  std::ranges::sort(trails, {}, &Hop::end);
  return trails;
}

Event Delay(Id socket, SocketDelay delay, int32_t micros = 0) {
  return {0, 0, socket, 0, micros, Type::kSocket, Op::kOther, static_cast<uint8_t>(delay)};
}

TEST(FollowTest, ALoopThatIsIdleInItsPollIsNoQueueAndLeadsToTheInputThatWokeIt) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id waiter = trace.Inbound(), other = trace.Inbound(), worker = trace.Inbound();
  trace.At(10).Poll(loop).Receive(loop, waiter).At(20).Block(loop, Op::kPoll);
  trace.At(9'000).Arrive(other).Unblock(loop).Read(loop, other).Write(loop, other);
  trace.Block(loop, Op::kPoll).At(50'000).Arrive(worker, 30).Unblock(loop).Read(loop, worker, 30);
  trace.At(50'010).Write(loop, worker).At(50'020).Write(loop, waiter).Block(loop, Op::kPoll);
  const Sliced sliced = trace.Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_LT(Spent(hop, Kind::kQueue), 100);
  const Segment& wait = Longest(hop);
  EXPECT_EQ(wait.kind, Kind::kWait);
  ASSERT_NE(wait.lead, kNone);
  EXPECT_EQ(hop.leads[wait.lead].link.connection, WriterKey(worker, false));
  EXPECT_EQ(hop.leads[wait.lead].link.position, 29);
  EXPECT_EQ(hop.leads[wait.lead].span, wait.duration);

  // Only the long reply has a trail.
  const std::vector<Hop> trails = TrailsOf(sliced);
  ASSERT_EQ(trails.size(), 1);
  EXPECT_EQ(trails[0].link.connection, WriterKey(waiter, true));
  EXPECT_EQ(trails[0].events.count, 0);
}

TEST(FollowTest, ABrokersWriteLeadsPastItsIdleSchedulerToAMessageInPieces) {
  Trace trace;
  const Id poller = trace.Thread("poller"), scheduler = trace.Thread("scheduler");
  const Id from = trace.Inbound(), to = trace.Inbound(), word = trace.Object(ObjectKind::kFutex);
  trace.At(10).Block(poller, Op::kPoll).Block(scheduler, Op::kFutexWait, word, -1, kTimed);
  trace.At(50'000).Arrive(from, 20).Unblock(poller).At(50'020).Signal(poller, word, scheduler);
  trace.At(50'200).Arrive(from, 30).Read(scheduler, from, 50).At(50'300).Write(scheduler, to);
  const Sliced sliced = trace.Slice();
  const Hop trail = TrailsOf(sliced).at(0);
  EXPECT_EQ(Spent(trail, Kind::kLock), 0);
  ASSERT_NE(Longest(trail).lead, kNone);
  EXPECT_EQ(trail.leads[Longest(trail).lead].link.connection, WriterKey(from, false));
}

TEST(FollowTest, ARequestBehindABlockedLoopLeadsToTheAnswerThatFreedIt) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id first = trace.Inbound(), held = trace.Inbound(), store = trace.Outbound();
  trace.At(10).Poll(loop).Receive(loop, first).Receive(loop, held).Write(loop, held);
  trace.Write(loop, store).Block(loop, Op::kRead, store).At(5'000).Arrive(held);
  trace.At(50'000).Arrive(store, 30).Unblock(loop, 30).Write(loop, first);
  trace.At(50'010).Poll(loop).Read(loop, held).At(50'020).Write(loop, held).Block(loop, Op::kPoll);
  const Sliced sliced = trace.Slice();
  const auto hop =
      std::ranges::find(sliced.hops, 100, [](const Hop& one) { return one.link.position; });
  ASSERT_NE(hop, sliced.hops.end());
  const Segment& wait = Longest(*hop);
  ASSERT_NE(wait.lead, kNone);
  EXPECT_EQ(hop->leads[wait.lead].link.connection, WriterKey(store, true));
}

TEST(FollowTest, ALoopThatOnlyReadsForAPoolLeadsToNoOthersInput) {
  Trace trace;
  const Id loop = trace.Thread("reactor"), worker = trace.Thread("worker");
  const Id client = trace.Inbound(), other = trace.Inbound(),
           feed = trace.Object(ObjectKind::kFutex);
  trace.At(10).Poll(loop).Receive(loop, client).Receive(loop, other).Block(loop, Op::kPoll);
  trace.At(100).Write(worker, client).Write(worker, other).Await(worker, feed);
  trace.At(5'000).Arrive(client).At(50'000).Arrive(other).Unblock(loop).Read(loop, other);
  trace.At(50'010).Read(loop, client).At(50'015).Signal(loop, feed, worker).Block(loop, Op::kPoll);
  trace.At(50'020).Write(worker, client);
  const Sliced sliced = trace.Slice();
  const auto hop =
      std::ranges::find(sliced.hops, 100, [](const Hop& one) { return one.link.position; });
  ASSERT_NE(hop, sliced.hops.end());
  EXPECT_GT(hop->end - hop->start, 40'000 * kUnit);
  EXPECT_TRUE(hop->leads.empty());
}

TEST(FollowTest, ARequestThatAnIdleLoopLeavesUnreadLeadsToTheInputThatWokeIt) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id client = trace.Inbound(), other = trace.Inbound(), mirror = trace.Outbound();
  trace.At(10).Poll(loop).Receive(loop, client).Write(loop, mirror).Block(loop, Op::kPoll);
  trace.At(100)
      .Arrive(other)
      .Unblock(loop)
      .Read(loop, other)
      .Write(loop, other)
      .Write(loop, client);
  trace.Block(loop, Op::kPoll).At(5'000).Arrive(client);
  trace.At(50'000).Arrive(mirror, 30).Unblock(loop).Read(loop, mirror, 30);
  trace.At(50'010).Read(loop, client).At(50'020).Write(loop, client).Block(loop, Op::kPoll);
  const Sliced sliced = trace.Slice();
  const auto hop =
      std::ranges::find(sliced.hops, 100, [](const Hop& one) { return one.link.position; });
  ASSERT_NE(hop, sliced.hops.end());
  const Segment& wait = Longest(*hop);
  ASSERT_NE(wait.lead, kNone);
  // The loop read both in one turn. The join takes the one that has a trail.
  EXPECT_TRUE(std::ranges::any_of(hop->leads, [&](const Lead& lead) {
    return lead.link.connection == WriterKey(mirror, true);
  }));
}

TEST(FollowTest, AConnectionThatIsNotYetAcceptedLeadsToNoOthersInput) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id poll = trace.Inbound(), other = trace.Inbound(), held = trace.Inbound();
  const Id feed = trace.Outbound();
  trace.At(10).Poll(loop).Receive(loop, poll).Write(loop, feed).Block(loop, Op::kPoll);
  trace.At(100).Arrive(other).Unblock(loop).Read(loop, other).Write(loop, other);
  trace.Block(loop, Op::kPoll).At(5'000).Arrive(held);
  trace.At(50'000).Arrive(feed, 30).Unblock(loop).Read(loop, feed, 30).Write(loop, poll);
  trace.At(50'010).Read(loop, held).At(50'020).Write(loop, held).Block(loop, Op::kPoll);
  const Sliced sliced = trace.Slice();
  const auto hop =
      std::ranges::find(sliced.hops, held, [](const Hop& one) { return one.link.connection; });
  ASSERT_NE(hop, sliced.hops.end());
  EXPECT_TRUE(hop->leads.empty());
}

TEST(FollowTest, AWorkersWriteHasWhatItDidBeforeEvenForOtherJobs) {
  Trace trace;
  const Id worker = trace.Thread("worker"), broker = trace.Outbound(1);
  const auto call = [&](Nanos from, Nanos to) {
    trace.At(from).Write(worker, broker).Block(worker, Op::kRead, broker);
    trace.At(to).Arrive(broker).Unblock(worker, 100);
  };
  call(0, 5'000);
  trace.At(5'100).Block(worker, Op::kSleep).At(450'000).Unblock(worker, 0);
  call(450'100, 450'200);
  call(500'000, 500'100);
  const Sliced sliced = trace.Slice();
  const Hop trail = TrailsOf(sliced).back();
  EXPECT_EQ(trail.link.connection, WriterKey(broker, false));
  EXPECT_EQ(trail.link.position, 200);
  EXPECT_EQ(Spent(trail, Kind::kSleep), 444'900);
  EXPECT_EQ(trail.segments.back().kind, Kind::kCpu);
}

TEST(FollowTest, EachMessageOfABusyBrokerLeadsToItsOwnProducer) {
  Trace trace;
  const Id loop = trace.Thread("loop"), subscriber = trace.Inbound();
  const std::array<Id, 2> producers = {trace.Inbound(), trace.Inbound()};
  trace.Receive(loop, subscriber).Frame(loop, Framing::kPush, kFrameControl).Block(loop, Op::kPoll);
  constexpr size_t kMessages = 3000;
  for (size_t i = 0; i < kMessages; ++i) {
    const Id producer = producers[i % 2];
    trace.At(1'000 * (i + 1)).Arrive(producer).Unblock(loop).Read(loop, producer);
    trace.Frame(loop, Framing::kPush, kFrameControl);
    trace.At(1'000 * (i + 1) + 10).Write(loop, subscriber).Block(loop, Op::kPoll);
  }
  const Sliced sliced = trace.Slice();
  const std::vector<Hop> trails = TrailsOf(sliced);
  ASSERT_EQ(trails.size(), kMessages);
  for (size_t i = 0; i < kMessages; ++i) {
    ASSERT_EQ(trails[i].link.position, 100 * i);
    ASSERT_EQ(trails[i].leads.at(0).link.connection, WriterKey(producers[i % 2], false));
  }
}

TEST(FollowTest, ATimerIsAwaitedThroughOtherInputButNotFromBeforeItWasSet) {
  Trace trace;
  const Id loop = trace.Thread("loop"), broker = trace.Outbound(1);
  trace.Block(loop, Op::kPoll, 0, 1024, kTimed);
  trace.At(100'000).Arrive(broker).Unblock(loop).Read(loop, broker);
  trace.Block(loop, Op::kPoll, 0, 16, kTimed);
  trace.At(110'000).Arrive(broker).Unblock(loop).Read(loop, broker);
  trace.Block(loop, Op::kPoll, 0, 16, kTimed).At(130'000).Unblock(loop, 0).Write(loop, broker);
  const Sliced sliced = trace.Slice();
  const Hop trail = TrailsOf(sliced).at(0);
  EXPECT_EQ(Spent(trail, Kind::kSleep), 30'000);
  ASSERT_EQ(trail.leads.size(), 1);
  EXPECT_EQ(trail.leads[0].link.position, 99);
}

TEST(FollowTest, AQueueLeadsToTheLockThatItsWorkerAwaitedAndOnToTheHoldersCall) {
  Trace trace;
  const Id worker = trace.Thread("worker"), holder = trace.Thread("holder");
  const Id first = trace.Inbound(), second = trace.Inbound(), database = trace.Outbound(1);
  const Id mutex = trace.Object(ObjectKind::kFutex);
  trace.At(5).Write(holder, database).Block(holder, Op::kRead, database);
  trace.At(10).Receive(worker, first).Lock(worker, mutex).At(20).Arrive(second);
  trace.At(40'000).Arrive(database).Unblock(holder, 100).Signal(holder, mutex, worker);
  trace.At(40'010).Write(worker, first).Read(worker, second).At(40'020).Write(worker, second);
  const Sliced sliced = trace.Slice();
  const Hop& hop = sliced.hops.at(1);
  const Segment& lock = Longest(hop);
  EXPECT_EQ(lock.kind, Kind::kLock);
  EXPECT_EQ(Spent(hop, Kind::kLock, "holder"), 39'980);
  ASSERT_NE(lock.behind, kNone);
  EXPECT_EQ(hop.segments[lock.behind].kind, Kind::kQueue);
  ASSERT_NE(lock.lead, kNone);
  EXPECT_EQ(hop.leads[lock.lead].link.connection, WriterKey(database, true));
  EXPECT_EQ(hop.leads[lock.lead].evidence, Evidence::kProven);
}

TEST(FollowTest, ASessionThatAwaitsItsClientMayHoldALock) {
  Trace trace;
  const Id first = trace.Thread("first"), second = trace.Thread("second");
  const Id session = trace.Thread("session");
  const Id a = trace.Inbound(), b = trace.Inbound(), own = trace.Inbound();
  const Id for_first = trace.Object(ObjectKind::kFutex),
           for_second = trace.Object(ObjectKind::kFutex);
  const auto query = [&](Id thread, Id client) -> Trace& {
    return trace.Receive(thread, client).Frame(thread, Framing::kMysql, kFrameBegins | kFrameEnds);
  };
  query(session, own)
      .Write(session, own)
      .Frame(session, Framing::kMysql, kFrameBegins | kFrameEnds);
  trace.Block(session, Op::kPoll).At(10);
  query(first, a).Await(first, for_first);
  query(second, b).Await(second, for_second);
  trace.At(30'000)
      .Arrive(own)
      .Unblock(session)
      .Read(session, own)
      .Signal(session, for_first, first);
  trace.At(30'010).Signal(first, for_second, second).Write(first, a).Write(second, b);
  const Sliced sliced = trace.Write(session, own).Slice();
  EXPECT_EQ(Spent(sliced.hops.at(1), Kind::kLock, "session"), 29'990);
  EXPECT_EQ(Spent(sliced.hops.at(2), Kind::kLock, "session"), 29'990);
}

TEST(FollowTest, AQueueBehindManyWritesNamesThem) {
  Trace trace;
  const Id loop = trace.Thread("loop"), client = trace.Inbound(), subscriber = trace.Inbound();
  trace.At(10).Arrive(client);
  for (Nanos at = 20; at < 9'000; at += 20) {
    trace.At(at).Enter(loop, Op::kWrite, subscriber).At(at + 15).Exit(loop, 100);
  }
  trace.At(9'100).Off(loop, Off::kPreempted).At(9'110).On(loop).Read(loop, client);
  const Sliced sliced = trace.Write(loop, client).Slice();
  const Segment& queue = Longest(sliced.hops.at(0));
  EXPECT_EQ(std::tuple(queue.kind, queue.doing, queue.syscall),
            std::tuple(Kind::kQueue, Kind::kCpu, static_cast<uint16_t>(Op::kWrite)));
}

TEST(FollowTest, AnUntracedWakerIsNotSaidToHaveBeenRunning) {
  Trace trace;
  const Id server = trace.Thread("server"), stranger = trace.Neighbour("stranger");
  const Id client = trace.Inbound(), file = trace.Object(ObjectKind::kFile);
  trace.At(5).Wake(server, stranger).At(10).Receive(server, client);
  trace.Block(server, Op::kFileLock, file).At(30'000).Wake(server, stranger).On(server);
  trace.Exit(server).Write(server, client);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kLock, "stranger"), 29'990);
  EXPECT_EQ(Longest(sliced.hops[0]).doing, Kind::kUnknown);
}

TEST(DelayTest, AReplyEndsWhenItsLastByteLeaves) {
  Trace trace;
  const Id server = trace.Thread("server"), client = trace.Inbound();
  trace.At(10).Receive(server, client).At(50).Write(server, client);
  trace.Add(Delay(client, SocketDelay::kHeldBack)).Block(server, Op::kRead, client);
  // A cork lasts longer than a hop may be quiet, and the acknowledgement comes later still.
  trace.At(240'050).Add(Delay(client, SocketDelay::kSent, 40'960)).At(900'000);
  const Sliced sliced = trace.Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(hop.end - hop.start, 200'040 * kUnit);
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 200'000);
  EXPECT_EQ(hop.segments.back().reason, Reason::kHeldBack);
  // A caller may wait for the rest of a reply after its call has ended.
  EXPECT_EQ(TrailsOf(sliced).at(0).segments.back().reason, Reason::kHeldBack);
}

TEST(DelayTest, AHolderThatIsBlockedInAWriteAwaitsNoTier) {
  Trace trace;
  const Id server = trace.Thread("server"), feed = trace.Thread("feed");
  const Id client = trace.Inbound(), subscriber = trace.Inbound();
  const Id mutex = trace.Object(ObjectKind::kFutex);
  trace.Write(feed, subscriber).Add(Delay(subscriber, SocketDelay::kClosedWindow));
  trace.At(5)
      .Block(feed, Op::kWrite, subscriber)
      .At(10)
      .Receive(server, client)
      .Lock(server, mutex);
  trace.At(30'000).Unblock(feed, 100).Signal(feed, mutex, server).Write(server, client);
  const Sliced sliced = trace.Slice();
  const Segment& lock = Longest(sliced.hops.at(0));
  EXPECT_EQ(lock.kind, Kind::kLock);
  EXPECT_EQ(lock.reason, Reason::kClosedWindow);
  EXPECT_EQ(lock.lead, kNone);
}

TEST(DelayTest, ACallHasTheEvidenceOfItsOwnServerAlone) {
  Trace trace;
  const Id server = trace.Thread("server"), client = trace.Inbound();
  const Id far = trace.Outbound(1), lossy = trace.Outbound(2), plain = trace.Outbound(3);
  trace.At(10).Receive(server, client);
  for (Nanos at = 20; const Id callee : {far, lossy, plain}) {
    trace.At(at).Write(server, callee).Block(server, Op::kRead, callee).At(at += 20'000);
    if (callee == lossy) trace.Add(Delay(lossy, SocketDelay::kRetransmitted));
    trace.Arrive(callee).Unblock(server, 100);
    if (callee == far) trace.Add(Delay(far, SocketDelay::kRoundTrip, 8'000));
  }
  const Sliced sliced = trace.Write(server, client).Slice();
  const std::vector<Call>& calls = sliced.hops.at(0).calls;
  ASSERT_EQ(calls.size(), 3);
  EXPECT_EQ(calls[0].reason, Reason::kRoundTrip);
  EXPECT_GE(calls[0].transit, 8 * kMillisecond);
  EXPECT_EQ(calls[1].reason, Reason::kRetransmission);
  EXPECT_EQ(calls[2].reason, Reason::kNone);
}

TEST(FollowTest, TheTrailOfAWorkerWithABacklogGoesOnPastASlowCall) {
  Trace trace;
  const Id worker = trace.Thread("worker"), list = trace.Outbound();
  for (int job = 1; job <= 100; ++job) {
    trace.Block(worker, Op::kSleep).At(10'000 * job).Unblock(worker, 0);
    trace.At(10'000 * job + 10).Write(worker, list).Block(worker, Op::kRead, list);
    trace.At(10'000 * job + (job == 50 ? 4'000 : 100)).Arrive(list).Unblock(worker, 100);
  }
  const Sliced sliced = trace.Slice();
  const Hop last = TrailsOf(sliced).back();
  EXPECT_GT(last.end - last.start, 950'000 * kUnit);
}

TEST(FollowTest, ALookUpByAnIdleWorkerOfALoopIsAWaitForItsPeer) {
  Trace trace;
  const Id loop = trace.Thread("loop"), worker = trace.Thread("worker");
  const Id client = trace.Inbound(), other = trace.Inbound();
  const Id work = trace.Object(ObjectKind::kFutex), done = trace.Object(ObjectKind::kPipe);
  const Id resolver = trace.Named(ObjectKind::kOther, "10.0.0.1:53");
  trace.Await(worker, work).At(10).Poll(loop).Receive(loop, other);
  for (const Nanos time : {100, 100'000}) {
    trace.At(time).Poll(loop).Receive(loop, client).At(time + 10).Signal(loop, work, worker);
    trace.At(time + 20).Block(loop, Op::kPoll).Write(worker, resolver).Block(worker, Op::kPoll);
    trace.At(time + 60'020).Unblock(worker).Read(worker, resolver, 45);
    trace.Enter(worker, Op::kWrite, done).Wake(loop, worker).Exit(worker, 1).Await(worker, work);
    trace.At(time + 60'030).On(loop).Exit(loop, 1).Read(loop, done, 1).Write(loop, client);
  }
  EXPECT_EQ(Spent(trace.Slice().hops.back(), Kind::kExternal), 60'000);
}

TEST(FollowTest, ACommandBehindABlockingOneOnItsConnectionNamesThat) {
  constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
  Trace trace;
  const Id loop = trace.Thread("loop"), client = trace.Inbound();
  trace.At(10).Poll(loop).Receive(loop, client).Frame(loop, Framing::kRedis, kWhole);
  trace.Add({0, loop, client, trace.Named(ObjectKind::kEndpoint, "BLPOP"), 0, Type::kNote});
  trace.Block(loop, Op::kPoll).At(1'000).Arrive(client).Unblock(loop).Read(loop, client);
  trace.Frame(loop, Framing::kRedis, kWhole).Block(loop, Op::kPoll).At(50'000).Unblock(loop, 0);
  trace.Write(loop, client, 10);
  for (const uint32_t at : {0, 5}) trace.Frame(loop, Framing::kRedis, kWhole, at);
  const Sliced sliced = trace.Slice();
  const Hop& hop = sliced.hops.at(1);
  EXPECT_EQ(Longest(hop).kind, Kind::kQueue);
  EXPECT_EQ(hop.locks.at(Longest(hop).lock).label, "/BLPOP");
}

}  // namespace
}  // namespace stitch
