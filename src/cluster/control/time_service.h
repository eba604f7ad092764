// Serves "ingest.clock": tells collectors the time, and hears theirs.
#pragma once

#include "cluster/control/control.h"
#include "cluster/control/peers.h"

namespace stitch {

class TimeService {
 public:
  TimeService(Loop& loop, Network& network, const Control& control, Peers& peers);

 private:
  void Hear(const pb::ClockRequest& request);
  void Tell(bool to_collector, const Network::Respond& respond);

  Loop& loop_;
  const Control& control_;
  Peers& peers_;
  const Nanos formed_by_;
  std::optional<Nanos> listens_until_;
};

}  // namespace stitch
