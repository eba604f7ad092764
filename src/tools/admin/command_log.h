#pragma once

#include "base/runtime/runtime.h"

namespace stitch {

// Logs each operator's command with its caller, before the handler that is registered through it.
class CommandLog final : public Network {
 public:
  explicit CommandLog(Network& network) : network_(network) {}

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override {
    network_.Call(address, lane, method, std::move(request), timeout, std::move(done));
  }
  void Tell(const std::string& address, Lane lane, std::string_view method, Message message,
            Nanos timeout) override {
    network_.Tell(address, lane, method, std::move(message), timeout);
  }
  void Handle(std::string_view method, Handler handler) override;

 private:
  Network& network_;
};

}  // namespace stitch
