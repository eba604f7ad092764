// retire and drain.
#include <fmt/core.h>

#include "base/core/error.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "tools/admin/operations.h"

namespace stitch {
namespace {

struct Flags {
  ClusterAccess cluster;
  std::vector<std::string> targets;
  bool force = false;
  bool delete_oldest = false;
  int wait_seconds = 600;
};

std::shared_ptr<Flags> AddFlags(CLI::App& command, const char* target, const char* help) {
  auto flags = std::make_shared<Flags>();
  AddClusterFlags(command, flags->cluster)->required();
  command.add_option(target, flags->targets, help)->required();
  command.add_option("--wait", flags->wait_seconds, "How long to wait for the command to finish")
      ->type_name("SECONDS")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  return flags;
}

Command::Run DeclareRetire(CLI::App& command) {
  const auto flags = AddFlags(command, "HOST", "The hosts' names or ids, as `status` shows them");
  command.footer(
      R"(Results then become final without the host. If it returns, it is traced again, and queries with
--late include what it sends for the time in between.
If several hosts share the name, the error lists their ids. A stream's id works too.

Example:
  stitch retire --cluster 127.0.0.1:7400 ledger-7 ledger-8)");
  return [flags] {
    ClusterClient client(flags->cluster);
    const pb::AdminReply reply = RetireHosts(client, flags->targets, flags->wait_seconds * kSecond);
    for (const std::string& host : reply.hosts()) fmt::print("retired {:?}\n", host);
    if (!reply.error().empty()) throw Error("{}", reply.error());
    return 0;
  };
}

Command::Run DeclareDrain(CLI::App& command) {
  const auto flags =
      AddFlags(command, "NODE", "The stitcher's address or id, as `status` shows it");
  command.get_option("NODE")->expected(1)->allow_extra_args(false);
  command.add_flag("--force", flags->force,
                   "For a stitcher whose disk is lost for good: do not wait for its data");
  command.add_flag("--delete-oldest", flags->delete_oldest,
                   "Delete the oldest results if the other disks have no room for its copies");
  command.footer(
      R"(Its streams and results move to the other stitchers, and then its process ends.
If their disks are full, it waits until you add a stitcher or its results expire.

Example:
  stitch drain --cluster 127.0.0.1:7400 127.0.0.1:7404)");
  return [flags] {
    ClusterClient client(flags->cluster);
    DrainNode(client, flags->targets[0], flags->force, flags->delete_oldest,
              flags->wait_seconds * kSecond);
    fmt::print("drained {}\n", flags->targets[0]);
    return 0;
  };
}

const Command kRetire(70, "retire", "Stop waiting for a host that is gone for good", DeclareRetire);
const Command kDrain(71, "drain", "Move all work off a stitcher and remove it", DeclareDrain);

}  // namespace
}  // namespace stitch
