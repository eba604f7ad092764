#include "trace/collector/unit_names.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/core/testing.h"

namespace stitch {
namespace {

using ::testing::FieldsAre;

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

  const ScratchFolder folder_;
  UnitNames names_{folder_.path()};
};

TEST_F(Units, OfAPodAreNamedAsSoonAsItsLogIsLinked) {
  const std::string id(64, 'a');
  const std::string cgroup =
      "/kubepods.slice/kubepods-pod1f_2e.slice/cri-containerd-" + id + ".scope";
  EXPECT_THAT(Of(cgroup), FieldsAre("container aaaaaaaaaaaa", ""));
  Write("var/log/containers/ledger-0_pay_db-main-" + id + ".log", "");
  EXPECT_THAT(Of(cgroup), FieldsAre("pay/ledger-0/db-main", "pay/db-main"));
}

TEST_F(Units, OfDockerHaveAWorkloadOnlyUnderCompose) {
  EXPECT_THAT(OfDocker('a', R"({"Name":"/cache"})"), FieldsAre("cache", ""));
  const char* const composed = R"({"Name":"/shop-web-2","Config":{"Labels":{
      "com.docker.compose.project":"shop","com.docker.compose.service":"web"}}})";
  EXPECT_THAT(OfDocker('b', composed), FieldsAre("shop-web-2", "shop/web"));
  EXPECT_THAT(OfDocker('c', R"({"Name":7)"), FieldsAre("container cccccccccccc", ""));
  EXPECT_THAT(OfDocker('d', R"({"Name":"/db","Config":{"Labels":null}})"), FieldsAre("db", ""));
}

TEST_F(Units, OfSystemdShareAWorkloadIfTheyAreNumbered) {
  EXPECT_THAT(Of("/system.slice/nginx.service/workers"), FieldsAre("nginx.service", "nginx"));
  EXPECT_EQ(Of("/system.slice/php8.2-fpm.service").workload, "php8.2-fpm");
  EXPECT_EQ(Of("/system.slice/postgresql@15-main.service").workload, "postgresql");
  EXPECT_EQ(Of("/system.slice/app@orders.service").workload, "app@orders");
  EXPECT_THAT(Of("/system.slice/job@4929173065.service"), FieldsAre("job@*.service", "job"));
  EXPECT_EQ(Of("/system.slice/run-u71.service").workload, "");
}

TEST_F(Units, OfOtherCgroupsAreNoWorkloads) {
  EXPECT_THAT(Of("/jobs/settle"), FieldsAre("settle", ""));
  for (const char* cgroup :
       {"/user.slice/user-0.slice/session-3.scope", "/", "/1972cbac1c34988c8c57f0e364b28ddf"}) {
    EXPECT_THAT(Of(cgroup), FieldsAre("", ""));
  }
}

TEST_F(Units, NorIsTheCollectorsOwn) {
  Write("proc/self/cgroup", "1:cpu:/\n0::/system.slice/runner.service\n");
  names_ = UnitNames(folder_.path());
  EXPECT_THAT(Of("/system.slice/runner.service"), FieldsAre("runner.service", ""));
  EXPECT_EQ(Of("/system.slice/nginx.service").workload, "nginx");
}

}  // namespace
}  // namespace stitch
