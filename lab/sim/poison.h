// Batches that crash or stall whichever stitcher slices them, as a bug in the slicer would.
#pragma once

#include <map>

#include "lab/sim/checker.h"

namespace stitch::trials {

class Poison {
 public:
  enum class Kind : uint8_t {
    kCrash,
    kException,
    kEndless,  // One job passes any limit.
    kSlow,     // Each batch from there on takes seconds of CPU, for some seconds of the stream.
    kInTail,   // A crash when a slicer that has come so far is saved or ended.
  };

  // It restarts every stitcher, and must live as long as they run.
  explicit Poison(Rig& rig);

  // The batch that the host makes `delay` from now.
  void Add(Kind kind, const Rig::Host& host, Nanos delay);
  // Restarts every stitcher with another build, which is `mended` or has the same bugs.
  void Upgrade(bool mended);

  int crashes() const { return crashes_; }

 private:
  Nanos Run(Rig::Server& server, SlicerJob job, Nanos cpu_limit, const Task& work);
  [[noreturn]] void Crash(Rig::Server& server, SlicerCrash crash);

  Rig& rig_;
  uint64_t build_ = 1;
  std::multimap<StreamId, std::pair<Kind, uint64_t>> batches_;
  std::map<const Rig::Server*, SlicerCrash> last_crashes_;
  int crashes_ = 0;
};

// Poison of any kind on some hosts, with half of the seeds under random faults too. A mended build
// must then keep every promise.
Rig::Options DrawPoisonOptions(uint64_t seed);
void RandomPoison(Rig& rig, Checker& checker);

}  // namespace stitch::trials
