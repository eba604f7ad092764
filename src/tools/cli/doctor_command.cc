#include <unistd.h>

#include "base/core/error.h"
#include "base/program/program.h"
#include "tools/launch/service_rights.h"
#include "trace/collector/deputy/confinement.h"
#include "trace/collector/deputy/deputy.h"
#include "trace/collector/languages/readers.h"
#include "trace/collector/probe.h"
#include "trace/collector/requirements.h"
#include "trace/collector/runtimes/survey.h"
#include "trace/collector/runtimes/uprobes.h"
#include "trace/collector/self_check.h"

namespace stitch {
namespace {

int Doctor() {
  // What root can see says nothing about the collector that really runs here.
  if (geteuid() == 0) {
    for (const Capability& right : WithheldFromService()) {
      DropCapability(right.number);
      fmt::print("without  {}: stitch-collect.service is not given it\n", right.name);
    }
  }
  bool ready = true;
  for (const Requirement& need : CheckRequirements()) {
    if (need.met) {
      fmt::print("ok       {}\n", need.name);
    } else {
      fmt::print("{:8} {}: {}\n", need.optional ? "without" : "MISSING", need.name, need.advice);
      ready = ready && need.optional;
    }
  }
  if (!ready) throw Error("this host cannot be traced");
  deputy::Appoint(0);
  const CollectorOptions options{.ring_bytes = 64 << 10};
  Catalog catalog(TierRules({}, ""), 0);
  Probe probe(options, MakeExtensions(options, catalog));
  fmt::print("ok       the programs load ({} of the verifier's 1000000 instructions)\n",
             probe.verified_instructions());
  RunSelfTest(probe);
  fmt::print("ok       the self-test saw its own futex wait and socket exchange\n");
  // The others depend on the programs that run, so only a collector finds them.
  for (const Blind id : {Blind::kCpuFunctions, Blind::kOtherUsers, Blind::kProbes}) {
    const BlindSpot& spot = kBlindSpots[static_cast<size_t>(id)];
    if ((probe.blind() & BitOf(id)) == 0) {
      fmt::print("ok       can see {}\n", spot.unseen);
    } else {
      fmt::print("BLIND    cannot see {}: {}\n", spot.unseen, spot.remedy);
    }
  }
  if (KernelHasLandlock()) {
    fmt::print("ok       Landlock keeps the collector out of other files\n");
  } else {
    fmt::print("without  Landlock: the collector can write whatever its user can\n");
  }
  Prober prober(false);
  Confine({});
  for (const auto& [what, why] : SurveyProbedCode(prober)) {
    why.empty() ? fmt::print("ok       reads {}\n", what)
                : fmt::print("BLIND    cannot read all of {}: {}\n", what, why);
  }
  for (const auto& [release, known] : RunningReleases()) {
    if (known) {
      fmt::print("ok       can name the functions of {}\n", release);
    } else {
      fmt::print(
          "BLIND    cannot see the functions of {}: docs/support.md lists the supported versions\n",
          release);
    }
  }
  fmt::print("This host can be traced{}.\n",
             probe.blind() == 0 ? "" : ", but with the blind spots above");
  return 0;
}

const Command kDoctor(33, "doctor", "Check that this host can be traced",
                      [](CLI::App&) -> Command::Run { return Doctor; });

}  // namespace
}  // namespace stitch
