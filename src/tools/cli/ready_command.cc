#include "base/core/error.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "base/system/etcd_dialer.h"
#include "tools/launch/etcd_member.h"
#include "tools/launch/tracing_mark.h"

namespace stitch {
namespace {

struct Flags {
  std::filesystem::path spool;
  std::string etcd;
  Security security;
};

int Check(const Flags& flags) {
  if (!flags.spool.empty()) {
    if (IsMarkedAsTracing(flags.spool)) return 0;
    throw Error("no collector traces with the spool {}", flags.spool.string());
  }
  if (flags.etcd.empty()) throw UsageError("give --spool or --member");
  CheckAddress(flags.etcd, flags.security);
  PrepareGrpc();
  if (EtcdHasQuorum(flags.etcd, flags.security)) return 0;
  throw Error("etcd at {} has not caught up with a majority", flags.etcd);
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  CLI::Option* spool = command
                           .add_option("--spool", flags->spool,
                                       "Check that the collector with this spool is tracing")
                           ->type_name("DIR");
  command.add_option("--member", flags->etcd, "Check that this etcd member has caught up")
      ->type_name("ADDR")
      ->check(IsAddress())
      ->excludes(spool);
  AddSecurityFlags(command, flags->security);
  command.footer(
      "Exits with 0 if it is ready, and otherwise with 1. For a stitcher, use "
      "/readyz.\n\nExample:\n  stitch ready --spool /var/lib/stitch-collect");
  return [flags] { return Check(*flags); };
}

const Command kReady(220, "ready", "Check that a collector or an etcd member is ready", Declare);

}  // namespace
}  // namespace stitch
