#include "trace/collector/unit_names.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/core/testing.h"

namespace stitch {
namespace {

TEST(UnitNames, NamesPodsContainersAndServices) {
  const ScratchFolder folder;
  const std::filesystem::path& root = folder.path();
  const std::string pod(64, 'a'), docker(64, 'b'), unknown(64, 'c');
  std::filesystem::create_directories(root / "var/log/containers");
  std::filesystem::create_directories(root / "var/lib/docker/containers" / docker);
  std::ofstream(root / "var/log/containers" / ("ledger-0_pay_db-main-" + pod + ".log")) << "";
  std::ofstream(root / "var/lib/docker/containers" / docker / "config.v2.json")
      << R"({"Name":"/cache"})";
  UnitNames names(root);
  EXPECT_EQ(names.UnitOf(
                {"/", "/kubepods.slice/kubepods-pod1f_2e.slice/cri-containerd-" + pod + ".scope"}),
            "pay/ledger-0/db-main");
  EXPECT_EQ(names.UnitOf({"/system.slice/docker-" + docker + ".scope"}), "cache");
  EXPECT_EQ(names.UnitOf({"/docker/" + unknown}), "container cccccccccccc");
  EXPECT_EQ(names.UnitOf({"/system.slice/nginx.service/workers"}), "nginx.service");
  EXPECT_EQ(names.UnitOf({"/jobs/settle"}), "settle");
  EXPECT_EQ(names.UnitOf({"/user.slice/user-0.slice/session-3.scope"}), "");
  EXPECT_EQ(names.UnitOf({"/"}), "");
  EXPECT_EQ(names.UnitOf({"/1972cbac1c34988c8c57f0e364b28ddf"}), "");
}

}  // namespace
}  // namespace stitch
