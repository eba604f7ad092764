#include "analysis/explain/culprit_counts.h"

#include <gmock/gmock.h>

#include "analysis/explain/entry_latencies.h"
#include "analysis/explain/workload_test.h"

namespace stitch::testing {
namespace {

const CulpritKey kLedgersDisk = CulpritKey::OfTime({.route = "ledger", .kind = Kind::kDisk});

// The requests that pass through that host wait 40 ms for its disk.
EntryLatencies HeadWithASlowDiskAt(std::string_view host) {
  const Workload workload{.workers = 1000, .trouble = [=](Nanos, Request& request) {
                            if (request.nodes[2].hop.host == host)
                              Workload::Spend(request, 2, {40 * kMillisecond, Kind::kDisk, 0});
                          }};
  EntryLatencies head;
  Summary summary;
  workload.Run(0, 0.5, [&](const Request& request) {
    head.Add(request);
    summary.Add(request);
  });
  head.SetCulprits(summary);
  return head;
}

std::string Encoded(const EntryLatencies& head) {
  WireWriter out;
  head.Encode(out);
  return out.Take();
}

TEST(CulpritCounts, HaveTheRequestsThatACulpritHeldUpAndForHowLong) {
  const std::string bytes = Encoded(HeadWithASlowDiskAt("ledger-1"));
  WireReader in(bytes);
  const EntryLatencies head = EntryLatencies::Decode(in);
  const CulpritCounts& counts = *head.CulpritsOf({"gateway"});
  EXPECT_EQ(counts.requests(), head.Of("gateway").Count());
  ASSERT_EQ(counts.Of(kLedgersDisk).size(), 1);
  const CulpritCounts::Cell cell = counts.Of(kLedgersDisk)[0];
  EXPECT_NEAR(cell.time(), 40 * kMillisecond, 4 * kMillisecond);
  EXPECT_EQ(cell.requests, head.Of("gateway").CountFrom(Histogram::BucketOf(40 * kMillisecond)));
  EXPECT_NE(cell.host, 0);
}

TEST(CulpritCounts, AddUpInAnyOrderAndKeepAHostOnlyIfItIsTheOnlyOne) {
  EntryLatencies one = HeadWithASlowDiskAt("ledger-1"), other = HeadWithASlowDiskAt("ledger-2");
  one += HeadWithASlowDiskAt("ledger-2");
  other += HeadWithASlowDiskAt("ledger-1");
  EXPECT_EQ(Encoded(one), Encoded(other));
  EXPECT_EQ(one.CulpritsOf({"gateway"})->Of(kLedgersDisk)[0].host, 0);
}

}  // namespace
}  // namespace stitch::testing
