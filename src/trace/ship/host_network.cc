#include "trace/ship/host_network.h"

#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

bool IsLater(const pb::SignedSeal& seal, const pb::SignedSeal& other) {
  return seal.version() > other.version() && seal.seal() >= other.seal();
}

}  // namespace

HostNetwork::HostNetwork(Network& network, const std::string& key, const pb::SignedSeal& seal)
    : network_(network) {
  credentials_.set_key(key);
  *credentials_.mutable_seal() = seal;
}

Message HostNetwork::WithCredentials(Message message) const {
  if (!credentials_.key().empty()) credentials_.AppendToString(&message.head);
  return message;
}

void HostNetwork::Call(const std::string& address, Lane lane, std::string_view method,
                       Message request, Nanos timeout, Done done) {
  network_.Call(address, lane, method, WithCredentials(std::move(request)), timeout,
                [this, shown = seal().signature(), done = std::move(done)](auto reply) {
                  // The stitcher has only found its seal to be no earlier than the one it saw.
                  const auto given = Unpack<pb::Credentials>(reply);
                  if (given && given->has_seal() &&
                      (shown == seal().signature() || IsLater(given->seal(), seal()))) {
                    *credentials_.mutable_seal() = given->seal();
                    credentials_.set_seal_is_own(true);
                  }
                  done(std::move(reply));
                });
}

void HostNetwork::Tell(const std::string& address, Lane lane, std::string_view method,
                       Message message, Nanos timeout) {
  network_.Tell(address, lane, method, WithCredentials(std::move(message)), timeout);
}

}  // namespace stitch
