#include "results/rollup.h"

#include "base/error.h"
#include "explain/summary.h"

namespace stitch::results {
namespace {

using Visitor = std::function<void(const Entry&)>;

constexpr Window SpanOf(int level) { return Window{1} << (3 * level); }

Series AtLevel(const Series& kept, int level) {
  return level == 0 ? kept : kept.On(Shelf(static_cast<int>(Shelf::kRollup) + level - 1));
}

WindowRange Within(WindowRange windows, int level) {
  return {RoundUp(windows.begin, SpanOf(level)), RoundDown(windows.end, SpanOf(level))};
}

// Merges summaries, which come in order, into one for each span of a level.
class Merger {
 public:
  Merger(int level, const Visitor& visit) : span_(SpanOf(level)), visit_(visit) {}

  void Add(const Entry& entry) {
    if (summary_ && entry.window >= first_ + span_) Flush();
    if (!summary_) summary_.emplace();
    first_ = RoundDown(entry.window, span_);
    summary_->Merge(entry.bytes.view());
  }
  void Flush() {
    if (summary_) visit_({first_, Field::kSummary, Bytes(summary_->Encode())});
    summary_.reset();
  }

 private:
  Window span_;
  const Visitor& visit_;
  Window first_ = 0;
  std::optional<Summary> summary_;
};

void VisitLevel(BlockStore& store, const Series& kept, int level, WindowRange windows,
                const Visitor& visit) {
  while (!Empty(windows)) {
    const Block page = store.Read(AtLevel(kept, level), windows, {.fields = Bit(Field::kSummary)});
    if (Empty(page.windows)) break;
    std::ranges::for_each(page.entries, visit);
    windows.begin = RoundUp(page.windows.end, SpanOf(level));
  }
  if (Empty(windows)) return;
  if (level == 0) throw Error("window {} is not held here", windows.begin);
  Merger merger(level, visit);
  VisitLevel(store, kept, level - 1, windows, [&](const Entry& entry) { merger.Add(entry); });
  merger.Flush();
}

// Covers `windows`, which are aligned to `level`, with the largest spans that fit.
void Tile(BlockStore& store, const Series& kept, int level, WindowRange windows,
          const Visitor& visit) {
  const WindowRange inner = Within(windows, level + 1);
  if (level == kRollupLevels || Empty(inner)) return VisitLevel(store, kept, level, windows, visit);
  VisitLevel(store, kept, level, {windows.begin, inner.begin}, visit);
  Tile(store, kept, level + 1, inner, visit);
  VisitLevel(store, kept, level, {inner.end, windows.end}, visit);
}

// The first whole spans of `level` that can be made and are not stored.
WindowRange FirstMissing(const Holdings& held, const Series& kept, int level, WindowRange windows) {
  const auto below = held.find(AtLevel(kept, level - 1));
  if (below == held.end()) return {};
  WindowSet missing;
  for (const Interval run : below->second& AsInterval(windows)) {
    missing += AsInterval(Within(AsRange(run), level));
  }
  if (const auto made = held.find(AtLevel(kept, level)); made != held.end())
    missing -= made->second;
  if (missing.empty()) return {};
  return {RoundDown(missing.begin()->lower(), SpanOf(level)),
          RoundUp(missing.begin()->upper(), SpanOf(level))};
}

}  // namespace

std::string SummarizeSeries(BlockStore& store, const Series& kept, WindowRange windows) {
  Summary summary;
  Tile(store, kept, 0, windows, [&](const Entry& entry) { summary.Merge(entry.bytes.view()); });
  return summary.Encode();
}

void RollUp(BlockStore& store, const Holdings& held, const Series& kept, WindowRange windows) {
  for (int level = 1; level <= kRollupLevels; ++level) {
    const WindowRange missing = FirstMissing(held, kept, level, windows);
    if (Empty(missing)) continue;
    const Block page = store.Read(AtLevel(kept, level - 1), missing,
                                  {.fields = Bit(Field::kSummary), .stride = SpanOf(level)});
    Block block{AtLevel(kept, level), Within(page.windows, level), page.written};
    if (Empty(block.windows)) continue;
    const Visitor keep = [&](const Entry& entry) { block.entries.push_back(entry); };
    Merger merger(level, keep);
    for (const Entry& entry : page.entries) {
      if (entry.window < block.windows.end) merger.Add(entry);
    }
    merger.Flush();
    store.Append({&block, 1}, 0);
  }
}

}  // namespace stitch::results
