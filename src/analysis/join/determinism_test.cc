// Random records, far more tangled than any server makes, must settle alike however it is driven.
#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "analysis/join/tangle_test.h"
#include "base/core/error.h"

namespace stitch {
namespace {

using Windows = std::map<Window, testing::Settled>;

class Tangle : public testing::RandomRecords {
 public:
  using RandomRecords::RandomRecords;

  // With `steady`: one partition, one window at a time, and no restart.
  Windows Settle(Window lookahead, bool steady) {
    Windows outcome;
    std::optional<LocalJoin> join;
    Window added = 0;
    const Window longest_run = steady ? 1 : 1 << Below(9);
    for (Window frontier = 0; frontier < end_;) {
      if (!join || (!steady && Below(3) == 0)) {
        std::vector<Bytes> residues = join ? join->Residues() : std::vector<Bytes>();
        std::ranges::shuffle(residues, random_);
        join.emplace(steady ? 1 : 1 + Below(7), lookahead, LocalJoin::InOrder, limits());
        join->AddResidues(residues);
        added = frontier;
      }
      const Window end = std::min<Window>(frontier + 1 + Below(longest_run), end_);
      for (const Window until = end + lookahead + (steady ? 0 : Below(3)); added < until; ++added) {
        std::ranges::shuffle(records_[added], random_);
        join->AddRecords(added, records_[added]);
      }
      testing::AddPieces(join->Settle({frontier, end}, end == end_), outcome);
      frontier = end;
    }
    EXPECT_TRUE(join->idle());
    return outcome;
  }
};

std::map<Window, std::string> Heads(const Windows& outcome) {
  std::map<Window, std::string> heads;
  for (const auto& [window, settled] : outcome) {
    WireWriter out;
    settled.head.Encode(out);
    heads[window] = out.Take();
  }
  return heads;
}

// Returns how many callees the requests have.
size_t ExpectAllAccountedFor(const Windows& outcome) {
  Ledger ledger;
  Tally stored;
  size_t callees = 0;
  for (const auto& [window, settled] : outcome) {
    ledger += settled.head.ledger;
    for (const Bytes& graphs : settled.graphs) {
      ForEachRequest(graphs.view(), [&](const Request& request) {
        Nanos sum = 0;
        for (const Step& step : request.path) sum += step.duration;
        EXPECT_EQ(sum, request.latency);
        stored += request.events;
        callees += request.nodes.size() - 1;
      });
    }
  }
  EXPECT_EQ(stored, ledger.in_graphs);
  for (const Tally& tally : ledger.unmatched) stored += tally;
  EXPECT_EQ(stored, ledger.arrived);
  return callees;
}

TEST(DeterminismTest, PartitionsRunsOrderAndRestartsChangeNothing) {
  const uint64_t first = GTEST_FLAG_GET(random_seed) * uint64_t{1000};
  size_t callees = 0;
  for (uint64_t seed = first; seed < first + 150; ++seed) {
    Tangle tangle(seed);
    for (const Window lookahead : {Window{0}, kSkewWindows}) {
      const Windows expected = tangle.Settle(lookahead, true);
      callees += ExpectAllAccountedFor(expected);
      for (int variant = 0; variant < 3; ++variant) {
        ASSERT_EQ(Heads(tangle.Settle(lookahead, false)), Heads(expected))
            << "seed " << seed << ", lookahead " << lookahead;
      }
    }
  }
  EXPECT_GT(callees, 5000);
}

TEST(DeterminismTest, ARestartTellsApartTwoConnectionsThatAFirewallMadeAlike) {
  std::array<HostWindowWriter, 2> windows;
  for (const uint32_t window : {0, 1}) {
    const Link link{kByAddresses};
    const Nanos start = (400 + 300 * window) * kMillisecond;
    windows[window].AddHop(testing::HopBuilder("front", {1 + window}, start).Call(link, 50));
    windows[1].AddHop(testing::HopBuilder("back", link, start).Spend(Kind::kCpu, 40));
  }
  const std::array records = {Bytes(windows[0].Finish()), Bytes(windows[1].Finish())};
  LocalJoin before(1, kSkewWindows);
  for (const Window window : {0, 1}) before.AddRecords(window, {&records[window], 1});
  before.Settle({0, 1}, false);
  LocalJoin after(1, kSkewWindows);
  after.AddResidues(before.Residues());
  after.AddRecords(1, {&records[1], 1});
  EXPECT_EQ(after.Settle({1, 2}, true).at(0).head.ledger.in_graphs.count, 2);
}

TEST(DeterminismTest, DamagedBytesAreRefusedOrHarmless) {
  int refused = 0;
  const auto attempt = [&](const auto& work) {
    try {
      work();
    } catch (const Error&) {
      ++refused;
    }
  };
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Tangle tangle(seed);
    for (const auto& [window, settled] : tangle.Settle(kSkewWindows, true)) {
      for (const Bytes& graphs : settled.graphs) {
        attempt([&] { ForEachRequest(tangle.Damage(graphs).view(), [](const Request&) {}); });
      }
    }
    for (const auto& [window, records] : tangle.records()) {
      if (records.empty() || window > 10) continue;
      attempt([&] {
        LocalJoin before(2, 0);
        before.AddRecords(window, std::vector{records[0], records[1], tangle.Damage(records[2])});
        before.Settle({window, window + 1}, false);
        LocalJoin after(2, 0);
        after.AddResidues(std::vector{tangle.Damage(before.Residues()[0])});
        after.Settle({window + 1, window + 2}, true);
      });
    }
  }
  EXPECT_GT(refused, 1000);
}

// Two partitions, of which the first gets one damaged share or message. False if it refuses that.
bool SettleWithDamage(Tangle& tangle, int victim) {
  const auto to = [&](size_t partition, const Bytes& bytes) {
    return partition == 0 && !bytes.empty() && victim-- == 0 ? tangle.Damage(bytes) : bytes;
  };
  std::array<Partition, 2> partitions = {{{0, 2, kSkewWindows}, {1, 2, kSkewWindows}}};
  try {
    for (const auto& [window, records] : tangle.records() | std::views::take(3)) {
      const std::vector<Bytes> shares = SplitRecords(window, records, {.home = window % 2 == 0}, 2);
      for (const size_t i : {0, 1}) partitions[i].AddRecords(window, to(i, shares[i]));
    }
    std::array out = {partitions[0].Begin({0, 400}, true), partitions[1].Begin({0, 400}, true)};
    const auto inbox = [&](size_t i) { return std::array{to(i, out[1 - i].messages[i])}; };
    while (out[0].asks || out[1].asks) {
      out = {partitions[0].Step(inbox(0)), partitions[1].Step(inbox(1))};
    }
    for (const size_t i : {0, 1}) partitions[i].Finish(inbox(i));
    return true;
  } catch (const Error&) {
    return false;
  }
}

TEST(DeterminismTest, DamagedSharesAndMessagesAreRefusedOrHarmless) {
  int refused = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Tangle tangle(seed);
    ASSERT_TRUE(SettleWithDamage(tangle, -1));
    for (int trial = 0; trial < 60; ++trial) refused += !SettleWithDamage(tangle, trial % 6);
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace stitch
