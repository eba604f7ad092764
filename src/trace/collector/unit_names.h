// The names by which people know a process: its container's, and that of the command they ran.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace stitch {

class UnitNames {
 public:
  // `root` is where the host's /var is found.
  explicit UnitNames(std::filesystem::path root = "/") : root_(std::move(root)) {}

  // "namespace/pod/container", a Docker container's name, a systemd unit, or else the last name in
  // a cgroup's path. Empty for a process that is in no cgroup but the root or a login session.
  std::string UnitOf(const std::vector<std::string>& cgroups);

 private:
  struct Container {
    std::string name;
    Nanos looked = 0;
  };

  std::string ContainerName(const std::string& id);
  std::string PodName(const std::string& id) const;
  std::string DockerName(const std::string& id) const;

  std::filesystem::path root_;
  absl::flat_hash_map<std::string, Container> containers_;
};

// `command`, if that is a link to the process's program under quite another name, as Debian's
// redis-server is to redis-check-rdb. Otherwise `program`.
std::string InvokedName(uint32_t pid, const std::string& command, const std::string& program);

}  // namespace stitch
