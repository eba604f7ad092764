// The serving end of connections.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "system/event_loop.h"

namespace stitch {

using Handlers = std::map<std::string, Network::Handler, std::less<>>;

class Listener {
 public:
  // `handlers` must outlive this. Throws Error.
  Listener(EventLoop& loop, const std::string& address, Security security,
           const Handlers& handlers);
  ~Listener();

  int port() const { return port_; }

 private:
  struct Server;

  void AcceptNext();

  EventLoop& loop_;
  const Security security_;
  const Handlers& handlers_;
  std::shared_ptr<Server> server_;  // Shared with the pending accept, which outlives this.
  int port_ = 0;
};

}  // namespace stitch
