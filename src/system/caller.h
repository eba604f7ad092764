// The calling end of a connection.
#pragma once

#include <map>

#include "system/pipe.h"
#include "system/traffic.h"

namespace stitch {

class Caller final : public Pipe {
 public:
  // `trouble` is kept up to date with why the last call failed.
  Caller(EventLoop& loop, TlsContext tls, Traffic& traffic, std::string& trouble)
      : Pipe(loop, std::move(tls)), traffic_(traffic), trouble_(trouble), resolver_(loop.io()) {}

  void Connect(const HostPort& address);
  // These may come before Connect.
  void Tell(std::string_view method, Message message, Nanos timeout);
  void Call(std::string_view method, Message request, Nanos timeout, Network::Done done);

  // A caller that has ended takes no more calls.
  bool ended() const { return closed(); }

 private:
  struct Pending {
    Network::Done done;
    EventLoop::Timer timer;
    Traffic::Flow& replies;
  };

  void Dial(const std::vector<Tcp::endpoint>& endpoints);
  bool Full();
  size_t Greeted() override { return kMaxMessageBytes; }
  void Receive(Frame frame) override;
  void Closed(const std::string& why) override;

  Traffic& traffic_;
  std::string& trouble_;
  Tcp::resolver resolver_;
  std::map<uint64_t, Pending> pending_;
  uint64_t calls_ = 0;
};

}  // namespace stitch
