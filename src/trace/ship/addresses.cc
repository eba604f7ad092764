#include "trace/ship/addresses.h"

#include <absl/strings/escaping.h>
#include <arpa/inet.h>

#include <fstream>

#include "trace/event/network.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

std::vector<Endpoint> OfNamespace(const fs::path& net) {
  std::vector<Endpoint> all;
  const auto add = [&](const Endpoint& endpoint) {
    if (!IsLocal(endpoint)) all.push_back(endpoint);
  };
  // An address of its own is a leaf, "|-- 10.0.0.1", with the route "/32 host LOCAL".
  std::ifstream routes(net / "fib_trie");
  std::string leaf;
  for (std::string word; routes >> word;) {
    if (word == "|--") routes >> leaf;
    Endpoint own;
    std::ranges::copy(kMappedIpv4, own.address.begin());
    if (word == "LOCAL" && inet_pton(AF_INET, leaf.c_str(), &own.address[kMappedIpv4.size()]) == 1)
      add(own);
  }
  // Each line begins with one, in hex. Those of a link, fe80::/10, reach no other network.
  std::ifstream interfaces(net / "if_inet6");
  for (std::string line; std::getline(interfaces, line);) {
    Endpoint own;
    absl::HexStringToBytes(line.substr(0, 2 * own.address.size()))
        .copy(reinterpret_cast<char*>(own.address.data()), own.address.size());
    if (!line.starts_with("fe8")) add(own);
  }
  return all;
}

}  // namespace

Addresses Addresses::Find(const fs::path& proc, const std::vector<int>& traced) {
  Addresses found;
  std::error_code gone;
  fs::path first = fs::read_symlink(proc / "1/ns/net", gone);
  if (gone) first = fs::read_symlink(proc / "self/ns/net", gone);
  std::set<fs::path> seen, in_scope;
  for (const int pid : traced)
    in_scope.insert(fs::read_symlink(proc / std::to_string(pid) / "ns/net", gone));
  for (const fs::directory_entry& process : fs::directory_iterator(proc, gone)) {
    const fs::path name = fs::read_symlink(process.path() / "ns/net", gone);
    if (gone || !seen.insert(name).second) continue;
    for (const Endpoint& one : OfNamespace(process.path() / "net")) {
      name == first ? found.own.insert(AddressHash(one)) : found.networks.insert(NetworkHash(one));
      if (name != first && (traced.empty() || in_scope.contains(name)))
        found.containers.insert(AddressHash(one));
    }
  }
  return found;
}

}  // namespace stitch
