// Serves "enrol.host" and "peer.revoke". An enrolment is a key for which certificates are signed.
// The meta store has a record of each, under its name, and the state lists the revoked ones.
#pragma once

#include <set>

#include "cluster/control/control.h"
#include "trace/protocol/enrol.pb.h"

namespace stitch {

using HostNames = std::set<std::string>;

std::string RefusalOfRevoked(const std::string& host);
// Whether the enrolment is revoked, and no new key is expected in its place.
bool IsBarred(uint64_t enrolment, const pb::ControlState& state);

// Releases up to 0.5.0 barred a name, and with it the certificates of which they had no record.
bool IsBarredByName(const HostIdentity& certificate, const Control& control);

// Those of `names` that some host's own certificate has. Nothing if the store does not answer.
void FindEnrolled(const Control& control, const HostNames& names,
                  std::function<void(std::optional<HostNames>)> done);
// What a host goes by if it asks for one of those, and its certificate does not have it.
std::string NameApart(const std::string& name, HostId host);
// A caller with no key is refused instead.
std::string RefusalOfShared(const std::string& host);

class Registrar {
 public:
  Registrar(Loop& loop, Network& network, Control& control);

  struct Record {
    std::string name;
    std::string key;  // In the meta store.
    pb::Enrolment enrolment;
  };
  using Records = std::vector<Record>;

 private:
  // An Error that `then` throws becomes the refusal.
  void Read(std::vector<std::string> prefixes, const Network::Respond& respond,
            std::function<void(const Records&)> then);
  void Enrol(const pb::EnrolRequest& request, const std::string& vouched_by,
             const Network::Respond& respond, const Records& records);
  void Revoke(const pb::RevokeRequest& request, const Network::Respond& respond,
              const Records& records);

  Loop& loop_;
  Control& control_;
};

}  // namespace stitch
