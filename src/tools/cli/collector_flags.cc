#include "tools/cli/collector_flags.h"

#include "base/program/flags.h"

namespace stitch {

void AddCollectorFlags(CLI::App& command, CollectorOptions& options) {
  command.add_option("--host", options.host, "This host's name (default: the machine's)");
  command.add_option("--tier", options.tier,
                     "The tier of a process that no rule matches (default: its container's or "
                     "service's name, or else its program's)");
  command.add_flag("--tier-by-program", options.tier_by_program,
                   "Name default tiers after programs, also in containers and services");
  command
      .add_option("--tier-rule", options.tier_rules,
                  "TIER=unit:GLOB, TIER=cgroup:GLOB, TIER=program:GLOB or TIER=port:NUMBER; the "
                  "first match wins")
      ->allow_extra_args(false);
  command
      .add_option("--behind-firewall", options.firewalled,
                  "A network, such as 10.2.0.0/16, whose firewall rewrites TCP sequence numbers. "
                  "Give every collector the same ones")
      ->allow_extra_args(false);
  AddSizeFlag(command, "--ring-size", options.ring_bytes, "Kernel buffer for each CPU")
      ->check(CLI::Range(uint64_t{16} << 10, uint64_t{256} << 20).description(""));
  CLI::Option* kernel_only =
      command.add_flag("--kernel-only", options.kernel_only,
                       "Use kernel events only: read no messages, and place no uprobes");
  command
      .add_flag("--name-routes", options.name_routes,
                "Also send trace ids, and the names of uncommon endpoints, Kafka topics, DNS "
                "queries, locked files and Unix sockets")
      ->excludes(kernel_only);
  command
      .add_flag("--name-statements", options.name_statements,
                "Send database statements, with every literal and comment removed")
      ->excludes(kernel_only);
  command
      .add_flag("--name-clients", options.name_clients,
                "Send each request's id and its forwarded client's address, from headers such as "
                "X-Request-Id and X-Forwarded-For")
      ->excludes(kernel_only);
  command.add_flag(
      "--risky-probes", options.risky_probes,
      "Also probe files that cannot be guarded against being rewritten in place, such as those "
      "on NFS. On most kernels that can crash a program which rewrites its own files and execs");
  command
      .add_option("--agent", options.agents,
                  "A program or systemd service that is infrastructure, such as kubelet: it gets "
                  "no probes, and requests to it are not recorded")
      ->type_name("GLOB")
      ->allow_extra_args(false);
  CLI::Option* cgroup =
      command.add_option("--cgroup", options.cgroup, "Trace this cgroup and those below it")
          ->check(NotEmpty());
  CLI::Option* pid =
      command.add_option("--pid", options.pid, "Trace this process and its descendants")
          ->check(CLI::Range(1, 1 << 22))
          ->excludes(cgroup);
  command
      .add_option("command", options.command,
                  "After --, a command to run and trace. With no command, --cgroup or --pid, the "
                  "whole PID namespace is traced")
      ->excludes(cgroup)
      ->excludes(pid);
}

}  // namespace stitch
