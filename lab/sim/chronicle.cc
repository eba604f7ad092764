#include "lab/sim/chronicle.h"

#include <ranges>

#include "analysis/skeleton/local_join.h"
#include "analysis/slice/slicer.h"
#include "cluster/control/departures.h"
#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/results/driver/roster_gaps.h"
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
      for (const pb::Tenure& tenure : log_.state().roster()) {
        tenures_[tenure.id()] = tenure;
        auto& gaps = gaps_[tenure.id()];
        for (const pb::Gap& gap : tenure.gaps()) gaps[gap.opened_in()] = gap;
        if (IsGivenUp(tenure)) given_up_.insert(gaps.rbegin()->first);
      }
      // One may end and leave in the same version.
      for (const pb::Tenure& left : log_.just_left()) {
        const auto write = std::ranges::find(applied.writes, StoreDeparture(left).key,
                                             &MetaStore::Transaction::Write::key);
        pb::Departure departure;
        departure.ParseFromString(write->value.value());
        tenures_[left.id()].set_ending(departure.ending());
        *tenures_[left.id()].mutable_end() = departure.end();
        for (auto& [revision, gap] : gaps_[left.id()]) {
          if (gap.end() == kEndOfTime) gap.set_end(gap.begin());
        }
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

Window Chronicle::PassedBefore(StreamId stream, bool for_good) const {
  Window before = 0;
  for (const auto& [id, tenure] : tenures_) {
    if (tenure.stream() != stream) continue;
    before = std::max(before, tenure.ending() > pb::CLOSED && LatestOf(stream) == &tenure
                                  ? kEndOfTime
                                  : tenure.first_window());
    for (const auto& [revision, gap] : gaps_.at(id)) {
      if (!for_good || given_up_.contains(revision)) before = std::max(before, gap.end());
    }
  }
  return before;
}

bool Chronicle::NoneBrokeOff(const Workload& workload) const {
  return std::ranges::all_of(std::views::values(tenures_), [&](const pb::Tenure& tenure) {
    return std::ranges::count(workload.hosts, tenure.stream(), StreamOf) > 0
               ? tenure.ending() == pb::CLOSED && tenure.start().next_sequence() == 0
               : tenure.end().events() == 0;
  });
}

Window Chronicle::FirstCut(const Workload& workload) const {
  const auto is_unknown = [&](const auto& batches) { return !LatestOf(StreamOf(batches)); };
  if (std::ranges::any_of(workload.hosts, is_unknown)) return 0;
  Window first = kEndOfTime;
  for (const auto& [id, tenure] : tenures_) {
    const bool known = std::ranges::count(workload.hosts, tenure.stream(), StreamOf) > 0;
    if (known && !gaps_.at(id).empty())
      first = std::min(first, gaps_.at(id).begin()->second.begin() - 1 - kSkewWindows);
    if (known ? tenure.ending() <= pb::CLOSED : tenure.end().events() == 0) continue;
    const Window end = known ? CompleteBefore(tenure.end().progress(), 0) : tenure.first_window();
    first = std::min(first, end - 1 - kSkewWindows);
  }
  return first;
}

bool Chronicle::GaveUpAStranger(const Workload& workload) const {
  return std::ranges::any_of(std::views::values(tenures_), [&](const pb::Tenure& tenure) {
    const auto& gaps = gaps_.at(tenure.id());
    const bool passed_first =
        !gaps.empty() && gaps.begin()->second.begin() <= tenure.first_window();
    return (passed_first || (tenure.ending() > pb::CLOSED && tenure.end().next_sequence() == 0)) &&
           std::ranges::count(workload.hosts, tenure.stream(), StreamOf) > 0;
  });
}

std::multimap<Window, Bytes> Chronicle::Records(const Workload& workload, bool of_gaps) const {
  std::multimap<Window, Bytes> records;
  for (const auto& [id, tenure] : tenures_) {
    const auto host = std::ranges::find(workload.hosts, tenure.stream(), StreamOf);
    if (host == workload.hosts.end()) continue;
    Slicer slicer(SlicedFrom(tenure), LostAt(tenure.start()));
    slicer.HoldUntil(tenure.held_until());
    std::vector<SlicedWindow> sliced;
    const uint64_t end = tenure.has_end() ? tenure.end().next_sequence() : host->size();
    for (uint64_t at = tenure.start().next_sequence(); at < end; ++at) {
      slicer.Push(host->at(at).bytes.view(), sliced);
    }
    if (!tenure.end().last()) slicer.Truncate(sliced);
    pb::Tenure with_gaps;
    for (const auto& [revision, gap] : gaps_.at(id)) *with_gaps.add_gaps() = gap;
    for (SlicedWindow& one : sliced) {
      if ((GapAt(with_gaps, one.window) != nullptr) == of_gaps)
        records.emplace(one.window, std::move(one.records));
    }
  }
  return records;
}

size_t Chronicle::TimesPassed(StreamId stream) const {
  size_t times = 0;
  for (const auto& [id, gaps] : gaps_) {
    if (tenures_.at(id).stream() == stream) times += gaps.size() - gaps.count(id);
  }
  return times;
}

std::map<Window, PieceHead> Chronicle::Reference(const Workload& workload) const {
  const std::multimap<Window, Bytes> records = Records(workload, false);
  std::map<Window, PieceHead> reference;
  LocalJoin join(1, kSkewWindows);
  Window from = records.empty() ? 0 : records.begin()->first;
  pb::ControlState ever;
  for (const auto& [id, tenure] : tenures_) {
    auto& gaps = *(*ever.add_roster() = tenure).mutable_gaps();
    gaps.Clear();
    for (const auto& [revision, gap] : gaps_.at(id)) *gaps.Add() = gap;
  }
  for (const Window end : drained_at_) {
    if (end <= from) continue;
    join.AddGaps(results::RosterGaps(ever).In({from, end}));
    for (auto at = records.lower_bound(from); at != records.lower_bound(end); ++at) {
      join.AddRecords(at->first, {&at->second, 1});
    }
    for (const Piece& piece : join.Settle({from, end}, true)) reference[piece.window] += piece.head;
    from = end;
  }
  return reference;
}

}  // namespace stitch::trials
