#include "query/export/previews.h"

#include <gtest/gtest.h>

#include "analysis/graph/doubts.h"
#include "query/answers/request_json.h"

namespace stitch {
namespace {

std::string Line(RequestId id, bool final, std::optional<Doubt> doubt = {}) {
  Request request{.id = id, .nodes = {{}}};
  if (doubt) request.doubts.Add(*doubt);
  return RequestLine(request, final, Detail::kCalls);
}

TEST(Previews, AWholeRequestGoesOnceEvenIfItMovesToAnotherWindow) {
  Previews previews;
  EXPECT_TRUE(previews.Admit(Line({1000, 1}, false, Doubt::kAmbiguous), false));
  previews.Conclude(true);
  EXPECT_FALSE(previews.Admit(Line({1000, 1}, false), false));
  previews.Forget(1001);
  EXPECT_FALSE(previews.Admit(Line({1001, 1}, true), false));
  EXPECT_TRUE(previews.Admit(Line({1001, 2}, true), false));
}

TEST(Previews, OneThatALateHostMayAddToWaitsUntilItIsFinal) {
  Previews previews;
  for (const bool final : {false, true}) {
    EXPECT_EQ(previews.Admit(Line({5, 1}, final, Doubt::kMissingCallee), false), final);
    previews.Conclude(true);
  }
  EXPECT_EQ(previews.held_back(), 1);
}

TEST(Previews, OneOfAStoredWindowGoesThoughItLacksAHost) {
  EXPECT_TRUE(Previews().Admit(Line({5, 1}, false, Doubt::kMissingCallee), true));
}

TEST(Previews, OneFromAListThatBrokeOffGoesAgain) {
  Previews previews;
  EXPECT_TRUE(previews.Admit(Line({5, 1}, false), false));
  previews.Conclude(false);
  EXPECT_TRUE(previews.Admit(Line({5, 1}, true), false));
}

TEST(Previews, OneThatIsFinalAtTheFirstLookGoesOnce) {
  Previews previews;
  EXPECT_TRUE(previews.Admit(Line({5, 1}, true), false));
  previews.Conclude(true);
  EXPECT_FALSE(previews.Admit(Line({5, 1}, true), true, true));
}

}  // namespace
}  // namespace stitch
