#include "analysis/detect/backlog.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <ranges>
#include <set>
#include <unordered_map>

#include "analysis/detect/timeline.h"
#include "trace/event/operation_name.h"

namespace stitch {
namespace {

constexpr Nanos kClockError = 25 * kMillisecond;
// A delay is unusual from so many times the usual one. It must also have grown by as many times a
// job's own length, since workers that are busy by chance keep a message for about that long.
constexpr Nanos kRise = 4;
constexpr Nanos kLeastRise = 500 * kMillisecond;
// Workers that are not busy may only be pausing between two looks at the queue.
constexpr Nanos kLongestPoll = 10 * kSecond;
constexpr uint64_t kFewMessages = 10;
constexpr Window kShortestBacklog = WindowOf(3 * kSecond);
constexpr Window kLongestBaseline = WindowOf(600 * kSecond);
// Fewer may have been taken unseen, if there is a worker to spare.
constexpr uint64_t kSurelyWaiting = 3;

using Crew = QueueCounts::Crew;
using Queue = QueueCounts::Queue;

const Queue* QueueIn(const QueueSpan& span, uint64_t id) {
  const auto& all = span.heads->queues().all();
  const auto found = all.find(id);
  return found != all.end() ? &found->second : nullptr;
}

// Whether most sampled messages were begun by more than one tier.
bool FansOut(std::span<const QueueSpan> series, uint64_t id) {
  std::unordered_map<MessageMark, std::pair<std::string_view, bool>> seen;
  for (const QueueSpan& span : series) {
    const Queue* queue = QueueIn(span, id);
    if (queue == nullptr || queue->crews.size() < 2) continue;
    for (const auto& [tier, crew] : queue->crews) {
      for (const auto [mark, time] : crew.starts.all()) {
        auto& [first, shared] = seen.try_emplace(mark, tier, false).first->second;
        shared |= first != tier;
      }
    }
  }
  const auto shared = std::ranges::count_if(seen, [](auto& one) { return one.second.second; });
  return shared > 1 && 4 * shared > std::ssize(seen);
}

// A busy step's sample is no larger than a quiet one's, so each wait stands for several jobs.
void AddWaits(std::span<const Nanos> waits, QueueHistory::Flow& flow) {
  const uint64_t jobs = flow.started - std::min(flow.again, flow.started);
  for (size_t i = 0; i < waits.size(); ++i) {
    flow.waits.Add(waits[i], jobs * (i + 1) / waits.size() - jobs * i / waits.size());
    flow.longest_wait = std::max(flow.longest_wait, waits[i]);
  }
}

Nanos WeightedMedian(std::vector<std::pair<Nanos, Window>> values) {
  std::ranges::sort(values);
  Window left = 0;
  for (const auto& [value, weight] : values) left += weight;
  for (left /= 2; const auto& [value, weight] : values) {
    left -= weight;
    if (left < 0) return value;
  }
  return 0;
}

}  // namespace

double QueueHistory::Flow::PerSecond(double count) const {
  return PerWindow(count) * kSecond / kWindowLength;
}

double QueueHistory::Flow::PerWindow(double sum) const { return sum / std::max<Window>(length, 1); }

Nanos QueueHistory::Step::Delay() const {
  return std::max(flow.waits.Percentile(50, flow.longest_wait), flow.oldest);
}

std::vector<QueueHistory> QueueHistory::AllOf(std::span<const QueueSpan> series) {
  std::map<uint64_t, std::map<std::string, uint64_t>> started;
  for (const QueueSpan& span : series) {
    for (const auto& [id, queue] : span.heads->queues().all()) {
      for (const auto& [tier, crew] : queue.crews) started[id][tier] += crew.started;
    }
  }
  std::vector<QueueHistory> all;
  for (const auto& [id, by_tier] : started) {
    std::vector<std::string> tiers;
    for (const auto& [tier, count] : by_tier) tiers.push_back(tier);
    std::ranges::sort(tiers, {}, [&its = by_tier](const std::string& tier) {
      return std::pair(~its.at(tier), tier);
    });
    if (tiers.size() == 1 || !FansOut(series, id)) {
      all.push_back({id, std::move(tiers), series});
    } else {
      for (const std::string& tier : tiers) all.push_back({id, {tier}, series});
    }
  }
  std::ranges::sort(all, {},
                    [](const QueueHistory& one) { return std::tie(one.name_, one.tiers_); });
  return all;
}

QueueHistory::QueueHistory(uint64_t id, std::vector<std::string> tiers,
                           std::span<const QueueSpan> series)
    : tiers_(std::move(tiers)) {
  static const Queue kIdle;
  for (const QueueSpan& span : series) {
    const Queue* queue = QueueIn(span, id);
    if (queue == nullptr && steps_.empty()) continue;
    Step& step = steps_.emplace_back(Step{span.windows, queue != nullptr ? queue : &kIdle});
    if (queue != nullptr && (name_.empty() || IdIfUnnamed(name_) != 0)) name_ = queue->name;
    step.stored = span.stored;
    step.flow.partial = span.partial ? Length(span.windows) : 0;
    step.flow.made = step.queue->put;
    Histogram jobs;
    for (const std::string& tier : tiers_)
      jobs += span.heads->OutcomesOf({tier, {}, Origin::kJob}).histogram;
    for (const Crew* crew : CrewsOf(step)) {
      step.flow.started += crew->started;
      step.flow.again += crew->again;
      for (const MessageSample::One one : crew->repeated.all()) step.flow.repeated.AddOnce(one);
      step.flow.workers += crew->workers;
      step.flow.busy += crew->busy;
      step.held += crew->held;
    }
    step.job_time = static_cast<Nanos>(MeanOf(jobs));
  }
  FollowMarks();
  FollowLengths();
}

std::vector<const Crew*> QueueHistory::CrewsOf(const Step& step) const {
  std::vector<const Crew*> crews;
  for (const auto& [tier, crew] : step.queue->crews) {
    if (std::ranges::count(tiers_, tier) > 0) crews.push_back(&crew);
  }
  return crews;
}

// Workers take the oldest first. So what was put before a message that has begun is gone, whether
// or not its own start is in a sample. What was put since, and has not begun, still waits.
void QueueHistory::FollowMarks() {
  struct Sampled {
    Nanos put = 0;
    MessageMark mark = 0;
    double weight = 1;
  };
  std::unordered_map<MessageMark, Nanos> puts;  // -1 for a mark that several have.
  for (const Step& step : steps_) {
    for (const auto [mark, time] : step.queue->puts.all()) {
      if (const auto [at, added] = puts.try_emplace(mark, time); !added) at->second = -1;
    }
  }
  std::deque<Sampled> open;
  Nanos passed = 0;
  double unsampled = 0;  // At most so many that were put with the last to begin are left.
  const auto begin = [&](MessageSample::One start) -> std::optional<Nanos> {
    const auto put = puts.find(start.mark);
    if (put == puts.end() || put->second < 0 || put->second > start.time + kSecond) return {};
    passed = std::max(passed, put->second);
    return std::max<Nanos>(start.time - put->second, 0);
  };
  bool blind = false;
  for (Step& step : steps_) {
    // Any of those may have begun while no worker's host reported.
    if (std::exchange(blind, step.flow.partial > 0 && step.flow.workers == 0) && !blind)
      open.clear();
    MessageSample starts;
    std::vector<Nanos> waits;
    for (const Crew* crew : CrewsOf(step)) {
      starts += crew->starts;
      for (const MessageSample::One start : crew->starts.all()) {
        if (const std::optional<Nanos> wait = begin(start)) waits.push_back(*wait);
      }
    }
    std::ranges::for_each(step.flow.repeated.all(), begin);
    step.paired = waits.size();
    const auto sample = step.queue->puts.all();
    for (const auto [mark, time] : sample) {
      if (puts.at(mark) >= 0) open.push_back({time, mark, 1.0 * step.queue->put / sample.size()});
    }
    std::ranges::sort(open, {}, &Sampled::put);
    if (step.held == 0) passed = std::max(passed, step.queue->empty_at - kClockError);
    unsampled = step.queue->empty_at != 0 ? 0 : unsampled - step.flow.started;
    for (; !open.empty() && open.front().put <= passed; open.pop_front())
      unsampled = waits.empty() ? 0 : (open.front().weight - 1) * MessageSample::kMost;
    double waiting = 0;
    for (const Sampled& one : open) waiting += one.weight;
    const Flow& flow = step.flow;
    const bool spare = flow.busy < flow.workers && step.held == 0;
    // Where its workers' hosts have yet to report, only the broker's word counts.
    const bool unheard = flow.workers == 0 && !step.stored && step.queue->latest.length == 0;
    if (!open.empty() && !unheard && (!spare || waiting >= kSurelyWaiting)) {
      step.flow.waiting = std::llround(waiting);
      step.flow.oldest = std::max<Nanos>(StartOf(step.windows.end) - open.front().put, 0);
    }
    // Few of a flood's puts are sampled. But what began was put before what still waits, or else
    // with the last that did begin.
    if (waits.empty() && flow.partial == 0 && (flow.oldest != 0 || (unsampled > 0 && !spare))) {
      const Nanos put = flow.oldest != 0 ? open.front().put : passed;
      for (const auto [mark, time] : starts.all()) waits.push_back(std::max<Nanos>(time - put, 0));
    }
    AddWaits(waits, step.flow);
  }
}

// The broker's count also has the messages that are all alike, and those of untraced producers.
void QueueHistory::FollowLengths() {
  std::optional<uint64_t> length;
  uint64_t unsure = 0;  // Takes that may have come after that was seen.
  uint64_t sampled = 0;
  uint64_t matched = 0;
  for (const Step& step : steps_) {
    sampled += std::min<uint64_t>(step.flow.started - step.flow.again, MessageSample::kMost);
    matched += step.paired;
  }
  for (auto step = steps_.begin(); step != steps_.end(); ++step) {
    const uint64_t taken = step->flow.started + step->queue->passed;
    if (step->queue->latest.time != 0) {
      const Nanos since = StartOf(step->windows.end) - step->queue->latest.time;
      const double part = std::clamp(1.0 * since / StartOf(Length(step->windows)), 0.0, 1.0);
      length = step->queue->latest.length;
      const uint64_t after = std::ceil(part * taken);
      *length -= std::min(*length, after);
      unsure = taken - after;
    } else if (length) {
      *length += step->flow.made;
      *length -= std::min(*length, taken + std::exchange(unsure, 0));
    }
    step->flow.queue_length = length;
    if (length.value_or(0) < kSurelyWaiting) continue;
    step->flow.waiting = std::max(step->flow.waiting, *length);
    if (step->flow.oldest != 0 || matched * MessageSample::kMost > sampled) continue;
    auto first = step;
    for (uint64_t later = step->flow.made; later < *length && first != steps_.begin();)
      later += (--first)->flow.made;
    step->flow.oldest = StartOf(step->windows.end - first->windows.end);
  }
}

QueueHistory::Flow QueueHistory::FlowIn(WindowRange range) const {
  Flow sum;
  WindowRange covered;
  std::vector<std::pair<int64_t, Window>> workers;
  for (const auto& [windows, queue, flow, job_time, held, paired, stored] : steps_) {
    if (windows.begin < range.begin || windows.begin >= range.end) continue;
    covered = {Length(covered) == 0 ? windows.begin : covered.begin, windows.end};
    sum.made += flow.made;
    sum.started += flow.started;
    sum.again += flow.again;
    for (const MessageSample::One one : flow.repeated.all()) sum.repeated.AddOnce(one);
    sum.workers += flow.workers;
    sum.busy += flow.busy;
    sum.partial += flow.partial;
    if (flow.partial == 0)
      workers.emplace_back(std::llround(1.0 * flow.workers / Length(windows)), Length(windows));
    sum.waits += flow.waits;
    sum.longest_wait = std::max(sum.longest_wait, flow.longest_wait);
    std::tie(sum.waiting, sum.oldest, sum.queue_length) =
        std::tie(flow.waiting, flow.oldest, flow.queue_length);
    for (const auto& [tier, count] : queue->writers) sum.writers[tier] += count;
    for (const auto& [key, count] : queue->producers) sum.producers[key] += count;
  }
  sum.length = Length(covered);
  if (!workers.empty()) sum.usual_workers = WeightedMedian(std::move(workers));
  return sum;
}

std::vector<QueueHistory::Backlog> QueueHistory::Backlogs(
    std::optional<WindowRange> baseline) const {
  std::vector<Backlog> found;
  std::vector<std::pair<Nanos, Window>> delays, job_times;
  const auto learn = [&](const Step& step) {
    if (step.flow.made + step.flow.started > 0)
      delays.emplace_back(step.Delay(), Length(step.windows));
    if (step.job_time > 0) job_times.emplace_back(step.job_time, Length(step.windows));
  };
  for (const Step& step : steps_) {
    if (baseline && Meet(step.windows, *baseline)) learn(step);
  }
  std::multiset<Nanos, std::greater<>> peaks;
  Window calm_since = steps_.empty() ? 0 : steps_[0].windows.begin;
  for (auto step = steps_.begin(); step != steps_.end();) {
    Nanos limit = kLeastRise;
    if (step->Delay() > limit) {
      const Nanos usual = WeightedMedian(delays);
      limit =
          usual + std::max({(kRise - 1) * usual, kRise * WeightedMedian(job_times), kLeastRise});
      // A batch that comes again and again is its usual way.
      if (peaks.size() > 1 && !baseline) limit = std::max(limit, *std::next(peaks.begin()) * 3 / 2);
    }
    if (step->Delay() <= limit) {
      if (!baseline) learn(*step);
      ++step;
      continue;
    }
    const auto past = std::find_if(step, steps_.end(),
                                   [&](const Step& later) { return 2 * later.Delay() <= limit; });
    const Step& worst = *std::ranges::max_element(step, past, {}, &Step::Delay);
    const Window first_put = step->windows.end - WindowOf(step->Delay()) - 1;
    const auto first = std::find_if(steps_.begin(), step, [&](const Step& earlier) {
      return earlier.windows.end > first_put && earlier.windows.begin >= calm_since;
    });
    const WindowRange range = {first->windows.begin, past[-1].windows.end};
    const WindowRange calm = {std::max(calm_since, range.begin - kLongestBaseline), range.begin};
    const Flow growth = FlowIn({range.begin, worst.windows.end});
    const bool polled = (growth.PerWindow(growth.busy) < 0.5 || growth.made < kFewMessages) &&
                        worst.Delay() < kLongestPoll;
    if (!polled && Length(range) >= kShortestBacklog &&
        past[-1].windows.end - step->windows.begin > 2) {
      const bool has_calm = Length(calm) >= kShortestBacklog || found.empty();
      found.push_back({range, worst.windows.end, past != steps_.end(), worst.Delay(),
                       baseline.value_or(has_calm ? calm : found.back().baseline)});
      peaks.insert(worst.Delay());
      calm_since = range.end;
    }
    step = past;
  }
  return found;
}

}  // namespace stitch
