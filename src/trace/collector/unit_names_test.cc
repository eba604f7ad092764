#include "trace/collector/unit_names.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/core/testing.h"
#include "trace/collector/tiers.h"

namespace stitch {
namespace {

auto Named(const char* name, const char* workload) {
  return ::testing::FieldsAre(name, workload, ::testing::_);
}

class Units : public ::testing::Test {
 protected:
  void Write(const std::string& name, const std::string& text) {
    std::filesystem::create_directories((folder_.path() / name).parent_path());
    std::ofstream(folder_.path() / name) << text;
  }
  Unit Of(const std::string& cgroup) { return names_.UnitOf({"/", cgroup}); }
  Unit OfDocker(char digit, const std::string& config) {
    const std::string id(64, digit);
    Write("var/lib/docker/containers/" + id + "/config.v2.json", config);
    return Of("/system.slice/docker-" + id + ".scope");
  }

  Unit OfPod(const std::string& pod, const std::string& container) {
    const std::string id = fmt::format("{:064x}", ++pods_);
    Write(fmt::format("var/log/containers/{}_pay_{}-{}.log", pod, container, id), "");
    return Of("/kubepods/" + id);
  }
  Unit OfService(const std::string& stem) { return Of("/system.slice/" + stem + ".service"); }

  int pods_ = 0;
  const ScratchFolder folder_;
  UnitNames names_{folder_.path()};
};

TEST_F(Units, OfAPodAreNamedAsSoonAsItsLogIsLinked) {
  const std::string id(64, 'a');
  const std::string cgroup =
      "/kubepods.slice/kubepods-pod1f_2e.slice/cri-containerd-" + id + ".scope";
  EXPECT_THAT(Of(cgroup), Named("container aaaaaaaaaaaa", ""));
  Write("var/log/containers/ledger-0_pay_db-main-" + id + ".log", "");
  EXPECT_THAT(Of(cgroup), Named("pay/ledger-0/db-main", "pay/ledger/db-main"));
}

TEST_F(Units, OfDockerHaveAWorkloadOnlyUnderCompose) {
  EXPECT_THAT(OfDocker('a', R"({"Name":"/cache"})"), Named("cache", ""));
  const char* const composed = R"({"Name":"/shop-web-2","Config":{"Labels":{
      "com.docker.compose.project":"shop","com.docker.compose.service":"web"}}})";
  EXPECT_THAT(OfDocker('b', composed), Named("shop-web-2", "shop/web"));
  EXPECT_THAT(OfDocker('c', R"({"Name":7)"), Named("container cccccccccccc", ""));
  EXPECT_THAT(OfDocker('d', R"({"Name":"/db","Config":{"Labels":null}})"), Named("db", ""));
}

TEST_F(Units, OfSystemdShareAWorkloadIfTheyAreNumbered) {
  EXPECT_THAT(Of("/system.slice/nginx.service/workers"), Named("nginx.service", "nginx"));
  EXPECT_EQ(Of("/system.slice/php8.2-fpm.service").workload, "php8.2-fpm");
  EXPECT_EQ(Of("/system.slice/postgresql@15-main.service").workload, "postgresql");
  EXPECT_EQ(Of("/system.slice/app@orders.service").workload, "app@orders");
  EXPECT_THAT(Of("/system.slice/job@4929173065.service"), Named("job@*.service", "job"));
  EXPECT_EQ(Of("/system.slice/run-u71.service").workload, "");
}

TEST_F(Units, OfOtherCgroupsAreNoWorkloads) {
  EXPECT_THAT(Of("/jobs/settle"), Named("settle", ""));
  for (const char* cgroup :
       {"/user.slice/user-0.slice/session-3.scope", "/", "/1972cbac1c34988c8c57f0e364b28ddf"}) {
    EXPECT_THAT(Of(cgroup), Named("", ""));
  }
}

TEST_F(Units, TheCollectorsOwnUnitIsNoWorkload) {
  Write("proc/self/cgroup", "1:cpu:/\n0::/system.slice/runner.service\n");
  names_ = UnitNames(folder_.path());
  EXPECT_THAT(Of("/system.slice/runner.service"), Named("runner.service", ""));
  EXPECT_EQ(Of("/system.slice/nginx.service").workload, "nginx");
}

TEST_F(Units, WithOrdinaryNamesKeepThem) {
  for (const char* name :
       {"paymentreconciliation", "ledger-v2-8080", "run-scheduler", "mongod-27017",
        "k8s-e2e-runner", "kafka-2.13-3.6.1", "session_manager", "pg-15-5432"}) {
    EXPECT_THAT(OfService(name), Named((std::string(name) + ".service").c_str(), name));
    EXPECT_EQ(OfPod(absl::StrReplaceAll(name, {{"_", "-"}}) + "-0", "app").workload,
              "pay/" + absl::StrReplaceAll(name, {{"_", "-"}}) + "/app");
  }
}

TEST_F(Units, ThatAreNamedAfterARequestLoseItsData) {
  int containers = 0;
  for (const auto& [value, telling] : std::initializer_list<std::pair<std::string, std::string>>{
           {"4111111111111111", "4111"},
           {"4111-1111-1111-1111", "4111"},
           {"078-05-1120", "1120"},
           {"4929173", "4929"},
           {"ann19850412", "1985"},
           {"550e8400-e29b-41d4-a716-446655440000", "41d4"},
           {"ls4o5144khq3n22iub3kig2v7j", "khq3"},
           {"marguerite.dupont@example.com", "dupont"},
           {"marguerite.dupont85@example.com", "dupont"},
           {"marguerite.dupont@mail2.example.com", "dupont"},
           {"marguerite.dupont@shop123456.com", "dupont"},
           {R"(marguerite.dupont\x40example.com)", "dupont"},
           {R"(4111\x2d1111\x2d1111\x2d1111)", "4111"},
           {R"(\x2fusers\x2fdupont)", "dupont"}}) {
    std::vector units = {OfService(value), OfService("export-" + value),
                         OfService("export@" + value), OfService(value + "-export"),
                         Of("/jobs/export-" + value + ".scope")};
    if (value.find_first_of("@\\") == value.npos) {
      units.push_back(OfPod("export-" + value + "-x2k4b", "app"));
      units.push_back(OfPod("export-" + value, "app"));
      units.push_back(
          OfDocker("0123456789abcdef"[containers++], "{\"Name\":\"/export-" + value + "\"}"));
    }
    for (const Unit& unit : units)
      EXPECT_THAT(unit.name + ' ' + unit.workload, Not(::testing::HasSubstr(telling))) << value;
  }
  EXPECT_THAT(OfService("export-4111111111111111"), Named("export-*.service", "export-*"));
}

TEST_F(Units, OfATemplateForSitesStayApart) {
  Write("etc/systemd/system/gunicorn@.service", "");
  EXPECT_EQ(OfService("gunicorn@example.com").workload, "gunicorn:example.com");
  Write("usr/local/lib/systemd/system/php@.service", "");
  EXPECT_EQ(OfService("php@example.com").workload, "php:example.com");
  EXPECT_THAT(OfService("uwsgi@shop.ini"), Named("uwsgi@shop.ini.service", "uwsgi@shop.ini"));
  EXPECT_THAT(OfService("uwsgi@ann@example.com.ini"), Named("uwsgi@*.service", "uwsgi"));
  EXPECT_EQ(OfService("ann@example.com.ini").name, "*.service");
  EXPECT_THAT(OfService("gunicorn@ann@example.com"), Named("gunicorn@*.service", "gunicorn"));
}

TEST_F(Units, OfPodsShareAWorkloadOnlyWithTheirReplicas) {
  for (const char* pod :
       {"orders-7d9f8b6c5-x2k4b", "orders-5c68d9f7b4-qq9zt", "orders-12", "orders-x2k4b",
        "orders-29012345-x2k4b", "orders", "orders-00002-deployment-7d9f8b6c5-x2k4b"}) {
    EXPECT_EQ(OfPod(pod, "app").workload, "pay/orders/app") << pod;
    EXPECT_EQ(OfPod(pod, "orders").workload, "pay/orders") << pod;
    EXPECT_EQ(OfPod(pod, "app").name, fmt::format("pay/{}/app", pod));
  }
  EXPECT_EQ(OfPod("orders-canary-7d9f8b6c5-x2k4b", "orders").workload, "pay/orders");
  EXPECT_EQ(OfPod("redis-users-0", "redis").workload, "pay/redis-users/redis");
  EXPECT_EQ(OfPod("etcd-node-a", "etcd").workload, "pay/etcd");
  const ProcessFacts pod{.unit = OfPod("orders-0", "app")};
  EXPECT_EQ(TierRules({"shop=unit:pay/app"}, "").TierOf(pod), "shop");
}

}  // namespace
}  // namespace stitch
