// Who may talk to whom. See docs/security.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace stitch {

struct Security {
  // A folder from `stitch certs`, with ca.pem, cert.pem and key.pem. Empty: no TLS.
  std::filesystem::path certs;
  bool insecure = false;  // Allows addresses other than loopback without TLS.
};

// What a client needs to reach a cluster.
struct ClusterAccess {
  std::vector<std::string> addresses;  // Any of the stitchers, as HOST:PORT.
  Security security;
};

}  // namespace stitch
