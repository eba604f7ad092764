#include "query/answers/job_links.h"

#include <algorithm>
#include <deque>
#include <ranges>
#include <set>

#include "analysis/detect/timeline.h"
#include "analysis/join/piece.h"
#include "query/answers/json_writer.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

using Message = JobLinks::Message;

constexpr Nanos kClockError = 25 * kMillisecond;
constexpr Window kMargin =
    WindowOf(2 * kSecond);  // Between a time and the window that tells of it.
constexpr Window kLeastSearch = WindowOf(60 * kSecond);
constexpr Window kLongestRequest = WindowOf(600 * kSecond);
constexpr size_t kMostPostings = 1 << 18;  // Only messages that are all alike have so many.
constexpr size_t kMostJobsShown = 256;

struct Producer {
  std::optional<Nanos> put;
  std::optional<RequestId> request;
  bool proven = false;
  std::string_view missing;  // Why there is no request.
  bool in_trace = false;
  Nanos made = 0;  // The time of the put, as its request has it.
};

// The postings of some marks, over a time that grows.
class Search {
 public:
  Search(Results& results, const Extent& extent) : results_(results), extent_(extent) {}

  // For jobs that began at about the same time.
  void FindPuts(std::span<const Message* const> jobs) {
    const auto [first, last] = std::ranges::minmax(jobs, {}, &Message::time);
    WindowRange part = {WindowOf(first->time) - kMargin, WindowOf(last->time) + kMargin + 1};
    for (const Message* job : jobs) {
      Horizon& horizon = horizons_[job->queue];
      horizon.fetched = std::min(horizon.fetched, job->time - job->held);
      horizon.marks.insert(job->mark);
      horizon.all_ids &= (job->bits & kMarkIsOfId) != 0;
      postings_[job->mark];
    }
    const WindowRange own = part;
    for (Window length = kMargin; true; part = {part.begin - (length *= kSpanFactor), part.begin}) {
      const QueueCounts counts = CountsOf(part);
      if (part.begin == own.begin) AddWitnesses(counts);
      const auto has_puts = [&](const auto& queue) {
        return horizons_.contains(queue.first) && queue.second.put > 0;
      };
      if (std::ranges::any_of(counts.all(), has_puts) || part.begin == own.begin) Read(part);
      bool done = true;
      for (auto& [queue, horizon] : horizons_) {
        Advance(horizon, queue, counts, {part.begin, own.begin});
        done &= horizon.reached;
      }
      if (done || part.begin <= extent_.graphs_from || count_ > kMostPostings) break;
    }
    if (std::ranges::any_of(jobs,
                            [&](auto* job) { return CountOf(job->mark, Posting::kPut) == 0; }))
      FindIdleTimes({own.begin - kLeastSearch, own.end});
    // A request is filed when it ends, which may be after its job has.
    const auto lacks_request = [&](const Message* job) {
      return CountOf(job->mark, Posting::kPut) > CountOf(job->mark, Posting::kMade);
    };
    if (std::ranges::any_of(jobs, lacks_request))
      Read({own.end, own.end + kLongestRequest}, Posting::kMade);
  }

  // For messages that were put at about the same time.
  void FindStarts(std::span<const Message> puts) {
    for (const Message& put : puts) {
      postings_[put.mark];
    }
    const Window from = WindowOf(std::ranges::min(puts, {}, &Message::time).time) - kMargin;
    const auto has_run = [&](const Message& put) { return CountOf(put.mark, Posting::kRan) > 0; };
    WindowRange part = {from, from + kLeastSearch};
    for (; part.begin < extent_.windows.end && count_ <= kMostPostings;
         part = {part.end, part.end + Length(part) * kSpanFactor}) {
      // One more part has those that are redelivered.
      const bool last = std::ranges::all_of(puts, has_run);
      if (last) part.end = part.begin + kLongestRequest;
      Read(part);
      if (last) break;
    }
  }

  const std::vector<Posting>& Of(MessageMark mark) const { return postings_.at(mark); }

  // What a host sends after its windows are stored has no postings.
  bool LacksAHost(Window first, Window last) const {
    return !extent_.absences({first, std::min(last, extent_.windows.end) + 1}).empty();
  }

  Producer ProducerOf(const Message& job) const {
    const Horizon& horizon = horizons_.at(job.queue);
    const bool id = (job.bits & kMarkIsOfId) != 0;
    const std::vector<Posting>& all = Of(job.mark);
    const Nanos fetched = job.time - job.held;
    std::vector<const Posting*> puts;
    for (const Posting& one : all) {
      if (one.step == Posting::kPut && one.time <= fetched + kSecond) puts.push_back(&one);
    }
    if (puts.empty()) {
      if (job.mark != 0 && !IsRecent(job, horizon)) return {.missing = "too_old"};
      const bool absent = LacksAHost(WindowOf(fetched) - kLeastSearch, WindowOf(fetched));
      return {.missing = absent ? "host_absent" : "not_seen"};
    }
    const Posting* put = puts.size() == 1 ? puts[0] : horizon.reached ? InTurn(job) : nullptr;
    if (put == nullptr) return {.missing = "alike"};
    const Posting* made = nullptr;
    const auto distance = [&](const Posting* one) { return std::abs(one->time - put->time); };
    // The two times may have different estimates of their host's clock.
    const Nanos slack = CountOf(job.mark, Posting::kPut) == 1 ? kSecond : kClockError;
    for (const Posting& one : all) {
      if (one.step == Posting::kMade && distance(&one) <= slack &&
          (made == nullptr || distance(&one) < distance(made)))
        made = &one;
    }
    if (made == nullptr) {
      const bool absent = LacksAHost(WindowOf(put->time), WindowOf(put->time) + kMargin);
      return {.put = put->time, .missing = absent ? "host_absent" : "no_request"};
    }
    const bool alone =
        id || (horizon.reached && (IsOnlyStart(job) || (job.bits & kMessageCameBefore)));
    return {put->time,
            made->request,
            puts.size() == 1 && alone && !((job.bits | made->bits) & kMessageIsGuessed),
            "",
            (made->bits & Posting::kIsInTrace) != 0,
            made->time};
  }

 private:
  // How far back a queue's messages can have been put.
  struct Horizon {
    Nanos fetched = INT64_MAX;  // The first of the jobs was.
    std::set<MessageMark> marks;
    bool all_ids = true;
    std::set<MessageMark> witnesses;  // Others that began then.
    bool near = false;                // The next part is the last.
    bool reached = false;
    Nanos idled = INT64_MAX;  // By then most of its workers had had nothing to do.
  };

  // Whether it cannot have waited since before the results that are kept.
  bool IsRecent(const Message& job, const Horizon& horizon) const {
    const auto went_ahead = [&](MessageMark mark) {
      return CountOf(mark, Posting::kPut) == 1 &&
             std::ranges::any_of(Of(mark), [&](const Posting& one) {
               return one.step == Posting::kStart && one.time < job.time - job.held;
             });
    };
    return horizon.reached || horizon.idled <= job.time - job.held ||
           std::ranges::any_of(horizon.witnesses, went_ahead);
  }

  QueueCounts CountsOf(WindowRange range) {
    range = Common(range, {extent_.graphs_from, extent_.windows.end});
    QueueCounts counts;
    Window span = 1;
    while (span * kSpanFactor <= Length(range)) span *= kSpanFactor;
    if (Length(range) == 0) return counts;
    for (const WindowInfo& info : results_.BareTotals(range, span, {}))
      counts += info.head.latencies.queues();
    return counts;
  }

  // A broker that delivers unasked never says that a queue is empty.
  void FindIdleTimes(WindowRange range) {
    range = Common(range, {extent_.graphs_from, extent_.windows.end});
    if (Length(range) == 0) return;
    const auto is_idle = [](const auto& crew) {
      return 2 * crew.second.busy < crew.second.workers;
    };
    for (const WindowInfo& info : results_.BareTotals(range, kSpanFactor, {})) {
      for (const auto& [id, queue] : info.head.latencies.queues().all()) {
        const auto its = horizons_.find(id);
        if (its != horizons_.end() && !queue.crews.empty() &&
            std::ranges::all_of(queue.crews, is_idle))
          its->second.idled =
              std::min(its->second.idled, stitch::StartOf(info.window + kSpanFactor));
      }
    }
  }

  void AddWitnesses(const QueueCounts& counts) {
    for (auto& [id, horizon] : horizons_) {
      const auto queue = counts.all().find(id);
      if (queue == counts.all().end()) continue;
      for (const auto& [tier, crew] : queue->second.crews) {
        for (const auto [mark, time] : crew.starts.all()) {
          horizon.witnesses.insert(mark);
          postings_[mark];
        }
      }
    }
  }

  // Nothing that was put before the queue was empty can be these jobs'. Nor can what is far older
  // than most of the messages that were taken beside them.
  void Advance(Horizon& horizon, uint64_t id, const QueueCounts& counts, WindowRange searched) {
    const auto has_one_put = [&](MessageMark mark) { return CountOf(mark, Posting::kPut) == 1; };
    const auto has_put = [&](MessageMark mark) { return CountOf(mark, Posting::kPut) > 0; };
    const auto queue = counts.all().find(id);
    const Nanos empty = queue != counts.all().end() ? queue->second.empty_at : 0;
    const bool whole = searched.begin <= extent_.graphs_from;
    const bool all_found = std::ranges::all_of(horizon.marks, has_put);
    const bool witnessed =
        !horizon.witnesses.empty() && all_found &&
        2 * std::ranges::count_if(horizon.witnesses, has_one_put) >= std::ssize(horizon.witnesses);
    horizon.reached |= horizon.near || (horizon.all_ids && all_found) || (witnessed && whole);
    horizon.near = (empty != 0 && empty <= horizon.fetched + kClockError) ||
                   (witnessed && Length(searched) * kSpanFactor >= kLeastSearch);
    horizon.reached |= horizon.near && whole;
  }

  void Read(WindowRange range, std::optional<Posting::Step> only = {}) {
    std::vector<MessageMark> marks;
    std::ranges::copy(postings_ | std::views::keys, std::back_inserter(marks));
    range = Common(range, {extent_.graphs_from, extent_.windows.end});
    // In parts, so that messages which are all alike cannot fill the memory.
    for (; Length(range) > 0 && count_ <= kMostPostings; range.begin += kLongestRequest) {
      const WindowRange part = {range.begin, std::min(range.end, range.begin + kLongestRequest)};
      for (const Posting& one : results_.Postings(part, marks)) {
        if (only.value_or(one.step) == one.step) postings_[one.mark].push_back(one);
        ++count_;
      }
    }
    for (std::vector<Posting>& some : postings_ | std::views::values) std::ranges::sort(some);
  }

  size_t CountOf(MessageMark mark, Posting::Step step) const {
    return std::ranges::count(Of(mark), step, &Posting::step);
  }

  // Its worker told of it a little before or after.
  const Posting* StartOf(const Message& job) const {
    const Posting* nearest = nullptr;
    for (const Posting& one : Of(job.mark)) {
      if (one.step == Posting::kStart &&
          (nearest == nullptr ||
           std::abs(one.time - job.time) < std::abs(nearest->time - job.time)))
        nearest = &one;
    }
    return nearest;
  }

  // Other tiers may each get a copy. In its own, an earlier start may have had the one put.
  bool IsOnlyStart(const Message& job) const {
    const Posting* own = StartOf(job);
    return own == nullptr || std::ranges::none_of(Of(job.mark), [&](const Posting& one) {
             return one.step == Posting::kStart && one.request.hash == own->request.hash &&
                    &one < own;
           });
  }

  // Of messages that are alike, the first start has the first put.
  const Posting* InTurn(const Message& job) const {
    const Posting* const own = StartOf(job);
    std::deque<const Posting*> puts;
    for (const Posting& one : Of(job.mark)) {
      if (one.step == Posting::kPut) puts.push_back(&one);
    }
    for (const Posting& one : Of(job.mark)) {
      if (one.step != Posting::kStart) continue;
      const bool waits = !puts.empty() && puts.front()->time <= one.time + kClockError;
      if (&one == own) return waits ? puts.front() : nullptr;
      if (waits) puts.pop_front();
    }
    return nullptr;
  }

  Results& results_;
  const Extent& extent_;
  std::map<MessageMark, std::vector<Posting>> postings_;  // Each in the order of time.
  size_t count_ = 0;
  std::map<uint64_t, Horizon> horizons_;
};

// By the jobs' places in the list.
std::vector<Producer> ProducersOf(Results& results, const Extent& extent,
                                  const std::vector<const Message*>& jobs) {
  std::vector<size_t> order(jobs.size());
  std::ranges::copy(std::views::iota(size_t{0}, jobs.size()), order.begin());
  std::ranges::sort(order, {}, [&](size_t job) { return std::pair(jobs[job]->time, job); });
  std::vector<Producer> producers(jobs.size());
  for (auto first = order.begin(); first != order.end();) {
    const auto past = std::find_if(first, order.end(), [&](size_t job) {
      return jobs[job]->time - jobs[*first]->time > stitch::StartOf(kLongestRequest);
    });
    std::vector<const Message*> some;
    std::transform(first, past, std::back_inserter(some), [&](size_t job) { return jobs[job]; });
    Search search(results, extent);
    search.FindPuts(some);
    for (; first != past; ++first) producers[*first] = search.ProducerOf(*jobs[*first]);
  }
  return producers;
}

void WriteWait(JsonWriter& json, const Message& job, std::optional<Nanos> put) {
  json.Field("queue", job.name);
  put ? json.Field("queued_ns", std::max(job.time - *put, job.held))
      : json.Field("queued_ns", nullptr);
}

void WriteProducer(JsonWriter& json, const Message& job, const Producer& producer) {
  WriteWait(json, job, producer.put);
  json.Field("held_ns", job.held)
      .Optional("producer", producer.request ? IdText(*producer.request) : "")
      .Optional("producer_evidence", std::string_view(!producer.request ? ""
                                                      : producer.proven ? "proven"
                                                                        : "inferred"))
      .IfAny("producer_missing", producer.missing)
      .IfAny("redelivered", (job.bits & kMessageCameBefore) != 0);
}

// That in which its spans are, unless that is one of their own.
void WriteTrace(JsonWriter& json, std::string_view field, Results& results, RequestId id) {
  const std::optional<Bytes> graph = results.Graph(id);
  if (!graph) return;
  ForEachRequest(graph->view(), [&](const Request& request) {
    const auto nodes = OwnNodes(request);
    const auto first =
        std::ranges::find_if(nodes, [](const Node& node) { return node.hop.trace != TraceId{}; });
    if (first != nodes.end() && first->hop.sampled) json.Field(field, TraceText(first->hop.trace));
  });
}

// The jobs that have run some messages. A job is a request's only if it would say so itself.
struct Runs {
  Runs(Results& results, const Extent& extent, std::span<const Message> puts)
      : search(results, extent) {
    search.FindStarts(puts);
    std::vector<const Message*> asked;
    for (const Message& put : puts) {
      if (by_mark.contains(put.mark)) continue;
      for (const Posting& one : search.Of(put.mark)) {
        if (one.step != Posting::kRan || one.time < put.time - kSecond ||
            ids.size() == 4 * std::max(kMostJobsShown, puts.size()))
          continue;
        by_mark.emplace(put.mark, runs.size());
        asked.push_back(
            &runs.emplace_back(Message{put.queue, put.name, put.mark, one.bits, one.time}));
        ids.push_back(one.request);
      }
    }
    producers = ProducersOf(results, extent, asked);
  }

  Search search;
  std::multimap<MessageMark, size_t> by_mark;  // Places in the next three.
  std::deque<Message> runs;
  std::vector<RequestId> ids;
  std::vector<Producer> producers;
};

std::span<const Message> ShownOf(std::span<const Message> puts) {
  return puts.first(std::min(puts.size(), kMostJobsShown));
}

// `traces` has the jobs' trace ids, if those are wanted.
void WriteJobs(JsonWriter& json, const Runs& found, RequestId id, std::span<const Message> all,
               Results* traces) {
  const auto& runs = found.runs;
  const auto& ids = found.ids;
  const auto& producers = found.producers;
  json.Field("messages", all.size()).Field("jobs", [&] {
    std::set<size_t> shown;
    json.Array(ShownOf(all), [&](const Message& put) {
      bool ran = false;
      for (auto [run, past] = found.by_mark.equal_range(put.mark); run != past; ++run) {
        const size_t at = run->second;
        if (producers[at].request != id || std::abs(producers[at].made - put.time) > kClockError)
          continue;
        ran = true;
        if (!shown.insert(at).second) continue;
        json.Object([&] {
          json.Field("id", IdText(ids[at])).Field("state", "ran");
          WriteWait(json, runs[at], put.time);
          json.Field("evidence", producers[at].proven ? "proven" : "inferred");
          if (traces != nullptr && (runs[at].bits & Posting::kIsInTrace))
            WriteTrace(json, "trace_id", *traces, ids[at]);
        });
      }
      if (ran) return;
      const auto& its = found.search.Of(put.mark);
      const auto start = std::ranges::find_if(its, [&](const Posting& one) {
        return one.step == Posting::kStart && one.time >= put.time - kClockError;
      });
      const bool alike =
          put.mark == 0 || std::ranges::count(its, Posting::kPut, &Posting::step) > 1;
      const bool taken = start != its.end() && !alike;
      const bool unknown =
          alike || (!taken && found.search.LacksAHost(WindowOf(put.time), INT64_MAX));
      json.Object([&] {
        json.Field("id", nullptr)
            .Field("state", unknown ? "unknown"
                            : taken ? "taken"
                                    : "not_taken");
        WriteWait(json, {.name = put.name, .time = taken ? start->time : 0},
                  taken ? std::optional(put.time) : std::nullopt);
        json.Field("evidence", nullptr);
      });
    });
  });
}

Message MessageOf(const Hop& hop, const QueueNote& note) {
  const Route& queue = note.step == QueueNote::kRun ? hop.route : note.queue;
  return {
      queue.id, EndpointName(queue), note.mark, note.bits, WrappingSum(note.time, hop.clock_offset),
      note.held};
}

}  // namespace

void JobLinks::Note(const Request& request) {
  const Hop& root = request.nodes.front().hop;
  if (IsJob(root)) jobs_[request.id] = MessageOf(root, DecodeQueueNotes(root.queue_notes)[0]);
  if (for_spans_) NotePuts(request);
}

void JobLinks::NoteWithJobs(const Request& request) {
  Note(request);
  NotePuts(request);
}

void JobLinks::NotePuts(const Request& request) {
  puts_.erase(request.id);
  for (const Node& node : OwnNodes(request)) {
    for (const QueueNote& note : DecodeQueueNotes(node.hop.queue_notes)) {
      if (note.step == QueueNote::kPut) puts_[request.id].push_back(MessageOf(node.hop, note));
    }
  }
}

void JobLinks::AddTo(Results& results, std::string& lines) const {
  if (jobs_.empty() && puts_.empty()) return;
  constexpr std::string_view kBeforeId = R"({"id":")";
  std::vector<std::pair<std::string_view, std::optional<RequestId>>> listed;
  std::vector<const Message*> jobs;
  std::vector<Message> all_puts;
  for (std::string_view rest = lines; !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(rest.size(), line.size() + 1));
    const std::string_view id = line.substr(kBeforeId.size());
    listed.emplace_back(line, ParseId(id.substr(0, id.find('"'))));
    const auto job = jobs_.find(listed.back().second.value_or(RequestId()));
    if (job != jobs_.end()) jobs.push_back(&job->second);
    if (const auto puts = puts_.find(listed.back().second.value_or(RequestId()));
        puts != puts_.end())
      std::ranges::copy(ShownOf(puts->second), std::back_inserter(all_puts));
  }
  const Extent extent = results.GetExtent();
  const std::vector<Producer> producers = ProducersOf(results, extent, jobs);
  std::optional<Runs> runs;
  if (!all_puts.empty()) runs.emplace(results, extent, all_puts);
  std::string whole;
  for (auto producer = producers.begin(); const auto& [line, parsed] : listed) {
    const RequestId id = parsed.value_or(RequestId());
    std::string more;
    JsonWriter json(more);
    if (const auto job = jobs_.find(id); job != jobs_.end()) {
      WriteProducer(json, job->second, *producer);
      if (for_spans_ && producer->in_trace)
        WriteTrace(json, "producer_trace_id", results, *producer->request);
      ++producer;
    }
    if (const auto puts = puts_.find(id); puts != puts_.end())
      WriteJobs(json, *runs, id, puts->second, for_spans_ ? &results : nullptr);
    whole.append(line.substr(0, line.size() - 1)).append(more.empty() ? "" : ",");
    whole.append(more).append("}\n");
  }
  lines = std::move(whole);
}

}  // namespace stitch
