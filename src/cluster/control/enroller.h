// Serves "ingest.open": gives streams a tenure on the roster.
//
// Requests are passed on to the planner's node, which handles all that are waiting with one
// compare-and-swap. A fleet that starts at once then costs a few changes of the state, not a race.
#pragma once

#include <memory>
#include <vector>

#include "cluster/control/accountant.h"
#include "cluster/control/control.h"
#include "cluster/control/heard_hosts.h"
#include "cluster/control/newcomers.h"
#include "cluster/control/peers.h"
#include "trace/protocol/ingest.pb.h"

namespace stitch {

class Enroller {
 public:
  Enroller(Loop& loop, Network& network, Control& control, Peers& peers, Newcomers& newcomers,
           HeardHosts& heard);

  void Start();

 private:
  struct Call {
    pb::OpenRequest request;
    Network::Respond respond;
    pb::OpenReply reply;
    bool kept = false;  // Made for a collector that may be gone.
  };
  struct Round;

  void Receive(pb::OpenRequest request, Network::Respond respond);
  Network::Respond Expect(const pb::OpenRequest& request, Network::Respond respond);
  std::string FaultOf(const pb::OpenRequest& request) const;
  void SettleReplaced();
  void RepeatKept();
  std::vector<Call> KeptCalls();
  void Next(bool for_kept = false);
  void Finish(Round& round, bool ok);

  Loop& loop_;
  Network& network_;
  Control& control_;
  Peers& peers_;
  Newcomers& newcomers_;
  HeardHosts& heard_;
  Accountant accountant_{control_, peers_};
  bool started_ = false;
  bool running_ = false;
  std::vector<Call> waiting_;
  size_t waiting_bytes_ = 0;
};

}  // namespace stitch
