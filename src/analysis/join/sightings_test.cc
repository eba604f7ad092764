#include "analysis/join/sightings.h"

#include <gtest/gtest.h>

namespace stitch::join {
namespace {

TEST(Sightings, AMissLeavesNoTraceOnceThatGuiseHasBeenMet) {
  Sightings lacking, whole;
  for (Sightings* each : {&lacking, &whole}) {
    each->Add({.stream = 1, .guise = 6, .met = 0, .window = 3});
    each->Add({.stream = 1, .guise = 7, .met = 1, .window = 3});
  }
  lacking.Add({.stream = 1, .guise = 7, .met = 0, .window = 5});
  for (Sightings* each : {&lacking, &whole}) each->Forget(10);
  EXPECT_TRUE(lacking.all() == whole.all());
  EXPECT_EQ(lacking.NeverMet(10, 11), std::vector<Guise>{6});
}

}  // namespace
}  // namespace stitch::join
