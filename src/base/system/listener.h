// The serving end of connections.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/core/throttle.h"
#include "base/system/pipe.h"
#include "base/system/traffic.h"

namespace stitch {

using Handlers = std::map<std::string, Network::Handler, std::less<>>;

class Listener {
 public:
  // With `trusts_all` every caller has all rights. The last three must outlive this. Throws Error.
  Listener(EventLoop& loop, const std::string& address, Credentials tls, const Security& security,
           const Surroundings& surroundings, const Handlers& handlers, WireTraffic& traffic);
  ~Listener();

  int port() const { return acceptor_.local_endpoint().port(); }
  // Drops callers whose certificates are no longer good. Returns when the first of the rest runs
  // out.
  Nanos CheckCallers();

 private:
  void AcceptNext();

  EventLoop& loop_;
  const Credentials tls_;
  const Security& security_;
  const Surroundings& surroundings_;
  const Handlers& handlers_;
  WireTraffic& traffic_;
  Tcp::acceptor acceptor_;
  const size_t most_connections_;
  Throttle complaints_{10 * kSecond};
  std::vector<std::weak_ptr<Pipe>> callees_;
};

}  // namespace stitch
