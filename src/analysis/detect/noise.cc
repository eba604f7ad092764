// Slow requests come in bursts, so the trials are blocks of time and not requests. For a level, the
// baseline says how often a block reaches it, and the test is the chance of as many such blocks as
// the range has. That chance is beta-binomial, since the baseline's rate is itself uncertain. The
// most telling level counts, so one very slow block and many slightly slow ones meet one bar.
#include "analysis/detect/noise.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace stitch {
namespace {

double LogBeta(double a, double b) {
  int sign = 0;
  return lgamma_r(a, &sign) + lgamma_r(b, &sign) - lgamma_r(a + b, &sign);
}

// The log of the chance of `hits` or more, which must be more than expected.
double LogTail(double hits, double trials, double a, double b) {
  const double first = LogBeta(hits + a, trials - hits + b) - LogBeta(a, b) -
                       LogBeta(hits + 1, trials - hits + 1) - std::log(trials + 1);
  double sum = 1;
  double term = 1;
  for (; hits < trials && term > 0.001 * sum; ++hits) {
    term *= (trials - hits) * (hits + a) / ((hits + 1) * (trials - hits - 1 + b));
    sum += term;
  }
  return first + std::log(sum);
}

double SurpriseAt(Gauge::Share range, Gauge::Share usual) {
  const double a = usual.hits + 1.0;
  const double b = usual.trials - usual.hits + 1.0;
  return range.value() * (a + b) > a ? -LogTail(range.hits, range.trials, a, b) : 0;
}

// Blocks that are slow together are one trial. This is how many that is, as a slow block sees it.
double BurstLength(const std::vector<double>& levels, double slow) {
  double blocks = Policy::kSpreadBlocks;  // As if a few had come alone.
  double pairs = Policy::kSpreadBlocks;
  double run = 0;
  for (const double level : levels) {
    run = level > slow ? run + 1 : 0;
    blocks += run > 0 ? 1 : 0;
    pairs += std::clamp(2 * run - 1, 0.0, Policy::kLongestBurst);
  }
  return pairs / blocks;
}

// At the number of requests that are halfway to the range's percentile, if each came by itself.
double SurpriseOfSlowOnes(double percentile, const Outcomes& range, const Outcomes& baseline) {
  const Gauge gauge = Gauge::Latency(percentile);
  const double now = gauge.Level(range);
  const double before = gauge.Level(baseline);
  if (now - before < Policy::kLeastHeight) return 0;
  const double halfway = (now + before) / 2;
  return SurpriseAt(gauge.ShareOver(range, halfway), gauge.ShareOver(baseline, halfway));
}

// At the number of slow or failed requests.
double SurpriseOfCount(const Gauge& gauge, const Outcomes& range, const Outcomes& baseline) {
  if (!gauge.is_latency()) return SurpriseAt(gauge.ShareIn(range), gauge.ShareIn(baseline));
  double most = 0;
  // What slows most requests shows better in them than in the few of the tail.
  for (const double percentile : {gauge.percentile, 90.0, 50.0})
    most = std::max(most, SurpriseOfSlowOnes(percentile, range, baseline));
  return most;
}

}  // namespace

bool IsTooShortFor(const Gauge& gauge, const Outcomes& baseline) {
  return gauge.is_latency() && gauge.percentile < 100 &&
         baseline.histogram.Count() * (1 - gauge.percentile / 100) < Policy::kLeastBeyond;
}

double Surprise(std::vector<double> range, const std::vector<double>& in_order,
                double least_height) {
  if (range.empty() || in_order.empty()) return 0;
  std::vector<double> usual = in_order;
  std::ranges::sort(range, std::greater());
  std::ranges::sort(usual, std::greater());
  const size_t upper = usual.size() / 2;
  const double middle = usual[upper];
  // From the upper quartile, or from a high block that is not the one odd burst.
  const size_t high = std::min(upper / 2, Policy::kOddBlocks);
  const double own_spread =
      std::max((usual[upper / 2] - middle) / std::numbers::ln2,
               (usual[high] - middle) / std::log((upper + 1.0) / (high + 0.5)));
  const double spread = (own_spread * upper + Policy::kUsualSpread * Policy::kSpreadBlocks) /
                        (upper + Policy::kSpreadBlocks);
  const auto trials = static_cast<double>(range.size());
  const double steady = usual[0] - middle <= Policy::kSteadyHeight
                            ? std::min(1.0 * usual.size() / Policy::kSteadyBlocks, 1.0)
                            : 0;
  const double scale =
      std::max(spread, std::lerp(Policy::kUsualSpread / 2, Policy::kUsualSpread / 4, steady));
  const double degree = std::lerp(Policy::kTailDegree, Policy::kSteadyTailDegree, steady);
  double most = 0;
  for (size_t hits = 1; hits <= range.size(); hits += 1 + hits / 16) {
    const double height = range[hits - 1] - middle;
    if (height < least_height) break;
    const auto seen = static_cast<double>(
        std::ranges::upper_bound(usual, middle + Policy::kNear * height, std::greater()) -
        usual.begin());
    const double tail = std::pow(1 + height / (scale * degree), -degree) / 2;
    const double a =
        std::max(seen + Policy::kTailBlocks * tail, (usual.size() + Policy::kTailBlocks) * tail);
    const double b = usual.size() + Policy::kTailBlocks - a;
    if (hits * (a + b) <= trials * a) continue;
    const double surprise = -LogTail(hits, trials, a, b);
    if (surprise > most)
      most = std::max(most, surprise / BurstLength(in_order, middle + height / 2));
  }
  return most;
}

RiseTest TestRise(const Gauge& gauge, const Outcomes& range, const Outcomes& baseline,
                  double surprise, double looks) {
  RiseTest test;
  const uint64_t seen = gauge.ShareIn(range).trials;
  const uint64_t known = gauge.ShareIn(baseline).trials;
  if (seen == 0 || known == 0) return test;
  test.height = gauge.Level(range) - gauge.Level(baseline);
  const double harmed = std::max(gauge.Harmed(range, baseline), 0.0);
  const bool high = test.height >= Policy::kLeastHeight;
  if (known < Policy::kLeastRequests ||
      (high ? harmed < Policy::kLeastHarmed : seen < Policy::kLeastRequests)) {
    return test;
  }
  test.z = high ? std::sqrt(2 * surprise) : 0;
  // A small share is small news, however certain.
  const Gauge plain = gauge.is_latency() ? gauge : Gauge::Of(gauge.fate, {}, gauge.drops);
  test.weight = std::cbrt(harmed) * std::max(plain.Level(range) - plain.Level(baseline), 0.0);
  using enum RiseTest::Result;
  const double for_looks = std::log(std::max(looks, Policy::kLeastLooks));
  const double of_count = high ? SurpriseOfCount(gauge, range, baseline) : 0;
  const bool seen_before =
      !gauge.is_latency() || std::log(baseline.slowest + Policy::kLatencySlack) >
                                 gauge.Level(range) - Policy::kLeastHeight;
  // A few calm blocks do not show that a rare slow request is new, least of all if they have one.
  const bool may_be_usual =
      seen_before || (IsTooShortFor(gauge, baseline) && test.height < Policy::kTimeOutHeight &&
                      SurpriseOfSlowOnes(90, range, baseline) < Policy::kCountBar);
  const bool clear = surprise >= Policy::kBar + for_looks &&
                     of_count >= Policy::kCountBar + (may_be_usual ? for_looks : 0);
  // The percentile may only have slipped into a tail that the baseline has too.
  const bool usual = gauge.is_latency() && seen_before && of_count < Policy::kCountBar;
  test.result = clear ? kRise : high && !usual ? kWithinNoise : kNoRise;
  return test;
}

RiseTest TestRise(const Gauge& gauge, TimeBlocks range, TimeBlocks baseline, double looks) {
  return TestRise(gauge, SumOf(range), SumOf(baseline),
                  Surprise(gauge.Trials(range), gauge.Trials(baseline)), looks);
}

double PercentileShown(const Gauge& gauge, const Outcomes& range, const Outcomes& baseline) {
  if (!IsTooShortFor(gauge, baseline)) return gauge.percentile;
  for (const double percentile : {gauge.percentile, 90.0, 50.0}) {
    // Its causes are those of the requests up to halfway beyond it.
    const double told = percentile == gauge.percentile ? (percentile + 100) / 2 : percentile;
    if (percentile <= gauge.percentile &&
        SurpriseOfSlowOnes(told, range, baseline) >= Policy::kCountBar)
      return percentile;
  }
  return gauge.percentile;
}

RiseTest TestChange(const Gauge& gauge, TimeBlocks range, TimeBlocks baseline, double looks) {
  RiseTest test = TestRise(gauge, range, baseline, looks);
  if (test.result != RiseTest::Result::kNoRise) return test;
  const std::array periods = {range, baseline};
  if (TestRise(gauge, periods[1], periods[0], looks).is_rise()) {
    test.result = RiseTest::Result::kFall;
  } else if (test.height >= Policy::kSmallHeight && test.height < Policy::kLeastHeight &&
             Surprise(gauge.Trials(range), gauge.Trials(baseline), Policy::kSmallHeight) >=
                 Policy::kBar + std::log(looks)) {
    test.result = RiseTest::Result::kSmallRise;
  }
  return test;
}

}  // namespace stitch
