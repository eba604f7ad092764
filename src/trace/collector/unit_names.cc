#include "trace/collector/unit_names.h"

#include <absl/strings/str_split.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "trace/collector/proc.h"
#include "trace/event/batch.h"
#include "trace/event/names.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kIdDigits = 64;
constexpr size_t kShortIdDigits = 12;
constexpr size_t kMostContainers = 4096;
// The kubelet links a container's log only once it has started.
constexpr Nanos kLookAgain = 5 * kSecond;

// Runtimes put a container's id in its cgroup's name, with various words around it.
std::string ContainerId(std::string_view path) {
  std::string id;
  for (size_t begin = 0, end = 0; begin < path.size(); begin = end + 1) {
    end = std::min(path.find_first_not_of("0123456789abcdef", begin), path.size());
    if (end - begin == kIdDigits) id = path.substr(begin, kIdDigits);
  }
  return id;
}

Unit ServiceOf(const fs::path& service) {
  const std::string stem = service.stem();
  const size_t at = stem.find('@');
  if (at == stem.npos) {
    // systemd-run numbers its units.
    return {service, stem.starts_with("run-") || WithoutData(stem) != stem ? "" : stem};
  }
  // systemd can start an instance for each job or connection, and name it for that.
  const std::string name = stem.substr(0, at + 1) + WithoutData(service.string().substr(at + 1));
  // "web@2" is a replica, and "app@orders" a service of its own.
  const bool replica = name != service || stem.find_first_of("0123456789", at) != stem.npos;
  return {name, replica ? stem.substr(0, at) : stem};
}

}  // namespace

UnitNames::UnitNames(fs::path root) : root_(std::move(root)) {
  std::ifstream file(root_ / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    own_cgroups_.push_back(line.substr(line.find(":/") + 1));
  }
}

Unit UnitNames::UnitOf(const std::vector<std::string>& cgroups) {
  Unit unit = Find(cgroups);
  if (!unit.workload.empty() && unit.name == Find(own_cgroups_).name) unit.workload.clear();
  for (std::string* name : {&unit.name, &unit.workload}) *name = name->substr(0, kMaxNameBytes);
  return unit;
}

Unit UnitNames::Find(const std::vector<std::string>& cgroups) {
  const std::string* longest = nullptr;
  fs::path service;
  for (const std::string& path : cgroups) {
    if (const std::string id = ContainerId(path); !id.empty()) return ContainerOf(id);
    if (longest == nullptr || path.size() > longest->size()) longest = &path;
    for (const fs::path& name : fs::path(path)) {
      if (name.extension() == ".service" && !name.string().starts_with("user@")) service = name;
    }
  }
  if (longest == nullptr) return {};
  if (!service.empty()) return ServiceOf(service);
  const std::string last = fs::path(*longest).filename();
  const bool opaque = last.find_first_not_of("0123456789abcdef-") == last.npos;
  const bool general =
      last.starts_with("session-") || last == "init.scope" || last.ends_with(".slice");
  return {(opaque && last.size() >= kShortIdDigits) || general ? "" : WithoutData(last)};
}

Unit UnitNames::ContainerOf(const std::string& id) {
  if (containers_.size() == kMostContainers) containers_.clear();
  auto& [unit, first_seen, next_look] = containers_[id];
  if (const Nanos now = SteadyClock(); unit.name.empty() && now >= next_look) {
    unit = FromKubelet(id);
    if (unit.name.empty()) unit = FromDocker(id);
    next_look = now + std::min((now - first_seen) / 4, kLookAgain);
  }
  return unit.name.empty() ? Unit{"container " + id.substr(0, kShortIdDigits)} : unit;
}

// The kubelet keeps a link POD_NAMESPACE_CONTAINER-ID.log for each container.
Unit UnitNames::FromKubelet(const std::string& id) const {
  const std::string ending = "-" + id + ".log";
  std::error_code absent;
  for (fs::directory_iterator log(root_ / "var/log/containers", absent), end; log != end;
       log.increment(absent)) {
    std::string name = log->path().filename();
    if (!name.ends_with(ending)) continue;
    name.resize(name.size() - ending.size());
    const std::vector<std::string> parts = absl::StrSplit(name, '_');
    if (parts.size() != 3) return {name};
    return {parts[1] + '/' + parts[0] + '/' + parts[2], parts[1] + '/' + parts[2]};
  }
  return {};
}

Unit UnitNames::FromDocker(const std::string& id) const try {
  std::ifstream file(root_ / "var/lib/docker/containers" / id / "config.v2.json");
  if (!file) return {};
  const auto config = nlohmann::json::parse(file);
  const auto label = [&](const std::string& name) {
    return config.value(nlohmann::json::json_pointer("/Config/Labels/com.docker.compose." + name),
                        "");
  };
  return {fs::path(config.value("Name", "")).filename(),
          label("service").empty() ? "" : label("project") + '/' + label("service")};
} catch (const nlohmann::json::exception&) {
  return {};
}

std::string InvokedName(uint32_t pid, const std::string& command, const std::string& program) {
  if (program.starts_with(command) || command.find('/') != std::string::npos) return program;
  const fs::path folder = ProcFolder(pid);
  std::error_code gone;
  const fs::path beside =
      MountRootOf(folder) / fs::read_symlink(folder / "exe", gone).parent_path().relative_path();
  return fs::read_symlink(beside / command, gone).filename() == program ? command : program;
}

}  // namespace stitch
