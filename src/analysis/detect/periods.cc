// A scan. For each of a ladder of heights, the stretches whose blocks are over it on average are
// candidates. On average, so that a lock that is held for long every few seconds is one incident.
// The clearest go through the test for noise, against what came before them.
#include "analysis/detect/periods.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace stitch {
namespace {

// An incident may fill most of the time, but then the start is calm.
double CalmLevel(const std::vector<double>& levels) {
  const auto start = static_cast<ptrdiff_t>(std::min<size_t>(levels.size(), 6));
  return std::min(Quantile(levels, 0.3), Quantile({levels.begin(), levels.begin() + start}, 0.5));
}

// Or none are known.
bool HasNewEndpoints(TimeBlocks range, TimeBlocks before) {
  uint64_t now = 0;
  uint64_t known = 0;
  for (const TimeBlock& block : range) now |= block.endpoints;
  for (const TimeBlock& block : before) known |= block.endpoints;
  return 2 * std::popcount(now & ~known) >= std::popcount(now);
}

// The lengths of the runs that reach `level`.
std::vector<Window> BurstsOf(const std::vector<double>& levels, double level) {
  std::vector<Window> bursts;
  for (size_t at = 0; at < levels.size(); ++at) {
    if (levels[at] < level) continue;
    ++(at > 0 && levels[at - 1] >= level ? bursts.back() : bursts.emplace_back());
  }
  return bursts;
}

// Bursts are too few for their blocks to be trials, so precedent decides where it is plain. A few
// low ones are usual if there were others. Tall ones are new if they would have shown before.
std::optional<double> SurpriseOfBursts(const std::vector<double>& own,
                                       const std::vector<double>& usual) {
  const double calm = Quantile(usual, 0.5);
  const double tallest = std::ranges::max(usual);
  const std::vector<Window> low = BurstsOf(own, calm + Policy::kBurstHeight);
  if (usual.size() >= Policy::kJudgingCalm &&
      BurstsOf(usual, calm + Policy::kBurstHeight).size() > 1 &&
      std::ranges::max(own) < std::min(calm + Policy::kPauseHeight, tallest + 1) && !low.empty() &&
      low.size() <= 2 * Policy::kFewPauses && std::ranges::max(low) < Policy::kLull &&
      (std::ssize(own) <= Policy::kLongestLull ||
       Quantile(own, 0.25) < calm + Policy::kLeastHeight)) {
    return 0;
  }
  const size_t pauses =
      BurstsOf(own, std::max(calm + Policy::kPauseHeight, tallest + Policy::kTwofold)).size();
  if (pauses >= Policy::kFewPauses && usual.size() * pauses >= Policy::kFewPauses * own.size())
    return Policy::kCertain;
  return std::nullopt;
}

}  // namespace

History::History(TimeBlocks blocks, const Gauge& gauge, double searches)
    : blocks_(blocks),
      gauge_(gauge),
      searches_(searches),
      levels_(gauge.Levels(blocks)),
      marks_(blocks.size()) {
  if (blocks.empty()) return;
  const auto early = static_cast<ptrdiff_t>(TooEarlyForSlowRequests());
  std::fill_n(marks_.begin(), early, Mark::kApart);
  std::optional<double> sound = SetOutagesApart(false);
  if (const auto again = SetOutagesApart(true)) sound = again;
  const double calm = sound.value_or(CalmLevel({levels_.begin() + early, levels_.end()}));
  // A slow start has nothing before it to be tested against, and is no baseline either.
  for (size_t at = 0, end = 0; at < levels_.size() && at <= std::max(end, Policy::kLeastCalm);
       ++at) {
    if (levels_[at] > calm + 1) std::fill_n(marks_.begin(), end = at + 1, Mark::kApart);
  }
  // Nor is a warm-up, which is less slow but lasts, and ends in a calm that lasts too.
  const auto warm =
      std::ranges::search_n(levels_, Policy::kLullBlocks, calm + Policy::kLadder[1], std::less());
  if (const auto cold = warm.begin() - levels_.begin();
      !warm.empty() && std::cmp_greater_equal(cold, Policy::kLeastWarmUp) &&
      *std::min_element(levels_.begin(), levels_.begin() + Policy::kLeastWarmUp) >
          calm + Policy::kLadder[1]) {
    std::fill_n(marks_.begin(), cold, Mark::kApart);
  }
  std::vector<Stretch> found;
  // An earlier rise may hide a later one until it has been found itself.
  for (size_t before = 1; before != found.size();) {
    before = found.size();
    for (Stretch stretch : Candidates(calm)) {
      auto marks = std::span(marks_).subspan(stretch.begin, stretch.end - stretch.begin);
      if (std::ranges::count(marks, Mark::kCalm) != std::ssize(marks)) continue;
      const RiseTest test = Test(stretch);
      if (!test.is_rise()) continue;
      stretch.begin = AfterItsFoot(stretch);
      marks = marks.last(stretch.end - stretch.begin);
      std::ranges::fill(
          marks, marks.size() * test.height < Policy::kBriefRise ? Mark::kBrief : Mark::kApart);
      found.push_back({stretch.begin, stretch.end, test.height});
    }
  }
  std::ranges::sort(found, {}, &Stretch::begin);
  // The pulses of one rise may have been found apart.
  for (size_t i = found.size(); i-- > 1;) {
    if (WindowsOf(found[i]).begin - WindowsOf(found[i - 1]).end < Policy::kLull &&
        std::abs(found[i].score - found[i - 1].score) < Policy::kTwofold) {
      found[i - 1].end = found[i].end;
      found.erase(found.begin() + i);
    }
  }
  for (const Stretch& stretch : found) {
    const Window began = SetOnsetApart(stretch, calm);
    const RiseTest test = Test(stretch);
    if (!test.is_rise()) continue;
    rises_.push_back({WindowsOf(stretch), test, began});
  }
  FindRecurrence(LatestPauses(calm));
}

// Errors are often quicker than any work, so an outage would be the calmest time of all. Returns
// the calm level of the rest, if there was one. A `partial` outage counts only if it was quicker,
// as when the slowest endpoint fails.
std::optional<double> History::SetOutagesApart(bool partial) {
  if (!gauge_.is_latency()) return std::nullopt;
  const auto share = [](const Outcomes& of) {
    return of.failed == 0 ? 0 : 1.0 * of.failed / of.histogram.Count();
  };
  double least = 0.5;
  if (partial) {
    std::vector<double> shares;
    for (const TimeBlock& block : blocks_) shares.push_back(share(block.outcomes));
    least = Quantile(shares, 0.1) + Policy::kPartialOutage;
  }
  const auto fails = [&](const TimeBlock& block) { return share(block.outcomes) >= least; };
  if (std::ranges::none_of(blocks_, fails)) return std::nullopt;
  std::vector<std::pair<Stretch, Outcomes>> failing;
  std::vector<double> sound_levels;
  Outcomes sound;
  for (size_t begin = 0, end = 0; begin < blocks_.size(); begin = end) {
    const bool failed = fails(blocks_[begin]);
    while (end < blocks_.size() && fails(blocks_[end]) == failed) ++end;
    const Outcomes run = SumOf(blocks_.subspan(begin, end - begin));
    if (run.histogram.Count() < Policy::kLeastRequests) continue;
    if (failed) {
      failing.emplace_back(Stretch{begin, end}, run);
    } else {
      sound += run;
      sound_levels.insert(sound_levels.end(), levels_.begin() + begin, levels_.begin() + end);
    }
  }
  if (sound_levels.empty()) return std::nullopt;
  const double calm = CalmLevel(sound_levels);
  std::erase_if(failing, [&](const auto& run) {
    const auto& [stretch, outcomes] = run;
    if (!partial) return share(outcomes) < share(sound) + Policy::kOutage;
    const double level =
        Quantile({levels_.begin() + stretch.begin, levels_.begin() + stretch.end}, 0.5);
    return outcomes.failed < Policy::kLeastRequests || level > calm - Policy::kLeastHeight;
  });
  for (const auto& [stretch, outcomes] : failing) {
    for (size_t at = stretch.begin; at < stretch.end; ++at) {
      if (levels_[at] < calm + Policy::kLadder[0]) marks_[at] = Mark::kApart;
    }
  }
  return failing.empty() ? std::nullopt : std::optional(calm);
}

// Usual slow requests may come close together just before a rise. They are no part of it if they
// are none by themselves, and the time that is lost then multiplies in one step, unlike a ramp's.
size_t History::AfterItsFoot(const Stretch& stretch) const {
  if (!gauge_.is_latency()) return stretch.begin;
  const double usual = MeanOf(SumOf(CalmUntil(stretch.begin, 0)).histogram);
  std::vector<double> sums = {0};
  for (size_t at = stretch.begin; at < stretch.end; ++at)
    sums.push_back(sums.back() + std::max(MeanOf(blocks_[at].outcomes.histogram) - usual, 0.0));
  const auto lost = [&](size_t from, size_t to) { return (sums[to] - sums[from]) / (to - from); };
  const size_t all = sums.size() - 1;
  size_t foot = 0;
  double best = Policy::kFootStep;
  for (size_t at = Policy::kLeastFoot; at + Policy::kLullBlocks <= all; ++at) {
    const double step =
        std::min({lost(at, at + 1), lost(at, std::min(at + at / 2, all)), lost(at, all) / 2}) /
        std::max(lost(0, at), lost(at / 2, at));
    if (step > best) std::tie(best, foot) = std::pair(step, at);
  }
  const Stretch first = {stretch.begin, stretch.begin + foot};
  return foot == 0 || Test(first, Policy::kCertain).is_rise() ? first.begin : first.end;
}

// Requests count where they end. While a rise's first ones were under way, the blocks had only
// those that it spared, and so are no baseline. Returns when the rise began.
Window History::SetOnsetApart(const Stretch& stretch, double calm) {
  const TimeBlocks range = blocks_.subspan(stretch.begin, stretch.end - stretch.begin);
  const Window first = range.front().windows.begin;
  const Nanos excess = std::min<Nanos>(range.front().outcomes.slowest,
                                       std::exp(gauge_.Level(SumOf(range))) - std::exp(calm));
  if (!gauge_.is_latency() || excess < kSecond) return first;
  Window began = std::min(first, range.front().windows.end - WindowOf(excess));
  if (!rises_.empty()) began = std::max(began, rises_.back().windows.end);
  const std::vector<Mark> marks = marks_;
  const size_t from = BlocksIn(blocks_, {INT64_MIN, began}).size();
  std::replace(marks_.begin() + from, marks_.begin() + stretch.begin, Mark::kCalm, Mark::kBrief);
  // If it began before these blocks, longer ones have its calm.
  if (from > 0 && !Test(stretch).is_rise()) marks_ = marks;
  return began;
}

// Requests that take seconds, such as long polls, may have come from the very start. The blocks
// before the first of them could end only look calm.
size_t History::TooEarlyForSlowRequests() const {
  const auto slow = std::ranges::find_if(
      blocks_, [](const TimeBlock& block) { return block.outcomes.slowest >= kSecond; });
  if (slow == blocks_.end() || !gauge_.is_latency()) return 0;
  const Window came = slow->windows.begin - WindowOf(slow->outcomes.slowest);
  const size_t index = slow - blocks_.begin();
  const bool matters = levels_[index] > CalmLevel(levels_) + Policy::kPauseHeight;
  return matters && std::abs(came - blocks_.front().windows.begin) <= kSecondWindows ? index : 0;
}

WindowRange History::WindowsOf(const Stretch& stretch) const {
  return {blocks_[stretch.begin].windows.begin, blocks_[stretch.end - 1].windows.end};
}

// The last tall burst, and those of like height that lead up to it. Each has its height as score.
std::vector<History::Stretch> History::LatestPauses(double calm) const {
  std::vector<Stretch> pauses;
  for (size_t at = 0; at < levels_.size(); ++at) {
    const double height = levels_[at] - calm;
    if (height < Policy::kPauseHeight) continue;
    if (pauses.empty() || at > pauses.back().end + Policy::kLullBlocks) pauses.push_back({at});
    pauses.back().end = at + 1;
    pauses.back().score = std::max(pauses.back().score, height);
  }
  if (pauses.empty()) return pauses;
  const double latest = pauses.back().score;
  std::erase_if(pauses, [&](const Stretch& one) { return std::abs(one.score - latest) > 1; });
  auto first = pauses.end() - 1;
  while (first != pauses.begin() &&
         WindowsOf(*first).begin - WindowsOf(first[-1]).end <= Policy::kLongestPeriod) {
    --first;
  }
  return {first, pauses.end()};
}

// Each pause makes the next look usual. So all are tested together, against what came before the
// first, if that was calm for long enough to show that they are new.
void History::FindRecurrence(std::span<const Stretch> pauses) {
  if (pauses.size() < 2) return;
  const WindowRange all = WindowsOf({pauses.front().begin, pauses.back().end});
  Rise rise{WindowsOf(pauses.back()), {}, all.begin};
  for (size_t i = 0; i + 1 < pauses.size(); ++i) rise.earlier.push_back(WindowsOf(pauses[i]));
  const auto is_in_it = [&](const Rise& each) {
    return each.windows.begin < all.end && all.begin < each.windows.end;
  };
  const auto outlasts = [&](const Rise& each) {
    return is_in_it(each) && each.windows.end - each.windows.begin >= rise.period();
  };
  if (const auto lasting = std::ranges::find_if(rises_, outlasts); lasting != rises_.end()) {
    const auto is_later = [&](const Stretch& one) {
      return WindowsOf(one).begin >= lasting->windows.end;
    };
    return FindRecurrence({std::ranges::find_if(pauses, is_later), pauses.end()});
  }
  bool regular = pauses.size() > 2;
  for (size_t i = 1; i < pauses.size(); ++i) {
    const Window gap = WindowsOf(pauses[i]).begin - WindowsOf(pauses[i - 1]).begin;
    regular &= std::abs(gap - rise.period()) <= 1 + rise.period() / 4;
  }
  const std::vector<Mark> marks = marks_;
  const double surprise = SurpriseOf({pauses.front().begin, pauses.back().end});
  for (const Stretch& pause : pauses) {
    std::replace(marks_.begin() + pause.begin, marks_.begin() + pause.end, Mark::kCalm,
                 Mark::kBrief);
  }
  const bool is_new = all.begin - blocks_.front().windows.begin >= 2 * rise.period();
  // Any two or three may have been picked out by chance, but a longer run is the only one there is.
  const double for_looks =
      pauses.size() > Policy::kFewPauses ? std::log(Policy::kMostLooks / Policy::kLeastLooks) : 0;
  // By chance, too few requests may have met the last one.
  for (const Stretch& pause : pauses.last(std::min(pauses.size(), Policy::kFewPauses))) {
    const RiseTest test = Test(pause, surprise + for_looks);
    if (test.is_rise() || !rise.test.is_rise()) rise.test = test;
  }
  if (is_new && rise.test.is_rise()) {
    std::erase_if(rises_, is_in_it);
    rises_.insert(std::ranges::lower_bound(rises_, all.begin, {}, &Rise::began), rise);
    return;
  }
  rise.test = Test(pauses.back(), Policy::kCertain);
  if (regular && rise.test.is_rise()) usual_pause_ = {rise, *CalmBefore(rise.windows)};
  marks_ = marks;
}

// Best first, by how much better two mean heights fit than one.
std::vector<History::Stretch> History::Candidates(double calm) const {
  std::vector<double> sums = {0};
  for (size_t at = 0; at < levels_.size(); ++at) {
    const double over = marks_[at] == Mark::kCalm ? std::max(levels_[at] - calm, 0.0) : 0;
    sums.push_back(sums.back() + over + 0.1);
  }
  const auto misfit = [](double sum, double count) {
    return count == 0 ? 0 : count * std::log(sum / count);
  };
  const auto score = [&](size_t begin, size_t end, size_t all) {
    const double inside = sums[end] - sums[begin], length = end - begin;
    if (inside * all <= sums[all] * length) return 0.0;
    return misfit(sums[all], all) - misfit(inside, length) -
           misfit(sums[all] - inside, all - length);
  };
  const WindowRange block = blocks_[blocks_.size() / 2].windows;
  const size_t lull =
      std::max<size_t>(Policy::kLongestLull / (block.end - block.begin), Policy::kLullBlocks);
  std::vector<Stretch> found;
  for (const double height : Policy::kLadder) {
    for (size_t begin = Policy::kLeastCalm; begin < levels_.size();) {
      size_t end = begin;
      double best = 0;
      double sum = 0;
      for (size_t at = begin; at < levels_.size() && at <= end + lull; ++at) {
        sum += levels_[at] - calm - height;
        if (sum <= 0 || marks_[at] != Mark::kCalm) break;
        if (sum > best) std::tie(best, end) = std::pair(sum, at + 1);
      }
      // Greater rises after it lower its rank. They must not hide it, or it would make them seem
      // usual.
      if (end > begin)
        found.push_back(
            {begin, end, std::max(score(begin, end, levels_.size()), score(begin, end, end) / 2)});
      begin = std::max(end, begin + 1);
    }
  }
  const auto key = [](const Stretch& one) { return std::tuple(-one.score, one.begin, one.end); };
  std::ranges::sort(found, {}, key);
  found.erase(std::ranges::unique(found, {}, key).begin(), found.end());
  std::erase_if(found, [](const Stretch& one) { return one.score < Policy::kLeastScore; });
  found.resize(std::min(found.size(), Policy::kCandidatesTested));
  return found;
}

// The latest run of calm blocks that is long enough, or else the longest.
TimeBlocks History::CalmUntil(size_t end, Window length) const {
  TimeBlocks longest;
  for (size_t at = end; at > 0 && longest.size() < Policy::kEnoughCalm;) {
    if (marks_[at - 1] != Mark::kCalm) {
      --at;
      continue;
    }
    const size_t last = at;
    const Window earliest =
        blocks_[last - 1].windows.end - std::max(length, Policy::kBaselineWindows);
    // Sparse traffic needs longer.
    while (at > 0 && marks_[at - 1] == Mark::kCalm &&
           (blocks_[at - 1].windows.begin >= earliest || last - at < Policy::kEnoughCalm)) {
      --at;
    }
    if (last - at > longest.size()) longest = blocks_.subspan(at, last - at);
  }
  return longest;
}

double History::SurpriseOf(const Stretch& stretch) const {
  std::vector<double> usual;
  for (size_t at = stretch.begin; at > 0 && usual.size() < Policy::kMostUsual; --at) {
    if (marks_[at - 1] != Mark::kApart)
      usual.insert(usual.end(), 1 + blocks_[at - 1].stalled, levels_[at - 1]);
  }
  const std::vector<double> own =
      gauge_.Trials(blocks_.subspan(stretch.begin, stretch.end - stretch.begin));
  return usual.empty() ? 0 : SurpriseOfBursts(own, usual).value_or(Surprise(own, usual));
}

RiseTest History::Test(const Stretch& stretch, double surprise) const {
  const TimeBlocks range = blocks_.subspan(stretch.begin, stretch.end - stretch.begin);
  const TimeBlocks calm = CalmUntil(stretch.begin, 0);
  if (surprise < 1 || calm.size() < Policy::kLeastCalm) return {};
  const Outcomes now = SumOf(range);
  Outcomes before = SumOf(calm);
  // A slow request that is no part of the calm still shows that such requests are not new.
  for (const TimeBlock& block : blocks_.first(stretch.begin))
    before.slowest = std::max(before.slowest, block.outcomes.slowest);
  // The real traffic has begun, and what came before was only probes.
  if (ArrivalsPerWindow(range) > Policy::kTrafficBegins * ArrivalsPerWindow(calm) &&
      HasNewEndpoints(range, calm)) {
    return {};
  }
  return TestRise(gauge_, now, before, surprise,
                  searches_ * std::min(blocks_.size(), Policy::kMostLooks));
}

std::optional<WindowRange> History::CalmBefore(WindowRange range) const {
  const TimeBlocks calm =
      CalmUntil(BlocksIn(blocks_, {INT64_MIN, range.begin}).size(), range.end - range.begin);
  return calm.empty() ? std::nullopt : std::optional(stitch::WindowsOf(calm));
}

}  // namespace stitch
