#include "cluster/results/late/rejoin_job.h"

#include "analysis/skeleton/rejoiner.h"
#include "base/core/compress.h"
#include "base/core/give_way.h"
#include "base/core/version.h"
#include "cluster/results/store/placing.h"

namespace stitch::results {
namespace {

constexpr uint8_t kVersion = 1;
// Far more than one window has.
constexpr size_t kMostBytes = 1 << 30;

Entry Packed(Window window, Field field, std::string_view bytes) {
  WireWriter out;
  out.Fixed(kVersion);
  out.Raw(Compress(bytes));
  return {window, field, Bytes(out.Take())};
}

Bytes Unpacked(const Entry& entry) {
  WireReader in(entry.bytes.view());
  // A supplement's entry is a bare frame, since a host window has a version of its own.
  if (entry.field != Field::kLateRecords) ReadVersion(in, 1, kVersion, "a rejoin's input");
  std::string bytes;
  Decompress(in.rest(), kMostBytes, bytes);
  return Bytes(std::move(bytes));
}

linking::Rejoiner Restore(Window first, std::span<const Entry> state) {
  if (!state.empty() && state[0].field == Field::kRejoinState)
    return linking::Rejoiner::FromSaved(first, Unpacked(state[0]));
  std::vector<Bytes> parts;
  std::ranges::transform(state, std::back_inserter(parts), Unpacked);
  return linking::Rejoiner::FromLinkers(first, parts);
}

}  // namespace

void AddRejoinInput(const linking::Task& task, const linking::Parted& parted,
                    std::vector<Entry>& entries) {
  if (!parted.records.empty())
    entries.push_back(Packed(task.window, Field::kLooseRecords, parted.records.view()));
  if (task.apart->state)
    entries.push_back(Packed(task.window, Field::kLinkerState, *task.apart->state));
}

void RejoinJob::Run() {
  linking::Rejoiner rejoiner = Restore(windows.begin, state);
  rejoiner.AddGaps(std::move(gaps));
  for (const Entry& entry : std::exchange(input, {})) {
    GiveWay();
    entry.field == Field::kLateRecords
        ? rejoiner.AddLate(entry.window, Unpacked(entry))
        : rejoiner.AddLoose(entry.window, Unpacked(entry), entry.window >= hops_from);
  }
  if (!everything) {
    const Window end = rejoiner.steps().EndBefore(windows.end);
    if (end <= windows.begin) return void(needs = rejoiner.steps().EndAfter(windows.end));
    windows.end = end;
  }
  for (const Piece& piece : rejoiner.Settle(windows.end, everything)) {
    if (piece.window < first_kept) continue;
    AddEntriesWithHead(piece, entries);
    ledger += piece.head.ledger;
  }
  saved = Packed(windows.end - 1, Field::kRejoinState, rejoiner.Save().view());
  holds_hops = rejoiner.holds_hops();
}

}  // namespace stitch::results
