#include "tools/launch/own_ip.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <memory>

#include "base/system/security.h"

namespace stitch {
namespace {

// Empty for one that no other machine could call.
std::string Text(const sockaddr* address, bool only_ipv4) {
  if (address == nullptr) return "";
  const bool ipv6 = address->sa_family == AF_INET6 && !only_ipv4;
  if (!ipv6 && address->sa_family != AF_INET) return "";
  std::array<char, NI_MAXHOST> digits{};
  if (getnameinfo(address, ipv6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in), digits.data(),
                  digits.size(), nullptr, 0, NI_NUMERICHOST) != 0)
    return "";
  const std::string host = ipv6 ? "[" + std::string(digits.data()) + "]" : digits.data();
  const bool link_local = host.find('%') != std::string::npos;
  return link_local || IsLoopback(host + ":1") ? "" : host;
}

std::string SourceTowards(const std::string& peer, bool only_ipv4) {
  const auto [host, port] = SplitAddress(peer);
  const addrinfo hints{.ai_family = only_ipv4 ? AF_INET : AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(Unbracketed(host).c_str(), std::to_string(port).c_str(), &hints, &found) != 0)
    return "";
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  const int probe = socket(found->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (probe < 0) return "";
  sockaddr_storage storage{};
  auto* const source = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  const bool routed = connect(probe, found->ai_addr, found->ai_addrlen) == 0 &&
                      getsockname(probe, source, &size) == 0;
  close(probe);
  return routed ? Text(source, only_ipv4) : "";
}

}  // namespace

std::string OwnIp(const std::vector<std::string>& peers, bool only_ipv4) {
  for (const std::string& peer : peers) {
    if (std::string ip = SourceTowards(peer, only_ipv4); !ip.empty()) return ip;
  }
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return "";
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (std::string ip = Text(each->ifa_addr, only_ipv4); !ip.empty()) return ip;
  }
  return "";
}

}  // namespace stitch
