#include "base/program/flags.h"
#include "base/program/program.h"
#include "tools/launch/etcd_member.h"

namespace stitch {
namespace {

Command::Run Declare(CLI::App& command) {
  const auto options = std::make_shared<EtcdMemberOptions>();
  command.add_option("--data", options->data, "This member's folder")->type_name("DIR")->required();
  command
      .add_option("--listen", options->listen,
                  "This member's client address. Its peers use the next port")
      ->type_name("ADDR")
      ->check(IsAddress())
      ->required();
  AddAddressesFlag(command, "--members", options->members.addresses, "All members, as HOST:PORT")
      ->check(IsAddress())
      ->required();
  CLI::Option* bootstrap =
      command
          .add_flag("--bootstrap", options->bootstrap,
                    "Create a new etcd cluster. Give it at the first start only")
          ->configurable(false);
  command
      .add_flag("--bootstrap-if-new", options->bootstrap_if_new,
                "As --bootstrap, unless this folder has data or the others are running")
      ->excludes(bootstrap);
  command
      .add_option("--replaces", options->replaces,
                  "The address of a lost member that this one replaces")
      ->type_name("ADDR")
      ->check(IsAddress())
      ->excludes(bootstrap);
  const CLI::Option* recover =
      command.add_flag("--recover")
          ->description("The other members' disks are lost: remove those members, and exit")
          ->configurable(false)
          ->excludes(bootstrap);
  AddSecurityFlags(command, options->members.security);
  command.footer(
      "Example:\n  stitch etcd --data /var/lib/stitch/etcd --certs certs/etcd --bootstrap \\\n"
      "    --listen a:2379 --members a:2379,b:2379,c:2379");
  return [options, recover] {
    if (recover->count() == 0) BecomeEtcdMember(*options);
    RecoverEtcdMember(*options);
    return 0;
  };
}

const Command kEtcd(200, "etcd", "Run one etcd member, with guards against a lost or restored disk",
                    Declare);

}  // namespace
}  // namespace stitch
