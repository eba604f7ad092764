// Random records, far more tangled than any server makes, must settle alike however it is driven.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "analysis/join/testing.h"
#include "base/core/error.h"

namespace stitch {
namespace {

using Records = std::map<Window, std::vector<Bytes>>;
using Windows = std::map<Window, testing::Settled>;

class Tangle {
 public:
  explicit Tangle(uint64_t seed) : random_(seed) {
    // Some seeds crowd a few bytes of a few connections, and some reach past the horizon.
    connections_ = 1 + Below(60);
    const Window length = Below(3) == 0 ? 3 * kHorizonWindows : 1 + Below(20);
    std::map<Window, std::array<HostWindowWriter, 3>> writers;
    for (int left = Below(300); left >= 0; --left) {
      const Window window = Below(length);
      const Hop hop = AnyHop(window);
      const Window open_from = window - (Below(4) == 0 ? Below(length) : Below(3));
      for (Window open = std::max<Window>(open_from, 0); open < window; ++open) {
        for (const Call& call : hop.calls) writers[open][0].AddOpenCall(call.link, call.size);
        if (hop.events.count % 2 == 0) writers[open][1].AddOpenHop(hop);
      }
      // It may vanish, or come twice.
      for (int copies = Below(10) == 0 ? 2 * Below(2) : 1; copies > 0; --copies) {
        HostWindowWriter& writer = writers[window][Below(3)];
        writer.AddHop(hop);
        writer.ledger().arrived += hop.events;
      }
    }
    for (auto& [window, hosts] : writers) {
      for (HostWindowWriter& host : hosts) records_[window].emplace_back(host.Finish());
    }
    end_ = length + Below(2) * 2 * kHorizonWindows;
    if (seed % 3 == 0) waiting_bytes_ = 100 << seed % 5;
  }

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
        join.emplace(steady ? 1 : 1 + Below(7), lookahead, LocalJoin::InOrder,
                     WaitingLimits{waiting_bytes_});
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

  const Records& records() const { return records_; }
  uint64_t Below(uint64_t bound) { return random_() % bound; }

 private:
  Link AnyLink() { return {Below(connections_ + 1), static_cast<uint32_t>(Below(8) * 5 - 15)}; }

  Hop AnyHop(Window window) {
    testing::HopBuilder builder(Below(2) ? "a" : "b", AnyLink(),
                                StartOf(window + 1) - Below(40 * kMillisecond));
    for (int calls = Below(4); calls > 0; --calls) {
      builder.Spend(static_cast<Kind>(Below(kKindNames.size())), Below(100));
      builder.Send(AnyLink(), Below(300), Below(4) == 0 ? Below(30) : 5, Below(4) != 0);
      if (Below(3) == 0) builder.hop().calls.back().server = testing::ServerOf(100 + Below(9));
      if (Below(4) != 0) builder.Await(builder.hop().calls.size() - 1);
    }
    builder.hop().events = {1 + Below(100), random_()};
    builder.hop().flags = Below(8) == 0 ? Below(32) : 0;
    return builder;
  }

  std::mt19937_64 random_;
  uint64_t connections_ = 0;
  Records records_;
  Window end_ = 0;
  size_t waiting_bytes_ = kWaitingBytes;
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

// Changes a byte, or cuts the end off.
Bytes Damage(const Bytes& bytes, Tangle& tangle) {
  std::string damaged(bytes.view());
  if (damaged.empty()) return bytes;
  if (tangle.Below(4) == 0) return Bytes(damaged.substr(0, tangle.Below(damaged.size())));
  damaged[tangle.Below(damaged.size())] ^= static_cast<char>(1 + tangle.Below(255));
  return Bytes(damaged);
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
        attempt([&] { ForEachRequest(Damage(graphs, tangle).view(), [](const Request&) {}); });
      }
    }
    for (const auto& [window, records] : tangle.records()) {
      if (records.empty() || window > 10) continue;
      attempt([&] {
        LocalJoin before(2, 0);
        before.AddRecords(window, std::vector{records[0], records[1], Damage(records[2], tangle)});
        before.Settle({window, window + 1}, false);
        LocalJoin after(2, 0);
        after.AddResidues(std::vector{Damage(before.Residues()[0], tangle)});
        after.Settle({window + 1, window + 2}, true);
      });
    }
  }
  EXPECT_GT(refused, 1000);
}

// Two partitions, of which the first gets one damaged share or message. False if it refuses that.
bool SettleWithDamage(Tangle& tangle, int victim) {
  const auto to = [&](size_t partition, const Bytes& bytes) {
    return partition == 0 && !bytes.empty() && victim-- == 0 ? Damage(bytes, tangle) : bytes;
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
