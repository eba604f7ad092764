#include "query/offline/spilled_results.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "analysis/explain/selector.h"
#include "base/core/error.h"

namespace stitch::offline {

SpilledResults::SpilledResults() : folder_(std::filesystem::temp_directory_path()) {
  std::string path = folder_ + "/stitch-XXXXXX";
  file_ = mkstemp(path.data());
  if (file_ < 0) {
    throw Error("cannot make a temporary file in {}: {}; set TMPDIR to another folder", folder_,
                std::strerror(errno));
  }
  unlink(path.c_str());
}

SpilledResults::~SpilledResults() { close(file_); }

void SpilledResults::Add(const Piece& piece) {
  Stored& stored = windows_[piece.window];
  stored.head += piece.head;
  stored.head.latencies.KeepEndpoints({});
  WireWriter latencies;
  piece.head.latencies.Encode(latencies);
  Write(Bytes(latencies.Take()), stored.latencies);
  audit_.settled += piece.head.ledger;
  Write(piece.summary, stored.summaries);
  Write(piece.slow_graphs, stored.slow_graphs);
  Write(piece.other_graphs, stored.other_graphs);
  Write(piece.index, stored.indexes);
  Write(piece.postings, stored.postings);
}

void SpilledResults::Complete(WindowRange windows, uint64_t events, const LossCounts& lost) {
  extent_ = {.windows = windows, .final_before = windows.end, .graphs_from = windows.begin};
  extent_.absences = [this](WindowRange range) {
    std::vector<Absence> some;
    std::ranges::copy_if(absences_, std::back_inserter(some), [&](const Absence& one) {
      return one.windows.begin < range.end && range.begin < one.windows.end;
    });
    return some;
  };
  audit_.acknowledged = events;
  audit_.lost = lost;
  audit_.caught_up = true;
}

void SpilledResults::AddUnwatched(const std::string& host, WindowRange windows) {
  absences_.push_back({.host = host, .windows = windows, .learned_later = true, .unwatched = true});
}

std::vector<WindowInfo> SpilledResults::Windows(WindowRange range,
                                                const EntryLatencies::Wanted& wanted) {
  return Totals(range, 1, wanted);
}

std::vector<WindowInfo> SpilledResults::Totals(WindowRange range, Window span,
                                               const EntryLatencies::Wanted& wanted) {
  std::vector<WindowInfo> totals;
  for (const auto& [window, stored] : Within(range)) {
    WindowInfo info{window, true, stored.head};
    if (wanted) {
      info.head.latencies = {};
      for (const Place place : stored.latencies) {
        const Bytes bytes = Read(place);
        WireReader in(bytes.view());
        info.head.latencies += EntryLatencies::Decode(in);
      }
      info.head.latencies.KeepEndpoints(wanted);
    }
    AddToTotals(info, span, totals);
  }
  return totals;
}

Summary SpilledResults::Summarize(WindowRange range) {
  return std::move(SummarizeEach({&range, 1})[0]);
}

std::vector<Summary> SpilledResults::SummarizeEach(std::span<const WindowRange> ranges,
                                                   const Traffic& only) {
  std::vector<Summary> summaries;
  for (const WindowRange range : ranges) {
    Summary& summary = summaries.emplace_back();
    for (const auto& [window, stored] : Within(range)) {
      for (const Place place : stored.summaries) summary.Merge(Read(place).view(), only);
    }
  }
  return summaries;
}

std::vector<Bytes> SpilledResults::Graphs(Window window, bool slow_only) {
  std::vector<Bytes> graphs;
  const auto found = windows_.find(window);
  if (found == windows_.end()) return graphs;
  for (const Place place : found->second.slow_graphs) graphs.push_back(Read(place));
  if (slow_only) return graphs;
  for (const Place place : found->second.other_graphs) graphs.push_back(Read(place));
  return graphs;
}

std::vector<Window> SpilledResults::WindowsThatMayHold(WindowRange range,
                                                       std::span<const uint64_t> keys) {
  std::vector<Window> found;
  const auto may_hold = [&](Place index) { return MayHold(Read(index).view(), keys); };
  for (const auto& [window, stored] : Within(range)) {
    if (std::ranges::any_of(stored.indexes, may_hold)) found.push_back(window);
  }
  return found;
}

std::vector<Posting> SpilledResults::Postings(WindowRange range,
                                              std::span<const MessageMark> marks) {
  std::vector<Posting> found;
  for (const auto& [window, stored] : Within(range)) {
    for (const Place place : stored.postings)
      DecodePostings(PostingsWithMarks(Read(place).view(), marks), window, found);
  }
  return found;
}

std::optional<Bytes> SpilledResults::Graph(RequestId id) {
  for (const Bytes& graphs : Graphs(id.window, false)) {
    if (auto found = FindRequest(graphs.view(), id)) return Bytes(std::move(*found));
  }
  return std::nullopt;
}

void SpilledResults::Write(const Bytes& bytes, std::vector<Place>& places) {
  if (bytes.empty()) return;
  places.push_back({size_, bytes.size()});
  for (std::string_view rest = bytes.view(); !rest.empty();) {
    const ssize_t written = write(file_, rest.data(), rest.size());
    if (written < 0) {
      throw Error("cannot keep the stitched requests in {}: {}; set TMPDIR to a folder with room",
                  folder_, std::strerror(errno));
    }
    rest.remove_prefix(written);
  }
  size_ += bytes.size();
}

Bytes SpilledResults::Read(Place place) const {
  std::string bytes(place.size, '\0');
  if (pread(file_, bytes.data(), place.size, place.offset) != std::ssize(bytes)) {
    throw Error("cannot read the stitched requests back from {}", folder_);
  }
  return Bytes(std::move(bytes));
}

}  // namespace stitch::offline
