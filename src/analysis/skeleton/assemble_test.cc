#include "analysis/skeleton/assemble.h"

#include <gtest/gtest.h>

#include "analysis/explain/summary.h"
#include "analysis/graph/host_window.h"
#include "analysis/join/testing.h"
#include "analysis/skeleton/linker.h"

namespace stitch::linking {
namespace {

Piece PieceOf(std::span<HostWindowWriter> hosts) {
  Linker linker;
  Stocks stocks;
  for (StreamId stream = 0; HostWindowWriter & host : hosts) {
    const Bytes window(host.Finish());
    const LotId lot{0, ++stream};
    linker.Add(Arrival(MakePush(lot, window.view()).view()));
    stocks.Add(lot, Stock(window));
  }
  const Task task = linker.Link({0, 1}, true).at(0);
  return Assemble(task, stocks.Supply(task.orders));
}

// A gateway calls a store, which waits for a lock or for its disk. One request in 500 is slow.
Piece PieceOf(uint32_t requests) {
  std::array<HostWindowWriter, 2> hosts;
  for (uint32_t index = 0; index < requests; ++index) {
    const Nanos wait = index % 500 == 9 ? 90 * kMillisecond : kMillisecond + Mix(index) % 900'000;
    const Kind kind = index % 500 == 9 ? Kind::kSleep : index % 3 == 0 ? Kind::kLock : Kind::kDisk;
    hosts[0].AddHop(testing::HopBuilder("gateway", {1, 100 * index})
                        .Spend(Kind::kCpu, 100'000)
                        .Call({2, 100 * index}, wait));
    hosts[1].AddHop(testing::HopBuilder("store", {2, 100 * index}).Spend(kind, wait));
  }
  return PieceOf(hosts);
}

Summary OfStoredRequests(const Piece& piece) {
  Summary summary;
  for (const Bytes& graphs : {piece.slow_graphs, piece.other_graphs})
    ForEachRequest(graphs.view(), [&](const Request& request) { summary.Add(request); });
  return summary;
}

std::map<Kind, Nanos> TimeByKindOf(const Summary& summary) {
  std::map<Kind, Nanos> times;
  for (const auto& [index, band] : summary.Read().bands) {
    for (const auto& row : band.rows) times[row.owner.kind] += row.ns;
  }
  return times;
}

TEST(Assembler, SumsAndStoresAllOfLightAndOfBusyTraffic) {
  for (const uint32_t requests : {128, 5000}) {
    const Piece piece = PieceOf(requests);
    Summary summary;
    summary.Merge(piece.summary.view());
    const Summary whole = OfStoredRequests(piece);
    EXPECT_EQ(summary.RequestsOf({}), requests);
    EXPECT_EQ(whole.RequestsOf({}), requests);
    EXPECT_EQ(TimeByKindOf(summary), TimeByKindOf(whole));
  }
}

// Five seconds at 600 requests a second. Each request waits 10 ms, for the disk or in a sleep, and
// then `more` for the disk. Gives the mean wait for the disk, as it was and by the summaries.
std::pair<double, double> MeanDiskWaits(uint64_t seed, Nanos more) {
  Summary summary;
  Nanos disk = 0;
  uint32_t count = 0;
  for (int window = 0; window < 10; ++window) {
    std::array<HostWindowWriter, 1> host;
    for (int left = 300; left > 0; --left) {
      const Kind kind = ++count % 2 == 0 ? Kind::kDisk : Kind::kSleep;
      host[0].AddHop(testing::HopBuilder("gateway", {seed, count})
                         .Spend(Kind::kCpu, kMillisecond + Mix(seed, count) % kMillisecond)
                         .Spend(kind, 10 * kMillisecond)
                         .Spend(Kind::kDisk, more));
      disk += more + (kind == Kind::kDisk ? 10 * kMillisecond : 0);
    }
    summary.Merge(PieceOf(host).summary.view());
  }
  return {1.0 * disk / count, 1.0 * TimeByKindOf(summary)[Kind::kDisk] / count};
}

TEST(Assembler, KeepsTheSharesOfASmallRiseWithinTwoPoints) {
  constexpr Nanos kRise = kMillisecond;
  const auto [whole_before, summed_before] = MeanDiskWaits(100, 0);
  double worst = 0;
  for (const uint64_t seed : {200, 300, 400}) {
    const auto [whole, summed] = MeanDiskWaits(seed, kRise);
    worst = std::max(worst, std::abs((summed - summed_before) - (whole - whole_before)) / kRise);
  }
  EXPECT_LE(worst, 0.02);
}

}  // namespace
}  // namespace stitch::linking
