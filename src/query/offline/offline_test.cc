#include "query/offline/offline.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "query/answers/answers.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

// A host's recording of ten seconds in which nothing happens.
std::string Record(const std::string& host, Nanos begin) {
  const std::string path =
      fmt::format("{}/{}-{}-{}.stitch", ::testing::TempDir(), host, begin, getpid());
  Batch batch{{.stream = HashBytes(path), .last = true, .host = host}};
  batch.header.begin = begin;
  batch.header.progress = begin + 10 * kSecond;
  batch.header.clock_offset = 1'800'000'000 * kSecond;
  RecordingWriter(path).Append(EncodeBatch(batch));
  return path;
}

std::string NoteOf(const std::vector<std::string>& paths) {
  const std::string note =
      AnswerServices(*StitchRecordings(paths), {"services"}, 1'900'000'000 * kSecond).note;
  for (const std::string& path : paths) std::filesystem::remove(path);
  return note;
}

TEST(Recordings, OfOneHostLeaveTheTimeBetweenThemUnwatched) {
  using ::testing::HasSubstr;
  EXPECT_THAT(NoteOf({Record("web", kSecond), Record("web", 47 * kSecond)}),
              HasSubstr("Host web had no collector in"));
  EXPECT_THAT(NoteOf({Record("web", kSecond), Record("db", 47 * kSecond)}),
              ::testing::Not(HasSubstr("no collector")));
}

}  // namespace
}  // namespace stitch
