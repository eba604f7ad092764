#include "tools/launch/service_rights.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <linux/capability.h>

#include <array>
#include <cstdio>
#include <map>
#include <memory>
#include <string>

namespace stitch {
namespace {

constexpr auto kUsed = std::to_array<Capability>({
    {CAP_BPF, "CAP_BPF"},
    {CAP_PERFMON, "CAP_PERFMON"},
    {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"},
    {CAP_CHECKPOINT_RESTORE, "CAP_CHECKPOINT_RESTORE"},
    {CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"},
    {CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},
});

std::map<std::string, std::string> ServiceProperties() {
  constexpr const char* kShow =
      "systemctl show -p LoadState,User,AmbientCapabilities,CapabilityBoundingSet "
      "stitch-collect.service 2>/dev/null";
  // NOLINTNEXTLINE(cert-env33-c): the command is a constant.
  const std::unique_ptr<FILE, int (*)(FILE*)> shown(popen(kShow, "re"), pclose);
  std::map<std::string, std::string> properties;
  for (std::array<char, 4096> line{}; shown && fgets(line.data(), line.size(), shown.get());) {
    const std::pair<std::string, std::string> property =
        absl::StrSplit(absl::StripAsciiWhitespace(line.data()), '=');
    properties.insert(property);
  }
  return properties;
}

}  // namespace

std::vector<Capability> WithheldFromService() {
  auto service = ServiceProperties();
  if (service["LoadState"] != "loaded") return {};
  const std::string& user = service["User"];
  const bool root = user.empty() || user == "root" || user == "0";
  std::vector<Capability> withheld;
  for (const Capability& right : kUsed) {
    const auto in = [&](const char* set) {
      return absl::StrContains(service[set], absl::AsciiStrToLower(std::string(right.name)));
    };
    if (!in("CapabilityBoundingSet") || (!root && !in("AmbientCapabilities")))
      withheld.push_back(right);
  }
  return withheld;
}

}  // namespace stitch
