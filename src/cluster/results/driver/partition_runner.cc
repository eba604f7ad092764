#include "cluster/results/driver/partition_runner.h"

#include <algorithm>
#include <map>

namespace stitch::results {
namespace {

Entry HeadEntry(Window window, const PieceHead& head) {
  WireWriter out;
  head.Encode(out);
  return {window, Field::kHead, Bytes(out.Take())};
}

// A draft has its whole pieces' heads and remainders in the category that a final result's residue
// has.
Category CategoryOf(Field field) {
  if (field == Field::kOtherGraphs || field == Field::kIndex) return Category::kGraphs;
  return field == Field::kSummary || field == Field::kSlowGraphs ? Category::kKept
                                                                 : Category::kResidue;
}

void AddEntries(const Piece& piece, bool provisional, std::vector<Entry>& entries) {
  entries.push_back({piece.window, Field::kSummary, piece.summary});
  entries.push_back({piece.window, Field::kSlowGraphs, piece.slow_graphs});
  entries.push_back({piece.window, Field::kOtherGraphs, piece.other_graphs});
  entries.push_back({piece.window, Field::kIndex, piece.index});
  if (!provisional) return;
  entries.push_back(HeadEntry(piece.window, piece.head));
  entries.push_back({piece.window, Field::kResidue, piece.remainder});
}

PartitionRunner::Output OutputOf(const Series& series, WindowRange windows,
                                 const WholeRequests& whole, std::vector<Piece> pieces) {
  PartitionRunner::Output output{.heads = {series, windows}};
  std::map<Window, PieceHead> heads;
  for (const Entry& entry : whole) {
    if (entry.field == Field::kHead) heads[entry.window] += HeadOf(entry);
    if (series.provisional || CategoryOf(entry.field) != Category::kResidue) {
      output.entries.push_back(entry);
    }
  }
  std::map<Window, Piece> last;
  for (Piece& piece : pieces) {
    if (piece.window < windows.begin) continue;
    heads[piece.window] += piece.head;
    if (piece.whole) {
      AddEntries(piece, series.provisional, output.entries);
    } else {
      last[piece.window] = std::move(piece);
    }
  }
  for (const auto& [window, head] : heads) {
    last[window].window = window;
    AddEntries(last[window], series.provisional, output.entries);
    output.heads.entries.push_back(HeadEntry(window, head));
  }
  return output;
}

}  // namespace

// Of each window's entries with one field, all but the last belong to whole pieces.
Draft Draft::Read(BlockStore& store, const Series& series, WindowRange windows) {
  Draft draft;
  for (const Category category : {Category::kResidue, Category::kKept, Category::kGraphs}) {
    const uint32_t fields =
        category == Category::kKept ? kAllFields & ~Bit(Field::kHead) : kAllFields;
    const Block block = store.Read(series.On(category), windows, {fields, SIZE_MAX});
    if (block.windows.end != windows.end) throw Error("a provisional result is not held here");
    for (auto entry = block.entries.begin(); entry != block.entries.end(); ++entry) {
      if (entry->field == Field::kResidue && !entry->bytes.empty()) {
        draft.remainders[entry->window].push_back(entry->bytes);
      }
      const auto next = std::next(entry);
      if (next != block.entries.end() && next->window == entry->window &&
          next->field == entry->field) {
        draft.whole.push_back(*entry);
      }
    }
  }
  return draft;
}

PartitionRunner::PartitionRunner(const Series& series, size_t partitions, WaitingLimits waiting)
    : series_(series),
      partitions_(partitions),
      partition_(series.partition, partitions, series.provisional ? 0 : kSkewWindows, waiting) {}

Partition::Outbox PartitionRunner::Begin(Mail mail, WholeRequests whole, WindowRange windows,
                                         bool everything) {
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
  return partition_.Begin(windows, everything);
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
  return
      [assembly = std::move(assembly), whole = std::move(whole), series = series_, windows,
       residue = series_.provisional ? Bytes() : partition_.Residue()](const Topology& topology) {
        TopologyLearner learner(topology);
        Output output = OutputOf(series, windows, whole, assembly(&learner));
        output.learned = learner.Finish();
        if (!series.provisional) {
          output.entries.push_back({windows.end - 1, Field::kResidue, residue});
          std::erase_if(output.entries, [](const Entry& entry) { return entry.bytes.empty(); });
        }
        return output;
      };
}

std::vector<Block> PartitionRunner::Output::Blocks(const Block& sums) const {
  std::vector<Block> blocks;
  for (const Category category : {Category::kKept, Category::kGraphs, Category::kResidue}) {
    // It keeps equal keys in the order in which they came.
    std::multimap<std::pair<Window, Field>, const Entry*> sorted;
    const auto add = [&](const Entry& one) { sorted.insert({{one.window, one.field}, &one}); };
    if (category == Category::kKept) std::ranges::for_each(sums.entries, add);
    for (const Entry& entry : entries) {
      if (CategoryOf(entry.field) == category) add(entry);
    }
    Block& block = blocks.emplace_back(heads.series.On(category), sums.windows, sums.written);
    for (const auto& [key, entry] : sorted) block.entries.push_back(*entry);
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
