#include "trace/collector/runtimes/unread_tls.h"

#include <gtest/gtest.h>

namespace stitch {
namespace {

bool IsBlindAfter(UnreadTls& tls, int seconds, std::initializer_list<std::pair<int, bool>> notes) {
  for (; seconds > 0; --seconds) {
    for (const auto& [port, read] : notes) tls.Note(port, read);
    tls.Tick();
  }
  return !tls.ports().empty();
}

TEST(UnreadTls, IsAPortWithNoPlaintextUntilItHasSomeOrIsLongUnused) {
  UnreadTls tls;
  EXPECT_FALSE(IsBlindAfter(tls, 2, {{443, false}}));
  EXPECT_FALSE(IsBlindAfter(tls, 60, {{443, false}, {443, true}}));
  EXPECT_TRUE(IsBlindAfter(tls, 10, {{443, true}, {8443, false}}));
  EXPECT_FALSE(IsBlindAfter(tls, 1, {{8443, true}}));
  EXPECT_TRUE(IsBlindAfter(tls, 10, {{9443, false}}));
  EXPECT_TRUE(IsBlindAfter(tls, 60, {}));
  EXPECT_FALSE(IsBlindAfter(tls, 600, {}));
}

}  // namespace
}  // namespace stitch
