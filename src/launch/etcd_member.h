// Runs Debian's etcd with our settings, and keeps a member with an old or empty disk from voting.
#pragma once

#include <filesystem>
#include <string>

#include "system/security.h"

namespace stitch {

struct EtcdMemberOptions {
  std::filesystem::path data;
  std::string listen;      // One of the members. Each uses its port, and the next for its peers.
  ClusterAccess members;   // All of them.
  bool bootstrap = false;  // The cluster is new.
};

// Replaces this process with etcd. Throws Error.
[[noreturn]] void BecomeEtcdMember(const EtcdMemberOptions& options);

// Whether the member at `address` is part of a working majority. Blocks for up to a second.
bool EtcdHasQuorum(const std::string& address, const Security& security);

}  // namespace stitch
