#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "analysis/explain/summary.h"
#include "analysis/join/piece.h"
#include "analysis/join/postings.h"
#include "base/core/bytes.h"
#include "base/core/error.h"
#include "query/answers/window_requests.h"
#include "trace/event/window.h"

namespace stitch {

// Each level of roll-ups covers this many of the level below.
inline constexpr Window kSpanFactor = 8;

// A sum of thinned results never reaches over a multiple of this.
inline constexpr Window kLongestThinSum = 64;

struct WindowInfo {
  // Its requests change only if a host that it awaits returns.
  bool stored() const { return final || awaits_supplement; }

  Window window = 0;
  bool final = false;
  PieceHead head;
  std::vector<std::string> waiting_for;  // Hosts.
  bool awaits_supplement =
      false;  // It is stored, and a host in Extent::awaited has yet to pass it.
};

// Windows that were stored without a host.
struct Absence {
  std::string host;  // Empty where 0.3.0 has made one of several.
  WindowRange windows;
  bool learned_later = false;  // They were final before its events showed that they lack it.
  bool restore = false;        // A restore has taken what any host had sent of them.
  bool unwatched = false;      // Its collector had been stopped, so no event is missing.
};
// Lists those that meet a range.
using AbsencesIn = std::function<std::vector<Absence>(WindowRange)>;

// What a host sent for windows that were stored without it.
struct Supplement {
  std::string host;
  WindowRange windows;
};

// One window of a supplement.
struct LateWindow {
  Window window = 0;
  StreamId stream = 0;
  Bytes records;  // For HostWindow::Decode.
};

struct HostFrom {
  std::string host;
  Window from = 0;
};

struct Extent {
  // Earlier windows change only if a host that they await returns. Exports and counters follow this
  // mark, since a dead host can hold `final_before` back for good.
  Window stored_before() const { return std::max(final_before, awaiting_before); }

  WindowRange windows;      // From the oldest that is kept to the newest with a result.
  Window final_before = 0;  // Earlier windows are final.
  Window graphs_from = 0;   // Earlier windows have only their slow graphs left.
  bool expired = false;     // Windows before `windows.begin` were deleted.
  bool live = false;        // A stream is open, so the latest minute is the default range.
  bool draining = false;    // Some events are not settled yet, even if every stream has ended.
  bool deserted = false;    // Collectors were sending, and all have ended or been given up.
  AbsencesIn absences = [](WindowRange) { return std::vector<Absence>(); };
  Window upgraded_at = 0;      // Earlier windows may have been sliced by another release.
  Window bounded_from = 0;     // In earlier windows, a percentile may pass the slowest request.
  Window graph_sums_from = 0;  // Earlier windows are never summed from their graphs.
  WindowRange thinned;         // These have coarser sums, and of their slow graphs only examples.
  // The windows from `final_before` up to this one are stored, and wait for those hosts.
  Window awaiting_before = 0;
  std::vector<HostFrom> awaited;
  uint64_t rejoin_steps = 0;         // It changes when some of those windows do.
  std::vector<HostFrom> stopped;     // Their collectors were stopped in the last day, and stay so.
  std::vector<WindowRange> sampled;  // A preview assembled only some of their requests.
  std::vector<Supplement> supplements;  // They expire with the graphs.
};

// A time from which events may be missing, in a number that nothing knows.
struct Missing {
  std::string host;  // Empty: any.
  Nanos from = 0;    // 0 if it is not known, like the next.
  Nanos to = 0;
  std::string reason;
};

struct Audit {
  uint64_t acknowledged = 0;  // Counted from the log, apart from the ledger.
  Ledger settled;             // The sum over all stored windows, expired ones too.
  LossCounts lost{};          // As the streams last reported.
  bool caught_up = false;     // Every stream has ended and every window is final.
  uint64_t copies_lost = 0;   // Acknowledged, and then destroyed: sealed ones may be among them.
  bool results_lost = false;  // The catalog lists a block of which no stitcher has a copy.
  std::vector<Missing> missing;
  // Some events that are settled may have arrived in a supplement that is not stored yet.
  bool supplement_due = false;
  uint64_t in_tails = 0;  // Of the late events: they are settled anew if their hosts return.
  // Events that arrived or were lost in supplements, and so in no window.
  struct Late {
    Supplement of;
    uint64_t arrived = 0;
    uint64_t lost = 0;
    uint64_t joined = 0;  // These go to their windows after all, and are not among the others.
  };
  std::vector<Late> supplements;
  Late in_supplements;  // Also in those that have expired.
};

// A window has a request that may be as slow as this.
struct Peak {
  Window window = 0;
  Nanos latency = 0;
  // Which of the window's pieces has it, while the window is stored in that layout. 0: any.
  uint64_t layout = 0;
  uint32_t partition = 0;
};

class SelectedWindows;

// Every live stitcher has answered, and none has these windows.
struct ResultsUnknown : Error {
  ResultsUnknown(WindowRange unknown, std::string_view text)
      : Error("{}", text), windows(unknown) {}
  WindowRange windows;
};

// Where answers come from: a cluster, or recordings stitched in this process. Calls block, may come
// from any thread, and throw Error rather than return a part of the answer.
class Results {
 public:
  virtual ~Results() = default;

  // The calls that follow answer as of this one, or later.
  virtual Extent GetExtent() = 0;
  // The latest that any call has answered as of, at no cost. Nothing if it cannot have changed.
  virtual std::optional<Extent> KnownExtent() { return std::nullopt; }
  // Windows that have nothing and wait for nobody may be left out. Their heads may have thousands
  // of endpoints each, so they keep only those that are wanted.
  virtual std::vector<WindowInfo> Windows(WindowRange range,
                                          const EntryLatencies::Wanted& wanted = {}) = 0;
  // The sums of the range's windows in each aligned `span`, under its first window. A cluster is
  // quick with a multiple of a power of kSpanFactor.
  virtual std::vector<WindowInfo> Totals(WindowRange range, Window span,
                                         const EntryLatencies::Wanted& wanted = {});
  // The same, but perhaps without sites, which are most of a large fleet's heads.
  virtual std::vector<WindowInfo> BareTotals(WindowRange range, Window span,
                                             const EntryLatencies::Wanted& wanted) {
    return Totals(range, span, wanted);
  }
  // Several Totals, which a cluster reads at the same time. A span of 1 gives Windows.
  virtual std::vector<std::vector<WindowInfo>> TotalsEach(std::span<const WindowRange> ranges,
                                                          std::span<const Window> spans,
                                                          const EntryLatencies::Wanted& wanted);
  virtual Summary Summarize(WindowRange range) = 0;
  // The same for several ranges, which a cluster reads at the same time. They may leave out other
  // traffic than `only`, and then have room for all of that.
  virtual std::vector<Summary> SummarizeEach(std::span<const WindowRange> ranges,
                                             const Traffic& only = kAllTraffic);
  // In thinned results, a sum counts with its first window. So ranges that are to be summarized are
  // first widened to whole sums.
  virtual void Widen(std::span<WindowRange>) {}
  // Inputs for ForEachRequest.
  virtual std::vector<Bytes> Graphs(Window window, bool slow_only) = 0;
  // The same for each window, which a cluster reads at the same time and filters where it is
  // stored.
  virtual std::vector<Picked> Pick(std::span<const Window> windows, const RequestFilter& filter,
                                   bool slow_only);
  // The same, if all that pass are at these peaks. A cluster then reads only their pieces.
  virtual std::vector<Picked> PickAt(std::span<const Peak>, std::span<const Window> windows,
                                     const RequestFilter& filter, bool slow_only) {
    return Pick(windows, filter, slow_only);
  }
  // Where the slowest requests that pass may be: up to `most` peaks, the slowest first, perhaps
  // several of one window. If there are so many, no other request that passes is slower than the
  // last. Otherwise no other window has one.
  virtual std::vector<Peak> PeaksOf(WindowRange range, const RequestFilter& filter, size_t most);
  // In order, the windows that have a piece whose index may hold all of `keys`, and perhaps others.
  virtual std::vector<Window> WindowsThatMayHold(WindowRange range, std::span<const uint64_t> keys);
  // Those of the range's windows that have any of `marks`, which are in order. They expire with the
  // graphs.
  virtual std::vector<Posting> Postings(WindowRange, std::span<const MessageMark> /*marks*/) {
    return {};
  }
  virtual std::optional<Bytes> Graph(RequestId id) = 0;
  // A quick way to a request that is final. It may miss one, and needs no GetExtent before it.
  virtual std::optional<Bytes> FinalGraph(RequestId) { return std::nullopt; }
  // In any order.
  virtual std::vector<LateWindow> LateWindows(WindowRange) { return {}; }
  virtual Audit GetAudit() = 0;
  // The id that an endpoint's requests have if they came without this name, or 0.
  virtual uint64_t KeyedIdOf(const std::optional<std::string>& /*endpoint*/) { return 0; }
  // Where questions leave their sums for the next, if anywhere.
  virtual SelectedWindows* selected_windows() { return nullptr; }

 protected:
  // For windows that come in order.
  static void AddToTotals(const WindowInfo& info, Window span, std::vector<WindowInfo>& totals);
};

}  // namespace stitch
