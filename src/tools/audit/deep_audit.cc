#include "tools/audit/deep_audit.h"

#include <absl/container/flat_hash_map.h>

#include <set>

#include "analysis/graph/fields.h"
#include "analysis/graph/host_window.h"
#include "analysis/graph/packed_hop.h"
#include "base/core/error.h"
#include "query/answers/words.h"
#include "tools/audit/provenance.h"

namespace stitch {
namespace {

// How far past the range slicing goes on, for the hops that are open at its end. It begins anew
// after a pause in it.
constexpr Window kMargin = WindowOf(6 * kSecond);
// Watching begins earlier than the range, since a thread's first events may be summed with ones
// that were not listed.
constexpr Nanos kRunUp = 2 * kSecond;
constexpr Window kLeadIn = WindowOf(kRunUp) + kSkewWindows;  // Of graphs.
constexpr std::string_view kOpen = "open";
constexpr std::string_view kNobody = "none";
constexpr std::string_view kSeveral = "several";

std::string_view NameOf(Unmatched reason) { return kUnmatchedNames[static_cast<size_t>(reason)]; }

struct Verdict {
  std::optional<RequestId> request;
  std::string_view reason;

  bool operator==(const Verdict&) const = default;
};

// All that a stored hop has of its events, and what tells it from others that have the same.
uint64_t IdOf(Link link, Nanos cluster_start, const Tally& events) {
  const uint64_t short_tally = events.count << 16 | static_cast<StoredChecksum>(events.checksum);
  return Mix(Mix(Mix(link.connection, link.position), cluster_start), short_tally);
}

// The hops of final graphs, by their events. Windows are read as they are needed.
class Claims {
 public:
  Claims(Results& results, WindowRange range, const std::optional<std::string>& host)
      : results_(results),
        extent_(results.GetExtent()),
        range_(range),
        host_(host),
        first_(range.end),
        next_(range.end) {
    ReachBackTo(range.begin);
  }

  // Reads the graphs that can have events from `begin` on.
  void ReachBackTo(Window begin) {
    const Window end = std::exchange(first_, std::min(first_, begin - kLeadIn));
    RequireGraphs(extent_);
    for (Window window = std::max(first_, extent_.windows.begin); window < end; ++window)
      ReadWindow(window);
  }

  // Events of a graph that has expired would seem to have no owner.
  void RequireGraphs(const Extent& extent) const {
    const bool some_gone = extent.expired || extent.graphs_from > extent.windows.begin;
    if (!some_gone || extent.graphs_from <= first_) return;
    throw Error(
        "graphs of that range have expired, so a deep audit can begin at {} at the earliest; see "
        "--keep-graphs",
        TimeText(StartOf(extent.graphs_from + kLeadIn)));
  }

  Verdict Of(const PackedHop::Outline& hop, Window window) {
    const Window horizon = window + kHorizonWindows + kSkewWindows;
    const uint64_t id = IdOf(hop.link, hop.cluster_start, hop.events);
    // Its request may have gone on for any time.
    while (!claims_.contains(id) && next_ < extent_.stored_before()) ReadWindow(next_++);
    if (const auto at = claims_.find(id); at != claims_.end()) {
      at->second.expected = false;
      return at->second.verdict;
    }
    if ((extent_.live || extent_.draining) && extent_.stored_before() < horizon)
      return {.reason = kOpen};
    return {.reason = NameOf(hop.flags & kHopSetUp ? Unmatched::kSetUp : Unmatched::kUnclaimed)};
  }

  bool IsInASupplement(const SlicedWindow& one) {
    return std::ranges::any_of(
        results_.LateWindows({one.window, one.window + 1}),
        [&](const LateWindow& late) { return late.records.view() == one.records.view(); });
  }

  // What becomes of all that a stream's records of a window settle, unless the join has read them.
  std::optional<Verdict> OfGap(const RawStream& stream, std::string_view host,
                               const SlicedWindow& one) {
    const WindowRange window{one.window, one.window + 1};
    const auto names_it = [&](const auto& entry) { return entry.host == host; };
    // Names only rule streams out, since another host may have the same one.
    if (std::ranges::none_of(extent_.absences(window), names_it)) return std::nullopt;
    if (IsInASupplement(one)) return Verdict{.reason = NameOf(Unmatched::kLate)};
    const auto has_it = [&](WindowRange gap) {
      return gap.begin <= one.window && one.window < gap.end;
    };
    if (std::ranges::any_of(stream.gaps, has_it) && std::ranges::any_of(extent_.awaited, names_it))
      return Verdict{.reason = kOpen};
    return std::nullopt;
  }

  const Tally& InGraphs(Window window) { return in_graphs_[window]; }

  // Every stream that goes on has acknowledged batches up to here.
  Window stored_before() const { return extent_.stored_before(); }
  // Those with a hop that slicing the range must give.
  const std::set<std::string>& hosts() const { return hosts_; }

  uint64_t unexplained() const {
    return std::ranges::count_if(claims_, [](const auto& entry) { return entry.second.expected; });
  }

 private:
  struct Claim {
    Verdict verdict;
    bool expected = false;  // Slicing the range must give this hop, and has not yet.
  };

  void ReadWindow(Window window) {
    if (window < extent_.windows.begin) return;
    for (const Bytes& graphs : results_.Graphs(window, false)) {
      ForEachRequest(graphs.view(), [&](const Request& request) {
        in_graphs_[window] += request.events;
        for (const Node& node : request.nodes) {
          const Hop& hop = node.hop;
          if (node.open || hop.events.count == 0 || (host_ && *host_ != hop.host)) continue;
          const Nanos start = WrappingSum(hop.start, hop.clock_offset);
          if (WindowOf(start) > range_.end + kHorizonWindows) continue;
          const bool inside =
              window < range_.end && WindowOf(hop.end + hop.clock_offset) > range_.begin;
          if (inside) hosts_.emplace(hop.host);
          const auto [at, added] =
              claims_.emplace(IdOf(hop.link, start, hop.events), Claim{{request.id}, inside});
          if (!added) at->second.verdict = {.reason = kSeveral};
        }
      });
    }
  }

  Results& results_;
  const Extent extent_;
  const WindowRange range_;
  const std::optional<std::string>& host_;
  Window first_;
  Window next_;
  absl::flat_hash_map<uint64_t, Claim> claims_;
  std::map<Window, Tally> in_graphs_;
  std::set<std::string> hosts_;
};

// One stream, sliced again.
struct Sliced {
  std::vector<SlicedWindow> windows;
  std::vector<SlicedWindow> tail;  // Of a stream that is given up.
  std::string host;                // Empty if there was no batch.
  BatchHeader header;              // Of the first batch that overlaps the range.
  uint64_t skipped = 0;            // Events that were listed before it,
  uint64_t events = 0;             // and in the range.
  bool ended = false;
  // Of the range, or of that batch if it takes most of the run-up, as a paused collector's can.
  Window begin = 0;
};

Sliced Slice(RawStream& stream, WindowRange range, std::optional<Provenance>& provenance) {
  Sliced sliced{.begin = range.begin};
  std::optional<Bytes> batch;
  Window margin_from = range.end;
  while (!sliced.ended && (batch = stream.next())) {
    const BatchHeader header = ReadBatchHeader(batch->view());
    const Nanos begin = header.begin + header.clock_offset;
    const Nanos progress = header.progress + header.clock_offset;
    if (begin >= StartOf(margin_from + kMargin) && !stream.slicer->holds()) break;
    if (SpansAPause(header) && begin < StartOf(range.end + kMargin))
      margin_from = std::max(margin_from, WindowOf(progress));
    if (!provenance && progress + kRunUp > StartOf(range.begin)) provenance.emplace();
    if (provenance) provenance->AddBatch(batch->view());
    if (progress <= StartOf(range.begin)) {
      sliced.skipped += provenance ? header.events : 0;
    } else if (begin < StartOf(range.end)) {
      if (sliced.events == 0) sliced.header = header;
      if (header.events > 0 && begin + kRunUp / 2 < StartOf(range.begin))
        sliced.begin = WindowOf(begin);
      sliced.events += header.events;
    }
    stream.slicer->Push(batch->view(), sliced.windows);
    std::erase_if(sliced.windows, [&](const auto& one) {
      return StartOf(one.window) < StartOf(sliced.begin) - kRunUp;
    });
    sliced.host = header.host;
    sliced.ended = header.last;
  }
  if (!sliced.ended && !batch && stream.truncated) {
    stream.slicer->Truncate(sliced.windows);
    sliced.ended = true;
  }
  if (!sliced.ended && !batch && stream.given_up) stream.slicer->Truncate(sliced.tail);
  return sliced;
}

class Auditor {
 public:
  Auditor(Results& results, WindowRange range, const std::optional<std::string>& host,
          const std::function<void(const OwnedEvents&)>& list)
      : range_(range), claims_(results, range, host), list_(list) {}

  void Audit(RawStream stream) {
    std::optional<Provenance> provenance;
    const Sliced sliced = Slice(stream, range_, provenance);
    const Nanos needed = StartOf(std::min(range_.end + kMargin, claims_.stored_before()));
    cut_short_ |= stream.stops_at && *stream.stops_at < needed;
    lost_copies_ |= stream.lost_copies;
    if (!sliced.host.empty()) hosts_.insert(sliced.host);
    claims_.ReachBackTo(sliced.begin);
    std::vector<Tally> owners;
    std::vector<Verdict> verdicts;
    const auto add = [&](const SlicedWindow& one, const std::optional<Verdict>& late) {
      const HostWindow window = HostWindow::Decode(one.records.view());
      if (!late) arrived_[one.window] += window.ledger.arrived;
      for (size_t reason = 0; reason < kUnmatchedNames.size(); ++reason) {
        owners.push_back(window.ledger.unmatched[reason]);
        verdicts.push_back(late.value_or(Verdict{.reason = kUnmatchedNames[reason]}));
      }
      window.ForEachHop([&](PackedHop packed, bool open) {
        const PackedHop::Outline hop = packed.outline();
        if (open || hop.events.count == 0) return;
        owners.push_back(hop.events);
        verdicts.push_back(late ? *late : claims_.Of(hop, one.window));
      });
    };
    for (const SlicedWindow& one : sliced.windows)
      add(one, claims_.OfGap(stream, sliced.host, one));
    for (const SlicedWindow& one : sliced.tail)
      add(one, Verdict{.reason = claims_.IsInASupplement(one) ? NameOf(Unmatched::kLate) : kOpen});
    if (sliced.events == 0) return;
    const std::vector<int32_t> found = provenance->Resolve(owners);
    const auto verdict_of = [&](uint64_t event) -> Verdict {
      const int32_t owner = found[sliced.skipped + event];
      if (owner >= 0) return verdicts[owner];
      return {.reason = owner == Provenance::kTwoOwners ? kSeveral
                        : sliced.ended                  ? kNobody
                                                        : kOpen};
    };
    for (uint64_t begin = 0, end = 0; begin < sliced.events; begin = end) {
      const Verdict verdict = verdict_of(begin);
      while (end < sliced.events && verdict_of(end) == verdict) ++end;
      Book({sliced.header.host, sliced.header.stream, sliced.header.first_event + begin,
            end - begin, verdict.request, verdict.reason});
    }
  }

  DeepAudit Finish(const std::vector<WindowInfo>& windows, const Extent& extent, bool every_host) {
    claims_.RequireGraphs(extent);
    audit_.hops_not_in_log = claims_.unexplained();
    std::map<Window, Ledger> booked;
    for (const WindowInfo& info : windows) booked[info.window] = info.head.ledger;
    // Missing batches cannot explain these faults.
    bool certain = audit_.without_owner + audit_.with_several_owners > 0;
    for (Window window = range_.begin; window < range_.end; ++window) {
      const bool graphs_differ = booked[window].in_graphs != claims_.InGraphs(window);
      certain |= graphs_differ;
      audit_.windows_differing +=
          graphs_differ || (every_host && booked[window].arrived != arrived_[window]);
    }
    const bool missing = cut_short_ || (lost_copies_ && !audit_.passed()) ||
                         !std::ranges::includes(hosts_, claims_.hosts());
    if (missing && !certain) {
      throw Error(
          "some raw batches of that range have expired, went with a disk or are on a stitcher "
          "that is down, so it cannot be checked; see --keep-events");
    }
    if (!audit_.passed() && range_.begin - kLeadIn < extent.upgraded_at) {
      throw Error(
          "an earlier release sliced that range by other rules, so a deep audit can begin at {} at "
          "the earliest",
          TimeText(StartOf(extent.upgraded_at + kLeadIn)));
    }
    return audit_;
  }

 private:
  void Book(const OwnedEvents& events) {
    audit_.events += events.count;
    (events.request              ? audit_.in_graphs
     : events.reason == kOpen    ? audit_.open
     : events.reason == kNobody  ? audit_.without_owner
     : events.reason == kSeveral ? audit_.with_several_owners
                                 : audit_.unmatched[events.reason]) += events.count;
    list_(events);
  }

  const WindowRange range_;
  Claims claims_;
  const std::function<void(const OwnedEvents&)>& list_;
  std::map<Window, Tally> arrived_;
  std::set<std::string> hosts_;  // With any batch.
  bool cut_short_ = false;       // Some stream lacks batches that it must have had.
  bool lost_copies_ = false;
  DeepAudit audit_;
};

}  // namespace

DeepAudit RunDeepAudit(Results& results, const RawSource& source, WindowRange range,
                       const std::optional<std::string>& host,
                       const std::function<void(const OwnedEvents&)>& list) {
  Auditor auditor(results, range, host, list);
  // A little more, so that a clock's correction at the margin's end does not look like a hole.
  source({StartOf(range.begin) - kRunUp, StartOf(range.end + kMargin + kSkewWindows), host,
          StartOf(kMargin)},
         [&](RawStream stream) { auditor.Audit(std::move(stream)); });
  const std::vector<WindowInfo> windows = results.Windows(range);
  return auditor.Finish(windows, results.GetExtent(), !host);
}

}  // namespace stitch
