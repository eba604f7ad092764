#include "analysis/join/postings.h"

#include <gtest/gtest.h>

#include "analysis/explain/queue_counts.h"

namespace stitch {
namespace {

std::string Encoded(const std::vector<QueueNote>& notes) {
  WireWriter out;
  for (const QueueNote& note : notes) note.Encode(out);
  return out.Take();
}

TEST(Postings, OnlyTheAskedMarksAreKept) {
  const std::string notes = Encoded({{.mark = 7, .time = kSecond},
                                     {.mark = 8, .time = kSecond},
                                     {.step = QueueNote::kEmpty},
                                     {.step = QueueNote::kStart, .mark = 7, .time = 3 * kSecond}});
  PostingWriter writer;
  writer.AddNotice({.clock_offset = kSecond, .queue_notes = notes});
  std::vector<Posting> found;
  DecodePostings(PostingsWithMarks(writer.Finish(), std::array<MessageMark, 2>{5, 7}), 9, found);
  ASSERT_EQ(found.size(), 2);
  EXPECT_EQ(std::tuple(found[0].step, found[0].time), std::tuple(Posting::kPut, 2 * kSecond));
  EXPECT_EQ(std::tuple(found[1].step, found[1].time), std::tuple(Posting::kStart, 4 * kSecond));
}

TEST(Postings, APutBelowAnInferredLinkIsAGuess) {
  const std::string notes = Encoded({{.mark = 7}});
  for (const Evidence evidence : {Evidence::kProven, Evidence::kInferred}) {
    Request request{.id = {3, 42}};
    request.nodes = {{}, {.hop = {.queue_notes = notes}, .parent = 0, .evidence = evidence}};
    PostingWriter writer;
    writer.Add(request);
    std::vector<Posting> found;
    DecodePostings(writer.Finish(), 3, found);
    ASSERT_EQ(found.size(), 1);
    EXPECT_EQ(found[0].request, request.id);
    EXPECT_EQ(found[0].bits, evidence == Evidence::kProven ? 0 : kMessageIsGuessed);
  }
}

TEST(QueueCounts, ASumIsTheSameInAnyOrderAndAfterStoring) {
  std::array<QueueCounts, 3> parts;
  for (uint64_t message = 1; message <= 300; ++message) {
    const QueueNote put{.queue = {1, "mail"}, .mark = Mix(message), .time = StartOf(message)};
    QueueNote start = put;
    start.step = QueueNote::kStart;
    const std::string notes = Encoded({put, start});
    parts[message % 3].AddNotice({.tier = "web", .queue_notes = notes});
  }
  const auto sum = [&](std::array<int, 3> order) {
    QueueCounts all;
    for (const int part : order) all += parts[part];
    WireWriter out;
    all.Encode(out);
    return out.Take();
  };
  const std::string stored = sum({0, 1, 2});
  EXPECT_EQ(stored, sum({2, 0, 1}));
  WireReader in(stored);
  const QueueCounts read = QueueCounts::Decode(in);
  const QueueCounts::Queue& queue = read.all().at(1);
  EXPECT_EQ(queue.put, 300);
  EXPECT_EQ(queue.puts.all().size(), MessageSample::kMost);
  EXPECT_TRUE(std::ranges::equal(queue.puts.all(), queue.crews.at("web").starts.all()));
}

}  // namespace
}  // namespace stitch
