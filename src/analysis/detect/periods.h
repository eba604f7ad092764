// Chooses what to compare when a question leaves it open.
#pragma once

#include <optional>
#include <vector>

#include "analysis/detect/noise.h"

namespace stitch {

inline Window PeriodOf(std::span<const WindowRange> earlier, WindowRange latest) {
  return earlier.empty() ? 0 : (latest.begin - earlier[0].begin) / std::ssize(earlier);
}

struct Rise {
  WindowRange windows;
  RiseTest test;  // Against the calm before it.
  // Before `windows`, if its first requests took seconds, or it is a pause that recurs. That has
  // the windows of its latest time.
  Window began = windows.begin;
  std::vector<WindowRange> earlier{};

  Window period() const { return PeriodOf(earlier, windows); }
};

// The rises of one timeline, and the calm between them.
class History {
 public:
  // This one has one part in `searches` of an answer's chance of a false alarm. The blocks must
  // outlive this.
  History(TimeBlocks blocks, const Gauge& gauge, double searches = 1);

  // In order of time. None overlap.
  const std::vector<Rise>& rises() const { return rises_; }

  // One that recurs regularly, and has for as long as the blocks go back. So it is no news.
  struct UsualPause {
    Rise latest;
    WindowRange calm;  // Since the one before.
  };
  const std::optional<UsualPause>& usual_pause() const { return usual_pause_; }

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

  size_t TooEarlyForSlowRequests() const;
  std::optional<double> SetOutagesApart(bool partial);
  size_t AfterItsFoot(const Stretch& stretch) const;
  Window SetOnsetApart(const Stretch& stretch, double calm);
  std::vector<Stretch> Candidates(double calm) const;
  std::vector<Stretch> LatestPauses(double calm) const;
  void FindRecurrence(std::span<const Stretch> pauses);
  TimeBlocks CalmUntil(size_t end, Window length) const;
  RiseTest Test(const Stretch& stretch) const { return Test(stretch, SurpriseOf(stretch)); }
  RiseTest Test(const Stretch& stretch, double surprise) const;
  double SurpriseOf(const Stretch& stretch) const;
  WindowRange WindowsOf(const Stretch& stretch) const;

  TimeBlocks blocks_;
  Gauge gauge_;
  double searches_;
  std::vector<double> levels_;
  // A brief rise is no baseline, but does count when the next is tested: bursts may be usual.
  std::vector<Mark> marks_;
  std::vector<Rise> rises_;
  std::optional<UsualPause> usual_pause_;
};

}  // namespace stitch
