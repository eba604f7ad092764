#include "tools/kube/stitchers.h"

#include <gtest/gtest.h>

namespace stitch::kube {
namespace {

Json Set(const std::string& name, int replicas, const char* strategy = "OnDelete") {
  return {{"metadata", {{"name", name}, {"generation", 2}}},
          {"spec", {{"replicas", replicas}, {"updateStrategy", {{"type", strategy}}}}},
          {"status", {{"observedGeneration", 2}, {"updateRevision", "new"}}}};
}

Json Pod(const std::string& name, const char* revision, bool ready = true) {
  const Json condition = {{"type", "Ready"}, {"status", ready ? "True" : "False"}};
  return {{"metadata", {{"name", name}, {"labels", {{"controller-revision-hash", revision}}}}},
          {"status", {{"conditions", Json::array({condition})}}}};
}

std::string Next(const Json& pods) {
  const Json next = NextToRoll({Set("a", 1, "RollingUpdate"), Set("b", 1), Set("c", 1)}, pods);
  return next.is_null() ? "" : NameOf(next);
}

TEST(Leaving, IsForAPodThatNoSetWantsWhileOthersStay) {
  EXPECT_FALSE(IsScaledAway("s-2", Json::array({Set("s", 3)})));
  EXPECT_TRUE(IsScaledAway("s-2", Json::array({Set("s", 2)})));
  EXPECT_TRUE(IsScaledAway("s-0", {Set("s", 0), Set("s-a", 2)}));
  EXPECT_TRUE(IsScaledAway("s-b-0", Json::array({Set("s-a", 2)})));
}

TEST(Leaving, IsNotForAClusterThatIsStoppedOrRemoved) {
  EXPECT_FALSE(IsScaledAway("s-2", Json::array({Set("s", 0)})));
  EXPECT_FALSE(IsScaledAway("s-2", Json::array()));
  Json ending = Set("s", 2);
  ending["metadata"]["deletionTimestamp"] = "now";
  EXPECT_FALSE(IsScaledAway("s-2", Json::array({ending})));
}

TEST(Rolling, WaitsForTheSetThatRollsByItselfAndForEveryPod) {
  EXPECT_EQ(Next({Pod("a-0", "old"), Pod("b-0", "old"), Pod("c-0", "old")}), "");
  EXPECT_EQ(Next({Pod("b-0", "old"), Pod("c-0", "old")}), "");
  EXPECT_EQ(Next({Pod("a-0", "new", false), Pod("b-0", "old"), Pod("c-0", "old")}), "");
  EXPECT_EQ(Next({Pod("a-0", "new"), Pod("b-0", "old"), Pod("c-0", "old")}), "c-0");
  EXPECT_EQ(Next({Pod("a-0", "new"), Pod("b-0", "old"), Pod("c-0", "new", false)}), "");
  EXPECT_EQ(Next({Pod("a-0", "new"), Pod("b-0", "new"), Pod("c-0", "new")}), "");
}

TEST(Rolling, ReplacesAnOutdatedPodThatIsNotReadyAtOnce) {
  EXPECT_EQ(Next({Pod("a-0", "old"), Pod("b-0", "old", false), Pod("c-0", "old")}), "b-0");
}

}  // namespace
}  // namespace stitch::kube
