#include "cluster/results/query/thinner.h"

#include "analysis/explain/selector.h"
#include "cluster/results/query/gatherer.h"
#include "cluster/results/store/thin_keeper.h"
#include "query/answers/thinning.h"

namespace stitch::results {
namespace {

constexpr Nanos kDueTimeout = 5 * kSecond;
constexpr Nanos kThinTimeout = 50 * kSecond;
// A block ends at this size, or after so many parts, since a seal for each would be slow.
constexpr size_t kEnoughBytes = 2 << 20;
constexpr int kMostParts = 8;

// Returns their bytes.
size_t AddEntries(const ThinResults& thin, std::vector<Entry>& entries) {
  std::multimap<std::pair<Window, Field>, Bytes> sorted;
  for (const auto& [window, head] : thin.heads) {
    WireWriter out;
    head.Encode(out);
    sorted.emplace(std::pair(window, Field::kHead), out.Take());
  }
  for (const auto& [window, summary] : thin.summaries) {
    if (!summary.empty()) sorted.emplace(std::pair(window, Field::kSummary), summary);
    if (window % kLongestThinSum != 0) sorted.emplace(std::pair(window, Field::kCut), Bytes());
  }
  for (const auto& [id, graphs] : thin.examples) {
    RequestIndexWriter index;
    ForEachRequest(graphs.view(), [&](const Request& request) { index.Add(request); });
    sorted.emplace(std::pair(id.window, Field::kSlowGraphs), graphs);
    sorted.emplace(std::pair(id.window, Field::kPeaks), std::string(PeaksIn(index.Finish())));
  }
  size_t bytes = 0;
  for (const auto& [key, some] : sorted) {
    entries.push_back({key.first, key.second, some});
    bytes += some.size();
  }
  return bytes;
}

Block ThinFirst(Results& results, const Extent& extent, WindowRange due) {
  Block block{.windows = {due.begin, due.begin}};
  size_t bytes = 0;
  for (int parts = 0; parts < kMostParts && bytes < kEnoughBytes && !Empty(due); ++parts) {
    const std::optional<WindowRange> part = FirstToThin(results, due);
    if (part) bytes += AddEntries(Thin(results, extent, *part), block.entries);
    block.windows.end = due.begin = part.value_or(due).end;
  }
  return block;
}

}  // namespace

bool ThinSome(Results& results, const BlockingCalls& calls, const std::string& home) {
  const wire::DueReply reply =
      calls.CallAll(kDue, ToEach({home}, wire::Status()), kDueTimeout).each[0].head;
  WindowRange due = FromWire(reply.windows());
  due.end = RoundDown(due.end, kThinnedAtOnce);
  if (Empty(due)) return false;
  Extent extent = results.GetExtent();
  while (!Empty(due)) {
    try {
      const Block block = ThinFirst(results, extent, due);
      calls.CallAll(kThin, ToEach({home}, wire::Status(), EncodeBlock(block)), kThinTimeout);
      return true;
    } catch (const ResultsUnknown& unknown) {
      // Windows that are lost stay as they are, and so do those just before them.
      if (!reply.all_live() || unknown.windows.end <= extent.windows.begin) throw;
      extent.windows.begin = unknown.windows.end;
      due.begin = std::max(due.begin, unknown.windows.end);
    }
  }
  return false;
}

}  // namespace stitch::results
