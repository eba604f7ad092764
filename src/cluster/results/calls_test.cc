#include "cluster/results/calls.h"

#include <gtest/gtest.h>

#include <future>

#include "base/system/system.h"

namespace stitch::results {
namespace {

TEST(Attempt, AnyExceptionOfAJobBecomesItsError) {
  std::promise<std::string> error;
  const auto loop = StartLoop();
  loop->Post([&] {
    Attempt(
        *loop, {.kind = Demand::kLink}, [] { throw std::out_of_range("no such hop"); },
        [&](const std::string& text) { error.set_value(text); });
  });
  EXPECT_EQ(error.get_future().get(), "a bug in stitch: no such hop");
}

}  // namespace
}  // namespace stitch::results
