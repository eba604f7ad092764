// The names by which people know a process: its container's, and that of the command they ran.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace stitch {

// A container or a service. Both names are empty in the root cgroup and in a login session.
struct Unit {
  // "namespace/pod/container", a Docker container's name, a systemd unit, or else the last name in
  // a cgroup's path.
  std::string name;
  // What all its replicas are called, if that is known: "namespace/container",
  // "namespace/deployment/container", Compose's "project/service", or a service's name.
  std::string workload;
  // What else a rule may call it. These may hold users' data, and stay on the host.
  std::vector<std::string> aliases;
};

class UnitNames {
 public:
  // `root` is where /var and /proc are found.
  explicit UnitNames(std::filesystem::path root = "/");

  // The collector's own unit is no workload, since all that it starts is in there.
  Unit UnitOf(const std::vector<std::string>& cgroups);

 private:
  struct Container {
    Unit unit;
    Nanos first_seen = SteadyClock();
    Nanos next_look = 0;
  };

  Unit Find(const std::vector<std::string>& cgroups);
  Unit ServiceOf(const std::string& stem);
  Unit NameService(const std::string& stem) const;
  Unit ContainerOf(const std::string& id);
  Unit FromKubelet(const std::string& id) const;
  Unit FromDocker(const std::string& id) const;

  std::filesystem::path root_;
  absl::flat_hash_map<std::string, Container> containers_;
  absl::flat_hash_map<std::string, Unit> services_;
  std::vector<std::string> own_cgroups_;
};

// `command`, if that is a link to the process's program under quite another name, as Debian's
// redis-server is to redis-check-rdb. Otherwise `program`.
std::string InvokedName(uint32_t pid, const std::string& command, const std::string& program);

}  // namespace stitch
