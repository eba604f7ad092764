// Chooses what to compare when a question leaves it open.
#pragma once

#include <optional>
#include <vector>

#include "analysis/detect/incident.h"

namespace stitch {

// The rises of one timeline, and the calm between them.
class History {
 public:
  // This one has one part in `searches` of an answer's chance of a false alarm. The blocks must
  // outlive this.
  History(TimeBlocks blocks, const Gauge& gauge, double searches = 1);

  // In order of time. None overlap.
  const std::vector<Incident>& rises() const { return rises_; }
  // One that recurs regularly, and has for as long as the blocks go back. So it is no news.
  const std::optional<Incident>& usual_pause() const { return usual_pause_; }

  // The last calm stretch before `range`, and before any rise that runs into it. It is as long as
  // the range or a minute, if it can be. Nothing if no calm precedes the range.
  std::optional<WindowRange> CalmBefore(WindowRange range) const;

 private:
  struct Stretch {
    size_t begin = 0;  // Blocks.
    size_t end = 0;
    double score = 0;
  };
  class Odds;
  enum class Mark : uint8_t { kCalm, kBrief, kApart };

  void SetApartWhatIsNoCalm();
  void SetOutagesApart();
  std::vector<Stretch> Candidates() const;
  Stretch ExtentOf(const Stretch& candidate) const;
  Stretch Likeliest(const Stretch& rise, Gauge::Share usual) const;
  Stretch Grown(Stretch rise, const Odds& odds) const;
  bool WasOnlyLuck(const Incident& rise, const Stretch& stretch) const;
  Window SetOnsetApart(const Stretch& stretch);
  std::vector<Stretch> LatestPauses() const;
  void FindRecurrence(std::span<const Stretch> pauses);
  TimeBlocks CalmUntil(size_t end, Window length = 0) const;
  double SurpriseOf(const Stretch& stretch) const;
  Incident Test(const Stretch& stretch, std::optional<double> surprise = {}) const;
  TimeBlocks BlocksOf(const Stretch& of) const {
    return blocks_.subspan(of.begin, of.end - of.begin);
  }

  TimeBlocks blocks_;
  Gauge gauge_;
  double searches_;
  std::vector<double> levels_;
  double calm_ = 0;  // A level.
  // A brief rise is no baseline, but does count when the next is tested: bursts may be usual.
  std::vector<Mark> marks_;
  std::vector<Incident> rises_;
  std::optional<Incident> usual_pause_;
};

}  // namespace stitch
