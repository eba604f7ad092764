// The results as they would be if no host had been late: `--late`.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "query/answers/results.h"

namespace stitch {

struct RejoinedWindow;

// Keeps the latest windows that were joined again, for the next page. Any thread may call.
class RejoinedWindows {
 public:
  // A window, and a hash of all that it was made from.
  using Key = std::pair<Window, uint64_t>;
  using Value = std::shared_ptr<const RejoinedWindow>;

  static constexpr size_t kMostBytes = 16 << 20;

  Value Find(const Key& key);
  void Keep(const Key& key, Value value);

 private:
  std::mutex mutex_;
  std::map<Key, Value> kept_;
  std::list<Key> oldest_first_;
  size_t bytes_ = 0;
};

// For one question. Calls throw UsageError if they would have to join too many requests again.
class WithSupplements : public Results {
 public:
  static constexpr uint64_t kMostRequests = 1'000'000;

  WithSupplements(Results& stored, RejoinedWindows& kept);

  // The hosts whose supplements have any of the request's hops.
  std::vector<std::string> LateHostsOf(const Request& request) const;

  Extent GetExtent() override;
  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted = {}) override;
  std::vector<WindowInfo> Totals(WindowRange range, Window span,
                                 const EntryLatencies::Wanted& wanted = {}) override;
  Summary Summarize(WindowRange range) override;
  void Widen(std::span<WindowRange> ranges) override { stored_.Widen(ranges); }
  std::vector<Bytes> Graphs(Window window, bool slow_only) override;
  std::vector<Picked> Pick(std::span<const Window> windows, const RequestFilter& filter,
                           bool slow_only) override;
  std::vector<Peak> PeaksOf(WindowRange range, const RequestFilter& filter, size_t most) override;
  std::vector<Window> WindowsThatMayHold(WindowRange range,
                                         std::span<const uint64_t> keys) override;
  // Only if a supplement may have changed or brought it.
  std::optional<Bytes> RejoinedGraph(RequestId id);
  std::vector<Posting> Postings(WindowRange range, std::span<const MessageMark> marks) override {
    return stored_.Postings(range, marks);
  }
  std::optional<Bytes> Graph(RequestId id) override;
  Audit GetAudit() override { return stored_.GetAudit(); }

 private:
  // Windows whose requests supplements may change, with no such window just beside them.
  struct Run {
    WindowRange windows;
    uint64_t hash = 0;      // Of its supplements.
    bool measured = false;  // It includes the later windows whose requests began in it.
  };
  struct Part {
    WindowRange windows;
    const Run* run = nullptr;  // Null where the stored results stand.
  };

  std::vector<Part> PartsOf(WindowRange range);
  const Run* RunAt(Window window) { return PartsOf({window, window + 1})[0].run; }
  // One past the last window with a stored request that began before `end`, and at least `end`.
  Window ReachOfRequests(Window end);
  // Of a window of that run. With it, it makes more of those before `end`.
  RejoinedWindows::Value Rejoined(const Run& run, Window window, Window end);
  std::vector<WindowInfo> RejoinedInfos(const Part& part, const EntryLatencies::Wanted& wanted);

  Results& stored_;
  RejoinedWindows& kept_;
  const Extent extent_;
  std::map<Window, Run> runs_;  // By their first windows.
  std::map<Window, RejoinedWindows::Value> latest_;
};

}  // namespace stitch
