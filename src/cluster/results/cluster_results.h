#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "base/runtime/runtime.h"
#include "query/answers/results.h"
#include "query/answers/selected_windows.h"

namespace stitch {

namespace results {
class Gatherer;
}

// The whole cluster's results, by scatter and gather. It merges on the calling thread, which must
// not be the loop's or one of its pools'.
class ClusterResults : public Results {
 public:
  // Blocks until `ready`, which itself waits as long as it is told, returns true, or gives up. A
  // simulation passes one that runs its world.
  using Wait = std::function<void(const std::function<bool(Nanos)>& ready)>;

  // `home` is the address of the stitcher whose view of the members and hosts is used.
  ClusterResults(Loop& loop, Network& network, std::string home, Wait wait = WaitAMinute);

  Extent GetExtent() override;
  std::optional<Extent> KnownExtent() override;
  // Throws UsageError for more than kMostWindows that have anything.
  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted = {}) override;
  std::vector<WindowInfo> Totals(WindowRange range, Window span,
                                 const EntryLatencies::Wanted& wanted = {}) override;
  std::vector<WindowInfo> BareTotals(WindowRange range, Window span,
                                     const EntryLatencies::Wanted& wanted) override;
  std::vector<std::vector<WindowInfo>> TotalsEach(std::span<const WindowRange> ranges,
                                                  std::span<const Window> spans,
                                                  const EntryLatencies::Wanted& wanted) override;
  Summary Summarize(WindowRange range) override;
  std::vector<Summary> SummarizeEach(std::span<const WindowRange> ranges,
                                     const Traffic& only = kAllTraffic) override;
  void Widen(std::span<WindowRange> ranges) override;
  std::vector<Bytes> Graphs(Window window, bool slow_only) override;
  std::vector<Picked> Pick(std::span<const Window> windows, const RequestFilter& filter,
                           bool slow_only) override;
  std::vector<Picked> PickAt(std::span<const Peak> peaks, std::span<const Window> windows,
                             const RequestFilter& filter, bool slow_only) override;
  std::vector<Peak> PeaksOf(WindowRange range, const RequestFilter& filter, size_t most) override;
  std::vector<Window> WindowsThatMayHold(WindowRange range,
                                         std::span<const uint64_t> keys) override;
  std::vector<Posting> Postings(WindowRange range, std::span<const MessageMark> marks) override;
  std::optional<Bytes> Graph(RequestId id) override;
  std::optional<Bytes> FinalGraph(RequestId id) override;
  std::vector<LateWindow> LateWindows(WindowRange range) override;
  Audit GetAudit() override;
  SelectedWindows* selected_windows() override { return &selected_windows_; }

  // Thins some of the results that are due, if home is the coordinator. Returns whether it did.
  bool ThinSome();

  static constexpr size_t kMostWindows = 50'000;

 private:
  static void WaitAMinute(const std::function<bool(Nanos)>& ready) { ready(60 * kSecond); }

  enum class Survey : uint8_t { kNew, kLatest };

  std::shared_ptr<const results::Gatherer> Take(Survey survey, int attempt);
  template <typename F>
  auto Retrying(Survey survey, F answer);

  Loop& loop_;
  Network& network_;
  std::string home_;
  Wait wait_;
  SelectedWindows selected_windows_;
  std::mutex mutex_;
  uint64_t surveys_ = 0;  // That have begun.
  std::shared_ptr<const results::Gatherer> latest_;
  std::pair<uint64_t, uint64_t> latest_rank_;  // Its seal's number, and then its own.
};

}  // namespace stitch
