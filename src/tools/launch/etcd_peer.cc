#include "tools/launch/etcd_peer.h"

#include <nlohmann/json.hpp>

#include "base/core/error.h"
#include "tools/launch/http_call.h"

namespace stitch {

std::vector<EtcdPeer> AskForEtcdPeers(const std::string& address, const Security& security) try {
  HttpPeer member{.address = SplitAddress(address),
                  .name = ServerName(kEtcdRole),
                  .identity = security.certs,
                  .timeout = kSecond};
  ++member.address.port;
  if (!security.certs.empty()) member.authority = security.certs / "ca.pem";
  std::vector<EtcdPeer> peers;
  for (const nlohmann::json& peer :
       nlohmann::json::parse(CallHttp(member, {"GET", "/members"}).body))
    peers.push_back({peer.at("peerURLs").at(0), peer.contains("clientURLs")});
  return peers;
} catch (const Error&) {
  return {};
} catch (const nlohmann::json::exception&) {
  return {};
}

}  // namespace stitch
