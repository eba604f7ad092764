#include "cluster/results/cluster_results.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/core/compress.h"
#include "cluster/control/options.h"
#include "cluster/control/view.h"
#include "cluster/results/query/gatherer.h"
#include "cluster/results/query/thinner.h"
#include "cluster/results/store/absence_pages.h"
#include "cluster/results/store/heads.h"
#include "cluster/results/store/reduction.h"
#include "query/answers/accounts.h"

namespace stitch {

using namespace results;

namespace {

constexpr int kAttempts = 4;
constexpr Nanos kFindTimeout = 300 * kMillisecond;
constexpr Nanos kRetryDelay = 20 * kMillisecond;
// So many of the latest windows are listed even if they have nothing, while they wait for a host.
constexpr Window kWaitingWindows = 4096;
// Far more than a slicer puts into one window.
constexpr size_t kMostLateBytes = 1 << 30;

// The seam is made a while after the upgrade.
Window UpgradedAt(const wire::Catalog& sealed) {
  return sealed.release() == kClusterFormat ? sealed.seam().own_from() : EndOf(sealed);
}

Extent ExtentOf(const Gatherer& gatherer) {
  const auto& [sealed, provisional] = gatherer.catalogs();
  Extent extent{.final_before = FinalBefore(sealed),
                .live = std::ranges::any_of(gatherer.home().hosts(), [](const auto& host) {
                  return host.complete_before() != kEndOfTime;
                })};
  extent.awaiting_before = EndOf(sealed);
  extent.rejoin_steps = sealed.rejoin_steps();
  const auto hosts = HostListsOf(sealed);
  for (const wire::AwaitedHost& awaited : hosts->awaited())
    extent.awaited.push_back({awaited.host(), awaited.from()});
  for (const wire::StoppedHost& one : hosts->stopped()) {
    if (!one.back() && !one.name_in_use()) extent.stopped.push_back({one.host(), one.from()});
  }
  for (const wire::Supplement& one : hosts->supplements()) {
    const WindowRange kept =
        Overlap(FromWire(one.era().windows()), {sealed.floors().graphs(), kEndOfTime});
    if (!Empty(kept) && !one.has_joinable()) extent.supplements.push_back({one.host(), kept});
  }
  for (const wire::Range& sampled : provisional.sampled()) {
    const WindowRange rest = Overlap(FromWire(sampled), {extent.stored_before(), kEndOfTime});
    if (!Empty(rest)) extent.sampled.push_back(rest);
  }
  extent.deserted = !extent.live && gatherer.home().collected();
  extent.draining = gatherer.home().data_before() > extent.stored_before() ||
                    (extent.stored_before() != 0 && !sealed.drained());
  const Window end = std::max(extent.stored_before(), EndOf(provisional));
  Window first = end;
  if (sealed.data_from() != 0) {
    first = sealed.data_from() - 1;
  } else if (provisional.data_from() != 0) {
    first = std::clamp(provisional.data_from() - 1, extent.stored_before(), end);
  }
  extent.expired = sealed.floors().kept() > first;
  extent.windows = {std::max(first, sealed.floors().kept()), end};
  extent.graphs_from = std::max(extent.windows.begin, sealed.floors().graphs());
  extent.upgraded_at = UpgradedAt(sealed);
  extent.bounded_from = sealed.has_bounded_from() ? sealed.bounded_from() : extent.stored_before();
  extent.graph_sums_from =
      sealed.has_graph_sums_from() ? sealed.graph_sums_from() : extent.upgraded_at;
  extent.thinned = FromWire(sealed.thinned());
  extent.absences = FinalAbsences(sealed, gatherer.home().late());
  return extent;
}

// One that is out of reach lacks every host, and must not pass for a quiet one.
std::vector<std::string> WaitingFor(const wire::Survey& home, Window window, bool out_of_reach) {
  std::vector<std::string> hosts;
  for (const auto& host : home.hosts()) {
    const bool lacking = std::ranges::any_of(host.lacking(), [&](const wire::Range& range) {
      return range.begin() <= window && window < range.end();
    });
    if (out_of_reach || lacking || host.complete_before() <= window + kSkewWindows)
      hosts.push_back(host.name());
  }
  std::ranges::sort(hosts);
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  return hosts;
}

// Provisional windows that wait for a host are listed even if they have nothing.
void AddWaiting(const Gatherer& gatherer, WindowRange range,
                std::map<Window, WindowInfo>& windows) {
  const Extent extent = ExtentOf(gatherer);
  range = Overlap(range, Overlap(extent.windows, {extent.stored_before(), extent.windows.end}));
  const WindowSet out_of_reach = Empty(range) ? WindowSet() : gatherer.OutOfReach(range);
  const auto waiting_for = [&](Window window) {
    return WaitingFor(gatherer.home(), window, contains(out_of_reach, window));
  };
  for (auto at = windows.lower_bound(range.begin); at != windows.end(); ++at) {
    at->second.waiting_for = waiting_for(at->first);
  }
  range.begin = std::max(range.begin, extent.windows.end - kWaitingWindows);
  for (Window window = range.begin; window < range.end; ++window) {
    if (windows.contains(window)) continue;
    WindowInfo empty{.window = window, .waiting_for = waiting_for(window)};
    if (!empty.waiting_for.empty()) windows[window] = std::move(empty);
  }
}

// What totals have beside their latencies.
enum class Beside : uint8_t { kNothing, kSites, kSitesAndWaiting };

std::vector<std::vector<WindowInfo>> ReadTotals(const Gatherer& gatherer,
                                                std::span<const WindowRange> ranges,
                                                std::span<const Window> spans,
                                                const EntryLatencies::Wanted& wanted,
                                                Beside beside) {
  const wire::Catalog& sealed = gatherer.catalogs().sealed;
  std::vector<std::map<Window, WindowInfo>> each(ranges.size());
  const auto add = [&](size_t index, Window window, PieceHead head) {
    const auto& [sums, range, span] = std::tie(each[index], ranges[index], spans[index]);
    head.latencies.KeepEndpoints(wanted);
    if (beside == Beside::kNothing) head.latencies.TakeSites();
    const Window first = RoundDown(window, span);
    if (const auto sum = sums.find(first); sum != sums.end()) return void(sum->second.head += head);
    if (sums.size() == ClusterResults::kMostWindows) {
      throw UsageError("the range has more than {} windows", sums.size());
    }
    const Window end = std::min(first + span, range.end);
    WindowInfo info{first, end <= FinalBefore(sealed), std::move(head)};
    info.awaits_supplement = !info.final && end <= EndOf(sealed);
    sums.emplace_hint(sums.end(), first, std::move(info));
  };
  gatherer.ReadEach(
      {.reduction = wire::ReadRequest::HEADS, .spans = spans}, ranges,
      [&](size_t index, const Entry& run) { ForEachHead(run, std::bind_front(add, index)); });
  std::vector<std::vector<WindowInfo>> lists(ranges.size());
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (beside == Beside::kSitesAndWaiting && spans[i] == 1)
      AddWaiting(gatherer, ranges[i], each[i]);
    for (auto& [window, info] : each[i]) lists[i].push_back(std::move(info));
  }
  return lists;
}

std::vector<Bytes> ReadGraphs(const Gatherer& gatherer, Gatherer::Query query, Window window,
                              bool slow_only) {
  std::vector<Bytes> graphs;
  const auto keep = [&](const Entry& entry) { graphs.push_back(entry.bytes); };
  query.fields = kGraphFields;
  gatherer.Read(query, {window, window + 1}, keep);
  if (slow_only || (query.reduction == wire::ReadRequest::FIND && !graphs.empty())) return graphs;
  query.category = Category::kGraphs;
  gatherer.Read(query, {window, window + 1}, keep);
  return graphs;
}

uint64_t LayoutOf(const EraSpan& span) { return Mix(span.era, !span.sealed) | 1; }

// Whether a partition may have one of the peaks, which are by window. With none, any may.
bool MayHavePeak(std::span<const Peak> peaks, const EraSpan& span, uint32_t partition) {
  const auto from = [&](Window window) {
    return std::ranges::lower_bound(peaks, window, {}, &Peak::window);
  };
  return peaks.empty() ||
         std::any_of(from(span.windows.begin), from(span.windows.end), [&](const Peak& peak) {
           return peak.layout != LayoutOf(span) || peak.partition == partition;
         });
}

// Windows that follow each other are one read.
std::vector<Picked> PickEach(const Gatherer& gatherer, std::span<const Peak> peaks,
                             std::span<const Window> windows, const RequestFilter& filter,
                             bool slow_only) {
  std::vector<WindowRange> runs;
  std::vector<size_t> firsts;
  for (size_t i = 0; i < windows.size(); ++i) {
    if (runs.empty() || runs.back().end != windows[i]) {
      runs.push_back({windows[i], windows[i]});
      firsts.push_back(i);
    }
    ++runs.back().end;
  }
  std::vector<Picked> picked(windows.size());
  const auto of = [&](size_t run, Window window) -> Picked& {
    return picked.at(firsts[run] + (window - runs[run].begin));
  };
  Gatherer::Query query{.fields = kGraphFields};
  // Otherwise nearly all pass, and the holder need not open them.
  const bool filters = !peaks.empty() || filter.least > 0 || filter.entry ||
                       !filter.selector.empty() ||
                       filter.origin.value_or(Origin::kOutside) != Origin::kOutside;
  if (filters)
    std::tie(query.reduction, query.filter) = std::pair(wire::ReadRequest::PICK, &filter);
  std::map<uint32_t, WindowSet> have_more;  // By partition.
  const auto add = [&](size_t run, const EraSpan&, uint32_t partition, const Entry& entry) {
    Picked& own = of(run, entry.window);
    if (!filters) return own.graphs.push_back(entry.bytes);
    if (entry.field != Field::kIndex) return AddPicked(entry, own);
    have_more[partition] += AsInterval({entry.window, entry.window + 1});
  };
  query.is_wanted = [&](size_t, const EraSpan& span, uint32_t partition) {
    return MayHavePeak(peaks, span, partition);
  };
  gatherer.ReadEach(query, runs, add);
  if (slow_only) {
    for (size_t i = 0; filters && i < windows.size(); ++i) {
      picked[i].whole = std::ranges::none_of(
          have_more, [&](const auto& each) { return contains(each.second, windows[i]); });
    }
    return picked;
  }
  query.category = Category::kGraphs;
  query.is_wanted = [&](size_t run, const EraSpan& span, uint32_t partition) {
    if (!filters || intersects(have_more[partition], AsInterval(span.windows))) return true;
    for (Window window = span.windows.begin; window < span.windows.end; ++window)
      of(run, window).left_out += Picked::kUncounted;
    return false;
  };
  gatherer.ReadEach(query, runs, add);
  return picked;
}

}  // namespace

ClusterResults::ClusterResults(Loop& loop, Network& network, std::string home, Wait wait)
    : loop_(loop), network_(network), home_(std::move(home)), wait_(std::move(wait)) {}

std::shared_ptr<const Gatherer> ClusterResults::Take(Survey survey, int attempt) {
  std::unique_lock lock(mutex_);
  if (survey == Survey::kLatest && latest_) return latest_;
  const uint64_t number = ++surveys_;
  const wire::Catalog known = latest_ ? latest_->catalogs().sealed : wire::Catalog();
  lock.unlock();
  auto taken = std::make_shared<const Gatherer>(BlockingCalls{loop_, network_, wait_}, home_, known,
                                                attempt);
  lock.lock();
  if (const std::pair rank(taken->catalogs().sealed.version(), number); rank > latest_rank_) {
    latest_ = taken;
    latest_rank_ = rank;
  }
  return taken;
}

// Whatever went wrong, the next survey shows it: a dead node is silent, and damage is not held.
template <typename F>
auto ClusterResults::Retrying(Survey survey, F answer) {
  for (int attempt = 0;;) {
    try {
      return answer(*Take(survey, attempt));
    } catch (const UsageError&) {
      throw;
    } catch (const Error&) {
      if (attempt + 1 == kAttempts) throw;
    }
    if (std::exchange(survey, Survey::kNew) == Survey::kLatest) continue;
    BlockingCalls{loop_, network_, wait_}.Sleep(kRetryDelay << (2 * attempt++));
  }
}

Extent ClusterResults::GetExtent() { return Retrying(Survey::kNew, ExtentOf); }

std::optional<Extent> ClusterResults::KnownExtent() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Gatherer> latest = latest_;
  lock.unlock();
  return latest ? ExtentOf(*latest) : Extent();
}

std::vector<WindowInfo> ClusterResults::Windows(WindowRange range,
                                                const EntryLatencies::Wanted& wanted) {
  return std::move(TotalsEach({&range, 1}, std::array<Window, 1>{1}, wanted)[0]);
}

std::vector<WindowInfo> ClusterResults::Totals(WindowRange range, Window span,
                                               const EntryLatencies::Wanted& wanted) {
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    return std::move(ReadTotals(gatherer, {&range, 1}, {&span, 1}, wanted, Beside::kSites)[0]);
  });
}

std::vector<WindowInfo> ClusterResults::BareTotals(WindowRange range, Window span,
                                                   const EntryLatencies::Wanted& wanted) {
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    return std::move(ReadTotals(gatherer, {&range, 1}, {&span, 1}, wanted, Beside::kNothing)[0]);
  });
}

std::vector<std::vector<WindowInfo>> ClusterResults::TotalsEach(
    std::span<const WindowRange> ranges, std::span<const Window> spans,
    const EntryLatencies::Wanted& wanted) {
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    return ReadTotals(gatherer, ranges, spans, wanted, Beside::kSitesAndWaiting);
  });
}

Summary ClusterResults::Summarize(WindowRange range) {
  return std::move(SummarizeEach({&range, 1})[0]);
}

std::vector<Summary> ClusterResults::SummarizeEach(std::span<const WindowRange> ranges,
                                                   const Traffic& only) {
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    std::vector<Summary> summaries(ranges.size());
    gatherer.ReadEach({.reduction = wire::ReadRequest::SUMMARIZE}, ranges,
                      [&](size_t range, const Entry& entry) {
                        if (!entry.bytes.empty()) summaries[range].Merge(entry.bytes.view(), only);
                      });
    return summaries;
  });
}

void ClusterResults::Widen(std::span<WindowRange> ranges) {
  Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    const WindowRange thinned = FromWire(gatherer.catalogs().sealed.thinned());
    WindowSet around;
    for (const auto [begin, end] : ranges) {
      for (const Window edge : {begin, end}) {
        around += AsInterval(
            Overlap(thinned, {RoundDown(edge, kLongestThinSum), RoundUp(edge, kLongestThinSum)}));
      }
    }
    std::vector<WindowRange> read;
    std::ranges::transform(around, std::back_inserter(read), AsRange);
    std::set<Window> cuts = {thinned.begin, thinned.end};
    gatherer.ReadEach({.fields = Bit(Field::kCut)}, read,
                      [&](size_t, const Entry& cut) { cuts.insert(cut.window); });
    const auto is_inside = [&](Window edge) { return edge > thinned.begin && edge < thinned.end; };
    for (auto& [begin, end] : ranges) {
      if (begin >= end) continue;
      if (is_inside(begin))
        begin = std::max(*std::prev(cuts.upper_bound(begin)), RoundDown(begin, kLongestThinSum));
      if (is_inside(end)) end = std::min(*cuts.lower_bound(end), RoundUp(end, kLongestThinSum));
    }
  });
}

std::vector<Bytes> ClusterResults::Graphs(Window window, bool slow_only) {
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    return ReadGraphs(gatherer, {}, window, slow_only);
  });
}

std::vector<Picked> ClusterResults::Pick(std::span<const Window> windows,
                                         const RequestFilter& filter, bool slow_only) {
  return PickAt({}, windows, filter, slow_only);
}

std::vector<Picked> ClusterResults::PickAt(std::span<const Peak> peaks,
                                           std::span<const Window> windows,
                                           const RequestFilter& filter, bool slow_only) {
  std::vector by_window(peaks.begin(), peaks.end());
  std::ranges::sort(by_window, {}, &Peak::window);
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    return PickEach(gatherer, by_window, windows, filter, slow_only);
  });
}

// What earlier releases stored has no peaks.
std::vector<Peak> ClusterResults::PeaksOf(WindowRange range, const RequestFilter& filter,
                                          size_t most) {
  Window own_from = 0;
  std::vector<Peak> peaks = Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    own_from = UpgradedAt(gatherer.catalogs().sealed);
    std::vector<Peak> found;
    const WindowRange own = Overlap(range, {own_from, kEndOfTime});
    gatherer.ReadEach({.reduction = wire::ReadRequest::PEAKS, .filter = &filter, .most = most},
                      {&own, 1},
                      [&](size_t, const EraSpan& span, uint32_t partition, const Entry& entry) {
                        for (const Peak& peak : DecodePeaks(entry))
                          found.push_back({peak.window, peak.latency, LayoutOf(span), partition});
                      });
    return found;
  });
  std::ranges::copy(Results::PeaksOf(Overlap(range, {0, own_from}), filter, most),
                    std::back_inserter(peaks));
  std::ranges::sort(peaks, {}, [](Peak peak) { return std::pair(-peak.latency, peak.window); });
  peaks.resize(std::min(peaks.size(), most));
  return peaks;
}

std::vector<Posting> ClusterResults::Postings(WindowRange range,
                                              std::span<const MessageMark> marks) {
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    const Extent extent = ExtentOf(gatherer);
    std::vector<Posting> found;
    gatherer.Read(
        {.category = Category::kGraphs,
         .fields = Bit(Field::kPostings),
         .reduction = wire::ReadRequest::POSTINGS,
         .keys = marks},
        Overlap(range, {extent.graphs_from, extent.windows.end}),
        [&](const Entry& entry) { DecodePostings(entry.bytes.view(), entry.window, found); });
    return found;
  });
}

std::vector<Window> ClusterResults::WindowsThatMayHold(WindowRange range,
                                                       std::span<const uint64_t> keys) {
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    // Indexes expire with the graphs, and the slow ones stay.
    const Extent extent = ExtentOf(gatherer);
    const WindowRange asked = Overlap(range, extent.windows);
    std::set<Window> windows;
    for (Window window = asked.begin; window < std::min(asked.end, extent.graphs_from); ++window) {
      windows.insert(window);
    }
    const auto read = [&](WindowRange part, std::span<const uint64_t> sought, const auto& visit) {
      gatherer.Read({.category = Category::kGraphs,
                     .fields = Bit(Field::kIndex),
                     .reduction = wire::ReadRequest::MAY_HOLD,
                     .keys = sought},
                    part, [&](const Entry& entry) { visit(entry.window); });
    };
    // Nor has a provisional window an index, if there was no room for its graphs.
    const WindowRange open{std::max(asked.begin, extent.stored_before()), asked.end};
    for (Window window = open.begin; window < open.end; ++window) windows.insert(window);
    if (open.begin < open.end) read(open, {}, [&](Window window) { windows.erase(window); });
    read(asked, keys, [&](Window window) { windows.insert(window); });
    return std::vector(windows.begin(), windows.end());
  });
}

// All nodes are asked, and the first of its two holders to reply ends the wait.
std::optional<Bytes> ClusterResults::FinalGraph(RequestId id) {
  const auto addresses = Retrying(
      Survey::kLatest, [](const Gatherer& gatherer) { return gatherer.home().live_addresses(); });
  if (addresses.empty()) return std::nullopt;
  wire::FindRequest request;
  request.set_window(id.window);
  request.set_hash(id.hash);
  const auto ask = [&network = network_, addresses, request](const auto& done) {
    const auto awaited = std::make_shared<int>(addresses.size());
    for (const std::string& address : addresses) {
      CallOne(network, address, kFind, {request}, kFindTimeout,
              [awaited, done](const Letter<wire::Status>& reply) {
                if (*awaited == 0) return;
                *awaited = reply.parts.empty() ? *awaited - 1 : 0;
                if (*awaited == 0) done(reply.parts);
              });
    }
  };
  const auto found = BlockingCalls{loop_, network_, wait_}.Await<Parts>(ask);
  return found.empty() ? std::nullopt : std::optional(found[0]);
}

std::optional<Bytes> ClusterResults::Graph(RequestId id) {
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) -> std::optional<Bytes> {
    // A provisional result may file a request one window later than the final one does.
    for (const Window window : {id.window, id.window - 1}) {
      const Gatherer::Query query{.reduction = wire::ReadRequest::FIND, .hash = id.hash};
      const std::vector<Bytes> found = ReadGraphs(gatherer, query, window, false);
      if (!found.empty()) return found[0];
    }
    return std::nullopt;
  });
}

std::vector<LateWindow> ClusterResults::LateWindows(WindowRange range) {
  return Retrying(Survey::kLatest, [&](const Gatherer& gatherer) {
    std::map<uint64_t, StreamId> streams;  // By era.
    const auto hosts = HostListsOf(gatherer.catalogs().sealed);
    for (const wire::Supplement& one : hosts->supplements()) streams[one.era().id()] = one.stream();
    std::vector<LateWindow> late;
    gatherer.ReadEach(
        {.category = Category::kGraphs, .fields = Bit(Field::kLateRecords), .supplements = true},
        {&range, 1}, [&](size_t, const EraSpan& span, uint32_t, const Entry& entry) {
          std::string records;
          Decompress(entry.bytes.view(), kMostLateBytes, records);
          late.push_back({entry.window, streams.at(span.era), Bytes(std::move(records))});
        });
    return late;
  });
}

bool ClusterResults::ThinSome() {
  return results::ThinSome(*this, {loop_, network_, wait_}, home_);
}

Audit ClusterResults::GetAudit() {
  return Retrying(Survey::kNew, [&](const Gatherer& gatherer) {
    const BlockingCalls caller{loop_, network_, wait_};
    const wire::AuditReply reply =
        caller.CallAll(kAudit, ToEach({home_}, wire::Status()), 10 * kSecond).each[0].head;
    if (reply.sealed().version() < gatherer.catalogs().sealed.version()) {
      throw Error("{} has not seen the latest seal in the meta store", home_);
    }
    Audit audit{reply.acknowledged(), LedgerOf(reply.sealed()), {}, reply.caught_up()};
    if (std::cmp_greater(reply.lost_size(), kCopiesLost))
      audit.copies_lost = reply.lost(kCopiesLost);
    std::copy_n(reply.lost().begin(), std::min<size_t>(reply.lost_size(), audit.lost.size()),
                audit.lost.begin());
    Ledger tails;
    const auto hosts = HostListsOf(reply.sealed());
    for (const wire::Supplement& one : hosts->supplements()) {
      if (one.has_joinable()) {
        audit.supplements.push_back(
            {.of = {one.host(), FromWire(one.joinable())}, .joined = one.arrived()});
        continue;
      }
      const Ledger tail = LedgerOf(one);
      tails += tail;
      audit.supplements.push_back({{one.host(), FromWire(one.era().windows())},
                                   one.arrived() + tail.arrived.count,
                                   std::reduce(tail.lost.begin(), tail.lost.end(), one.lost())});
    }
    audit.in_supplements = {
        .arrived = reply.sealed().late_arrived() + tails.arrived.count,
        .lost = std::reduce(tails.lost.begin(), tails.lost.end(), reply.sealed().late_lost())};
    audit.settled += tails;
    audit.in_tails = tails.unmatched[static_cast<size_t>(Unmatched::kLate)].count;
    audit.supplement_due = reply.supplement_due();
    audit.results_lost = reply.results_lost();
    audit.missing = MissingOf(reply.missing());
    return audit;
  });
}

}  // namespace stitch
