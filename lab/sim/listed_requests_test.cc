// What a list has just shown, `show` must find.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/core/known_bug.h"
#include "lab/sim/play_test.h"
#include "query/answers/local_answerer.h"

namespace stitch::trials {
namespace {

using ::testing::AnyOf;
using ::testing::HasSubstr;

// How many provisional requests cannot be shown. An outage of etcd lets them pile up first.
size_t UnshownAfter(const std::vector<size_t>& deaths) {
  size_t unshown = 0;
  Play({.duration = 20 * kSecond}, [&](Rig& rig, Checker& checker) {
    checker.Watch(10 * kSecond);
    rig.world.faults.etcd_away = true;
    checker.Watch(4 * kSecond);
    ClusterResults results = rig.Reader(rig.servers[0]);
    LocalAnswerer answerer(results, {}, 1, [&] { return rig.now(); });
    std::vector<std::string> ids;
    ForEachLine(answerer, {"requests"}, [&](auto line) {
      const auto request = nlohmann::json::parse(line);
      if (request.at("final") == false) ids.push_back(request.at("id"));
    });
    ASSERT_FALSE(ids.empty());
    for (const size_t i : deaths) rig.servers[i].machine.Kill();
    rig.world.faults.etcd_away = false;
    rig.world.RunFor(kSecond);  // For the first stitcher to reach etcd again.
    for (const std::string& id : ids) {
      try {
        answerer.Ask({"show", {{"id", id}}});
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), AnyOf(HasSubstr("ask again"), HasSubstr("are unknown")));
        ++unshown;
      }
    }
  });
  return unshown;
}

TEST(ListedRequests, CanBeShownThoughAnyOtherStitcherHasJustDied) {
  EXPECT_EQ(UnshownAfter({}), 0);
  EXPECT_EQ(UnshownAfter({1}), 0);
  EXPECT_EQ(UnshownAfter({2}), 0);
}

TEST(ListedRequests, CanBeShownThoughStitchersHaveJustDied) {
  const size_t unshown = UnshownAfter({1, 2});
  KnownBug("their provisional graphs are out of reach", [&] { EXPECT_EQ(unshown, 0); });
}

}  // namespace
}  // namespace stitch::trials
