#include <algorithm>
#include <cstdio>
#include <map>
#include <tuple>

#include "query/answers.h"
#include "query/parameters.h"
#include "query/reading.h"
#include "query/request_json.h"

namespace stitch {
namespace {

constexpr size_t kPageBytes = 4 << 20;
constexpr size_t kPageRequests = 4096;
constexpr Nanos kPageTime = 2 * kSecond;
constexpr uint64_t kMaxSlowest = 10'000;

std::string LineOf(const Request& request, bool final, bool detail = false) {
  std::string line;
  JsonWriter json(line);
  json.Line([&] { WriteRequest(json, request, final, detail); });
  return line;
}

void ForEachIn(const std::vector<Bytes>& graphs, const std::function<void(const Request&)>& visit) {
  for (const Bytes& part : graphs) ForEachRequest(part.view(), visit);
}

// Requests are listed in this order. A cursor is a place in it, not a count, so a provisional
// window that changes between two pages repeats no request.
using Place = std::tuple<Window, Nanos, uint64_t>;
Place PlaceOf(const Request& request) {
  return {request.id.window, request.start, request.id.hash};
}

struct Filter {
  bool Passes(const Request& request) const {
    return request.latency >= least && (!entry || request.nodes.front().hop.tier == *entry);
  }

  Nanos least = 0;
  std::optional<std::string> entry;
};

// Graphs that hold every request of the window that passes: the slow ones, if they will do.
std::vector<Bytes> GraphsFrom(Results& results, const WindowInfo& info, Filter filter) {
  const int bucket = Histogram::BucketOf(filter.least);
  const uint64_t wanted = info.head.latencies.Of(filter.entry).CountFrom(bucket);
  filter.least = Histogram::LowerBound(bucket);
  if (wanted == 0) return {};
  if (wanted < info.head.requests) {
    std::vector<Bytes> slow = results.Graphs(info.window, true);
    uint64_t found = 0;
    ForEachIn(slow, [&](const Request& request) { found += filter.Passes(request) ? 1 : 0; });
    if (found >= wanted) return slow;
  }
  return results.Graphs(info.window, false);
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
  ForEachWindow(results, range, [&](const WindowInfo& info) {
    const std::vector<Bytes> graphs = GraphsFrom(results, info, filter);
    std::map<Place, std::string> lines;
    ForEachIn(graphs, [&](const Request& request) {
      if (filter.Passes(request) && PlaceOf(request) > last) lines.try_emplace(PlaceOf(request));
      if (lines.size() > kPageRequests) lines.erase(std::prev(lines.end()));
    });
    if (lines.empty()) return true;
    ForEachIn(graphs, [&](const Request& request) {
      const auto at = lines.find(PlaceOf(request));
      if (at != lines.end()) at->second = LineOf(request, info.final);
    });
    for (const auto& [place, line] : lines) page.lines += line;
    if (lines.size() < kPageRequests && page.lines.size() < kPageBytes && SteadyClock() < deadline)
      return true;
    const auto& [window, start, hash] = lines.rbegin()->first;
    page.next =
        fmt::format("{:x}_{:x}_{:x}_{:x}", window, static_cast<uint64_t>(start), hash, range.end);
    return false;
  });
  return page;
}

// The windows' histograms say where the slowest are, so few graphs are read.
Page ListSlowest(Results& results, WindowRange range, Filter filter, size_t count) {
  std::vector<WindowInfo> windows;
  Histogram all;
  int least = Histogram::BucketOf(filter.least);
  const auto none_slow = [&](const WindowInfo& info) {
    return info.head.latencies.Of(filter.entry).CountFrom(least) == 0;
  };
  ForEachWindow(results, range, [&](const WindowInfo& info) {
    if (none_slow(info)) return true;
    all += info.head.latencies.Of(filter.entry);
    windows.push_back(info);
    while (all.CountFrom(least + 1) >= count) ++least;
    if (windows.size() % kMaxSlowest == 0) std::erase_if(windows, none_slow);
    return true;
  });
  filter.least = std::max(filter.least, Histogram::LowerBound(least));

  std::map<std::pair<Nanos, RequestId>, std::string> slowest;
  for (const WindowInfo& info : windows) {
    ForEachIn(GraphsFrom(results, info, filter), [&](const Request& request) {
      const std::pair key(-request.latency, request.id);
      if (!filter.Passes(request) || (slowest.size() == count && key > slowest.rbegin()->first))
        return;
      slowest[key] = LineOf(request, info.final);
      if (slowest.size() > count) slowest.erase(std::prev(slowest.end()));
    });
  }
  Page page;
  for (const auto& [key, line] : slowest) page.lines += line;
  return page;
}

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
  Page page = slowest ? ListSlowest(results, range, filter, *slowest)
                      : ListAll(results, range, filter, parameters.Text("after"));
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
