#include "tools/kube/watcher.h"

#include <gtest/gtest.h>

#include "base/core/error.h"

namespace stitch::kube {
namespace {

Json Host(bool succeeded = false) {
  return {{"host", "n"}, {"boot", "0"}, {"lag_ns", 100 * kSecond}, {"succeeded", succeeded}};
}

HttpAnswer NodeMadeAt(const char* time) {
  const Json node = {{"metadata", {{"name", "n"}, {"creationTimestamp", time}}}};
  return {200, node.dump(), "Sun, 10 Jan 2027 12:00:00 GMT"};
}

TEST(Watcher, TakesOnlyTheApiServersWordThatANodeIsGone) {
  EXPECT_NE(WhyGone(Host(), {404, R"({"details": {"kind": "nodes"}})"}), "");
  for (const HttpAnswer& answer : std::vector<HttpAnswer>{
           {404, "page not found"}, {404, "{}"}, {403, "{}"}, {503, ""}, {200, "<html>"}}) {
    EXPECT_THROW(WhyGone(Host(), answer), Error) << answer.status << answer.body;
  }
}

TEST(Watcher, TakesANodeForAnotherOnlyIfItIsYoungerThanTheSilenceOrHasAnotherCollector) {
  EXPECT_NE(WhyGone(Host(), NodeMadeAt("2027-01-10T11:59:00Z")), "");
  EXPECT_EQ(WhyGone(Host(), NodeMadeAt("2027-01-10T11:58:21Z")), "");
  EXPECT_EQ(WhyGone(Host(), NodeMadeAt("2027-01-01T00:00:00Z")), "");
  EXPECT_NE(WhyGone(Host(true), NodeMadeAt("2027-01-01T00:00:00Z")), "");
}

}  // namespace
}  // namespace stitch::kube
