// Chooses what to compare when a question leaves it open.
#pragma once

#include <optional>
#include <vector>

#include "analysis/explain/noise.h"

namespace stitch {

struct Rise {
  WindowRange windows;
  RiseTest test;  // Against the calm before it.
};

// The rises of one timeline, and the calm between them.
class History {
 public:
  // `searches` is how many timelines are searched for one answer. The blocks must outlive this.
  History(TimeBlocks blocks, const Gauge& gauge, double searches = 1);

  // In order of time. None overlap.
  const std::vector<Rise>& rises() const { return rises_; }

  // The last calm stretch before `range`, and before any rise that runs into it. It is as long as
  // the range or a minute, if it can be. Nothing if no calm precedes the range.
  std::optional<WindowRange> CalmBefore(WindowRange range) const;

 private:
  struct Stretch {
    size_t begin = 0;  // Blocks.
    size_t end = 0;
    double score = 0;
  };
  enum class Mark : uint8_t { kCalm, kBrief, kApart };

  std::vector<Stretch> Candidates(double calm) const;
  TimeBlocks CalmUntil(size_t end, Window length) const;
  RiseTest Test(const Stretch& stretch) const;

  TimeBlocks blocks_;
  Gauge gauge_;
  double searches_;
  std::vector<double> levels_;
  // A brief rise is no baseline, but does count when the next is tested: bursts may be usual.
  std::vector<Mark> marks_;
  std::vector<Rise> rises_;
};

}  // namespace stitch
