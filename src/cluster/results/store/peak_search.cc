#include "cluster/results/store/peak_search.h"

#include <queue>
#include <tuple>

#include "base/core/give_way.h"
#include "cluster/results/store/rollup.h"

namespace stitch::results {
namespace {

class Search {
 public:
  Search(BlockStore& store, const Series& kept, const RequestFilter& filter)
      : store_(store), kept_(kept), keys_(filter.KeysOfPeaks()), least_(filter.least) {}

  // Takes what it can from `level`, and the rest from below.
  void Open(int level, WindowRange windows) {
    while (!Empty(windows)) {
      GiveWay();
      const Block page = store_.Read(AtLevel(kept_, level), windows, {Bit(Field::kPeaks)});
      if (Empty(page.windows)) break;
      for (const Entry& entry : page.entries) {
        if (entry.bytes.empty()) continue;
        const Nanos latency = keys_.BoundIn(entry.bytes.view());
        if (latency >= least_) spans_.emplace(latency, -level, -entry.window);
      }
      windows.begin = RoundUp(page.windows.end, SpanOf(level));
    }
    if (Empty(windows)) return;
    if (level == 0) throw Error("window {} is not held here", windows.begin);
    Open(level - 1, windows);
  }

  std::vector<Peak> Take(size_t most) {
    std::vector<Peak> peaks;
    while (peaks.size() < most && !spans_.empty()) {
      const auto [latency, minus_level, minus_window] = spans_.top();
      spans_.pop();
      const auto [level, window] = std::pair(-minus_level, -minus_window);
      level == 0 ? peaks.push_back({window, latency})
                 : Open(level - 1, {window, window + SpanOf(level)});
    }
    return peaks;
  }

 private:
  BlockStore& store_;
  const Series kept_;
  const PeakKeys keys_;
  const Nanos least_;
  std::priority_queue<std::tuple<Nanos, int, Window>> spans_;
};

}  // namespace

std::optional<Entry> RollUpPeaks(std::span<const Entry> below, int level) {
  std::optional<Peaks> sum;
  for (const Entry& entry : below) {
    if (entry.field == Field::kPeaks && !entry.bytes.empty())
      (sum ? *sum : sum.emplace()).Merge(entry.bytes.view());
  }
  if (!sum) return std::nullopt;
  return Entry{RoundDown(below[0].window, SpanOf(level)), Field::kPeaks, Bytes(sum->Encode())};
}

std::vector<Peak> SearchPeaks(BlockStore& store, const Series& kept, WindowRange windows,
                              const RequestFilter& filter, size_t most) {
  Search search(store, kept, filter);
  Tile(windows, std::bind_front(&Search::Open, &search));
  return search.Take(most);
}

}  // namespace stitch::results
