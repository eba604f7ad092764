#include "trace/ship/spool.h"

#include <gtest/gtest.h>

#include "base/core/error.h"
#include "base/core/hash.h"
#include "base/core/wire.h"
#include "base/sim/world.h"

namespace stitch {
namespace {

TEST(Spool, AnotherVersionIsRefusedAndNotTakenForDamage) {
  WireWriter note;
  note.Raw("STSPOOL\x05");
  note.Fixed(Nanos{5});
  const uint64_t checksum = HashBytes(note.view());
  for (const bool sound : {true, false}) {
    WireWriter file = note;
    file.Fixed(checksum + !sound);
    sim::World world(1);
    sim::Machine& host = world.AddMachine("host");
    host.disk().Append("00000000000000ab.measured", {Bytes(file.Take())});
    host.Start();
    const auto open = [&] { const Spool spool(host.process(), host.disk(), 0); };
    if (sound) {
      EXPECT_THROW(open(), Error);
    } else {
      EXPECT_NO_THROW(open());
    }
    EXPECT_EQ(host.disk().List().size(), 1);
  }
}

TEST(Spool, IsReadWhileAWriteHangs) {
  sim::World world(1);
  sim::Machine& host = world.AddMachine("host");
  host.Start();
  Spool spool(host.process(), host.disk(), 0);
  const Batch batch{{.stream = 0xab, .host = "host"}};
  SpoolSegment segment;
  spool.Write({{batch.header, Bytes(EncodeBatch(batch))}}, std::nullopt,
              [&](auto written) { segment = written.value_or(SpoolSegment()); });
  world.RunFor(kSecond);
  const Nanos usual = std::exchange(host.disk_time, 100'000 * kSecond);
  bool noted = false;
  spool.Note(0xcd, {}, [&] { noted = true; });
  host.disk_time = usual;
  size_t read = 0;
  spool.Read(segment, [&](const auto& batches) { read = batches.size(); });
  world.RunFor(kSecond);
  EXPECT_FALSE(noted);
  EXPECT_EQ(read, 1);
}

// Earlier releases refuse to start on a sound note of a later version.
TEST(Spool, NoBatchIsWrittenWithoutANoteThatStopsOlderCollectors) {
  sim::World world(1);
  sim::Machine& host = world.AddMachine("host");
  host.Start();
  Spool spool(host.process(), host.disk(), 0);
  host.disk().faults.capacity = 0;
  spool.Note(0xab, {5, true}, [] {});
  world.RunFor(kSecond);
  host.disk().faults = {};
  const Batch batch{{.stream = 0xab, .host = "host"}};
  spool.Write({{batch.header, Bytes(EncodeBatch(batch))}}, std::nullopt, [](auto) {});
  world.RunFor(kSecond);
  EXPECT_EQ(host.disk().List().size(), 2);
  const Bytes note = host.disk().Read("00000000000000ab.measured", 0, 4096);
  ASSERT_GE(note.size(), 24);
  const std::string_view body = note.view().substr(0, note.size() - 8);
  EXPECT_TRUE(body.starts_with("STSPOOL\x04"));
  EXPECT_EQ(WireReader(note.view().substr(body.size())).Fixed<uint64_t>(), HashBytes(body));
}

TEST(Spool, KeepsTheLatestReceiptsForLaterProcesses) {
  sim::World world(1);
  sim::Machine& host = world.AddMachine("host");
  const auto start = [&]() -> Spool& {
    host.Start([](sim::Process& p) { return std::make_shared<Spool>(p, p.disk(), 0); });
    return host.program<Spool>();
  };
  constexpr int kKept = Spool::kReceiptsKept;
  pb::Receipt receipt;
  receipt.mutable_lost()->Resize(kLossNames.size(), 3);
  for (int run = 1; run <= 2 * kKept; ++run) {
    receipt.set_stream(world.Random());
    receipt.set_progress(run);
    start().KeepReceipt(receipt);
    host.program<Spool>().Forget(receipt.stream());
    world.RunFor(kSecond);
    host.Kill();
  }
  Spool& spool = start();
  EXPECT_EQ(host.disk().List().size(), kKept);
  EXPECT_EQ(spool.receipts().front().progress(), kKept + 1);
  EXPECT_EQ(spool.receipts().back().SerializeAsString(), receipt.SerializeAsString());
  EXPECT_TRUE(spool.TakeLeftovers().empty());
}

TEST(Spool, CountsWhatIsLostOnADiskThatCanMakeNoFile) {
  struct NoInodes : sim::FakeDisk {
    using FakeDisk::FakeDisk;
    void Append(const std::string& name, const std::vector<Bytes>& parts) override {
      if (!List().empty()) throw Error("No space left on device");
      FakeDisk::Append(name, parts);
    }
  };
  sim::World world(1);
  NoInodes disk(world);
  sim::Machine& host = world.AddMachine("host");
  host.Start([&](sim::Process& process) { return std::make_shared<Spool>(process, disk, 0); });
  pb::Receipt earlier;
  earlier.set_stream(1);
  earlier.mutable_lost()->Resize(kLossNames.size(), 0);
  host.program<Spool>().KeepReceipt(earlier);
  for (const uint64_t made : {5, 7}) host.program<Spool>().Reckon(2, {.made_events = made}, [] {});
  world.RunFor(kSecond);
  host.Restart();
  EXPECT_EQ(host.program<Spool>().TakeLeftovers()[2].reckoning, Reckoning{.made_events = 7});
}

}  // namespace
}  // namespace stitch
