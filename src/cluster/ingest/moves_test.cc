// Streams change stitchers without making their hosts late.
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

// How far behind the clock any owner's own slicer gets in that time.
Nanos WorstLag(Rig& rig, Nanos duration) {
  Nanos worst = 0;
  for (const Nanos end = rig.world.now() + duration; rig.world.now() < end;) {
    rig.world.RunFor(10 * kMillisecond);
    for (int host = 0; host < std::ssize(rig.hosts); ++host) {
      const IngestNode* owner = rig.IngestOf(rig.OwnerOf(host));
      if (const auto progress =
              owner ? owner->LocalProgress(rig.TenureOf(host).id()) : std::nullopt)
        worst = std::max(worst, sim::kEpoch + rig.world.now() - StartOf(progress->complete_before));
    }
  }
  return worst;
}

int Owned(Rig& rig, const sim::Machine& node) {
  return std::ranges::count_if(rig.state().roster(), [&](const pb::Tenure& tenure) {
    return AddressOf(rig.state(), tenure.owner()) == node.address();
  });
}

TEST(Moves, ToANewNodeAndOffADrainingOneMakeNoHostLate) {
  Rig rig({.hosts = 12, .seconds = 40});
  for (int i = 0; i < rig.nodes(); ++i) rig.node(i).compute_time = 50 * kMillisecond;
  rig.world.RunFor(3 * kSecond);
  const Nanos most = WorstLag(rig, 10 * kSecond) + 300 * kMillisecond;
  sim::Machine& added = rig.AddNode();
  added.compute_time = 50 * kMillisecond;
  EXPECT_LT(WorstLag(rig, 12 * kSecond), most);
  EXPECT_EQ(Owned(rig, added), 3);
  pb::DrainRequest drain;
  drain.set_address(rig.node(0).address());
  rig.Ask<pb::AdminReply>(added, kDrainMethod, drain);
  EXPECT_LT(WorstLag(rig, 3 * kSecond), most);
  EXPECT_EQ(Owned(rig, rig.node(0)), 0);
  EXPECT_TRUE(rig.Finish());
}

TEST(Moves, ANodeThatCannotBePreparedHoldsUpNoAcknowledgement) {
  Rig rig({.hosts = 12, .seconds = 25});
  rig.world.RunFor(3 * kSecond);
  const sim::Machine& added = rig.AddNode();
  rig.world.on_call = [&](auto&, auto& to, std::string_view method, Message& request) {
    if (to == added.address() && method == kStoreMethod) request.parts.clear();
  };
  ASSERT_TRUE(rig.world.RunUntil(
      [&] { return std::ranges::any_of(rig.state().roster(), IsMoving); }, 10 * kSecond));
  EXPECT_LT(WorstLag(rig, 5 * kSecond), kSecond);
  rig.world.on_call = nullptr;
  EXPECT_TRUE(rig.Finish());
}

TEST(Moves, AfterADeathANewCheckpointIsCopiedInPlaceOfTheBatches) {
  for (const bool owner_dies : {true, false}) {
    Rig rig({.hosts = 1, .seconds = 22, .requests_per_second = 100, .plain_calls = 500});
    uint64_t copied = 0;
    uint64_t since_checkpoint = 0;
    rig.world.on_call = [&](auto&, auto&, std::string_view method, Message& request) {
      if (method != kStoreMethod) return;
      for (const Bytes& part : request.parts) {
        copied += part.size();
        since_checkpoint += part.size();
      }
      if (Unpack<pb::CopyRequest>(request)->chunk().checkpoint()) since_checkpoint = 0;
    };
    constexpr uint64_t kUncovered = 800 << 10;
    ASSERT_TRUE(rig.world.RunUntil([&] { return since_checkpoint > kUncovered; }, 19 * kSecond));
    (owner_dies ? rig.OwnerOf(0) : rig.FollowerOf(0)).CutPower();
    const uint64_t epoch = rig.TenureOf(0).epoch();
    rig.world.RunFor(700 * kMillisecond);
    copied = 0;
    ASSERT_TRUE(rig.world.RunUntil([&] { return rig.TenureOf(0).whole_epoch() > epoch; }, kSecond));
    EXPECT_LT(copied, kUncovered / 2) << owner_dies;
    EXPECT_TRUE(rig.Finish());
  }
}

}  // namespace
}  // namespace stitch
