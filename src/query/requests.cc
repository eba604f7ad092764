#include <algorithm>
#include <cstdio>
#include <deque>
#include <map>
#include <tuple>

#include "join/graphs.h"
#include "query/answers.h"
#include "query/parameters.h"
#include "query/reading.h"
#include "query/request_json.h"

namespace stitch {
namespace {

// A page that is full goes on to the end of its window if it can, or the next would read that
// again.
constexpr size_t kPageBytes = 4 << 20;
constexpr size_t kLargestPage = 32 << 20;
constexpr Nanos kPageTime = 2 * kSecond;
constexpr uint64_t kMaxSlowest = 10'000;

std::string LineOf(const Request& request, bool final, bool detail = false) {
  std::string line;
  JsonWriter json(line);
  json.Line([&] { WriteRequest(json, request, final, detail); });
  return line;
}

using Outline = join::StoredRequests::Outline;

// Requests are listed in this order. A cursor is a place in it, not a count, so a provisional
// window that changes between two pages repeats no request.
using Place = std::tuple<Window, Nanos, uint64_t>;
Place PlaceOf(const Outline& request) {
  return {request.id.window, request.start, request.id.hash};
}

struct Filter {
  bool Passes(const Outline& request) const {
    return request.latency >= least && (!entry || request.entry == *entry);
  }

  Nanos least = 0;
  std::optional<std::string> entry;
};

// The requests of one window that pass a filter. None is decoded until it is asked for.
class Candidates {
 public:
  struct One : Outline {
    const Request& Decode() const { return stored->Decode(index); }

    join::StoredRequests* stored = nullptr;
  };

  Candidates(std::vector<Bytes> graphs, const Filter& filter) : graphs_(std::move(graphs)) {
    for (const Bytes& part : graphs_) {
      join::StoredRequests& stored = stored_.emplace_back(part.view());
      for (const Outline& request : stored.Outlines()) {
        if (filter.Passes(request)) list_.push_back({request, &stored});
      }
    }
  }

  std::vector<One>& list() { return list_; }

 private:
  std::vector<Bytes> graphs_;
  std::deque<join::StoredRequests> stored_;
  std::vector<One> list_;
};

// Visits the requests of each window that pass, and perhaps some that are a little too fast. It
// reads only the slow graphs if they will do.
void ForEachWithRequests(
    Results& results, std::span<const WindowInfo> windows, Filter filter,
    const std::function<void(const WindowInfo&, std::vector<Candidates::One>&)>& visit) {
  const int bucket = Histogram::BucketOf(filter.least);
  filter.least = Histogram::LowerBound(bucket);
  const auto wanted = [&](const WindowInfo& info) {
    return info.head.latencies.Of(filter.entry).CountFrom(bucket);
  };
  const auto only_some = [&](const WindowInfo& info) { return wanted(info) < info.head.requests; };
  std::vector<Window> partly;
  for (const WindowInfo& info : windows) {
    if (wanted(info) > 0 && only_some(info)) partly.push_back(info.window);
  }
  std::vector<std::vector<Bytes>> slow = results.SlowGraphs(partly, filter.least);
  auto next = slow.begin();
  for (const WindowInfo& info : windows) {
    if (wanted(info) == 0) continue;
    Candidates some(only_some(info) ? std::move(*next++) : std::vector<Bytes>(), filter);
    if (some.list().size() >= wanted(info)) {
      visit(info, some.list());
    } else {
      visit(info, Candidates(results.Graphs(info.window, false), filter).list());
    }
  }
}

Page ListAll(Results& results, WindowRange range, const Filter& filter,
             const std::optional<std::string>& after) {
  Place last{INT64_MIN, 0, 0};
  if (after) {
    auto& [window, start, hash] = last;
    if (std::sscanf(after->c_str(), "%10lx_%lx_%lx_%10lx", &window, &start, &hash, &range.end) !=
        4) {
      throw UsageError("after: \"{}\" is not from an earlier page", Printable(*after));
    }
    const WindowRange kept = results.GetExtent().windows;
    range = {std::max(window, kept.begin), std::min(range.end, kept.end)};
  }
  Page page;
  const Nanos deadline = SteadyClock() + kPageTime;
  const auto add = [&](const WindowInfo& info, std::vector<Candidates::One>& requests) {
    std::erase_if(requests, [&](const Outline& request) {
      return !filter.Passes(request) || PlaceOf(request) <= last;
    });
    std::ranges::sort(requests, {}, PlaceOf);
    JsonWriter json(page.lines);
    for (const Candidates::One& request : requests) {
      json.Line([&] { WriteRequest(json, request.Decode(), info.final, false); });
      last = PlaceOf(request);
      if (page.lines.size() >= kLargestPage) break;
    }
  };
  ForEachWindow(results, range, [&](const WindowInfo& info) {
    ForEachWithRequests(results, {&info, 1}, filter, add);
    if (page.lines.size() < kPageBytes && (page.lines.empty() || SteadyClock() < deadline))
      return true;
    const auto& [window, start, hash] = last;
    page.next =
        fmt::format("{:x}_{:x}_{:x}_{:x}", window, static_cast<uint64_t>(start), hash, range.end);
    return false;
  });
  return page;
}

// Heads say how slow the slowest request of a span of windows is. So spans are opened, and windows
// read, slowest first, until none can have a request for the list.
class SlowestSearch {
 public:
  SlowestSearch(Results& results, Filter filter, size_t count)
      : results_(results), filter_(std::move(filter)), count_(count) {}

  Page List(WindowRange range) {
    const Histogram all = Open(range);
    int least = Histogram::BucketOf(filter_.least);
    while (all.CountFrom(least + 1) >= count_) ++least;
    filter_.least = std::max(filter_.least, Histogram::LowerBound(least));
    std::vector<WindowInfo> windows;
    while (!spans_.empty() && -spans_.begin()->first.first >= filter_.least) {
      Span span = std::move(spans_.extract(spans_.begin()).mapped());
      if (span.windows.end - span.windows.begin > 1) {
        Open(span.windows);
      } else {
        windows.push_back(std::move(span.total));
        --unread_;
      }
      if (windows.size() == kWindowsAtOnce) Read(std::exchange(windows, {}));
    }
    Read(windows);
    Page page;
    for (const auto& [key, line] : slowest_) page.lines += line;
    return page;
  }

 private:
  static constexpr Window kMostParts = 512;
  static constexpr size_t kWindowsAtOnce = 8;

  struct Span {
    WindowRange windows;
    WindowInfo total;
  };

  // Returns the latencies of the whole range.
  Histogram Open(WindowRange range) {
    Window length = 1;
    while ((range.end - range.begin) / length > kMostParts) length *= kSpanFactor;
    Histogram all;
    for (WindowInfo& total : results_.Totals(range, length)) {
      const Histogram latencies = total.head.latencies.Of(filter_.entry);
      all += latencies;
      const Nanos slowest = total.head.latencies.SlowestOf(filter_.entry);
      if (latencies.Count() == 0 || slowest < filter_.least) continue;
      const WindowRange windows{std::max(total.window, range.begin),
                                std::min(total.window + length, range.end)};
      total.window = windows.begin;
      spans_.emplace(std::pair(-slowest, windows.begin), Span{windows, std::move(total)});
      // Each span has a request as slow as its key, so those before the last fill the list.
      if (spans_.size() > unread_) spans_.erase(std::prev(spans_.end()));
    }
    return all;
  }

  void Read(const std::vector<WindowInfo>& windows) {
    ForEachWithRequests(results_, windows, filter_, [&](const WindowInfo& info, auto& requests) {
      std::ranges::sort(requests, std::greater(), &Outline::latency);
      for (const Candidates::One& request : requests) Add(request, info.final);
    });
  }

  void Add(const Candidates::One& request, bool final) {
    if (!filter_.Passes(request)) return;
    slowest_[{-request.latency, request.id}] = LineOf(request.Decode(), final);
    if (slowest_.size() > count_) slowest_.erase(std::prev(slowest_.end()));
    if (slowest_.size() == count_) filter_.least = -slowest_.rbegin()->first.first;
  }

  Results& results_;
  Filter filter_;  // Its `least` rises as the list fills.
  size_t count_;
  size_t unread_ = count_;  // No more windows than this can still be needed.
  // Both in the order of the list: by the negative of the latency, and then by time.
  std::map<std::pair<Nanos, Window>, Span> spans_;
  std::map<std::pair<Nanos, RequestId>, std::string> slowest_;
};

}  // namespace

Page AnswerRequests(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question, {"range", "slowest", "slower_than", "entry", "after"}, now);
  const auto slowest = parameters.Count("slowest", kMaxSlowest);
  const Filter filter{parameters.Duration("slower_than").value_or(0), parameters.Text("entry")};
  const Extent extent = results.GetExtent();
  std::string note;
  const WindowRange range =
      Kept(parameters.Range("range", extent.windows).value_or(extent.windows), extent, note);
  if (range.begin < std::min(range.end, extent.graphs_from)) {
    AddNote(note, fmt::format("Of the requests before {}, all but the slow ones have expired.",
                              TimeText(StartOf(extent.graphs_from))));
  }
  Page page = slowest ? SlowestSearch(results, filter, *slowest).List(range)
                      : ListAll(results, range, filter, parameters.Text("after"));
  if (filter.entry && page.lines.empty()) {
    AddNote(note, fmt::format("No such request entered at tier \"{}\".", Printable(*filter.entry)));
  }
  page.note = note;
  return page;
}

Page AnswerShow(Results& results, const Question& question, Nanos now) {
  Page page;
  WithRequest(
      results, Parameters(question, {"id"}, now).Id(),
      [&](const Request& request, bool final) { page.lines = LineOf(request, final, true); });
  return page;
}

}  // namespace stitch
