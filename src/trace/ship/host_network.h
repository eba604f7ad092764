// A collector's network, which adds its Credentials to each call: see protocol/ingest.proto.
#pragma once

#include "base/runtime/runtime.h"
#include "trace/protocol/ingest.pb.h"

namespace stitch {

class HostNetwork final : public Network {
 public:
  // With no key it adds nothing. `seal` is the one that an earlier process was last given.
  HostNetwork(Network& network, const std::string& key, const pb::SignedSeal& seal);

  void set_machine(uint64_t machine) { credentials_.set_machine(machine); }
  const pb::SignedSeal& seal() const { return credentials_.seal(); }

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override;
  void Tell(const std::string& address, Lane lane, std::string_view method, Message message,
            Nanos timeout) override;
  void Handle(std::string_view method, Handler handler) override {
    network_.Handle(method, std::move(handler));
  }

 private:
  Message WithCredentials(Message message) const;

  Network& network_;
  pb::Credentials credentials_;
};

}  // namespace stitch
