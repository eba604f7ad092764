// Slow requests come in bursts, so they are not independent trials. The test is a quasi-binomial
// likelihood ratio on the share of requests over a threshold: it is divided by how much burstier
// than chance the baseline was, and the range's worst second is left out, because even a calm
// system has a worst second. One great burst in the baseline would blind that test, so the same is
// also asked of whole spans of time, in which a burst counts once.
#include "analysis/explain/noise.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

namespace stitch {
namespace {

constexpr double kLeastZ = 3.5;
// With many requests any drift is significant, so a rise must also be large enough to matter.
constexpr double kLeastFactor = 1.2;
constexpr Nanos kLeastRise = 200 * kMicrosecond;
constexpr double kLeastDispersion = 1.5;
constexpr Window kBurstWindows = kSecond / kWindowLength;

// A single stall counts only when it is far outside all that the baseline saw.
constexpr Nanos kStallRise = 30 * kMillisecond;
constexpr Nanos kSearchedStallRise = 100 * kMillisecond;
constexpr double kStallFactor = 4;

struct Count {
  double slow = 0;
  double all = 0;

  Count& operator+=(const Count& other) {
    slow += other.slow;
    all += other.all;
    return *this;
  }
  double rate() const { return all > 0 ? slow / all : 0; }
};

std::vector<Count> CountBlocks(const Series& series, double threshold) {
  const int first_slow = Histogram::BucketOf(static_cast<Nanos>(threshold)) + 1;
  std::vector<Count> counts;
  counts.reserve(series.blocks.size());
  for (const auto& [first, block] : series.blocks) {
    counts.emplace_back(block.CountFrom(first_slow), block.Count());
  }
  return counts;
}

Count Sum(std::span<const Count> counts) {
  Count sum;
  for (const Count& count : counts) sum += count;
  return sum;
}

// The mean deviance. Slow spells outlast a block, so runs of blocks are tried as well.
double Dispersion(const std::vector<Count>& counts) {
  const Count total = Sum(counts);
  double most = kLeastDispersion;
  for (size_t run = 1; counts.size() / run >= 4; run *= 2) {
    const size_t runs = counts.size() / run;
    double deviance = 0;
    for (size_t i = 0; i < runs; ++i) {
      const Count sum = Sum(std::span(counts).subspan(i * run, run));
      deviance +=
          2 * LikelihoodRatio(sum.slow, sum.all, total.slow - sum.slow, total.all - sum.all);
    }
    most = std::max(most, deviance / static_cast<double>(runs));
  }
  return most;
}

// A burst may straddle two long blocks, of which it can fill only a second's worth.
Count WithoutWorstSecond(const Series& series, double threshold) {
  const std::vector<Count> counts = CountBlocks(series, threshold);
  const size_t run = std::max<Window>(kBurstWindows / series.block_windows, 2);
  double worst = 0;
  for (size_t i = 0; i < counts.size(); ++i) {
    const Count burst = Sum(std::span(counts).subspan(i, std::min(run, counts.size() - i)));
    const double one_second = burst.all * kBurstWindows / (1.0 * run * series.block_windows);
    worst = std::max(worst, std::min(burst.slow, one_second));
  }
  return Sum(counts) += {-worst, -worst};
}

double Z(const Count& range, const Count& baseline, double dispersion) {
  if (range.rate() <= baseline.rate()) return 0;
  return std::sqrt(2 * LikelihoodRatio(range.slow, range.all, baseline.slow, baseline.all) /
                   dispersion);
}

// Spans of time, not requests: how many had their own percentile over the threshold.
Count SlowSpans(const Series& series, Window length, double threshold, double percentile) {
  std::map<Window, Histogram> spans;
  for (const auto& [first, block] : series.blocks) spans[first / length] += block;
  Count count;
  for (const auto& [index, span] : spans)
    count += {span.Percentile(percentile) > threshold ? 1.0 : 0, 1};
  return count;
}

// From the first block whose percentile reaches the threshold to the last.
Window SlowLength(const Series& series, double threshold, double percentile) {
  std::vector<Window> slow;
  for (const auto& [first, block] : series.blocks) {
    if (block.Percentile(percentile) >= threshold) slow.push_back(first);
  }
  return slow.empty() ? 0 : slow.back() + series.block_windows - slow.front();
}

// A busy moment of the scheduler is neither. Enough are 3 s at 2.7 times the baseline or 5 ms over
// it, and 2 s at 7.4 times or 10 ms over.
bool IsLongOrSteep(Window length, Nanos now, Nanos before) {
  const double seconds = 1.0 * length / kBurstWindows - 1;
  return seconds * std::log(now / std::max(1.0 * before, 1.0)) >= 2 ||
         seconds * (now - before) >= 10 * kMillisecond;
}

bool IsStall(Nanos latency, const Series& baseline, double percentile, bool searched) {
  Nanos worst = 0;
  for (const auto& [first, block] : baseline.blocks) {
    worst = std::max(worst, block.Percentile(percentile));
  }
  return latency - worst >= (searched ? kSearchedStallRise : kStallRise) &&
         latency >= kStallFactor * worst;
}

}  // namespace

double LikelihoodRatio(double hits, double trials, double other_hits, double other_trials) {
  const auto fit = [](double k, double n) {
    return k <= 0 || k >= n ? 0 : k * std::log(k / n) + (n - k) * std::log1p(-k / n);
  };
  return std::max(0.0, fit(hits, trials) + fit(other_hits, other_trials) -
                           fit(hits + other_hits, trials + other_trials));
}

RiseTest TestRise(const Series& range, const Series& baseline, double percentile, bool searched) {
  if (range.blocks.empty() || baseline.blocks.empty()) return {};

  const Nanos now = range.Total().Percentile(percentile);
  const Nanos before = baseline.Total().Percentile(percentile);
  const double least = std::max<double>(before * kLeastFactor, before + kLeastRise);
  if (now < least) return {};

  // Whoever chooses a range of a second or two asks about that very burst.
  const Window length = SlowLength(range, 0, percentile);
  const double high = std::max(least, std::sqrt(1.0 * before * now));
  const bool whole =
      (!searched && length <= 3 * kBurstWindows) || IsStall(now, baseline, percentile, searched);
  const auto count = [&](double threshold) {
    return whole ? Sum(CountBlocks(range, threshold)) : WithoutWorstSecond(range, threshold);
  };
  RiseTest test;
  // The low threshold sees many requests that are a little slower, the high one few by a lot.
  for (const double threshold : {least, high}) {
    const std::vector<Count> usual = CountBlocks(baseline, threshold);
    const Window span = std::max({range.block_windows, baseline.block_windows, kLeastBlockWindows});
    test.z = std::max({test.z, Z(count(threshold), Sum(usual), Dispersion(usual)),
                       Z(SlowSpans(range, span, threshold, percentile),
                         SlowSpans(baseline, span, threshold, percentile), kLeastDispersion)});
  }
  // A short slow part of a long range was as good as searched for.
  const Window slow = SlowLength(range, high, percentile);
  const bool lasts = count(least).rate() >= 1 - percentile / 100 &&
                     ((!searched && 2 * slow > length) || IsLongOrSteep(slow, now, before));
  test.beyond_noise = test.z >= kLeastZ && (whole || lasts);
  return test;
}

}  // namespace stitch
