#include "cluster/results/driver/partition_runner.h"

#include <algorithm>
#include <map>

#include "analysis/explain/selector.h"

namespace stitch::results {
namespace {

Entry HeadEntry(Window window, const PieceHead& head) {
  WireWriter out;
  head.Encode(out);
  return {window, Field::kHead, Bytes(out.Take())};
}

// It keeps entries with equal keys in the order in which they came.
void Sort(std::vector<Entry>& entries) {
  std::multimap<std::pair<Window, Field>, Entry> sorted;
  for (const Entry& entry : entries) sorted.insert({{entry.window, entry.field}, entry});
  for (auto to = entries.begin(); auto& [key, entry] : sorted) *to++ = std::move(entry);
}

// Sorts pieces into the blocks of an output. Each window's whole pieces must come first.
class OutputBuilder {
 public:
  OutputBuilder(const Series& series, WindowRange windows, wire::Stretch::Kind kind)
      : output_{.kind = kind,
                .heads = {Block{series, windows}, Block{series, windows}},
                .remainders = {{series.era, series.partition, Category::kResidue, true}, windows}} {
  }

  // An entry of a whole piece, its head and remainder included.
  void AddWhole(const Entry& entry) {
    if (entry.field == Field::kHead) AddHead(entry.window, HeadOf(entry), true);
    if (entry.field != Field::kHead && entry.field != Field::kResidue) return Add(entry, true);
    output_.remainders.entries.push_back(entry);
  }

  void Add(const Piece& piece) {
    const Window window = piece.window;
    const bool shown = piece.role != Piece::kHeld;
    Add({window, Field::kSummary, piece.summary}, shown);
    Add({window, Field::kSlowGraphs, piece.slow_graphs}, shown);
    Add({window, shown ? Field::kOtherGraphs : Field::kHeldGraphs, piece.other_graphs}, shown);
    Add({window, Field::kIndex, Bytes(WithoutPeaks(piece.index.view()))}, shown);
    Add({window, Field::kPeaks, piece.index.Share(PeaksIn(piece.index.view()))}, shown);
    AddHead(window, piece.head, shown);
    std::vector<Entry>& remainders = output_.remainders.entries;
    if (piece.role == Piece::kWhole) remainders.push_back(HeadEntry(window, piece.head));
    if (shown) remainders.push_back({window, Field::kResidue, piece.remainder});
  }

  PartitionRunner::Output Finish() {
    for (size_t i = 0; i < heads_.size(); ++i) {
      for (const auto& [window, head] : heads_[i]) {
        output_.heads[i].entries.push_back(HeadEntry(window, head));
      }
    }
    // Those of a draft stay, since whole pieces are found by counting.
    if (!drafts())
      std::erase_if(output_.entries, [](const Entry& one) { return one.bytes.empty(); });
    if (output_.kind != wire::Stretch::DRAFT) output_.remainders.entries.clear();
    Sort(output_.remainders.entries);
    return std::move(output_);
  }

 private:
  bool drafts() const { return output_.kind != wire::Stretch::PLAIN; }

  void Add(const Entry& entry, bool shown) {
    output_.entries.push_back(entry);
    if (shown && drafts() && CategoryOf(entry.field) == Category::kKept) {
      output_.shown.push_back(entry);
    }
  }

  void AddHead(Window window, const PieceHead& head, bool shown) {
    heads_[0][window] += head;
    if (shown && drafts()) heads_[1][window] += head;
  }

  PartitionRunner::Output output_;
  std::array<std::map<Window, PieceHead>, 2> heads_;
};

}  // namespace

// The remainders come with the heads of a window's whole pieces. Of its entries with any one field,
// that many of the first belong to those.
Draft Draft::Read(BlockStore& store, const Series& kept, WindowRange windows) {
  Draft draft;
  std::map<Window, size_t> whole_pieces;
  std::map<std::pair<Window, Field>, size_t> seen;
  const auto read = [&](const Series& series, uint32_t fields) {
    const Block block = store.Read(series, windows, {fields, SIZE_MAX});
    if (block.windows.end != windows.end) throw Error("a draft is not held here");
    for (const Entry& entry : block.entries) {
      whole_pieces[entry.window] += entry.field == Field::kHead ? 1 : 0;
      if (entry.field == Field::kResidue && !entry.bytes.empty()) {
        draft.remainders[entry.window].push_back(entry.bytes);
      }
      if (seen[{entry.window, entry.field}]++ < whole_pieces[entry.window]) {
        draft.whole.push_back(entry);
      }
    }
  };
  read({kept.era, kept.partition, Category::kResidue, true}, kAllFields);
  read(kept, Bit(Field::kSummary) | Bit(Field::kSlowGraphs) | Bit(Field::kPeaks));
  read(kept.On(Category::kGraphs), Bit(Field::kOtherGraphs) | Bit(Field::kIndex));
  return draft;
}

PartitionRunner::PartitionRunner(const Series& series, size_t partitions, WaitingLimits waiting)
    : series_(series),
      partitions_(partitions),
      partition_(series.partition, partitions, kSkewWindows, waiting) {}

Partition::Outbox PartitionRunner::Begin(Mail mail, WholeRequests whole, const Order& order) {
  order_ = order;
  std::ranges::move(whole, std::back_inserter(whole_));
  for (auto& letter : mail) {
    for (int i = 0; Bytes & part : letter.parts) {
      if (i < letter.head.windows_size()) {
        partition_.AddRecords(letter.head.windows(i++), std::move(part));
      } else {
        partition_.AddResidue(std::move(part));
      }
    }
  }
  return partition_.Begin(order.windows, order.everything, order.kind != wire::Stretch::PLAIN);
}

Partition::Outbox PartitionRunner::Step(Mail mail) {
  return partition_.Step(Inbox(std::move(mail)));
}

std::vector<Bytes> PartitionRunner::Inbox(Mail mail) const {
  std::vector<Bytes> inbox(partitions_);
  for (auto& letter : mail) {
    if (letter.head.from() >= partitions_ || letter.parts.size() != 1) {
      throw Error("a malformed delivery");
    }
    inbox[letter.head.from()] = std::move(letter.parts[0]);
  }
  return inbox;
}

std::function<PartitionRunner::Output(const Topology&)> PartitionRunner::Close(
    Mail mail, WindowRange windows) {
  Partition::Assembly assembly = partition_.Close(Inbox(std::move(mail)));
  WholeRequests whole;
  std::erase_if(whole_, [&](const Entry& entry) {
    if (entry.window >= windows.begin && entry.window < windows.end) whole.push_back(entry);
    return entry.window < windows.end;
  });
  return [assembly = std::move(assembly), whole = std::move(whole), series = series_, windows,
          order = order_, saved = partition_.Save()](const Topology& topology) {
    TopologyLearner learner(topology, order.strangers);
    OutputBuilder builder(series, windows, order.kind);
    for (const Entry& entry : whole) builder.AddWhole(entry);
    for (const Piece& piece : assembly(&learner)) {
      if (piece.window >= windows.begin) builder.Add(piece);
    }
    Output output = builder.Finish();
    if (!saved.residue.empty()) {
      output.entries.push_back({windows.end - 1, Field::kResidue, saved.residue});
    }
    output.digest = saved.digest;
    output.learned = learner.Finish();
    return output;
  };
}

std::vector<Block> PartitionRunner::Output::Blocks(std::span<const Block> sums) const {
  if (sums.size() != heads.size()) throw Error("a step's heads are malformed");
  std::vector<Block> blocks;
  const auto add = [&](Category category, bool provisional) {
    const Block& sum = sums[provisional ? 1 : 0];
    const Series& own = heads[0].series;
    Block block{{own.era, own.partition, category, provisional}, sum.windows, sum.written};
    if (category == Category::kKept) block.entries = sum.entries;
    std::ranges::copy_if(provisional ? shown : entries, std::back_inserter(block.entries),
                         [&](const Entry& entry) { return CategoryOf(entry.field) == category; });
    Sort(block.entries);
    blocks.push_back(std::move(block));
  };
  if (kind != wire::Stretch::PLAIN) add(Category::kKept, true);
  if (kind == wire::Stretch::SKETCH) return blocks;
  for (const Category category : {Category::kKept, Category::kGraphs, Category::kResidue}) {
    add(category, false);
  }
  return blocks;
}

Block SumHeads(std::span<const Block> blocks) {
  std::map<Window, PieceHead> sums;
  for (const Block& block : blocks) {
    for (const Entry& entry : block.entries) sums[entry.window] += HeadOf(entry);
  }
  Block summed{.windows = blocks.front().windows};
  for (const auto& [window, head] : sums) summed.entries.push_back(HeadEntry(window, head));
  return summed;
}

PieceHead HeadOf(const Entry& entry) {
  WireReader in(entry.bytes.view());
  return PieceHead::Decode(in);
}

}  // namespace stitch::results
