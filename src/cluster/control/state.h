// Questions about a control state.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "cluster/control/state.pb.h"
#include "cluster/control/view.h"
#include "trace/protocol/host_id.h"

namespace stitch {

// Finds by id in `members` or `roster`. Null if there is none.
template <typename Sorted>
auto* FindById(Sorted& sorted, uint64_t id) {
  const auto at = std::partition_point(sorted.begin(), sorted.end(),
                                       [&](const auto& entry) { return entry.id() < id; });
  return at != sorted.end() && at->id() == id ? &*at : nullptr;
}

// Adds an entry to such a list, or replaces the one with its id.
template <typename Sorted, typename Entry>
void InsertById(Sorted& sorted, Entry entry) {
  if (Entry* known = FindById(sorted, entry.id())) {
    *known = std::move(entry);
    return;
  }
  *sorted.Add() = std::move(entry);
  for (int at = sorted.size() - 1; at > 0 && sorted[at - 1].id() > sorted[at].id(); --at) {
    sorted.SwapElements(at - 1, at);
  }
}

template <typename Entries, typename Predicate>
void EraseIf(Entries& entries, Predicate erase) {
  entries.erase(std::remove_if(entries.begin(), entries.end(), erase), entries.end());
}

// Whether the cluster has never taken a stream, and so has no data: see founding.h.
inline bool IsBlank(const pb::ControlState& state) {
  return state.roster().empty() && state.former().empty() && state.departed_events() == 0;
}

// Empty if `node` is not a member.
std::string AddressOf(const pb::ControlState& state, NodeId node);
// Of every member.
std::vector<std::string> AddressesOf(const pb::ControlState& state);

// Of a tenure, or of anything else with a name and the id of a key.
HostId HostOf(const auto& entry) {
  return entry.host_id() != 0 ? HostId{entry.host_id()} : IdOfName(entry.host());
}

// It stands in for a stream's id. A host with no machine has its own.
inline uint64_t RefusalId(const pb::ControlState::Refused& refused) {
  return Number(HostOf(refused)) + refused.machine();
}

inline bool Serves(const pb::Tenure& tenure, NodeId node) {
  return tenure.owner() == node || tenure.follower() == node;
}

inline bool IsMoving(const pb::Tenure& tenure) { return tenure.next_owner() != 0; }

// Whether the node has a copy to take or a slicer to start before the tenure moves.
inline bool MustPrepare(const pb::Tenure& tenure, NodeId node) {
  return node != tenure.owner() && (node == tenure.next_owner() ||
                                    (node == tenure.next_follower() && node != tenure.follower()));
}

// Whether it has ended, and may yet get batches back from a disk: see salvage.h.
inline bool AwaitsDisk(const pb::Tenure& tenure) {
  return tenure.ending() != pb::NOT_ENDED && (!tenure.missing().empty() || tenure.regaining());
}

// The next tenure of its stream on `roster`, or null.
auto* SuccessorOf(auto& roster, const pb::Tenure& tenure) {
  const auto next = std::ranges::find_if(roster, [&](const pb::Tenure& other) {
    return other.stream() == tenure.stream() && other.id() > tenure.id();
  });
  return next == roster.end() ? nullptr : &*next;
}

// Whether the node must keep its copy of the tenure.
bool Involves(const pb::Tenure& tenure, NodeId node);

// The holder's member if it is live and has run ever since it was whole, or else null.
const pb::Member* TrustedMember(const pb::ControlState& state, const pb::Tenure::Holder& holder);

// Takes a member that drains out of the cluster, and remembers how it left.
void Dismiss(pb::ControlState& state, NodeId node, bool by_force);

// Whether the stream can never have another tenure.
inline bool EndsForGood(pb::Ending ending) {
  return ending == pb::CLOSED || ending == pb::UNCLEAN_END;
}

// Whether the tenure's collector is known to have gone without closing its stream.
inline bool IsDeath(pb::Ending ending) {
  return ending == pb::UNCLEAN_END || ending == pb::REPLACED;
}

// The name of an ending, as `status` and the log print it.
std::string EndingName(pb::Ending ending);

// Adds what a tenure has taken up to `mark`.
void AddToTotals(const pb::Tenure& tenure, const pb::Mark& mark, IngestTotals& totals);
// Keeps a tenure that is off the roster in sight, if it was given up or lost events.
void KeepInSight(pb::Tenure tenure, Nanos now, pb::ControlState& state);
// Whether `status` lists such a tenure among the hosts. The others tell only what is missing.
bool IsShown(const pb::Tenure& former);
IngestTotals DepartedTotals(const pb::ControlState& state);
LossCounts LostAt(const pb::Mark& mark);

}  // namespace stitch
