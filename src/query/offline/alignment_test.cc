#include <gmock/gmock.h>

#include <filesystem>

#include "base/core/testing.h"
#include "query/offline/inputs.h"
#include "trace/event/endpoint.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr Id kSocket = 2;

// One end of a connection.
fs::path Record(const std::string& host, bool accepted, std::vector<Event> events) {
  fs::path path = fs::path(::testing::TempDir()) / fmt::format("{}-{}.stitch", host, getpid());
  Batch batch{{.stream = accepted ? 1U : 2U, .last = true, .progress = 9 * kSecond, .host = host}};
  batch.objects.push_back(
      {.id = kSocket, .kind = ObjectKind::kTcp, .accepted = accepted, .key = 7});
  batch.events = std::move(events);
  RecordingWriter(path).Append(EncodeBatch(batch));
  return path;
}

TEST(Alignment, TakesNoCloseForTheArrivalOfARequest) {
  const auto transfer = [](Op op) { return Event{kSecond, 1, kSocket, 0, 100, Type::kExit, op}; };
  const Event arrival{
      .time = 3 * kSecond, .object = kSocket, .position = 100, .type = Type::kArrive};
  const auto apart = [&](std::vector<Event> at_server) {
    const std::vector<fs::path> paths = {Record("client", false, {transfer(Op::kWrite)}),
                                         Record("server", true, std::move(at_server))};
    const std::vector<Nanos> moves = AlignRecordings(paths);
    for (const fs::path& path : paths) fs::remove(path);
    return moves[0] - moves[1];
  };
  EXPECT_NEAR(apart({arrival}), 2 * kSecond, kMillisecond);
  EXPECT_EQ(apart({transfer(Op::kRead), arrival}), 0);
}

class SeveralRecordings : public ::testing::Test {
 protected:
  // A first request on a connection, as one of its ends has it.
  struct End {
    ObjectKind kind = ObjectKind::kTcp;
    uint64_t key = 7;
    bool accepted = false;
    Nanos time = kSecond;
    uint16_t client_port = 0;  // With one, its ends have addresses.
  };

  void Add(const std::string& host, const std::vector<End>& ends, Nanos begin = 0,
           Nanos end_time = 99 * kSecond) {
    Batch batch{{.stream = paths_.size() + 1,
                 .last = true,
                 .begin = begin,
                 .progress = end_time,
                 .host = host}};
    for (const End& end : ends) {
      const Id id = kSocket + batch.objects.size();
      batch.objects.push_back(
          {.id = id, .kind = end.kind, .accepted = end.accepted, .key = end.key});
      if (ObjectInfo& socket = batch.objects.back(); end.client_port != 0) {
        (end.accepted ? socket.remote : socket.local) = {{1}, end.client_port};
        (end.accepted ? socket.local : socket.remote) = {{2}, 80};
      }
      batch.events.push_back(
          end.accepted
              ? Event{.time = end.time, .object = id, .position = 100, .type = Type::kArrive}
              : Event{end.time, 1, id, 0, 100, Type::kExit, Op::kWrite});
    }
    paths_.push_back(scratch_.path() / fmt::format("{}.stitch", paths_.size()));
    RecordingWriter(paths_.back()).Append(EncodeBatch(batch));
  }

  ScratchFolder scratch_;
  std::vector<fs::path> paths_;
};

TEST_F(SeveralRecordings, OfOneUnixSocketKeepTheirTimes) {
  for (const Nanos time : {kSecond, 21 * kSecond})
    Add("web", {{ObjectKind::kUnix, 7, false, time}, {ObjectKind::kUnix, 7, true, time}});
  EXPECT_THAT(AlignRecordings(paths_), ::testing::Each(0));
}

TEST_F(SeveralRecordings, OfOneMachineMoveTogether) {
  Add("edge", {{.key = 1}, {.key = 2}, {.key = 3}});
  Add("db", {{.key = 2, .accepted = true}});
  Add("cache", {{.key = 3, .accepted = true}});
  Add("front",
      {{ObjectKind::kTcp, 1, true, 6 * kSecond}, {ObjectKind::kUnix, 7, false, 6 * kSecond}});
  Add("back", {{ObjectKind::kUnix, 7, true, 9 * kSecond}});
  EXPECT_THAT(AlignRecordings(paths_), ::testing::ElementsAre(0, 0, 0, -5 * kSecond, -5 * kSecond));
}

TEST_F(SeveralRecordings, BehindAFirewallAreMovedByTheirClocksAndNotByAPortThatComesAgain) {
  for (const Nanos time : {kSecond, 21 * kSecond}) {
    Add("front", {{.key = kByAddresses, .time = time}});
    Add("back", {{.key = kByAddresses, .accepted = true, .time = time + 2 * kSecond}});
  }
  EXPECT_THAT(AlignRecordings(paths_), ::testing::ElementsAre(0, -2 * kSecond, 0, -2 * kSecond));
}

TEST_F(SeveralRecordings, BehindAFirewallKeepTheirTimesIfOnlyTheirPortsAreTheSame) {
  std::vector<End> calls, callees;
  for (uint64_t port = 1; port <= 5; ++port) {
    const Nanos time = static_cast<Nanos>(port) * kSecond;
    calls.push_back({.key = kByAddresses | port << 24, .time = time});
    callees.push_back(
        {.key = kByAddresses | port << 24, .accepted = true, .time = 60 * kSecond + 2 * time});
  }
  Add("front", calls);
  Add("back", callees);
  EXPECT_THAT(AlignRecordings(paths_), ::testing::Each(0));
}

TEST_F(SeveralRecordings, BehindAFirewallKeepTheirTimesIfTheyWereMadeOneAfterTheOther) {
  Add("front", {{.key = kByAddresses, .time = kSecond}}, 0, 10 * kSecond);
  Add("back", {{.key = kByAddresses, .accepted = true, .time = 61 * kSecond}}, 60 * kSecond);
  EXPECT_THAT(AlignRecordings(paths_), ::testing::Each(0));
}

TEST_F(SeveralRecordings, TakeNoPortThatComesAgainForAFirewall) {
  for (const bool others_meet : {false, true}) {
    paths_.clear();
    Add("front", {{.key = 1, .client_port = 5000}, {.key = 2, .client_port = 5001}});
    Add("back", {{.key = others_meet ? 2U : 4U, .accepted = true, .client_port = 5001},
                 {.key = 3, .accepted = true, .client_port = 5000}});
    ::testing::internal::CaptureStderr();
    AlignRecordings(paths_);
    EXPECT_EQ(::testing::internal::GetCapturedStderr().empty(), others_meet);
    for (const auto& path : paths_) fs::remove(path);
  }
}

TEST_F(SeveralRecordings, OfTheSameWriteAreRefusedWhateverItsSocket) {
  for (const End& end : {End{.key = kByAddresses}, End{.kind = ObjectKind::kUnix}}) {
    for (const auto& path : std::exchange(paths_, {})) fs::remove(path);
    Add("web", {end}), Add("web.example", {end});
    EXPECT_THROW(AlignRecordings(paths_), Error);
  }
}

TEST_F(SeveralRecordings, OfTheSameWriteAreRefusedUnderTwoHostNames) {
  Add("web", {{.time = kSecond}});
  Add("web.example", {{.time = kSecond + kMicrosecond}});
  EXPECT_THROW(AlignRecordings(paths_), Error);
}

TEST_F(SeveralRecordings, OfTheSameWriteAreRefused) {
  Add("web", {{.time = kSecond}});
  Add("web", {{.time = 21 * kSecond}});  // Positions come round after 4 GB.
  EXPECT_THAT(AlignRecordings(paths_), ::testing::Each(0));
  Add("web", {{.time = kSecond + kMicrosecond}});
  EXPECT_THAT([&] { AlignRecordings(paths_); },
              ::testing::ThrowsMessage<Error>(::testing::ContainsRegex("0.stitch and .*2.stitch")));
}

}  // namespace
}  // namespace stitch
