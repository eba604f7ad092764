#include "analysis/slice/link/agenda.h"

#include <gmock/gmock.h>

#include <random>

#include "analysis/slice/trace_test.h"

namespace stitch::slice {
namespace {

constexpr Nanos kPeriod = 50 * kMillisecond;

// Long requests step at a pace of their own and then hang, while quick ones come and go. Returns
// the weight of all the plans that the long ones were in, over that of one plan at their end.
double PlansOfLongRequests(uint32_t seed, int ticks) {
  std::mt19937 random(seed);
  const size_t count = 50 + random() % 200, quick = random() % 50;
  const uint32_t calls = 10 + random() % 22, pace = 1 + random() % 20;
  std::vector<Progress> requests(count, {.read = kOrigin});
  double weight = 0;
  for (int tick = 1; tick <= ticks; ++tick) {
    const Nanos now = kOrigin + tick * kPeriod;
    requests.resize(count);
    for (Progress& request : requests) {
      if (request.calls == calls || random() % pace != 0) continue;
      const Nanos answered = request.calls + 1 < calls ? now : 0;
      request.Add({.call = {.at = {now}}, .answer = {.at = {answered}}});
    }
    requests.resize(count + quick, {.read = now - kPeriod, .over = true, .steps = 3, .calls = 1});
    SetAgenda(requests, now, kNever);
    for (Progress& request : std::span(requests).first(count)) {
      if (request.part != Part::kPlanned) continue;
      request.planned = request.steps;
      weight += request.calls * request.calls;
    }
    for (const Progress& request : std::span(requests).subspan(count))
      EXPECT_EQ(request.part, Part::kPlanned);
  }
  return weight / static_cast<double>(count * calls * calls);
}

TEST(Agenda, ARequestCostsAFewPlansHoweverLongItIsOpen) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    const double plans = PlansOfLongRequests(seed, 1'500);
    EXPECT_LE(plans, 6) << seed;
    EXPECT_EQ(PlansOfLongRequests(seed, 3'000), plans) << seed;
  }
}

TEST(Agenda, OnlyARequestThatHangsOnACallIsLeftOut) {
  const Nanos now = kOrigin + 10 * kSecond;
  const Progress asleep = {
      .read = kOrigin, .planned = 61, .steps = 61, .calls = 30, .last = kOrigin + kSecond};
  Progress hung = asleep, stepping = asleep;
  stepping.steps = --hung.steps;
  stepping.last = now - kPeriod;
  std::array requests = {asleep, hung, stepping, Progress{.read = now - kPeriod, .over = true}};
  const auto parts = [&] {
    SetAgenda(requests, now, kNever);
    return std::array{requests[0].part, requests[1].part, requests[2].part};
  };
  EXPECT_THAT(parts(), testing::ElementsAre(Part::kBystander, Part::kLeftOut, Part::kBystander));
  // Its calls may be those of one that began as early.
  requests[3].read = kOrigin;
  EXPECT_THAT(parts(), testing::Each(Part::kBystander));
}

// A page's users are each at some point of its calls, with or without a heavy crowd that hangs.
TEST(Agenda, AFewDozenBusyRequestsArePlannedAtEveryTick) {
  const Nanos now = kOrigin + 20 * kSecond;
  for (uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    std::vector<Progress> requests(
        seed % 2 * 250,
        {.read = kOrigin, .planned = 60, .steps = 60, .calls = 30, .last = now - 5 * kSecond});
    const size_t users = 10 + random() % 40;
    for (size_t user = 0; user < users; ++user) {
      const uint32_t calls = 1 + random() % 8, steps = 2 * calls + random() % 2;
      const Nanos last = now - static_cast<Nanos>(random() % 4'000) * kMillisecond;
      requests.push_back(
          {.read = last - kSecond, .planned = steps, .steps = steps, .calls = calls, .last = last});
    }
    const auto planned = [&](Nanos at, size_t last) {
      SetAgenda(requests, at, kNever);
      SpendAllowance(requests, at);
      return std::ranges::count(std::span(requests).last(last), Part::kPlanned, &Progress::part);
    };
    EXPECT_EQ(planned(now, users), users) << seed;
    // The crowd gets only what is left of the allowance, and soon nothing.
    EXPECT_LE(planned(now, requests.size()), users + 4) << seed;
    EXPECT_EQ(planned(now + 5 * kSecond, requests.size()), users) << seed;
  }
}

// A loop's requests make their calls in step and hang on the last. Quick ones pass meanwhile.
TEST(Agenda, RequestsKeepTheirOwnCallsThroughAHang) {
  constexpr int kHung = 40, kCalls = 12, kQuick = 300;
  Trace trace;
  const Id loop = trace.Thread("loop");
  std::map<uint64_t, std::vector<uint64_t>> called;
  Nanos now = 0;
  const auto wake = [&](Nanos after) -> Trace& {
    return trace.Block(loop, Op::kPoll).At(now += after).Unblock(loop);
  };
  std::vector<std::pair<Id, Id>> hung(kHung);
  for (auto& [client, server] : hung) {
    wake(100).Receive(loop, client = trace.Inbound()).Write(loop, server = trace.Outbound());
    called[client].assign(kCalls, server);
  }
  for (int call = 1; call < kCalls; ++call) {
    for (const auto& [client, server] : hung) wake(100).Receive(loop, server).Write(loop, server);
  }
  for (int quick = 0; quick < kQuick; ++quick) {
    const Id client = trace.Inbound(), server = trace.Outbound();
    wake(10'000).Receive(loop, client).Write(loop, server);
    wake(100).Receive(loop, server).Write(loop, client);
    called[client] = {server};
  }
  for (const auto& [client, server] : hung) wake(10'000).Receive(loop, server).Write(loop, client);
  const Sliced sliced = trace.At(now + 1'000'000).Slice();
  ASSERT_EQ(sliced.hops.size(), called.size());
  for (const Hop& hop : sliced.hops) EXPECT_EQ(Callees(hop), called[hop.link.connection]);
}

}  // namespace
}  // namespace stitch::slice
