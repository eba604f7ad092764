#include <absl/strings/numbers.h>
#include <unistd.h>

#include <memory>

#include "base/core/log.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "tools/cli/collector_flags.h"
#include "tools/launch/tracing_mark.h"
#include "trace/collector/deputy/confinement.h"
#include "trace/collector/deputy/deputy.h"
#include "trace/collector/deputy/own_files.h"
#include "trace/collector/scribe.h"
#include "trace/collector/secret.h"
#include "trace/ship/sender.h"

namespace stitch {
namespace {

// How long a stopping collector waits for a cluster that takes nothing.
constexpr Nanos kPatience = 10 * kSecond;
// So that a size without its unit is not taken for bytes.
constexpr uint64_t kLeastSpool = 16 << 10;

struct Options {
  CollectorOptions collector{.claims = true};
  Sender::Options sender{.live = true};
  std::string pool;
};

uint64_t ParseClusterId(const std::string& text) {
  uint64_t id = 0;
  if (text.size() != 16 || !absl::SimpleHexAtoi(text, &id) || id == 0) {
    throw CLI::ValidationError("--cluster-id",
                               "give the 16 hexadecimal digits that `stitch status` shows");
  }
  return id;
}

int CollectOneStream(Options options) {
  ShareCertificates(options.sender.cluster.security.certs);
  Collector collector(options.collector);
  // A command is a child of this process.
  const Presence presence({options.collector.cgroup,
                           options.collector.command.empty() ? options.collector.pid : getpid(),
                           collector.PidNamespaces(), options.pool});
  if (options.sender.spool.empty()) {
    options.sender.spool = DefaultSpool(collector.host());
    FollowRename(options.sender.spool, presence, options.sender.cluster.addresses);
  }
  options.sender.presence = &presence;
  options.sender.host = collector.host();
  MakeSpool(options.sender.spool);
  const HeldFolder spool(options.sender.spool);
  Confine({options.sender.spool, options.sender.cluster.security.certs, true});
  const std::filesystem::path given_spool = std::exchange(options.sender.spool, spool.Path());
  Sender sender(options.sender);
  // It stays in the spool for a successor, which may start while the cluster is out of reach.
  const std::filesystem::path secret_file = options.sender.spool / "secret";
  Scribe scribe;
  collector.UseSecret([&, secret = ReadSecret(secret_file)]() mutable {
    const std::string told = sender.secret();
    if (!told.empty() && told != secret)
      scribe.Post(std::bind_front(SaveSecret, secret_file, secret = told));
    return secret;
  });
  collector.UseClockOffset([&] { return sender.clock_offset(); });
  collector.KeepStatementsIn(options.sender.spool);
  collector.OnBegin(std::bind_front(&Sender::Begin, &sender));
  Descriptor mark;
  collector.OnTracing([&] { mark = MarkAsTracing(options.sender.spool); });
  int exit_code = 0;
  try {
    exit_code = collector.Run([&](std::string batch) {
      return sender.Offer(std::move(batch), [&] { collector.DefineAgain(); });
    });
  } catch (const Error&) {
    sender.Drain(kPatience);  // It may have closed its stream.
    throw;
  }
  if (!sender.Drain(kPatience)) {
    const ShipCounts counts = sender.counts();
    Log("{} events wait in {}, and the next collector that uses it will send them", counts.spooled,
        given_spool.string());
    if (counts.unspooled > 0) {
      Log("{} more could not be written there and are lost, which it will report",
          counts.unspooled);
    }
  }
  return exit_code;
}

int Collect(const Options& options) {
  try {
    return CollectOneStream(options);
  } catch (const IdsUsedUp& end) {
    if (!options.collector.command.empty()) throw;
    Log("{}, so another begins", end.what());
  }
  return deputy::RunAgain();
}

const Command kCollect(
    30, "collect", "Trace this host, and send its events to a cluster",
    [](CLI::App& command) -> Command::Run {
      auto options = std::make_shared<Options>();
      AddClusterFlags(command, options->sender.cluster)->required();
      command.add_option_function<std::string>(
          "--cluster-id",
          [options](const std::string& id) { options->sender.cluster_id = ParseClusterId(id); },
          "Send only to the cluster with this id, which `stitch status` shows");
      command.add_option("--spool", options->sender.spool,
                         "The folder that buffers events until the cluster has them");
      AddSizeFlag(command, "--spool-size", options->sender.spool_bytes,
                  "The limit on that buffer. Beyond it, new events are dropped and counted")
          ->check(CLI::Range(kLeastSpool, uint64_t{1} << 50).description(""));
      command
          .add_option("--pool", options->pool,
                      "Lets the `stitch watcher` with this --pool retire the host once it is gone")
          ->type_name("NAME");
      AddCollectorFlags(command, options->collector);
      command.footer(
          "Example:\n  stitch collect --cluster 127.0.0.1:7400 --tier web "
          "--cgroup /sys/fs/cgroup/system.slice/nginx.service");
      return [options] { return Collect(*options); };
    });

}  // namespace
}  // namespace stitch
