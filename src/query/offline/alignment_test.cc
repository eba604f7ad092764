#include <gmock/gmock.h>

#include <filesystem>

#include "query/offline/inputs.h"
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

}  // namespace
}  // namespace stitch
