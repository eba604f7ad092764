#include "results/seat.h"

#include <algorithm>
#include <map>

namespace stitch::results {
namespace {

Entry HeadEntry(Window window, const PieceHead& head) {
  WireWriter out;
  head.Encode(out);
  return {window, Field::kHead, Bytes(out.Take())};
}

}  // namespace

Seat::Seat(const Series& series, size_t partitions)
    : series_(series),
      partition_(series.partition, partitions, series.provisional ? 0 : kSkewWindows) {}

Partition::Outbox Seat::Begin(Mail mail, WindowRange windows, bool everything) {
  for (Bytes& residue : mail.residues) partition_.AddResidue(std::move(residue));
  for (auto& [window, share] : mail.records) partition_.AddRecords(window, std::move(share));
  return partition_.Begin(windows, everything);
}

Block Seat::Finish(WindowRange windows) {
  pieces_ = partition_.Finish();
  std::erase_if(pieces_, [&](const Piece& piece) { return piece.window < windows.begin; });
  Block heads{series_, windows};
  for (const Piece& piece : pieces_) heads.entries.push_back(HeadEntry(piece.window, piece.head));
  return heads;
}

std::vector<Block> Seat::TakeBlocks(const Block& heads) {
  std::vector<Block> blocks;
  for (const Shelf shelf : {Shelf::kResidue, Shelf::kKept, Shelf::kGraphs}) {
    blocks.push_back({series_.On(shelf), heads.windows, heads.written});
  }
  const auto add = [&](Shelf shelf, Entry entry) {
    if (!entry.bytes.empty()) blocks[static_cast<int>(shelf)].entries.push_back(std::move(entry));
  };
  for (const Entry& head : heads.entries) add(Shelf::kKept, head);
  for (const Piece& piece : std::exchange(pieces_, {})) {
    add(Shelf::kKept, {piece.window, Field::kSummary, piece.summary});
    add(Shelf::kKept, {piece.window, Field::kSlowGraphs, piece.slow_graphs});
    add(Shelf::kGraphs, {piece.window, Field::kOtherGraphs, piece.other_graphs});
  }
  std::ranges::sort(blocks[static_cast<int>(Shelf::kKept)].entries, {},
                    [](const Entry& entry) { return std::pair(entry.window, entry.field); });
  if (series_.provisional) {
    blocks.erase(blocks.begin());
  } else {
    add(Shelf::kResidue, {heads.windows.end - 1, Field::kResidue, partition_.Residue()});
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
