#include "analysis/join/columns.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "analysis/join/testing.h"

namespace stitch::join {
namespace {

using Hops = std::multiset<std::pair<uint64_t, std::string>>;  // Tag and bytes.

Hops HopsOf(std::string_view bundles) {
  Hops hops;
  BundleReader().Read(bundles,
                      [&](PackedHop hop, uint64_t tag) { hops.emplace(tag, hop.bytes()); });
  return hops;
}

// Requests of a root and one callee, on a few connections, in whole ticks.
std::string Requests(int count) {
  std::mt19937_64 random(1);
  HostWindowWriter writer;
  std::array<uint32_t, 16> positions{};
  const auto next = [&](uint64_t first) {
    const uint64_t connection = first + random() % 8;
    return Link{Mix(connection), std::exchange(positions[connection], positions[connection] + 10)};
  };
  for (int i = 0; i < count; ++i) {
    const Link called = next(8);
    const auto ticks = [&] { return static_cast<Nanos>(random() % 500) * kTick; };
    const Nanos start = Nanos{i} * 100 * kTick;
    for (Hop hop : {Hop(testing::HopBuilder("a", next(0), start)
                            .Spend(Kind::kCpu, ticks())
                            .Call(called, ticks())),
                    Hop(testing::HopBuilder("b", called, start).Spend(Kind::kDisk, ticks()))}) {
      hop.server = {};
      hop.code = i % 16 == 1 ? 503 : 0;
      for (Call& call : hop.calls) {
        call.code = hop.code;
        call.status = hop.code != 0 ? Status::kFailed : Status::kOk;
        call.operation = {7, "GET /"};
      }
      writer.AddHop(hop);
    }
  }
  return std::string(HostWindow::Decode(writer.Finish()).bundle);
}

// Returns the size of the columns.
size_t ExpectToComeBack(std::string_view bundles) {
  ColumnWriter writer;
  Hops expected;
  BundleReader reader;
  reader.Read(bundles, [&](PackedHop hop, uint64_t) {
    const Role role = expected.size() % 2 == 0 ? Role::kRoot : Role::kCallee;
    const uint64_t tag = TagOf(expected.size() / 2, role);
    writer.Add(hop, role, 0);
    expected.emplace(tag, hop.bytes());
  });
  WireWriter columns;
  writer.Finish(columns);
  EXPECT_EQ(HopsOf(BundlesFromColumns(columns.view())), expected);
  return columns.size();
}

TEST(Columns, HopsComeBackFromAThirdOfTheBytes) {
  const std::string bundles = Requests(1000);
  EXPECT_LT(ExpectToComeBack(bundles), bundles.size() / 3);
}

TEST(Columns, CalleesKeepTheSumOfTheirChecksumsAndEachItsLowBits) {
  const std::string bundles = Requests(50);
  const auto tallies = [](std::string_view some) {
    std::pair<uint64_t, std::vector<StoredChecksum>> all;
    BundleReader().Read(some, [&](PackedHop hop, uint64_t) {
      all.first += hop.prefix().checksum;
      all.second.push_back(hop.prefix().checksum);
    });
    return all;
  };
  ColumnWriter writer;
  BundleReader reader;
  int count = 0;
  reader.Read(bundles, [&](PackedHop hop, uint64_t) {
    writer.Add(hop, count++ % 10 == 0 ? Role::kRoot : Role::kCallee, 0);
  });
  WireWriter columns;
  writer.Finish(columns);
  EXPECT_EQ(tallies(BundlesFromColumns(columns.view())), tallies(bundles));
}

// So a hop with fields that the columns know nothing of is safe too.
TEST(Columns, AHopComesBackWhateverItsBytesAre) {
  const std::string bundles = Requests(4);
  std::mt19937_64 random(2);
  std::vector<std::string_view> bodies;
  BundleReader().Read(bundles, [&](PackedHop hop, uint64_t) { bodies.push_back(hop.body()); });
  for (int trial = 0; trial < 20'000 && !HasFailure(); ++trial) {
    std::string changed = bundles;
    for (int changes = 1 + random() % 8; changes > 0; --changes) {
      const std::string_view body = bodies[random() % bodies.size()];
      changed[body.data() - bundles.data() + random() % body.size()] =
          static_cast<char>(random() % 4 == 0 ? 0 : random());
    }
    ExpectToComeBack(changed);
  }
}

}  // namespace
}  // namespace stitch::join
