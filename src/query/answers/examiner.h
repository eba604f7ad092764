#pragma once

#include <map>
#include <memory>

#include "query/answers/finding.h"
#include "query/answers/series_reader.h"
#include "query/answers/traffic_sums.h"

namespace stitch {

// Whether any of the profile's requests had a callee in that tier.
bool HasCallee(const Profile& profile, std::string_view tier);

// Whether it is time that any request loses when its machine is busy, and names nothing to fix.
bool IsOfABusyMachine(const Cause& cause);

// Reads the summaries of one question, and has incidents explained from them. The names in what it
// returns are valid as long as it is.
class Examiner {
 public:
  Examiner(Results& results, const Extent& extent, const Asked& asked, SeriesReader& reader)
      : results_(results),
        extent_(extent),
        asked_(asked),
        reader_(reader),
        gathered_(results, extent,
                  asked.traffic.endpoint ? TrafficSums::kWork : TrafficSums::kUnaskedWork) {}

  void Fetch(const std::vector<WindowRange>& ranges);
  Period Read(WindowRange range, const Traffic& traffic);
  // At the range's end, for Series::open. The summaries of `next` are fetched in the same round.
  std::vector<OpenRequests> CountOpen(std::vector<WindowRange> next,
                                      std::span<const Incident> known);
  // The one from which most requests get there.
  std::string_view EntryOf(const Site& site, WindowRange range);

  Finding Examine(const Incident& incident);
  void AddFailures(const Incident& failing, Finding& finding);
  // `all` has the requests that the question leaves out too.
  void AddWhatGraphsTell(Results& all, Finding& finding);
  void AddLaunch(Finding& finding) const;
  void NoteWhatIsLeftOut(Finding& finding);

 private:
  void AddCulpritsOfGraphs(Results& all, Finding& finding);
  void FillIn(const Summary& summary, const Traffic& traffic, Period& period);
  const EntryLatencies& HeadsOver(WindowRange range);
  double FlowingPartOf(const Traffic& traffic, WindowRange range) const;
  WindowRange End() const;                // Where a hang would show.
  std::vector<HangStart> OpenAtTheEnd();  // Those that the question allows.
  bool FindWhatIsUsual(OpenRequests& open);
  bool IsWidened(WindowRange range) const;
  void Recount(const Incident& incident, double percentile, Verdict& verdict) const;
  Finding ExamineAt(const Incident& incident, double percentile);
  Finding ExamineSite(const Incident& incident);

  Results& results_;
  const Extent& extent_;
  const Asked& asked_;
  SeriesReader& reader_;
  TrafficSums gathered_;
  // By the ends of the ranges that were asked for, each with the one that it is of.
  std::map<std::pair<Window, Window>, std::pair<Summary, WindowRange>> summaries_;
  std::map<std::pair<const Summary*, Traffic>, Profile> profiles_;
  std::map<std::tuple<const Scale*, Window, Window>, EntryLatencies> heads_;
  std::deque<Summary> picked_;  // Of the requests through one site.
  std::set<Site> sites_;        // That findings name.
};

}  // namespace stitch
