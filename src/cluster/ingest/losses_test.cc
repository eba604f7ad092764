// Live collectors that die, or whose spools fail: each event arrives or is counted as lost, once.
#include <gmock/gmock.h>

#include "base/core/compress.h"
#include "base/core/known_bug.h"
#include "base/runtime/unreadable.h"
#include "cluster/control/missing.h"
#include "cluster/control/restores.h"
#include "cluster/ingest/rig_test.h"
#include "trace/protocol/cluster_network.h"
#include "trace/protocol/methods.h"
#include "trace/ship/producer_test.h"

namespace stitch {
namespace {

using ::testing::ElementsAre;

constexpr Nanos kLimit = 20 * kSecond;
constexpr Nanos kUptime = 100 * kSecond;
constexpr uint64_t kEventsOfASecond = 10 * Producer::kEvents;

class Losses : public ::testing::TestWithParam<uint64_t> {
 protected:
  explicit Losses(NodeOptions node = {.silence_limit = kLimit})
      : rig_({.seed = GetParam(), .hosts = 0, .node = std::move(node)}) {
    host_.steady_origin = kUptime;
  }

  Producer& Start(sim::Machine& host, uint64_t spool_bytes = 1 << 30) {
    const auto introduce = [this, run = ++runs_, boot = boot_, machine = machine_, booted = booted_,
                            started = kUptime + rig_.world.now(),
                            scope = scope_](pb::OpenRequest& request) {
      request.mutable_origin()->set_boot(boot);
      request.mutable_origin()->set_run(run);
      request.mutable_origin()->set_machine(machine);
      request.mutable_origin()->set_started(started);
      request.mutable_origin()->add_covers(scope);
      request.mutable_origin()->add_within(scope);
      for (const uint64_t other : also_running_) request.mutable_census()->add_runs(other);
      request.mutable_census()->set_taken_at(booted ? rig_.world.now() - *booted
                                                    : kUptime + rig_.world.now());
      request.mutable_census()->add_runs(run);
    };
    return Producer::Start(host, {.cluster = {"node0", "node1", "node2"},
                                  .cluster_id = pinned_,
                                  .spool_bytes = spool_bytes,
                                  .clock = boot_,
                                  .introduce = introduce});
  }
  Producer& producer() { return host_.program<Producer>(); }

  // The next collector's kernel starts now.
  void Boot() {
    ++boot_;
    booted_ = rig_.world.now();
  }
  void CutOff(const std::string& host = "host") {
    for (int i = 0; i < rig_.nodes(); ++i) rig_.world.blocked.emplace(host, rig_.node(i).address());
  }
  void Kill() {
    made_ += producer().next.first_event;
    host_.Kill();
  }
  // As a collector that is stopped while the cluster is away.
  void Stop() {
    producer().next.last = true;
    rig_.world.RunFor(2 * kSecond);
    producer().shipper.DipIntoReserve();
    producer().shipper.Flush();
    rig_.world.RunFor(kSecond);
    Kill();
  }
  void Close(sim::Machine& host) {
    auto& running = host.program<Producer>();
    running.next.last = true;
    EXPECT_TRUE(rig_.world.RunUntil([&] { return running.closed && running.shipper.drained(); },
                                    200 * kSecond));
    made_ += running.next.first_event;
    if (!has_gone_over_) EXPECT_TRUE(HasOnlyReceipts(host.disk()));
    // The cluster that it left is owed only what was waiting then, so the stream's end goes.
    for (const Disk::Entry& file : host.disk().List())
      EXPECT_FALSE(file.name.ends_with(fmt::format("-{:016x}.batches", running.next.sequence)));
  }
  // A silence counts only while some other host gets through.
  void BesideAnotherHost(const Task& run) {
    sim::Machine& other = rig_.world.AddMachine("bystander");
    Producer::Start(other, {.cluster = {"node0", "node1", "node2"}}).next.host = "bystander";
    run();
    Close(other);
  }
  // Runs a successor if need be, and closes it.
  void Conclude() {
    rig_.world.blocked.clear();
    if (!host_.up()) Start(host_);
    rig_.world.RunFor(5 * kSecond);
    Close(host_);
    rig_.world.RunFor(5 * kSecond);
    status_ = rig_.Ask<pb::ClusterStatus>(rig_.node(0), kStatusMethod, pb::StatusRequest());
  }
  uint64_t Lost(Loss loss) const { return status_.lost(static_cast<int>(loss)); }
  uint64_t Uncounted() const {
    return made_ - status_.acknowledged() - Lost(Loss::kSpoolFull) - Lost(Loss::kSpoolDamaged);
  }
  uint64_t LostByHosts(int reason) const {
    uint64_t sum = 0;
    for (const auto& host : status_.hosts()) sum += host.lost(reason);
    return sum;
  }
  std::vector<std::string> BatchFiles() {
    std::vector<std::string> names;
    for (const Disk::Entry& file : host_.disk().List()) {
      if (file.name.ends_with(".batches")) names.push_back(file.name);
    }
    return names;
  }
  // On a copy of the spool, as a host of that name.
  sim::Machine& StartClone(const std::string& name) {
    sim::Machine& clone = rig_.world.AddMachine("clone");
    clone.ReplaceDisk(host_.disk());
    Start(clone).next.host = name;
    return clone;
  }
  // On another machine, with an empty spool.
  sim::Machine& StartNamesake() {
    const auto own = std::tuple(boot_, booted_, machine_);
    GetParam() % 2 == 0 ? Boot() : void(++boot_);
    ++machine_;
    sim::Machine& namesake = rig_.world.AddMachine("namesake");
    Start(namesake);
    std::tie(boot_, booted_, machine_) = own;
    return namesake;
  }
  Nanos Now() const { return sim::kEpoch + rig_.world.now(); }
  // It covers that time, and little more.
  static auto IsMissing(const std::string& host, const std::string& reason, Nanos from, Nanos to) {
    using namespace ::testing;
    constexpr Nanos kDelay = 20 * kMillisecond;  // Of the message that tells a collector the time.
    return AllOf(Property(&pb::Missing::host, host), Property(&pb::Missing::reason, reason),
                 Property(&pb::Missing::from, AllOf(Le(from), Gt(from - 2 * kSecond))),
                 Property(&pb::Missing::to, AllOf(Ge(to - kDelay), Lt(to + 2 * kSecond))));
  }
  static auto IsRestore() { return ::testing::Property(&pb::Missing::reason, "restore"); }
  struct Backup {
    std::deque<sim::FakeDisk> disks;
    MetaTable etcd;
  };
  Backup BackUp() {
    Backup backup{.etcd = rig_.world.etcd};
    for (int i = 0; i < rig_.nodes(); ++i) backup.disks.emplace_back(rig_.node(i).disk());
    return backup;
  }
  void Restore(const Backup& backup) {
    for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Kill();
    rig_.world.RunFor(kSecond);
    rig_.world.etcd = backup.etcd;
    for (int i = 0; i < rig_.nodes(); ++i) {
      rig_.node(i).ReplaceDisk(backup.disks[i]);
      rig_.node(i).Restart();
    }
  }
  void Rebuild() {
    Backup empty;
    for (int i = 0; i < rig_.nodes(); ++i) empty.disks.emplace_back(rig_.world);
    Restore(empty);
    has_gone_over_ = true;
  }
  size_t TenuresOf(StreamId stream) const {
    return std::ranges::count(rig_.tenures, stream,
                              [](const auto& t) { return t.second.stream(); });
  }
  // A second collector starts while the meta store is away. One stitcher gets that back only after
  // the second has been refused and the first has ended.
  StreamId RefuseADuplicateUnheard() {
    rig_.world.blocked.emplace(rig_.node(2).address(), sim::kEtcd);
    sim::Machine& second = rig_.world.AddMachine("second");
    second.steady_origin = kUptime;
    also_running_ = {runs_};
    Producer& duplicate = Start(second);
    duplicate.next.host = "second";
    const StreamId stream = duplicate.stream;
    rig_.world.RunFor(6 * kSecond);
    second.Kill();
    rig_.world.faults = {};
    rig_.world.RunFor(20 * kSecond);
    Close(host_);
    rig_.world.RunFor(5 * kSecond);
    rig_.world.blocked.clear();
    ++scope_;
    Start(rig_.world.AddMachine("other")).next.host = "other";
    rig_.world.RunFor(15 * kSecond);
    return stream;
  }
  // The cluster knows the stream with every other seed.
  void RunCutOff(Nanos duration, uint64_t spool_bytes = 1 << 30) {
    Start(host_, spool_bytes);
    if (GetParam() % 2 == 0) rig_.world.RunFor(3 * kSecond);
    CutOff();
    rig_.world.RunFor(duration);
  }

  Rig rig_;
  sim::Machine& host_ = rig_.world.AddMachine("host");
  uint64_t boot_ = 1;
  uint64_t machine_ = 1;
  std::optional<Nanos> booted_;
  uint64_t scope_ = 1;
  std::vector<uint64_t> also_running_;
  ClusterId pinned_ = 0;
  bool has_gone_over_ = false;  // So the spool may keep batches for the cluster that it left.
  uint64_t runs_ = 0;
  uint64_t made_ = 0;
  pb::ClusterStatus status_;
};

TEST_P(Losses, OneThatCalledWhileTheMetaStoreWasAwayIsAwaitedThoughItIsThenCutOff) {
  rig_.world.RunFor(8 * kSecond);
  Start(rig_.world.AddMachine("other")).next.host = "other";
  rig_.world.RunFor(3 * kSecond);
  rig_.world.faults.etcd_away = true;
  rig_.world.RunFor(2 * kSecond);
  const Window began = WindowOf(Now());
  ++scope_;
  Start(host_);
  rig_.world.RunFor(6 * kSecond);
  CutOff();
  rig_.world.RunFor((GetParam() + 1) * 3 * kSecond);
  rig_.world.faults = {};
  rig_.world.RunFor(14 * kSecond);
  EXPECT_LE(rig_.sealed_before(), began);
  Conclude();
  EXPECT_LE(rig_.tenures.at(2).first_window(), began);
  EXPECT_EQ(rig_.tenures.size(), 2);
  EXPECT_GT(rig_.sealed_before(), WindowOf(Now()) - 5);
}

TEST_P(Losses, ACollectorThatCalledWithoutEtcdIsAwaitedThoughAllStitchersRestart) {
  Start(rig_.world.AddMachine("other")).next.host = "other";
  rig_.world.RunFor(8 * kSecond);
  rig_.world.faults.etcd_away = true;
  const Window began = WindowOf(Now());
  ++scope_;
  Start(host_);
  rig_.world.RunFor(6 * kSecond);
  CutOff();
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Restart();
  rig_.world.faults = {};
  rig_.world.RunFor(18 * kSecond);
  EXPECT_LE(rig_.sealed_before(), began);
}

TEST_P(Losses, ACollectorThatEndedCleanlyInAnOutageHoldsUpNoSeal) {
  Start(rig_.world.AddMachine("other")).next.host = "other";
  rig_.world.RunFor(8 * kSecond);
  rig_.world.faults.etcd_away = true;
  ++scope_;
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  Stop();
  rig_.world.faults = {};
  rig_.world.RunFor(15 * kSecond);
  KnownBug("its end is only in its spool",
           [&] { EXPECT_GT(rig_.sealed_before(), WindowOf(Now()) - 5); });
  Conclude();
  EXPECT_GT(rig_.sealed_before(), WindowOf(Now()) - 5);
}

// Its successor starts after the outage, or with every other seed during it.
TEST_P(Losses, OneThatIsDestroyedBeforeTheMetaStoreIsBackIsCounted) {
  rig_.world.RunFor(8 * kSecond);
  rig_.world.faults.etcd_away = true;
  const Nanos began = Now();
  Start(host_);
  rig_.world.RunFor(6 * kSecond);
  Kill();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  rig_.world.RunFor(7 * kSecond);
  rig_.world.faults.etcd_away = GetParam() % 2 == 1;
  rig_.world.RunFor(7 * kSecond);
  const Nanos succeeded = Now();
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  rig_.world.faults = {};
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
  EXPECT_THAT(status_.missing(),
              ::testing::ElementsAre(IsMissing("host", "unclean_end", began, succeeded)));
}

TEST_P(Losses, AnOpenThatAStitcherHasKeptRevivesNoStream) {
  rig_.world.RunFor(8 * kSecond);
  rig_.world.faults.etcd_away = true;
  const StreamId stream = Start(host_).stream;
  rig_.world.RunFor(6 * kSecond);
  for (int i = 0; i < rig_.nodes(); ++i) {
    rig_.world.blocked.emplace(rig_.node(2).address(), rig_.node(i).address());
    rig_.world.blocked.emplace(rig_.node(i).address(), rig_.node(2).address());
  }
  rig_.world.blocked.emplace(rig_.node(2).address(), sim::kEtcd);
  rig_.world.faults = {};
  rig_.world.RunFor(20 * kSecond);
  Kill();
  rig_.world.RunFor(3 * kLimit);
  rig_.world.blocked.clear();
  rig_.world.RunFor(20 * kSecond);
  EXPECT_EQ(TenuresOf(stream), 1);
}

TEST_P(Losses, AKeptOpenRevivesNoDuplicateThatAnotherStitcherHasRefused) {
  rig_.world.RunFor(8 * kSecond);
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  rig_.world.faults.etcd_away = true;
  EXPECT_EQ(TenuresOf(RefuseADuplicateUnheard()), 0);
  EXPECT_GT(rig_.sealed_before(), WindowOf(Now()) - 5);
}

TEST_P(Losses, AKeptOpenRevivesNoDuplicateWhoseRivalAlsoStartedInTheOutage) {
  rig_.world.RunFor(8 * kSecond);
  rig_.world.faults.etcd_away = true;
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const StreamId duplicate = RefuseADuplicateUnheard();
  EXPECT_EQ(TenuresOf(duplicate), 0);
  EXPECT_GT(rig_.sealed_before(), WindowOf(Now()) - 5);
}

TEST_P(Losses, DropsAreCountedAfterAKill) {
  RunCutOff(GetParam() < 2 ? 15 * kSecond : 3 * kLimit, 32 << 10);
  Kill();
  Conclude();
  EXPECT_GT(Lost(Loss::kSpoolFull), 5 * kEventsOfASecond);
  EXPECT_LE(Uncounted(), kEventsOfASecond);
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

TEST_P(Losses, AStopOnATightDiskLosesNothing) {
  host_.disk().faults.capacity = 200 << 20;
  RunCutOff(5 * kSecond);
  Stop();
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 0);
}

TEST_P(Losses, AStopOnAFullDiskIsCounted) {
  host_.disk().faults.capacity = 0;
  RunCutOff(5 * kSecond);
  Stop();
  Conclude();
  EXPECT_GT(Lost(Loss::kSpoolFull), 4 * kEventsOfASecond);
  EXPECT_EQ(Uncounted(), 0);
}

TEST_P(Losses, ADeathCountsOnceHoweverLateAndOftenItIsTold) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  Kill();
  const sim::FakeDisk spool = host_.disk();
  rig_.world.RunFor(GetParam() * kLimit / 2 + 3 * kSecond);
  for (int time = 0; time < 2; ++time) {
    Conclude();
    EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
    host_.Kill();
    host_.ReplaceDisk(spool);
  }
}

TEST_P(Losses, ABatchThatArrivesAfterItsCollectorsDeathIsNoSignOfLife) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  std::optional<std::pair<std::string, Message>> last;
  rig_.world.on_call = [&](auto&, const std::string& to, auto method, Message& message) {
    if (method == kAppendMethod && !message.parts.empty() && !last)
      last = {to, std::exchange(message, {})};
  };
  ASSERT_TRUE(rig_.world.RunUntil([&] { return last.has_value(); }, kSecond));
  rig_.world.on_call = nullptr;
  Kill();
  Start(host_);
  rig_.world.RunFor(500 * kMillisecond);
  host_.process().Tell(last->first, Network::Lane::kBulk, kAppendMethod, last->second, kSecond);
  rig_.world.RunFor(5 * kSecond);
  EXPECT_EQ(rig_.tenures.begin()->second.ending(), pb::UNCLEAN_END);
}

TEST_P(Losses, ADeathCountsOnceIfItsSpoolIsLostOrTurnsUpLater) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(3 * kSecond);
  Kill();
  const sim::FakeDisk spool = host_.disk();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  rig_.world.RunFor(GetParam() * kLimit);
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
  host_.Kill();
  host_.ReplaceDisk(spool);
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
  EXPECT_LE(Uncounted(), kEventsOfASecond + Producer::kEvents);
}

TEST_P(Losses, UnderAnEarlierReleaseEndWhenTheNextCollectorBegan) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const Nanos died = Now();
  Kill();
  rig_.world.RunFor(3 * kSecond);
  const Nanos next = Now();
  Start(host_);
  rig_.world.RunFor(10 * kSecond);
  pb::ControlState earlier = rig_.state();
  for (pb::Tenure& tenure : *earlier.mutable_former()) tenure.clear_succeeded_at();
  ASSERT_THAT(ListMissing(earlier), ElementsAre(IsMissing("host", "unclean_end", died, 0)));
  NoteEarlierSuccessors(earlier);
  EXPECT_THAT(ListMissing(earlier), ElementsAre(IsMissing("host", "unclean_end", died, next)));
}

TEST_P(Losses, OfACollectorThatIsDestroyedWithItsSpoolHaveAHostAndATime) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  const Nanos cut = Now();
  rig_.world.RunFor(5 * kSecond);
  Kill();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  if (GetParam() % 2 == 1) {
    BesideAnotherHost([&] { rig_.world.RunFor(kLimit + 2 * kSecond); });
    EXPECT_THAT(ListMissing(rig_.state()), ElementsAre(IsMissing("host", "silent", cut, 0)));
  }
  const Nanos next = Now();
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
  EXPECT_THAT(status_.missing(), ElementsAre(IsMissing("host", "unclean_end", cut, next)));
}

TEST_P(Losses, OfACollectorThatIsDestroyedWithItsSpoolHaveANumber) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(5 * kSecond);
  Kill();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  Conclude();
  ASSERT_EQ(Lost(Loss::kUncleanEnd), 1);
  KnownBug("it is one unclean_end, with no number of events",
           [&] { EXPECT_LE(Uncounted(), kEventsOfASecond); });
}

TEST_P(Losses, NothingIsMissingOfAHostThatReturnsWithAllItsEvents) {
  RunCutOff(2 * kLimit);
  Conclude();
  EXPECT_EQ(status_.missing_size(), 0);
}

// With every other seed only its spool knows of it, and otherwise only the cluster.
TEST_P(Losses, ADeathBeforeTheFirstBatchIsCounted) {
  if (GetParam() % 2 == 0) CutOff();
  const Nanos began = Now();
  BatchHeader first = Start(host_).next;
  first.begin = first.progress;
  producer().shipper.Enroll({first});
  rig_.world.RunFor(Producer::kPeriod - kMillisecond);
  Kill();
  if (GetParam() % 2 == 1) host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  rig_.world.RunFor(3 * kSecond);
  const Nanos next = Now();
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
  EXPECT_THAT(status_.missing(), ElementsAre(IsMissing("host", "unclean_end", began, next)));
}

TEST_P(Losses, WhatARestoreFromBackupTakesAwayIsCounted) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  std::deque<sim::FakeDisk> disks;
  for (int i = 0; i < rig_.nodes(); ++i) disks.emplace_back(rig_.node(i).disk());
  const uint64_t backed_up = producer().shipper.counts().acknowledged;
  rig_.world.RunFor(2 * kSecond);
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Kill();
  rig_.world.RunFor(kSecond);
  const uint64_t gone = producer().shipper.counts().acknowledged - backed_up;
  for (int i = 0; i < rig_.nodes(); ++i) {
    rig_.node(i).ReplaceDisk(disks[i]);
    rig_.node(i).Restart();
  }
  Conclude();
  EXPECT_NEAR(status_.lost(kCopiesLost), gone, 5 * Producer::kEvents);
  EXPECT_EQ(status_.acknowledged(), made_);
}

TEST_P(Losses, ARestoreCountsAStreamThatHasClosedSinceTheBackup) {
  // With the meta store away the end is not recorded, as if that had been put back too.
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  std::deque<sim::FakeDisk> disks;
  for (int i = 0; i < rig_.nodes(); ++i) disks.emplace_back(rig_.node(i).disk());
  rig_.world.faults.etcd_away = true;
  rig_.world.RunFor(2 * kSecond);
  Close(host_);
  host_.Kill();
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Kill();
  rig_.world.faults = {};
  for (int i = 0; i < rig_.nodes(); ++i) {
    rig_.node(i).ReplaceDisk(disks[i]);
    rig_.node(i).Restart();
  }
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 0);
  EXPECT_NEAR(status_.lost(kCopiesLost), 2 * kEventsOfASecond, 5 * Producer::kEvents);
  EXPECT_EQ(status_.acknowledged(), made_);
}

TEST_P(Losses, ARestoreCountsSeveralClosedStreamsAndOnlyOnce) {
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  for (int run = 0; run < 3; ++run) {
    Conclude();
    host_.Kill();
  }
  EXPECT_THAT(status_.lost(), ::testing::Each(0));
  uint64_t gone = made_;
  // With every other seed the next collector runs through the restore.
  if (GetParam() % 2 == 1) Start(host_);
  rig_.world.RunFor(8 * kSecond);
  Restore(backup);
  if (host_.up()) gone += producer().shipper.counts().acknowledged;
  for (int run = 0; run < 2; ++run) {
    Conclude();
    host_.Kill();
    EXPECT_EQ(status_.lost(kCopiesLost), gone);
    EXPECT_EQ(status_.acknowledged(), made_);
  }
}

TEST_P(Losses, ARestoreCountsMoreClosedStreamsThanFitIntoACall) {
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  for (int run = 0; run < 2 * kMaxReceipts + 1; ++run) {
    Start(host_);
    rig_.world.RunFor(kSecond);
    Close(host_);
    host_.Kill();
  }
  Restore(backup);
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
}

// It does not say which cluster it comes from. The last two seeds give it another one.
TEST_P(Losses, ACollectorThatNamesNoClusterIsRefused) {
  pb::OpenRequest open;
  open.set_version(kIngestVersion);
  pb::AppendRequest append;
  append.set_version(kIngestVersion);
  append.set_stream(Start(host_).stream);
  append.set_unclean_end(true);
  open.add_streams()->set_stream(append.stream());
  rig_.world.RunFor(3 * kSecond);
  const auto call = [&](std::string_view method, Message request) {
    std::optional<Message> reply;
    host_.process().Call(AddressOf(rig_.state(), rig_.state().roster(0).owner()),
                         Network::Lane::kBulk, method, std::move(request), kSecond,
                         [&](std::optional<Message> message) { reply = std::move(message); });
    rig_.world.RunFor(2 * kSecond);
    return reply;
  };
  const auto refusal = Unpack<pb::OpenReply>(call(kOpenMethod, Pack(open))).value();
  EXPECT_EQ(refusal.status(), pb::OpenReply::REFUSED);
  EXPECT_THAT(refusal.error(), ::testing::HasSubstr("Upgrade this one"));
  EXPECT_EQ(call(kAppendMethod, Pack(append)).value().head, "");
  EXPECT_EQ(rig_.state().roster(0).ending(), pb::NOT_ENDED);
}

TEST_P(Losses, ABackupThatIsPutBackOverNewerFilesIsRefused) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  Backup backup = BackUp();
  const Backup clean = BackUp();
  // As after any cold copy. It begins new logs.
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Restart();
  rig_.world.RunFor(100 * kSecond);
  for (int i = 0; i < rig_.nodes(); ++i) {
    Disk& newer = rig_.node(i).disk();
    const std::vector<Disk::Entry> older = backup.disks[i].List();
    for (const Disk::Entry& file : newer.List()) {
      if (std::ranges::count(older, file.name, &Disk::Entry::name) > 0) continue;
      backup.disks[i].Append(file.name, {newer.Read(file.name, 0, file.size)});
    }
  }
  Restore(backup);
  rig_.world.RunFor(5 * kSecond);
  EXPECT_THAT(rig_.stops, ::testing::Contains(::testing::Pair(
                              ::testing::_, ::testing::HasSubstr("Empty each folder"))));
  Restore(clean);
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
  EXPECT_GT(status_.lost(kCopiesLost), 99 * kEventsOfASecond);
}

TEST(Receipts, CountNothingForForgottenStreamsOrAnotherClusters) {
  Rig rig({.hosts = 1, .seconds = 5, .node = {.kept_departures = 0}});
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.state().forgotten_by() > 0; }, 30 * kSecond));
  pb::ReceiptsRequest request;
  for (const uint64_t stream : {1, 2, 4}) {
    pb::Receipt& receipt = *request.add_receipts();
    receipt.set_stream(stream);
    receipt.set_cluster(rig.state().cluster() + (stream == 1));
    receipt.set_progress(rig.state().forgotten_by() + (stream != 2));
    receipt.set_next_sequence(1);
    receipt.set_next_event(stream);
  }
  EXPECT_TRUE(rig.Ask<pb::AccountReply>(rig.node(0), kReceiptsMethod, request).done());
  rig.world.RunFor(kSecond);
  EXPECT_EQ(DepartedTotals(rig.state()).lost[kCopiesLost], 4);
}

TEST_P(Losses, OfAStreamThatWasKilledSinceTheBackupHaveANumber) {
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  Start(host_);
  rig_.world.RunFor(5 * kSecond);
  Kill();
  Conclude();
  host_.Kill();
  Restore(backup);
  Conclude();
  EXPECT_LE(Uncounted(), kEventsOfASecond);
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

// The seed says whether the backup knows the stream, and whether that drops events.
TEST_P(Losses, AKilledStreamHoldsNoSealIfItsHeirRunsThroughARestore) {
  Start(host_);
  rig_.world.RunFor(5 * kSecond);
  const Backup backup = BackUp();
  rig_.world.RunFor(5 * kSecond);
  Kill();
  Start(host_);
  rig_.world.RunFor(5 * kSecond);
  Restore(backup);
  rig_.world.RunFor(kLimit / 2);
  status_ = rig_.Ask<pb::ClusterStatus>(rig_.node(0), kStatusMethod, pb::StatusRequest());
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
  Conclude();
  EXPECT_LE(Uncounted(), kEventsOfASecond);
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

TEST_P(Losses, OfAKilledStreamAreTheSameAfterARestore) {
  rig_.world.RunFor(3 * kSecond);
  if (GetParam() % 2 == 0) Start(host_, 32 << 10);
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  if (!host_.up()) Start(host_, 32 << 10);
  rig_.world.RunFor(5 * kSecond);
  CutOff();
  rig_.world.RunFor(GetParam() < 2 ? 15 * kSecond : 0);
  Kill();
  Conclude();
  host_.Kill();
  const uint64_t uncounted = Uncounted();
  const uint64_t dropped = Lost(Loss::kSpoolFull);
  EXPECT_EQ(dropped > 0, GetParam() < 2);
  EXPECT_EQ(status_.lost(kCopiesLost), 0);
  Restore(backup);
  for (int run = 0; run < 2; ++run) {
    Conclude();
    host_.Kill();
    EXPECT_EQ(Uncounted(), uncounted);
    EXPECT_EQ(Lost(Loss::kSpoolFull), dropped);
    EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
    EXPECT_EQ(LostByHosts(kCopiesLost), status_.lost(kCopiesLost));
  }
}

TEST_P(Losses, OfAStreamThatHasNoHeirUntilTheRestoreHaveANumber) {
  rig_.world.RunFor(3 * kSecond);
  if (GetParam() % 2 == 0) Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  if (!host_.up()) Start(host_);
  // This leaves a count in the spool that is soon out of date.
  if (GetParam() >= 2) {
    rig_.world.RunFor(2 * kSecond);
    CutOff();
    rig_.world.RunFor(3 * kSecond);
    rig_.world.blocked.clear();
  }
  rig_.world.RunFor(20 * kSecond);
  Kill();
  Restore(backup);
  Start(host_);
  rig_.world.RunFor(10 * kSecond);
  for (int run = 0; run < 2; ++run) {
    Conclude();
    host_.Kill();
    EXPECT_LE(Uncounted(), 2 * kEventsOfASecond);
    EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
    EXPECT_EQ(LostByHosts(kCopiesLost), status_.lost(kCopiesLost));
  }
}

// With every other seed the original is still away when its clone's receipt is shown.
TEST_P(Losses, TheReceiptOfACloneCountsNothingTwice) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  rig_.world.RunFor(5 * kSecond);
  CutOff();
  rig_.world.RunFor(3 * kSecond);
  Boot();
  sim::Machine& clone = StartClone("host");
  rig_.world.RunFor(8 * kSecond);
  Close(clone);
  clone.Kill();
  if (GetParam() % 2 == 0) rig_.world.blocked.clear();
  rig_.world.RunFor(5 * kSecond);
  Restore(backup);
  Start(clone).next.host = "clone";
  rig_.world.RunFor(GetParam() < 2 ? 2 * kLimit : 10 * kSecond);
  Close(clone);
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 0);
}

// It runs on another machine, so it delivers what it has of the stream and never ends it.
TEST_P(Losses, TheReceiptOfACloneCountsNoDeathOfAnOriginalThatReturns) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  rig_.world.RunFor(5 * kSecond);
  CutOff();
  rig_.world.RunFor(3 * kSecond);
  Boot();
  ++machine_;
  StartClone("host");
  rig_.world.RunFor(8 * kSecond);
  Restore(backup);
  rig_.world.RunFor((5 + 5 * GetParam()) * kSecond);
  rig_.world.blocked.clear();
  rig_.world.RunFor(5 * kSecond);
  Close(*rig_.world.Find("clone"));
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 0);
}

TEST_P(Losses, OfAClosedStreamWhoseSpoolIsGoneHaveATimeAfterARestore) {
  Conclude();
  host_.Kill();
  const Nanos sealed = StartOf(rig_.sealed_before());
  const Backup backup = BackUp();
  // Neither a restart of all nor one folder that is moved is a restore.
  rig_.node(0).ReplaceDisk(rig_.node(0).disk());
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Restart();
  Conclude();
  EXPECT_EQ(status_.missing_size(), 0);
  host_.Kill();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  Restore(backup);
  const Nanos restored = Now();
  Conclude();
  EXPECT_THAT(status_.missing(), ElementsAre(IsMissing("", "restore", sealed, restored)));
}

// It is cut off from before the copy, so it knows nothing of what the cluster did after that.
TEST_P(Losses, ACollectorThatRunsThroughARestoreLetsNoRevokedHostIn) {
  Start(host_);
  rig_.world.RunFor(5 * kSecond);
  CutOff();
  rig_.world.RunFor(kSecond);
  const uint64_t era = CurrentEra(rig_.state());
  Restore(BackUp());
  rig_.world.RunFor(3 * kSecond);
  Conclude();
  EXPECT_THAT(status_.missing(), ElementsAre(IsRestore()));
  EXPECT_FALSE(AdmitsEra(era, rig_.state()));
}

// With every other seed there are four, which start first.
TEST_P(Losses, OfARestoreAreNotDeniedByStitchersWithEmptyFolders) {
  Conclude();
  host_.Kill();
  const uint64_t era = CurrentEra(rig_.state());
  Restore(BackUp());
  for (int i = 0; i < 3; ++i) rig_.node(i).Kill();
  for (uint64_t i = 0; i <= GetParam() % 2 * 3; ++i) rig_.AddNode();
  rig_.world.RunFor(10 * kSecond);
  for (int i = 0; i < 3; ++i) {
    rig_.node(i).Restart();
    rig_.world.RunFor(3 * kSecond);
  }
  Conclude();
  EXPECT_THAT(status_.missing(), ElementsAre(IsRestore()));
  EXPECT_FALSE(AdmitsEra(era, rig_.state()));
}

// It has been down since the copy was made, so its own folder is as old as the copies.
TEST_P(Losses, OfARestoreAreNotDeniedByAStitcherThatMissedTheLostTime) {
  Conclude();
  host_.Kill();
  rig_.node(2).Kill();
  Backup backup = BackUp();
  const Nanos born = rig_.node(2).disk().made_at;
  Conclude();
  host_.Kill();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  Restore(backup);
  rig_.node(2).disk().made_at = born;
  Conclude();
  EXPECT_THAT(status_.missing(), ElementsAre(IsRestore()));
}

// From snapshots of whole disks, and no collector is left.
TEST_P(Losses, OfARestoreAreShownByAStitcherThatWasNotPutBack) {
  Conclude();
  host_.Kill();
  const Backup backup = BackUp();
  Conclude();
  host_.Kill();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  for (int i = 0; i < 3; ++i) rig_.node(i).Kill();
  rig_.world.etcd = backup.etcd;
  for (int i = 0; i < 2; ++i) {
    const Nanos born = rig_.node(i).disk().made_at;
    rig_.node(i).ReplaceDisk(backup.disks[i]);
    rig_.node(i).disk().made_at = born;
    rig_.node(i).Restart();
  }
  Conclude();
  ASSERT_THAT(status_.missing(), ::testing::IsEmpty());
  rig_.node(2).Restart();
  rig_.world.RunFor(5 * kSecond);
  EXPECT_EQ(ListRestores(rig_.state()).size(), 1);
}

TEST_P(Losses, AFolderThatIsMovedWhileAnotherStitcherIsDownIsNoRestore) {
  Start(host_);
  rig_.node(2).Kill();
  rig_.world.RunFor(8 * kSecond);
  rig_.node(1).ReplaceDisk(rig_.node(1).disk());
  rig_.node(1).Restart();
  Conclude();
  EXPECT_EQ(status_.missing_size(), 0);
}

// Its spool moves to the new name, with every other seed after the cluster has heard nothing of it.
TEST_P(Losses, AHostThatLosesPowerAndBootsUnderAnotherNameHoldsUpNothing) {
  RunCutOff(3 * kSecond);
  host_.CutPower();
  rig_.world.RunFor(kSecond);
  Boot();
  rig_.world.blocked.clear();
  Start(host_).next.host = "renamed";
  rig_.world.RunFor(8 * kSecond);
  EXPECT_GT(StartOf(rig_.sealed_before()), Now() - 3 * kSecond);
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

TEST_P(Losses, ARestoreGoesOnWithoutAStitcherThatStaysDown) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const std::string owner = AddressOf(rig_.state(), rig_.state().roster(0).owner());
  const Backup backup = BackUp();
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Restart();
  rig_.world.RunFor(8 * kSecond);
  Restore(backup);
  rig_.world.Find(owner)->Kill();
  const Nanos restored = Now();
  rig_.world.RunFor(30 * kSecond);
  EXPECT_GT(StartOf(rig_.sealed_before()), restored);
}

// A silent host holds the seal, so the meta store does not show that the copies are old.
TEST_P(Losses, OldCopiesOfMostFoldersCostNothingThatAStitcherWhichIsDownHas) {
  sim::Machine& silent = rig_.world.AddMachine("silent");
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  ++scope_;
  Start(silent).next.host = "silent";
  rig_.world.RunFor(3 * kSecond);
  CutOff("silent");
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Restart();
  rig_.world.RunFor(4 * kSecond);
  sim::Machine& owner = *rig_.world.Find(AddressOf(rig_.state(), rig_.state().roster(0).owner()));
  owner.Kill();
  for (int i = 0; i < rig_.nodes(); ++i) {
    if (&rig_.node(i) == &owner) continue;
    rig_.node(i).ReplaceDisk(backup.disks[i]);
    rig_.node(i).Restart();
  }
  rig_.world.RunFor(8 * kSecond);
  owner.Restart();
  rig_.world.blocked.clear();
  Close(silent);
  Conclude();
  EXPECT_EQ(status_.lost(kCopiesLost), 0);
  EXPECT_EQ(status_.acknowledged(), made_);
}

TEST_P(Losses, OfAClosedStreamWhoseSpoolIsGoneHaveANumberAfterARestore) {
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  Conclude();
  host_.Kill();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  Restore(backup);
  Conclude();
  KnownBug("with no receipt, a restore loses a closed stream's events with no count",
           [&] { EXPECT_EQ(status_.acknowledged(), made_); });
}

TEST_P(Losses, ARestoreCountsAStreamThatBeganAfterTheBackup) {
  const Producer& running = Start(host_);
  rig_.world.RunFor(2 * kSecond);
  // As the cluster would hear of it, if it had never had a tenure.
  pb::OpenRequest request;
  request.set_version(kIngestVersion);
  rig_.world.on_call = [&](auto&, auto&, auto method, const Message& message) {
    const auto open = Unpack<pb::OpenRequest>(message);
    if (method == kOpenMethod && open->streams_size() > 0)
      *request.mutable_streams() = open->streams();
  };
  rig_.world.Find(AddressOf(rig_.state(), rig_.state().roster(0).owner()))->Restart();
  rig_.world.RunFor(5 * kSecond);
  rig_.world.on_call = nullptr;
  ASSERT_EQ(request.streams(0).stream(), running.stream);
  for (const bool ours : {true, false}) {
    request.mutable_streams(0)->set_stream(1 + ours);
    if (!ours) request.mutable_streams(0)->set_acknowledged_by(1);
    rig_.Ask<pb::OpenReply>(rig_.node(0), kOpenMethod, request);
    rig_.world.RunFor(kSecond);
    EXPECT_EQ(rig_.state().roster().rbegin()->follows_loss(), ours);
  }
}

TEST_P(Losses, TheSpoolOfASecondCollectorAddsNothingToTheFirstOnesWindows) {
  sim::Machine& first = rig_.world.AddMachine("first");
  Start(first);
  also_running_ = {runs_};
  rig_.world.RunFor(2 * kSecond);
  rig_.world.faults.etcd_away = true;
  const StreamId second = Start(host_).stream;
  rig_.world.RunFor(5 * kSecond);
  const Window stopped = WindowOf(sim::kEpoch + rig_.world.now());
  Stop();
  ++scope_;
  Start(host_);
  rig_.world.faults = {};
  Conclude();
  for (const auto& [id, tenure] : rig_.tenures) {
    if (tenure.stream() == second) EXPECT_GT(tenure.first_window(), stopped);
  }
  EXPECT_EQ(rig_.tenures.size(), 3);
}

TEST_P(Losses, ARefusedCollectorFinishesTheStreamsThatItFound) {
  sim::Machine& first = rig_.world.AddMachine("first");
  Start(first);
  also_running_ = {runs_};
  rig_.world.RunFor(2 * kSecond);
  CutOff();
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  host_.Kill();
  const Shipper& refused = Start(host_).shipper;
  rig_.world.blocked.clear();
  ASSERT_TRUE(rig_.world.RunUntil([&] { return refused.drained(); }, 8 * kSecond));
  EXPECT_TRUE(refused.failure());
  host_.Kill();
  rig_.world.RunFor(5 * kSecond);
  EXPECT_GT(StartOf(rig_.sealed_before()), Now() - 3 * kSecond);
}

// With every other seed the cluster had known it, and has given it up.
// Here a stream that is given up ends at once, as it otherwise does after a day.
class LossesOfEndedStreams : public Losses {
 protected:
  LossesOfEndedStreams() : Losses({.silence_limit = kLimit, .keep_given_up = 0}) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, LossesOfEndedStreams, ::testing::Range<uint64_t>(0, 4));

TEST_P(LossesOfEndedStreams, ACollectorThatALaterOneHasOustedDeliversWhatItHadAlone) {
  BesideAnotherHost([&] { RunCutOff(kLimit + 5 * kSecond); });
  const uint64_t alone = producer().next.first_event;
  also_running_ = {runs_, runs_ + 1};
  sim::Machine& later = rig_.world.AddMachine("later");
  later.steady_origin = kUptime;
  Start(later);
  rig_.world.RunFor(3 * kSecond);
  rig_.world.blocked.clear();
  ASSERT_TRUE(rig_.world.RunUntil([&] { return producer().shipper.drained(); }, 8 * kSecond));
  EXPECT_TRUE(producer().shipper.failure());
  EXPECT_TRUE(HasOnlyReceipts(host_.disk()));
  host_.Kill();
  Close(later);
  Conclude();
  EXPECT_NEAR(status_.acknowledged(), made_ + alone, Producer::kEvents);
  EXPECT_THAT(status_.lost(), ::testing::Each(0));
}

TEST_P(LossesOfEndedStreams, AnOustedCollectorDeliversABatchThatOverlapsTheLaterOne) {
  BesideAnotherHost([&] { RunCutOff(kLimit + 5 * kSecond + Producer::kPeriod / 2); });
  // The events of the batch that is open are all at its begin.
  const uint64_t alone = producer().next.first_event + Producer::kEvents;
  also_running_ = {runs_, runs_ + 1};
  sim::Machine& later = rig_.world.AddMachine("later");
  later.steady_origin = kUptime;
  Start(later);
  rig_.world.RunFor(3 * kSecond);
  rig_.world.blocked.clear();
  ASSERT_TRUE(rig_.world.RunUntil([&] { return producer().shipper.drained(); }, 8 * kSecond));
  host_.Kill();
  Close(later);
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_ + alone);
}

// The seed says whether the collector restarts under the other cluster, and whether it is away
// then.
TEST_P(Losses, WhatWaitedForAClusterIsStillThereAfterAnotherHasHadItsPlace) {
  const StreamId stream = Start(host_).stream;
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(10 * kSecond);
  const uint64_t waited = producer().next.first_event;
  const Backup ours = BackUp();
  Rebuild();
  rig_.world.blocked.clear();
  rig_.world.RunFor(10 * kSecond);
  ASSERT_GT(producer().shipper.counts().acknowledged, waited);
  if (GetParam() % 2 == 1) host_.Restart();
  rig_.world.RunFor(10 * kSecond);
  if (GetParam() >= 2) Stop();
  Restore(ours);
  Conclude();
  EXPECT_GE(status_.acknowledged() - status_.lost(kCopiesLost), waited);
  const auto first = std::ranges::find(status_.hosts(), stream, &pb::ClusterStatus::Host::stream);
  ASSERT_NE(first, status_.hosts().end());
  EXPECT_GE(first->acknowledged(), waited);
  EXPECT_EQ(Lost(Loss::kSpoolDamaged), 0);
}

TEST_P(Losses, ARebuiltClusterThatACollectorIsPinnedToHasLostNothing) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(3 * kSecond);
  Stop();
  const ClusterId former = rig_.state().cluster();
  Rebuild();
  ASSERT_TRUE(rig_.world.RunUntil([&] { return rig_.state().cluster() != former; }, 60 * kSecond));
  pinned_ = rig_.state().cluster();
  if (GetParam() % 2 == 1) {
    Start(host_);
    Stop();
  }
  Conclude();
  EXPECT_EQ(status_.lost(kCopiesLost), 0);
  EXPECT_TRUE(rig_.state().restores().empty());
}

TEST_P(Losses, WhatWaitedIsAlsoThereAfterAnEarlierClusterThatNeverReturned) {
  const auto replace = [&] {
    CutOff();
    rig_.world.RunFor(10 * kSecond);
    const ShipCounts counts = producer().shipper.counts();
    Backup former = BackUp();
    Rebuild();
    rig_.world.blocked.clear();
    rig_.world.RunFor(10 * kSecond);
    return std::pair(std::move(former), counts.spooled);
  };
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  replace();
  const auto [ours, waited] = replace();
  if (GetParam() >= 2) replace();
  if (GetParam() % 2 == 1) host_.Restart();
  rig_.world.RunFor(10 * kSecond);
  CutOff();
  Restore(ours);
  rig_.world.RunFor(3 * kSecond);
  const auto taken = [&] {
    const auto status =
        rig_.Ask<pb::ClusterStatus>(rig_.node(0), kStatusMethod, pb::StatusRequest());
    return status.acknowledged() - status.lost(kCopiesLost);
  };
  const uint64_t before = taken();
  const uint64_t acknowledged = producer().shipper.counts().acknowledged;
  rig_.world.blocked.clear();
  rig_.world.RunFor(10 * kSecond);
  const uint64_t later = producer().shipper.counts().acknowledged - acknowledged;
  rig_.world.RunFor(kSecond);
  EXPECT_GE(taken(), before + waited + later);
  Conclude();
  EXPECT_EQ(Lost(Loss::kSpoolDamaged), 0);
}

TEST_P(Losses, WhatWaitedForAClusterThatIsGoneMakesRoomForNewBatches) {
  Start(host_, 256 << 10);
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(20 * kSecond);
  Rebuild();
  rig_.world.blocked.clear();
  rig_.world.RunFor(10 * kSecond);
  const std::string kept = BatchFiles().at(0);
  CutOff();
  ASSERT_TRUE(rig_.world.RunUntil([&] { return BatchFiles().at(0) != kept; }, 300 * kSecond));
  EXPECT_EQ(producer().shipper.counts().lost, 0);
}

TEST_P(Losses, NoneComesOfASpoolThatHangsFromTheStart) {
  host_.disk_time = 2000 * kSecond;
  Start(host_);
  rig_.world.RunFor(20 * kSecond);
  EXPECT_GT(producer().shipper.counts().acknowledged, 18 * kEventsOfASecond);
}

TEST_P(Losses, ARestoreOfWholeDisksBeginsAnEraToo) {
  rig_.world.RunFor(3 * kSecond);
  const Backup backup = BackUp();
  const uint64_t era = CurrentEra(rig_.state());
  Start(host_);
  rig_.world.RunFor(5 * kSecond);
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Kill();
  rig_.world.etcd = backup.etcd;
  for (int i = 0; i < rig_.nodes(); ++i) {
    const Nanos born = rig_.node(i).disk().made_at;
    rig_.node(i).ReplaceDisk(backup.disks[i]);
    rig_.node(i).disk().made_at = born;
    rig_.node(i).Restart();
  }
  rig_.world.RunFor(10 * kSecond);
  EXPECT_FALSE(AdmitsEra(era, rig_.state()));
}

TEST(Opens, ThatWaitForTheMetaStoreComeBeforeTheSealOfThatTime) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    // With so many nodes the first one seals, as in a real cluster.
    Rig rig({.seed = seed, .nodes = 7, .hosts = 1, .seconds = 30});
    rig.world.RunFor(3 * kSecond);
    rig.world.faults.etcd_away = true;
    rig.world.RunFor(2 * kSecond);
    const Window began = WindowOf(sim::kEpoch + rig.world.now());
    Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0", "node1", "node2"}});
    rig.world.RunFor(12 * kSecond);
    rig.world.faults = {};
    rig.world.RunFor(8 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << seed;
    EXPECT_GT(rig.sealed_before(), began + 30);
  }
}

TEST(Opens, InAShortOutageOfAllStitchersComeBeforeTheSeal) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Rig rig({.seed = seed, .nodes = 7, .hosts = 1, .seconds = 30});
    rig.world.RunFor(3 * kSecond);
    for (int i = 0; i < rig.nodes(); ++i) rig.node(i).Kill();
    const Window began = WindowOf(sim::kEpoch + rig.world.now());
    Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0", "node1", "node2"}});
    rig.world.RunFor(2 * kSecond);
    for (int i = 0; i < rig.nodes(); ++i) rig.node(i).Restart();
    // As long as it may take the collector to ask again.
    for (int i = 0; i < rig.nodes(); ++i) rig.world.blocked.emplace("host", rig.node(i).address());
    rig.world.RunFor(2 * kSecond);
    rig.world.blocked.clear();
    rig.world.RunFor(8 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << seed;
    EXPECT_GT(rig.sealed_before(), began + 16);
  }
}

TEST(Opens, ThatWaitForTheMetaStoreComeBeforeTheSealOfAStitcherThatHasRestarted) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Rig rig({.seed = seed, .nodes = 7, .hosts = 1, .seconds = 30});
    rig.world.RunFor(3 * kSecond);
    rig.world.faults.etcd_away = true;
    rig.world.RunFor(2 * kSecond);
    const Window began = WindowOf(sim::kEpoch + rig.world.now());
    Producer::Start(rig.world.AddMachine("host"), {.cluster = {"node0", "node1", "node2"}});
    rig.world.RunFor(12 * kSecond);
    for (int i = 0; i < rig.nodes(); ++i) rig.node(i).Restart();
    // As long as it may take the collector to ask again.
    for (int i = 0; i < rig.nodes(); ++i) rig.world.blocked.emplace("host", rig.node(i).address());
    rig.world.faults = {};
    rig.world.RunFor(kSecond);
    rig.world.blocked.clear();
    rig.world.RunFor(8 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << seed;
    EXPECT_GT(rig.sealed_before(), began + 30);
  }
}

TEST(Opens, OfACollectorThatReachesOneStitcherComeBeforeThatSealToo) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    Rig rig({.seed = seed, .nodes = 7, .hosts = 1, .seconds = 40});
    rig.world.RunFor(3 * kSecond);
    rig.world.faults.etcd_away = true;
    rig.world.RunFor(2 * kSecond);
    const Window began = WindowOf(sim::kEpoch + rig.world.now());
    Shipper::Options options{.cluster = {"node0"}};
    for (int i = 1; i < (seed % 2 == 0 ? 3 : 7); ++i) {
      rig.world.blocked.emplace("host", options.cluster.emplace_back(rig.node(i).address()));
    }
    Producer::Start(rig.world.AddMachine("host"), options);
    rig.world.RunFor(12 * kSecond + seed * 300 * kMillisecond);
    for (int i = 0; seed % 3 != 0 && i < rig.nodes(); ++i) rig.node(i).Restart();
    rig.world.faults = {};
    rig.world.RunFor(15 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << seed;
    EXPECT_GT(rig.sealed_before(), began + 30);
  }
}

// The seed says how many stitchers are silent, and how many the collector is given.
TEST(Opens, BesideSilentStitchersComeBeforeTheSeal) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Rig rig({.seed = seed, .nodes = 5, .hosts = 1, .seconds = 30});
    rig.world.RunFor(3 * kSecond);
    Shipper::Options options;
    for (const int i : {0, 1, 2, 3, 4}) {
      if (i <= static_cast<int>(seed % 2)) rig.world.blocked.emplace("host", rig.node(i).address());
      if (i < static_cast<int>(2 + seed % 4)) options.cluster.push_back(rig.node(i).address());
    }
    const Window began = WindowOf(sim::kEpoch + rig.world.now());
    const Producer& producer = Producer::Start(rig.world.AddMachine("host"), options);
    rig.world.RunFor(400 * kMillisecond);
    EXPECT_TRUE(producer.shipper.enrolled()) << seed;
    rig.world.RunFor(5 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << seed;
  }
}

// Nothing tells whose the silent seed is, so the collector waits for it. The seal waits too.
TEST(Opens, BesideASilentSeedThatIsKnownByAnotherNameComeBeforeTheSeal) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    Rig rig({.seed = seed, .nodes = 7, .hosts = 1, .seconds = 30});
    rig.world.AddMachine("alias");
    rig.world.blocked.emplace("host", "alias");
    rig.world.RunFor(8 * kSecond + seed * 50 * kMillisecond);
    const Window began = WindowOf(sim::kEpoch + rig.world.now());
    Producer::Start(rig.world.AddMachine("host"),
                    {.cluster = {rig.node(seed % 7).address(), "alias"}});
    rig.world.RunFor(8 * kSecond);
    EXPECT_LE(rig.tenures.at(2).first_window(), began) << seed;
    EXPECT_GT(rig.sealed_before(), began + 8);
  }
}

// The first to be back is on the roster with every other seed, and is otherwise new too.
TEST_P(Losses, TheSealWaitsForACollectorThatStartedInAnOutageOfTheNetwork) {
  RunCutOff(kSecond);
  sim::Machine& other = rig_.world.AddMachine("other");
  CutOff("other");
  ++boot_;
  const Window began = WindowOf(sim::kEpoch + rig_.world.now());
  Start(other).next.host = "other";
  rig_.world.RunFor(GetParam() < 2 ? 10 * kSecond : 4 * kSecond);
  std::erase_if(rig_.world.blocked, [](const auto& link) { return link.first == "host"; });
  ASSERT_TRUE(rig_.world.RunUntil(
      [&, before = producer().shipper.progress()] {
        return producer().shipper.progress() > before;
      },
      5 * kSecond));
  rig_.world.RunFor(1500 * kMillisecond);
  rig_.world.blocked.clear();
  rig_.world.RunFor(7 * kSecond);
  EXPECT_LE(rig_.tenures.at(2).first_window(), began);
  EXPECT_GT(rig_.sealed_before(), WindowOf(sim::kEpoch + rig_.world.now() - 2 * kSecond));
}

TEST_P(Losses, OfHostsThatWereGivenUpAreAllCountedIfTheirSuccessorsComeTogether) {
  std::vector<sim::Machine*> hosts(6);
  const auto start_all = [&] {
    for (size_t i = 0; i < hosts.size(); ++i) {
      const std::string name = fmt::format("pod{}", i);
      if (!hosts[i]) hosts[i] = &rig_.world.AddMachine(name);
      hosts[i]->ReplaceDisk(sim::FakeDisk(rig_.world));
      boot_ = i + 1;
      Start(*hosts[i]).next.host = name;
    }
    rig_.world.RunFor(5 * kSecond);
  };
  Start(host_);
  scope_ = 2;
  start_all();
  for (sim::Machine* host : hosts) host->Kill();
  rig_.world.RunFor(2 * kLimit);
  start_all();
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), hosts.size());
}

TEST_P(Losses, OfAHostThatWasGivenUpAreCountedThoughTheStitchersDieAsItsSuccessorComes) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  Kill();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  rig_.world.RunFor(2 * kLimit);
  const Shipper& successor = Start(host_).shipper;
  const auto written = [&, before = rig_.world.etcd.entries.at("stitch/control/head/stamp").value] {
    return rig_.world.etcd.entries.at("stitch/control/head/stamp").value != before;
  };
  ASSERT_TRUE(rig_.world.RunUntil(written, 5 * kSecond));
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Restart();
  Conclude();
  EXPECT_TRUE(successor.enrolled());
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

// The seed says how many start first.
TEST_P(Losses, OfARestoreHaveATimeHoweverItsStitchersStart) {
  rig_.AddNode();
  Conclude();
  host_.Kill();
  const uint64_t era = CurrentEra(rig_.state());
  const Backup backup = BackUp();
  Restore(backup);
  for (int i = 1 + GetParam(); i < rig_.nodes(); ++i) rig_.node(i).Kill();
  Start(host_);
  rig_.world.RunFor(15 * kSecond);
  for (int i = 1 + GetParam(); i < rig_.nodes(); ++i) rig_.node(i).Restart();
  Conclude();
  EXPECT_THAT(status_.missing(), ElementsAre(::testing::Property(&pb::Missing::reason, "restore")));
  EXPECT_FALSE(AdmitsEra(era, rig_.state()));
  for (int i = 0; i < rig_.nodes(); ++i) {
    rig_.node(i).clock_error = 25 * 3600 * kSecond;
    rig_.node(i).Kill();
  }
  host_.Kill();
  for (int i = 0; i < rig_.nodes(); ++i) rig_.node(i).Restart();
  EXPECT_TRUE(rig_.world.RunUntil([&] { return rig_.state().restores().empty(); }, 200 * kSecond));
}

// With every other seed the others are down meanwhile.
TEST_P(Losses, FoldersThatAreMovedOneAtATimeAreNoRestore) {
  Conclude();
  host_.Kill();
  const uint64_t era = CurrentEra(rig_.state());
  for (int moved = 0; moved < rig_.nodes(); ++moved) {
    for (int i = 0; GetParam() % 2 == 1 && i < rig_.nodes(); ++i) rig_.node(i).Kill();
    rig_.node(moved).Kill();
    rig_.node(moved).ReplaceDisk(rig_.node(moved).disk());
    rig_.node(moved).Restart();
    rig_.world.RunFor(3 * kSecond);
    for (int i = 0; i < rig_.nodes(); ++i) {
      if (!rig_.node(i).up()) rig_.node(i).Restart();
    }
    rig_.world.RunFor(3 * kSecond);
  }
  Conclude();
  EXPECT_EQ(status_.missing_size(), 0);
  EXPECT_TRUE(AdmitsEra(era, rig_.state()));
}

TEST_P(Losses, OfBothCopiesDoNotMakeTheSpoolLate) {
  const StreamId stream = Start(host_).stream;
  sim::Machine& other = rig_.world.AddMachine("other");
  ++boot_;
  Start(other).next.host = "other";
  rig_.world.RunFor(5 * kSecond);
  const pb::Tenure lost = *std::ranges::find(rig_.state().roster(), stream, &pb::Tenure::stream);
  const Window cut = WindowOf(sim::kEpoch + rig_.world.now());
  CutOff();
  for (const NodeId node : {lost.owner(), lost.follower()}) {
    sim::Machine& machine = *rig_.world.Find(AddressOf(rig_.state(), node));
    machine.ReplaceDisk(sim::FakeDisk(rig_.world));
    machine.Restart();
  }
  rig_.world.RunFor(10 * kSecond);
  rig_.world.blocked.clear();
  ASSERT_TRUE(rig_.world.RunUntil([&] { return rig_.tenures.at(lost.id()).ending(); }, kLimit));
  // It may ask a stitcher that is gone.
  CutOff();
  rig_.world.RunFor(3 * kSecond);
  Conclude();
  const pb::Tenure& next = rig_.tenures.rbegin()->second;
  ASSERT_EQ(next.stream(), stream);
  EXPECT_LE(next.first_window(), cut);
}

TEST_P(LossesOfEndedStreams, ANewTenureIsSoonGivenTheDefinitionsAndKnowsFromWhen) {
  const Producer& running = Start(host_);
  rig_.world.RunFor(3 * kSecond);
  EXPECT_THAT(running.defined_again, ::testing::IsEmpty());
  const bool cut_off = GetParam() % 2 == 1;
  if (cut_off) CutOff();
  pb::RetireRequest retire;
  retire.add_hosts("host");
  rig_.Ask<pb::AdminReply>(rig_.node(0), kRetireMethod, retire);
  rig_.world.RunFor(5 * kSecond);
  Conclude();
  const pb::Tenure& ended = rig_.tenures.begin()->second;
  const pb::Tenure& next = rig_.tenures.rbegin()->second;
  EXPECT_EQ(ended.defined_by(), 0);
  ASSERT_EQ(running.defined_again.size(), 1);
  const Nanos undefined =
      (running.defined_again[0] - next.start().next_sequence()) * Producer::kPeriod;
  EXPECT_LT(undefined, cut_off ? 1500 * kMillisecond : 600 * kMillisecond);
  EXPECT_THAT(StartOf(next.defined_by()) - ended.end().progress() - undefined,
              ::testing::AllOf(::testing::Gt(0), ::testing::Lt(kSecond)));
}

TEST_P(Losses, OfBothCopiesAreCountedThoughTheCollectorHasDied) {
  Start(host_);
  rig_.world.RunFor(5 * kSecond);
  const uint64_t acknowledged = producer().shipper.counts().acknowledged;
  host_.Kill();
  rig_.world.RunFor(kSecond);
  const pb::Tenure tenure = rig_.state().roster(0);
  for (const NodeId node : {tenure.owner(), tenure.follower()}) {
    sim::Machine& machine = *rig_.world.Find(AddressOf(rig_.state(), node));
    machine.ReplaceDisk(sim::FakeDisk(rig_.world));
    machine.Restart();
  }
  Conclude();
  EXPECT_NEAR(status_.lost(kCopiesLost), acknowledged, 3 * Producer::kEvents);
  EXPECT_EQ(status_.acknowledged(), made_ + status_.lost(kCopiesLost));
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

TEST(LostCopies, OfAStreamThatHasEndedAreMarkedAndCounted) {
  Rig rig({.nodes = 4, .hosts = 2, .seconds = 4});
  rig.hosts[1].lag = 60 * kSecond;
  rig.world.RunFor(10 * kSecond);
  const pb::Tenure closed = rig.TenureOf(0);
  ASSERT_EQ(closed.ending(), pb::CLOSED);
  const std::vector victims{&rig.OwnerOf(0), &rig.FollowerOf(0)};
  for (int i = 0; i < rig.nodes(); ++i) rig.node(i).Kill();
  for (sim::Machine* node : victims) node->ReplaceDisk(sim::FakeDisk(rig.world));
  for (int i = 0; i < rig.nodes(); ++i) rig.node(i).Restart();
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.state().roster().empty(); }, 100 * kSecond));
  EXPECT_EQ(FindById(rig.state().former(), closed.id())->ending(), pb::COPIES_LOST);
  EXPECT_EQ(DepartedTotals(rig.state()).lost[kCopiesLost], closed.end().events());
}

TEST(ForgottenMarks, DoNotShutOutAnOldStreamThatWasNeverSent) {
  Rig rig({.hosts = 1, .seconds = 10, .node = {.kept_departures = 0}});
  sim::Machine& host = rig.world.AddMachine("host");
  for (int i = 0; i < rig.nodes(); ++i) rig.world.blocked.emplace("host", rig.node(i).address());
  const Producer& producer = Producer::Start(host, {.cluster = {"node0", "node1", "node2"}});
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.state().forgotten_by() > 0; }, 30 * kSecond));
  const uint64_t made = producer.next.first_event;
  rig.world.blocked.clear();
  rig.world.RunFor(10 * kSecond);
  EXPECT_EQ(producer.shipper.counts().lost, 0);
  EXPECT_GT(producer.shipper.counts().acknowledged, made);
}

TEST(ForgottenMarks, DoNotShutOutTheSpoolOfAHostThatReturns) {
  Rig rig(
      {.hosts = 1, .seconds = 20, .node = {.silence_limit = 3 * kSecond, .kept_departures = 0}});
  const Producer& producer = Producer::Start(
      rig.world.AddMachine("host"),
      {.cluster = {"node0", "node1", "node2"},
       .introduce = [](pb::OpenRequest& request) { request.mutable_origin()->set_boot(1); }});
  rig.world.RunFor(3 * kSecond);
  for (int i = 0; i < rig.nodes(); ++i) rig.world.blocked.emplace("host", rig.node(i).address());
  rig.world.RunFor(30 * kSecond);
  ASSERT_GT(rig.state().forgotten_by(), sim::kEpoch + 10 * kSecond);
  const uint64_t made = producer.next.first_event;
  rig.world.blocked.clear();
  rig.world.RunFor(10 * kSecond);
  EXPECT_EQ(producer.shipper.counts().lost, 0);
  EXPECT_GT(producer.shipper.counts().acknowledged, made);
}

TEST(ForgottenMarks, AreThoseOfStreamsThatCannotReturn) {
  Departures group;
  for (const StreamId stream : {1, 2}) {
    group[stream].set_ending(stream == 1 ? pb::SILENT : pb::CLOSED);
    group[stream].mutable_end()->set_progress(stream * kSecond);
  }
  pb::ControlState state;
  const auto writes = ForgetDepartures(group, 1, kEndOfTime, state);
  ASSERT_EQ(writes.size(), 1);
  EXPECT_TRUE(writes[0].key.ends_with("2"));
  EXPECT_EQ(state.forgotten_by(), 2 * kSecond);
}

TEST_P(Losses, TheFirstAndLastFilesOfASpoolAreCountedIfTheyAreGone) {
  RunCutOff(10 * kSecond);
  Stop();
  host_.disk().Remove(BatchFiles().front());
  host_.disk().Remove(BatchFiles().back());
  Conclude();
  EXPECT_GT(Lost(Loss::kSpoolDamaged), 0);
  EXPECT_EQ(Uncounted(), 0);
}

TEST_P(Losses, FilesThatCannotBeReadForAWhileAreKept) {
  RunCutOff(5 * kSecond);
  if (GetParam() >= 2) Stop();
  host_.disk().faults.before_read = [](const std::string& name) {
    if (name.ends_with(".batches")) throw Error("Too many open files");
  };
  rig_.world.blocked.clear();
  if (!host_.up()) Start(host_);
  rig_.world.RunFor(100 * kSecond);
  host_.disk().faults = {};
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
}

TEST_P(Losses, AFileThatTheDeviceHasLostIsPassedOverAndCounted) {
  RunCutOff(5 * kSecond);
  host_.disk().faults.before_read = [bad = BatchFiles().at(2)](const std::string& name) {
    if (name == bad) throw Unreadable("Input/output error");
  };
  Conclude();
  EXPECT_GT(Lost(Loss::kSpoolDamaged), 0);
  EXPECT_EQ(Uncounted(), 0);
}

TEST_P(Losses, AFileSystemThatHasShutDownIsPassedOverAndCounted) {
  RunCutOff(8 * kSecond);
  const auto fail = [](auto&&...) { throw Error("Input/output error"); };
  host_.disk().faults.before_read = fail;
  host_.disk().faults.before_write = fail;
  rig_.world.blocked.clear();
  rig_.world.RunFor(80 * kSecond);
  status_ = rig_.Ask<pb::ClusterStatus>(rig_.node(0), kStatusMethod, pb::StatusRequest());
  made_ = producer().next.first_event;
  EXPECT_GT(Lost(Loss::kSpoolDamaged), 0);
  EXPECT_LE(Uncounted(), 2 * kEventsOfASecond);
}

TEST_P(Losses, ALongOutageTakesFewFiles) {
  RunCutOff(300 * kSecond);
  EXPECT_LT(BatchFiles().size(), 50);
  if (GetParam() >= 2) Stop();
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
}

TEST_P(Losses, AClockThatIsPutRightStrandsNoSpool) {
  host_.clock_error = 600 * kSecond;
  CutOff();
  const Nanos began = sim::kEpoch + rig_.world.now();
  const StreamId stream = Start(host_).stream;
  rig_.world.RunFor(5 * kSecond);
  Stop();
  host_.clock_error = 0;
  if (GetParam() % 2 == 0) {
    host_.CutPower();
    host_.steady_origin = kSecond - rig_.world.now();
    ++boot_;
  }
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
  const auto tenure =
      std::ranges::find(rig_.tenures, stream, [](const auto& t) { return t.second.stream(); });
  ASSERT_NE(tenure, rig_.tenures.end());
  EXPECT_NEAR(StartOf(tenure->second.first_window()) - began, 0, 4 * kSecond);
}

TEST_P(Losses, ACloneOfTheSpoolCostsAnOriginalThatIsCutOffNothing) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(3 * kSecond);
  sim::Machine& clone = rig_.world.AddMachine("clone");
  clone.ReplaceDisk(host_.disk());
  Boot();
  Start(clone);
  rig_.world.RunFor(10 * kSecond);
  Close(clone);
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
}

TEST_P(Losses, TheSealWaitsForAnOriginalThatIsCutOffThoughItsCloneRuns) {
  const StreamId stream = Start(host_).stream;
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(3 * kSecond);
  // It runs on another kernel, or on the same, where it can see the original.
  GetParam() % 2 == 0 ? void(++boot_) : also_running_.push_back(runs_);
  ++scope_;
  sim::Machine& clone = StartClone("clone");
  rig_.world.RunFor(8 * kSecond);
  EXPECT_GT(clone.program<Producer>().shipper.counts().acknowledged, 0);
  rig_.world.blocked.clear();
  rig_.world.RunFor(5 * kSecond);
  Close(clone);
  Conclude();
  EXPECT_EQ(TenuresOf(stream), 1);
  EXPECT_EQ(status_.acknowledged(), made_);
}

// With every other seed nothing names either machine.
TEST_P(Losses, TheSealWaitsForAnOriginalWhoseCloneHasItsName) {
  machine_ = GetParam() % 2;
  const StreamId stream = Start(host_).stream;
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(kSecond);  // Until what was on its way has arrived.
  Boot();
  machine_ *= 2;
  // Its image has the spool, or an empty one.
  sim::Machine& clone = GetParam() < 2 ? StartClone("host") : rig_.world.AddMachine("clone");
  if (!clone.up()) Start(clone);
  rig_.world.RunFor(8 * kSecond);
  rig_.world.blocked.clear();
  rig_.world.RunFor(5 * kSecond);
  Close(clone);
  Conclude();
  EXPECT_EQ(TenuresOf(stream), 1);
  EXPECT_THAT(status_.lost(), ::testing::Each(0));
}

// With every other seed it has lost its spool.
TEST_P(Losses, TheSealDoesNotWaitForAnOriginalWhoseMachineHasRebooted) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  Kill();
  if (GetParam() % 2 == 0) host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  rig_.world.RunFor(kSecond);
  Boot();
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
  EXPECT_EQ(rig_.state().roster_size(), 0);
}

TEST_P(Losses, AMachineThatAnotherHasReplacedCountsAsDeadAtTheSilenceLimit) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  Kill();
  if (GetParam() % 2 == 0) host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  rig_.world.RunFor(kSecond);
  Boot();
  ++machine_;
  Start(host_);
  rig_.world.RunFor(kLimit);
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

// With every other seed the other machine has been up for long.
TEST_P(Losses, AKilledCollectorIsAwaitedThoughAnotherMachineHasItsName) {
  const StreamId stream = Start(host_).stream;
  rig_.world.RunFor(3 * kSecond);
  const Nanos died = Now();
  Kill();
  rig_.world.RunFor(kSecond);
  sim::Machine& namesake = StartNamesake();
  rig_.world.RunFor(kLimit - 5 * kSecond);
  EXPECT_LT(StartOf(rig_.sealed_before()), died);
  Start(host_);
  Close(namesake);
  Conclude();
  EXPECT_EQ(TenuresOf(stream), 1);
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

TEST_P(Losses, AreMissingUntilTheHostIsBackThoughAnotherHasItsName) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const Nanos died = Now();
  Kill();
  rig_.world.RunFor(kSecond);
  sim::Machine& namesake = StartNamesake();
  rig_.world.RunFor(8 * kSecond);
  const Nanos back = Now();
  Start(host_);
  Close(namesake);
  Conclude();
  EXPECT_THAT(status_.missing(), ElementsAre(IsMissing("host", "unclean_end", died, back)));
}

TEST_P(Losses, AreMissingUntilTheHostIsBackUnderAnyName) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const Nanos died = Now();
  Kill();
  rig_.world.RunFor(4 * kSecond);
  if (GetParam() % 2 == 0) Boot();
  const Nanos back = Now();
  Start(host_).next.host = "renamed";
  Conclude();
  EXPECT_THAT(status_.missing(), ElementsAre(IsMissing("host", "unclean_end", died, back)));
}

TEST_P(Losses, ACloneWithTheFirmwaresIdEndsNoStreamOfAnOriginalThatIsCutOff) {
  const StreamId stream = Start(host_).stream;
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(kSecond);
  Boot();
  StartClone("host");
  rig_.world.RunFor(8 * kSecond);
  rig_.world.blocked.clear();
  rig_.world.RunFor(5 * kSecond);
  KnownBug("it passes for a reboot", [&] { EXPECT_EQ(TenuresOf(stream), 1); });
}

// With every other seed the other machine has been up for long.
TEST_P(Losses, AKilledCollectorIsReplacedAtOnceByOneThatHasItsSpoolOnAnotherMachine) {
  const StreamId stream = Start(host_).stream;
  rig_.world.RunFor(3 * kSecond);
  Kill();
  rig_.world.RunFor(kSecond);
  GetParam() % 2 == 0 ? Boot() : void(++boot_);
  ++machine_;
  Start(host_);
  rig_.world.RunFor(7 * kSecond);
  EXPECT_GT(StartOf(rig_.sealed_before()), Now() - 3 * kSecond);
  Conclude();
  EXPECT_EQ(TenuresOf(stream), 1);
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

TEST_P(Losses, AMachineThatHasBeenReplacedHoldsUpNothing) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const Nanos died = Now();
  host_.CutPower();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  rig_.world.RunFor(kSecond);
  Boot();
  ++machine_;
  Start(host_);
  rig_.world.RunFor(kLimit - 3 * kSecond);
  KnownBug("the new one may be a clone, and the old one only cut off",
           [&] { EXPECT_GT(StartOf(rig_.sealed_before()), died); });
}

TEST_P(Losses, RetiringADeadMachineSparesTheOneThatHasItsName) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  host_.CutPower();
  host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  rig_.world.RunFor(kSecond);
  Boot();
  ++machine_;
  Start(host_);
  rig_.world.RunFor(5 * kSecond);
  ASSERT_EQ(rig_.tenures.size(), 2);
  const pb::Tenure& dead = rig_.tenures.begin()->second;
  const pb::Tenure& successor = rig_.tenures.rbegin()->second;
  const auto retire = [&](const std::string& host) {
    pb::RetireRequest request;
    request.add_hosts(host);
    const auto reply = rig_.Ask<pb::AdminReply>(rig_.node(0), kRetireMethod, request);
    rig_.world.RunFor(5 * kSecond);
    return reply;
  };
  EXPECT_THAT(retire("host").error(), ::testing::HasSubstr(IdText(HostOf(dead)) + " (silent)"));
  EXPECT_EQ(dead.ending(), pb::NOT_ENDED);
  EXPECT_EQ(retire(IdText(HostOf(dead))).status(), pb::AdminReply::STARTED);
  EXPECT_EQ(dead.ending(), pb::RETIRED);
  EXPECT_EQ(retire("host").status(), pb::AdminReply::REFUSED)
      << "the one that has ended may be meant";
  EXPECT_EQ(successor.ending(), pb::NOT_ENDED);
  CutOff();
  retire(IdText(HostOf(successor)));
  EXPECT_EQ(OutcomeOf(successor), pb::RETIRED);
}

TEST_P(Losses, AMachineThatLostPowerIsWaitedForThoughAnotherHasItsName) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  const Nanos died = Now();
  host_.CutPower();
  if (GetParam() % 2 == 0) host_.ReplaceDisk(sim::FakeDisk(rig_.world));
  rig_.world.RunFor(kSecond);
  Boot();
  ++machine_;
  Start(host_);
  rig_.world.RunFor(kLimit - 3 * kSecond);
  EXPECT_LT(StartOf(rig_.sealed_before()), died);
  rig_.world.RunFor(3 * kSecond);
  Conclude();
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

TEST_P(Losses, AnHeirDeliversItsSpoolThoughACloneHasEndedTheStream) {
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  CutOff();
  rig_.world.RunFor(3 * kSecond);
  Boot();
  sim::Machine& clone = StartClone("host");
  --boot_;
  booted_.reset();
  rig_.world.RunFor(8 * kSecond);
  Stop();
  Close(clone);
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
  EXPECT_THAT(status_.lost(), ::testing::Each(0));
}

// With every other seed the cluster never knew the stream, and so has no reason to wait.
TEST_P(Losses, AnHeirOfAnotherNameAndBootStillCountsTheDrops) {
  RunCutOff(15 * kSecond, 32 << 10);
  const StreamId stream = producer().stream;
  Kill();
  ++boot_;
  rig_.world.blocked.clear();
  Start(host_).next.host = "renamed";
  rig_.world.RunFor(GetParam() % 2 == 0 ? 2 * kLimit : kSecond);
  Conclude();
  EXPECT_EQ(TenuresOf(stream), 1);
  EXPECT_LE(Uncounted(), kEventsOfASecond);
  EXPECT_EQ(Lost(Loss::kUncleanEnd), 1);
}

TEST_P(Losses, ACloneOfASpoolOnAFullDiskCountsNothingThatTheOriginalDelivers) {
  // With every other seed a late host keeps the tenure that the clone ends on the roster.
  sim::Machine& late = rig_.world.AddMachine("late");
  if (GetParam() % 2 == 1) {
    ++scope_;
    Start(late);
    rig_.world.RunFor(2 * kSecond);
    also_running_ = {runs_};
    --scope_;
  }
  Start(host_);
  rig_.world.RunFor(3 * kSecond);
  host_.disk().faults.capacity = 0;
  CutOff();
  CutOff("late");
  rig_.world.RunFor(3 * kSecond);
  sim::Machine& clone = rig_.world.AddMachine("clone");
  clone.ReplaceDisk(host_.disk());
  Boot();
  Start(clone);
  rig_.world.RunFor(10 * kSecond);
  Close(clone);
  if (late.up()) {
    std::erase_if(rig_.world.blocked, [](const auto& link) { return link.first == "host"; });
    rig_.world.RunFor(2 * kSecond);
    rig_.world.blocked.clear();
    Close(late);
  }
  Conclude();
  EXPECT_EQ(status_.acknowledged(), made_);
  EXPECT_THAT(status_.lost(), ::testing::Each(0));
  for (const auto& host : status_.hosts()) EXPECT_THAT(host.lost(), ::testing::Each(0));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Losses, ::testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace stitch
