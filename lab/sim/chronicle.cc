#include "lab/sim/chronicle.h"

#include <ranges>

#include "analysis/skeleton/local_join.h"
#include "analysis/slice/slicer.h"
#include "cluster/control/departures.h"
#include "cluster/control/view.h"
#include "cluster/results/store/catalog.h"

namespace stitch::trials {
namespace {

StreamId StreamOf(const std::vector<QueuedBatch>& batches) { return batches[0].header.stream; }

}  // namespace

void Chronicle::Note(const MetaStore::Transaction& applied) {
  const uint64_t next = log_.state().version() + 1;
  for (const auto& [key, value] : applied.writes) {
    if (key == StateLog::ChangeKey(next)) {
      log_.Catch({{key, *value}}, next, next == 1);
      for (const pb::Tenure& tenure : log_.state().roster()) tenures_[tenure.id()] = tenure;
      // One may end and leave in the same version.
      for (const pb::Tenure& left : log_.just_left()) {
        const auto write = std::ranges::find(applied.writes, StoreDeparture(left).key,
                                             &MetaStore::Transaction::Write::key);
        pb::Departure departure;
        departure.ParseFromString(write->value.value());
        tenures_[left.id()].set_ending(departure.ending());
        *tenures_[left.id()].mutable_end() = departure.end();
      }
    }
    pb::Seal seal;
    if (key.ends_with("/seal") && seal.ParseFromString(*value) &&
        results::ParseCatalog(seal.payload()).drained()) {
      drained_at_.insert(seal.sealed_before());
    }
  }
}

const pb::Tenure* Chronicle::LatestOf(StreamId stream) const {
  for (const auto& [id, tenure] : std::views::reverse(tenures_)) {
    if (tenure.stream() == stream) return &tenure;
  }
  return nullptr;
}

Window Chronicle::FirstCut(const Workload& workload) const {
  Window first = kEndOfTime;
  for (const auto& [id, tenure] : tenures_) {
    const bool known = std::ranges::count(workload.hosts, tenure.stream(), StreamOf) > 0;
    if (known ? tenure.ending() <= pb::CLOSED : tenure.end().events() == 0) continue;
    const Window end = known ? CompleteBefore(tenure.end().progress(), 0) : tenure.first_window();
    first = std::min(first, end - 1 - kSkewWindows);
  }
  return first;
}

bool Chronicle::GaveUpAStranger(const Workload& workload) const {
  return std::ranges::any_of(std::views::values(tenures_), [&](const pb::Tenure& tenure) {
    return tenure.ending() > pb::CLOSED && tenure.end().next_sequence() == 0 &&
           std::ranges::count(workload.hosts, tenure.stream(), StreamOf) > 0;
  });
}

std::map<Window, PieceHead> Chronicle::Reference(const Workload& workload) const {
  std::multimap<Window, Bytes> records;
  for (const auto& [id, tenure] : tenures_) {
    const auto host = std::ranges::find(workload.hosts, tenure.stream(), StreamOf);
    if (host == workload.hosts.end()) continue;
    Slicer slicer(tenure.first_window(), LostAt(tenure.start()));
    slicer.HoldUntil(tenure.held_until());
    std::vector<SlicedWindow> sliced;
    for (uint64_t at = tenure.start().next_sequence(); at < tenure.end().next_sequence(); ++at) {
      slicer.Push(host->at(at).bytes.view(), sliced);
    }
    if (!tenure.end().last()) slicer.Truncate(sliced);
    for (SlicedWindow& one : sliced) records.emplace(one.window, std::move(one.records));
  }
  std::map<Window, PieceHead> reference;
  LocalJoin join(1, kSkewWindows);
  Window from = records.empty() ? 0 : records.begin()->first;
  for (const Window end : drained_at_) {
    if (end <= from) continue;
    for (auto at = records.lower_bound(from); at != records.lower_bound(end); ++at) {
      join.AddRecords(at->first, {&at->second, 1});
    }
    for (const Piece& piece : join.Settle({from, end}, true)) reference[piece.window] += piece.head;
    from = end;
  }
  return reference;
}

}  // namespace stitch::trials
