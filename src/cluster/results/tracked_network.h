// Tells a call that takes long from one that was lost.
//
// A timeout must allow for the slowest work, which can be minutes, and the seal would stand for as
// long after each lost message. So here the other node is asked which calls it still has, and any
// other fails at once.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/runtime/runtime.h"

namespace stitch::results {

class TrackedNetwork final : public Network {
 public:
  TrackedNetwork(Loop& loop, Network& network, std::string_view own_address);

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override;
  void Tell(const std::string& address, Lane lane, std::string_view method, Message message,
            Nanos timeout) override {
    network_.Tell(address, lane, method, std::move(message), timeout);
  }
  void Handle(std::string_view method, Handler handler) override;

 private:
  using Route = std::pair<std::string, Lane>;
  struct Open {
    Route route;
    Done done;
    Nanos began = 0;
    Nanos timeout = 0;
    bool missed = false;
  };

  void Watch();
  void Finish(uint64_t id, std::optional<Message> reply);

  Loop& loop_;
  Network& network_;
  uint64_t last_id_;
  std::map<uint64_t, Open> open_;
  // The calls that this node has yet to answer. A handler may outlive this.
  const std::shared_ptr<std::multiset<uint64_t>> served_ =
      std::make_shared<std::multiset<uint64_t>>();
  bool watching_ = false;
};

}  // namespace stitch::results
