// Connections to etcd, the only ones that use gRPC.
#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>
#include <string>

#include "base/system/security.h"

namespace stitch {

// Must come before the first use of gRPC in a process. It changes the environment.
void PrepareGrpc();

// Throws Error if the certificates cannot be used.
class EtcdDialer {
 public:
  explicit EtcdDialer(const Security& security);

  // Each channel is a connection of its own. Throws UsageError for an address that is not allowed.
  std::shared_ptr<grpc::Channel> Dial(const std::string& address, int max_message_bytes) const;

 private:
  Security security_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
};

// Why a call failed, in words for a user.
std::string Describe(const grpc::Status& status);

}  // namespace stitch
