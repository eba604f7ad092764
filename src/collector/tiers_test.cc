#include "collector/tiers.h"

#include <gtest/gtest.h>

#include <sstream>

#include "base/error.h"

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
  const auto tier = [&](const char* text) {
    std::istringstream file(text);
    return rules.TierOf({.program = "own", .cgroups = ParseCgroupPaths(file)});
  };
  EXPECT_EQ(tier("0::/system.slice/postgresql.service\n"), "db");
  EXPECT_EQ(tier("3:cpu,cpuacct:/kubepods/pod7/cri:containerd:1\n2:memory:/\n"), "pod");
  EXPECT_EQ(tier("2:cpu:/\n1:name=systemd:/system.slice/postgres.service\n0::/\n"), "db");
  EXPECT_EQ(tier("0::/../../postgres.service/worker\n"), "db");  // From a private namespace.
  EXPECT_EQ(tier("0::/kubepods/pod70\n"), "own");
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
