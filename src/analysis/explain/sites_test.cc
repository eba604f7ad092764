#include "analysis/explain/sites.h"

#include <gmock/gmock.h>

#include "analysis/explain/workload_test.h"
#include "base/core/error.h"

namespace stitch {
namespace {

using testing::Workload;

std::string Encoded(const Sites& sites) {
  WireWriter out;
  sites.Encode(out);
  return out.Take();
}

std::map<Site, SiteCounts> Rows(const std::string& encoded) {
  WireReader in(encoded);
  std::map<Site, SiteCounts> rows;
  Sites::Decode(in).ForEach([&](const Site& site, const SiteCounts& its) { rows[site] = its; });
  return rows;
}

// Each order also calls another peer in vain, and one ledger fails.
const Workload kTroubled{.trouble = [](Nanos now, Request& request) {
  Call& call = request.nodes[1].hop.calls.emplace_back();
  call.answered = false;
  call.end = 40 * kMillisecond;
  call.server = {{0x20, 1}, static_cast<uint16_t>(1 + now % 400)};
  Hop& ledger = request.nodes[2].hop;
  ledger.status = ledger.host == "ledger-1" ? Status::kFailed : Status::kOk;
}};

TEST(Sites, HaveNoPercentileAboveTheirSlowest) {
  Sites sites;
  kTroubled.Run(0, 0.1, [&](const Request& request) { sites.Add(request); });
  SiteCounts peers;
  for (const auto& [site, counts] : Rows(Encoded(sites))) {
    if (site.sort == Site::kPeer) peers += counts;
  }
  EXPECT_EQ(peers.Spread().Percentile(100, peers.slowest), 40 * kMillisecond);
}

TEST(Sites, CountEachHostAndEdge) {
  Sites sites;
  uint64_t requests = 0;
  kTroubled.Run(0, 0.1, [&](const Request& request) {
    sites.Add(request);
    ++requests;
  });
  auto rows = Rows(Encoded(sites));
  const SiteCounts& failing = rows[{Site::kHost, "ledger", "ledger-1"}];
  EXPECT_GT(failing.failed, 0);
  EXPECT_EQ(failing.failed, failing.Spread().Count());
  EXPECT_EQ((rows[{Site::kHost, "ledger", "ledger-2"}].failed), 0);
  const SiteCounts& edge = rows[{Site::kCallee, "order", "ledger"}];
  EXPECT_EQ(edge.Spread().Count(), requests);
  EXPECT_EQ(edge.failed, failing.failed);
  SiteCounts peers;
  for (const auto& [site, counts] : rows) {
    if (site.sort == Site::kPeer && site.tier == "order") peers += counts;
  }
  EXPECT_EQ(peers.dropped, requests);
  EXPECT_NEAR(peers.Spread().Percentile(50), 40 * kMillisecond, 8 * kMillisecond);

  const std::vector<SiteCounts> some =
      sites.Of(std::vector<Site>{{Site::kHost, "ledger", "ledger-2"},
                                 {Site::kHost, "ledger", "none"},
                                 {Site::kCalls, "order"}});
  EXPECT_EQ(some[0].buckets, (rows[{Site::kHost, "ledger", "ledger-2"}].buckets));
  EXPECT_EQ(some[1].Spread().Count(), 0);
  EXPECT_EQ(some[2].buckets, (peers += edge).buckets);
}

TEST(Sites, PastTheLimitOfPeersTheSumIsTheSameInAnyParts) {
  Sites whole;
  std::array<Sites, 20> parts;
  kTroubled.Run(0, 2, [&](const Request& request) {
    whole.Add(request);
    parts[request.id.hash % parts.size()].Add(request);
  });
  Sites sum;
  for (const Sites& part : parts) sum += part;
  EXPECT_EQ(Encoded(sum), Encoded(whole));
  EXPECT_EQ(Rows(Encoded(sum)).size(), 6 + 2 + Sites::kMost[Site::kPeer]);
}

TEST(Sites, RefuseBucketsOutOfBounds) {
  WireWriter out;
  out.String(std::string{0, 0, 0, 0, SiteCounts::kBuckets, 1, 1});
  EXPECT_THROW(Rows(out.Take()), Error);
}

}  // namespace
}  // namespace stitch
