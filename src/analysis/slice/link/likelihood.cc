#include "analysis/slice/link/likelihood.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace stitch::slice {
namespace {

using Counts = Tables<uint16_t>;
constexpr Cost kBit = 256;
constexpr Nanos kShortestDelay = 8192;
constexpr size_t kAnswer = kSorts;
constexpr uint32_t kCoursesRemembered = 2048;
constexpr Nanos kStraysRemembered = 20 * kSecond;

// Requests that a sign could be mistaken among.
constexpr uint32_t kRivals = 4;
// A request that loses its call costs more than one that gains a timer's.
constexpr Cost kStrayPenalty = 8 * kBit;

// Ranks lose sight of order behind a backlog, where the first guess still has it.
constexpr Cost kInLineBonus = 8 * kBit;

enum After : uint8_t { kAfterRequest, kAfterAnswer, kAfterCall };

// Straight between powers of two, which is within a tenth of a bit.
Cost Log(uint64_t number) {
  const int whole = std::bit_width(number) - 1;
  return whole * kBit + static_cast<Cost>((number << (63 - whole)) >> 55) - kBit;
}

Cost LogOfDelay(Nanos delay) { return Log(std::max<Nanos>(delay, 0) + kShortestDelay); }

size_t BucketOf(Nanos delay) {
  const size_t halves = (LogOfDelay(delay) - Log(kShortestDelay)) / (kBit / 2);
  return delay < 0 ? 0 : std::min(halves + 1, Counts::kDelays - 1);
}

struct Step {
  size_t transition = 0;
  Nanos delay = 0;
  int slip = 0;
  bool same_thread = false;
  std::array<int, 2> named = {-1, -1};  // -1 if nothing is named.

  size_t SlipIndex() const {
    return std::clamp(slip, -Counts::kMostSlip, Counts::kMostSlip) + Counts::kMostSlip;
  }
};

// Goes through a course in the order of time. Returns what an open one is waiting after, and since
// when.
template <typename Next, typename Visit>
[[gnu::always_inline]] std::pair<After, Nanos> Walk(const Course& course,
                                                    std::span<const Leg* const> legs, Next next,
                                                    Visit visit) {
  After after = kAfterRequest;
  const Intake* input = &course.request;
  const Issue* output = nullptr;
  size_t calls = 0;
  uint32_t out = 0;  // A bit for each leg.
  const auto stage = [&] { return std::min<size_t>(calls, 7) * 2 + (out != 0); };
  const auto take_answers = [&](Nanos until) __attribute__((always_inline)) {
    for (uint32_t left = out; left != 0; left &= left - 1) {
      const Intake& answer = legs[std::countr_zero(left)]->answer;
      if (answer.time == 0 || answer.time > until) continue;
      next(stage(), kAnswer);
      out ^= left & -left;
      if (after != kAfterAnswer || answer.time >= input->time) input = &answer;
      after = kAfterAnswer;
    }
  };
  const auto issue = [&](const Issue& issued) __attribute__((always_inline)) {
    take_answers(issued.time);
    next(stage(), issued.sort);
    Step step = {size_t{after} * 2 + (issued.sort == kOfClient)};
    if (after == kAfterCall) {
      step.delay = issued.time - output->time;
      step.slip =
          issued.sort == output->sort ? static_cast<int16_t>(issued.rank - output->rank - 1) : 0;
      step.same_thread = issued.thread == output->thread;
    } else {
      step.same_thread = issued.thread == input->thread;
      for (size_t i = 0; i < step.named.size(); ++i) {
        if (issued.after[i] != 0) step.named[i] = issued.after[i] == input->serial;
      }
      step.delay = (step.same_thread ? issued.time : issued.prompted) - input->time;
      step.slip = static_cast<int16_t>(issued.rank - input->due[issued.sort]);
    }
    visit(step);
  };
  for (const Leg* leg : legs) {
    issue(leg->call);
    out |= 1U << calls++;
    after = kAfterCall;
    output = &leg->call;
  }
  if (course.reply.time != 0) issue(course.reply);
  if (!course.open) return {kAfterCall, 0};
  take_answers(course.until);
  return {out != 0 ? kAfterCall : after, input->time};
}

int32_t GrowthOf(const Course& course, const Leg& leg) {
  return static_cast<int32_t>(leg.size - course.size);
}

// `weights` need not add up to anything.
template <size_t size>
void ToCosts(const std::array<uint32_t, size>& weights, bool relative,
             std::array<int16_t, size>& costs) {
  const Cost whole = Log(relative ? std::ranges::max(weights)
                                  : std::accumulate(weights.begin(), weights.end(), uint64_t{0}));
  for (size_t i = 0; i < size; ++i) costs[i] = static_cast<int16_t>(whole - Log(weights[i]));
}

// Each count weighs 16, and nothing is ever ruled out: an entry has `least` parts in 65,536.
template <size_t size>
std::array<uint32_t, size> Weigh(const std::array<uint16_t, size>& counts, uint32_t prior,
                                 uint32_t least) {
  const uint64_t total = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  std::array<uint32_t, size> weights;
  for (size_t i = 0; i < size; ++i) weights[i] = 16 * counts[i] + prior + total * least / 4096;
  return weights;
}

// A sign tells between inputs, and must not tell for or against having a call at all. So its
// costs are made to average zero.
template <size_t size>
void Centre(const std::array<uint32_t, size>& weights, std::array<int16_t, size>& costs) {
  const int64_t mean = std::inner_product(weights.begin(), weights.end(), costs.begin(), int64_t{0},
                                          std::plus(), std::multiplies<int64_t>()) /
                       std::accumulate(weights.begin(), weights.end(), int64_t{0});
  for (int16_t& cost : costs) cost = static_cast<int16_t>(cost - mean);
}

// A sign that points elsewhere may point at any of several rivals, which makes each less likely.
// One that is seldom right counts for nothing.
std::array<int16_t, 2> CostsOfMatch(const std::array<uint16_t, 2>& counts) {
  auto weights = Weigh(counts, 16, 256);
  weights[0] += 16 * (kRivals - 1);
  std::array<int16_t, 2> costs = {
      static_cast<int16_t>(std::max(Log(uint64_t{weights[1]} * kRivals) - Log(weights[0]), 0)), 0};
  Centre(weights, costs);
  return costs;
}

}  // namespace

void Experience::Learn(const Course& course, std::span<const Leg* const> legs) {
  if (++courses == kCoursesRemembered) {
    courses /= 2;
    const auto halve = [](auto& row) {
      for (uint16_t& count : row) count /= 2;
    };
    for (Counts::Transition& transition : counts.transitions)
      halve(transition.delay), halve(transition.slip), halve(transition.same_thread),
          halve(transition.named[0]), halve(transition.named[1]);
    std::ranges::for_each(counts.next, halve);
    halve(counts.same_growth);
  }
  Walk(
      course, legs, [&](size_t stage, size_t step) { ++counts.next[stage][step]; },
      [&](const Step& step) {
        Counts::Transition& transition = counts.transitions[step.transition];
        ++transition.delay[BucketOf(step.delay)];
        ++transition.slip[step.SlipIndex()];
        ++transition.same_thread[step.same_thread];
        for (size_t i = 0; i < step.named.size(); ++i) {
          if (step.named[i] >= 0) ++transition.named[i][step.named[i]];
        }
      });
  if (legs.empty()) return;
  const bool same = GrowthOf(course, *legs[0]) == growth;
  ++counts.same_growth[same];
  growth_votes = std::clamp(growth_votes + (same ? 1 : -1), 0, 16);
  if (growth_votes == 0) growth = GrowthOf(course, *legs[0]);
}

void Experience::LearnStray(const Leg& leg) { ++strays[leg.call.sort]; }

void Experience::Age(Nanos passed) {
  watched += passed;
  if (watched < kStraysRemembered) return;
  watched /= 2;
  for (uint32_t& count : strays) count /= 2;
}

void Likelihood::Reset(const Experience& experience) {
  const Counts& counts = experience.counts;
  std::array<std::array<uint32_t, Counts::kDelays>, 3> later{};
  for (size_t i = 0; i < counts.transitions.size(); ++i) {
    const Counts::Transition& seen = counts.transitions[i];
    auto& costs = costs_.transitions[i];
    const auto rough = Weigh(seen.delay, 4, 32);
    auto delays = rough;
    for (size_t at = 1; at < delays.size(); ++at) {
      delays[at] = (rough[std::max<size_t>(at - 1, 1)] + 2 * rough[at] +
                    rough[std::min(at + 1, delays.size() - 1)]) /
                   4;
      later[i / 2][at] += delays[at];
    }
    ToCosts(delays, false, costs.delay);
    // Until a process shows otherwise, it takes requests in order.
    auto slips = Weigh(seen.slip, 16, 256);
    slips[Counts::kMostSlip] += 128;
    ToCosts(slips, true, costs.slip);
    costs.same_thread = CostsOfMatch(seen.same_thread);
    for (size_t sign = 0; sign < seen.named.size(); ++sign)
      costs.named[sign] = CostsOfMatch(seen.named[sign]);
    for (int16_t& cost : costs.slip) cost /= 2;  // The delay says much the same.
    Centre(slips, costs.slip);
  }
  for (size_t after = 0; after < kAfterCall; ++after) {
    std::partial_sum(later[after].rbegin(), later[after].rend(), later[after].rbegin());
    ToCosts(later[after], true, patience_[after]);
  }
  for (size_t stage = 0; stage < counts.next.size(); ++stage) {
    auto weights = Weigh(counts.next[stage], 4, 16);
    // And a request with a call out waits for the answer.
    if (stage % 2 == 1) weights[kAnswer] += 128;
    ToCosts(weights, false, costs_.next[stage]);
  }
  const auto growths = Weigh(counts.same_growth, 64, 256);
  costs_.same_growth = {static_cast<int16_t>(std::max(Log(growths[1]) - Log(growths[0]), 0)), 0};
  growth_ = experience.growth;
  for (size_t server = 0; server < kServers; ++server)
    strays_[server] =
        Log(experience.watched + 4 * kSecond) - Log(experience.strays[server] + 1) + kStrayPenalty;
}

Cost Likelihood::Of(const Course& course, std::span<const Leg* const> legs) const {
  // Half an octave is about 0.35 of the delay wide.
  constexpr Cost kWidth = -3 * kBit / 2;
  constexpr int kFarthestSlip = 32;
  Cost cost = 0;
  const auto [after, since] = Walk(
      course, legs, [&](size_t stage, size_t step) { cost += costs_.next[stage][step]; },
      [&](const Step& step) __attribute__((always_inline)) {
        const auto& costs = costs_.transitions[step.transition];
        // Of orders that are equally unusual, the nearest to first in, first out wins.
        const int slip = std::min(std::abs(step.slip), kFarthestSlip);
        cost += costs.delay[BucketOf(step.delay)] + LogOfDelay(std::abs(step.delay)) + kWidth +
                costs.slip[step.SlipIndex()] + slip * slip / 4 +
                costs.same_thread[step.same_thread];
        for (size_t i = 0; i < step.named.size(); ++i) {
          if (step.named[i] >= 0) cost += costs.named[i][step.named[i]];
        }
      });
  for (const Leg* leg : legs) {
    if (leg->next_in_line != 0 && leg->next_in_line == course.request.serial) cost -= kInLineBonus;
  }
  cost += patience_[after][BucketOf(course.until - since)];
  if (!legs.empty()) cost += costs_.same_growth[GrowthOf(course, *legs[0]) == growth_];
  return cost;
}

}  // namespace stitch::slice
