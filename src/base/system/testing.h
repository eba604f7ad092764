// For tests of the real runtime.
#pragma once

#include <future>

#include "base/core/error.h"
#include "base/system/surroundings.h"

namespace stitch {

// A loop and a network that can serve a few methods, and call them from the test's thread.
struct TestPeer {
  explicit TestPeer(const Security& security = {}, Surroundings surroundings = {})
      : network(OpenNetwork(*loop, security, std::move(surroundings))) {}
  ~TestPeer() { loop->Stop(); }

  std::string Serve(const std::string& wanted = "127.0.0.1:0") {
    std::string address;
    loop->Await([&] {
      for (const char* method : {"ingest.echo", "query.echo", "peer.echo"}) {
        network->Handle(method, [](Message request, auto respond) { respond(std::move(request)); });
      }
      network->Handle("peer.mute", [](const Message&, const auto&) {});
      network->Handle("peer.throw", [](const Message&, const auto&) { throw Error("bad head"); });
      address = network->Listen(wanted, "");
    });
    return address;
  }

  std::future<std::optional<Message>> Call(const std::string& address, std::string_view method,
                                           Message request = {}, Nanos timeout = 60 * kSecond) {
    auto promise = std::make_shared<std::promise<std::optional<Message>>>();
    loop->Await([&] {
      network->Call(address, Network::Lane::kBulk, method, std::move(request), timeout,
                    [promise](auto reply) { promise->set_value(std::move(reply)); });
    });
    return promise->get_future();
  }

  // Why a call fails, or "answered".
  std::string Outcome(const std::string& address, const char* method,
                      Nanos timeout = 60 * kSecond) {
    std::string outcome = "answered";
    if (!Call(address, method, {}, timeout).get()) {
      loop->Await([&] { outcome = network->Trouble(address); });
    }
    return outcome;
  }

  std::unique_ptr<SystemLoop> loop = StartLoop();
  std::unique_ptr<SystemNetwork> network;
};

}  // namespace stitch
