#include "cluster/results/seat.h"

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

Seat::Seat(const Series& series, size_t partitions, WaitingLimits waiting)
    : series_(series),
      partitions_(partitions),
      partition_(series.partition, partitions, series.provisional ? 0 : kSkewWindows, waiting) {}

Partition::Outbox Seat::Begin(Mail mail, WindowRange windows, bool everything) {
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

Partition::Outbox Seat::Step(Mail mail) { return partition_.Step(Inbox(std::move(mail))); }

std::vector<Bytes> Seat::Inbox(Mail mail) const {
  std::vector<Bytes> inbox(partitions_);
  for (auto& letter : mail) {
    if (letter.head.from() >= partitions_ || letter.parts.size() != 1) {
      throw Error("a malformed delivery");
    }
    inbox[letter.head.from()] = std::move(letter.parts[0]);
  }
  return inbox;
}

Seat::Output Seat::Finish(Mail mail, WindowRange windows) {
  Output output{.heads = {series_, windows}, .pieces = partition_.Finish(Inbox(std::move(mail)))};
  std::erase_if(output.pieces, [&](const Piece& piece) { return piece.window < windows.begin; });
  for (const Piece& piece : output.pieces) {
    output.heads.entries.push_back(HeadEntry(piece.window, piece.head));
  }
  if (!series_.provisional) output.residue = partition_.Residue();
  return output;
}

std::vector<Block> Seat::Output::Blocks(const Block& sums) const {
  const auto on = [&](Shelf shelf, std::vector<Entry> entries) {
    std::erase_if(entries, [](const Entry& entry) { return entry.bytes.empty(); });
    std::ranges::sort(entries, {},
                      [](const Entry& one) { return std::pair(one.window, one.field); });
    return Block{heads.series.On(shelf), sums.windows, sums.written, std::move(entries)};
  };
  std::vector<Entry> kept = sums.entries;
  std::vector<Entry> graphs;
  for (const Piece& piece : pieces) {
    kept.push_back({piece.window, Field::kSummary, piece.summary});
    kept.push_back({piece.window, Field::kSlowGraphs, piece.slow_graphs});
    graphs.push_back({piece.window, Field::kOtherGraphs, piece.other_graphs});
  }
  std::vector blocks = {on(Shelf::kKept, std::move(kept)), on(Shelf::kGraphs, std::move(graphs))};
  if (!heads.series.provisional) {
    blocks.push_back(on(Shelf::kResidue, {{sums.windows.end - 1, Field::kResidue, residue}}));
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
