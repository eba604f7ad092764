#include "analysis/explain/why_test.h"

namespace stitch::testing {
namespace {

// The gateway waits for a CPU that `name` has.
void Evict(Request& request, Nanos duration, std::string_view name = "compiler", uint32_t pid = 7) {
  auto& actors = request.nodes[0].hop.actors;
  actors.push_back({name, pid, pid});
  Workload::Spend(request, 0,
                  {.duration = duration,
                   .kind = Kind::kRunqueue,
                   .actor = 0,
                   .holder = static_cast<uint32_t>(actors.size() - 1),
                   .doing = Kind::kCpu});
}

void QueueBehind(Request& request, std::string_view stack, Nanos duration) {
  auto& stacks = request.nodes[0].hop.stacks;
  stacks.push_back(stack);
  Workload::Spend(request, 0,
                  {.duration = duration,
                   .kind = Kind::kQueue,
                   .actor = 0,
                   .holder = 0,
                   .doing = Kind::kCpu,
                   .holder_stack = static_cast<uint32_t>(stacks.size() - 1)});
}

// On a machine that is always busy.
Cause FirstCause(const std::function<void(Request&)>& trouble) {
  const auto usual = [](Nanos, Request& request) {
    request.nodes[2].hop.actors[0] = {"store", 55, 55};
    Workload::SpendIn(request, 0, "route\n", 300 * kMicrosecond);
    Evict(request, 600 * kMicrosecond);
  };
  const auto troubled = [&](Nanos now, Request& request) {
    usual(now, request);
    trouble(request);
  };
  static std::optional<Why> why;  // The cause has views into it.
  why.emplace(Workload{.rate = 50, .trouble = usual},
              Workload{.workers = 64, .rate = 50, .trouble = troubled});
  return why->Causes().at(0);
}

TEST(Neighbours, ThatWereAsBusyBeforeGiveWayToATimersNewJob) {
  const Cause first = FirstCause([](Request& request) {
    QueueBehind(request, "snapshot\n", 20 * kMillisecond);
    Evict(request, 50 * kMillisecond);
  });
  EXPECT_THAT(first, Blames(Kind::kCpu, "gateway", "gateway-0"));
  EXPECT_EQ(first.where.function, "snapshot");
}

TEST(Neighbours, ThatLeaveABacklogOfOrdinaryWorkAreTheCause) {
  const Cause first = FirstCause([](Request& request) {
    QueueBehind(request, "route\n", 10 * kMillisecond);
    Evict(request, 60 * kMillisecond);
  });
  EXPECT_THAT(first, Blames(Kind::kRunqueue, "gateway", "gateway-0"));
}

TEST(Neighbours, ThatAreAnotherTierGiveWayToItsSlowerCode) {
  const Cause first = FirstCause([](Request& request) {
    Workload::SpendIn(request, 2, "scan\n", 10 * kMillisecond);
    Evict(request, 30 * kMillisecond);
    Evict(request, 20 * kMillisecond, "store", 55);
  });
  EXPECT_EQ(first.tier(), "ledger");
  EXPECT_EQ(first.where.function, "scan");
}

TEST(Neighbours, ThatHaveTheTailDoNotHideWhatSlowsAll) {
  for (const Nanos sleep : {Nanos{0}, 100 * kMillisecond}) {
    const auto trouble = [=](Nanos now, Request& request) {
      Workload::Spend(request, 2, {sleep, Kind::kSleep, 0});
      if (now % 20 == 0) Evict(request, 300 * kMillisecond);
    };
    const Why why({.rate = 100}, {.workers = 64, .rate = 100, .trouble = trouble});
    const Verdict verdict = why.Ask();
    EXPECT_EQ(verdict.causes.at(0).owner.kind, Kind::kRunqueue);
    EXPECT_EQ(verdict.of_median.value_or(Cause()).owner.kind,
              sleep > 0 ? Kind::kSleep : Kind::kUnknown);
  }
}

}  // namespace
}  // namespace stitch::testing
