#include "results/cluster_results.h"

#include <algorithm>

#include "results/gather.h"
#include "results/seat.h"

namespace stitch {

using namespace results;

namespace {

constexpr int kAttempts = 4;
constexpr Nanos kRetryDelay = 20 * kMillisecond;
// So many of the latest windows are listed even if they have nothing, while they wait for a host.
constexpr Window kWaitingWindows = 4096;

Extent ExtentOf(const Gatherer& gatherer) {
  const auto& [sealed, provisional] = gatherer.catalogs();
  Extent extent{.final_before = EndOf(sealed), .live = !gatherer.home().hosts().empty()};
  extent.draining = gatherer.home().data_before() > extent.final_before ||
                    (extent.final_before != 0 && !sealed.drained());
  const Window end = std::max(extent.final_before, EndOf(provisional));
  Window first = end;
  if (sealed.data_from() != 0) {
    first = sealed.data_from() - 1;
  } else if (provisional.data_from() != 0) {
    first = std::clamp(provisional.data_from() - 1, extent.final_before, end);
  }
  extent.expired = sealed.floors().kept() > first;
  extent.windows = {std::max(first, sealed.floors().kept()), end};
  extent.graphs_from = std::max(extent.windows.begin, sealed.floors().graphs());
  return extent;
}

std::vector<std::string> WaitingFor(const wire::Survey& home, Window window) {
  std::vector<std::string> hosts;
  for (const auto& host : home.hosts()) {
    if (host.complete_before() <= window + kSkewWindows) hosts.push_back(host.name());
  }
  std::ranges::sort(hosts);
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  return hosts;
}

std::vector<WindowInfo> ListWindows(const Gatherer& gatherer, WindowRange range) {
  const Extent extent = ExtentOf(gatherer);
  std::map<Window, WindowInfo> windows;
  gatherer.Read(
      {.fields = Bit(Field::kHead), .one_partition = true}, range, [&](const Entry& entry) {
        if (windows.size() == ClusterResults::kMostWindows) {
          throw UsageError("the range has more than {} windows", windows.size());
        }
        windows[entry.window] = {entry.window, entry.window < extent.final_before, HeadOf(entry)};
      });
  range = Overlap(range, Overlap(extent.windows, {extent.final_before, extent.windows.end}));
  for (auto at = windows.lower_bound(range.begin); at != windows.end(); ++at) {
    at->second.waiting_for = WaitingFor(gatherer.home(), at->first);
  }
  range.begin = std::max(range.begin, extent.windows.end - kWaitingWindows);
  for (Window window = range.begin; window < range.end; ++window) {
    if (windows.contains(window)) continue;
    WindowInfo empty{.window = window, .waiting_for = WaitingFor(gatherer.home(), window)};
    if (!empty.waiting_for.empty()) windows[window] = std::move(empty);
  }
  std::vector<WindowInfo> list;
  list.reserve(windows.size());
  for (auto& [window, info] : windows) list.push_back(std::move(info));
  return list;
}

std::vector<Bytes> ReadGraphs(const Gatherer& gatherer, Gatherer::Query query, Window window,
                              bool slow_only) {
  std::vector<Bytes> graphs;
  const auto keep = [&](const Entry& entry) { graphs.push_back(entry.bytes); };
  query.fields = Bit(Field::kSlowGraphs) | Bit(Field::kOtherGraphs);
  gatherer.Read(query, {window, window + 1}, keep);
  if (slow_only || (query.reduction == wire::ReadRequest::FIND && !graphs.empty())) return graphs;
  query.shelf = Shelf::kGraphs;
  gatherer.Read(query, {window, window + 1}, keep);
  return graphs;
}

}  // namespace

ClusterResults::ClusterResults(Loop& loop, Network& network, std::string home, Wait wait)
    : loop_(loop), network_(network), home_(std::move(home)), wait_(std::move(wait)) {}

// Whatever went wrong, the next survey shows it: a dead node is silent, and damage is not held.
template <typename F>
auto ClusterResults::Retrying(WindowRange windows, F answer) {
  const Caller caller{loop_, network_, wait_};
  for (int attempt = 0;; ++attempt) {
    try {
      return answer(caller, Gatherer(caller, home_, windows, attempt));
    } catch (const UsageError&) {
      throw;
    } catch (const Error&) {
      if (attempt + 1 == kAttempts) throw;
    }
    caller.Sleep(kRetryDelay << (2 * attempt));
  }
}

Extent ClusterResults::GetExtent() {
  return Retrying({}, [](const Caller&, const Gatherer& gatherer) { return ExtentOf(gatherer); });
}

std::vector<WindowInfo> ClusterResults::Windows(WindowRange range) {
  return Retrying(
      range, [&](const Caller&, const Gatherer& gatherer) { return ListWindows(gatherer, range); });
}

Summary ClusterResults::Summarize(WindowRange range) {
  return Retrying(range, [&](const Caller&, const Gatherer& gatherer) {
    Summary summary;
    gatherer.Read({.reduction = wire::ReadRequest::SUMMARIZE}, range, [&](const Entry& entry) {
      if (!entry.bytes.empty()) summary.Merge(entry.bytes.view());
    });
    return summary;
  });
}

std::vector<Bytes> ClusterResults::Graphs(Window window, bool slow_only) {
  return Retrying({window, window + 1}, [&](const Caller&, const Gatherer& gatherer) {
    return ReadGraphs(gatherer, {}, window, slow_only);
  });
}

std::optional<Bytes> ClusterResults::Graph(RequestId id) {
  // A provisional result may file a request one window later than the final one does.
  const WindowRange windows{id.window - 1, id.window + 1};
  return Retrying(windows, [&](const Caller&, const Gatherer& gatherer) -> std::optional<Bytes> {
    for (const Window window : {id.window, id.window - 1}) {
      const Gatherer::Query query{.reduction = wire::ReadRequest::FIND, .hash = id.hash};
      const std::vector<Bytes> found = ReadGraphs(gatherer, query, window, false);
      if (!found.empty()) return found[0];
    }
    return std::nullopt;
  });
}

Audit ClusterResults::GetAudit() {
  return Retrying({}, [&](const Caller& caller, const Gatherer& gatherer) {
    const wire::AuditReply reply =
        caller.CallAll(kAudit, ToEach({home_}, wire::Status()), 10 * kSecond).each[0].head;
    if (reply.sealed().version() < gatherer.catalogs().sealed.version()) {
      throw Error("{} has not seen the latest seal in the meta store", home_);
    }
    Audit audit{reply.acknowledged(), LedgerOf(reply.sealed()), {}, reply.caught_up()};
    std::copy_n(reply.lost().begin(), std::min<size_t>(reply.lost_size(), audit.lost.size()),
                audit.lost.begin());
    return audit;
  });
}

}  // namespace stitch
