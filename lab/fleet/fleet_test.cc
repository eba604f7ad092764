#include "lab/fleet/fleet.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace stitch::fleet {
namespace {

std::vector<std::string> Batches(const Options& options, Totals* totals = nullptr) {
  std::vector<std::string> all;
  const Totals result =
      Simulate(options, nullptr, [&](const std::vector<std::string>& batches, Nanos) {
        all.insert(all.end(), batches.begin(), batches.end());
      });
  if (totals != nullptr) *totals = result;
  return all;
}

TEST(Fleet, TheSeedAloneDecides) {
  const auto batches = Batches({.duration = kSecond / 2, .threads = 1});
  EXPECT_TRUE(batches == Batches({.duration = kSecond / 2, .threads = 3}));
  EXPECT_FALSE(batches == Batches({.duration = kSecond / 2, .seed = 2}));
}

TEST(Fleet, HasTheStatedRates) {
  for (const auto& [shape, events] : {std::pair{Shape::kFleet, 2250.0}, {Shape::kLean, 100.0}}) {
    Totals totals;
    Batches({.hosts = 12, .duration = kSecond, .shape = shape, .incident = Incident::kNone},
            &totals);
    EXPECT_NEAR(static_cast<double>(totals.events) / totals.requests, events, 0.05 * events);
    EXPECT_NEAR(totals.events / 12.0, 300'000, 24'000);
  }
}

TEST(Fleet, EveryThreadBehavesAsAKernelWouldShow) {
  struct State {
    bool in_call = false;
    bool off_cpu = false;
    bool ended = false;
  };
  for (const Incident incident : {Incident::kLock, Incident::kDisk, Incident::kStall}) {
    std::map<std::pair<StreamId, Id>, State> threads;
    std::set<std::pair<StreamId, Id>> defined;
    Batch batch;
    for (const auto& bytes :
         Batches({.duration = kSecond, .events_per_second = 100'000, .incident = incident})) {
      DecodeBatch(bytes, batch);
      const StreamId stream = batch.header.stream;
      defined.insert({stream, 0});
      for (const auto& thread : batch.threads) defined.insert({stream, thread.id});
      for (const auto& object : batch.objects) defined.insert({stream, object.id});
      for (const Event& event : batch.events) {
        ASSERT_TRUE(defined.contains({stream, event.thread}) &&
                    defined.contains({stream, event.object}));
        if (event.thread == 0) continue;
        const auto [it, fresh] = threads.try_emplace({stream, event.thread});
        State& state = it->second;
        ASSERT_FALSE(state.ended);
        ASSERT_TRUE(fresh || state.off_cpu == (event.type == Type::kSwitchIn));
        state.off_cpu = event.type == Type::kSwitchOut;
        state.ended = event.type == Type::kEnd;
        if (event.type == Type::kEnter || event.type == Type::kExit) {
          ASSERT_EQ(state.in_call, event.type == Type::kExit);
          state.in_call = !state.in_call;
        }
      }
    }
  }
}

}  // namespace
}  // namespace stitch::fleet
