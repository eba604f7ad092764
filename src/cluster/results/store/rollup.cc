#include "cluster/results/store/rollup.h"

#include "analysis/explain/summary.h"
#include "base/core/error.h"
#include "base/core/failure.h"
#include "base/core/give_way.h"
#include "cluster/results/store/heads.h"
#include "cluster/results/store/peak_search.h"

namespace stitch::results {
namespace {

using Visitor = std::function<void(const Entry&)>;

constexpr uint32_t kRolledUp =
    Bit(Field::kSummary) | Bit(Field::kHead) | Bit(Field::kHeadRun) | Bit(Field::kPeaks);

// The sum of a single summary is that summary, byte for byte.
class Sum {
 public:
  void Add(const Bytes& encoded) {
    if (encoded.empty()) return;
    if (first_.empty()) return void(first_ = encoded);
    if (!merged_) merged_.emplace().Merge(first_.view());
    merged_->Merge(encoded.view());
  }
  Bytes Encode() const { return merged_ ? Bytes(merged_->Encode()) : first_; }

 private:
  Bytes first_;
  std::optional<Summary> merged_;
};

// Merges summaries, which come in order, into one for each span of a level.
class Merger {
 public:
  Merger(int level, const Visitor& visit) : span_(SpanOf(level)), visit_(visit) {}

  void Add(const Entry& entry) {
    if (entry.window >= first_ + span_) Flush();
    first_ = RoundDown(entry.window, span_);
    sum_.Add(entry.bytes);
  }
  void Flush() {
    const Bytes merged = std::exchange(sum_, {}).Encode();
    if (!merged.empty()) visit_({first_, Field::kSummary, merged});
  }

 private:
  Window span_;
  const Visitor& visit_;
  Window first_ = 0;
  Sum sum_;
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

void AddSpans(const AskHolder& ask, int level, WindowRange windows, Sum& sum) {
  // The top level may span years of nothing, which are passed over by halves.
  if (const Window spans = (windows.end - windows.begin) / SpanOf(level); spans > 16) {
    if (const auto whole = ask(windows); whole && std::ranges::all_of(*whole, &Bytes::empty))
      return;
    const Window middle = windows.begin + spans / 2 * SpanOf(level);
    AddSpans(ask, level, {windows.begin, middle}, sum);
    return AddSpans(ask, level, {middle, windows.end}, sum);
  }
  for (Window first = windows.begin; first < windows.end; first += SpanOf(level)) {
    const WindowRange span{first, first + SpanOf(level)};
    if (const auto whole = ask(span)) {
      for (const Bytes& one : *whole) sum.Add(one);
    } else {
      Sum parts;
      AddSpans(ask, level - 1, span, parts);
      sum.Add(parts.Encode());
    }
  }
}

// The first whole spans of `level` that can be made and are not stored.
WindowRange FirstMissing(const Holdings& held, const Series& kept, int from, int level,
                         WindowRange windows) {
  const auto below = held.find(AtLevel(kept, from));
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

// `below` are the entries of one span.
void AddRollUp(std::span<const Entry> below, int level, std::vector<Entry>& entries) {
  std::ranges::move(RollUpHeads(below, level), std::back_inserter(entries));
  if (auto peaks = RollUpPeaks(below, level)) entries.push_back(std::move(*peaks));
  const Visitor keep = [&](const Entry& entry) { entries.push_back(entry); };
  Merger merger(level, keep);
  for (const Entry& entry : below) {
    if (entry.field == Field::kSummary) merger.Add(entry);
  }
  merger.Flush();
}

std::vector<Entry> RolledUp(std::span<const Entry> below, int level) {
  std::vector<Entry> entries;
  for (auto at = below.begin(); at != below.end();) {
    const Window end = RoundUp(at->window + 1, SpanOf(level));
    const auto next = std::ranges::lower_bound(below, end, {}, &Entry::window);
    AddRollUp({std::exchange(at, next), next}, level, entries);
  }
  return entries;
}

}  // namespace

void Tile(WindowRange windows, const std::function<void(int, WindowRange)>& visit, int level) {
  const WindowRange inner = Within(windows, level + 1);
  if (level == kRollupLevels || Empty(inner)) return visit(level, windows);
  visit(level, {windows.begin, inner.begin});
  Tile(inner, visit, level + 1);
  visit(level, {inner.end, windows.end});
}

Bytes SummarizeSeries(BlockStore& store, const Series& kept, WindowRange windows) {
  Sum sum;
  Tile(windows, [&](int level, WindowRange spans) {
    VisitLevel(store, kept, level, spans, [&](const Entry& entry) {
      GiveWay();
      sum.Add(entry.bytes);
    });
  });
  return sum.Encode();
}

Bytes SummarizeAcross(const AskHolder& ask, WindowRange windows) {
  Sum sum;
  Tile(windows, [&](int level, WindowRange spans) { AddSpans(ask, level, spans, sum); });
  return sum.Encode();
}

RollUpOutcome RollUp(BlockStore& store, const Holdings& held, const Series& kept,
                     WindowRange windows, int first_level) {
  RollUpOutcome outcome;
  for (int from = 0, level = first_level; level <= kRollupLevels; from = level++) {
    const WindowRange missing = FirstMissing(held, kept, from, level, windows);
    if (Empty(missing) || !store.HasSpace()) continue;
    Block page =
        store.Read(AtLevel(kept, from), missing, {.fields = kRolledUp, .stride = SpanOf(level)});
    Block block{AtLevel(kept, level), Within(page.windows, level), page.written,
                std::move(page.entries)};
    if (Empty(block.windows)) continue;
    std::erase_if(block.entries, [&](const Entry& one) { return one.window >= block.windows.end; });
    const std::string failure = FailureOf([&] {
      for (int each = from + 1; each <= level; ++each)
        block.entries = RolledUp(block.entries, each);
    });
    if (!failure.empty()) {
      outcome.bad_record = fmt::format("cannot roll up from window {}: {}", missing.begin, failure);
      continue;
    }
    store.Append({&block, 1}, 0);
    outcome.stored = true;
  }
  return outcome;
}

}  // namespace stitch::results
