#include "trace/event/recording.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/core/error.h"
#include "base/core/testing.h"

namespace stitch {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

class Recording : public ::testing::Test {
 protected:
  std::string Write(const std::vector<uint64_t>& sequences) {
    RecordingWriter writer(path_);
    for (const uint64_t sequence : sequences) {
      writer.Append(
          EncodeBatch({.header = {.sequence = sequence, .last = sequence == 2, .host = "h"}}));
    }
    std::ifstream file(path_);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  // The count of batches in a file of these bytes, or the error.
  std::string Read(const std::string& bytes) {
    std::ofstream(path_) << bytes;
    try {
      RecordingReader reader(path_);
      int batches = 0;
      while (reader.Next()) ++batches;
      return std::to_string(batches);
    } catch (const Error& error) {
      return error.what();
    }
  }

  const ScratchFolder folder_;
  std::string path_ = folder_.path() / "a.stitch";
};

TEST_F(Recording, IsReadWhole) { EXPECT_EQ(Read(Write({0, 1, 2})), "3"); }

TEST_F(Recording, CutOffAnywhereGivesItsWholeBatchesAndAnUncleanEnd) {
  const size_t one = Write({0}).size();
  const size_t two = Write({0, 1}).size();
  const std::string bytes = Write({0, 1, 2});
  for (size_t size = 1; size < one; ++size) {
    EXPECT_THAT(Read(bytes.substr(0, size)),
                AllOf(HasSubstr(path_ + ", byte"), HasSubstr("cut off")));
  }
  for (size_t size = one; size < bytes.size(); ++size) {
    ASSERT_EQ(Read(bytes.substr(0, size)), size < two ? "2" : "3");
    RecordingReader reader(path_);
    BatchHeader previous = ReadBatchHeader(reader.Next().value().view());
    while (const auto batch = reader.Next()) {
      EXPECT_TRUE(Follows(ReadBatchHeader(batch->view()), previous));
      previous = ReadBatchHeader(batch->view());
    }
    EXPECT_TRUE(previous.last);
    EXPECT_EQ(previous.lost[static_cast<size_t>(Loss::kUncleanEnd)], 1);
  }
}

TEST_F(Recording, DamagedAnywhereNamesThePlace) {
  const std::string bytes = Write({0, 1, 2});
  for (size_t at = 0; at < bytes.size(); ++at) {
    std::string flipped = bytes;
    flipped[at] ^= 4;
    EXPECT_THAT(Read(flipped), HasSubstr(path_ + ", byte"));
  }
}

TEST_F(Recording, OtherFaultsNameTheirCause) {
  EXPECT_THAT(Read(""), HasSubstr("empty"));
  EXPECT_THAT(Read("PERFILE2 and so on"), HasSubstr("not a stitch recording"));
  EXPECT_THAT(Read("\xef\xbb\xbf" + Write({0, 1, 2})), HasSubstr("as text"));
  EXPECT_THAT(Read(Write({0, 2})), HasSubstr("does not follow"));
  EXPECT_THAT(Read(Write({0, 1, 2}) + "x"), HasSubstr("after the recording's end"));
}

}  // namespace
}  // namespace stitch
