#include "analysis/detect/compare.h"

#include "analysis/detect/detect.h"
#include "analysis/detect/harm.h"
#include "analysis/detect/periods.h"

namespace stitch {
namespace {

Incident Compare(const Timeline& timeline, const Gauge& gauge, const Searched& searched,
                 const Search& search, bool open) {
  const WindowRange range = search.range;
  Incident compared{Incident::KindOf(gauge), gauge, searched.traffic, range,
                    search.baseline.value_or(WindowRange{range.begin, range.begin})};
  if (!search.baseline) {
    const History history(timeline, gauge, searched.searches);
    if (open && BlocksIn(timeline, {0, range.begin}).size() < Policy::kEnoughCalm &&
        !timeline.empty()) {
      compared.range.begin = timeline[timeline.size() / 2].windows.begin;
      compared.note =
          "No incident was found, so this compares the later half of the time with the earlier.";
    }
    const auto rise = std::ranges::find_if(
        history.rises(), [&](const Incident& each) { return Meet(each.range, range); });
    const TimeBlocks after = BlocksIn(timeline, {range.end, INT64_MAX});
    if (const auto calm = history.CalmBefore(compared.range)) {
      compared.baseline = *calm;
    } else if (rise != history.rises().end()) {
      compared.baseline = rise->baseline;
      compared.range.begin = compared.baseline.end;
      compared.note = "Nothing precedes the range, so its own calm start is the baseline.";
    } else if (!after.empty()) {
      compared.baseline = WindowsOf(after);
      compared.note = "Nothing precedes the range, so the baseline follows it.";
    }
  }
  const TimeBlocks now = BlocksIn(timeline, compared.range);
  const TimeBlocks usual = BlocksIn(timeline, compared.baseline);
  compared.test = TestChange(gauge, now, usual, searched.searches * (open ? kMinuteWindows : 1));
  std::tie(compared.now, compared.usual) = std::pair(SumOf(now), SumOf(usual));
  return compared;
}

}  // namespace

std::vector<Incident> OverTheRange(const Series& series, const Search& search,
                                   std::vector<Incident> incidents) {
  std::erase_if(incidents, [&](const Incident& each) {
    return (each.culprit && each.kind != Incident::Kind::kHang) ||
           each.lasted().end <= search.range.begin;
  });
  std::vector<Incident> found;
  for (const Searched& searched : TrafficsOf(series.total, search)) {
    const Timeline all = series.main().Of(searched.traffic);
    for (const Gauge& gauge : GaugesOf(all, search.percentile)) {
      Incident whole = Compare(gauge.Seen(all), gauge, searched, search, false);
      for (Window last = 0; const Incident& part : incidents) {
        if (part.kind != whole.kind || part.gauge.fate != gauge.fate ||
            part.traffic != whole.traffic)
          continue;
        if (!whole.began && !search.baseline)
          std::tie(whole.began, whole.precision) = std::pair(part.began, part.precision);
        if (part.range.end >= std::exchange(last, std::max(last, part.range.end)))
          whole.ended = part.ended;
      }
      whole.Weigh();
      if (whole.test.is_rise() && Matters(series, searched, whole))
        found.push_back(std::move(whole));
    }
  }
  std::erase_if(incidents, [&](const Incident& each) {
    const auto has_it = [&](const Incident& whole) {
      return each.kind == whole.kind && each.traffic.entry == whole.traffic.entry;
    };
    return each.kind < Incident::Kind::kHang &&
           (Length(Common(each.range, search.range)) < Policy::kLull ||
            std::ranges::any_of(found, has_it));
  });
  std::ranges::move(incidents, std::back_inserter(found));
  return found;
}

Incident CompareMain(const Series& series, const Search& search, bool open,
                     std::span<const Incident> signs) {
  const std::vector<Searched> all = TrafficsOf(series.total, search);
  const auto compare = [&](const Searched& of) {
    const Timeline timeline = series.main().Of(of.traffic);
    const Gauge gauge = Gauge::Latency(search.percentile);
    Incident compared = Compare(timeline, gauge, of, search, open);
    if (open && !search.baseline && compared.test.is_rise()) {
      Search anew = search;
      anew.range = compared.range;
      anew.baseline = CalmBetween(signs, compared, timeline[0].windows.begin, anew.range.begin);
      if (anew.baseline->end != compared.baseline.end && Length(*anew.baseline) > 0)
        compared = Compare(timeline, gauge, of, anew, open);
    }
    compared.behind_the_front = search.front.IsBehind(of.traffic);
    return compared;
  };
  Incident main = compare(all.empty() ? Searched{search.traffic} : all.front());
  // The front may no longer be traced.
  const auto next =
      std::ranges::find_if(all, [&](auto& of) { return search.front.IsBehind(of.traffic); });
  if (main.now.histogram.Count() > 0 || search.front.given || next == all.end()) return main;
  Incident behind = compare(*next);
  return behind.now.histogram.Count() > 0 ? behind : main;
}

std::optional<Nanos> FallSince(const Series& series, const Incident& main) {
  const Timeline timeline = series.main().Of(main.traffic);
  const TimeBlocks range = BlocksIn(timeline, main.range);
  if (std::ssize(range) < Policy::kLongestLull) return std::nullopt;
  const Outcomes last = SumOf(range.last(Policy::kLongestLull));
  const std::vector<double> levels = main.gauge.Levels(BlocksIn(timeline, main.baseline));
  const auto slow = std::ranges::count_if(
      levels, [&](double level) { return level >= main.gauge.Level(last) + Policy::kTwofold; });
  if (2 * slow <= std::ssize(levels)) return std::nullopt;
  return last.histogram.Percentile(main.gauge.percentile, last.slowest);
}

}  // namespace stitch
