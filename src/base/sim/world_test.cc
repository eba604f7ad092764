#include "base/sim/world.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/core/error.h"

namespace stitch::sim {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;

void Write(Disk& disk, const std::string& name, std::string text) {
  disk.Append(name, {Bytes(std::move(text))});
}

std::string Contents(Disk& disk, const std::string& name) {
  return std::string(disk.Read(name, 0, 100).view());
}

TEST(FakeDisk, APowerCutKeepsWhatWasSyncedAndMayLoseTheRest) {
  std::set<std::string> survivors;
  std::set<size_t> file_counts;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Scheduler scheduler(seed);
    FakeDisk disk(scheduler);
    Write(disk, "log", "safe");
    disk.Sync("log");
    disk.SyncFolder();
    Write(disk, "log", "xy");
    Write(disk, "new", "synced, but not its name");
    disk.Sync("new");
    disk.LosePower();
    survivors.insert(Contents(disk, "log"));
    file_counts.insert(disk.List().size());
  }
  for (const std::string& text : survivors) EXPECT_TRUE(text.starts_with("safe"));
  EXPECT_THAT(survivors, Contains("safe"));
  EXPECT_THAT(survivors, Contains("safexy"));
  EXPECT_THAT(file_counts, ElementsAre(1, 2));
}

TEST(FakeDisk, RetryingAFailedSyncDoesNotSaveItsData) {
  Scheduler scheduler(1);
  FakeDisk disk(scheduler);
  Write(disk, "log", "ab");
  disk.SyncFolder();
  disk.faults.error = 1;
  EXPECT_THROW(disk.Sync("log"), Error);
  disk.faults.error = 0;
  disk.Sync("log");
  EXPECT_EQ(Contents(disk, "log"), "ab");
  disk.LosePower();
  EXPECT_EQ(Contents(disk, "log"), std::string(2, '\0'));
}

TEST(FakeDisk, AFullDiskTakesAPartOfTheWrite) {
  Scheduler scheduler(1);
  FakeDisk disk(scheduler);
  disk.faults.capacity = 3;
  EXPECT_THROW(Write(disk, "log", "abcde"), Error);
  EXPECT_EQ(Contents(disk, "log"), "abc");
}

TEST(Machine, WritesAfterAPowerCutReachNoDisk) {
  World world(1);
  Machine& machine = world.AddMachine("a");
  machine.Start();
  machine.CutPowerAtWrite(4);
  bool done = false;
  Disk& disk = machine.disk();
  const auto work = [&] {
    for (const char* text : {"one", "two"}) {
      Write(disk, "log", text);
      disk.Sync("log");
      disk.SyncFolder();
    }
  };
  machine.process().Offload(kDiskJob, work, [&] { done = true; });
  world.RunFor(kSecond);
  EXPECT_FALSE(done || machine.up());
  EXPECT_EQ(Contents(machine.disk(), "log"), "one");
}

class NetworkTest : public ::testing::Test {
 protected:
  NetworkTest() {
    client_.Start();
    server_.Start();
    server_.process().Handle("echo", [this](Message request, const Network::Respond& respond) {
      received_.push_back(std::stoi(request.head));
      respond(std::move(request));
    });
  }

  void Send(int number) {
    client_.process().Call("server", Network::Lane::kBulk, "echo", {std::to_string(number)},
                           kSecond, [this](auto reply) { replies_.push_back(reply.has_value()); });
  }

  World world_{1};
  Machine& client_ = world_.AddMachine("client");
  Machine& server_ = world_.AddMachine("server");
  std::vector<int> received_;
  std::vector<bool> replies_;
};

TEST_F(NetworkTest, APausedServerGetsCallsLateAndInOrder) {
  server_.Pause(2 * kSecond);
  std::vector<int> sent(50);
  std::iota(sent.begin(), sent.end(), 0);
  for (int number : sent) Send(number);
  world_.RunFor(3 * kSecond);
  EXPECT_EQ(received_, sent);
  EXPECT_EQ(replies_, std::vector<bool>(50, false));
}

TEST_F(NetworkTest, AOneWayPartitionLosesOnlyTheReply) {
  world_.blocked.emplace("server", "client");
  Send(1);
  world_.RunFor(2 * kSecond);
  world_.blocked.clear();
  Send(2);
  world_.RunFor(2 * kSecond);
  EXPECT_THAT(received_, ElementsAre(1, 2));
  EXPECT_THAT(replies_, ElementsAre(false, true));
}

TEST_F(NetworkTest, ATransactionMayApplyWithAnUnknownOutcome) {
  std::vector<std::optional<bool>> applied;
  const auto create = [&] {
    client_.process().Run(
        {.conditions = {{"key", 0}}, .writes = {{"key", "value"}}}, [&](auto outcome) {
          applied.push_back(outcome ? std::optional(outcome->applied) : std::nullopt);
        });
    world_.RunFor(3 * kSecond);
  };
  world_.blocked.emplace(kEtcd, "client");
  create();
  world_.blocked.clear();
  create();
  EXPECT_THAT(applied, ElementsAre(std::nullopt, std::optional(false)));
}

}  // namespace
}  // namespace stitch::sim
