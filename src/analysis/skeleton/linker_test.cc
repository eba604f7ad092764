#include "analysis/skeleton/linker.h"
#include "analysis/join/graphs.h"
#include "analysis/skeleton/local_linker.h"

#include <gmock/gmock.h>

#include "analysis/graph/doubts.h"
#include "analysis/join/seam.h"
#include "analysis/skeleton/tangle_test.h"
#include "analysis/skeleton/testing.h"
#include "base/core/error.h"

namespace stitch::linking {
namespace {

using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using testing::HopBuilder;
using ::testing::IsEmpty;

constexpr Nanos kMs = kMillisecond;

Bytes WindowWith(const Hop& hop) {
  HostWindowWriter writer;
  writer.AddHop(hop);
  writer.ledger().arrived += hop.events;
  return Bytes(writer.Finish());
}

Arrival Pushed(LotId lot, const Bytes& host_window) {
  return Arrival(MakePush(lot, host_window.view()).view());
}

// A gateway that calls a store, and then a server that is not traced.
const Bytes kGateway = WindowWith(
    HopBuilder("gateway", {1}).Spend(Kind::kCpu, kMs).Call({2}, 6 * kMs).Call({3}, 8 * kMs));
const Bytes kStore = WindowWith(HopBuilder("store", {2}).Spend(Kind::kLock, 5 * kMs));

Order OrderOfOne(LotId lot, join::Role role) {
  return {lot, {{1, static_cast<uint32_t>(TagOf(0, role))}}};
}

TEST(Linker, GivesARequestItsGraphAndTiers) {
  const Account linked = ByLinker({{{0, 10}, kGateway}, {{1, 20}, kStore}}, {0, 1});
  EXPECT_EQ(linked.plan.at(0).requests, 1);
  EXPECT_THAT(linked.plan.at(0).orders, ElementsAre(OrderOfOne({0, 10}, join::Role::kRoot),
                                                    OrderOfOne({1, 20}, join::Role::kCallee)));
  EXPECT_THAT(linked.requests,
              ElementsAre(AllOf(HasSubstr("for 15000000,"), HasSubstr("doubts 0,"),
                                EndsWith(" 0.0 external=8000000 gateway=1000000 network=1000000 "
                                         "store=5000000"))));
}

TEST(Linker, KeepsOnlyTheSkeletonOfAHopThatWaitsForItsCaller) {
  HostWindowWriter calling;
  calling.AddOpenCall({2}, 10);
  const Bytes open(calling.Finish());
  Linker before;
  before.Add(Pushed({0, 20}, kStore));
  for (const Window window : {0, 1}) before.Add(Pushed({window, 10}, open));
  EXPECT_EQ(before.Link({0, 1}).at(0).requests, 0);
  EXPECT_EQ(before.Waiting(), (HopsByLot{{{0, 20}, {1}}}));
  const Bytes residue = before.Save();
  EXPECT_EQ(residue.view().find("worker"), std::string_view::npos);

  Linker after({}, residue.view());
  after.Add(Pushed({1, 10}, open));
  after.Add(Pushed({2, 10}, kGateway));
  EXPECT_EQ(after.Link({1, 3}).at(0).orders.at(0), OrderOfOne({0, 20}, join::Role::kCallee));
  EXPECT_TRUE(after.idle());
}

TEST(Linker, AHopThatAnUpgradeBringsLateIsNotFromOutsideIfItLooksLikeACallee) {
  constexpr Window kSeam = 10;
  constexpr Endpoint kFromGateway{{7}, 40'000}, kFromUser{{8}, 40'000};
  const auto origin_of = [&](StreamId stream, const Endpoint& client) {
    Hop hop = HopBuilder("store", {2}, StartOf(kSeam - 3)).Spend(Kind::kLock, 5 * kMs);
    hop.client = client;
    Attendance watch{.stream = 10, .watches = {{0}}};
    watch.portrait = {{{99, 0}}, {GuiseOf("", kFromGateway, hop.server)}};
    HostWindowWriter gateway;
    gateway.SetAttendance(watch);
    Linker linker;
    linker.Add(Pushed({kSeam, 10}, Bytes(gateway.Finish())));
    linker.Add(Pushed({kSeam, stream}, WindowWith(hop)));
    const Plan plan = linker.Link({kSeam, kSeam + 1});
    EXPECT_EQ(plan.at(0).requests, 1);
    return plan.at(0).origins.empty() ? Origin::kOutside : plan.at(0).origins[0].second;
  };
  EXPECT_EQ(origin_of(join::kMissedStream, kFromGateway), Origin::kUnknown);
  EXPECT_EQ(origin_of(join::kMissedStream, kFromUser), Origin::kOutside);
  EXPECT_EQ(origin_of(20, kFromGateway), Origin::kOutside);
}

TEST(Linker, WhileAHostIsUnreadOnlyClientsThatWereMetBeforeAreFromOutside) {
  constexpr Endpoint kKnown{{8}, 40'000}, kNew{{9}, 40'000}, kNextDoor{.port = 40'000};
  const auto link = [](const Endpoint& client, Caution& caution) {
    HopBuilder hop("store", {9});
    hop.hop().client = client;
    Linker linker;
    linker.Add(Pushed({0, 20}, WindowWith(hop)));
    linker.Begin({0, 1}, false);
    Excerpts none;
    const Task task = linker.Finish({}, none, caution).at(0);
    return task.origins.empty() ? Origin::kOutside : task.origins[0].second;
  };
  const auto origin_of = [&](const Endpoint& client, Caution caution) {
    caution.wary_before = 7;
    const Origin origin = link(client, caution);
    EXPECT_THAT(caution.clients_met, IsEmpty());
    return origin;
  };
  Caution calm;
  EXPECT_EQ(link(kKnown, calm), Origin::kOutside);
  const Guise known = GuiseOf("", kKnown, kAnyPort);
  EXPECT_THAT(calm.clients_met[20], ElementsAre(known));
  EXPECT_EQ(origin_of(kKnown, {.clients = {known}}), Origin::kOutside);
  EXPECT_EQ(origin_of(kNew, {.clients = {known}}), Origin::kUnknown);
  EXPECT_EQ(origin_of(kNew, {.open = {20}}), Origin::kOutside);
  EXPECT_EQ(origin_of(kNew, {.apart = {20}}), Origin::kUnknown);
  EXPECT_EQ(origin_of(kNextDoor, {.apart = {20}}), Origin::kOutside);
  EXPECT_EQ(origin_of(kNew, {.by_addresses = true}), Origin::kOutside);
  EXPECT_EQ(origin_of(kNextDoor, {.by_addresses = true}), Origin::kUnknown);
  const Caution::Unread there{.windows = {{0, 7}}, .guises = {known}};
  EXPECT_EQ(origin_of(kKnown, {.unread = {there}, .clients = {known}, .open = {20}}),
            Origin::kUnknown);
}

TEST(Linker, WhileAHostIsUnreadOnlyServersThatWereMetBeforeAreExternal) {
  const auto kind_of_call = [](Caution& caution) {
    Linker linker;
    linker.Add(Pushed({0, 10}, kGateway));
    linker.Begin({0, 1}, false);
    Excerpts none;
    const Task task = linker.Finish({}, none, caution).at(0);
    Stocks stocks;
    stocks.Add({0, 10}, Stock(kGateway));
    std::set<Kind> kinds;
    ForEachRequest(Assemble(task, stocks.Supply(OrdersOf(task))).slow_graphs.view(),
                   [&](const Request& request) {
                     for (const Step& step : request.path) kinds.insert(step.kind);
                   });
    return kinds.contains(Kind::kExternal) ? Kind::kExternal : Kind::kUnknown;
  };
  Caution calm;
  EXPECT_EQ(kind_of_call(calm), Kind::kExternal);
  ASSERT_EQ(calm.servers_met.size(), 2);
  Caution wary{.wary_before = 7};
  EXPECT_EQ(kind_of_call(wary), Kind::kUnknown);
  for (const auto& [stream, server] : calm.servers_met) wary.servers.push_back(server);
  EXPECT_EQ(kind_of_call(wary), Kind::kExternal);
}

TEST(Preview, CountsEveryRequestAndStoresASampleWhoseWeightsAddUp) {
  constexpr uint32_t kRequests = 2000;
  HostWindowWriter gateway;
  HostWindowWriter store;
  for (uint32_t i = 0; i < kRequests; ++i) {
    const Nanos time = i < 3 ? 90 * kMs : kMs + Mix(i) % kMs;
    gateway.AddHop(HopBuilder("gateway", {1, 10 * i}).Call({2, 10 * i}, time));
    store.AddHop(HopBuilder("store", {2, 10 * i}).Spend(Kind::kLock, time));
  }
  const std::array records{Bytes(gateway.Finish()), Bytes(store.Finish())};
  const auto join = [&](std::optional<Sampling> preview) {
    LocalLinker linker([](size_t, const auto& work) { work(0); }, {.preview = preview});
    for (const StreamId i : {0, 1}) linker.Add({{0, i}, records[i], preview.has_value()});
    return linker.Settle({0, 1}, true).at(0);
  };
  const Piece exact = join(std::nullopt);
  const Piece preview = join(Sampling());
  EXPECT_EQ(preview.head.requests, kRequests);
  EXPECT_EQ(preview.head.ledger.in_graphs.count, exact.head.ledger.in_graphs.count);
  for (const double percentile : {50.0, 99.9}) {
    EXPECT_EQ(preview.head.latencies.Of({}).Percentile(percentile),
              exact.head.latencies.Of({}).Percentile(percentile));
  }
  uint32_t stored = 0;
  uint32_t weights = 0;
  uint32_t slow = 0;
  for (const Bytes& graphs : {preview.slow_graphs, preview.other_graphs}) {
    for (const auto& request : join::StoredRequests(graphs.view()).Outlines()) {
      ++stored;
      weights += request.weight;
      slow += request.latency >= 90 * kMs;
    }
  }
  EXPECT_LT(stored, kRequests / 10);
  EXPECT_EQ(weights, kRequests);
  EXPECT_EQ(slow, 3);
}

TEST(Linker, ACallToANewPortOfALateHostHasLostItsCallee) {
  const auto doubts_if_late_at = [](const Endpoint& address) {
    Linker linker;
    linker.Add(Pushed({0, 10}, kGateway));
    linker.Begin({0, 1}, false);
    Excerpts none;
    Caution caution{.unread = {{.windows = {{0, 2}}, .guises = {GuiseOf("", address, kAnyPort)}}}};
    const Task task = linker.Finish({}, none, caution).at(0);
    Stocks stocks;
    stocks.Add({0, 10}, Stock(kGateway));
    Doubts doubts;
    ForEachRequest(Assemble(task, stocks.Supply(OrdersOf(task))).slow_graphs.view(),
                   [&](const Request& request) { doubts = request.doubts; });
    return doubts;
  };
  EXPECT_TRUE(doubts_if_late_at(testing::ServerOf(9)).Has(Doubt::kMissingCallee));
  EXPECT_TRUE(doubts_if_late_at({{7}}).empty());
}

TEST(Assembler, MakesTheSameBytesAgainAndRefusesOtherHops) {
  const Task task = ByLinker({{{0, 10}, kGateway}, {{0, 20}, kStore}}, {0, 1}).plan.at(0);
  const auto assemble = [&](const Bytes& store) {
    Stocks stocks;
    stocks.Add({0, 10}, Stock(kGateway));
    if (!store.empty()) stocks.Add({0, 20}, Stock(store));
    const Piece piece = Assemble(task, stocks.Supply(OrdersOf(task)));
    return fmt::format("{}{}{}", piece.summary.view(), piece.slow_graphs.view(),
                       piece.index.view());
  };
  EXPECT_EQ(assemble(kStore), assemble(kStore));
  EXPECT_THROW(assemble({}), Error);
  EXPECT_THROW(assemble(Bytes(HostWindowWriter().Finish())), Error);
  EXPECT_THROW(assemble(WindowWith(HopBuilder("store", {7}))), Error);
}

TEST(Assembler, CountsOpenHops) {
  HostWindowWriter writer;
  writer.AddOpenHop(HopBuilder("store", {2}).Spend(Kind::kLock, 5 * kSecond));
  const Bytes hung(writer.Finish());
  const Task task = ByLinker({{{20, 1}, hung}}, {20, 21}).plan.at(0);
  const Parcel parcel = Stock(hung).Supply(OrdersOf(task).at(0));
  Summary summary;
  HostWindow::Decode(hung.view()).ForEachHop([&](PackedHop packed, bool) {
    Hop hop;
    packed.Decode(hop);
    summary.AddOpenHop(20, hop);
  });
  const Bytes expected(summary.Encode());
  EXPECT_EQ(Assemble(task, {&parcel, 1}).summary.view(), expected.view());
  EXPECT_NE(Assemble({.window = 20}, {}).summary.view(), expected.view());
}

// Gives a tangle's hops all else that links and tiers depend on.
void Adorn(testing::RandomRecords& dice, Hop& hop, HostWindowWriter& writer) {
  const auto any = [&]<typename T>(std::initializer_list<T> all) {
    return all.begin()[dice.Below(all.size())];
  };
  const auto any_reason = [&] {
    using enum Reason;
    return any({kNone, kNone, kRoundTrip, kListenQueue, kHeldBack, kNoAnswer});
  };
  const auto any_write = [&] { return Link{WriterKey(dice.Below(3), true), any({~1U, 2U, 6U})}; };
  const auto any_evidence = [&] { return any({Evidence::kProven, Evidence::kInferred}); };
  const Nanos scale = any({1, 10'000, 1'000'000});
  const auto stretch = [&](Nanos& time) { time = hop.start + (time - hop.start) * scale; };
  stretch(hop.end);
  hop.host = any({"x", "y"});
  // Some connections are behind a firewall. Others are inside TLS, where two ends differ on
  // positions.
  const auto vary = [](Link& link, uint32_t shift) {
    if (link.connection % 4 == 2) link.stream = (link.position + shift) % 1024;
    if (link.connection % 4 == 3) link = {link.connection << 24 | kByAddresses, link.position + 15};
  };
  vary(hop.link, 105);
  hop.route.id = dice.Below(3);
  hop.status = any({Status::kUnknown, Status::kFailed});
  if (dice.Below(9) == 0) hop.doubts.Add(any({Doubt::kStartUnseen, Doubt::kAmbiguous}));
  for (Call& call : hop.calls) {
    stretch(call.start);
    stretch(call.end);
    vary(call.link, 100);
    call.reason = any_reason();
    call.transit = dice.Below(100) * scale;
    if (!call.answered) call.outcome = any({Outcome::kRefused, Outcome::kClientLeft});
  }
  if (dice.Below(4) == 0) hop.segments.insert(hop.segments.begin(), {0, Kind::kNetwork});
  for (Segment& segment : hop.segments) {
    segment.duration *= scale;
    segment.reason = any_reason();
    if (segment.call != kNone || dice.Below(8) != 0) continue;
    segment.lead = hop.leads.size();
    hop.leads.push_back({any_write(), segment.duration / any({1, 3}), any_evidence()});
  }
  if (dice.Below(6) != 0) return;
  HopBuilder builder(any({"c", "d"}), any_write());
  Hop& trail = builder.hop();
  trail.request_size = 4;
  for (int left = any({1, 3, 6, 6, 6, 6, 6, 3000}); left > 0; --left) {
    builder.Spend(any({Kind::kWait, Kind::kCpu, Kind::kDisk, Kind::kExternal}),
                  any({Nanos{7}, scale, kMs, 200 * kMs}));
    if (left > 6 || dice.Below(4) != 0) continue;
    trail.segments.back().lead = trail.leads.size();
    trail.leads.push_back({any_write(), any({Nanos{0}, kMs}), any_evidence()});
  }
  writer.AddTrail(trail);
}

TEST(Linker, SeveralAgreeAtTheLimitOfWaits) {
  for (const uint32_t waits : {250, 260}) {
    HopBuilder worker("worker", {1});
    for (uint32_t wait = 0; wait < waits; ++wait)
      worker.Spend(Kind::kQueue, 0).Spend(Kind::kCpu, 1).hop().segments.back().behind = 2 * wait;
    worker.Spend(Kind::kWait, kMs).hop().segments.back().lead = 0;
    worker.hop().leads = {{{2}, kMs}};
    Hop trail = HopBuilder("store", {2}).Spend(Kind::kCpu, kMs);
    trail.request_size = 1;
    HostWindowWriter writer;
    writer.AddTrail(trail);
    const HostWindows lots = {{{0, 1}, WindowWith(worker)}, {{0, 2}, Bytes(writer.Finish())}};
    const Account linked = ByLinker(lots, {0, 1});
    EXPECT_THAT(Differences(linked, BySeveral(lots, {0, 1})), IsEmpty());
    EXPECT_EQ(linked.requests.begin()->find("store=") != std::string::npos, waits == 250);
  }
}

HostWindows LotsOf(const testing::RandomRecords& tangle) {
  HostWindows lots;
  for (const auto& [window, hosts] : tangle.records()) {
    for (StreamId stream = 0; const Bytes& host : hosts) lots[{window, ++stream}] = host;
  }
  return lots;
}

TEST(Linker, OneAndSeveralAgreeOnTangledRecords) {
  const uint64_t first = GTEST_FLAG_GET(random_seed) * uint64_t{1000};
  uint64_t sum = 0;
  size_t requests = 0;
  size_t followed = 0;
  for (uint64_t seed = first; seed < first + 200; ++seed) {
    SCOPED_TRACE(seed);
    testing::RandomRecords tangle(seed, seed % 4 == 0 ? nullptr : Adorn);
    const HostWindows lots = LotsOf(tangle);
    const LinkerOptions options{static_cast<Window>(tangle.Below(2)), 500};
    const Account expected = BySeveral(lots, {0, tangle.end()}, options);
    const Account steady = ByLinker(lots, {0, tangle.end()}, options);
    ASSERT_THAT(Differences(steady, expected), IsEmpty());
    ASSERT_EQ(steady.Digests(), expected.Digests());
    const Window step = 1 << tangle.Below(6);
    ASSERT_TRUE(ByLinker(lots, {0, tangle.end()}, options, step, true).plan == steady.plan);
    requests += steady.requests.size();
    followed += steady.followed;
    for (const std::string& line : steady.requests) sum += HashBytes(line);
    for (const auto& [window, head] : steady.heads) {
      for (const Tally& tally : head.ledger.unmatched) sum = sum * 3 + tally.count * window;
    }
  }
  // It pins every request, so only a new rule may change it.
  if (first == 0) EXPECT_EQ(sum, 0x552a4610451e5d1aU);
  EXPECT_GT(requests, 10'000);
  EXPECT_GT(followed, 500);
}

TEST(Linker, KeepsNoCalleeWaitingForACallerThatOnlyItsPredecessorHadRead) {
  const auto arrival = [](LotId lot, const Hop& hop) {
    return Arrival(MakePush(lot, WindowWith(hop).view()).view());
  };
  HopBuilder caller("gateway", {1, 1});
  caller.Call({2, 1}, kMs);
  Linker before;
  before.Add(arrival({0, 2}, HopBuilder("order", {2, 1}).Spend(Kind::kCpu, kMs)));
  before.Add(arrival({1, 1}, caller));
  before.Link({0, 1});
  ASSERT_EQ(before.Waiting().size(), 1);
  Linker preview({}, before.Save().view());
  preview.Add(arrival({3, 1}, HopBuilder("gateway", {1, 50}).Spend(Kind::kCpu, kMs)));
  preview.Link({1, 6});
  EXPECT_THAT(preview.Waiting(), IsEmpty());
}

TEST(Linker, DamagedPushesAndResiduesAreRefusedOrHarmless) {
  int refused = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    testing::RandomRecords tangle(seed, Adorn);
    for (const auto& [lot, bytes] : LotsOf(tangle)) {
      const Window window = lot.window;
      if (window > 10) break;
      const bool of_push = tangle.Below(4) != 0;
      try {
        const Bytes push = MakePush(lot, bytes.view());
        Linker before;
        before.Add(Arrival((of_push ? tangle.Damage(push) : push).view()));
        before.Link({window, window + 1});
        Linker({}, tangle.Damage(before.Save()).view()).Link({window + 1, window + 2}, true);
      } catch (const Error&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 500);
}

}  // namespace
}  // namespace stitch::linking
