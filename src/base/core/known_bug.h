// For a unit test that shows a bug which is still open. README.md lists those bugs.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <string_view>

namespace stitch {

// Runs `checks`, in which an EXPECT should fail, and then reports the test as skipped. The test
// fails if none does, so `checks` must not depend on chance. An ASSERT that fails is no excuse.
inline void KnownBug(std::string_view reason, const std::function<void()>& checks) {
  ::testing::TestPartResultArray results;
  {
    const ::testing::ScopedFakeTestPartResultReporter reporter(&results);
    checks();
  }
  std::string shown;
  for (int i = 0; i < results.size(); ++i) {
    const ::testing::TestPartResult& result = results.GetTestPartResult(i);
    ASSERT_FALSE(result.fatally_failed()) << result;
    if (result.failed() && shown.empty()) shown = result.message();
  }
  ASSERT_FALSE(shown.empty()) << "Mended, so take it out of KnownBug and the manual: " << reason;
  GTEST_SKIP() << "Known bug: " << reason << "\n" << shown;
}

}  // namespace stitch
