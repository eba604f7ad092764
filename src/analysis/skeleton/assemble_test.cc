#include "analysis/skeleton/assemble.h"

#include <gtest/gtest.h>

#include "analysis/explain/summary.h"
#include "analysis/graph/host_window.h"
#include "analysis/join/testing.h"
#include "analysis/skeleton/linker.h"

namespace stitch::linking {
namespace {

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

Nanos Total(const std::map<Kind, Nanos>& times) {
  Nanos total = 0;
  for (const auto& [kind, ns] : times) total += ns;
  return total;
}

TEST(Assembler, SumsAllOfLightTraffic) {
  const Piece piece = PieceOf(128);
  Summary summary;
  summary.Merge(piece.summary.view());
  EXPECT_EQ(TimeByKindOf(summary), TimeByKindOf(OfStoredRequests(piece)));
}

TEST(Assembler, SumsASampleOfBusyTrafficAndStoresAllOfIt) {
  const Piece piece = PieceOf(5000);
  Summary summary;
  summary.Merge(piece.summary.view());
  const Summary whole = OfStoredRequests(piece);
  EXPECT_EQ(summary.RequestsOf({}), 5000);
  EXPECT_EQ(whole.RequestsOf({}), 5000);
  std::map<Kind, Nanos> times = TimeByKindOf(summary);
  std::map<Kind, Nanos> expected = TimeByKindOf(whole);
  EXPECT_NE(times, expected);
  EXPECT_EQ(Total(times), Total(expected));
  EXPECT_EQ(times[Kind::kSleep], expected[Kind::kSleep]);
  EXPECT_NEAR(1.0 * times[Kind::kLock] / Total(times), 1.0 * expected[Kind::kLock] / Total(times),
              0.05);
}

}  // namespace
}  // namespace stitch::linking
