#include "analysis/explain/estate_test.h"

#include <gtest/gtest.h>

#include "analysis/explain/entry_latencies.h"
#include "trace/event/operation_name.h"

namespace stitch::testing {
namespace {

// As hosts of other versions, flags and traffic send them.
TEST(OperationNames, OneIdIsOneEndpointUnderTheTextThatSaysMost) {
  constexpr uint64_t kId = 0xabc;
  const std::vector<std::string> texts = {"", WithStatementId("GET /*/*", kId),
                                          WithStatementId("GET /*/issues", kId), "GET /zed/issues"};
  for (size_t count = 2; count <= texts.size(); ++count) {
    std::vector some(texts.begin(), texts.begin() + count);
    std::ranges::sort(some);
    do {
      Summary merged;
      EntryLatencies heads;
      for (const std::string& text : some) {
        Draft request;
        request.nodes = {{.hop = {.host = "web-1", .tier = "web"}}};
        request.hop(0).route = {kId, text};
        request.Spend(0, {Ms(1), Kind::kCpu});
        Summary one;
        one.Add(request);
        merged.Merge(one.Encode());
        heads.Add(request);
      }
      const std::string& best = texts[count - 1];
      EXPECT_EQ(merged.Read({}).Of(best).latencies.Count(), count);
      // The heads of a proxy lack a name that only the tier behind it has sent.
      const Traffic outlined = {"web", texts[1]};
      Summary picked;
      picked.Merge(merged.Encode(), outlined);
      EXPECT_EQ(picked.Read(outlined).latencies.Count(), count);
      EXPECT_EQ(heads.OutcomesOf({"web", best}).histogram.Count(), count);
    } while (std::ranges::next_permutation(some).found);
  }
  EXPECT_TRUE(IsCalled(texts[2], "0000000000000abc"));
  EXPECT_FALSE(IsCalled(texts[2], "GET /*/issues"));
}

}  // namespace
}  // namespace stitch::testing
