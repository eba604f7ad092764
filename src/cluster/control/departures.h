// The high marks of streams that have left the roster, which tell a retry from a new batch.
//
// Only the latest are kept. The state records the time up to which some were deleted, and a replay
// that the cluster does not know may bring no batch from before then: so none can count twice.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/control/registry.h"
#include "cluster/control/state.h"

namespace stitch {

using Departures = std::map<StreamId, pb::Departure>;
using OnDepartures = std::function<void(std::optional<Departures>)>;

// Stream ids are random, so their first byte divides the marks into even groups, small to read.
inline constexpr uint64_t kDepartureGroups = 256;
constexpr uint8_t DepartureGroupOf(StreamId stream) { return stream >> 56; }

pb::Departure DepartureOf(const pb::Tenure& tenure);
MetaStore::Transaction::Write StoreDeparture(const pb::Tenure& tenure);

// Nothing if the store does not answer. Streams that have no mark are left out.
void ReadDepartures(MetaStore& meta, std::vector<StreamId> streams, OnDepartures done);
void ReadDepartureGroup(MetaStore& meta, uint8_t group, OnDepartures done);

// The writes that delete some of a group's marks beyond the latest `kept`, and none of a time that
// is still open. It notes them in `state`.
std::vector<MetaStore::Transaction::Write> ForgetDepartures(const Departures& group, size_t kept,
                                                            Window sealed_before,
                                                            pb::ControlState& state);

}  // namespace stitch
