// The calling end of a connection.
#pragma once

#include <map>

#include "base/system/pipe.h"
#include "base/system/traffic.h"

namespace stitch {

class Caller final : public Pipe {
 public:
  // `trouble` is kept up to date with why the last call failed. A `wary` caller says nothing to a
  // process that lacks a stitcher's rights.
  Caller(EventLoop& loop, Credentials tls, const Surroundings& surroundings, Resolver& resolver,
         WireTraffic& traffic, std::string& trouble, bool wary)
      : Pipe(loop, std::move(tls), surroundings),
        resolver_(resolver),
        traffic_(traffic),
        trouble_(trouble),
        wary_(wary) {}

  void Connect(const HostPort& address);
  // These may come before Connect.
  void Tell(std::string_view method, Message message, Nanos timeout);
  void Call(std::string_view method, Message request, Nanos timeout, Network::Done done);

  // A caller that has ended takes no more calls.
  bool ended() const { return closed(); }
  // It ended for lack of use or because its name moved, and not for any trouble.
  bool rested() const { return rested_; }

 private:
  struct Pending {
    Network::Done done;
    EventLoop::Timer timer;
    WireTraffic::Flow& replies;
  };

  void LookUp(Resolver::Done done);
  void Dial(const Resolved& resolved, uint16_t port);
  bool Full();
  size_t Greeted() override;
  bool WritesBeforeGreeted() const override { return !wary_; }
  void Receive(Frame frame) override;
  void Closed(const std::string& why) override;
  void Review(Nanos idle) override;
  void RestIfUnused();

  Resolver& resolver_;
  WireTraffic& traffic_;
  std::string& trouble_;
  const bool wary_;
  std::map<uint64_t, Pending> pending_;
  uint64_t calls_ = 0;
  std::optional<Nanos> unanswered_since_;  // The first timeout since the last answer.
  std::string name_;                       // Empty if the address is a number.
  boost::asio::ip::address reached_;
  bool moved_ = false;  // The name no longer has that address.
  bool rested_ = false;
};

}  // namespace stitch
