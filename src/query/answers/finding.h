// An incident with its explanation. Names are views into the Inquiry that found it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/supply.h"
#include "analysis/explain/verdict.h"

namespace stitch {

// An entry tier whose traffic has stopped.
struct Silence : Incident {
  bool is_outage() const { return steady && !unseen; }
  std::string_view entry() const { return *traffic.entry; }

  bool unseen = false;  // Its host is late or was given up, or its caller: requests may go on.
};

struct Finding {
  bool rose() const { return about.test.is_rise() && !about.of_failures(); }
  bool is_down() const { return silence && silence->is_outage(); }
  // That is the latest news.
  bool stopped() const { return is_down() && (!about.test.is_rise() || about.ended || stop_first); }
  // The part of the rise that is its culprit's, or that the explanation led on from there.
  double OwnShare() const {
    const auto is_own = [&](const Cause& of) {
      return CulpritKey::OfTime(of.owner) == about.culprit;
    };
    double share = 0;
    for (const Cause& cause : verdict.causes) {
      if (is_own(cause)) share += cause.share;
      for (const Cause& wait : cause.via) share += !is_own(cause) && is_own(wait) ? wait.share : 0;
    }
    return share;
  }
  // With one entry tier the verdict is of all requests, and names none.
  std::string_view entry() const {
    return about.traffic.entry.value_or(entries.size() == 1 ? entries[0] : "");
  }

  Incident about;
  double percentile = 99;
  Verdict verdict;                  // It has causes only if the percentile rose beyond noise.
  std::optional<Incident> failing;  // Its range need not be the rise's.
  std::optional<Failures> failures;
  bool no_slower = false;  // Its first cause has more time only because of errors or time-outs.
  bool failures_first = false;            // They are the greater news.
  bool stop_first = false;                // So is its silence, which is of another tier.
  std::vector<std::string_view> entries;  // Of both periods, the busiest first.
  const Tiers* front = nullptr;
  std::vector<Finding> others;         // Incidents at other times or places.
  std::optional<Silence> silence;      // Unless its requests hang.
  std::optional<Window> unseen_since;  // Its entry tier has been silent, and a host there late.
  std::string through;                 // The host or tier, if it is of only its requests.
  std::optional<Window> stale_since;   // The end of the results, if hosts should have gone on.
  std::optional<Window> lost_before;   // The results of a possible calm are lost.
  std::optional<Supply> supply;        // If its requests only wait longer for work to come.
  std::optional<Launch> launch;  // Of the guilty program, if that is about as new as the trouble.
  size_t peers = 0;              // If not 0, the baseline is so many other hosts at the same time.
  uint64_t lost_events = 0;
  double more_flow = 1;  // How many times more of the range had traffic than of the baseline.
  double of_mix = 0;     // The first cause's part of the time of the endpoint that changed the mix.
  size_t late_hosts = 0;       // That the range lacks, apart from its newest windows.
  bool lacks_hosts = false;    // In any of its windows.
  size_t absent_hosts = 0;     // That some of it was sealed without.
  bool blame_expired = false;  // It is known only for longer periods.
  bool live = false;           // The question was about the present.
  bool tells_end = false;      // It did not ask for the greatest rise of a recording.
  std::string improvement;     // What users' requests gained against a given baseline.
  std::string note;
};

}  // namespace stitch
