#include "analysis/detect/stops.h"

#include <numeric>
#include <set>

namespace stitch {
namespace {

struct Gap {
  WindowRange windows;
  Nanos not_listening = 0;  // If it is an outage. Else its clients may have paused.
  bool is_rest = false;     // The traffic often has such gaps, or had not run for as long.
  bool is_a_jobs = false;  // It is a rest, and not only a long gap in traffic that had been steady.
};

bool IsAboutAsLong(WindowRange one, WindowRange other) { return 2 * Length(one) >= Length(other); }

bool HasRestLike(WindowRange silence, std::span<const Gap> gaps) {
  return std::ranges::any_of(
      gaps, [&](const Gap& gap) { return gap.is_a_jobs && IsAboutAsLong(gap.windows, silence); });
}

// The stops of one traffic.
class StopFinder {
 public:
  StopFinder(const Series& series, const Scale& past, const Traffic& traffic)
      : series_(series), past_(past), traffic_(traffic) {}

  std::optional<Incident> Present(Window end) const {
    const Timeline latest = recent().Of(traffic_);
    const Timeline timeline = Spliced(past_.Of(traffic_), latest);
    const WindowRange busy = WindowsOf(timeline);
    const WindowRange silence{busy.end, *series_.heard_until};
    if (HasRestLike(silence, GapsIn(timeline, past_))) return std::nullopt;
    std::optional<Incident> stop =
        StopAfter(busy, latest.empty() ? timeline : latest, silence, past_);
    if (stop) stop->range.end = end;
    return stop;
  }

  // The shortest blocks that show one tell it.
  void AddPast(WindowRange range, std::vector<Incident>& found) const {
    std::vector<WindowRange> told;
    for (const Scale& scale : series_.scales) {
      const Timeline timeline = scale.Of(traffic_);
      for (const Gap& gap : GapsIn(timeline, scale)) {
        const WindowRange silence = gap.windows;
        const auto meets = [&](WindowRange other) { return Meet(other, silence); };
        if (gap.is_rest || !meets(range) || !scale.Covers(silence) ||
            std::ranges::any_of(told, meets)) {
          continue;
        }
        told.push_back(silence);
        // Requests did come during a stall, and its rise tells of them.
        const TimeBlock& next = BlocksIn(timeline, {silence.end, INT64_MAX})[0];
        if (gap.not_listening == 0 && 2 * next.outcomes.slowest >= StartOf(Length(silence)))
          continue;
        const TimeBlocks before = BlocksIn(timeline, {INT64_MIN, silence.begin});
        std::optional<Incident> stop = StopAfter(WindowsOf(before), before, silence, scale);
        if (!stop) continue;
        stop->ended = silence.end;
        stop->not_listening = gap.not_listening;
        stop->precision = scale.span;
        found.push_back(*stop);
      }
    }
  }

 private:
  const Scale& recent() const { return series_.scales.front(); }

  // Whether a new program of the tier began to serve then.
  bool WasLaunched(const Scale& scale, Window at) const {
    const EntryLatencies heads = scale.SumOver({at, at + Policy::kLull});
    return std::ranges::any_of(heads.launches().list(), [&](const Launch& launch) {
      return launch.tier == *traffic_.entry;
    });
  }

  // The shortest time for which a server of the tier had not listened, of those that make a stop.
  Nanos OutageUntil(const Scale& scale, Window end) const {
    const EntryLatencies heads = scale.SumOver({end, end + Policy::kLull});
    std::set<Nanos> times;
    for (const Launch& opening : heads.openings().list()) {
      if (opening.tier == *traffic_.entry && opening.not_listening >= StartOf(Policy::kLull))
        times.insert(opening.not_listening);
    }
    return times.empty() ? 0 : *times.begin();
  }

  std::vector<Gap> GapsIn(const Timeline& timeline, const Scale& scale) const {
    std::vector<Gap> gaps;
    for (size_t at = 1; at < timeline.size(); ++at) {
      const WindowRange gap{timeline[at - 1].windows.end, timeline[at].windows.begin};
      if (Length(gap) >= Policy::kLull) gaps.push_back({gap});
    }
    Window idle = 0;
    for (Gap& gap : gaps) {
      const auto [begin, end] = gap.windows;
      const Window busy =
          begin - timeline[0].windows.begin - std::exchange(idle, idle + end - begin);
      const auto is_like_it = [&](const Gap& other) {
        return IsAboutAsLong(other.windows, gap.windows);
      };
      const bool often = std::ranges::count_if(gaps, is_like_it) >= Policy::kOften;
      gap.not_listening = OutageUntil(scale, end);
      // What was running when the results began may have run for minutes.
      const bool old = timeline[0].windows.begin <= scale.blocks[0].windows.begin + Policy::kLull &&
                       busy >= 2 * Policy::kLongestLull;
      gap.is_rest =
          gap.not_listening == 0 && (often || busy + (old ? Policy::kLookBack : 0) < end - begin);
      gap.is_a_jobs = gap.is_rest && (often || busy < Policy::kBaselineWindows);
    }
    return gaps;
  }

  // The same requests have another origin once a caller is traced, or is no longer heard from.
  bool HasAnotherOrigin(WindowRange busy, WindowRange silence, double rate,
                        const Scale& scale) const {
    return std::ranges::any_of(std::array{Origin::kInternal, Origin::kUnknown}, [&](Origin origin) {
      const Traffic other = {traffic_.entry, traffic_.endpoint, origin};
      const Timeline blocks = Spliced(scale.Of(other), recent().Of(other));
      // A join that is behind leaves windows out, so these may show at a fraction of their rate.
      const WindowRange later{std::midpoint(silence.begin, silence.end),
                              silence.end + kOpenWindows};
      if (origin == Origin::kUnknown && !BlocksIn(blocks, later).empty()) return true;
      const auto rate_in = [&](WindowRange range) {
        return 1.0 * SumOf(BlocksIn(blocks, range)).histogram.Count() / Length(range);
      };
      return 2 * (rate_in(silence) - rate_in(busy)) >= rate;
    });
  }

  std::optional<Incident> StopAfter(WindowRange busy, TimeBlocks latest, WindowRange silence,
                                    const Scale& scale) const {
    const double rate = ArrivalsPerWindow(latest);
    if (Length(silence) < Policy::kLongestLull ||
        Length(silence) * rate < Policy::kMissedRequests ||
        HasAnotherOrigin(busy, silence, rate, scale)) {
      return std::nullopt;
    }
    // Unlike a job, it had traffic for most of the time, or ever since its server first served.
    const bool steady =
        2 * Length(busy) >= scale.BusyWindowsIn({0, busy.end}) || WasLaunched(scale, busy.begin);
    // Since the last gap that may have been a stop too.
    size_t from = latest.size() - 1;
    for (; from > 0; --from) {
      const Window gap = latest[from].windows.begin - latest[from - 1].windows.end;
      if (gap >= Policy::kLull && gap * rate >= Policy::kMissedRequests) break;
    }
    const TimeBlocks flow = latest.subspan(from);
    if (from > 0) busy.begin = flow[0].windows.begin;
    return Incident{.kind = Incident::Kind::kStop,
                    .traffic = traffic_,
                    .range = silence,
                    .baseline = Common(busy, {busy.end - Policy::kBaselineWindows, busy.end}),
                    .began = busy.end,
                    .per_second = 1.0 * kSecondWindows * SumOf(flow).histogram.Count() /
                                  Length(WindowsOf(flow)),
                    .steady = steady};
  }

  const Series& series_;
  const Scale& past_;
  Traffic traffic_;
};

std::set<Traffic> TrafficsIn(const Scale& scale, const Search& search) {
  std::set<Traffic> traffics;
  for (const Scale::Block& block : scale.blocks) {
    for (const EntryLatencies::Entry& entry : block.latencies.entries()) {
      if (!search.traffic.endpoint) traffics.insert({entry.name});
      for (const auto& endpoint : entry.endpoints) {
        if (search.traffic.endpoint) traffics.insert({entry.name, endpoint.name});
      }
    }
  }
  std::erase_if(traffics, [&](const Traffic& traffic) {
    return search.front.IsBehind(traffic) ||
           !search.traffic.Has(*traffic.entry, traffic.endpoint.value_or("")) ||
           !(search.among.empty() || search.among.contains(traffic));
  });
  return traffics;
}

}  // namespace

std::vector<Incident> Stops(const Series& series, const Search& search) {
  const Scale* past = &series.scales.front();
  for (const Scale& each : series.scales) {
    if (each.span <= Policy::kSilenceSpan && each.from < past->from) past = &each;
  }
  std::vector<Incident> found;
  for (const Traffic& traffic : TrafficsIn(series.main(), search))
    StopFinder(series, *past, traffic).AddPast(search.with_look_back(), found);
  if (!series.heard_until) return found;
  for (const Traffic& traffic : TrafficsIn(*past, search)) {
    if (const auto stop = StopFinder(series, *past, traffic).Present(search.range.end))
      found.push_back(*stop);
  }
  return found;
}

}  // namespace stitch
