// Our settings for gRPC's connections, which go to etcd.
#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>
#include <string>

#include "system/security.h"

namespace stitch {

// Must come before the first use of gRPC in a process. It changes the environment.
void PrepareGrpc();

// Makes channels to servers of one role. Throws Error if the certificates cannot be used.
class Dialer {
 public:
  Dialer(const Security& security, const char* server_role);

  // Each channel is a connection of its own. Throws UsageError for an address that is not allowed.
  std::shared_ptr<grpc::Channel> Dial(const std::string& address, int max_message_bytes) const;

 private:
  Security security_;
  const char* server_role_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
};

// Why a call failed, in words for a user.
std::string Describe(const grpc::Status& status);

}  // namespace stitch
