#include "trace/collector/batcher.h"

#include <gmock/gmock.h>

namespace stitch {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::SizeIs;

constexpr Nanos kStart = 1024 * kDefinitionPeriod;
constexpr Nanos kUnit = 4096 * kTick;  // About a millisecond.
constexpr Id kThread = 1, kProcess = 2, kLock = 3;

class BatcherTest : public testing::Test {
 protected:
  BatcherTest() {
    catalog.Define(thread_record{.id = kThread,
                                 .process = kProcess,
                                 .tid = 900,
                                 .own_tid = 7,
                                 .traced = 1,
                                 .name = "worker"});
    catalog.Define(object_record{.id = kLock, .key = 0x1000, .kind = KIND_FUTEX});
  }

  static Event At(Nanos units, uint32_t owner = 0) {
    return {.time = kStart + units * kUnit,
            .thread = kThread,
            .object = kLock,
            .position = owner,
            .op = Op::kFutexWait};
  }
  void Add(const std::vector<Event>& events, Nanos progress) {
    batcher.Add(events, kStart + progress * kUnit);
    if (progress % 100 == 0) batcher.Cut();
  }

  bool room = true;
  std::vector<Batch> batches;
  Catalog catalog{TierRules({}, "tier"), 0};
  Batcher batcher{
      {.stream = 1, .begin = kStart, .host = "host"}, catalog, [this](const std::string& bytes) {
        DecodeBatch(bytes, batches.emplace_back());
        EXPECT_TRUE(batches.size() == 1 ||
                    Follows(batches.back().header, batches.end()[-2].header));
        return room;
      }};
};

TEST_F(BatcherTest, ALightHostCutsOneBatchForEachWindowAndABusyOneTenASecond) {
  const auto batches_in_five_seconds = [&](Nanos first, size_t events) {
    batches.clear();
    for (Nanos time = first; time < first + 5 * kSecond; time += 10 * kMillisecond) {
      batcher.Add(std::vector(events, Event{.time = time}), time + 10 * kMillisecond);
      batcher.CutIfDue(0);
    }
    return batches.size();
  };
  EXPECT_EQ(batches_in_five_seconds(kStart, 1), 10);
  EXPECT_NEAR(batches_in_five_seconds(kStart + 5 * kSecond, 2000), 50, 1);
}

TEST_F(BatcherTest, AReaderThatBeginsLateIsToldOfConnectionsThatHaveClosedSince) {
  constexpr Id kSocket = 4;
  catalog.Define(ObjectInfo{.id = kSocket, .kind = ObjectKind::kTcp});
  Add({{.time = kStart + kUnit, .thread = kThread, .object = kSocket, .op = Op::kRead}}, 100);
  Add({{.time = kStart + 101 * kUnit, .thread = kThread, .object = kSocket, .op = Op::kClose}},
      200);
  catalog.TellAgain();
  Add({}, 300);
  EXPECT_THAT(batches.at(1).objects, SizeIs(0));
  EXPECT_THAT(batches.at(2).objects, ElementsAre(Field(&ObjectInfo::id, kSocket)));
}

TEST_F(BatcherTest, DefinesOnceAPeriod) {
  Add({At(1)}, 100);
  Add({At(101)}, 200);
  Add({At(10'000)}, 10'100);
  ASSERT_THAT(batches, SizeIs(3));
  EXPECT_THAT(batches[0].threads, ElementsAre(Field(&ThreadInfo::name, "worker")));
  EXPECT_THAT(batches[1].threads, SizeIs(0));
  EXPECT_EQ(batches[2].threads, batches[0].threads);
  EXPECT_THAT(batches[2].objects, SizeIs(1));
}

TEST_F(BatcherTest, DefinesAgainAfterADroppedBatch) {
  room = false;
  Add({At(1)}, 100);
  Add({At(101)}, 200);
  EXPECT_THAT(batches.at(1).threads, SizeIs(1));
  EXPECT_THAT(batches.at(1).objects, SizeIs(1));
  EXPECT_EQ(batcher.delivered(), 0);
  EXPECT_EQ(batcher.lost(), 2);
}

TEST_F(BatcherTest, SendsALateLabelWithNoNewEvent) {
  Add({At(1)}, 100);
  catalog.Label(kLock, "ledger_mutex");
  catalog.Define(object_record{.id = kLock, .key = 0x1000, .kind = KIND_FUTEX});
  Add({}, 200);
  EXPECT_THAT(batches.at(1).objects, ElementsAre(Field(&ObjectInfo::label, "ledger_mutex")));
}

TEST_F(BatcherTest, AHoleIsEmptiedCountedAndMarked) {
  Add({At(1)}, 100);
  batcher.CountLoss({5});
  batcher.OpenHole(At(110).time, At(130).time, Loss::kRingFull);
  Add({At(105), At(115)}, 120);
  Add({At(125), At(135)}, 200);
  const auto gap = [](Nanos units) { return Event{.time = At(units).time, .type = Type::kGap}; };
  EXPECT_THAT(batches.at(1).events, ElementsAre(At(105), gap(120), gap(130), At(135)));
  EXPECT_EQ(batches.at(1).header.lost, LossCounts{7});
  EXPECT_THAT(batches.at(1).threads, SizeIs(1));
}

TEST_F(BatcherTest, ALossIsToldWithItsHoleAndNotWithWhatTheRingHeldBefore) {
  batcher.CountLoss({5});
  batcher.OpenHole(At(110).time, At(130).time, Loss::kRingFull);
  Add(std::vector<Event>(kMaxBatchEvents, At(1)), 200);
  EXPECT_EQ(batches.at(0).header.lost, LossCounts{});
  EXPECT_EQ(batches.back().events.back().type, Type::kGap);
  EXPECT_EQ(batches.back().header.lost, LossCounts{5});
}

TEST_F(BatcherTest, TimeNeverGoesBack) {
  Add({At(-1), At(50)}, 100);
  Add({At(99)}, 200);
  EXPECT_THAT(batches.at(0).events, ElementsAre(At(50)));
  EXPECT_THAT(batches.at(1).events, ElementsAre(At(100)));
}

TEST_F(BatcherTest, AnOwnerIsTranslatedOrCleared) {
  Add({At(1, 7), At(2, 0x34313131)}, 100);
  EXPECT_THAT(batches.at(0).events, ElementsAre(At(1, 900), At(2, 0)));
}

TEST_F(BatcherTest, ABurstIsCutToTheLimits) {
  std::vector<Event> events(3 * kMaxBatchEvents, At(1));
  for (Id id = 10; id < 50'000; ++id) {
    catalog.Define(object_record{.id = id, .kind = KIND_FUTEX});
    catalog.Label(id, std::string(1000, 'x'));
    events[id].object = id;
  }
  Add(events, 2);
  batcher.Close();
  EXPECT_EQ(batcher.header().first_event, events.size());
  EXPECT_TRUE(batches.back().header.last);
}

TEST_F(BatcherTest, ManyChangesAtOnceAreSpreadOverBatches) {
  constexpr Id kEnd = 40'000;
  std::vector<Event> events;
  const auto define_all = [&](uint64_t seed) {
    for (Id id = 10; id < kEnd; ++id) catalog.Define(object_record{.id = id, .key = Mix(seed, id)});
  };
  define_all(1);
  for (Id id = 10; id < kEnd; ++id)
    events.push_back({.time = kStart, .object = id, .type = Type::kArrive});
  Add(events, 100);
  define_all(2);
  batches.clear();
  size_t told = 0;
  for (Nanos progress = 200; progress < 3000; progress += 100) Add({}, progress);
  for (const Batch& batch : batches) {
    EXPECT_LT(batch.objects.size(), 10'000);
    told += batch.objects.size();
  }
  EXPECT_EQ(told, kEnd - 10);
}

}  // namespace
}  // namespace stitch
