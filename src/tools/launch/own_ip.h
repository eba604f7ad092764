#pragma once

#include <string>
#include <vector>

namespace stitch {

// An IP address of this machine beyond loopback, as the host of a HostPort: the one from which it
// reaches any of `peers`, or else its first. Empty if it has none. Nothing is sent to the peers.
std::string OwnIp(const std::vector<std::string>& peers, bool only_ipv4);

}  // namespace stitch
