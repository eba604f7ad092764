#include "analysis/graph/packed_hop.h"

#include <gtest/gtest.h>

#include "analysis/graph/doubts.h"
#include "analysis/graph/fields.h"
#include "analysis/graph/host_window.h"
#include "base/core/error.h"

namespace stitch {
namespace {

Hop FullHop(Nanos unit) {
  const Endpoint ipv4{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 10, 0, 0, 7}, 8080};
  const Endpoint ipv6{{0xfd, 1, 2, 3}, 50312};
  return {.link = {0x1122334455667788, UINT32_MAX},
          .request_size = 300,
          .evidence = Evidence::kInferred,
          .flags = kHopTouchesGap,
          .host = "ledger-2",
          .tier = "\xff\x01",
          .client = ipv6,
          .server = ipv4,
          .start = 1000 * unit,
          .end = 1100 * unit,
          .clock_offset = -12345,
          .events = {225, 0xfedcba9876543210},
          .workers = 1,
          .actors = {{"commit-3", 977, 961}, {"compactor", 970, 961}},
          .locks = {{0x7f3a5c001040, "accounts"}},
          .calls = {{{9, 8}, 70, 990 * unit, 1100 * unit, false, Evidence::kInferred, ipv6}},
          .segments = {{10 * unit, Kind::kCpu},
                       {60 * unit, Kind::kLock, 0, kNone, 0, 1, Kind::kDisk, 75},
                       {30 * unit, Kind::kNetwork, 0, 0}}};
}

auto Fields(const Hop& hop) {
  return std::tuple(hop.link.connection, hop.link.position, hop.request_size, hop.evidence,
                    hop.flags, hop.host, hop.tier, hop.client, hop.server, hop.start, hop.end,
                    hop.clock_offset, hop.events, hop.workers, hop.actors.at(1).name,
                    hop.actors[1].tid, hop.actors[1].pid, hop.locks.at(0).address,
                    hop.locks[0].label);
}
auto Fields(const Call& call) {
  return std::tuple(call.link.connection, call.link.position, call.size, call.start, call.end,
                    call.answered, call.evidence, call.server);
}
auto Fields(const Segment& segment) {
  return std::tuple(segment.duration, segment.kind, segment.actor, segment.call, segment.lock,
                    segment.holder, segment.doing, segment.syscall);
}

// The names are views into `out`.
Hop RoundTrip(const Hop& hop, WireWriter& out) {
  HostWindowWriter writer;
  writer.AddHop(hop);
  out.Raw(writer.Finish());
  Hop decoded;
  HostWindow::Decode(out.view()).ForEachHop([&](PackedHop packed, bool) {
    packed.Decode(decoded);
  });
  return decoded;
}

TEST(PackedHopTest, KeepsEveryFieldInTicksOrNot) {
  for (const Nanos unit : {kTick, Nanos{7}, Nanos{1} << 38}) {
    const Hop hop = FullHop(unit);
    WireWriter out;
    const Hop decoded = RoundTrip(hop, out);
    EXPECT_EQ(Fields(decoded), Fields(hop));
    EXPECT_EQ(Fields(decoded.calls.at(0)), Fields(hop.calls[0]));
    ASSERT_EQ(decoded.segments.size(), 3);
    for (size_t i = 0; i < 3; ++i) EXPECT_EQ(Fields(decoded.segments[i]), Fields(hop.segments[i]));
  }
}

TEST(PackedHopTest, KeepsWhatFramersRuntimesAndSamplesAdd) {
  Hop hop = FullHop(1);
  hop.stream = 2'000'001;
  hop.status = Status::kFailed;
  hop.route = {77, "POST /accounts/*/refund", {Framing::kHttp2, true, 304}};
  const std::string asker = Asker::Encode({1, 2}, "order-17");
  hop.asker = {asker};
  hop.trace[15] = 9;
  hop.stacks = {"lock\nmain\n", "fsync\ncompact\n"};
  hop.actors[1] = {"compactor", 970, 961, 44, "ledger.service", UINT64_MAX};
  hop.segments[1].reason = Reason::kMemoryReclaim;
  hop.segments[1].stack = 0;
  hop.segments[1].holder_stack = 1;
  WireWriter out;
  const Hop decoded = RoundTrip(hop, out);
  EXPECT_EQ(Fields(decoded), Fields(hop));
  const auto extras = [](const Hop& of) {
    const Actor& holder = of.actors.at(1);
    const Segment& wait = of.segments.at(1);
    return std::tuple(of.stream, of.status, of.route.id, of.route.name, of.route.protocol,
                      of.asker.bytes, of.trace, of.stacks, holder.inner_pid, holder.unit,
                      holder.task, of.actors[0].task, wait.reason, wait.stack, wait.holder_stack,
                      of.segments.at(2).stack, Fields(wait));
  };
  EXPECT_EQ(extras(decoded), extras(hop));
}

TEST(PackedHopTest, KeepsHowItAndItsCallsEndedWithOrWithoutExtras) {
  for (const Route route : {Route(), Route{77, "GET /"}}) {
    Hop hop = FullHop(1);
    hop.route = route;
    hop.doubts.Add(Doubt::kHiddenSteps);
    hop.outcome = Outcome::kClientLeft;
    hop.code = 503;
    hop.queued = {kSecond, 200, hop.server};
    hop.parent_span = UINT64_MAX;
    hop.sampled = false;
    Call& call = hop.calls[0];
    call.reason = Reason::kSlowSender;
    call.transit = 1234;
    call.outcome = Outcome::kServerClosed;
    call.status = Status::kFailed;
    call.code = MakeCode(CodeFamily::kGrpc, 14);
    call.operation = {78, "SELECT"};
    WireWriter out;
    const Hop decoded = RoundTrip(hop, out);
    const auto endings = [](const Hop& of) {
      const Call& its = of.calls.at(0);
      return std::tuple(of.route.name, of.doubts, of.outcome, of.code, of.queued, of.parent_span,
                        of.sampled, its.reason, its.transit, its.outcome, its.status, its.code,
                        its.operation.id, its.operation.name, Fields(its), Fields(of));
    };
    EXPECT_EQ(endings(decoded), endings(hop));
  }
}

TEST(PackedHopTest, KeepsWhatIsUnproven) {
  Hop hop = FullHop(1);
  hop.unproven = true;
  hop.segments[0].kind_evidence = hop.segments[1].holder_evidence = Evidence::kInferred;
  hop.segments[1].reason = Reason::kDeadlock;
  WireWriter out;
  const Hop decoded = RoundTrip(hop, out);
  EXPECT_TRUE(decoded.unproven);
  EXPECT_EQ(decoded.doubts.bits, Doubts::Bit(Doubt::kGap));
  const auto marks = [](const Segment& of) {
    return std::tuple(of.kind_evidence, of.holder_evidence, of.reason);
  };
  for (size_t i = 0; i < 3; ++i) EXPECT_EQ(marks(decoded.segments.at(i)), marks(hop.segments[i]));
}

TEST(PackedHopTest, OneThatStatesNoOutcomesOrDoubtsHasThoseOfItsFlags) {
  Hop hop = FullHop(1);
  hop.flags |= kHopNoReply;
  WireWriter out;
  const Hop decoded = RoundTrip(hop, out);
  EXPECT_EQ(decoded.doubts.bits, Doubts::Bit(Doubt::kGap));
  EXPECT_EQ(decoded.outcome, Outcome::kUnknown);
  EXPECT_EQ(decoded.calls.at(0).outcome, Outcome::kUnknown);
}

TEST(PackedHopTest, HoldsManyCallsAndActors) {
  for (const uint32_t count : {6, 7, 255, 256, 20'000}) {
    Hop hop = FullHop(1);
    hop.calls.resize(std::min(count, count % 2 == 0 ? 256U : 255U), hop.calls[0]);
    hop.actors.resize(count, {"far", 1, UINT32_MAX});
    hop.segments[0].actor = count - 1;
    WireWriter out;
    const Hop decoded = RoundTrip(hop, out);
    EXPECT_EQ(Fields(decoded), Fields(hop));
    EXPECT_EQ(Fields(decoded.calls.at(hop.calls.size() - 1)), Fields(hop.calls.back()));
    EXPECT_EQ(Fields(decoded.segments[0]), Fields(hop.segments[0]));
    EXPECT_EQ(decoded.actors.back().tid, 1);
    EXPECT_EQ(decoded.actors.back().pid, UINT32_MAX);
  }
}

TEST(PackedHopTest, SegmentsAlwaysAddUp) {
  Hop hop = FullHop(1);
  hop.end += 5;
  WireWriter longer;
  EXPECT_EQ(Fields(RoundTrip(hop, longer).segments.at(3)), Fields(Segment{5, Kind::kUnknown}));
  hop.end -= 10;
  WireWriter shorter;
  EXPECT_EQ(RoundTrip(hop, shorter).segments.back().duration, 25);
}

TEST(BundleTest, CopiesOnlyTheLabelsInUseAndKeepsTheFingerprint) {
  const std::string unused(1000, 'x');
  Hop other = FullHop(1);
  other.actors[0].name = unused;
  HostWindowWriter crowded;
  crowded.AddHop(other);
  crowded.AddHop(FullHop(1));
  HostWindowWriter alone;
  alone.AddHop(FullHop(1));
  const std::string bytes[] = {crowded.Finish(), alone.Finish()};

  BundleReader reader;
  std::vector<PackedHop> hops;
  const auto keep = [&](PackedHop hop, uint64_t) { hops.push_back(hop); };
  for (const std::string& window : bytes) reader.Read(HostWindow::Decode(window).bundle, keep);
  WireWriter copy;
  BundleWriter writer(copy);
  writer.Add(hops.at(1), 0);
  writer.End();
  EXPECT_LT(copy.view().size(), unused.size());
  reader.Read(copy.view(), keep);

  ASSERT_EQ(hops.size(), 4);
  EXPECT_NE(hops[0].Fingerprint(), hops[1].Fingerprint());
  EXPECT_EQ(hops[2].Fingerprint(), hops[1].Fingerprint());
  Hop decoded;
  hops[3].Decode(decoded);
  EXPECT_EQ(Fields(decoded), Fields(FullHop(1)));
}

TEST(HostWindowTest, SurvivesACheckpoint) {
  HostWindowWriter writer;
  EXPECT_TRUE(writer.empty());
  writer.AddHop(FullHop(1));
  writer.AddOpenHop(FullHop(2));
  writer.AddOpenCall({5, 6}, 7);
  writer.ledger().lost[1] = 3;
  WireWriter checkpoint;
  writer.Save(checkpoint);
  HostWindowWriter restored;
  WireReader in(checkpoint.view());
  restored.Load(in);

  for (HostWindowWriter* one : {&writer, &restored}) one->AddHop(FullHop(2));
  const std::string bytes = restored.Finish();
  EXPECT_EQ(bytes, writer.Finish());
  EXPECT_TRUE(writer.empty());
  const HostWindow window = HostWindow::Decode(bytes);
  EXPECT_EQ(window.ledger.lost[1], 3);
  EXPECT_EQ(window.servers, std::vector{FullHop(1).server});
  WireReader open_calls(window.open_calls);
  EXPECT_EQ(CallRange::Decode(open_calls).size, 7);
}

TEST(HostWindowTest, RefusesAnotherVersionAndAnyCut) {
  HostWindowWriter writer;
  writer.AddHop(FullHop(1));
  std::string bytes = writer.Finish();
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(HostWindow::Decode(bytes.substr(0, size)), Error);
  }
  ++bytes[0];
  EXPECT_THROW(HostWindow::Decode(bytes), Error);
}

}  // namespace
}  // namespace stitch
