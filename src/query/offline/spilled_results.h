#pragma once

#include <map>
#include <ranges>
#include <string>
#include <vector>

#include "query/answers/results.h"

namespace stitch::offline {

// Final results. Only each window's head is in memory, without its endpoints; the rest is in a
// temporary file that has no name, so that nothing is left behind however the process ends.
class SpilledResults : public Results {
 public:
  SpilledResults();
  ~SpilledResults() override;
  SpilledResults(const SpilledResults&) = delete;
  SpilledResults& operator=(const SpilledResults&) = delete;

  // These come before any question. Add throws Error if the disk is full.
  void Add(const Piece& piece);
  void Complete(WindowRange windows, uint64_t events, const LossCounts& lost);
  // These two come after that.
  void AddUnwatched(const std::string& host, WindowRange windows);
  void AddStopped(HostFrom host) { extent_.stopped.push_back(std::move(host)); }

  Extent GetExtent() override { return extent_; }
  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted = {}) override;
  std::vector<WindowInfo> Totals(WindowRange range, Window span,
                                 const EntryLatencies::Wanted& wanted = {}) override;
  Summary Summarize(WindowRange range) override;
  std::vector<Summary> SummarizeEach(std::span<const WindowRange> ranges,
                                     const Traffic& only = kAllTraffic) override;
  std::vector<Bytes> Graphs(Window window, bool slow_only) override;
  std::vector<Window> WindowsThatMayHold(WindowRange range,
                                         std::span<const uint64_t> keys) override;
  std::vector<Posting> Postings(WindowRange range, std::span<const MessageMark> marks) override;
  std::optional<Bytes> Graph(RequestId id) override;
  Audit GetAudit() override { return audit_; }

 private:
  struct Place {
    uint64_t offset = 0;
    size_t size = 0;
  };
  struct Stored {
    PieceHead head;
    std::vector<Place> latencies;
    std::vector<Place> summaries;
    std::vector<Place> slow_graphs;
    std::vector<Place> other_graphs;
    std::vector<Place> indexes;
    std::vector<Place> postings;
  };

  auto Within(WindowRange range) const {
    return std::ranges::subrange(windows_.lower_bound(range.begin),
                                 windows_.lower_bound(std::max(range.begin, range.end)));
  }
  void Write(const Bytes& bytes, std::vector<Place>& places);
  Bytes Read(Place place) const;

  std::string folder_;
  int file_;
  uint64_t size_ = 0;
  std::map<Window, Stored> windows_;
  Extent extent_;
  std::vector<Absence> absences_;
  Audit audit_;
};

}  // namespace stitch::offline
