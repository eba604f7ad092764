#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace stitch {

struct CollectorOptions {
  std::string host;  // Empty: the machine's name.
  std::string tier;
  std::vector<std::string> tier_rules;
  bool tier_by_program = false;
  std::vector<std::string> firewalled;  // See firewalls.h.
  std::vector<std::string> agents;      // See agents.h.
  // At most one of these three. With none, the scope is our PID namespace.
  std::string cgroup;
  int pid = 0;
  std::vector<std::string> command;
  uint64_t ring_bytes = 4 << 20;  // For each CPU.
  bool kernel_only = false;       // Read no byte of a message, and place no uprobe.
  bool name_routes = false;       // Send the names of endpoints, and trace ids.
  bool name_clients = false;      // Send requests' ids and forwarded addresses.
  bool risky_probes = false;      // See Prober.
  bool name_statements = false;   // Send the shapes of statements.
  bool claims = false;            // Share no process with another collector of the same cluster.
};

}  // namespace stitch
