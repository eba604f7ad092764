#include <fmt/core.h>

#include "base/program/flags.h"
#include "base/program/program.h"
#include "cluster/results/cluster_results.h"
#include "query/answers/parameters.h"
#include "query/answers/typed_range.h"
#include "query/offline/offline.h"
#include "tools/audit/report.h"

namespace stitch {
namespace {

struct Flags {
  ClusterAccess cluster;
  std::vector<std::string> inputs;
  std::optional<std::string> range;
  std::optional<std::string> host;
  bool list = false;
  bool json = false;
};

WindowRange RangeOf(const Flags& flags, const Extent& extent) {
  constexpr Window kUsualLength = WindowOf(5 * kSecond);
  const WindowRange final{extent.windows.begin,
                          std::min(extent.windows.end, extent.stored_before())};
  WindowRange range{final.end - kUsualLength, final.end};
  if (flags.range) {
    const auto newest = [&] { return StartOf(final.end); };
    const Question question{"deep-audit", {{"range", InLocalZone(*flags.range, newest)}}};
    range = *Parameters(question, {"range"}, WallClock()).Range("range", final);
  }
  range = {std::max(range.begin, final.begin), std::min(range.end, final.end)};
  if (range.begin >= range.end) throw Error("no final results are kept for that range");
  if (range.end - range.begin > kLongestDeepAudit) {
    throw UsageError("a deep audit covers at most {} s", StartOf(kLongestDeepAudit) / kSecond);
  }
  return range;
}

int Run(const Flags& flags, Results& results, const RawSource& source) {
  const WindowRange range = RangeOf(flags, results.GetExtent());
  const DeepAudit audit = RunDeepAudit(results, source, range, flags.host, [&](const auto& events) {
    if (flags.list) fmt::print("{}", Describe(events, flags.json));
  });
  if (audit.events == 0) {
    throw Error("no raw events{} are kept for that range", flags.host ? " of that host" : "");
  }
  fmt::print("{}", Describe(audit, range, flags.json));
  return audit.passed() ? 0 : 1;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  AddClusterFlags(command, flags->cluster);
  command
      .add_option("--input", flags->inputs, "A recording or a folder of them, instead of a cluster")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->excludes("--cluster");
  command.add_option("--range", flags->range, "By default the latest five seconds that are final")
      ->type_name("A..B");
  command.add_option("--host", flags->host, "Only this host's events")->type_name("NAME");
  command.add_flag("--list", flags->list,
                   "Print each run of events with its request, or the reason why it has none");
  command.add_flag("--json", flags->json, "Print JSON, one object per line");
  command.footer(
      R"(It reads the raw batches, which stitchers keep for a minute if there is room, so it needs a
stitcher's certificate. Exits with 1 unless each event counts exactly once and the results match.

Example:
  stitch deep-audit --cluster 127.0.0.1:7400 --range -20s..-15s --host ledger-2 --list)");
  return [flags] {
    if (!flags->inputs.empty()) {
      return Run(*flags, *StitchRecordings(flags->inputs), RecordingsSource(flags->inputs));
    }
    if (flags->cluster.addresses.empty()) {
      throw UsageError("deep-audit needs --cluster ADDR or --input PATH");
    }
    ClusterClient client(flags->cluster);
    const std::string home = client.LiveNodes().front();
    ClusterResults results(client.loop(), client.NetworkOf(home), home);
    return Run(*flags, results, ClusterSource(client));
  };
}

const Command kDeepAudit(72, "deep-audit",
                         "Check from the raw log that each event counts exactly once", Declare);

}  // namespace
}  // namespace stitch
