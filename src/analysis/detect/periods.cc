// A scan. For each of a ladder of heights, the stretches whose blocks are over it on average are
// candidates. On average, so that a lock that is held for long every few seconds is one incident.
// The clearest go through the test for noise, against what came before them.
#include "analysis/detect/periods.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <deque>
#include <ranges>

#include "analysis/explain/contrast.h"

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

// Requests of all ages end at once, unlike long polls. That is brief only in its last block.
bool EndsAHang(const Outcomes& of) {
  const auto from = [&](Nanos age) { return of.histogram.CountFrom(Histogram::BucketOf(age)); };
  return of.slowest >= Policy::kPlainHang &&
         from(of.slowest / 4) >= from(of.slowest * 3 / 4) + Policy::kSeveralHung;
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
// low ones are usual if there were others, or if the calm is too short to show that there are none.
// Tall ones are new if they would have shown before, and one spike is no precedent.
std::optional<double> SurpriseOfBursts(const std::vector<double>& own, std::vector<double> usual,
                                       const Gauge& gauge) {
  const double calm = Quantile(usual, 0.5);
  const double peak = std::ranges::max(own);
  const bool others = BurstsOf(usual, calm + Policy::kBurstHeight).size() > 1;
  std::ranges::sort(usual, std::greater());
  const auto is_great = [&](double level) {
    return std::exp(level) - std::exp(calm) >= Policy::kGreatRise;
  };
  const std::vector<Window> low = BurstsOf(own, calm + Policy::kBurstHeight);
  const bool few = !low.empty() && low.size() <= 2 * Policy::kFewPauses &&
                   std::ranges::max(low) < Policy::kLull &&
                   (std::ssize(own) <= Policy::kLongestLull ||
                    Quantile(own, 0.25) < calm + Policy::kLeastHeight);
  if (few && (usual.size() >= Policy::kJudgingCalm
                  ? others && peak < std::min(calm + Policy::kPauseHeight, usual[0] + 1)
                  : gauge.is_latency() && peak < calm + Policy::kMinorHeight && !is_great(peak)))
    return 0;
  for (const size_t odd : {0, 1}) {
    const double tall = std::max(calm + Policy::kPauseHeight,
                                 usual[std::min(odd, usual.size() - 1)] + Policy::kTwofold);
    const size_t pauses = BurstsOf(own, tall).size();
    if (pauses >= Policy::kFewPauses && usual.size() * pauses >= Policy::kFewPauses * own.size() &&
        (odd == 0 || is_great(peak)))
      return Policy::kCertain;
  }
  return std::nullopt;
}

}  // namespace

// The log of how much likelier a block's counts are in a rise than in its calm.
class History::Odds {
 public:
  Odds(const Gauge& gauge, const Outcomes& rise, TimeBlocks calm, double level)
      : gauge_(gauge),
        level_(level),
        usual_(gauge.ShareOver(SumOf(calm), level)),
        long_calm_(calm.size() >= Policy::kEnoughCalm) {
    const auto chance = [](Gauge::Share of) { return (of.hits + 0.5) / (of.trials + 1); };
    const double now = chance(gauge.ShareOver(rise, level));
    hit_ = std::log(now / chance(usual_));
    miss_ = std::log((1 - now) / (1 - chance(usual_)));
  }

  // A rise may fill only a part of the block, or may have eased.
  double Of(const TimeBlock& block) const {
    const auto [hits, trials] = gauge_.ShareOver(block.outcomes, level_);
    return std::max(hit_ * hits + miss_ * (trials - hits),
                    Contrast(hits, trials, usual_.hits, usual_.trials) - Policy::kCountBar);
  }
  // Slow requests come in bursts, unless the calm shows that none come at all.
  bool are_exact() const { return !gauge_.is_latency() || (usual_.hits == 0 && long_calm_); }

 private:
  Gauge gauge_;
  double level_;
  Gauge::Share usual_;
  bool long_calm_;
  double hit_ = 0;
  double miss_ = 0;
};

History::History(TimeBlocks blocks, const Gauge& gauge, double searches)
    : blocks_(blocks),
      gauge_(gauge),
      searches_(searches),
      levels_(gauge.Levels(blocks)),
      marks_(blocks.size()) {
  if (blocks.empty()) return;
  SetApartWhatIsNoCalm();
  std::vector<Stretch> found;
  // An earlier rise may hide a later one until it has been found itself.
  for (size_t before = 1; before != found.size();) {
    before = found.size();
    for (const Stretch& each : Candidates()) {
      if (*std::max_element(marks_.begin() + each.begin, marks_.begin() + each.end) !=
              Mark::kCalm ||
          !Test(each).test.is_rise()) {
        continue;
      }
      const Stretch rise = found.emplace_back(ExtentOf(each));
      const double size = (rise.end - rise.begin) * (gauge.Level(BlocksOf(rise)) - calm_);
      std::fill(marks_.begin() + rise.begin, marks_.begin() + rise.end,
                size < Policy::kBriefRise && !EndsAHang(SumOf(BlocksOf(rise))) ? Mark::kBrief
                                                                               : Mark::kApart);
    }
  }
  std::ranges::sort(found, {}, &Stretch::begin);
  for (const Stretch& stretch : found) {
    const Window began = SetOnsetApart(stretch);
    Incident rise = Test(stretch, std::max(stretch.score, SurpriseOf(stretch)));
    rise.began = began;
    if (began < rise.range.begin) rise.first_end = rise.range.begin;
    if (rise.test.is_rise() && !WasOnlyLuck(rise, stretch)) rises_.push_back(std::move(rise));
  }
  FindRecurrence(LatestPauses());
}

void History::SetApartWhatIsNoCalm() {
  calm_ = CalmLevel(levels_);
  // Requests that take seconds, such as long polls, may have come from the very start. The blocks
  // before the first of them could end only look calm.
  const auto slow = std::ranges::find_if(
      blocks_, [](const TimeBlock& block) { return block.outcomes.slowest >= kSecond; });
  size_t start = 0;
  if (gauge_.is_latency() && slow != blocks_.end() &&
      gauge_.Level(slow->outcomes) > calm_ + Policy::kPauseHeight &&
      std::abs(FirstArrival(*slow) - blocks_[0].windows.begin) <= kSecondWindows) {
    start = slow - blocks_.begin();
    calm_ = CalmLevel({levels_.begin() + start, levels_.end()});
  }
  if (gauge_.is_latency()) SetOutagesApart();
  // A slow start has nothing before it to be tested against, and is no baseline either.
  for (size_t at = 0, end = 0; at < levels_.size() && at <= std::max(end, Policy::kLeastCalm);
       ++at) {
    if (levels_[at] > calm_ + 1) start = std::max(start, end = at + 1);
  }
  // Nor is a warm-up, which is less slow but lasts, and ends in a calm that lasts too.
  const double warm = calm_ + Policy::kLadder[1];
  const auto calm = std::ranges::search_n(levels_, Policy::kLullBlocks, warm, std::less());
  if (!calm.empty() && std::ranges::min(levels_ | std::views::take(Policy::kLeastWarmUp)) > warm)
    start = std::max<size_t>(start, calm.begin() - levels_.begin());
  std::fill_n(marks_.begin(), start, Mark::kApart);
}

// Errors are often quicker than any work, so an outage would be the calmest time of all, even one
// of only the slowest endpoint.
void History::SetOutagesApart() {
  std::vector<double> shares;
  for (const TimeBlock& block : blocks_)
    shares.push_back(1.0 * (block.outcomes.failed + block.outcomes.refused) /
                     block.outcomes.histogram.Count());
  const double outage = std::min(Quantile(shares, 0.1) + Policy::kPartialOutage, 0.5);
  std::vector<double> sound;
  std::vector<double> failing;
  for (size_t at = 0; at < shares.size(); ++at)
    (shares[at] < outage ? sound : failing).push_back(levels_[at]);
  if (std::min(sound.size(), failing.size()) < Policy::kLullBlocks ||
      Quantile(failing, 0.3) > CalmLevel(sound) - Policy::kLeastHeight) {
    return;
  }
  calm_ = CalmLevel(sound);
  for (size_t at = 0; at < shares.size(); ++at) {
    if (shares[at] >= outage && levels_[at] < calm_ + Policy::kLadder[0]) marks_[at] = Mark::kApart;
  }
}

// A rise goes on, both ways, for as long as the counts fit it better than the calm. A short lull
// speaks against that only a little, since many come and go.
History::Stretch History::Grown(Stretch rise, const Odds& odds) const {
  for (const int step : {1, -1}) {
    size_t last = step > 0 ? rise.end - 1 : rise.begin;
    double sum = 0;
    for (size_t at = last + step;
         at < blocks_.size() && at >= Policy::kLeastCalm && marks_[at] == Mark::kCalm; at += step) {
      const auto is_within = [&](Window lull) {
        return Meet(blocks_[at].windows, Around(blocks_[last].windows, lull + 1));
      };
      const bool near =
          is_within(Policy::kLongestLull) || (at - last) * step <= Policy::kLullBlocks;
      if (!near && (sum < -Policy::kBar || !is_within(2 * Policy::kLongestLull))) break;
      sum = (near && odds.are_exact() ? std::max(sum, -Policy::kBar * (gauge_.is_latency() ? 1 : 2))
                                      : sum) +
            odds.Of(blocks_[at]);
      if (sum > (odds.are_exact() ? 0 : Policy::kCountBar)) std::tie(last, sum) = std::pair(at, 0);
    }
    (step > 0 ? rise.end : rise.begin) = last + (step > 0 ? 1 : 0);
  }
  return rise;
}

// A short calm may have lacked the usual failures. So the ends of a rise may be more of the calm.
History::Stretch History::Likeliest(const Stretch& rise, Gauge::Share usual) const {
  std::vector<Gauge::Share> sums(1);
  for (const TimeBlock& block : BlocksOf(rise))
    sums.emplace_back(sums.back()) += gauge_.ShareIn(block.outcomes);
  const auto fit = [&](size_t begin, size_t end) {
    Gauge::Share inside = sums[end], outside = sums.back();
    inside -= sums[begin];
    outside += usual;
    outside -= inside;
    return Contrast(inside.hits, inside.trials, outside.hits, outside.trials);
  };
  const size_t all = sums.size() - 1;
  const size_t begin = std::ranges::max(std::views::iota(size_t{0}, all), {},
                                        [&](size_t at) { return fit(at, all); });
  const size_t end = std::ranges::max(std::views::iota(begin + 1, all + 1), {},
                                      [&](size_t at) { return fit(begin, at); });
  // It is no mere step within the rise if the calm might have had as many as the part before it.
  const auto [hits, trials] = sums[begin];
  return fit(begin, end) > fit(0, all) + Policy::kCountBar &&
                 Contrast(hits, trials, usual.hits, usual.trials) < Policy::kBar &&
                 begin > Policy::kLullBlocks
             ? Stretch{rise.begin + begin, rise.begin + end}
             : rise;
}

// A candidate takes in the luck beside a rise, or bridges two, and in sparse traffic it has only
// the densest part. So the rise is grown anew from its clearest block. The score is the candidate's
// surprise.
History::Stretch History::ExtentOf(const Stretch& candidate) const {
  // Its first requests may be in the calm just before it.
  const Window lead_up = blocks_[candidate.begin].windows.begin - Policy::kLongestLull;
  TimeBlocks calm = CalmUntil(candidate.begin);
  if (const TimeBlocks earlier = BlocksIn(calm, {0, lead_up});
      earlier.size() >= Policy::kEnoughCalm)
    calm = earlier;
  const Outcomes usual = SumOf(calm);
  const Outcomes now = SumOf(BlocksOf(candidate));
  const double halfway = (gauge_.Level(usual) + gauge_.Level(now)) / 2;
  const Odds odds(gauge_, now, calm, halfway);
  const size_t peak = std::ranges::max(std::views::iota(candidate.begin, candidate.end), {},
                                       [&](size_t at) { return odds.Of(blocks_[at]); });
  Stretch rise = Grown({peak, peak + 1}, odds);
  if (gauge_.is_latency()) {
    // A ramp's foot is lower, but is a rise by itself, or has requests of no usual sort. Beyond the
    // candidate, only the tall count.
    rise = {std::max(rise.begin, candidate.begin), std::min(rise.end, candidate.end)};
    const auto stays = [&](const Stretch& end) {
      return end.begin >= end.end || Length(WindowsOf(BlocksOf(end))) <= Policy::kBrief ||
             TestCounts(gauge_, SumOf(BlocksOf(end)), usual).is_rise() ||
             gauge_.Level(BlocksOf(end)) >=
                 std::max(halfway, gauge_.Level(usual) + Policy::kTimeOutHeight);
    };
    if (stays({candidate.begin, rise.begin})) rise.begin = candidate.begin;
    if (stays({rise.end, candidate.end})) rise.end = candidate.end;

    const size_t begin = rise.begin;
    const Odds tall(gauge_, SumOf(BlocksOf(rise)), calm, std::max(halfway, gauge_.Level(now) - 1));
    rise = Grown(rise, tall);
    if (!tall.are_exact()) rise.begin = begin;
  } else {
    rise = Likeliest(Grown({peak, peak + 1}, {gauge_, SumOf(BlocksOf(rise)), calm, halfway}),
                     gauge_.ShareIn(usual));
  }
  rise.score = SurpriseOf(candidate);
  return Test(rise, rise.score).test.is_rise() ? rise : Stretch{candidate.begin, candidate.end};
}

// A short baseline may lack a rare sort of request, or be a little quick. The calm after the rise
// then shows that.
bool History::WasOnlyLuck(const Incident& rise, const Stretch& stretch) const {
  const bool slight = rise.test.height < Policy::kTwofold;
  if (!IsTooShortFor(gauge_, rise.usual) ||
      (!slight && gauge_.Harmed(rise.now, rise.usual) >= Policy::kLeastRequests))
    return false;
  Outcomes usual = rise.usual;
  const size_t end = std::min<size_t>(blocks_.size(), stretch.end + Policy::kBaselineWindows);
  for (size_t at = stretch.end; at < end && marks_[at] == Mark::kCalm; ++at)
    usual += blocks_[at].outcomes;
  const bool is_new =
      2 * usual.slowest >= rise.now.slowest && 2 * rise.usual.slowest < rise.now.slowest;
  const bool outweighs = usual.histogram.Count() >= 2 * rise.usual.histogram.Count();
  return (is_new || (slight && outweighs)) && !TestCounts(gauge_, rise.now, usual).is_rise();
}

// Requests count where they end. While a rise's first ones were under way, the blocks had only
// those that it spared, and so are no baseline. Returns when the rise began.
Window History::SetOnsetApart(const Stretch& stretch) {
  const TimeBlock& first = blocks_[stretch.begin];
  const auto rise = static_cast<Nanos>(std::exp(gauge_.Level(BlocksOf(stretch))) - std::exp(calm_));
  Window began = first.windows.begin;
  for (const TimeBlock& block : BlocksOf(stretch)) {
    if (const Nanos excess =
            std::min(block.outcomes.slowest,
                     gauge_.is_latency() && EndsAHang(block.outcomes) ? INT64_MAX : rise);
        excess >= kSecond)
      began = std::min(began, block.windows.end - WindowOf(excess));
  }
  if (!rises_.empty() && !(gauge_.is_latency() && EndsAHang(first.outcomes)))
    began = std::max(began, rises_.back().range.end);
  const size_t from = BlocksIn(blocks_, {INT64_MIN, began}).size();
  std::replace(marks_.begin() + from, marks_.begin() + stretch.begin, Mark::kCalm, Mark::kBrief);
  return began;
}

// The last tall burst, and those of like height that lead up to it. Each has its level as score.
std::vector<History::Stretch> History::LatestPauses() const {
  std::vector<Stretch> pauses;
  for (size_t at = 0; at < levels_.size(); ++at) {
    // In sparse traffic, one usual failure is a great share of its block.
    if (levels_[at] < calm_ + Policy::kPauseHeight ||
        (!gauge_.is_latency() && gauge_.ShareIn(blocks_[at].outcomes).hits < 2))
      continue;
    const auto lull = [](const Stretch& after) {
      return std::clamp<size_t>(after.end - after.begin, Policy::kLullBlocks, Policy::kLull);
    };
    if (pauses.empty() || at > pauses.back().end + lull(pauses.back()))
      pauses.push_back({at, at, levels_[at]});
    pauses.back().end = at + 1;
    pauses.back().score = std::max(pauses.back().score, levels_[at]);
  }
  if (pauses.empty()) return pauses;
  const double latest = pauses.back().score;
  std::erase_if(pauses, [&](const Stretch& one) { return std::abs(one.score - latest) > 1; });
  auto first = pauses.end() - 1;
  while (first != pauses.begin() &&
         blocks_[first->begin].windows.begin - blocks_[first[-1].end - 1].windows.end <=
             Policy::kLongestPeriod) {
    --first;
  }
  return {first, pauses.end()};
}

// Each pause makes the next look usual. So all are tested together, against what came before the
// first, if that was calm for long enough to show that they are new.
void History::FindRecurrence(std::span<const Stretch> pauses) {
  if (pauses.size() < 2) return;
  const Stretch whole = {pauses.front().begin, pauses.back().end};
  const WindowRange all = WindowsOf(BlocksOf(whole));
  const std::vector<Mark> marks = marks_;
  for (const Stretch& one : pauses)
    std::replace(marks_.begin() + one.begin, marks_.begin() + one.end, Mark::kCalm, Mark::kBrief);
  Incident rise = Test(pauses.back(), Policy::kCertain);
  for (const Stretch& pause : pauses.first(pauses.size() - 1))
    rise.earlier.push_back(WindowsOf(BlocksOf(pause)));
  const auto outlasts = [&](const Incident& each) {
    // Two long rises are no pauses, nor are two of which only one is long.
    const bool unlike = Policy::kOften * Length(rise.earlier[0]) < Length(each.range);
    return Meet(each.range, all) && (Length(each.range) >= rise.period() ||
                                     ((gauge_.is_latency() || unlike) && pauses.size() == 2 &&
                                      Length(each.lasted()) >= Policy::kLull));
  };
  const auto is_off = [&](WindowRange one, WindowRange next) {
    return std::abs(next.begin - one.begin - rise.period()) > 1 + rise.period() / 4;
  };
  // In sparse traffic, gaps cut one long rise into uneven pieces.
  const bool regular = std::ranges::adjacent_find(rise.earlier, is_off) == rise.earlier.end();
  // So does a percentile, if about as many are slow as lie beyond it.
  const auto harmed = [&](const Outcomes& of) {
    return gauge_.ShareOver(of, pauses.back().score - 1);
  };
  Gauge::Share between = harmed(SumOf(BlocksOf(whole)));
  const uint64_t in_all = between.hits;
  for (const Stretch& one : pauses) between -= harmed(SumOf(BlocksOf(one)));
  const Gauge::Share usual = harmed(rise.usual);
  const bool flickers =
      Policy::kOften * between.hits >= in_all &&
      Contrast(between.hits, between.trials, usual.hits, usual.trials) > Policy::kBar;
  // Requests that are turned down meanwhile do not get as far as its cause.
  const Outcomes lull = SumOf(BlocksOf({pauses[0].end, pauses[1].begin}));
  const bool masked = gauge_.is_latency() &&
                      lull.failed + lull.refused > Policy::kPlainShare * lull.histogram.Count();
  if (rise.test.is_rise() && Length(rise.range) < rise.period() && !flickers && !masked &&
      (regular || Length(rise.range) < Policy::kLull) && std::ranges::none_of(rises_, outlasts)) {
    if (const RiseTest test = Test(pauses.back(), SurpriseOf(whole)).test;
        test.is_rise() && all.begin - blocks_[0].windows.begin >= 2 * rise.period()) {
      std::tie(rise.test, rise.began) = std::pair(test, all.begin);
      std::erase_if(rises_, [&](const Incident& each) { return Meet(each.range, all); });
      rises_.insert(std::ranges::lower_bound(rises_, rise.began, {}, &Incident::began), rise);
      return;
    }
    if (pauses.size() > 2 && regular) usual_pause_ = rise;
  }
  marks_ = marks;
}

// Best first, by how much better two mean heights fit than one.
std::vector<History::Stretch> History::Candidates() const {
  std::vector<double> sums = {0};
  for (size_t at = 0; at < levels_.size(); ++at) {
    const double over = marks_[at] == Mark::kCalm ? std::max(levels_[at] - calm_, 0.0) : 0;
    sums.push_back(sums.back() + over + 0.1);
  }
  const auto misfit = [](double sum, double count) {
    return count == 0 ? 0 : count * std::log(sum / count);
  };
  const size_t all = levels_.size();
  const auto score = [&](size_t begin, size_t end) {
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
        sum += levels_[at] - calm_ - height;
        if (sum <= 0 || marks_[at] != Mark::kCalm) break;
        if (sum > best) std::tie(best, end) = std::pair(sum, at + 1);
      }
      if (end > begin) found.push_back({begin, end, score(begin, end)});
      begin = std::max(end, begin + 1);
    }
  }
  const auto key = [](const Stretch& one) { return std::tuple(-one.score, one.begin, one.end); };
  std::ranges::sort(found, {}, key);
  found.erase(std::ranges::unique(found, {}, key).begin(), found.end());
  std::erase_if(found, [](const Stretch& one) { return one.score < Policy::kLeastScore; });
  found.resize(std::min(found.size(), Policy::kCandidatesTested));
  // Tall pulses that lead up to the tallest are one too, however low the blocks between them.
  const size_t peak = std::ranges::max_element(levels_) - levels_.begin();
  const double tall = std::max(levels_[peak] - Policy::kTwofold, calm_ + Policy::kPauseHeight);
  std::deque<size_t> pulses = {peak};
  for (size_t at = peak + 1; at < all && at <= pulses.back() + 1 + lull; ++at) {
    if (levels_[at] >= tall) pulses.push_back(at);
  }
  for (size_t past = peak; past > Policy::kLeastCalm && past + lull > pulses[0]; --past) {
    if (levels_[past - 1] >= tall) pulses.push_front(past - 1);
  }
  // The first may be a spike of the calm.
  for (size_t first = 0; gauge_.is_latency() && first < 2 && first + 1 < pulses.size(); ++first)
    found.push_back({pulses[first], pulses.back() + 1});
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
  Nanos slowest = 0;
  for (size_t at = stretch.begin; at > 0 && usual.size() < Policy::kMostUsual; --at) {
    if (marks_[at - 1] == Mark::kApart) continue;
    usual.insert(usual.end(), 1 + blocks_[at - 1].stalled, levels_[at - 1]);
    slowest = std::max(slowest, blocks_[at - 1].outcomes.slowest);
  }
  // All of a hang's evidence comes where it ends, and an earlier incident is no precedent for it.
  if (gauge_.is_latency() && std::cmp_less_equal(stretch.end - stretch.begin, Policy::kBrief)) {
    const TimeBlock all = {blocks_[stretch.begin].windows, SumOf(BlocksOf(stretch))};
    if (EndsAHang(all.outcomes) && all.outcomes.slowest >= Policy::kFarLonger * slowest &&
        FirstArrival(all) > blocks_[0].windows.begin + Policy::kLull)
      return Policy::kCertain;
  }
  const std::vector<double> own = gauge_.Trials(BlocksOf(stretch));
  return usual.empty() ? 0 : SurpriseOfBursts(own, usual, gauge_).value_or(Surprise(own, usual));
}

Incident History::Test(const Stretch& stretch, std::optional<double> surprise) const {
  const TimeBlocks range = BlocksOf(stretch);
  const TimeBlocks calm = CalmUntil(stretch.begin);
  Incident rise{Incident::KindOf(gauge_), gauge_, {}, WindowsOf(range)};
  if (!surprise) surprise = SurpriseOf(stretch);
  // The real traffic may have begun, and what came before was only probes.
  if (surprise < 1 || calm.size() < Policy::kLeastCalm ||
      (ArrivalsPerWindow(range) > Policy::kTrafficBegins * ArrivalsPerWindow(calm) &&
       HasNewEndpoints(range, calm))) {
    return rise;
  }
  rise.baseline = WindowsOf(calm);
  rise.now = SumOf(range);
  rise.usual = SumOf(calm);
  // A slow request that is no part of the calm still shows that such requests are not new.
  for (const TimeBlock& block : blocks_.first(stretch.begin))
    rise.usual.slowest = std::max(rise.usual.slowest, block.outcomes.slowest);
  // As while they hung, a few that stalled all traffic count in each block that they lasted.
  Outcomes evidence = rise.now;
  for (const TimeBlock& block : range) {
    if (gauge_.is_latency() && block.stalled >= Policy::kLull &&
        gauge_.Harmed(evidence, rise.usual) < Policy::kLeastHarmed)
      evidence.histogram.Add(block.outcomes.histogram.Percentile(50), block.stalled);
  }
  rise.test = TestRise(gauge_, evidence, rise.usual, *surprise,
                       searches_ * std::min(blocks_.size(), Policy::kMostLooks));
  return rise;
}

std::optional<WindowRange> History::CalmBefore(WindowRange range) const {
  const TimeBlocks calm =
      CalmUntil(BlocksIn(blocks_, {INT64_MIN, range.begin}).size(), range.end - range.begin);
  return calm.empty() ? std::nullopt : std::optional(WindowsOf(calm));
}

}  // namespace stitch
