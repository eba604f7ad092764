// Serves "ingest.clock": tells collectors the time, and hears theirs.
#pragma once

#include "cluster/control/control.h"
#include "cluster/control/peers.h"

namespace stitch {

class TimeService {
 public:
  TimeService(Loop& loop, Network& network, const Control& control, Peers& peers);

 private:
  // How collectors stand to the present epoch.
  struct Step {
    uint32_t epoch = 0;
    bool taken = false;    // By any.
    bool doubted = false;  // By any, before that.
  };

  void Hear(const pb::ClockRequest& request);
  void FollowStep(const pb::ClockRequest& request);
  void Tell(bool to_collector, const Network::Respond& respond);

  Loop& loop_;
  const Control& control_;
  Peers& peers_;
  const Nanos formed_by_;
  std::optional<Nanos> listens_until_;
  Step step_;
  KeptTime::Reading collectors_;  // As the latest told it,
  Nanos collectors_until_ = 0;    // and until when that one counts as running.
};

}  // namespace stitch
