#include "base/system/frame.h"

#include <gtest/gtest.h>

#include "base/core/error.h"

namespace stitch {
namespace {

std::string Joined(Frame frame) {
  std::string bytes;
  for (const Bytes& piece : EncodeFrame(std::move(frame))) bytes += piece.view();
  return bytes;
}

TEST(Frame, SurvivesBeingCutAnywhere) {
  const std::string stream =
      Joined({Frame::Kind::kCall, 300, "peer.x", {"head", {Bytes("one"), Bytes(), Bytes("two")}}}) +
      Joined({Frame::Kind::kFailure, 301, "why"});
  for (size_t cut = 0; cut <= stream.size(); ++cut) {
    FrameReader reader(1000);
    std::vector<Frame> frames;
    reader.Feed(stream.substr(0, cut), frames);
    reader.Feed(stream.substr(cut), frames);
    ASSERT_EQ(frames.size(), 2);
    EXPECT_EQ(frames[0].call, 300);
    EXPECT_EQ(frames[0].message.parts.at(2).view(), "two");
    EXPECT_EQ(frames[1].text, "why");
  }
}

TEST(Frame, AnOversizedOneIsRefusedFromItsLengthAlone) {
  std::vector<Frame> frames;
  const std::string bytes = Joined({.message = {std::string(10'000, 'x')}});
  EXPECT_THROW(FrameReader(1000).Feed(bytes.substr(0, 4), frames), Error);
}

TEST(Frame, EmptyPartsCountAgainstTheLimit) {
  std::vector<Frame> frames;
  EXPECT_THROW(FrameReader(1000).Feed(Joined({.message = {"", std::vector<Bytes>(500)}}), frames),
               Error);
}

}  // namespace
}  // namespace stitch
