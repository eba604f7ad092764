#include "lab/sim/chronicle.h"

#include <ranges>

#include "analysis/skeleton/local_join.h"
#include "analysis/slice/slicer.h"
#include "base/core/compress.h"
#include "base/core/error.h"
#include "cluster/control/control.h"
#include "cluster/control/departures.h"
#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/control/seal_pages.h"
#include "cluster/results/driver/roster_gaps.h"
#include "cluster/results/late/rejoins.h"
#include "cluster/results/store/catalog.h"
#include "cluster/results/store/overlays.h"

namespace stitch::trials {
namespace {

StreamId StreamOf(const std::vector<QueuedBatch>& batches) { return batches[0].header.stream; }

std::string ValueOf(const std::string& key, const MetaTable& store) {
  return store.entries.contains(key) ? store.entries.at(key).value : "";
}

pb::Seal SealIn(const std::string& value) {
  pb::Seal seal;
  seal.ParseFromString(value);
  return seal;
}

pb::ControlState HeadIn(const MetaTable& store, uint64_t version) {
  std::string bytes;
  pb::StateChange change;
  if (version != 0) Decompress(ValueOf(StateLog::ChangeKey(version), store), SIZE_MAX, bytes);
  change.ParseFromString(bytes);
  return change.head();
}

// What a rebuild leaves as it was.
std::string OutlineOf(pb::ControlState head) {
  head.set_version(0);
  head.set_epoch(head.epoch() % (1 << 16));
  head.set_roster_revision(head.roster_revision() % (1 << 16));
  head.clear_departures();
  head.clear_rebuilt_from();
  return head.SerializeAsString();
}

bool Writes(const StateLog::Writes& writes, std::string_view key) {
  return std::ranges::count(writes, key, &MetaStore::Transaction::Write::key) > 0;
}

}  // namespace

void Chronicle::Note(const MetaStore::Transaction& applied, const MetaTable& store) {
  for (const auto& [key, value] : applied.writes) {
    if (key.starts_with(kSealPagePrefix) && value) seal_pages_.push_back({key, *value});
  }
  const uint64_t version = std::strtoull(ValueOf(kStampKey, store).c_str(), nullptr, 10);
  if (version == 0 || (!Writes(applied.writes, kStampKey) && !Writes(applied.writes, kSealKey)))
    return;
  // Two generations of the store can have the same revisions, so a write may land in the wrong one.
  // Its writer then finds that store to have gone back.
  if (Writes(applied.writes, kStampKey) && !Writes(applied.writes, kGenerationKey) && version > 1 &&
      !store.entries.contains(StateLog::ChangeKey(version - 1)))
    return;
  Step step{
      .writes = applied.writes, .head = HeadIn(store, version), .seal = ValueOf(kSealKey, store)};
  if (Writes(applied.writes, kGenerationKey))
    step.rebuilt = MetaTable(store).Apply({.reads = {std::string(kControlPrefix)}}).entries;
  step.parent = ParentOf(step, store);
  // Members that go on from an older store can write one seal, and show none.
  const bool counts = step.parent == latest_ || !step.rebuilt.empty() ||
                      (Writes(step.writes, kSealKey) &&
                       SealIn(step.seal).turn() >= SealIn(steps_[latest_].seal).turn());
  steps_.push_back(std::move(step));
  if (counts) GoTo(steps_.size() - 1);
}

size_t Chronicle::ParentOf(const Step& next, const MetaTable& store) const {
  const bool rebuilt = !next.rebuilt.empty();
  const uint64_t version =
      rebuilt ? next.head.rebuilt_from() : next.head.version() - Writes(next.writes, kStampKey);
  const std::string outline = OutlineOf(rebuilt ? next.head : HeadIn(store, version));
  const bool seals = !rebuilt && Writes(next.writes, kSealKey);
  const auto is_parent = [&](const Step& step) {
    return step.head.version() == version && OutlineOf(step.head) == outline &&
           (seals ? SealIn(step.seal).turn() + 1 == SealIn(next.seal).turn()
                  : SealIn(step.seal).nonce() == SealIn(next.seal).nonce());
  };
  if (is_parent(steps_[latest_])) return latest_;
  const auto parent = std::ranges::find_if(steps_.rbegin(), steps_.rend(), is_parent);
  STITCH_CHECK(parent != steps_.rend());
  return steps_.rend() - parent - 1;
}

void Chronicle::GoTo(size_t step) {
  std::vector<size_t> way;
  for (size_t at = step; at != latest_ && at != 0; at = steps_[at].parent) way.push_back(at);
  if (steps_[way.back()].parent != latest_) {
    log_ = {};
    tenures_.clear();
    gaps_.clear();
    given_up_.clear();
    drained_at_.clear();
    joinable_.clear();
    listed_before_.clear();
    rejoined_.clear();
  }
  for (const size_t at : std::views::reverse(way)) Take(steps_[at]);
  latest_ = step;
}

void Chronicle::Take(const Step& step) {
  if (!step.rebuilt.empty()) return void(log_.Catch(step.rebuilt, step.head.version(), true));
  const uint64_t next = log_.state().version() + 1;
  for (const auto& [key, value] : step.writes) {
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
        const auto write = std::ranges::find(step.writes, StoreDeparture(left).key,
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
    if (pb::Seal seal; key == kSealKey && seal.ParseFromString(*value))
      NoteSeal(JoinSeal(seal, seal_pages_));
  }
}

void Chronicle::NoteSeal(const pb::Seal& seal) {
  const results::wire::Catalog catalog = results::ParseCatalog(seal.payload());
  if (catalog.drained()) drained_at_.insert(seal.sealed_before());
  due_ += results::DueForRejoin(catalog);
  rejoined_ += results::RejoinedWindowsOf(catalog);
  const Window floor = catalog.floors().graphs();
  const Window next = catalog.rejoin_due().empty() ? kEndOfTime : catalog.rejoin_due(0).begin();
  // A rejoin needs the state under the window before the next, which had looked ahead to the next.
  // This workload's requests last less than four windows.
  if (next <= floor) {
    cut_a_rejoin_short_ |= intersects(rejoined_, results::AsInterval({next - 1, floor}));
    after_expiry_ += results::AsInterval({next - 1, floor + 4});
  }
  const auto hosts = results::HostListsOf(catalog);
  for (const results::wire::Supplement& one : hosts->supplements()) {
    // What had expired when it was listed stays out, whatever other hosts' rejoins have covered.
    Window& listed_before = listed_before_[one.tenure()];
    const WindowRange added{std::max({one.joinable().begin(), listed_before, floor}),
                            one.joinable().end()};
    joinable_[one.tenure()] += results::AsInterval(added);
    listed_before = std::max(listed_before, added.end);
  }
}

pb::Tenure Chronicle::WithGapsLeft(TenureId id) const {
  pb::Tenure tenure = tenures_.at(id);
  tenure.clear_gaps();
  for (const auto& [revision, gap] : gaps_.at(id)) {
    results::WindowSet left(results::AsInterval({gap.begin(), gap.end()}));
    if (joinable_.contains(id)) left -= joinable_.at(id) & rejoined_;
    for (const results::Interval run : left) {
      pb::Gap& part = *tenure.add_gaps() = gap;
      part.set_begin(run.lower());
      part.set_end(run.upper());
    }
  }
  return tenure;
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
    const pb::Tenure with_gaps = WithGapsLeft(id);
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
  for (const auto& [id, tenure] : tenures_) *ever.add_roster() = WithGapsLeft(id);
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
