#include <gmock/gmock.h>

#include <future>

#include "base/error.h"
#include "system/system.h"

namespace stitch {
namespace {

using ::testing::HasSubstr;

struct Process {
  explicit Process(const Security& security = {}) : network(OpenNetwork(*loop, security)) {}
  ~Process() { loop->Stop(); }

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

  std::future<std::optional<Message>> Call(const std::string& address, const char* method,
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

TEST(Network, CarriesMessagesOfAnySizeWhole) {
  Process server;
  Process client;
  const std::string address = server.Serve();
  std::string large(9 << 20, '\0');
  for (size_t i = 0; i < large.size(); ++i) large[i] = static_cast<char>(i * i >> 7);
  const Message request{"head", {Bytes("a"), Bytes(), Bytes(large), Bytes("z")}};
  for (Process* caller : {&client, &server}) {
    const auto reply = caller->Call(address, "peer.echo", request).get();
    ASSERT_TRUE(reply);
    EXPECT_EQ(reply->head, "head");
    EXPECT_TRUE(std::ranges::equal(reply->parts, request.parts, {}, &Bytes::view, &Bytes::view));
  }
}

TEST(Network, DeliversCallsInOrder) {
  Process server;
  Process client;
  std::vector<int> seen;
  server.loop->Await([&] {
    server.network->Handle("peer.note", [&](const Message& request, auto respond) {
      seen.push_back(std::stoi(request.head));
      respond({});
    });
  });
  const std::string address = server.Serve();
  std::future<std::optional<Message>> last;
  for (int i = 0; i < 500; ++i) {
    last =
        client.Call(address, "peer.note", {std::to_string(i), {Bytes(std::string(i * 99, 'x'))}});
  }
  ASSERT_TRUE(last.get());
  EXPECT_EQ(seen.size(), 500);
  EXPECT_TRUE(std::ranges::is_sorted(seen));
}

TEST(Network, SaysWhyACallFailed) {
  Process server;
  Process client;
  const std::string address = server.Serve();
  for (Process* caller : {&client, &server}) {
    EXPECT_THAT(caller->Outcome(address, "peer.mute", 20 * kMillisecond), HasSubstr("no answer"));
    EXPECT_THAT(caller->Outcome(address, "peer.other"), HasSubstr("does not serve peer.other"));
    EXPECT_EQ(caller->Outcome(address, "peer.throw"), "bad head");
    EXPECT_EQ(caller->Outcome(address, "peer.echo"), "answered");
  }
  EXPECT_THAT(client.Outcome("nonsense", "peer.echo"), HasSubstr("HOST:PORT"));
}

TEST(Network, RefusesAnOversizedMessageAndGoesOn) {
  Process server;
  Process client;
  const std::string address = server.Serve();
  const Message huge{"", std::vector(257, Bytes(std::string(1 << 20, 'x')))};
  EXPECT_FALSE(client.Call(address, "peer.echo", huge).get());
  EXPECT_EQ(client.Outcome(address, "peer.echo"), "answered");
}

TEST(Network, FailsPendingCallsWhenThePeerEndsAndReconnectsWhenItIsBack) {
  Process client;
  auto server = std::make_unique<Process>();
  const std::string address = server->Serve();
  auto pending = client.Call(address, "peer.mute", {}, 3600 * kSecond);
  EXPECT_EQ(client.Outcome(address, "peer.echo"), "answered");
  server.reset();
  EXPECT_FALSE(pending.get());
  EXPECT_THAT(client.Outcome(address, "peer.echo"), HasSubstr("Connection refused"));
  server = std::make_unique<Process>();
  server->Serve(address);
  EXPECT_EQ(client.Outcome(address, "peer.echo"), "answered");
}

TEST(Network, DoesNotShareAPort) {
  Process first;
  EXPECT_THROW(Process().Serve(first.Serve()), Error);
}

}  // namespace
}  // namespace stitch
