// enrol and revoke.
#include <absl/strings/match.h>

#include <thread>

#include "base/core/log.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "tools/admin/operations.h"
#include "tools/launch/host_certificates.h"
#include "trace/collector/host_name.h"
#include "trace/protocol/enrol.pb.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

struct Flags {
  ClusterAccess cluster;
  std::string host;
  std::filesystem::path output;
  bool keep = false;
  bool stay = false;
  bool new_key = false;
  int wait_seconds = 60;
};

std::shared_ptr<Flags> AddFlags(CLI::App& command) {
  auto flags = std::make_shared<Flags>();
  AddClusterFlags(command, flags->cluster)->required();
  command.add_option("--wait", flags->wait_seconds, "How long to wait for the cluster")
      ->type_name("SECONDS")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  return flags;
}

// Asks until the cluster agrees. Throws Error if it refuses, or the time is up.
pb::EnrolReply Insist(ClusterClient& client, std::string_view method, const Message& request,
                      const Flags& flags) {
  std::string logged;
  for (const Nanos deadline = SteadyClock() + flags.wait_seconds * kSecond;;) {
    pb::EnrolReply reply;
    try {
      reply = Unpack<pb::EnrolReply>(client.CallAny(method, request)).value_or(reply);
    } catch (const Error& error) {
      reply.set_error(error.what());
      // Waiting does not mend the wrong role or set.
      if (absl::StrContains(reply.error(), " certificate") ||
          absl::StrContains(reply.error(), "alert"))
        throw;
    }
    if (reply.status() == pb::EnrolReply::OK) return reply;
    if (reply.status() == pb::EnrolReply::REFUSED || SteadyClock() >= deadline)
      throw Error("host {:?}: {}", flags.host, reply.error());
    if (std::exchange(logged, reply.error()) != reply.error())
      Log("trying again for up to {} s: {}", flags.wait_seconds, logged);
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

int Enrol(Flags flags) {
  const std::filesystem::path& certs = flags.cluster.security.certs;
  if (certs.empty()) throw UsageError("give --certs the folder `enrol` from `stitch certs`");
  flags.host = HostName(flags.host);
  flags.keep &= IsHostFolder(flags.output, flags.host, certs);
  if (flags.keep) flags.wait_seconds = 0;
  ClusterClient client(flags.cluster);
  try {
    WriteHostFolder(flags.output, certs, [&](const std::string& key, const std::string& former) {
      pb::EnrolRequest request;
      request.set_host(flags.host);
      request.set_public_key(key);
      if (former != flags.host) request.set_former_host(former);
      return Insist(client, kEnrolMethod, Pack(request), flags).certificate();
    });
    fmt::print("enrolled {:?}: give its collector --certs {}\n", flags.host, flags.output.string());
  } catch (const Error& error) {
    if (!flags.keep) throw;
    Log("keeping the old certificate: {}", error.what());
  }
  return 0;
}

// A pod's first container runs only once, and may have kept a certificate that no longer works.
[[noreturn]] void EnrolAndStay(const Flags& flags) {
  for (bool enrolled = false;; std::this_thread::sleep_for(std::chrono::seconds(10))) {
    try {
      enrolled = enrolled || Enrol(flags) == 0;
    } catch (const UsageError&) {
      throw;
    } catch (const Error& error) {
      LogLine(error.what());
    }
  }
}

int Revoke(const Flags& flags) {
  ClusterClient client(flags.cluster);
  pb::RevokeRequest request;
  request.set_host(flags.host);
  request.set_new_key(flags.new_key);
  const pb::EnrolReply reply = Insist(client, kRevokeMethod, Pack(request), flags);
  fmt::print("revoked {:?}\n", flags.host);
  if (!reply.error().empty()) LogLine(reply.error());
  if (!reply.retiring().empty()) {
    RetireHosts(client, {reply.retiring().begin(), reply.retiring().end()},
                flags.wait_seconds * kSecond, reply.roster_revision());
  }
  return 0;
}

Command::Run DeclareEnrol(CLI::App& command) {
  const auto flags = AddFlags(command);
  command
      .add_option("--host", flags->host, "The same name as for `collect` (default: the machine's)")
      ->check(NotEmpty());
  command.add_option("--output", flags->output, "Where to write the host's key and certificate")
      ->type_name("DIR")
      ->required();
  command.add_flag("--or-keep", flags->keep,
                   "If renewing fails at once, keep this host's existing certificate from the same "
                   "set, and succeed");
  command
      .add_flag("--stay", flags->stay, "Retry until enrolled, and then keep running, as a sidecar")
      ->excludes("--or-keep");
  command.footer(
      R"(Run it on the host, as the collector's user. A second run renews or renames the certificate.

Example:
  stitch enrol --cluster a:7400 --certs certs/enrol --output /var/lib/stitch-collect/certs)");
  return [flags] {
    if (flags->stay) EnrolAndStay(*flags);
    return Enrol(*flags);
  };
}

Command::Run DeclareRevoke(CLI::App& command) {
  const auto flags = AddFlags(command);
  command.add_option("HOST", flags->host, "Its name or id, as `status` shows it")->required();
  command.add_flag("--new-key,--free-name", flags->new_key,
                   "Wait for the host to enrol a new key, instead of retiring it");
  command.footer("Example:\n  stitch revoke --cluster a:7400 --certs certs/stitcher web-3");
  return [flags] { return Revoke(*flags); };
}

const Command kEnrol(211, "enrol", "Get this host a certificate of its own", DeclareEnrol);
const Command kRevoke(212, "revoke", "Revoke one host's certificate", DeclareRevoke);

}  // namespace
}  // namespace stitch
