// Random records, far more tangled than any server makes, must settle alike however it is driven.
#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "analysis/skeleton/tangle_test.h"
#include "base/core/error.h"

namespace stitch {
namespace {

using Windows = std::map<Window, testing::Settled>;

class Tangle : public testing::RandomRecords {
 public:
  using RandomRecords::RandomRecords;

  // With `steady`: one linker, one window at a time, and no restart.
  Windows Settle(Window lookahead, bool steady) {
    Windows outcome;
    std::optional<LocalJoin> join;
    Window added = 0;
    const Window longest_run = steady ? 1 : 1 << Below(9);
    for (Window frontier = 0; frontier < end_;) {
      if (!join || (!steady && Below(3) == 0)) {
        std::vector<Bytes> residues = join ? join->Carries() : std::vector<Bytes>();
        std::ranges::shuffle(residues, random_);
        join.emplace(steady ? 1 : 1 + Below(7), lookahead, residues);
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

TEST(DeterminismTest, LinkersRunsOrderAndRestartsChangeNothing) {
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

// Each hop of a random tree ends up to `longest` windows after its last callee, and so its root may
// last for an hour.
TEST(DeterminismTest, ARequestOfAnyLengthHasAllItsHops) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    const size_t count = 2 + random() % 12;
    const Window longest = kHorizonWindows << seed % 5 >> 1;
    std::vector<testing::HopBuilder> hops;
    hops.reserve(count);
    for (size_t i = 0; i < count; ++i) hops.emplace_back("a", Link{i + 1});
    std::vector<Window> ends(count);
    std::vector<size_t> parents(count);
    for (size_t i = count - 1; i > 0; --i) {
      parents[i] = i - 1 - random() % std::min<size_t>(i, 3);
      hops[parents[i]].Call({i + 1}, 10);
      ends[parents[i]] = std::max<Window>(ends[parents[i]], ends[i] + random() % longest);
    }
    std::map<Window, HostWindowWriter> writers;
    for (size_t i = 0; i < count; ++i) {
      writers[ends[i]].AddHop(hops[i].Spend(Kind::kCpu, 10));
      for (Window open = 0; i > 0 && open < ends[parents[i]]; ++open)
        writers[open].AddOpenCall({i + 1}, 10);
    }
    std::map<Window, Bytes> records;
    for (auto& [window, writer] : writers) records[window] = Bytes(writer.Finish());
    Windows outcome;
    std::vector<Bytes> residues;
    for (Window frontier = 0, end = 0; frontier <= ends[0]; frontier = end) {
      end = frontier + 1 + random() % 100;
      LocalJoin join(1 + random() % 4, kSkewWindows, residues);
      for (Window window = frontier; window < end + kSkewWindows; ++window) {
        if (records.contains(window)) join.AddRecords(window, {&records[window], 1});
      }
      testing::AddPieces(join.Settle({frontier, end}, false), outcome);
      residues = join.Carries();
    }
    std::vector<size_t> sizes;
    for (const auto& [window, settled] : outcome) {
      for (const Bytes& graphs : settled.graphs)
        ForEachRequest(graphs.view(),
                       [&](const Request& one) { sizes.push_back(one.nodes.size()); });
    }
    EXPECT_EQ(sizes, std::vector{count}) << "seed " << seed << ", " << ends[0] << " windows";
  }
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
  LocalJoin after(1, kSkewWindows, before.Carries());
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
        LocalJoin after(2, 0, std::vector{tangle.Damage(before.Carries()[0])});
        after.Settle({window + 1, window + 2}, true);
      });
    }
  }
  EXPECT_GT(refused, 1000);
}

// Two linkers, which get one damaged push or letter. False if they refuse that.
bool SettleWithDamage(Tangle& tangle, int victim) {
  LocalJoin join(2, kSkewWindows);
  join.post = [&](const Bytes& bytes) { return victim-- == 0 ? tangle.Damage(bytes) : bytes; };
  try {
    for (const auto& [window, records] : tangle.records() | std::views::take(3))
      join.AddRecords(window, records);
    join.Settle({0, 400}, true);
    return true;
  } catch (const Error&) {
    return false;
  }
}

TEST(DeterminismTest, DamagedPushesAndLettersAreRefusedOrHarmless) {
  int refused = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Tangle tangle(seed);
    ASSERT_TRUE(SettleWithDamage(tangle, -1));
    for (int trial = 0; trial < 60; ++trial) refused += !SettleWithDamage(tangle, trial % 24);
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace stitch
