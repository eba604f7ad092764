#include "cluster/results/store/catalog.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/core/hash.h"
#include "cluster/results/store/absence_pages.h"

namespace stitch::results {
namespace {

TEST(Catalog, TenThousandRestartsDeleteNoHistory) {
  wire::Catalog catalog;
  for (Window era = 0; era < 10'000; ++era) {
    const WindowRange windows{era * 500, (era + 1) * 500};
    Extend(catalog, StretchOf(~static_cast<uint64_t>(era), 32, windows));
    EXPECT_FALSE(Expire(catalog, {}));
  }
  const std::string payload = SerializeCatalog(catalog);
  EXPECT_LT(payload.size(), 120'000);
  const Catalogs read{ParseCatalog(payload)};
  const std::vector<EraSpan> spans = read.Spans(Category::kKept, {0, 1'000'000'000});
  ASSERT_EQ(spans.size(), 10'000);
  EXPECT_EQ(spans[7].era, ~uint64_t{7});
  EXPECT_EQ(spans[7].partitions, 32);
  EXPECT_EQ(spans[7].windows.begin, 3500);
  EXPECT_EQ(Needs(read).Of({.era = ~uint64_t{0}}).end, 500);
}

TEST(Catalog, AnyNumberOfRestartsDeletesNoHistory) {
  wire::Catalog catalog;
  const auto restart = [&](Window at) { Extend(catalog, StretchOf(at + 1, 1, {at, at + 1})); };
  for (Window era = 0; era < 200'000; ++era) restart(era);
  EXPECT_FALSE(Expire(catalog, {}));
  const std::vector<std::string> before = SerializeInPages(catalog);

  restart(200'000);
  wire::Floors floors;
  floors.set_kept(12'345);
  EXPECT_TRUE(Expire(catalog, floors));
  std::string payload;
  size_t written = 0;
  for (const std::string& part : SerializeInPages(catalog)) {
    payload += part;
    if (std::ranges::count(before, part) == 0) written += part.size();
  }
  EXPECT_LT(written, 500'000) << "etcd takes 1.5 MiB at once";
  const std::vector<EraSpan> spans =
      Catalogs{ParseCatalog(payload)}.Spans(Category::kKept, {0, 1'000'000});
  ASSERT_EQ(spans.size(), 200'001 - 12'345);
  EXPECT_TRUE(std::ranges::all_of(
      spans, [](const EraSpan& span) { return std::cmp_equal(span.era, span.windows.end); }));
}

wire::HostLists ManyHosts(int count) {
  wire::HostLists hosts;
  for (int id = 1; id <= count; ++id) {
    const std::string name = fmt::format("ip-10-0-{}.eu-west-1.compute.internal", id);
    wire::StoppedHost& stopped = *hosts.add_stopped();
    stopped.set_id(id);
    stopped.set_host(name);
    wire::Supplement& supplement = *hosts.add_supplements();
    supplement.set_tenure(id);
    supplement.set_host(name);
    *supplement.mutable_era() = StretchOf(Mix(id, 1), 1, {id, id + 1}).era();
  }
  return hosts;
}

TEST(Catalog, AChangeAmongThousandsOfHostsWritesOnlyItsOwnPages) {
  wire::Catalog catalog;
  wire::HostLists hosts = ManyHosts(20'000);
  SetHostLists(catalog, hosts);
  const std::vector<std::string> before = SerializeInPages(catalog);
  hosts.mutable_stopped()->DeleteSubrange(0, 1);
  hosts.mutable_supplements(7000)->set_arrived(5);
  SetHostLists(catalog, hosts);
  size_t written = 0;
  for (const std::string& part : SerializeInPages(catalog))
    written += std::ranges::count(before, part) == 0 ? part.size() : 0;
  EXPECT_LT(written, 30'000);
  const Catalogs read{ParseCatalog(SerializeCatalog(catalog))};
  EXPECT_TRUE(HostListsOf(read.sealed)->SerializeAsString() == hosts.SerializeAsString());
  EXPECT_EQ(HostListsOf(read.sealed), HostListsOf(catalog)) << "they are unpacked once";
  EXPECT_EQ(Needs(read).Of({Mix(9, 1), 0, Category::kGraphs}).end, 10);
}

TEST(Catalog, TooManySupplementsExpireTheOldestGraphs) {
  wire::Catalog catalog;
  Extend(catalog, StretchOf(7, 1, {0, 200'000}));
  SetHostLists(catalog, ManyHosts(100'010));
  EXPECT_TRUE(Expire(catalog, {}));
  EXPECT_EQ(catalog.floors().graphs(), 11);
  EXPECT_EQ(catalog.floors().kept(), 0);
}

TEST(Catalog, TheHostsOfFormatFiveAreRead) {
  wire::Catalog catalog;
  catalog.set_format(5);
  wire::HostLists hosts = ManyHosts(3);
  AbsenceList absences;
  absences.Add()->set_host("away");
  hosts.set_packed_absences(PageOf(absences).packed());
  const auto read =
      HostListsOf(ParseCatalog(hosts.SerializeAsString() + catalog.SerializeAsString()));
  EXPECT_EQ(read->stopped_size(), 3);
  EXPECT_EQ(read->supplements_size(), 3);
  ASSERT_EQ(read->absences_size(), 1);
  EXPECT_EQ(read->absences(0).host(), "away");
}

TEST(Catalog, FormatOneIsRead) {
  wire::Catalog catalog;
  Extend(catalog, StretchOf(7, 3, {0, 100}));
  catalog.set_format(1);
  EXPECT_EQ(EndOf(ParseCatalog(catalog.SerializeAsString())), 100);
}

}  // namespace
}  // namespace stitch::results
