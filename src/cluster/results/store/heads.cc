#include "cluster/results/store/heads.h"

#include "cluster/results/store/rollup.h"

namespace stitch::results {
namespace {

constexpr int kRunLevels = 2;
constexpr size_t kRunBytes = 2 << 20;

// Runs are joined by putting one behind the other.
void AddToRun(const Entry& entry, WireWriter& run) {
  if (entry.field == Field::kHeadRun) return run.Raw(entry.bytes.view());
  run.Signed(entry.window);
  run.String(entry.bytes.view());
}

class RunReader {
 public:
  RunReader(BlockStore& store, const Series& kept, Field rolled_up)
      : store_(store), kept_(kept), rolled_up_(rolled_up) {}

  // Takes what it can from `level`, and the rest from below. Returns how far it came.
  Window Read(int level, WindowRange windows) {
    const WindowRange whole = Within(windows, level);
    if (level > 0 && Empty(whole)) return Read(level - 1, windows);
    Window at = level == 0 ? windows.begin : Read(level - 1, {windows.begin, whole.begin});
    while (at < whole.end && !Full()) {
      const Block page = store_.Read(AtLevel(kept_, level), {at, whole.end},
                                     {.fields = Bit(level == 0 ? Field::kHead : rolled_up_)});
      if (Empty(page.windows) && level == 0) throw Error("window {} is not held here", at);
      if (Empty(page.windows)) break;
      for (const Entry& entry : page.entries) AddToRun(entry, run_);
      at = RoundUp(page.windows.end, SpanOf(level));
    }
    return level == 0 ? at : Read(level - 1, {at, windows.end});
  }

  Bytes Take() { return Bytes(run_.Take()); }

 private:
  bool Full() const { return run_.size() >= kRunBytes; }

  BlockStore& store_;
  Series kept_;
  Field rolled_up_;
  WireWriter run_;
};

}  // namespace

std::vector<Entry> RollUpHeads(std::span<const Entry> below, int level) {
  std::optional<PieceHead> sum;
  WireWriter run;
  for (const Entry& entry : below) {
    if (entry.field == Field::kHeadRun && level > 1) AddToRun(entry, run);
    if (entry.field != Field::kHead) continue;
    WireReader in(entry.bytes.view());
    PieceHead head = PieceHead::Decode(in);
    (sum ? *sum : sum.emplace()) += head;
    if (level > 1) continue;
    head.latencies.TakeSites();
    WireWriter bare;
    head.Encode(bare);
    AddToRun({entry.window, Field::kHead, Bytes(bare.Take())}, run);
  }
  if (!sum) return {};
  const Window first = RoundDown(below[0].window, SpanOf(level));
  WireWriter head;
  sum->Encode(head);
  std::vector<Entry> entries = {{first, Field::kHead, Bytes(head.Take())}};
  if (level <= kRunLevels) entries.push_back({first, Field::kHeadRun, Bytes(run.Take())});
  return entries;
}

Block ReadHeads(BlockStore& store, const Series& kept, WindowRange windows, Window span) {
  int level = 0;
  while (level < kRollupLevels && span % SpanOf(level + 1) == 0) ++level;
  RunReader reader(store, kept, level == 0 ? Field::kHeadRun : Field::kHead);
  windows.end = reader.Read(level == 0 ? kRunLevels : level, windows);
  return {kept, windows, 0, {{windows.begin, Field::kHeadRun, reader.Take()}}};
}

void ForEachHead(const Entry& run, const std::function<void(Window, PieceHead)>& visit) {
  for (WireReader in(run.bytes.view()); !in.done();) {
    const Window window = in.Signed();
    WireReader head(in.String());
    visit(window, PieceHead::Decode(head));
  }
}

}  // namespace stitch::results
