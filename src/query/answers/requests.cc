#include <algorithm>
#include <cstdio>
#include <deque>
#include <map>
#include <set>
#include <tuple>

#include "analysis/graph/doubts.h"
#include "query/answers/answers.h"
#include "query/answers/bookmarks.h"
#include "query/answers/job_links.h"
#include "query/answers/list_bounds.h"
#include "query/answers/parameters.h"
#include "query/answers/reading.h"
#include "query/answers/request_json.h"
#include "query/answers/selection.h"
#include "query/answers/traffic_sums.h"
#include "query/answers/with_supplements.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

constexpr size_t kPageBytes = 4 << 20;
// Windows are read together while they are this small, or a quiet system would take a round for
// each.
constexpr uint64_t kRequestsAtOnce = 1024;
constexpr uint64_t kRequestsSearched = 8192;  // The same, where few of them are wanted.
constexpr Window kQuietWindowsAtOnce = 256;
constexpr size_t kWindowsAtOnce = 64;
constexpr Window kIndexesAtOnce = 4096;
constexpr Nanos kTraceSearch = 5 * kSecond;
constexpr uint64_t kMaxSlowest = 10'000;

// Of all latencies, and with no regard to the selector.
Outcomes OutcomesIn(const WindowInfo& info, const RequestFilter& filter) {
  return info.head.latencies.OutcomesOf({.entry = filter.entry, .origin = filter.origin});
}

// How the graphs that were read fell short of their windows' counts.
struct Shortfall {
  void operator|=(const Shortfall& other) {
    any |= other.any;
    provisional |= other.provisional;
  }

  bool any = false;
  bool provisional = false;
};

// Visits the requests of each window that pass, and perhaps some that are a little too fast. It
// reads only the slow graphs if they will do. Returns whether some window had fewer than it should.
// All that pass are at the `peaks`, if there are any.
Shortfall ForEachWithRequests(Results& results, std::span<const WindowInfo> windows,
                              const RequestFilter& exact, std::span<const Peak> peaks,
                              const std::function<void(const WindowInfo&, WindowRequests)>& visit) {
  const int bucket = Histogram::BucketOf(exact.least);
  RequestFilter filter = exact;
  filter.least = Histogram::LowerBound(bucket);
  const auto wanted = [&](const WindowInfo& info) {
    return OutcomesIn(info, filter).histogram.CountFrom(bucket);
  };
  const auto only_some = [&](const WindowInfo& info) { return wanted(info) < info.head.requests; };
  std::vector<Window> partly;
  for (const WindowInfo& info : windows) {
    if (wanted(info) > 0 && only_some(info)) partly.push_back(info.window);
  }
  std::vector<Picked> slow = results.PickAt(peaks, partly, exact, true);
  std::map<Window, WindowRequests> at_hand;
  std::deque<const WindowInfo*> whole;
  for (auto next = slow.begin(); const WindowInfo& info : windows) {
    if (wanted(info) == 0) continue;
    const bool has_all = only_some(info) && next->whole;
    WindowRequests some(only_some(info) ? std::move(*next++) : Picked(), filter);
    if (has_all || some.candidates() >= wanted(info)) {
      at_hand.emplace(info.window, std::move(some));
    } else {
      whole.push_back(&info);
    }
  }
  std::deque<Picked> read;  // Of the first of those.
  Shortfall fell_short;
  for (const WindowInfo& info : windows) {
    if (wanted(info) == 0) continue;
    if (auto found = at_hand.extract(info.window)) {
      visit(info, std::move(found.mapped()));
      continue;
    }
    if (read.empty()) {
      std::vector<Window> together;
      for (uint64_t requests = 0; !whole.empty() && requests < kRequestsSearched;
           whole.pop_front()) {
        together.push_back(whole.front()->window);
        requests += whole.front()->head.requests;
      }
      std::ranges::move(results.PickAt(peaks, together, exact, false), std::back_inserter(read));
    }
    WindowRequests all(std::move(read.front()), filter);
    read.pop_front();
    fell_short |=
        {all.candidates() < wanted(info), IsNotShownYet(info, wanted(info), all.candidates())};
    visit(info, std::move(all));
  }
  return fell_short;
}

// As ForEachWindow, but passes over those that the indexes rule out. After each long stretch it
// calls `reached`, which may end the search too.
void ForEachLikelyWindow(Results& results, WindowRange range, const Selector& selector,
                         const std::function<bool(WindowInfo&)>& visit,
                         const std::function<bool(Window)>& reached) {
  if (selector.empty()) return ForEachWindow(results, range, visit, kQuietWindowsAtOnce);
  bool more = true;
  while (more && range.begin < range.end) {
    const Window end = std::min(range.end, range.begin + kIndexesAtOnce);
    const std::vector<Window> likely =
        results.WindowsThatMayHold({std::exchange(range.begin, end), end}, selector.Keys());
    for (auto first = likely.begin(); more && first != likely.end();) {
      const auto past = std::upper_bound(first, likely.end(), *first + kQuietWindowsAtOnce);
      ForEachWindow(results, {*first, *std::prev(past) + 1}, [&](WindowInfo& info) {
        return more = !std::binary_search(first, past, info.window) || visit(info);
      });
      first = past;
    }
    more = more && (end == range.end || reached(end));
  }
}

// One page of all the requests that pass, in time order.
class Listing {
 public:
  Listing(Results& results, Bookmarks& bookmarks, RequestFilter filter, Detail detail, Nanos now,
          Nanos page_time)
      : results_(results),
        bookmarks_(bookmarks),
        filter_(std::move(filter)),
        detail_(detail),
        now_(now),
        deadline_(SteadyClock() + page_time) {}

  Page First(WindowRange range, const Extent& extent) {
    bounds_ = ListBounds::Of(range, extent);
    return Linked(Fill(range));
  }

  Page After(const std::string& cursor, const Extent& extent) {
    bounds_ = ListBounds::In(cursor);
    auto& [window, start, hash] = last_;
    if (std::sscanf(cursor.c_str(), "%10lx_%lx_%lx", &window, &start, &hash) != 3) {
      RefuseCursor(cursor);
    }
    bounds_.RequireKnown(extent);
    const Window from = window;
    WindowRange range{std::max(from, extent.windows.begin),
                      std::min(bounds_.end, extent.windows.end)};
    if (std::optional<WindowRequests> rest = bookmarks_.Take({cursor, filter_})) {
      range.begin = std::max(range.begin, window + 1);
      Write(std::move(*rest), window < extent.final_before, true);
    }
    Page page = Linked(Fill(range));
    const Window graphs_from = fell_short_.any ? results_.GetExtent().graphs_from : 0;
    if (graphs_from > std::max(from, bounds_.graphs_from)) {
      page.missing =
          fmt::format("of the requests before {}, all but the slow ones expired while it was read",
                      TimeText(StartOf(graphs_from)));
    } else if (fell_short_.provisional) {
      page.missing = kNotShownYet;
    } else {
      page.missing = ExpiredSince(from, extent);
    }
    return page;
  }

  Shortfall fell_short() const { return fell_short_; }

 private:
  // A cursor is a place in the order, not a count, so a provisional window that changes between two
  // pages repeats no request.
  using Place = std::tuple<Window, Nanos, uint64_t>;
  static Place PlaceOf(const RequestOutline& request) {
    return {request.id.window, request.start, request.id.hash};
  }

  Page Linked(Page page) {
    links_.AddTo(results_, page.lines);
    return page;
  }

  Page Fill(WindowRange range) {
    if (!page_.next.empty()) return std::move(page_);
    const auto add = [&](const WindowInfo& info, WindowRequests requests) {
      if (!page_.next.empty()) return;
      std::erase_if(requests.list(), [&](const RequestOutline& request) {
        return !filter_.Passes(request) || !filter_.IsAtTheFront(request) ||
               PlaceOf(request) <= last_;
      });
      std::ranges::sort(requests.list(), std::greater(), PlaceOf);
      if (!requests.list().empty()) Write(std::move(requests), info.final, info.stored());
    };
    std::vector<WindowInfo> unread;
    uint64_t in_unread = 0;
    const auto read = [&] {
      fell_short_ |= ForEachWithRequests(results_, std::exchange(unread, {}), filter_, {}, add);
      in_unread = 0;
    };
    const auto next = [&](WindowInfo& info) {
      const bool full = in_unread + info.head.requests >
                            (filter_.selector.empty() ? kRequestsAtOnce : kRequestsSearched) ||
                        unread.size() == kQuietWindowsAtOnce;
      if (full && !unread.empty()) {
        read();
        // Even with no line yet, or a filter that few pass would outlast any caller's patience.
        if (page_.next.empty() && SteadyClock() >= deadline_) EndAt({info.window, INT64_MIN, 0});
      }
      in_unread += info.head.requests;
      unread.push_back(std::move(info));
      return page_.next.empty();
    };
    ForEachLikelyWindow(results_, range, filter_.selector, next, [&](Window window) {
      read();
      if (page_.next.empty() && SteadyClock() >= deadline_) EndAt({window, INT64_MIN, 0});
      return page_.next.empty();
    });
    if (page_.next.empty()) read();
    return std::move(page_);
  }

  // Takes requests from the back of the list, and ends the page if it is full.
  void Write(WindowRequests requests, bool final, bool stored) {
    JsonWriter json(page_.lines);
    auto& list = requests.list();
    for (; !list.empty() && page_.lines.size() < kPageBytes; list.pop_back()) {
      const Request& request = list.back().Decode();
      json.Line([&] { WriteRequest(json, request, final, detail_); });
      links_.Note(request);
      last_ = PlaceOf(list.back());
    }
    if (page_.lines.size() < kPageBytes) return;
    EndAt(last_);
    if (stored) bookmarks_.Put({page_.next, filter_}, std::move(requests), now_);
  }

  void EndAt(const Place& place) {
    const auto& [window, start, hash] = place;
    page_.next =
        fmt::format("{:x}_{:x}_{:x}{}", window, static_cast<uint64_t>(start), hash, bounds_.Text());
  }

  Results& results_;
  Bookmarks& bookmarks_;
  RequestFilter filter_;
  Detail detail_;
  Nanos now_;
  Nanos deadline_;
  ListBounds bounds_;
  Place last_{INT64_MIN, 0, 0};
  Page page_;
  JobLinks links_{detail_ == Detail::kSpans};
  Shortfall fell_short_;
};

// Peaks say where the slowest requests are. It takes ever more of them, and reads from their
// windows what is slower than the last, until that fills the list. Mostly the first few do.
class SlowestSearch {
 public:
  SlowestSearch(Results& results, const Extent& extent, RequestFilter filter, Detail detail,
                size_t count)
      : results_(results),
        upgraded_at_(extent.upgraded_at),
        thinned_before_(extent.thinned.end),
        filter_(std::move(filter)),
        detail_(detail),
        count_(count) {}

  // `heads` are the range's.
  Page List(WindowRange range, const EntryLatencies& heads) {
    const Histogram all =
        heads.OutcomesOf({.entry = filter_.entry, .origin = filter_.origin}).histogram;
    int least = Histogram::BucketOf(filter_.least);
    // Thinned results have too few of the requests that their heads count.
    const bool counted =
        filter_.selector.empty() && filter_.front.empty() && range.begin >= thinned_before_;
    while (counted && all.CountFrom(least + 1) >= count_) ++least;
    filter_.least = std::max(filter_.least, Histogram::LowerBound(least));
    for (size_t most = count_ + count_ / 4 + 4; all.CountFrom(least) > 0; most *= 4) {
      const std::vector<Peak> peaks = results_.PeaksOf(range, filter_, most);
      const Nanos floor = peaks.size() < most ? 0 : peaks.back().latency + 1;
      ReadFrom(floor, peaks, range);
      if (filter_.least >= floor) break;
    }
    Page page;
    size_t bytes = 0;
    for (const auto& [key, line] : slowest_) bytes += line.size();
    page.lines.reserve(bytes);
    while (!slowest_.empty()) page.lines += slowest_.extract(slowest_.begin()).mapped();
    links_.AddTo(results_, page.lines);
    return page;
  }

  Shortfall fell_short() const { return fell_short_; }

 private:
  // In ever larger parts, since what one finds may spare the next.
  void ReadFrom(Nanos floor, std::span<const Peak> peaks, WindowRange range) {
    size_t at_once = floor > 0 ? kWindowsAtOnce : kWindowsAtOnce / 8;
    std::set<Window> met;
    std::set<Window> unread;
    for (const auto& [window, latency, layout, partition] : peaks) {
      if (latency < std::max(floor, filter_.least)) break;
      if (met.insert(window).second && MayHold(window, range)) unread.insert(window);
      if (unread.size() < at_once) continue;
      Read(std::exchange(unread, {}), floor, peaks);
      at_once = std::min<size_t>(2 * at_once, kQuietWindowsAtOnce);
    }
    Read(unread, floor, peaks);
  }

  // Peaks know no trace and few clients, and those of earlier releases nothing of a selector.
  bool MayHold(Window window, WindowRange range) {
    const Selector& selector = filter_.selector;
    if (!selector.is_of_id() && !selector.client && (selector.empty() || window >= upgraded_at_))
      return true;
    const Window first = window - (window - range.begin) % kIndexesAtOnce;
    const auto [likely, added] = likely_.try_emplace(first);
    if (added) {
      likely->second = results_.WindowsThatMayHold(
          {first, std::min(first + kIndexesAtOnce, range.end)}, selector.Keys());
    }
    return std::ranges::binary_search(likely->second, window);
  }

  void Read(const std::set<Window>& windows, Nanos floor, std::span<const Peak> peaks) {
    std::vector<WindowRange> runs;
    for (const Window window : windows) {
      if (runs.empty() || runs.back().end != window) runs.push_back({window, window});
      ++runs.back().end;
    }
    std::vector<WindowInfo> infos;
    for (auto& some : results_.TotalsEach(runs, std::vector<Window>(runs.size(), 1), {}))
      std::ranges::move(some, std::back_inserter(infos));
    RequestFilter filter = filter_;
    filter.least = std::max(filter.least, floor);
    fell_short_ |= ForEachWithRequests(
        results_, infos, filter, peaks, [&](const WindowInfo& info, auto requests) {
          std::ranges::sort(requests.list(), std::greater(), &RequestOutline::latency);
          for (const WindowRequests::One& request : requests.list()) Add(request, info.final);
        });
  }

  void Add(const WindowRequests::One& request, bool final) {
    if (!filter_.Passes(request) || !filter_.IsAtTheFront(request)) return;
    const Request& decoded = request.Decode();
    slowest_[{-request.latency, request.id}] = RequestLine(decoded, final, detail_);
    links_.Note(decoded);
    if (slowest_.size() > count_) slowest_.erase(std::prev(slowest_.end()));
    if (slowest_.size() == count_) filter_.least = -slowest_.rbegin()->first.first;
  }

  Results& results_;
  Window upgraded_at_;
  Window thinned_before_;
  RequestFilter filter_;  // Its `least` rises as the list fills.
  Detail detail_;
  size_t count_;
  JobLinks links_{detail_ == Detail::kSpans};
  Shortfall fell_short_;
  std::map<Window, std::vector<Window>> likely_;  // By the first of kIndexesAtOnce.
  // In the order of the list: by the negative of the latency, and then by time.
  std::map<std::pair<Nanos, RequestId>, std::string> slowest_;
};

// Of the latest window that has any, since a request is mostly looked up soon after it was made.
RequestId SlowestWithTrace(Results& results, const TraceId& trace) {
  const Extent extent = results.GetExtent();
  const RequestFilter filter{.selector = {.trace = trace}};
  const Nanos deadline = SteadyClock() + kTraceSearch;
  Window end = extent.windows.end;
  for (; end > extent.graphs_from && SteadyClock() < deadline; end -= kQuietWindowsAtOnce) {
    const WindowRange part{std::max(end - kQuietWindowsAtOnce, extent.graphs_from), end};
    const std::vector<Window> likely = results.WindowsThatMayHold(part, filter.selector.Keys());
    for (auto window = likely.rbegin(); window != likely.rend() && SteadyClock() < deadline;
         ++window) {
      WindowRequests found(std::move(results.Pick({&*window, 1}, filter, false)[0]), filter);
      if (!found.list().empty())
        return std::ranges::max(found.list(), {}, &RequestOutline::latency).id;
    }
  }
  throw NotFound(
      "no request since {} has the trace id {}; collectors send them with --name-routes, and "
      "`requests --trace-id` searches any range",
      TimeText(StartOf(std::max(end, extent.graphs_from))), TraceText(trace));
}

// Its callee may be in a supplement.
bool HasCallWithoutCallee(const Request& request) {
  size_t calls = 0;
  size_t callees = 0;
  for (const Node& node : OwnNodes(request)) {
    calls += node.hop.calls.size();
    callees += node.parent != kNone && !node.open;
  }
  return calls > callees || request.doubts.Has(Doubt::kMissingCallee);
}

}  // namespace

Page AnswerRequests(Results& results, Bookmarks& bookmarks, const Question& question, Nanos now,
                    Nanos page_time) {
  const Parameters parameters(question,
                              {"range", "slowest", "slower_than", "entry", "endpoint", "tier",
                               "host", "client", "trace_id", "request_id", "failed", "brief",
                               "final", "stored", "after", "origin", "calls", "links", "front"},
                              now);
  const auto slowest = parameters.Count("slowest", kMaxSlowest);
  const Detail detail = parameters.Switch("brief")   ? Detail::kBrief
                        : parameters.Switch("links") ? Detail::kSpans
                        : parameters.Switch("calls") ? Detail::kCalls
                                                     : Detail::kBlame;
  RequestFilter filter{parameters.Duration("slower_than").value_or(0), parameters.Text("entry"),
                       SelectorOf(parameters, results), parameters.Origins()};
  if (!filter.entry) filter.front = parameters.FrontTiers();
  const Extent extent = results.GetExtent();
  const WindowRange asked = parameters.Range("range", extent.windows).value_or(extent.windows);
  Listing listing(results, bookmarks, filter, detail, now, page_time);
  if (const auto after = parameters.Text("after")) return listing.After(*after, extent);
  if (parameters.Switch("final") || parameters.Switch("stored"))
    ListBounds{asked.end, asked.end}.RequireKnown(extent);
  if (parameters.Switch("final") && extent.final_before < asked.end)
    throw Error("results are final only before {}", TimeText(StartOf(extent.final_before)));
  std::string note;
  WindowRange range = RangeToList(results, parameters, extent, note);
  // The indexes go with the graphs, and without them a search would read all that is left.
  if (!filter.selector.empty() && !parameters.Text("range") && range.begin < extent.graphs_from) {
    range.begin = std::min(extent.graphs_from, range.end);
    AddNote(note,
            fmt::format("The search begins at {}. Give --range for the slow requests before that.",
                        TimeText(StartOf(range.begin))));
  }
  const bool by_default = !parameters.Text("origin");
  const EntryLatencies heads =
      filter.entry || by_default || slowest ? HeadsOf(results, range, {}) : EntryLatencies();
  SlowestSearch search(results, extent, filter, detail, slowest.value_or(0));
  Page page = slowest ? search.List(range, heads) : listing.First(range, extent);
  // Graphs may have expired while they were being read.
  const Shortfall shortfall = slowest ? search.fell_short() : listing.fell_short();
  const Extent latest = shortfall.any ? results.GetExtent() : extent;
  // And windows may have been stored.
  if (const std::optional<Extent> known = results.KnownExtent())
    NoteAbsences({std::max(range.begin, extent.stored_before()), range.end}, *known, note);
  if (shortfall.provisional) AddNote(note, kNotShownYet);
  NoteExpiredGraphs(range, latest.graphs_from, latest, note);
  std::string limits;
  if (filter.entry) NoteLimits(heads, {.entry = filter.entry, .origin = filter.origin}, limits);
  if (!limits.empty()) {
    AddNote(note, limits);
  } else if (page.lines.empty() && page.next.empty()) {
    if (filter.entry) {
      AddNote(note,
              fmt::format("No such request entered at tier \"{}\".", Printable(*filter.entry)));
    } else if (!filter.selector.empty()) {
      AddNote(note,
              filter.selector.trace
                  ? "No request has that trace id. Only collectors with --name-routes send them."
              : filter.selector.request_id
                  ? "No request has that id. Only collectors with --name-clients send them."
                  : "No request matches.");
      if (filter.selector.endpoint && !IsEndpointId(*filter.selector.endpoint))
        AddNote(note,
                "Without --name-routes, a name with an uncommon word is known only by its id.");
    }
  }
  if (by_default) NoteOtherOrigins(heads, filter.entry, note);
  page.note = note;
  return page;
}

Page AnswerShow(Results& results, RejoinedWindows& rejoined, AnswerRoom& room,
                const Question& question, Nanos now) {
  const Parameters parameters(question, {"id"}, now);
  const std::optional<TraceId> trace = ParseTrace(parameters.Text("id").value_or(""));
  const RequestId id = trace ? SlowestWithTrace(results, *trace) : parameters.Id();
  Page page;
  const auto write = [&](const Request& request, bool final) {
    page = {};
    page.room = room.Reserve(WaterfallMemory(request));
    page.lines = RequestLine(request, final, Detail::kWaterfall);
    JobLinks links;
    links.NoteWithJobs(request);
    links.AddTo(results, page.lines);
  };
  // Only if that adds to the `stored` events, since the second join knows less than the first.
  const auto write_rejoined = [&](RequestId sought, uint64_t stored) {
    WithSupplements late(results, rejoined);
    const std::optional<Bytes> graph = late.RejoinedGraph(sought);
    if (!graph) return false;
    const Extent extent = late.GetExtent();
    bool adds = false;
    ForEachRequest(graph->view(), [&](const Request& request) {
      adds = request.events.count > stored;
      if (!adds) return;
      write(request, sought.window < extent.final_before);
      for (const std::string& host : late.LateHostsOf(request)) {
        AddNote(page.note, fmt::format("The hops of host {} arrived after the request was stored, "
                                       "and are from its supplement.",
                                       Printable(host)));
      }
      if (!request.doubts.empty())
        NoteAbsences({sought.window, sought.window + 1}, extent, page.note);
    });
    return adds;
  };
  try {
    WithRequest(results, id, [&](const Request& request, bool final) {
      std::string failure;
      try {
        if (HasCallWithoutCallee(request) && write_rejoined(request.id, request.events.count))
          return;
      } catch (const Error& error) {
        failure = fmt::format("Its calls cannot be followed into supplements: {}.", error.what());
      }
      write(request, final);
      page.note = failure;
      const Window window = request.id.window;
      if (!request.doubts.empty())
        NoteAbsences({window, window + 1}, results.GetExtent(), page.note);
    });
  } catch (const NotFound&) {
    if (!write_rejoined(id, 0)) throw;
  }
  return page;
}

}  // namespace stitch
