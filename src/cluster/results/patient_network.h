// Tells a node that is slow from one that is gone.
//
// To give up on a node ends an era, which costs more than most delays. So here a call's timeout is
// only the time for which its node may be silent, even when it is asked whether it is there.
#pragma once

#include <map>
#include <string>

#include "base/runtime/runtime.h"

namespace stitch::results {

class PatientNetwork final : public Network {
 public:
  // A node that is there may take so many timeouts.
  static constexpr int kMostTimeouts = 6;

  PatientNetwork(Loop& loop, Network& network);

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override;
  void Handle(std::string_view method, Handler handler) override {
    network_.Handle(method, std::move(handler));
  }

 private:
  struct Open {
    Done done;
    Nanos timeout = 0;
    Nanos heard_at = 0;
  };
  struct Node {
    std::map<uint64_t, Open> calls;
    bool asked = false;
  };

  void Hear(const std::string& address);
  void Watch();
  void Ask(const std::string& address, Nanos timeout);

  Loop& loop_;
  Network& network_;
  std::map<std::string, Node> nodes_;
  uint64_t calls_ = 0;
  bool watching_ = false;
};

}  // namespace stitch::results
