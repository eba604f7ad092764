#pragma once

#include <map>

#include "query/answers/finding.h"
#include "query/answers/traffic_sums.h"

namespace stitch {

// Takes the greatest of what a Lookout suspects, and explains it from summaries.
class Inquiry {
 public:
  Inquiry(Results& results, const Extent& extent, const Asked& asked)
      : results_(results),
        extent_(extent),
        asked_(asked),
        lookout_(results, extent, asked),
        gathered_(results, extent,
                  asked.traffic.endpoint ? TrafficSums::kWork : TrafficSums::kUnaskedWork) {}

  // Throws NotFound for an entry tier or endpoint that had no requests while others did.
  Finding Find();

  // The hosts that provisional windows of the range lack.
  std::vector<std::string> WaitingFor(WindowRange range);
  Window sought() const { return lookout_.sought(); }

 private:
  void CheckNames();
  void CheckEndpointGoesOn(WindowRange range) const;
  void Fetch(std::initializer_list<WindowRange> ranges);
  Period Read(WindowRange range, const Traffic& traffic);
  void FillIn(const Summary& summary, const Traffic& traffic, Period& period);
  void NoteWhatIsLeftOut(Finding& finding) const;
  Finding Examine(const Suspicion& suspicion, double percentile);
  void TurnToThePresent(Finding& finding);
  bool MayBeHeldBack(const Silence& silence);
  void AddSilences(const std::vector<Finding>& hangs, Finding& finding);
  bool IsBeforeTheRecent(WindowRange range) const;
  WindowRange End() const;                // Where a hang would show.
  std::vector<HangStart> OpenAtTheEnd();  // Those that the question allows.
  std::vector<Finding> Hangs();
  bool IsPlainHang(const Finding& finding);
  std::optional<Finding> HangOfCallees(const Traffic& traffic, Window start);
  void AddTheRest(std::vector<Suspicion> rises, const std::vector<Finding>& hangs,
                  Finding& finding);
  void AddHints(const std::vector<Finding>& hangs, Finding& finding);

  Results& results_;
  Extent extent_;
  Asked asked_;
  Lookout lookout_;
  TrafficSums gathered_;
  std::map<std::pair<Window, Window>, Summary> summaries_;  // By the ends of their ranges.
  std::optional<std::vector<WindowInfo>> provisional_;      // Of the range, without their heads.
};

}  // namespace stitch
