#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "lab/sim/checker.h"

namespace stitch::trials {

struct Verdict {
  uint64_t seed = 0;
  std::string violation;  // Empty if every promise held.
  std::string log;
};

using Scenario = std::function<void(Rig&, Checker&)>;

Verdict RunTrial(const Rig::Options& options, const Scenario& scenario);

// A cluster of 1 to 32 stitchers, live or replayed into, as the seed has it.
Rig::Options DrawOptions(uint64_t seed);
// Random faults for as long as the streams last, and then every check.
void RandomFaults(Rig& rig, Checker& checker);
// The same, where not even a tight disk may keep hosts waiting afterwards.
void RandomFaultsThatSlowNobody(Rig& rig, Checker& checker);

// The same, while etcd loses writes or its disks too.
void RandomFaultsWithAmnesia(Rig& rig, Checker& checker);
// As in Nemesis::KeepEveryHistory.
void RandomFaultsWithAmnesiaAndEveryHistory(Rig& rig, Checker& checker);

// The same cluster with longer streams. After its faults some troubles stay, such as late hosts,
// little memory, and a slow or nearly full disk, and the seal must follow the slowest host.
Rig::Options DrawLastingOptions(uint64_t seed);
void LastingTroubles(Rig& rig, Checker& checker);

// A cluster that waits only seconds for a host. Hosts start late, fall silent, are retired and
// return, with half of the seeds under random faults too.
Rig::Options DrawLateOptions(uint64_t seed);
void LateStartsAndReturns(Rig& rig, Checker& checker);
// How the requests that `--late` gives differ from those of a run in which no host was late.
std::vector<std::string> DifferencesWithLate(const Rig& rig, Results& results);

// The verdicts of those of `count` trials that found a violation, in order.
std::vector<Verdict> RunTrials(size_t count, int threads,
                               const std::function<Verdict(size_t index)>& trial);

}  // namespace stitch::trials
