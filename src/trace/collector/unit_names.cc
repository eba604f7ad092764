#include "trace/collector/unit_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/core/number.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/proc.h"
#include "trace/event/batch.h"
#include "trace/event/names.h"
#include "trace/event/plain_data.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kIdDigits = 64;
constexpr size_t kShortIdDigits = 12;
constexpr size_t kMostContainers = 4096;
constexpr std::array kUnitFolders = {"etc/systemd", "run/systemd", "lib/systemd", "usr/lib/systemd",
                                     "usr/local/lib/systemd"};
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

// A service's or container's name is mostly an administrator's, who may use long words, versions
// and ports. But a job can be named after a request.
std::string WithoutIds(const std::string& name) {
  constexpr size_t kLongNumber = 8;  // As a date has, and no version with a port.
  static const std::regex uuid("[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}");
  static const std::regex word("[[:alnum:]%]+");
  const std::string rest =
      WithoutNumbers(std::regex_replace(NameWithoutPlainData(name), uuid, "*"), kLongNumber);
  std::string shown;
  size_t copied = 0;
  for (std::sregex_iterator next(rest.begin(), rest.end(), word), end; next != end; ++next) {
    const std::string text = next->str();
    uint16_t port = 0;
    const bool plain = ParseNumber(text, port) || std::ranges::all_of(text, absl::ascii_isalpha);
    shown += next->prefix().str() + (plain ? text : WithoutData(text));
    copied = next->position() + text.size();
  }
  shown += rest.substr(copied);
  const size_t path = shown.find('/');
  return path == shown.npos ? shown : shown.substr(0, path + 1) + '*';
}

// systemd writes "\x2d" for a dash that is a part of a value, and so on.
std::string Unescaped(std::string name) {
  for (size_t at = 0; (at = name.find("\\x", at)) != name.npos; ++at) {
    if (uint8_t byte = 0; ParseNumber(name.substr(at + 2, 2), byte, 16) && byte >= ' ')
      name.replace(at, 4, 1, static_cast<char>(byte));
  }
  return name;
}

// One that is nothing but data tells no services apart.
std::string AsWorkload(const std::string& name) {
  return std::ranges::any_of(name, absl::ascii_isalpha) ? name : "";
}

// Whether what follows `at` is a number, or ends one, that must not be shown.
bool IsPartOfData(const std::string& pod, size_t at) {
  return std::ranges::none_of(pod.substr(at), absl::ascii_isalpha) &&
         !WithoutIds(pod).ends_with(pod.substr(at));
}

// A pod's name, and the ending that its controller made up.
std::pair<std::string, std::string> SplitPod(const std::string& pod) {
  // A number, or a random ending after a template's hash or a CronJob's time. Their letters spell
  // no words, and in a long name they run together.
  static const std::regex ending(
      "(-[0-9]{5}-deployment)?(-[0-9]{1,4}|(-[0-9]{8}|-[4-9bcdf]{6,10})?-[4-9bcdf]{0,10}[24-9b-df-"
      "hj-np-tv-xz]{5})$");
  std::smatch found;
  if (!std::regex_search(pod, found, ending) || IsPartOfData(pod, found.position()))
    return {pod, ""};
  return {found.prefix(), found.str()};
}

// Many pods have a container "app" or "istio-proxy", so its name will do only if it is the pod's.
Unit UnitOfPod(const std::string& space, const std::string& pod, const std::string& container) {
  static const std::regex release("(-(canary|primary|stable|blue|green|v[0-9]+))?");
  const auto [stem, ending] = SplitPod(pod);
  // A static pod has its node's name after its own.
  const bool namesake =
      stem.starts_with(container) &&
      (ending.empty() || std::regex_match(stem.substr(container.size()), release));
  const std::string owner = WithoutIds(stem), inner = WithoutIds(container);
  return {fmt::format("{}/{}{}/{}", space, owner, ending, inner),
          namesake ? space + '/' + inner : fmt::format("{}/{}/{}", space, owner, inner),
          {fmt::format("{}/{}/{}", space, pod, container), space + '/' + container}};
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
  if (!service.empty()) return ServiceOf(service.stem());
  const std::string last = fs::path(*longest).filename();
  const bool opaque = last.find_first_not_of("0123456789abcdef-") == last.npos;
  const bool general =
      last.starts_with("session-") || last == "init.scope" || last.ends_with(".slice");
  return {(opaque && last.size() >= kShortIdDigits) || general
              ? ""
              : WithoutData(WithoutIds(Unescaped(last)))};
}

Unit UnitNames::ServiceOf(const std::string& stem) {
  if (services_.size() == kMostContainers) services_.clear();
  const auto [known, added] = services_.try_emplace(stem);
  if (added) known->second = NameService(Unescaped(stem));
  known->second.aliases = {stem + ".service", stem};
  return known->second;
}

Unit UnitNames::NameService(const std::string& stem) const {
  // systemd-run numbers its units.
  static const std::regex numbered("run-([up]?[0-9]+(-i[0-9]+)?|r[0-9a-f]{16,})");
  const size_t at = stem.find('@');
  const std::string shown = WithoutIds(stem.substr(0, at));
  if (at == stem.npos)
    return {shown + ".service", std::regex_match(stem, numbered) ? "" : AsWorkload(shown)};
  // systemd can start an instance for each job or connection, and name it for that.
  const std::string given = stem.substr(at + 1), instance = WithoutData(given);
  std::string name = shown + '@' + instance;
  if (WithoutPlainData(name) != name ||
      (given.find('@') == given.npos && WithoutPlainData(stem).starts_with('*'))) {
    // A site's service reads as an e-mail address, and only its template tells it from one.
    const auto has_template = [&](const char* folder) {
      std::error_code absent;
      const std::string file = stem.substr(0, at) + "@.service";
      return fs::exists(root_ / folder / "system" / file, absent) ||
             fs::exists(root_ / folder / "user" / file, absent);
    };
    if (std::ranges::none_of(kUnitFolders, has_template)) return {"*.service"};
    name[shown.size()] = ':';
  }
  // "web@2" is a replica, and "app@orders" a service of its own.
  const bool replica = instance != given || std::ranges::any_of(given, absl::ascii_isdigit);
  return {name + ".service", AsWorkload(replica ? shown : name)};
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
  for (const TracedEntry& log : ListTraced(root_ / "var/log/containers")) {
    std::string name = log.path.filename();
    if (!name.ends_with(ending)) continue;
    name.resize(name.size() - ending.size());
    const std::vector<std::string> parts = absl::StrSplit(name, '_');
    return parts.size() == 3 ? UnitOfPod(parts[1], parts[0], parts[2]) : Unit{WithoutIds(name)};
  }
  return {};
}

Unit UnitNames::FromDocker(const std::string& id) const try {
  constexpr size_t kMostBytes = 4 << 20;
  const auto config = nlohmann::json::parse(
      TextOfTraced(root_ / "var/lib/docker/containers" / id / "config.v2.json", kMostBytes));
  const auto label = [&](const std::string& name) {
    return config.value(nlohmann::json::json_pointer("/Config/Labels/com.docker.compose." + name),
                        "");
  };
  const std::string name = fs::path(config.value("Name", "")).filename();
  if (label("service").empty()) return {WithoutIds(name), "", {name}};
  return {WithoutIds(name),
          WithoutIds(label("project")) + '/' + WithoutIds(label("service")),
          {name, label("project") + '/' + label("service")}};
} catch (const nlohmann::json::exception&) {
  return {};
}

std::string InvokedName(uint32_t pid, const std::string& command, const std::string& program) {
  if (program.starts_with(command) || command.find('/') != std::string::npos) return program;
  const fs::path folder = ProcFolder(pid);
  const fs::path beside =
      MountRootOf(folder) / ReadTracedLink(folder / "exe").parent_path().relative_path();
  return ReadTracedLink(beside / command).filename() == program ? command : program;
}

}  // namespace stitch
