// Keeps in the control state the hosts whose collectors are refused until an operator enrols or
// upgrades them. They spool meanwhile, so the seal waits for each as for a silent host: until it is
// back, barred, retired or given up.
#pragma once

#include <map>

#include "cluster/control/control.h"
#include "cluster/control/newcomers.h"
#include "cluster/control/peers.h"
#include "cluster/control/registrar.h"

namespace stitch {

struct RefusedCaller {
  std::string host;
  HostId id = 0;           // Of its key, if it has one.
  uint64_t enrolment = 0;  // Of its certificate, if that is a host's own.
  // It has only said that it is coming, and may yet go to another cluster. So it is awaited while
  // it calls, and not listed.
  bool passing = false;
  uint64_t leaver = 0;  // See LeaverOf.
};

class Refusals {
 public:
  Refusals(Loop& loop, Control& control, const Peers& peers, Newcomers& newcomers)
      : loop_(loop), control_(control), peers_(peers), newcomers_(newcomers) {}

  void Start() { Tick(); }
  // Holds the seal from this call on, unless the host is known not to be awaited.
  void Note(const RefusedCaller& caller);

 private:
  struct Heard {
    pb::ControlState::Refused entry;
    bool passing = false;
  };
  using Callers = std::map<HostId, Heard>;

  void Tick();
  void Hold();
  void Review();
  bool Revise(const Callers& heard, pb::ControlState& state);

  Loop& loop_;
  Control& control_;
  const Peers& peers_;
  Newcomers& newcomers_;
  Callers unlisted_;  // They have called, and the state may lack them.
  // On the steady clock, so that the time for which the cluster was down does not count.
  std::map<HostId, Nanos> awaited_since_;
  bool reviewing_ = false;
};

}  // namespace stitch
