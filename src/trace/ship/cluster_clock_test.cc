#include "trace/ship/cluster_clock.h"

#include <gtest/gtest.h>

#include "base/sim/world.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr uint32_t kEpoch = 7;

class ClusterTime : public ::testing::Test {
 protected:
  struct Host {
    Host(sim::Process& process, const Nanos& suspended)
        : directory(process, process, {"node"}, {.silent = [](const std::string&) {}}),
          clock(process, process, directory, [] {}, 1, [&] { return suspended; }) {}

    Directory directory;
    ClusterClock clock;
  };

  ClusterTime() {
    world.AddMachine("node").Start([this](sim::Process& process) {
      process.Handle(kClockMethod, [this, &process](const Message&, const auto& respond) {
        pb::ClockReply reply;
        reply.set_now(process.Wall() + suspended);
        reply.set_epoch(kEpoch);
        process.After(delay, [=] { respond({reply.SerializeAsString()}); });
      });
      return std::make_shared<int>();
    });
    host.Start(
        [this](sim::Process& process) { return std::make_shared<Host>(process, suspended); });
    world.RunFor(10 * kSecond);
  }

  const ClusterClock& clock() { return host.program<Host>().clock; }
  uint32_t Epoch() { return clock().EpochOf(clock().offset().value()); }

  Nanos suspended = 0;
  Nanos delay = 0;
  sim::World world{1};
  sim::Machine& host = world.AddMachine("host");
};

TEST_F(ClusterTime, IsRightFromTheMomentThatItsHostResumes) {
  const Nanos before = clock().offset().value();
  suspended = 40 * kSecond;
  for (int look = 0; look < 200; ++look) {
    ASSERT_NEAR(clock().offset().value(), before + suspended, 10 * kMillisecond) << look;
    ASSERT_EQ(Epoch(), kEpoch) << look;
    world.RunFor(kSecond / 10);
  }
}

TEST_F(ClusterTime, IsAdriftWhileAnswersTakeLongerThanTheJoinAllowsFor) {
  for (const Nanos each : {400 * kMillisecond, 800 * kMillisecond, Nanos{0}}) {
    delay = each;
    world.RunFor(30 * kSecond);
    EXPECT_EQ(Epoch(), delay > 500 * kMillisecond ? ClusterClock::kAdrift : kEpoch) << delay;
  }
}

}  // namespace
}  // namespace stitch
