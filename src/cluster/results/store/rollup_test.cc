#include "cluster/results/store/rollup.h"

#include <gtest/gtest.h>

#include "analysis/explain/summary.h"
#include "analysis/join/testing.h"
#include "base/sim/fake_disk.h"
#include "cluster/results/store/heads.h"

namespace stitch::results {
namespace {

constexpr Series kSeries{.era = 7};

class CountingDisk : public sim::FakeDisk {
 public:
  using FakeDisk::FakeDisk;
  Bytes Read(const std::string& name, uint64_t offset, size_t size) override {
    ++reads;
    return FakeDisk::Read(name, offset, size);
  }
  int reads = 0;
};

Bytes SummaryOfOneRequest(Window window) {
  const Nanos latency = kMillisecond + static_cast<Nanos>(Mix(window) % kMillisecond);
  const std::string host = fmt::format("host-{}", Mix(window) % 500);
  Request request{.id = {window, Mix(window)}, .latency = latency};
  request.nodes.push_back({testing::HopBuilder("tier", {1, 0}).Spend(Kind::kCpu, latency)});
  request.nodes[0].hop.host = host;
  request.path = {{latency, Kind::kCpu, 0, 0}};
  Summary summary;
  summary.Add(request);
  return Bytes(summary.Encode());
}

Bytes HeadOfOneRequest(Window window) {
  WireWriter out;
  PieceHead{.digest = Mix(window), .requests = 1}.Encode(out);
  return Bytes(out.Take());
}

uint64_t RequestsIn(std::string_view encoded) {
  Summary summary;
  summary.Merge(encoded);
  uint64_t requests = 0;
  for (const auto& [index, band] : summary.Read().bands) requests += band.requests;
  return requests;
}

class RollupTest : public ::testing::Test {
 protected:
  // Years of nothing, and then one request in each window.
  static constexpr WindowRange kData{1'000'000'003, 1'000'001'803};

  RollupTest() {
    Block block{kSeries, {0, kData.end}};
    for (Window window = kData.begin; window < kData.end; ++window) {
      block.entries.push_back({window, Field::kHead, HeadOfOneRequest(window)});
      block.entries.push_back({window, Field::kSummary, SummaryOfOneRequest(window)});
    }
    store_.Append({&block, 1}, 1);
  }

  void RollAll() {
    for (int i = 0; i < 2 * kRollupLevels; ++i)
      RollUp(store_, store_.Held(), kSeries, {0, kData.end});
  }

  std::map<Window, uint64_t> DigestsBySpan(WindowRange range, Window span) {
    const Block block = ReadHeads(store_, kSeries, range, span);
    EXPECT_EQ(block.windows.end, range.end);
    std::map<Window, uint64_t> digests;
    ForEachHead(block.entries.at(0), [&](Window window, const PieceHead& head) {
      digests[window / span] += head.digest;
    });
    return digests;
  }

  sim::Scheduler scheduler_{1};
  CountingDisk disk_{scheduler_};
  BlockStore store_{disk_, 1, 1 << 20};
};

TEST_F(RollupTest, ABadRecordIsToldOfAndLeavesItsWindowsReadable) {
  constexpr Series kOther{.era = 8};
  Block block{kOther, {0, 64}};
  for (Window window = 0; window < 64; ++window) {
    block.entries.push_back(
        {window, Field::kSummary,
         window == 3 ? Bytes(std::string("\xff")) : SummaryOfOneRequest(window)});
  }
  store_.Append({&block, 1}, 1);
  EXPECT_NE(RollUp(store_, store_.Held(), kOther, {0, 64}).bad_record, "");
  EXPECT_EQ(RequestsIn(SummarizeSeries(store_, kOther, {8, 64}).view()), 56);
}

TEST_F(RollupTest, AnswersAreTheSameBytesWithRollupsWithoutAndWithDamagedOnes) {
  std::vector<std::pair<WindowRange, std::string>> answers;
  for (int i = 0; i < 20; ++i) {
    const Window begin = scheduler_.Between(kData.begin, kData.end - 1);
    const WindowRange range{i == 0 ? 0 : begin, scheduler_.Between(begin + 1, kData.end)};
    answers.emplace_back(range, SummarizeSeries(store_, kSeries, range).view());
    EXPECT_EQ(RequestsIn(answers.back().second), range.end - std::max(range.begin, kData.begin));
  }
  for (int round = 0; round < 3; ++round) {
    RollAll();
    for (int flip = 0; flip < 30 * round; ++flip) disk_.FlipBit("result-rollup");
    for (const auto& [range, answer] : answers) {
      EXPECT_EQ(SummarizeSeries(store_, kSeries, range).view(), answer);
    }
  }
}

TEST_F(RollupTest, HoldersOfPartsGiveTheSameBytesAsOneOfTheWhole) {
  for (int i = 0; i < 5; ++i) {
    const Window border = scheduler_.Between(kData.begin, kData.end);
    int asked = 0;
    const auto ask = [&](WindowRange windows) -> std::optional<std::vector<Bytes>> {
      ++asked;
      if (windows.begin < border && border < windows.end) return std::nullopt;
      return std::vector{SummarizeSeries(store_, kSeries, windows)};
    };
    const WindowRange all{0, kData.end};
    EXPECT_EQ(SummarizeAcross(ask, all).view(), SummarizeSeries(store_, kSeries, all).view());
    EXPECT_LT(asked, 100);
  }
}

TEST_F(RollupTest, HeadsAddUpWithRollupsWithoutAndWithDamagedOnes) {
  for (int round = 0; round < 4; ++round) {
    for (const Window span : {1, 3, 8, 24, 64, 512, 32768}) {
      const Window begin = scheduler_.Between(kData.begin, kData.end - 1);
      const WindowRange range{round == 1 ? 0 : begin, scheduler_.Between(begin + 1, kData.end)};
      std::map<Window, uint64_t> expected;
      for (Window at = std::max(range.begin, kData.begin); at < range.end; ++at) {
        expected[at / span] += Mix(at);
      }
      EXPECT_EQ(DigestsBySpan(range, span), expected);
    }
    RollAll();
    for (int flip = 0; flip < 100 * round; ++flip) disk_.FlipBit("result-rollup");
  }
}

TEST_F(RollupTest, FifteenMinutesTakeAFewDozenReads) {
  RollAll();
  SummarizeSeries(store_, kSeries, kData);
  disk_.reads = 0;
  EXPECT_EQ(RequestsIn(SummarizeSeries(store_, kSeries, kData).view()), 1800);
  EXPECT_LT(disk_.reads, 45);
  disk_.reads = 0;
  EXPECT_EQ(DigestsBySpan(kData, 1).size(), 1800);
  EXPECT_LT(disk_.reads, 60);
}

TEST_F(RollupTest, ARangeThatIsNotAllHeldIsRefused) {
  RollAll();
  EXPECT_THROW(SummarizeSeries(store_, kSeries, {kData.begin, kData.end + 1}), Error);
  EXPECT_THROW(ReadHeads(store_, kSeries, {kData.begin, kData.end + 1}, 8), Error);
}

TEST_F(RollupTest, BlocksMayComeTwiceAndInAnyOrder) {
  sim::FakeDisk disk(scheduler_);
  BlockStore other(disk, 2, 1 << 20);
  for (const Window step : {1, 0, 3, 3, 2, 5, 0, 4}) {
    const Window begin = kData.begin + 300 * step;
    const Block block = store_.Read(kSeries, {begin, begin + 300}, {});
    other.Append({&block, 1}, 1);
    RollUp(other, other.Held(), kSeries, kData);
  }
  for (int i = 0; i < 2 * kRollupLevels; ++i) RollUp(other, other.Held(), kSeries, kData);
  const Bytes summary = SummarizeSeries(other, kSeries, kData);
  EXPECT_EQ(RequestsIn(summary.view()), kData.end - kData.begin);
  EXPECT_EQ(summary.view(), SummarizeSeries(store_, kSeries, kData).view());
}

}  // namespace
}  // namespace stitch::results
