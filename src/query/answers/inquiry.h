#pragma once

#include <future>

#include "analysis/detect/gather.h"
#include "analysis/detect/suspects.h"
#include "query/answers/examiner.h"

namespace stitch {

// Short results that have ended are searched with no range. Their end then cuts off what was open.
inline bool IsSearchedWhole(const Extent& extent) {
  return !extent.live && Length(extent.windows) <= Policy::kLongestScan;
}

// The incidents that bear on one question: it reads their series, has them detected, and has each
// explained.
class Inquiry {
 public:
  static constexpr size_t kMostListed = 100;

  Inquiry(Results& results, const Extent& extent, const Asked& asked)
      : Inquiry(results, extent, asked, std::launch::deferred) {
    Complete();
  }
  // Only reads the series and launches their search. The next call must be Complete.
  Inquiry(Results& results, const Extent& extent, const Asked& asked, std::launch launch);
  void Complete();

  // The greatest, with the others beside it. Or else the comparison that shows none.
  Finding Why();
  // Leaves some stretches to inquiries of their own.
  std::vector<WindowRange> TakeSuspects(size_t most) {
    return stitch::TakeSuspects(reader_.series(), reader_.search(), most, signs_);
  }
  // The `most` greatest, oldest first.
  std::vector<Finding> Incidents(size_t most);

  std::vector<Incident> Detected() const {
    return Gather(reader_.series(), reader_.search(), signs_);
  }
  const std::vector<Incident>& signs() const { return signs_; }
  Examiner& examiner() { return examiner_; }
  SeriesReader& reader() { return reader_; }

 private:
  Finding Explain(Incident incident);
  std::vector<Finding> Tell(const std::vector<Incident>& incidents, size_t most_examined);
  void TellPresentFailures(Finding& finding, std::vector<Finding>& others);
  void TellPresentRise(Finding& finding, std::vector<Finding>& others);
  void AddHints(Finding& finding);
  void AddCircumstances(Finding& finding);

  Results& results_;
  Extent extent_;
  Asked asked_;
  SeriesReader reader_;
  Examiner examiner_;
  std::vector<Incident> signs_;
  std::string blip_;  // The greatest, as a note.
  std::string idle_;  // The same for requests that only wait for work.
  std::future<std::vector<Incident>> detected_;
};

}  // namespace stitch
