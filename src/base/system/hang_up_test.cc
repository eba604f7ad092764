#include <gtest/gtest.h>

#include <thread>

#include "base/system/testing.h"

namespace stitch {
namespace {

TEST(Network, TellsAHandlerThatItsCallerHasHungUp) {
  TestPeer server;
  std::shared_ptr<const bool> flag;
  server.loop->Await([&] {
    server.network->Handle("peer.note", [&](const Message& request, auto respond) {
      flag = request.hung_up;
      respond({});
    });
  });
  const auto hung_up = [&] { return server.loop->Get([&] { return *flag; }); };
  {
    TestPeer client;
    ASSERT_TRUE(client.Call(server.Serve(), "peer.note", {}).get());
    EXPECT_FALSE(hung_up());
  }
  for (int i = 0; i < 3000 && !hung_up(); ++i)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_TRUE(hung_up());
}

}  // namespace
}  // namespace stitch
