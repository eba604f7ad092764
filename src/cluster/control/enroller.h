// Serves "ingest.open": gives streams a tenure on the roster.
//
// Requests are passed on to the planner's node, which handles all that are waiting with one
// compare-and-swap. A fleet that starts at once then costs a few changes of the state, not a race.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "cluster/control/accountant.h"
#include "cluster/control/control.h"
#include "cluster/control/peers.h"
#include "trace/protocol/ingest.pb.h"

namespace stitch {

class Enroller {
 public:
  Enroller(Loop& loop, Network& network, Control& control, Peers& peers);

  void Start();
  // Whether a stream with events that `next` would pass may be asking for a tenure, or be about
  // to, and has none yet.
  bool Expects(const pb::Seal& next);

 private:
  struct Call {
    pb::OpenRequest request;
    Network::Respond respond;
    pb::OpenReply reply;
  };
  struct Round;
  struct Applicant {
    Window first_window = 0;
    Nanos asked_at = 0;
  };

  void Receive(pb::OpenRequest request, Network::Respond respond);
  Network::Respond Expect(const pb::OpenRequest& request, Network::Respond respond);
  std::string FaultOf(const pb::OpenRequest& request) const;
  void NoteReturn(Nanos outage);
  void NoteBacklogs();
  bool AwaitsReconnections(const pb::Seal& next);
  void NoteSuccession(const pb::OpenRequest& request);
  void SettleReplaced();
  void Next();
  void Finish(Round& round, bool ok);

  Loop& loop_;
  Network& network_;
  Control& control_;
  Peers& peers_;
  Accountant accountant_{control_, peers_};
  const Nanos made_at_ = loop_.Steady();
  Nanos sealed_at_start_ = 0;
  bool started_ = false;
  uint64_t proposed_seal_ = 0;  // The latest that this node has tried.
  Nanos listens_until_ = 0;
  uint64_t seen_revision_ = 0;  // Of the roster.
  Nanos reconnected_by_ = 0;
  std::pair<uint64_t, Nanos> held_seal_;  // The latest that has waited for that, and since when.
  bool running_ = false;
  std::map<StreamId, Applicant> applicants_;
  std::deque<StreamId> replaced_;  // Their deaths are yet to be counted, the first's right now.
  std::vector<Call> waiting_;
  size_t waiting_bytes_ = 0;
};

}  // namespace stitch
