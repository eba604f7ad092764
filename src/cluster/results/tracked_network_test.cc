#include "cluster/results/tracked_network.h"

#include <gtest/gtest.h>

#include "base/sim/world.h"

namespace stitch::results {
namespace {

TEST(TrackedNetwork, ANodeThatIsSlowIsWaitedForAndOneThatHasForgottenTheCallIsNot) {
  constexpr Nanos kWork = 20 * kSecond;
  sim::World world(1);
  const auto boot = [](sim::Process& process) {
    auto network = std::make_shared<TrackedNetwork>(process, process, "");
    network->Handle("peer.slow", [&process](const Message&, const Network::Respond& respond) {
      process.After(kWork, [respond] { respond({}); });
    });
    return network;
  };
  sim::Machine& caller = world.AddMachine("caller");
  sim::Machine& owner = world.AddMachine("owner");
  caller.Start(boot);
  owner.Start(boot);
  for (const bool gone : {false, true}) {
    std::optional<bool> answered;
    caller.program<TrackedNetwork>().Call("owner", Network::Lane::kBulk, "peer.slow", {}, 3 * kWork,
                                          [&](const auto& reply) { answered = reply.has_value(); });
    world.RunFor(kWork / 2);
    EXPECT_EQ(answered, std::nullopt);
    if (gone) owner.CutPower();
    if (gone) owner.Restart();
    world.RunFor(gone ? 3 * kSecond : kWork);
    EXPECT_EQ(answered, !gone);
  }
}

}  // namespace
}  // namespace stitch::results
