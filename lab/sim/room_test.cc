// Disks that fill within the run, under random faults. STITCH_SEEDS=FIRST:COUNT runs other seeds.
#include <gtest/gtest.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "cluster/control/seal_pages.h"
#include "cluster/results/store/catalog.h"
#include "lab/sim/trial.h"

namespace stitch::trials {
namespace {

constexpr uint64_t kDisk = 768 << 10;
constexpr Nanos kLookPeriod = 100 * kMillisecond;
// Stored results have 45% of --disk. Graphs and summaries divide it, and may leave a little unused.
constexpr double kFull = 0.41;
// A stitcher may lose its disk after it has asked for a floor.
constexpr Nanos kAskedWithin = 15 * kSecond;

// Watches the files and the seals from outside. The checker sees to --disk itself.
class Warden {
 public:
  explicit Warden(Rig& rig) : rig_(rig), floor_(WindowOf(rig.workload.start)) { Look(); }

  const std::string& violation() const { return violation_; }
  bool saw_deletion() const { return floor_ > WindowOf(rig_.workload.start); }

 private:
  void Look() {
    for (Rig::Server& server : rig_.servers) {
      uint64_t stored = 0;
      for (const Disk::Entry& file : server.machine.disk().List()) {
        if (IsStored(file.name)) stored += file.size;
      }
      if (stored >= kFull * kDisk) full_at_ = rig_.now();
    }
    const Window floor = std::max(floor_, FloorNow());
    if (floor > std::exchange(floor_, floor) && rig_.now() - full_at_ > kAskedWithin)
      violation_ =
          fmt::format("results before window {} were deleted, and no share was full", floor);
    rig_.world.After(kLookPeriod, [this] { Look(); });
  }

  static bool IsStored(const std::string& name) {
    return name.starts_with("result-") && !name.starts_with("result-provisional") &&
           !name.starts_with("result-residue");
  }

  Window FloorNow() const {
    const auto entry = rig_.world.etcd.entries.find(kSealKey);
    pb::Seal seal;
    if (entry == rig_.world.etcd.entries.end() || !seal.ParseFromString(entry->second.value))
      return 0;
    const results::wire::Floors floors = results::ParseCatalog(seal.payload()).floors();
    return std::max(floors.graphs(), floors.kept());
  }

  Rig& rig_;
  Window floor_;
  Nanos full_at_ = 0;
  std::string violation_;
};

TEST(Room, NoFaultDeletesStoredResultsBeforeTheirShareIsFullOrPassesTheDisk) {
  unsigned first = 1;
  unsigned count = __has_feature(address_sanitizer) ? 4 : 24;
  if (const char* seeds = std::getenv("STITCH_SEEDS")) std::sscanf(seeds, "%u:%u", &first, &count);
  std::atomic<unsigned> filled = 0;
  const auto trial = [&](size_t index) {
    Rig::Options options = DrawLastingOptions(first + index);
    options.nodes = std::min(options.nodes, 3);
    options.node.disk = kDisk;
    return RunTrial(options, [&](Rig& rig, Checker& checker) {
      const Warden warden(rig);
      LastingTroubles(rig, checker);
      Require(warden.violation().empty(), "{}", warden.violation());
      filled += warden.saw_deletion();
    });
  };
  for (const Verdict& verdict : RunTrials(count, 4, trial))
    ADD_FAILURE() << "seed " << verdict.seed << ": " << verdict.violation << "\n" << verdict.log;
  EXPECT_GE(filled, count / 4) << "too few runs filled a disk";
}

}  // namespace
}  // namespace stitch::trials
