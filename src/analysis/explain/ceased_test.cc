#include "analysis/explain/ceased.h"

#include <gmock/gmock.h>

#include "analysis/explain/estate_test.h"

namespace stitch::testing {
namespace {

TEST(Culprit, IsACalleeThatNewlyFailsTheCallsWhichFailingRequestsLack) {
  enum Story { kRetried, kStillCalled, kHealthy, kAlwaysFailed };
  for (const Story story : {kRetried, kStillCalled, kHealthy, kAlwaysFailed}) {
    const Estate requests([&](Draft& request, int, bool incident) {
      request.hop(0).tier = "api";
      if (!incident || story == kStillCalled) request.CallHost(0, "kafka-1", 20);
      if (incident) Draft::Answer(request.hop(0), 503);
    });
    const Estate strays([&](Draft& call, int, bool incident) {
      call.hop(0).tier = "kafka";
      if (incident ? story != kHealthy : story == kAlwaysFailed) Draft::Answer(call.hop(0), 507);
    });
    const auto culprit =
        FindFailingCallee("api", requests.Read(true).profile, requests.Read(false).profile,
                          strays.Read(true).profile, strays.Read(false).profile);
    ASSERT_EQ(culprit.has_value(), story == kRetried) << story;
    if (!culprit) continue;
    EXPECT_EQ(culprit->tier, "kafka");
    EXPECT_EQ(culprit->code, 507);
  }
}

}  // namespace
}  // namespace stitch::testing
