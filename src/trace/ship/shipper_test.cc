// The shipper against a stand-in for the cluster that checks everything it is sent.
#include "trace/ship/shipper.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <span>

#include <filesystem>
#include <fstream>
#include <numeric>

#include "base/sim/world.h"
#include "trace/event/window.h"
#include "trace/protocol/methods.h"
#include "trace/ship/producer_test.h"

namespace stitch {
namespace {

constexpr Nanos kPeriod = Producer::kPeriod;
constexpr uint32_t kEvents = Producer::kEvents;
constexpr auto kSpoolFull = static_cast<size_t>(Loss::kSpoolFull);

// What all the stitchers know together.
struct Cluster {
  struct Stream {
    std::vector<std::string> batches;
    BatchHeader last;
    bool unclean_end = false;
    int opened_in = 0;  // The call that put it on the roster.
  };

  void Store(Stream& stream, std::string_view bytes) {
    const BatchHeader header = ReadBatchHeader(bytes);
    if (header.sequence < stream.batches.size()) {
      EXPECT_EQ(stream.batches[header.sequence], bytes) << "a retry differs";
      return;
    }
    ASSERT_EQ(header.sequence, stream.batches.size());
    if (header.sequence > 0) {
      EXPECT_TRUE(Follows(header, stream.last));
      EXPECT_GE(header.progress + header.clock_offset,
                stream.last.progress + stream.last.clock_offset);
    }
    stream.batches.emplace_back(bytes);
    stream.last = header;
  }

  Message Open(const Message& message) {
    pb::OpenRequest request;
    request.ParseFromString(message.head);
    pb::OpenReply reply;
    if (std::ranges::count(request.streams(), refused, &pb::OpenRequest::Stream::stream) > 0) {
      reply.set_status(pb::OpenReply::REFUSED);
      return {reply.SerializeAsString()};
    }
    reply.set_status(pb::OpenReply::OK);
    ++opens;
    for (const auto& asked : request.streams()) {
      Stream& stream = streams[asked.stream()];
      if (stream.opened_in == 0) stream.opened_in = opens;
      reply.add_streams()->set_owner(stream.last.last || stream.unclean_end ? "" : owner);
      reply.mutable_streams()->rbegin()->set_next_sequence(stream.batches.size());
    }
    return {reply.SerializeAsString()};
  }

  Message Append(const std::string& node, const Message& message) {
    pb::AppendRequest request;
    request.ParseFromString(message.head);
    pb::AppendReply reply;
    reply.set_owner(owner);
    reply.set_status(node != owner ? pb::AppendReply::NOT_OWNER : pb::AppendReply::NOT_OPEN);
    if (const auto found = streams.find(request.stream());
        node == owner && found != streams.end()) {
      Stream& stream = found->second;
      if (!reads_batches && !message.parts.empty()) {
        reply.set_status(pb::AppendReply::MALFORMED);
        return {reply.SerializeAsString()};
      }
      for (const Bytes& part : message.parts) {
        if (!stream.unclean_end) Store(stream, part.view());
      }
      stream.unclean_end |= request.unclean_end() && !stream.last.last;
      reply.set_status(stream.last.last || stream.unclean_end ? pb::AppendReply::ENDED
                                                              : pb::AppendReply::OK);
      reply.set_next_sequence(stream.batches.size());
      reply.set_credit(4000);
    }
    return {reply.SerializeAsString()};
  }

  std::map<StreamId, Stream> streams;
  std::string owner = "a";
  StreamId refused = 0;
  int opens = 0;
  bool reads_batches = true;  // One of an earlier release does not.
};

class Shipping : public ::testing::TestWithParam<int> {
 protected:
  Shipping() {
    for (const std::string name : {"a", "b", "c"}) {
      world_.AddMachine(name).Start([this, name](sim::Process& process) {
        auto network = std::make_shared<ClusterNetwork>(process, [this] { return id_; });
        network->Introduce([] { return std::vector<std::string>{"a", "b", "c"}; });
        network->Handle(kClockMethod, [this, &process](const Message&, const auto& respond) {
          if (!tells_time_) return;
          pb::ClockReply reply;
          reply.set_now(process.Wall() + paused_);
          reply.set_epoch(epoch_);
          respond({reply.SerializeAsString()});
        });
        network->Handle(kOpenMethod,
                        [this](auto call, auto respond) { respond(cluster_.Open(call)); });
        network->Handle(kAccountMethod, [](const Message&, const auto& respond) {
          pb::AccountReply reply;
          reply.set_done(true);
          respond({reply.SerializeAsString()});
        });
        network->Handle(kAppendMethod, [this, name, &process](auto call, auto respond) {
          pb::AppendReply time;
          time.set_now(process.Wall() + paused_);
          time.set_epoch(epoch_);
          const Message reply{cluster_.Append(name, call).head + time.SerializeAsString()};
          answer_delay_ == 0 ? respond(reply)
                             : process.After(answer_delay_, [=] { respond(reply); });
        });
        return network;
      });
    }
  }

  static Producer& Start(sim::Machine& host, uint64_t spool_bytes = 1 << 30) {
    return Producer::Start(host, {.cluster = {"a", "b", "c"}, .spool_bytes = spool_bytes});
  }

  void CutOff(bool cut) { world_.faults.lose_request = cut ? 1 : 0; }

  // Closes the stream, and checks that nothing is left over or unaccounted for.
  ShipCounts Close(sim::Machine& host) {
    auto& producer = host.program<Producer>();
    producer.next.last = true;
    EXPECT_TRUE(world_.RunUntil([&] { return producer.closed && producer.shipper.drained(); },
                                300 * kSecond));
    EXPECT_TRUE(HasOnlyReceipts(host.disk()));
    const ShipCounts counts = producer.shipper.counts();
    EXPECT_EQ(counts.sent, counts.acknowledged);
    EXPECT_EQ(counts.acknowledged + counts.lost, producer.next.first_event);
    return counts;
  }

  // How far the newest batch's idea of cluster time is from the truth.
  Nanos ClockError(const Producer& producer) {
    return cluster_.streams[producer.stream].last.clock_offset -
           (sim::kEpoch + world_.now() - producer.loop.Steady());
  }

  Cluster cluster_;
  ClusterId id_ = 1;
  bool tells_time_ = true;
  uint32_t epoch_ = 0;
  Nanos answer_delay_ = 0;  // To an append.
  Nanos paused_ = 0;        // No clock of the host has counted so much.
  sim::World world_{static_cast<uint64_t>(GetParam())};
  sim::Machine& host_ = world_.AddMachine("host");
};

TEST_P(Shipping, AMachineThatWasPausedIsAdriftFromItsFirstAnswerUntilItsClockIsRight) {
  epoch_ = 1;
  const StreamId stream = Start(host_).stream;
  world_.RunFor(10 * kSecond + world_.Between(0, 3 * kSecond));
  const std::vector<std::string>& batches = cluster_.streams[stream].batches;
  const size_t before = batches.size();
  const Nanos offset = cluster_.streams[stream].last.clock_offset;
  paused_ = 20 * kSecond;
  // The first call may bring several batches, and one more may be made while its answer travels.
  ASSERT_TRUE(world_.RunUntil([&] { return batches.size() > before; }, kSecond));
  const size_t unwarned = batches.size() + 1;
  world_.RunFor(3 * kSecond);
  for (const std::string& batch : std::span(batches).subspan(unwarned)) {
    const BatchHeader header = ReadBatchHeader(batch);
    const bool right = std::abs(header.clock_offset - offset - paused_) < 50 * kMillisecond;
    EXPECT_EQ(header.epoch, right ? epoch_ : ClusterClock::kAdrift);
  }
  EXPECT_EQ(cluster_.streams[stream].last.epoch, epoch_);
}

// Its calls or their answers are lost for a while, or the answer to its last call comes late.
TEST_P(Shipping, AMachineThatWasPausedIsAdriftThoughNoStitcherAnswersForLong) {
  epoch_ = 1;
  for (const std::string_view fault : {"cut", "late answer", "restart"}) {
    SCOPED_TRACE(fault);
    const Shipper::Options options{.cluster = {"a", "b", "c"}, .clock = 1};
    sim::Machine& host = world_.AddMachine(std::string(fault));
    host.steady_origin = 100 * kSecond;
    Producer& producer = Producer::Start(host, options);
    producer.light = world_.Chance(0.5);
    const Cluster::Stream& stream = cluster_.streams[producer.stream];
    world_.RunFor(10 * kSecond + world_.Between(0, 3 * kSecond));
    const size_t before = stream.batches.size();
    if (fault == "late answer") answer_delay_ = 3 * kSecond;
    // A restart forgets which batches it has sent, so the answer must get there.
    ASSERT_TRUE(world_.RunUntil([&] { return stream.batches.size() > before; }, kSecond));
    answer_delay_ = 0;
    world_.RunFor(20 * kMillisecond);
    const Nanos offset = stream.last.clock_offset;
    const Window paused_in = WindowOf(producer.loop.Steady() + offset);
    paused_ += 20 * kSecond;
    tells_time_ = false;
    CutOff(fault != "late answer");
    world_.RunFor(6 * kSecond);
    if (fault == "restart") host.Kill(), Producer::Start(host, options);
    CutOff(false);
    tells_time_ = true;
    world_.RunFor(10 * kSecond);
    int behind = 0;
    for (const std::string& batch : stream.batches) {
      const BatchHeader header = ReadBatchHeader(batch);
      if (header.clock_offset > offset + kSecond) break;
      // The word of the window after the pause's counts for that one too.
      if (CompleteBefore(header.progress, header.clock_offset) <= paused_in + 1) continue;
      EXPECT_EQ(header.epoch, ClusterClock::kAdrift);
      ++behind;
    }
    EXPECT_GT(behind, 5);
    host.Kill();
  }
}

TEST_P(Shipping, ACutAloneSetsNoBatchAdrift) {
  epoch_ = 1;
  const Cluster::Stream& stream = cluster_.streams[Start(host_).stream];
  world_.RunFor(5 * kSecond);
  const size_t before = stream.batches.size();
  CutOff(true);
  world_.RunFor(world_.Between(kSecond, 60 * kSecond));
  CutOff(false);
  Close(host_);
  for (const std::string& batch : std::span(stream.batches).subspan(before))
    EXPECT_EQ(ReadBatchHeader(batch).epoch, epoch_);
}

TEST_P(Shipping, AHealthyCollectorSpoolsNoBatch) {
  Start(host_);
  world_.RunFor(kSecond);
  // All that changes is the name of its receipt, once a second and with no sync.
  const auto stored = [&] {
    const std::vector<Disk::Entry> files = host_.disk().List();
    return std::transform_reduce(files.begin(), files.end(), uint64_t{0}, std::plus(),
                                 std::mem_fn(&Disk::Entry::size));
  };
  int writes = 0;
  host_.disk().faults.before_write = [&] { ++writes; };
  for (const uint64_t before = stored(); world_.now() < 11 * kSecond; world_.RunFor(kPeriod)) {
    ASSERT_EQ(stored(), before);
  }
  EXPECT_LE(writes, 11);
  host_.disk().faults.before_write = nullptr;
  EXPECT_EQ(Close(host_).lost, 0);
}

TEST_P(Shipping, BatchesShareACallButNoneDelaysAWindow) {
  const Producer& producer = Start(host_);
  world_.RunFor(2 * kSecond);
  int calls = 0;
  world_.on_call = [&](auto&, auto&, auto method, auto&) { calls += method == kAppendMethod; };
  for (int i = 0; i < 100; ++i) {
    const uint64_t sequence = producer.next.sequence;
    world_.RunUntil([&] { return producer.next.sequence > sequence; }, kSecond);
    world_.RunFor(kPeriod / 2);
    const BatchHeader& stored = cluster_.streams[producer.stream].last;
    const Nanos offset = stored.clock_offset;
    // A later batch's offset may differ a little.
    EXPECT_GE(CompleteBefore(stored.progress, offset + kMillisecond),
              CompleteBefore(producer.next.progress, offset - kMillisecond));
  }
  EXPECT_LE(calls, 45);
}

TEST_P(Shipping, NothingIsLostOrChangedThroughLostCallsAndNewOwners) {
  world_.faults = {.lose_request = 0.05, .lose_reply = 0.1, .straggle = 0.05};
  const Producer& producer = Start(host_);
  for (const char* owner : {"b", "c", "a", "c"}) {
    world_.RunFor(world_.Between(0, 20 * kSecond));
    cluster_.owner = owner;
  }
  EXPECT_EQ(Close(host_).lost, 0);
  EXPECT_EQ(cluster_.streams[producer.stream].batches.size(), producer.next.sequence);
}

TEST_P(Shipping, LeavesAFrozenOwnerSoonAfterTheClusterDoes) {
  const Producer& producer = Start(host_);
  world_.RunFor(world_.Between(2 * kSecond, 5 * kSecond));
  world_.Find("a")->Pause(60 * kSecond);
  world_.RunFor(1500 * kMillisecond);
  cluster_.owner = "b";
  const uint64_t before = producer.shipper.counts().acknowledged;
  EXPECT_TRUE(world_.RunUntil([&] { return producer.shipper.counts().acknowledged > before; },
                              500 * kMillisecond));
}

TEST_P(Shipping, ASpoolGoesToNoOtherClusterWhileItsOwnRuns) {
  world_.AddMachine("other").Start([](sim::Process& process) {
    auto network = std::make_shared<ClusterNetwork>(process, [] { return 2; });
    network->Introduce([] { return std::vector<std::string>(1); });
    for (const auto method : {kClockMethod, kOpenMethod, kAppendMethod}) {
      network->Handle(method, [=](const auto&, const auto&) { ADD_FAILURE() << method; });
    }
    return network;
  });
  const StreamId first = Start(host_).stream;
  world_.RunFor(2 * kSecond);
  if (GetParam() % 2 == 1) id_ = 3;  // It was rebuilt.
  world_.RunFor(2 * kSecond);
  CutOff(true);
  world_.RunFor(10 * kSecond);
  host_.Kill();
  CutOff(false);
  const Producer& misled = Producer::Start(host_, {.cluster = {"other"}});
  world_.RunFor(5 * kSecond);
  EXPECT_TRUE(misled.shipper.failure().value_or("").starts_with("the spool is of the cluster at"));
  host_.Kill();
  Start(host_);
  Close(host_);
  EXPECT_GT(cluster_.streams[first].batches.size(), 100);
}

TEST_P(Shipping, RemembersAnOwnerThatNoListNamed) {
  const auto serve = [this](sim::Process& process) {
    auto network = std::make_shared<ClusterNetwork>(process, [] { return 1; });
    network->Handle(kOpenMethod, [this](auto call, auto respond) { respond(cluster_.Open(call)); });
    network->Handle(kAppendMethod,
                    [this](auto call, auto respond) { respond(cluster_.Append("d", call)); });
    return network;
  };
  world_.AddMachine("d").Start(serve);
  Start(host_);
  world_.RunFor(2 * kSecond);
  cluster_.owner = "d";
  world_.RunFor(kSecond);
  for (const char* name : {"a", "b", "c", "d"}) world_.Find(name)->Kill();
  world_.RunFor(kSecond);
  world_.Find("d")->Restart();
  EXPECT_EQ(Close(host_).lost, 0);
}

TEST_P(Shipping, AFullSpoolBecomesACountedGap) {
  const Producer& producer = Start(host_, 64 << 10);
  for (int outage = 0; outage < 2; ++outage) {
    world_.RunFor(20 * kSecond);
    CutOff(true);
    world_.RunFor(60 * kSecond);
    EXPECT_LE(host_.disk().UsedBytes(), 64 << 10);
    CutOff(false);
  }
  const ShipCounts counts = Close(host_);
  const Cluster::Stream& stream = cluster_.streams[producer.stream];
  EXPECT_GT(counts.lost, 0);
  EXPECT_EQ(stream.last.lost[kSpoolFull], counts.lost);
  EXPECT_EQ(stream.last.first_event + stream.last.events, counts.acknowledged);
  Batch previous;
  Batch batch;
  for (const std::string& bytes : stream.batches) {
    DecodeBatch(bytes, batch);
    const bool lost_more = batch.header.lost != previous.header.lost;
    EXPECT_EQ(batch.events.at(0).type == Type::kGap, lost_more);
    previous = batch;
  }
}

TEST_P(Shipping, AFailingDiskCostsNothingWhileMemoryLasts) {
  host_.disk().faults.capacity = 10;
  Start(host_);
  CutOff(true);
  world_.RunFor(30 * kSecond);
  CutOff(false);
  EXPECT_EQ(Close(host_).lost, 0);
}

TEST_P(Shipping, TheNextCollectorFinishesAStreamAfterAPowerCut) {
  host_.clock_error = 5 * kSecond;
  CutOff(GetParam() % 2 == 0);  // If so, the first process never measures the clock.
  const StreamId first = Start(host_).stream;
  world_.RunFor(2 * kSecond);
  world_.faults.lose_reply = 1;
  world_.RunFor(world_.Between(5 * kSecond, 10 * kSecond));
  const uint64_t produced = host_.program<Producer>().next.sequence;
  const Nanos cut_at = sim::kEpoch + world_.now();
  host_.CutPower();
  world_.faults = {};
  world_.RunFor(100 * kSecond);
  host_.Restart();
  Close(host_);
  const Cluster::Stream& stream = cluster_.streams[first];
  EXPECT_TRUE(stream.unclean_end);
  EXPECT_GE(stream.batches.size() + 11, produced);
  EXPECT_NEAR(stream.last.progress + stream.last.clock_offset - cut_at, -500 * kMillisecond,
              kSecond * 0.7);
}

TEST_P(Shipping, AStopWhileTheClusterIsAwayEndsCleanlyLater) {
  host_.disk_time = 300 * kMillisecond;  // So that the flush may meet a write that is under way.
  Producer& first = Start(host_);
  CutOff(true);
  world_.RunFor(world_.Between(2 * kSecond, 4 * kSecond));
  first.next.last = true;
  world_.RunUntil([&] { return first.closed; }, kSecond);
  first.shipper.Flush();
  world_.RunUntil([&] { return first.shipper.spool_idle(); }, 5 * kSecond);
  const BatchHeader end = first.next;
  CutOff(false);
  host_.Restart();
  Close(host_);
  EXPECT_EQ(cluster_.streams[end.stream].batches.size(), end.sequence);
  EXPECT_FALSE(cluster_.streams[end.stream].unclean_end);
}

// The seal may jump to the start of whichever stream is on the roster first.
TEST_P(Shipping, NoStreamIsEnrolledBeforeThoseThatItFoundInTheSpool) {
  host_.disk_time = world_.Between(1, 200) * kMillisecond;
  CutOff(true);
  const StreamId first = Start(host_).stream;
  world_.RunFor(5 * kSecond);
  host_.Restart();
  const StreamId second = host_.program<Producer>().stream;
  world_.RunFor(5 * kSecond);
  CutOff(false);
  host_.Restart();
  const StreamId third = host_.program<Producer>().stream;
  Close(host_);
  ASSERT_FALSE(cluster_.streams[first].batches.empty());
  ASSERT_FALSE(cluster_.streams[second].batches.empty());
  EXPECT_LE(cluster_.streams[first].opened_in, cluster_.streams[second].opened_in);
  EXPECT_LE(cluster_.streams[second].opened_in, cluster_.streams[third].opened_in);
}

// Such as one that a wrong wall clock has dated in the future.
TEST_P(Shipping, ASpoolThatIsRefusedDoesNotKeepTheLiveStreamFromItsOwner) {
  CutOff(true);
  cluster_.refused = Start(host_).stream;
  world_.RunFor(3 * kSecond);
  CutOff(false);
  host_.Restart();
  world_.RunFor(5 * kSecond);
  world_.Find("a")->Kill();
  cluster_.owner = "b";
  const Producer& producer = host_.program<Producer>();
  const uint64_t produced = producer.next.first_event;
  world_.RunFor(10 * kSecond);
  EXPECT_GT(producer.shipper.counts().acknowledged, produced);
  const StreamId spooled = std::exchange(cluster_.refused, 0);
  Close(host_);
  EXPECT_FALSE(cluster_.streams[spooled].batches.empty());
}

TEST_P(Shipping, WhatAStitcherCannotReadWaitsForItsUpgrade) {
  const StreamId first = Start(host_).stream;
  world_.RunFor(world_.Between(0, 3 * kSecond));
  cluster_.reads_batches = false;
  world_.RunFor(20 * kSecond);
  const uint64_t produced = host_.program<Producer>().next.sequence;
  world_.RunFor(2 * kSecond);
  if (GetParam() % 2 == 1) host_.Restart();
  world_.RunFor(20 * kSecond);
  cluster_.reads_batches = true;
  EXPECT_EQ(Close(host_).lost, 0);
  EXPECT_GE(cluster_.streams[first].batches.size(), produced);
  EXPECT_EQ(cluster_.streams.size(), 1 + GetParam() % 2);
}

// Later versions must go on reading it. Never make it again.
TEST_P(Shipping, TheSpoolOfTheFirstReleaseIsDeliveredWhole) {
  for (const auto& file : std::filesystem::directory_iterator("tests/fixtures/spool")) {
    std::ifstream in(file.path());
    host_.disk().Append(file.path().filename(),
                        {Bytes(std::string(std::istreambuf_iterator<char>(in), {}))});
  }
  constexpr StreamId kStream = 0x882882260f7e6fd8;
  // Its first batch had been acknowledged.
  const Cluster::Stream& stream =
      cluster_.streams[kStream] = {{""}, {.stream = kStream, .events = 926}};
  Start(host_);
  Close(host_);
  EXPECT_EQ(stream.batches.size(), 20);
  EXPECT_EQ(stream.last.first_event + stream.last.events, 5066);
  EXPECT_TRUE(stream.last.last);
}

TEST_P(Shipping, AnInheritedStreamEndsOnlyOnceItsSuccessorIsOnTheRoster) {
  Producer& first = Start(host_);
  const Cluster::Stream& inherited = cluster_.streams[first.stream];
  world_.RunFor(2 * kSecond);
  CutOff(true);
  first.next.last = GetParam() % 2 == 0;
  world_.RunFor(3 * kSecond);
  host_.Kill();
  CutOff(false);
  tells_time_ = false;
  Start(host_);
  world_.RunFor(10 * kSecond);
  EXPECT_FALSE(inherited.last.last || inherited.unclean_end);
  tells_time_ = true;
  Close(host_);
  EXPECT_TRUE(GetParam() % 2 == 0 ? inherited.last.last : inherited.unclean_end);
}

TEST_P(Shipping, ACloneOfTheSpoolLeavesTheOriginalAlone) {
  const Producer& original = Start(host_);
  world_.RunFor(2 * kSecond);
  CutOff(true);
  world_.RunFor(3 * kSecond);
  sim::Machine& clone = world_.AddMachine("clone");
  clone.ReplaceDisk(host_.disk());
  CutOff(false);
  world_.RunFor(10 * kSecond);
  Start(clone);
  Close(clone);
  EXPECT_EQ(Close(host_).lost, 0);
  EXPECT_TRUE(cluster_.streams[original.stream].last.last);
}

TEST_P(Shipping, AStreamThatTheClusterEndsGoesOnAsAnother) {
  const Producer& producer = Start(host_);
  world_.RunFor(2 * kSecond);
  CutOff(true);
  world_.RunFor(20 * kSecond);
  cluster_.streams[producer.stream].unclean_end = true;
  CutOff(false);
  ::testing::internal::CaptureStderr();
  world_.RunFor(20 * kSecond);
  const std::string log = ::testing::internal::GetCapturedStderr();
  // One more is dropped, so that the new stream begins with its definitions.
  const uint64_t given_up = Close(host_).lost / kEvents - 1;
  EXPECT_GT(given_up, 0);
  EXPECT_NE(log.find(fmt::format("(batches given up: {})", given_up)), std::string::npos) << log;
  ASSERT_EQ(cluster_.streams.size(), 2);
  for (const auto& [id, stream] : cluster_.streams) {
    EXPECT_EQ(stream.unclean_end, id == producer.stream);
    EXPECT_EQ(stream.last.last, id != producer.stream);
  }
}

TEST_P(Shipping, TimeFollowsTheClusterWhateverTheHostOrOneStitcherBelieves) {
  host_.clock_error = -5 * kSecond;
  world_.Find("c")->clock_error = 86400 * kSecond;
  const Producer& producer = Start(host_);
  world_.RunFor(5 * kSecond);
  host_.clock_error = 3600 * kSecond;
  world_.RunFor(30 * kSecond);
  EXPECT_LE(ClockError(producer), 0);
  EXPECT_GT(ClockError(producer), -3 * kMillisecond);
  // The cluster's clocks step back, which is also how drift looks.
  for (const char* name : {"a", "b"}) world_.Find(name)->clock_error = -2 * kSecond;
  world_.RunFor(60 * kSecond);
  EXPECT_NEAR(ClockError(producer), -2 * kSecond, 3 * kMillisecond);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Shipping, ::testing::Range(0, 20));

}  // namespace
}  // namespace stitch
