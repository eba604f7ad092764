#include "analysis/slice/link/likelihood.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace stitch::slice {
namespace {

using Counts = Tables<uint16_t>;
constexpr Nanos kShortestDelay = 8192;
constexpr size_t kNap = Counts::kMostPolls + 1;
constexpr size_t kAnswer = kSorts;
constexpr uint32_t kCoursesRemembered = 2048;
constexpr uint16_t kNamingsRemembered = 256;
constexpr Nanos kStraysRemembered = 20 * kSecond;
// The process's experience weighs as much as so many requests to the endpoint itself.
constexpr uint32_t kBorrowedCourses = 4;
// Requests that a sign could be mistaken among.
constexpr uint32_t kRivals = 4;

// Straight between powers of two, which is within a tenth of a bit.
Cost Log(uint64_t number) {
  const int whole = std::bit_width(number) - 1;
  return whole * kBit + static_cast<Cost>((number << (63 - whole)) >> 55) - kBit;
}

Cost LogOfDelay(Nanos delay) { return Log(std::abs(delay) + kShortestDelay); }

size_t BucketOf(Nanos delay) {
  const size_t halves = (LogOfDelay(delay) - Log(kShortestDelay)) / (kBit / 2);
  return delay < 0 ? 0 : std::min(halves + 1, Counts::kDelays - 1);
}

size_t LagOf(const Moment& from, const Moment& to) {
  if (from.thread != to.thread) return kNap + 1;
  if (from.naps != to.naps) return kNap;
  return std::min<size_t>(static_cast<uint16_t>(to.polls - from.polls), Counts::kMostPolls);
}

size_t StageOf(size_t calls, bool out) { return std::min<size_t>(calls, 7) * 2 + out; }

// The signs of timing repeat one another, so which step comes next must count for more.
Cost Stressed(Cost of_next) { return of_next * 3 / 2; }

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

// Nothing is ever ruled out: an entry has `least` parts in 65,536.
template <size_t size>
std::array<uint32_t, size> Weigh(std::array<uint32_t, size> weights, uint32_t prior,
                                 uint32_t least) {
  const uint64_t total = std::accumulate(weights.begin(), weights.end(), uint64_t{0});
  for (uint32_t& weight : weights) weight += prior + (total * least >> 16);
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
std::array<int16_t, 2> CostsOfMatch(const std::array<uint32_t, 2>& counts) {
  auto weights = Weigh(counts, 16, 256);
  weights[0] += 16 * (kRivals - 1);
  std::array<int16_t, 2> costs = {
      static_cast<int16_t>(std::max(Log(uint64_t{weights[1]} * kRivals) - Log(weights[0]), 0)), 0};
  Centre(weights, costs);
  return costs;
}

// Calls `visit` with the same row of each of the tables.
template <typename Visit, typename... Each>
void ForEachRow(Visit visit, Each&... tables) {
  for (size_t i = 0; i < Counts().transitions.size(); ++i) {
    visit(tables.transitions[i].delay...), visit(tables.transitions[i].slip...);
    visit(tables.transitions[i].lag...);
    visit(tables.transitions[i].named[0]...), visit(tables.transitions[i].named[1]...);
  }
  for (size_t i = 0; i < Counts().next.size(); ++i) visit(tables.next[i]...);
  for (size_t i = 0; i < kSizedCalls; ++i) visit(tables.same_growth[i]...);
}

}  // namespace

// Once a loop has slept, the order in which it read says nothing more.
struct Likelihood::Step {
  Step(After after, const Intake& input, const Issue& output)
      : transition(size_t{after} * 2 + (output.sort == kOfClient)),
        delay((output.at.thread == input.at.thread ? output.at.time : output.prompted) -
              input.at.time),
        slip(static_cast<int16_t>(output.rank - input.due[output.sort])),
        lag(LagOf(input.at, output.at)) {
    for (size_t i = 0; i < named.size(); ++i) {
      if (output.after[i] != 0) named[i] = output.after[i] == input.serial;
    }
  }
  Step(const Issue& call, const Issue& output)
      : transition(size_t{kAfterCall} * 2 + (output.sort == kOfClient)),
        delay(output.at.time - call.at.time),
        slip(output.sort == call.sort ? static_cast<int16_t>(output.rank - call.rank - 1) : 0),
        lag(LagOf(call.at, output.at)) {}

  size_t SlipIndex() const {
    return std::clamp(slip, -Counts::kMostSlip, Counts::kMostSlip) + Counts::kMostSlip;
  }

  size_t transition = 0;
  Nanos delay = 0;
  int slip = 0;
  size_t lag = 0;
  std::array<int, 2> named = {-1, -1};  // -1 if nothing is named.
};

// Goes through a course in the order of time. Returns what an open one is waiting after, and since
// when.
template <typename Next, typename Visit>
[[gnu::always_inline]] inline std::pair<After, Nanos> Likelihood::Walk(
    const Course& course, std::span<const Leg* const> legs, Next next, Visit visit) {
  After after = kAfterRequest;
  const Intake* input = &course.request;
  size_t calls = 0;
  uint32_t out = 0;  // A bit for each leg.
  const auto take_answers = [&](Nanos until) __attribute__((always_inline)) {
    for (uint32_t left = out; left != 0; left &= left - 1) {
      const Intake& answer = legs[std::countr_zero(left)]->answer;
      if (answer.at.time == 0 || answer.at.time > until) continue;
      next(StageOf(calls, true), kAnswer);
      out ^= left & -left;
      if (after != kAfterAnswer || answer.at.time >= input->at.time) input = &answer;
      after = kAfterAnswer;
    }
  };
  const auto issue = [&](const Issue& output) __attribute__((always_inline)) {
    take_answers(output.at.time);
    next(StageOf(calls, out != 0), output.sort);
    visit(after == kAfterCall ? Step(legs[calls - 1]->call, output) : Step(after, *input, output));
  };
  for (const Leg* leg : legs) {
    issue(leg->call);
    out |= 1U << calls++;
    after = kAfterCall;
  }
  if (course.reply.at.time != 0) issue(course.reply);
  if (!course.open) return {kAfterCall, 0};
  take_answers(course.until);
  return {out != 0 ? kAfterCall : after, input->at.time};
}

void Experience::Learn(const Course& course, std::span<const Leg* const> legs, bool sure) {
  if (++courses == kCoursesRemembered) {
    courses /= 2;
    ForEachRow([](auto& row) { std::ranges::for_each(row, [](uint16_t& count) { count /= 2; }); },
               counts);
  }
  Likelihood::Walk(
      course, legs, [&](size_t stage, size_t step) { counts.next[stage][step] += sure; },
      [&](const Likelihood::Step& step) {
        Counts::Transition& transition = counts.transitions[step.transition];
        ++transition.delay[BucketOf(step.delay)];
        transition.slip[step.SlipIndex()] += step.lag != kNap;
        ++transition.lag[step.lag];
        for (size_t i = 0; i < step.named.size(); ++i) {
          if (step.named[i] >= 0) ++transition.named[i][step.named[i]];
        }
      });
  for (size_t i = 0; i < std::min(legs.size(), kSizedCalls); ++i) {
    const bool same = GrowthOf(course, *legs[i]) == growths[i];
    ++counts.same_growth[i][same];
    growth_votes[i] = std::clamp(growth_votes[i] + (same ? 1 : -1), 0, 16);
    if (growth_votes[i] == 0) growths[i] = GrowthOf(course, *legs[i]);
  }
  for (const Leg* leg : legs) {
    auto& seen = namings[leg->call.sort];
    seen[leg->named.edge.rule != Rule::kUnknown] += leg->nameable;
    if (seen[0] + seen[1] == kNamingsRemembered) seen[0] /= 2, seen[1] /= 2;
  }
}

void Strays::Note(const Leg& leg) {
  constexpr Nanos kSameRun = 500 * kMicrosecond;
  ++counts[leg.call.sort];
  const Nanos start = leg.call.at.time;
  const bool goes_on = std::abs(start - heard) < kSameRun || std::abs(start - last) < kSameRun;
  heard = leg.answer.at.time;
  if (goes_on) return;
  const Nanos before = std::exchange(beat, start - std::exchange(last, start));
  const bool steady = 2 * beat < 3 * before && 2 * before < 3 * beat;
  // One for each request has their beat, and none of its own.
  const uint16_t replied = std::exchange(replies, leg.answer.due[kOfClient]);
  if (steady && static_cast<uint16_t>(replies - replied) == 1) return;
  offbeats = std::clamp(offbeats + (steady ? -1 : 1), 0, 4 * kOffbeatsToTell);
}

void Strays::Age(Nanos passed) {
  watched += passed;
  if (watched < kStraysRemembered) return;
  watched /= 2;
  for (uint32_t& count : counts) count /= 2;
}

Cost Strays::Of(const Leg& leg) const {
  // A request that loses its call costs more than one that gains a timer's.
  constexpr Cost kPenalty = 10 * kBit;
  return Log(watched + 4 * kSecond) - Log(counts[leg.call.sort] + 1) +
         (leg.like_timers || leg.by_timer ? 0 : kPenalty);
}

void Likelihood::Reset(const Experience& own, const Experience& of_process) {
  Tables<uint32_t> counts;  // Each weighs 16.
  const uint32_t borrowed = (16 * kBorrowedCourses << 10) / (of_process.courses + kBorrowedCourses);
  ForEachRow(
      [&](auto& row, const auto& of_own, const auto& of_all) {
        for (size_t i = 0; i < row.size(); ++i)
          row[i] = 16 * of_own[i] + (of_all[i] * borrowed >> 10);
      },
      counts, own.counts, of_process.counts);
  std::array<std::array<uint32_t, Counts::kDelays>, 3> later{};
  for (size_t i = 0; i < counts.transitions.size(); ++i) {
    const auto& seen = counts.transitions[i];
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
    slips[Counts::kMostSlip] += 512;
    ToCosts(slips, true, costs.slip);
    for (int16_t& cost : costs.slip) cost = cost / 2;  // The delay says much the same.
    Centre(slips, costs.slip);
    // Nor does it sleep with a result in hand.
    auto lags = Weigh(seen.lag, 8, 32);
    if (i / 2 != kAfterRequest) lags[kNap] -= 7;
    ToCosts(lags, false, costs.lag);
    for (size_t sign = 0; sign < seen.named.size(); ++sign)
      costs.named[sign] = CostsOfMatch(seen.named[sign]);
  }
  for (size_t after = 0; after < kAfterCall; ++after) {
    std::partial_sum(later[after].rbegin(), later[after].rend(), later[after].rbegin());
    ToCosts(later[after], true, patience_[after]);
  }
  for (size_t stage = 0; stage < counts.next.size(); ++stage) {
    auto weights = Weigh(counts.next[stage], 1, 1);
    // One call more than usual must not make all the later ones seem unusual too.
    for (const size_t near : {stage - 2, std::min(stage + 2, counts.next.size() - 2 + stage % 2)}) {
      for (size_t step = 0; stage >= 4 && step < weights.size(); ++step)
        weights[step] += counts.next[near][step] / 32;
    }
    // A request with a call out waits for the answer, and mostly needs just one.
    if (stage % 2 == 1) weights[kAnswer] += 128;
    if (stage == 2) weights[kOfClient] += 16;
    ToCosts(weights, false, costs_.next[stage]);
  }
  for (size_t call = 0; call < kSizedCalls; ++call) {
    const auto same = Weigh(counts.same_growth[call], 64, 256);
    costs_.same_growth[call] = {
        static_cast<int16_t>(std::max(Log(uint64_t{same[1]} * kRivals) - Log(same[0]), 0)), 0};
  }
  growths_ = own.courses > 0 ? own.growths : of_process.growths;
  // Another endpoint's calls may go through a library that the collector cannot follow.
  for (size_t sort = 0; sort < kServers; ++sort) {
    const auto [unnamed, named] = own.namings[sort];
    unnamed_[sort] = static_cast<int16_t>(5 * (Log(unnamed + named + 1) - Log(unnamed + 1)));
  }
}

[[gnu::always_inline]] inline Cost Likelihood::Of(const Step& step) const {
  // Half an octave is about 0.35 of the delay wide.
  constexpr Cost kWidth = -3 * kBit / 2;
  constexpr int kFarthestSlip = 32;
  const auto& costs = costs_.transitions[step.transition];
  // Of orders that are equally unusual, the nearest to first in, first out wins.
  const int slip = std::min(std::abs(step.slip), kFarthestSlip);
  Cost cost = costs.delay[BucketOf(step.delay)] +
              (step.lag != kNap ? costs.slip[step.SlipIndex()] : 0) + slip * slip / 4 +
              costs.lag[step.lag];
  for (size_t i = 0; i < step.named.size(); ++i) {
    if (step.named[i] >= 0) cost += costs.named[i][step.named[i]];
  }
  return cost + LogOfDelay(step.delay) + kWidth;
}

Cost Likelihood::OfStep(After after, const Intake& input, const Issue& output) const {
  return Of(Step(after, input, output));
}

Likelihood::Guess Likelihood::OfNext(size_t stage, const Step& step, uint8_t sort) const {
  const auto& next = costs_.next[stage];
  // Requests that are held back go on in order, however long they have waited.
  constexpr Cost kHeldBack = 24 * kBit;
  const size_t after = step.transition / 2;
  const Cost timing = step.lag == kNap && after != kAfterCall
                          ? kHeldBack + costs_.transitions[step.transition].lag[kNap]
                          : Of(step) - patience_[after][BucketOf(step.delay)];
  return {Stressed(next[sort]) + timing,
          next[sort] <= next[stage % 2 == 1 ? kAnswer : kOfClient] &&
              costs_.transitions[step.transition].lag[step.lag] < 4 * kBit};
}

Likelihood::Guess Likelihood::OfNext(size_t calls, const Intake& input, const Issue& call) const {
  const Step step(calls == 0 ? kAfterRequest : kAfterAnswer, input, call);
  return OfNext(StageOf(calls, false), step, call.sort);
}

Likelihood::Guess Likelihood::OfNext(size_t calls, const Issue& last, const Issue& call) const {
  return OfNext(StageOf(calls, true), Step(last, call), call.sort);
}

Cost Likelihood::Surprise(const Course& course, std::span<const Leg* const> legs) const {
  Cost most = 0;
  const auto note = [&](const auto& costs, size_t index) {
    most = std::max<Cost>(most, costs[index] - std::ranges::min(costs));
  };
  Walk(
      course, legs, [&](size_t stage, size_t step) { note(costs_.next[stage], step); },
      [&](const Step& step) { note(costs_.transitions[step.transition].lag, step.lag); });
  for (size_t i = 0; i < legs.size(); ++i)
    most = std::max(most, OfGrowth(i, GrowthOf(course, *legs[i])));
  return most;
}

Cost Likelihood::Of(const Course& course, std::span<const Leg* const> legs) const {
  constexpr Cost kHintBonus = 6 * kBit;
  // A call that looks like a timer's is a request's only if its size fits, and its answer leads on
  // at once. Left to experience, that mistake would soon seem usual.
  constexpr Cost kUnusedTimersCall = 16 * kBit;
  constexpr int kWeightOfTimersSize = 12;
  Cost cost = 0;
  bool slept_on_call = false;
  const auto [after, since] = Walk(
      course, legs, [&](size_t stage, size_t step) { cost += Stressed(costs_.next[stage][step]); },
      [&](const Step& step) __attribute__((always_inline)) {
        cost += Of(step);
        slept_on_call |= step.lag == kNap && step.transition / 2 != kAfterRequest;
      });
  for (size_t i = 0; i < legs.size(); ++i) {
    if (legs[i]->hint != 0 && legs[i]->hint == course.request.serial) cost -= kHintBonus;
    cost += OfNaming(*legs[i]);
    if (legs[i]->like_timers && slept_on_call) cost += kUnusedTimersCall;
    if (legs[i]->size != 0)
      cost += OfGrowth(i, GrowthOf(course, *legs[i])) *
              (legs[i]->like_timers ? kWeightOfTimersSize : 1);
  }
  return cost + patience_[after][BucketOf(course.until - since)];
}

}  // namespace stitch::slice
