#include "query/answers/silences.h"

#include <cmath>
#include <ranges>

#include "query/answers/finding_text.h"
#include "query/answers/reading.h"

namespace stitch {
namespace {

constexpr Window kCallerWindows = 120 * kMinuteWindows;  // The join may know a caller for so long.

bool IsCalledFrom(const Profile& profile, std::string_view tier,
                  const std::vector<std::string>& hosts) {
  return std::ranges::any_of(profile.bands | std::views::values, [&](const Profile::Band& band) {
    return std::ranges::any_of(band.rows, [&](const auto& row) {
      return std::ranges::count(hosts, row.owner.host) > 0 &&
             band.hops.contains(fmt::format("{}{}{}", row.owner.route, tier, kRouteEnd));
    });
  });
}

// The tier has only stopped being an entry. Others call it now, or its callees take its place.
// Requests of unknown origin take no place: no list or count has them.
bool GoesOnElsewhere(const Silence& silence, const Period& before, const Period& now,
                     Examiner& examiner) {
  // They may have had clients of their own all along.
  const auto at_callees = [&](const Period& period) {
    double sum = 0;
    for (const auto& [entry, requests] : period.profile.entries) {
      if (!HasCallee(before.profile, entry)) continue;
      sum += requests;
      sum -= examiner.Read(period.windows, {entry, {}, Origin::kUnknown}).profile.latencies.Count();
    }
    return sum;
  };
  const double own = before.PerSecond(at_callees(before));
  // Idle time counts too, or the tier's last few calls would pass for a steady flow.
  const double seconds = now.part_read * Length(now.windows) / kSecondWindows;
  const double gain = at_callees(now) / seconds - own;
  const double chance = std::sqrt(own / seconds);
  return HasCallee(now.profile, silence.entry()) ||
         HasCallee(examiner.Read(now.windows, {.origin = Origin::kJob}).profile, silence.entry()) ||
         (2 * gain >= silence.per_second && gain > Policy::kDeviations * chance);
}

// A caller of that tier turned late as the silence began. Requests from its address then count as
// its calls until they are final.
bool MayBeHeldBack(const Silence& silence, std::vector<std::string> late, Results& results,
                   const Extent& extent, Examiner& examiner) {
  const Window since = silence.range.begin;
  if (late.empty() || since + kLateWindows < extent.stored_before()) return false;
  for (const WindowInfo& info : results.Windows({since - kLateWindows, since - kLateWindows + 1})) {
    for (const std::string& host : info.waiting_for) std::erase(late, host);
  }
  const WindowRange before = Common({since - kCallerWindows, since}, extent.windows);
  return !late.empty() && IsCalledFrom(examiner.Read(before, {}).profile, silence.entry(), late);
}

// A host served on both sides of a silence that has ended, with one listener or hardly a break.
// Then the tier was not down, whatever other hosts did meanwhile.
bool OneListenedThroughout(const Silence& silence, SeriesReader& reader) {
  const Window span = std::max(silence.precision, kSpanFactor);
  const Scale& scale = reader.CloseUp(Around(silence.range, std::max(span, Policy::kLull)), span);
  std::set<std::string> before;
  std::set<std::string> both;
  for (const Scale::Block& block : scale.blocks) {
    if (!Meet(block.windows, Around(silence.range, Policy::kLull))) continue;
    block.sites.ForEach([&](const Site& site, const SiteCounts&) {
      if (site.sort != Site::kHost || site.tier != silence.entry()) return;
      if (block.windows.begin < silence.range.begin) {
        before.insert(site.name);
      } else if (before.contains(site.name)) {
        both.insert(site.name);
      }
    });
  }
  const EntryLatencies heads =
      scale.SumOver({silence.range.begin, silence.range.end + Policy::kLull});
  for (const Launches* news : {&heads.launches(), &heads.openings()}) {
    if (news->list().size() == Launches::kMost) return false;
    for (const Launch& each : news->list()) {
      const bool brief = each.not_listening > 0 && each.not_listening < StartOf(Policy::kLull);
      if (each.tier == silence.entry() && !brief) both.erase(each.host);
    }
  }
  return !both.empty();
}

// Collectors dropped enough events in that time to be the missing requests, and far more than they
// did in as long a time before.
bool MayBeDropped(const Silence& silence, Results& results, const Extent& extent) {
  const auto lost_in = [&](WindowRange range) {
    range = Common(range, extent.windows);
    Window span = kSpanFactor;
    while (span * kSpanFactor < Length(range)) span *= kSpanFactor;
    uint64_t lost = 0;
    for (const WindowInfo& info : results.BareTotals(range, span, {}))
      lost += LostEvents(info.head.ledger.lost);
    return lost;
  };
  const WindowRange near = Around(silence.range, Policy::kBrief);
  const double missing = silence.per_second * Length(silence.range) / kSecondWindows;
  const uint64_t lost = lost_in(near);
  return lost >= missing && lost >= missing + 2 * lost_in({near.begin - Length(near), near.begin});
}

// A tier that has just stopped is greater news than delays at another.
bool ComesBefore(const Silence& silence, const Finding& finding) {
  return silence.is_outage() && Length(silence.range) <= Policy::kLookBack && finding.rose() &&
         !finding.about.ended && finding.entry() != silence.entry() && !finding.failures &&
         finding.verdict.hang.requests == 0 && !finding.is_down();
}

}  // namespace

std::vector<Silence> SilencesOf(std::span<const Incident> incidents, Results& results,
                                const Extent& extent, SeriesReader& reader, Examiner& examiner) {
  std::vector<Silence> silences;
  for (const Incident& stop : incidents) {
    const auto hangs_there = [&](const Incident& other) {
      return !stop.ended && other.kind == Incident::Kind::kHang &&
             other.traffic.entry == stop.traffic.entry;
    };
    if (stop.kind != Incident::Kind::kStop || stop.range.end <= reader.search().range.begin ||
        std::ranges::any_of(incidents, hangs_there))
      continue;
    Silence silence{stop};
    if (stop.not_listening != 0 && OneListenedThroughout(silence, reader))
      silence.not_listening = 0;
    const Window end = stop.range.end;
    const Period before = examiner.Read(stop.baseline, {silence.entry()});
    // A small gain beside much other traffic shows only in a longer time.
    const auto shows_in = [&](Window length) {
      return GoesOnElsewhere(silence, before,
                             examiner.Read(Common(stop.range, {end - length, end}), {}), examiner);
    };
    if (std::ranges::any_of(std::array{kOpenWindows, Policy::kLongestLull, kMinuteWindows},
                            shows_in))
      continue;
    const auto late = reader.WaitingFor(
        {stop.ended ? stop.range.begin : reader.search().range.begin, end - kLateWindows});
    std::vector<std::string> missing = AbsentHosts(stop.range, extent);
    missing.insert(missing.end(), late.begin(), late.end());
    for (const auto& [index, band] : before.profile.bands) {
      silence.unseen |= std::ranges::any_of(band.rows, [&](const auto& row) {
        return TierOf(row.owner) == silence.entry() &&
               std::ranges::count(missing, row.owner.host) > 0;
      });
    }
    silence.unseen = silence.unseen || MayBeHeldBack(silence, late, results, extent, examiner);
    if (stop.ended && !silence.is_outage()) continue;
    reader.SharpenStop(silence);
    if (stop.ended && silence.not_listening == 0 && MayBeDropped(silence, results, extent))
      continue;
    silences.push_back(std::move(silence));
  }
  std::ranges::stable_sort(silences, std::greater(), [](const Silence& each) {
    return std::tuple(!each.ended, each.steady, each.per_second, each.began);
  });
  return silences;
}

void AddSilences(std::span<const Silence> silences, Finding& finding) {
  std::vector<std::string_view> stopped_too;
  for (const Silence& silence : silences) {
    // It may have been no outage at all, and is over.
    if (silence.ended && silence.not_listening == 0) {
      AddNote(finding.note, Sentence({.about = silence, .silence = silence}) + ".");
      continue;
    }
    if (silence.ended && (finding.silence || finding.about.test.is_rise())) {
      finding.others.push_back({.about = silence, .silence = silence});
      AddNote(finding.note, Sentence(finding.others.back()) + ".");
      continue;
    }
    if (silence.ended) {
      finding = {.about = silence,
                 .percentile = finding.percentile,
                 .entries = finding.entries,
                 .silence = silence};
      continue;
    }
    if (ComesBefore(silence, finding)) finding.stop_first = true;
    if (silence.unseen && silence.entry() == finding.entry()) finding.unseen_since = silence.began;
    if (finding.is_down() && silence.is_outage()) {
      finding.others.push_back({.about = silence, .silence = silence});
      stopped_too.push_back(silence.entry());
    } else if (!finding.silence || silence.is_outage()) {
      finding.silence = silence;
    }
  }
  if (stopped_too.empty()) return;
  AddNote(finding.note, fmt::format("Requests have also stopped at {}.", Listed(stopped_too)));
}

}  // namespace stitch
