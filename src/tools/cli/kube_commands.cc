// watcher and chart.
#include "base/core/error.h"
#include "base/core/log.h"
#include "base/program/flags.h"
#include "base/program/process.h"
#include "base/program/program.h"
#include "tools/kube/stitchers.h"
#include "tools/kube/watcher.h"
#include "trace/collector/host_name.h"

namespace stitch {
namespace {

void AddApiFlags(CLI::App& command, kube::Api& api) {
  command.add_option("--api", api.address, "Kubernetes' API server (default: the pod's)")
      ->type_name("ADDR")
      ->check(IsAddress());
  command.add_option("--account", api.account, "A service account's token, ca.crt and namespace")
      ->type_name("DIR")
      ->capture_default_str();
}

std::shared_ptr<Nanos> AddPeriodFlag(CLI::App& command) {
  auto period = std::make_shared<Nanos>(5 * kSecond);
  AddDurationFlag(command, "--every", *period, "How often to check");
  return period;
}

// Until a signal comes. A trouble is logged when it begins and when it ends.
int Repeat(Nanos period, const std::function<void()>& step) {
  if (period < kSecond) throw UsageError("--every must be at least 1s");
  CatchStopSignals();
  std::string logged;
  do {
    try {
      step();
      if (!std::exchange(logged, "").empty()) Log("all is well again");
    } catch (const UsageError&) {
      throw;
    } catch (const std::exception& error) {
      if (std::exchange(logged, error.what()) != error.what()) Log("trying again: {}", logged);
    }
  } while (!WaitForStop(period));
  return 0;
}

Command::Run DeclareWatcher(CLI::App& command) {
  const auto watcher = std::make_shared<kube::Watcher>();
  command.add_option("--pool", watcher->pool, "The --pool of the collectors that run on Nodes")
      ->type_name("NAME")
      ->check(NotEmpty())
      ->required();
  command.add_option("--stitchers", watcher->stitchers, "The stitchers' HTTPS addresses")
      ->type_name("ADDR")
      ->check(IsAddress())
      ->required();
  command.add_option("--ca-file", watcher->authority, "The ca.pem of their certificates")
      ->type_name("FILE")
      ->check(NotEmpty())
      ->required();
  command
      .add_option("--retire-token-file", watcher->token_file,
                  "A file with the stitchers' token for retiring hosts")
      ->type_name("FILE")
      ->required();
  AddApiFlags(command, watcher->api);
  command.footer(
      R"(A host is retired once it has been silent for --wait-for-hosts and its Node is gone.

Example:
  stitch watcher --pool prod --stitchers a:7500 --ca-file ca.pem --retire-token-file token)");
  return [watcher, period = AddPeriodFlag(command)] {
    return Repeat(*period, [&] { watcher->Look(); });
  };
}

struct ChartFlags {
  kube::Api api;
  std::string step;
  std::string release;
  std::string domain;
  ClusterAccess cluster;
  std::string component;
  uint64_t gibibytes = 0;
};

int RunStep(const ChartFlags& flags, Nanos period) {
  if (flags.step == "roll") {
    kube::Roller roller(flags.api, flags.release);
    return Repeat(period, [&] { roller.Step(); });
  }
  if (flags.step == "grow") {
    if (flags.component.empty() || flags.gibibytes == 0)
      throw UsageError("grow needs --component and --gib");
    kube::Grow(flags.api, flags.release, flags.component, flags.gibibytes);
    return 0;
  }
  if (flags.domain.empty() || flags.cluster.addresses.empty())
    throw UsageError("leave needs --domain and --cluster");
  ClusterClient client(flags.cluster);
  kube::Leave(flags.api, flags.release, HostName(""), flags.domain, client);
  return 0;
}

Command::Run DeclareChart(CLI::App& command) {
  const auto flags = std::make_shared<ChartFlags>();
  command.add_option("STEP", flags->step, "leave, roll or grow")
      ->check(CLI::IsMember({"leave", "roll", "grow"}).description(""))
      ->required();
  command.add_option("--release", flags->release, "Helm's name for the release")->required();
  command.add_option("--domain", flags->domain,
                     "For leave: what follows the pod's name in its stitcher's address");
  AddClusterFlags(command, flags->cluster);
  command.add_option("--component", flags->component, "For grow: stitcher or etcd");
  command.add_option("--gib", flags->gibibytes, "For grow: the size of each disk");
  AddApiFlags(command, flags->api);
  command.footer(
      R"(The chart's pods run these by themselves. `leave` drains a stitcher whose pod is scaled away,
`roll` updates those of several zones one at a time, and `grow` enlarges disks.

Example:
  stitch chart roll --release stitch)");
  return [flags, period = AddPeriodFlag(command)] { return RunStep(*flags, *period); };
}

const Command kWatcher(221, "watcher", "Retire the hosts whose Kubernetes Nodes are gone",
                       DeclareWatcher);
const Command kChart(222, "chart", "Run one step of the Helm chart", DeclareChart);

}  // namespace
}  // namespace stitch
