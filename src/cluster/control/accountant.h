// Answers for streams that need not be on the roster: accounts, receipts and "ingest.look".
#pragma once

#include "cluster/control/control.h"
#include "cluster/control/departures.h"
#include "cluster/control/peers.h"

namespace stitch {

// For a stream that is about to be opened again by its own collector, after a copy of its spool has
// ended it. Takes back the losses which that copy told of, and returns how the stream now stands.
pb::Departure RetractDeath(StreamId stream, const pb::Departure& past, pb::ControlState& state);

class Accountant {
 public:
  using OnDone = std::function<void(const pb::AccountReply&)>;

  Accountant(Control& control, const Peers& peers) : control_(control), peers_(peers) {}

  // Counts what a stream made and never delivered, unless it is open. A repeat counts nothing.
  // `ending` is how a stream that was given up as silent turns out to have ended.
  void Settle(const pb::AccountRequest& request, pb::Ending ending, OnDone done);
  // Counts what the cluster has acknowledged and no longer knows of. It is not done until the
  // streams that may lack something have left the roster.
  void Redeem(const pb::ReceiptsRequest& request, OnDone done);
  void Look(const pb::LookRequest& request, std::function<void(pb::LookReply)> done);

 private:
  // The marks are out of date once the state's `departures` has moved on.
  using OnRecalled = std::function<void(std::optional<Departures>, uint64_t departures)>;

  void Recall(std::vector<StreamId> streams, OnRecalled done);

  Control& control_;
  const Peers& peers_;
};

}  // namespace stitch
