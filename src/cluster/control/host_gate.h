// Finds out who a collector is, and keeps it to its own streams. A certificate that is revoked or
// of an earlier era gets no answer at all. The gate also hands out and reads the signed seals of
// restores.h.
#pragma once

#include "cluster/control/control.h"
#include "cluster/control/founding.h"
#include "cluster/control/heard_hosts.h"

namespace stitch {

// Stands before each handler that is registered through it.
class HostGate final : public Network {
 public:
  // Hears of each collector that is refused until it enrols again, and so must be awaited.
  using OnRefusal = std::function<void(const RefusedCaller&)>;

  // Hears of the signed seal that each live collector shows.
  using OnWitness = std::function<void(const pb::Credentials&)>;

  // `now` tells the cluster's time, once the state has this node's start.
  HostGate(
      Network& network, Control& control, Founding& founding,
      std::function<std::optional<Nanos>()> now, OnRefusal refused = [](const RefusedCaller&) {},
      OnWitness witness = [](const pb::Credentials&) {})
      : network_(network),
        control_(control),
        founding_(founding),
        now_(std::move(now)),
        refused_(std::move(refused)),
        witness_(std::move(witness)) {}

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override {
    network_.Call(address, lane, method, std::move(request), timeout, std::move(done));
  }
  void Tell(const std::string& address, Lane lane, std::string_view method, Message message,
            Nanos timeout) override {
    network_.Tell(address, lane, method, std::move(message), timeout);
  }
  void Handle(std::string_view method, Handler handler) override;

 private:
  void Admit(std::string_view method, const Handler& handler, Message request, Respond respond);
  // Returns what answers the call, and gives it a later seal if the cluster has all of that one.
  Respond Witness(const pb::Credentials& shown, Respond respond);
  // Throws Error unless it is good.
  void RequireValid(const HostIdentity& own, HostId host, uint64_t machine, std::string_view method,
                    const Message& request) const;
  // So that `revoke` knows the certificate of a host that has had a new one in mid-stream.
  void NoteEnrolment(const pb::Tenure& tenure, uint64_t enrolment);

  Network& network_;
  Control& control_;
  Founding& founding_;
  const std::function<std::optional<Nanos>()> now_;
  const OnRefusal refused_;
  const OnWitness witness_;
  bool updating_ = false;  // One at a time, since every caller will be back.
};

}  // namespace stitch
