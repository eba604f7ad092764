#include "query/answers/backlog_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "analysis/detect/timeline.h"
#include "analysis/explain/verdict.h"
#include "query/answers/holders_client.h"
#include "query/answers/sentence.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

using Flow = QueueHistory::Flow;

constexpr double kLeastFactor = 1.3;
constexpr double kEndless = 1e6;  // The factor from nothing, or to nothing.

double Ratio(double now, double before) {
  return before > 0 ? std::min(now / before, kEndless) : now > 0 ? kEndless : 1;
}

double TimeOf(const Histogram& jobs) { return MeanOf(jobs) * jobs.Count(); }

// The key whose rate has grown most, and by how much.
template <typename Key>
std::pair<const Key*, double> Grown(const Flow& now, const Flow& before,
                                    std::map<Key, uint64_t> Flow::* counts) {
  std::pair<const Key*, double> most = {nullptr, 0};
  for (const auto& [key, count] : now.*counts) {
    const auto was = (before.*counts).find(key);
    const double growth =
        now.PerSecond(count) - (was == (before.*counts).end() ? 0 : before.PerSecond(was->second));
    if (growth > most.second) most = {&key, growth};
  }
  return most;
}

std::optional<BacklogChange> MoreJobs(const Flow& now, const Flow& before) {
  const auto [rate, usual] = std::pair(now.PerSecond(now.made), before.PerSecond(before.made));
  const double expected = usual * StartOf(now.length) / kSecond;
  if (rate < kLeastFactor * usual || now.made < expected + 3 * std::sqrt(expected + 1))
    return std::nullopt;
  std::string text =
      fmt::format("more are made: {} a second, up from {}", Count(rate), Count(usual));
  const auto [producer, of_producer] = Grown(now, before, &Flow::producers);
  const auto [writer, of_writer] = Grown(now, before, &Flow::writers);
  if (2 * of_producer > rate - usual) {
    text +=
        fmt::format(", mostly by {}{}{}", EndpointText(producer->second),
                    producer->second.empty() ? "requests at " : " at ", Printable(producer->first));
  } else if (2 * of_writer > rate - usual) {
    text += fmt::format(", mostly by tier {}", Printable(*writer));
  }
  return BacklogChange{"more_jobs", Ratio(rate, usual), text};
}

std::optional<BacklogChange> FewerWorkers(const Flow& now, const Flow& before) {
  if (!before.usual_workers || !now.usual_workers) return std::nullopt;
  const double usual = *before.usual_workers, left = *now.usual_workers;
  if (left >= usual || usual < 1.1 * left) return std::nullopt;
  return BacklogChange{
      "fewer_workers", Ratio(usual, left),
      left == 0 ? fmt::format("no worker is left, of {}", Count(usual))
                : fmt::format("workers are fewer: {}, down from {}", Count(left), Count(usual))};
}

std::optional<BacklogChange> Redelivered(const Flow& now, const Flow& before) {
  const auto jobs_a_message = [](const Flow& flow) {
    return std::max(Ratio(flow.started, flow.started - flow.again), 1.0);
  };
  const double factor = jobs_a_message(now) / jobs_a_message(before);
  const std::string text = RepeatsText(now);
  if (text.empty() || factor < kLeastFactor) return std::nullopt;
  return BacklogChange{"redelivered", factor, text};
}

// What causes a backlog begins a little before any job waits.
WindowRange CalmOf(const QueueHistory::Backlog& backlog) {
  const WindowRange all = backlog.baseline;
  return {all.begin, all.end - std::min(Length(all) / 4, WindowOf(2 * kSecond))};
}

class Explainer {
 public:
  Explainer(Results& results, const Extent& extent, std::span<const QueueHistory> all,
            const QueueHistory& queue, const QueueHistory::Backlog& backlog)
      : results_(results),
        extent_(extent),
        all_(all),
        queue_(queue),
        backlog_(backlog),
        traffic_{queue.tiers()[0], queue.name(), Origin::kJob},
        growth_{backlog.range.begin, backlog.worst},
        now_(queue.FlowIn(growth_)),
        before_(queue.FlowIn(CalmOf(backlog))) {
    // The jobs that held the workers have ended by the time that the wait is at its worst.
    std::array ranges = {
        Common(
            {growth_.begin, growth_.end + (backlog.worst < backlog.range.end ? kOpenWindows : 0)},
            extent.windows),
        backlog.baseline};
    results.Widen(ranges);
    summaries_ = results.SummarizeEach(ranges);
    range_ = {ranges[0], summaries_[0].Read(traffic_)};
    baseline_ = {ranges[1], summaries_[1].Read(traffic_)};
  }

  BacklogVerdict Explain() {
    // Traffic may have begun in the baseline.
    const WindowRange calm = CalmOf(backlog_);
    const Flow lately = queue_.FlowIn({calm.end - Length(calm) / 2, calm.end});
    const bool busier =
        lately.PerWindow(lately.made) > kLeastFactor * before_.PerWindow(before_.made);
    std::optional<BacklogChange> held = OtherQueue();
    if (!held) held = LongerJobs();
    if (before_.length > 0) {
      Add(MoreJobs(now_, busier ? lately : before_));
      Add(FewerWorkers(now_, before_));
    }
    Add(Redelivered(now_, before_));
    Add(held);
    std::ranges::sort(verdict_.changes, std::greater(), &BacklogChange::factor);
    // One that is small beside the first would have made no backlog.
    const double first = verdict_.changes.empty() ? 0 : std::min(verdict_.changes[0].factor, 8.0);
    std::erase_if(verdict_.changes,
                  [&](const BacklogChange& one) { return std::pow(one.factor, 3) < first; });
    verdict_.text = Head();
    for (const BacklogChange& change : verdict_.changes)
      verdict_.text += (&change == verdict_.changes.data() ? "; " : "; also, ") + change.text;
    if (verdict_.changes.empty()) verdict_.text += "; " + Balance();
    // The latest windows always wait for some host.
    if (const Window partial = queue_.FlowIn(backlog_.range).partial; partial > kOpenWindows)
      verdict_.text += fmt::format(
          ". But some hosts have yet to report {} of this time, so these figures may be wrong",
          DurationText(StartOf(partial)));
    return std::move(verdict_);
  }

 private:
  void Add(std::optional<BacklogChange> change) {
    if (change) verdict_.changes.push_back(std::move(*change));
  }

  // Why the jobs of another queue take more of the workers' time.
  std::string WhatChangedIn(std::string_view name) const {
    std::string holds = WhatHolds(name);
    const auto other = std::ranges::find_if(all_, [&](const QueueHistory& one) {
      return one.name() == name && std::ranges::count(one.tiers(), *traffic_.entry) > 0;
    });
    if (!holds.empty() || other == all_.end()) return holds;
    // It may have been flooded just before the first message of this one was left.
    QueueHistory::Backlog its = backlog_;
    its.baseline = CalmOf(backlog_);
    its.range.begin -= backlog_.baseline.end - its.baseline.end;
    const BacklogVerdict verdict = Explainer(results_, extent_, {}, *other, its).Explain();
    for (const BacklogChange& change : verdict.changes) {
      if (change.what != "fewer_workers" && change.what != "other_queue") return change.text;
    }
    return "";
  }

  std::string Head() const {
    const Flow all = queue_.FlowIn(backlog_.range);
    const std::string usual =
        before_.waits.Count() == 0
            ? ""
            : ", up from " + DurationText(before_.waits.Percentile(50, before_.longest_wait));
    const std::string waiting = backlog_.ended || all.waiting == 0
                                    ? ""
                                    : fmt::format(", and {} still {}", CountText(all.waiting),
                                                  all.waiting == 1 ? "waits" : "wait");
    return fmt::format("jobs {} up to {} in queue {} for {}{}{}",
                       backlog_.ended ? "waited" : "wait",
                       DurationText(std::max(backlog_.peak, all.longest_wait)),
                       Printable(queue_.name()), Printable(*traffic_.entry), usual, waiting);
  }

  std::string Balance() const {
    return fmt::format("{} a second are made and {} begun, and {} of {} workers are busy",
                       Count(now_.PerSecond(now_.made)), Count(now_.PerSecond(now_.started)),
                       Count(now_.PerWindow(now_.busy)), Count(now_.PerWindow(now_.workers)));
  }

  // The time of a tier's jobs, finished or not, by their queues.
  std::map<std::string_view, double> TimeByQueue(const Summary& summary,
                                                 const Period& period) const {
    std::map<std::string_view, double> times;
    const Profile profile = summary.Read({traffic_.entry, {}, Origin::kJob});
    for (const auto& [name, jobs] : profile.endpoints) times[name] += TimeOf(jobs.latencies);
    for (const OpenWait& wait : profile.open) {
      if (wait.arrived.Has(ConnectionSample::kQueue) && wait.window + 2 >= period.windows.end &&
          LastTier(wait.owner.route) == traffic_.entry)
        times[wait.owner.endpoint] += wait.ns;
    }
    for (double& time : times | std::views::values)
      time /= StartOf(std::max<Window>(Length(period.windows), 1));
    return times;
  }

  std::optional<BacklogChange> OtherQueue() {
    std::map<std::string_view, double> now = TimeByQueue(summaries_[0], range_);
    std::map<std::string_view, double> before = TimeByQueue(summaries_[1], baseline_);
    const double own = now[queue_.name()];
    const auto most = std::ranges::max_element(
        now, {}, [&](const auto& one) { return one.second - before[one.first]; });
    const double busy = now_.PerWindow(now_.busy);
    // Its tier may have other workers for that queue.
    if (most->first == queue_.name() || 2 * (most->second - before[most->first]) < busy ||
        2 * own > busy)
      return std::nullopt;
    verdict_.busy_with = most->first;
    const std::string why = WhatChangedIn(most->first);
    return BacklogChange{"other_queue", Ratio(busy, own),
                         fmt::format("its workers are busy with the jobs of queue {}{}{}",
                                     Printable(most->first), why.empty() ? "" : ", where ", why)};
  }

  // What the jobs that are still running wait for, if those have most of the workers.
  std::string WhatHolds(std::string_view queue) const {
    uint64_t running = 0;
    Nanos longest = 0;
    for (const OpenWait& wait : range_.profile.open) {
      if (!wait.arrived.Has(ConnectionSample::kQueue) || wait.owner.endpoint != queue ||
          LastTier(wait.owner.route) != traffic_.entry || wait.window + 2 < range_.windows.end ||
          3 * wait.longest < backlog_.peak)
        continue;
      running += wait.hops;
      longest = std::max(longest, wait.longest);
    }
    const std::map<Owner, double> ends = WhatHoldsJobs(range_, *traffic_.entry, queue);
    if (running == 0 || ends.empty()) return "";
    std::map<Owner, double> alike;
    for (const auto& [owner, jobs] : ends) {
      Owner shared = owner;
      if (ends.size() > 1) std::tie(shared.tid, shared.pid, shared.thread) = std::tuple(0, 0, "");
      alike[shared] += jobs;
    }
    Cause hang{
        .owner = std::ranges::max_element(alike, {}, [](auto& one) { return one.second; })->first,
        .open_hops = running,
        .open_ns = longest};
    if (hang.owner.endpoint != queue) hang.waiting = hang.owner.endpoint;
    SuspectALocker(results_, extent_, range_.windows.end, hang);
    return fmt::format("{} {} for up to {} and {} not ended, held by {}", CountText(running),
                       running == 1 ? "job has run" : "jobs have run", DurationText(longest),
                       running == 1 ? "has" : "have", Describe(hang));
  }

  // The percentile at which half of the jobs' time lies in longer ones.
  double HeavyPercentile() const {
    const Histogram& jobs = range_.profile.latencies;
    double left = TimeOf(jobs) / 2;
    double shorter = 0;
    jobs.ForEach([&](int bucket, uint64_t count) {
      const double time = 1.0 * Histogram::LowerBound(bucket) * count;
      if (left > 0) shorter += count * std::min(left / std::max(time, 1.0), 1.0);
      left -= time;
    });
    return std::clamp(100 * shorter / jobs.Count(), 50.0, 99.99);
  }

  std::optional<BacklogChange> LongerJobs() {
    const Histogram& jobs = range_.profile.latencies;
    const double usual = MeanOf(baseline_.profile.latencies);
    const double occupied = 1.0 * StartOf(now_.busy) / std::max<uint64_t>(now_.started, 1);
    if (const std::string holds = WhatHolds(queue_.name());
        !holds.empty() && 2 * TimeOf(jobs) < StartOf(now_.busy) && occupied > kLeastFactor * usual)
      return BacklogChange{"longer_jobs", Ratio(occupied, usual), holds};
    if (usual == 0 || MeanOf(jobs) < kLeastFactor * usual) return std::nullopt;
    const double percentile = HeavyPercentile();
    const Nanos heavy = range_.profile.Percentile(percentile);
    const uint64_t few = jobs.CountFrom(Histogram::BucketOf(heavy / 2));
    const Nanos was = baseline_.profile.Percentile(50);
    std::string text =
        4 * few < jobs.Count() || few < 10
            ? fmt::format("{} {} about {}, where most took {}", CountText(few),
                          few == 1 ? "job took" : "jobs took", DurationText(heavy),
                          DurationText(was))
            : fmt::format("each takes longer: {}, up from {}",
                          DurationText(range_.profile.Percentile(50)), DurationText(was));
    Period finished = range_;
    finished.hang_is_over = true;
    const Verdict verdict = stitch::Explain(traffic_, finished, baseline_, percentile);
    if (!verdict.causes.empty()) {
      const Cause& cause = verdict.causes[0];
      text += fmt::format(", and {} of that is {}", Percent(std::min(cause.share, 1.0)),
                          Describe(cause));
      verdict_.examples = cause.examples;
    }
    return BacklogChange{"longer_jobs", Ratio(MeanOf(jobs), usual), text};
  }

  Results& results_;
  const Extent& extent_;
  const std::span<const QueueHistory> all_;
  const QueueHistory& queue_;
  const QueueHistory::Backlog& backlog_;
  const Traffic traffic_;
  const WindowRange growth_;  // Up to the worst.
  const Flow now_;
  const Flow before_;
  std::vector<Summary> summaries_;
  Period range_;
  Period baseline_;
  BacklogVerdict verdict_;
};

}  // namespace

std::string RepeatsText(const Flow& flow) {
  // A worker's death, or a retry, brings a message back once or twice.
  constexpr uint64_t kAgainAndAgain = 5;
  const uint64_t messages = flow.repeated.Distinct();
  if (messages == 0 || flow.again < kAgainAndAgain * messages) return "";
  return fmt::format("{} delivered again and again: {} times a second, which is {} of the jobs",
                     messages == 1 ? "one message is"
                                   : fmt::format("the same {}{} messages are",
                                                 messages < MessageSample::kMost ? "" : "roughly ",
                                                 CountText(messages)),
                     Count(flow.PerSecond(flow.again)), Percent(1.0 * flow.again / flow.started));
}

BacklogVerdict ExplainBacklog(Results& results, const Extent& extent,
                              std::span<const QueueHistory> all, const QueueHistory& queue,
                              const QueueHistory::Backlog& backlog) {
  return Explainer(results, extent, all, queue, backlog).Explain();
}

}  // namespace stitch
