#pragma once

#include <cmath>
#include <optional>
#include <set>

#include "analysis/detect/front.h"
#include "analysis/detect/noise.h"

namespace stitch {

// Something is worse in `range` than in `baseline`. Names are views into its Series.
struct Incident {
  // A dip is a quick time that may have been an outage. It is not told, but is no baseline either.
  enum class Kind : uint8_t { kSlow, kFailures, kRefusals, kHang, kStop, kDip };

  static Kind KindOf(const Gauge& gauge) {
    if (gauge.is_latency()) return Kind::kSlow;
    return gauge.fate == Fate::kRefused ? Kind::kRefusals : Kind::kFailures;
  }
  bool of_failures() const { return kind == Kind::kFailures || kind == Kind::kRefusals; }
  WindowRange lasted() const { return {began.value_or(range.begin), ended.value_or(range.end)}; }
  // Tells whether a block is halfway to it, or at least `most` over the usual.
  auto ShowsIn(double most = INFINITY) const {
    const double level = gauge.Level(usual) + std::min(test.height / 2, most);
    return [=, this](const TimeBlock& block) { return gauge.Level(block.outcomes) > level; };
  }
  double harmed_per_window() const {
    return gauge.Harmed(now, usual) / std::max<Window>(Length(range), 1);
  }
  double gain() const { return std::exp(gauge.Level(now)) - std::exp(gauge.Level(usual)); }
  // Of failures: whether there are clearly more of them each second, and not only fewer others.
  bool come_more_often() const {
    return 1.0 * gauge.ShareIn(now).hits * Length(baseline) >=
           Policy::kMoreOften * gauge.ShareIn(usual).hits * Length(range);
  }
  // Of failures: they are too many to be any service's usual share.
  bool needs_no_calm() const {
    return gauge.fate != Fate::kRefused && gauge.ShareIn(now).value() >= Policy::kOutage;
  }
  Window period() const {
    return earlier.empty() ? 0 : (range.begin - earlier[0].begin) / std::ssize(earlier);
  }
  // It is of a host, an edge, or calls that traced servers made.
  bool of_a_part() const { return site || traffic.origin != Origin::kOutside; }
  bool of_users() const { return !of_a_part() && !behind_the_front; }
  // Its culprit's time is of a kind that another cause may bring about.
  bool only_waits() const {
    using enum stitch::Kind;
    constexpr std::array kWaits = {kRunqueue, kWait, kQueue, kNetwork, kUnknown};
    return culprit && !of_failures() && std::ranges::count(kWaits, culprit->kind) > 0;
  }
  // Sets `rank` by its height, and less by its harm and its length.
  void Weigh();

  Kind kind = Kind::kSlow;
  Gauge gauge;
  Traffic traffic;
  WindowRange range;
  WindowRange baseline;
  RiseTest test{};
  std::optional<Window> began{};
  std::optional<Window> ended{};
  std::optional<Site> site{};  // If it shows on this host or edge. It then has no entry tier.
  Outcomes now{};              // Of the two periods.
  Outcomes usual{};
  double rank = 0;
  double own_part = 1;   // Of the harm, that its culprit accounts for.
  Window precision = 1;  // Of `began`.
  std::vector<WindowRange>
      earlier{};         // If it is a pause that recurs. The range is its latest time.
  Window resumed = 0;    // After its last lull.
  Window first_end = 0;  // Of its slow requests, if they were under way for long before.
  // Whose series it was found in. A sign has that series' figures, and an incident its requests'.
  std::optional<CulpritKey> culprit{};
  uint16_t host = 0;  // As in CulpritCounts.
  // It harms so few requests that it may have begun so much earlier, or ended so much later.
  Window vague_start = 0;
  Window vague_end = 0;
  bool of_the_mix = false;  // No endpoint is worse: only their proportions have changed.
  bool behind_the_front = false;
  bool beside_a_hang = false;  // Its cause is another, so hung requests do not count in it.
  std::string_view note{};     // How the periods were chosen, if that needs saying.
  // Of a stop: its rate before, and whether it had traffic for most of the time, unlike a job.
  double per_second = 0;
  bool steady = false;
  Nanos not_listening = 0;      // Of a stop that has ended, as in Hop.
  bool from_the_start = false;  // It was under way when tracing began. Any baseline follows it.
};

inline bool BeganTogether(const Incident& a, const Incident& b) {
  return std::abs(a.lasted().begin - b.lasted().begin) <=
         Policy::kLongestLull + std::max(a.precision, b.precision);
}

// Two in a row touch, since requests count where they end.
inline bool Overlap(const Incident& a, const Incident& b) {
  return 2 * Length(Common(a.lasted(), b.lasted())) >=
         std::min({Length(a.lasted()), Length(b.lasted()), Policy::kLongestLull});
}

// Which incidents are wanted.
struct Search {
  WindowRange with_look_back() const { return {range.begin - Policy::kLookBack, range.end}; }

  Traffic traffic;  // Of any origin.
  Front front{};
  std::set<Traffic> among;  // Unless empty, no other traffic.
  double percentile = 99;
  WindowRange range;                    // Those that reach into it.
  std::optional<WindowRange> baseline;  // In place of the calm before each.
  bool sites = true;
  bool cut_off = false;  // The streams have ended, and with them the requests that were open.
  bool of_now = false;   // What goes on is told by its latest minute.
};

}  // namespace stitch
