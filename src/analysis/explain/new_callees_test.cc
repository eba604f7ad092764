// A service that only failing requests call is their cause, or is only told of them.
#include <gtest/gtest.h>

#include "analysis/explain/estate_test.h"

namespace stitch::testing {
namespace {

// Requests await one callee, and call another only once they have replied.
Culprit CulpritIf(bool awaited, Code code) {
  const Estate estate([&](Draft& request, int, bool incident) {
    if (!incident) return;
    const uint32_t callee = request.CallHost(0, "new-1", 1, request.latency);
    request.Spend(callee, {Ms(1), Kind::kCpu}, awaited);
    Draft::Answer(request.hop(callee), code);
    Draft::Answer(request.hop(0), 500);
  });
  Culprit culprit = DescribeFailures(estate.Read(true), estate.Read(false)).culprits.at(0);
  for (std::string_view* name : {&culprit.tier, &culprit.rival.name})  // They outlive the estate.
    *name = *name == "web" ? "web" : *name == "new" ? "new" : "";
  return culprit;
}

TEST(NewCallee, ThatIsOnlyToldOfFailuresIsNotBlamedWhateverItsCode) {
  for (const Code code : {400, 403, 404, 429, 500}) {
    EXPECT_EQ(CulpritIf(false, code).tier, "web") << code;
    EXPECT_EQ(CulpritIf(false, code).rival.doubt, Rival::kNone) << code;
  }
}

TEST(NewCallee, ThatRequestsAwaitIsBlamedUnlessItTurnsDownTheSender) {
  for (const Code code : {400, 403, 404, 500}) EXPECT_EQ(CulpritIf(true, code).tier, "new") << code;
}

// Only the program knows whether it needed the reply.
TEST(NewCallee, ThatRequestsAwaitIsNamedBesideItsCallerWhateverItsCode) {
  for (const Code code : {400, 401, 403, 404, 413, 429, 500}) {
    const Culprit culprit = CulpritIf(true, code);
    EXPECT_EQ(std::set({culprit.tier, culprit.rival.name}),
              std::set<std::string_view>({"new", "web"}))
        << code;
  }
}

}  // namespace
}  // namespace stitch::testing
