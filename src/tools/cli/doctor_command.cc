#include "base/core/error.h"
#include "base/program/program.h"
#include "trace/collector/probe.h"
#include "trace/collector/requirements.h"
#include "trace/collector/self_check.h"

namespace stitch {
namespace {

int Doctor() {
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
  Probe probe({.ring_bytes = 64 << 10});
  fmt::print("ok       the programs load ({} of the verifier's 1000000 instructions)\n",
             probe.verified_instructions());
  RunSelfTest(probe);
  fmt::print(
      "ok       the self-test saw its own futex wait and socket exchange\nThis host can be "
      "traced.\n");
  return 0;
}

const Command kDoctor(33, "doctor", "Check that this host can be traced",
                      [](CLI::App&) -> Command::Run { return Doctor; });

}  // namespace
}  // namespace stitch
