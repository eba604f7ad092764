// What may be worth explaining, as heads alone show it: a traffic, a range and its baseline.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "analysis/explain/periods.h"
#include "query/answers/timelines.h"

namespace stitch {

inline constexpr Window kMinuteWindows = 60 * kSecond / kWindowLength;
// A hang that lasts so many times as long as the slowest usual request needs little other evidence.
inline constexpr Nanos kFarLonger = 10;

// A question for `why`. Its periods have results, and do not overlap.
struct Asked {
  Traffic traffic;
  double percentile = 99;
  std::optional<WindowRange> range;
  std::optional<WindowRange> baseline;
  bool of_the_past = false;  // The results end where they did at some earlier time.
  std::string_view tier;     // If the results have only requests that pass through there.
  std::string_view host;
  std::set<Traffic> among;  // Unless empty, no other traffic is searched.
  // The part of a period's requests that the results were made from.
  std::function<double(WindowRange)> part_read = [](WindowRange) { return 1.0; };
};

struct Suspicion {
  Traffic traffic;
  bool of_failures = false;
  WindowRange range;
  WindowRange baseline;
  RiseTest test;
  double rank = 0;  // The test's weight, less for what is over or old.
  std::optional<Window> began;
  std::optional<Window> ended;
  std::string_view note;  // How the periods were chosen, if that needs saying.
  int times = 1;          // For a pause that recurs. The range is then its latest time.
  Window period = 0;
  bool of_hang = false;
};

// An entry tier whose steady traffic has stopped. Its servers may be gone, or its clients.
struct Silence {
  bool is_outage() const { return steady && !unseen; }

  std::string_view entry;
  Window since = 0;
  double per_second = 0;  // Before.
  bool steady = false;    // It had traffic for most of the time that any tier had, unlike a job.
  bool unseen = false;    // Its host is late or was given up, or its caller: requests may go on.
  Window until = 0;
};

// Before any discount for being over or old.
double RankOf(const Suspicion& suspicion);

// The names in what it returns are valid as long as it is.
class Lookout {
 public:
  Lookout(Results& results, const Extent& extent, const Asked& asked);

  // The rises that bear on the question, the greatest first.
  std::vector<Suspicion> Rises();
  // The comparison for the main traffic, whether or not it rose.
  Suspicion Plain() const;
  // The greatest rise of an entry tier's `percentile` that reaches into the question's range.
  std::optional<Suspicion> RiseWithin(double percentile) const;
  // A pause of the main traffic that has always recurred, and did in the question's range.
  std::optional<Suspicion> UsualPause() const;
  // The percentile at the range's end, if most of the chosen baseline was twice as slow.
  std::optional<Nanos> FallSince(const Suspicion& plain) const;
  // The busiest first, if the question is about the present. It needs Rises to have been called.
  std::vector<Silence> Silences() const;
  // The part of a rise from `begin` on, if that is a rise by itself and is not dying away.
  std::optional<Suspicion> Remainder(const Suspicion& rise, Window begin) const;
  // The part of the time from its first request to its last that is not in a pause of the traffic.
  double FlowingPartOf(const Traffic& traffic, WindowRange range) const;
  // For requests that have hung since `start`. Its test is still to be made.
  std::optional<Suspicion> OfHang(const Traffic& traffic, Window start);
  // The same, with `hung` requests in each block since it began.
  RiseTest TestHang(const Suspicion& hang, uint64_t hung, Nanos age) const;
  // Makes the start of a rise that was found in long blocks as exact as a window.
  void Refine(Suspicion& suspicion);

  // The question's, or else the latest stretch.
  WindowRange range() const { return range_; }
  // If nothing precedes the range, the end of what is searched after it for a baseline. Else 0.
  Window sought() const { return sought_; }
  // The sum of the shortest blocks that were read and cover `range`. Empty if there are none.
  EntryLatencies HeadsOver(WindowRange range) const;
  const Timelines& recent() const { return timelines_.front(); }

 private:
  const Timelines* ShortestOver(WindowRange range) const;
  std::optional<Window> EndOf(const Rise& rise, const Timeline& timeline) const;
  std::vector<Gauge> GaugesOf(const Timeline& timeline) const;
  double Searches(const Traffic& traffic) const;
  Suspicion Compare(const Traffic& traffic, const Timeline& timeline, const Gauge& gauge) const;
  void Search(const Traffic& traffic, const Timeline& timeline, const Gauge& gauge,
              std::vector<Suspicion>& found) const;
  void SearchThePast(std::vector<Suspicion>& found);
  std::optional<Suspicion> OldRise(const Traffic& traffic, const Timeline& past,
                                   const Gauge& gauge);
  std::optional<Suspicion> RiseSinceTheStart(const Traffic& traffic, const Gauge& gauge,
                                             const Timeline& past,
                                             std::span<const Timelines* const> first);
  Timeline WithWhatFollowsAPause(Timeline past, const Traffic& traffic) const;
  bool WasSoYesterday(const Traffic& traffic, const Gauge& gauge, double level);
  Timelines& ReadMore(WindowRange range, Window span);

  Results& results_;
  Extent extent_;
  Asked asked_;
  bool searching_;  // The range is left open.
  WindowRange range_;
  Window horizon_ = 0;  // Where the first of `timelines_` begins.
  Window sought_ = 0;
  std::deque<Timelines> timelines_;  // The first has the range, and what is just before it.
  std::vector<Traffic> traffics_;
  uint64_t requests_ = 0;  // The sum of theirs.
};

}  // namespace stitch
