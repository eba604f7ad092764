#include "results/seat.h"

#include <algorithm>
#include <map>

#include "base/compress.h"

namespace stitch::results {
namespace {

constexpr size_t kMaxPartBytes = size_t{1} << 30;

void Expand(Letter<wire::DeliverRequest>& letter) {
  if (!letter.head.compressed()) return;
  for (Bytes& part : letter.parts) {
    std::string plain;
    Decompress(part.view(), kMaxPartBytes, plain);
    part = Bytes(std::move(plain));
  }
}

Entry HeadEntry(Window window, const PieceHead& head) {
  WireWriter out;
  head.Encode(out);
  return {window, Field::kHead, Bytes(out.Take())};
}

}  // namespace

Seat::Seat(const Series& series, size_t partitions)
    : series_(series),
      partitions_(partitions),
      partition_(series.partition, partitions, series.provisional ? 0 : kSkewWindows) {}

Partition::Outbox Seat::Begin(Mail mail, WindowRange windows, bool everything) {
  for (auto& letter : mail) {
    Expand(letter);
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

Partition::Outbox Seat::Step(Mail mail) {
  std::vector<Bytes> inbox(partitions_);
  for (auto& letter : mail) {
    if (letter.head.from() >= partitions_ || letter.parts.size() != 1) {
      throw Error("a malformed delivery");
    }
    Expand(letter);
    inbox[letter.head.from()] = std::move(letter.parts[0]);
  }
  return partition_.Step(inbox);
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

void CompressParts(Letter<wire::DeliverRequest>& letter) {
  letter.head.set_compressed(true);
  for (Bytes& part : letter.parts) part = Bytes(Compress(part.view()));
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
