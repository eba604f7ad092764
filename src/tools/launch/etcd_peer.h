// What an etcd member tells on its peers' port. Until it has had a majority since its start, it
// answers nowhere else, and from 3.6 on that port speaks no gRPC.
#pragma once

#include <string>
#include <vector>

#include "base/system/security.h"

namespace stitch {

struct EtcdPeer {
  std::string url;
  bool has_served = false;  // It was once part of a majority.
};

// All the members that the one at `address` knows. None if it does not answer within a second.
std::vector<EtcdPeer> AskForEtcdPeers(const std::string& address, const Security& security);

}  // namespace stitch
