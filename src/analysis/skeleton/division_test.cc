// What is stored must not depend on how many linkers there are, or on how their tasks are cut.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"
#include "analysis/skeleton/local_linker.h"

namespace stitch {
namespace {

using Records = std::map<Window, std::vector<Bytes>>;
using Windows = std::map<Window, testing::Settled>;

constexpr Window kWindows = 6;

// Up to 1,500 requests on a few hosts and threads. Callees end up to two windows before their
// callers, and many share a connection.
Records Crowd(std::mt19937_64& random) {
  constexpr std::array kHosts = {"store-1", "store-2", "store-3", "store-4"};
  constexpr std::array kThreads = {"worker", "flusher", "reader"};
  constexpr std::array kKinds = {Kind::kCpu, Kind::kDisk, Kind::kSleep, Kind::kRunqueue};
  const uint64_t connections = 1 + random() % 50;
  std::map<Window, std::array<HostWindowWriter, 2>> writers;
  for (uint32_t left = 1 + random() % 1500; left > 0; --left) {
    const Link link{1 + random() % connections, 10 * left};
    testing::HopBuilder store("store", link);
    store.hop().host = kHosts[random() % kHosts.size()];
    store.hop().actors = {{kThreads[random() % kThreads.size()], uint32_t(random() % 500), 10}};
    for (int steps = 1 + random() % 3; steps > 0; --steps)
      store.Spend(kKinds[random() % kKinds.size()], 1 + random() % (kMillisecond << random() % 3));
    const Window served = random() % (kWindows - 2);
    const Window ends = served + random() % 3;
    writers[served][1].AddHop(store);
    for (Window open = served; open < ends; ++open) writers[open][0].AddOpenCall(link, 10);
    writers[ends][0].AddHop(testing::HopBuilder("gateway", {1000 + random() % 200, left})
                                .Spend(Kind::kCpu, 1 + random() % kMillisecond)
                                .Call(link, store.hop().end + 1000));
  }
  Records records;
  for (auto& [window, hosts] : writers) {
    for (HostWindowWriter& host : hosts) records[window].emplace_back(host.Finish());
  }
  return records;
}

// As --input does.
Windows InTasksOf(size_t bytes, const Records& records) {
  const auto in_turn = [](size_t count, const auto& work) {
    for (size_t task = 0; task < count; ++task) work(task);
  };
  linking::LocalLinker linker(in_turn, {.task_bytes = bytes});
  for (const auto& [window, hosts] : records) {
    for (StreamId stream = 0; const Bytes& host : hosts) linker.Add({{window, ++stream}, host});
  }
  Windows windows;
  testing::AddPieces(linker.Settle({0, kWindows}, true), windows);
  return windows;
}

// Each window has another number of them.
Windows ByLinkers(std::mt19937_64& random, const Records& records) {
  Windows windows;
  std::vector<Bytes> carries;
  for (Window window = 0; window < kWindows; ++window) {
    LocalJoin join(1 + random() % 9, kSkewWindows, carries);
    for (auto at = records.lower_bound(window); at != records.end(); ++at)
      join.AddRecords(at->first, at->second);
    testing::AddPieces(join.Settle({window, window + 1}, window + 1 == kWindows), windows);
    carries = join.Carries();
  }
  return windows;
}

// Digests and ledgers, and the time by route and kind of each window and of their sum.
std::map<std::string, uint64_t> Figures(const Windows& windows) {
  std::map<std::string, uint64_t> figures;
  const auto add = [&](Window window, const Summary& summary) {
    for (const auto& [index, band] : summary.Read().bands) {
      for (const auto& row : band.rows) {
        figures[fmt::format("{} {} {} {}", window, index, row.owner.route,
                            fmt::underlying(row.owner.kind))] += row.ns;
      }
    }
  };
  Summary all;
  for (const auto& [window, settled] : windows) {
    EXPECT_EQ(settled.head.ledger.unmatched, Ledger().unmatched);
    figures[fmt::format("{}", window)] = settled.head.digest;
    add(window, settled.summary);
    all.Merge(settled.summary.Encode());
  }
  add(kWindows, all);
  return figures;
}

TEST(Division, ChangesNoRequestAndNoSumByRouteAndKind) {
  const uint64_t first = GTEST_FLAG_GET(random_seed) * uint64_t{1000};
  for (uint64_t seed = first; seed < first + 25; ++seed) {
    std::mt19937_64 random(seed);
    const Records records = Crowd(random);
    const auto expected = Figures(InTasksOf(SIZE_MAX, records));
    ASSERT_TRUE(Figures(InTasksOf(100 << random() % 9, records)) == expected) << "seed " << seed;
    ASSERT_TRUE(Figures(ByLinkers(random, records)) == expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace stitch
