#include <thread>

#include "base/program/program.h"
#include "lab/sim/poison.h"
#include "lab/sim/trial.h"

namespace stitch::trials {
namespace {

struct Flags {
  uint64_t seed = 1;
  size_t count = 1;
  bool lasting = false;
  bool late = false;
  bool poison = false;
  bool amnesia = false;
  int threads = static_cast<int>(std::thread::hardware_concurrency());
};

int Run(const Flags& flags) {
  const std::vector<Verdict> failed = RunTrials(flags.count, flags.threads, [&](size_t index) {
    const uint64_t seed = flags.seed + index;
    Verdict verdict = flags.late      ? RunTrial(DrawLateOptions(seed), LateStartsAndReturns)
                      : flags.poison  ? RunTrial(DrawPoisonOptions(seed), RandomPoison)
                      : flags.lasting ? RunTrial(DrawLastingOptions(seed), LastingTroubles)
                      : flags.amnesia ? RunTrial(DrawOptions(seed), RandomFaultsWithAmnesia)
                                      : RunTrial(DrawOptions(seed), RandomFaults);
    if (flags.count == 1) fmt::print(stderr, "{}", verdict.log);
    if (!verdict.violation.empty()) fmt::print("seed {}: {}\n", verdict.seed, verdict.violation);
    std::fflush(stdout);
    return verdict;
  });
  fmt::print("{} of {} seeds broke a promise\n", failed.size(), flags.count);
  return failed.empty() ? 0 : 1;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("--seed", flags->seed, "The first seed");
  command.add_option("--count", flags->count, "How many seeds; with one, its log is printed")
      ->check(CLI::Range(1, 10'000'000));
  command.add_flag("--lasting", flags->lasting, "Leave late hosts and poor disks after the faults");
  command.add_flag("--late", flags->late, "Let hosts start late, fall silent and return");
  command.add_flag("--amnesia", flags->amnesia, "Let etcd lose writes or its disks too");
  command.add_flag("--poison", flags->poison, "Let some batches crash or stall their slicer");
  command.add_option("--threads", flags->threads, "Seeds at once")->check(CLI::Range(1, 1024));
  return [flags] { return Run(*flags); };
}

const Command kSimulate(30, "simulate",
                        "Run a cluster under random faults, on a fake clock, disk and network",
                        Declare);

}  // namespace
}  // namespace stitch::trials
