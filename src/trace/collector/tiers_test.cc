#include "trace/collector/tiers.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/core/error.h"

namespace stitch {
namespace {

TEST(TierRules, TheFirstMatchWins) {
  const TierRules rules({"admin=port:9000", "web=program:nginx*"}, "rest");
  EXPECT_EQ(rules.TierOf({.program = "nginx-debug", .ports = {80, 9000}}), "admin");
  EXPECT_EQ(rules.TierOf({.program = "nginx-debug", .ports = {80}}), "web");
  EXPECT_EQ(rules.TierOf({.program = "cron"}), "rest");
}

TEST(TierRules, ReadsEveryLayoutOfCgroups) {
  const TierRules rules({"db=cgroup:*/postgres*.service", "pod=cgroup:/kubepods/pod7"}, "");
  const auto tier = [&](std::string names) {
    std::ranges::replace(names, ' ', '\0');
    return rules.TierOf({.program = "own", .cgroups = CgroupPaths(names)});
  };
  EXPECT_EQ(tier("postgresql.service system.slice  "), "db");
  EXPECT_EQ(tier("cri:containerd:1 pod7 kubepods   "), "pod");
  EXPECT_EQ(tier(" postgres.service system.slice   "), "db");
  EXPECT_EQ(tier("pod70 kubepods  "), "own");
  EXPECT_EQ(tier(" pod7 kubepods "), "own");  // Cut off before its root.
  EXPECT_EQ(tier(""), "own");
}

TEST(TierRules, RefusesMalformedRules) {
  for (const char* rule : {"", "web", "=program:x", "web=program:", "web=user:x", "web=port:0",
                           "web=port:65536", "web=port:80x", "program:x=web"}) {
    EXPECT_THROW(TierRules({rule}, ""), UsageError) << rule;
  }
}

}  // namespace
}  // namespace stitch
