#include "lab/sim/nemesis.h"

#include "base/core/log.h"
#include "cluster/results/link/link_service.h"
#include "cluster/results/link/post.h"
#include "lab/sim/stranger.h"
#include "trace/protocol/methods.h"

namespace stitch::trials {
namespace {

// Long enough for every stitcher to have heard of the last restart.
constexpr Nanos kCalm = 1500 * kMillisecond;
constexpr int kMostDrains = 3;

}  // namespace

Nemesis::Nemesis(Rig& rig, Nanos duration, bool amnesia)
    : rig_(rig),
      world_(rig.world),
      end_(world_.now() + duration),
      mean_gap_(world_.Between(500 * kMillisecond, 4 * kSecond)),
      amnesia_(amnesia) {
  std::vector<Fault> all = {&Nemesis::Kill,         &Nemesis::CutPower,  &Nemesis::CutPowerAtWrite,
                            &Nemesis::CutAllPower,  &Nemesis::Pause,     &Nemesis::Partition,
                            &Nemesis::Isolate,      &Nemesis::LoseEtcd,  &Nemesis::SlowDisk,
                            &Nemesis::LoseMessages, &Nemesis::FailDisk,  &Nemesis::FillDisk,
                            &Nemesis::HoldHost,     &Nemesis::AddNode,   &Nemesis::SlowLink,
                            &Nemesis::StarveCpu,    &Nemesis::FillEtcd,  &Nemesis::LoseHost,
                            &Nemesis::CloneNode,    &Nemesis::SkewClock, &Nemesis::UsurpAddress};
  if (rig.servers.size() > 1) {
    all.insert(all.end(), {&Nemesis::Wipe, &Nemesis::RollBack, &Nemesis::FlipBit});
  }
  for (int64_t left = world_.Between(1, 7); left > 0; --left) {
    faults_.push_back(all[world_.Random() % all.size()]);
  }
  // These do harm mostly beside other faults, so they come more often, and on top.
  for (const Fault fault : {&Nemesis::DrainNode, &Nemesis::SkewClock}) {
    if (world_.Chance(0.2)) faults_.push_back(fault);
  }
  for (const Fault fault : {&Nemesis::HalfCut, &Nemesis::Straggle}) {
    if (world_.Chance(0.1)) faults_.push_back(fault);
  }
  if (world_.Chance(0.25)) faults_.push_back(&Nemesis::StrikeInMidStep);
  for (const Fault fault : {&Nemesis::CutZonesPower, &Nemesis::WipeZone}) {
    if (rig.options().zones > 0 && world_.Chance(0.5)) faults_.push_back(fault);
  }
  if (amnesia) {
    // A folder that is damaged may have lost its history too.
    std::erase(faults_, &Nemesis::FlipBit);
    faults_.push_back(&Nemesis::RollBackEtcd);
    for (const Fault fault : {&Nemesis::WipeEtcdWithAMember, &Nemesis::MoveAndRollBackEtcd}) {
      if (world_.Chance(0.5)) faults_.push_back(fault);
    }
    if (world_.Chance(0.5)) LoseLastReplies(rig.hosts[world_.Random() % rig.hosts.size()]);
  }
  Strike();
}

void Nemesis::KeepEveryHistory() {
  for (const Fault fault : {&Nemesis::DrainNode, &Nemesis::FillDisk, &Nemesis::FailDisk})
    std::erase(faults_, fault);
}

void Nemesis::Strike() {
  world_.After(world_.Between(0, 2 * mean_gap_), [this] {
    if (world_.now() >= end_) return;
    world_.running = "nemesis";
    if (world_.now() >= quiet_until_) (this->*faults_[world_.Random() % faults_.size()])();
    Strike();
  });
}

void Nemesis::UndoLater(Task undo) {
  ++active_;
  const Nanos longest = world_.Chance(0.4) ? 300 * kMillisecond : 6 * kSecond;
  world_.After(world_.Between(0, longest), [this, undo = std::move(undo)] {
    world_.running = "nemesis";
    undo();
    --active_;
    calm_since_ = world_.now();
  });
}

void Nemesis::RestartLater(Rig::Server& server) {
  UndoLater([&server] {
    if (server.machine.up() || server.gone) return;
    Log("restarts {}", server.machine.address());
    server.machine.Restart();
  });
}

void Nemesis::WhenWhole(const Task& destroy) {
  world_.running = "nemesis";
  const bool calm =
      active_ == 0 && !damaged_ && world_.now() >= std::max(calm_since_ + kCalm, quiet_until_);
  if (calm && world_.now() < end_ && Staying() > 1 && rig_.Whole()) destroy();
}

Rig::Server& Nemesis::Victim() { return rig_.servers[world_.Random() % rig_.servers.size()]; }

void Nemesis::Empty(Rig::Server& server) {
  server.machine.ReplaceDisk(sim::FakeDisk(world_));
  emptied_.insert(&server);
}

size_t Nemesis::Staying() const {
  return std::ranges::count(rig_.servers, false, &Rig::Server::draining);
}

bool Nemesis::HostsKnowAnother(const Rig::Server& server) const {
  return std::any_of(rig_.servers.begin(), rig_.servers.begin() + rig_.options().nodes,
                     [&](const Rig::Server& other) {
                       return &other != &server && !other.draining && !other.usurped;
                     });
}

void Nemesis::Kill() {
  Rig::Server& victim = Victim();
  Log("kills {}", victim.machine.address());
  victim.machine.Kill();
  RestartLater(victim);
}

void Nemesis::CutPower() {
  Rig::Server& victim = Victim();
  Log("cuts the power of {}", victim.machine.address());
  victim.machine.CutPower();
  RestartLater(victim);
}

void Nemesis::CutPowerAtWrite() {
  Rig::Server& victim = Victim();
  Log("will cut the power of {} at a write", victim.machine.address());
  victim.machine.CutPowerAtWrite(static_cast<int>(world_.Between(1, 40)));
  UndoLater([this, &victim] {
    victim.machine.disk().faults.before_write = nullptr;
    RestartLater(victim);
  });
}

void Nemesis::CutAllPower() {
  Log("cuts all power");
  for (Rig::Server& server : rig_.servers) {
    server.machine.CutPower();
    RestartLater(server);
  }
}

void Nemesis::Pause() {
  sim::Machine& machine = Victim().machine;
  Log("pauses {}", machine.address());
  machine.Pause();
  UndoLater([&machine] {
    Log("resumes {}", machine.address());
    machine.Resume();
  });
}

void Nemesis::Partition() {
  const auto any = [&]() -> std::string {
    if (world_.Chance(0.15)) return sim::kEtcd;
    if (world_.Chance(0.15)) return rig_.hosts[world_.Random() % rig_.hosts.size()].name();
    return Victim().machine.address();
  };
  const std::pair link{any(), any()};
  Log("blocks {} to {}", link.first, link.second);
  world_.blocked.insert(link);
  UndoLater([this, link] {
    Log("frees {} to {}", link.first, link.second);
    world_.blocked.erase(link);
  });
}

// Its links come back one by one.
void Nemesis::Isolate() {
  const std::string victim = Victim().machine.address();
  Log("isolates {}", victim);
  for (const Rig::Server& other : rig_.servers) {
    const std::string& peer =
        &other.machine == world_.Find(victim) ? std::string(sim::kEtcd) : other.machine.address();
    for (const auto& link : {std::pair(victim, peer), std::pair(peer, victim)}) {
      world_.blocked.insert(link);
      UndoLater([this, link] { world_.blocked.erase(link); });
    }
  }
}

void Nemesis::HalfCut() {
  const std::string victim = Victim().machine.address();
  std::vector<std::pair<std::string, std::string>> links;
  for (const Rig::Server& other : rig_.servers) {
    if (world_.Chance(0.5)) continue;
    links.emplace_back(victim, other.machine.address());
    links.emplace_back(other.machine.address(), victim);
  }
  Log("cuts {} links of {}", links.size() / 2, victim);
  world_.blocked.insert(links.begin(), links.end());
  UndoLater([this, links] {
    for (const auto& link : links) world_.blocked.erase(link);
  });
}

void Nemesis::Straggle() {
  sim::Machine& machine = Victim().machine;
  if (machine.cores == 1) return;
  Log("gives {} a noisy neighbour", machine.address());
  const int cores = std::exchange(machine.cores, 1);
  machine.cpu_sharers = static_cast<int>(2 + world_.Between(0, kSecond / 4) / machine.compute_time);
  machine.read_lag = world_.Chance(0.5) ? world_.Between(0, 2 * kSecond) : 0;
  // Twice, so that it often lasts until the cluster acts.
  UndoLater([this, &machine, cores] {
    UndoLater([&machine, cores] {
      machine.cores = cores;
      machine.cpu_sharers = 1;
      machine.read_lag = 0;
    });
  });
}

// A step takes a few milliseconds here, so a fault at any moment would seldom meet one.
void Nemesis::StrikeInMidStep() {
  constexpr std::array kMethods = {results::kStart.name,  results::kDeliver.name,
                                   results::kLink.name,   results::kLetter.name,
                                   results::kSupply.name, results::kPut.name};
  if (world_.on_call) return;
  const std::string_view awaited = kMethods[world_.Random() % kMethods.size()];
  const auto struck = std::make_shared<bool>();
  world_.on_call = [=, this](auto& from, auto& to, std::string_view method, Message&) {
    if (method != awaited || std::exchange(*struck, true)) return;
    const std::string address = world_.Chance(0.7) ? to : from;
    const auto victim =
        std::ranges::find(rig_.servers, address, [](auto& one) { return one.machine.address(); });
    if (victim == rig_.servers.end()) return;
    ++active_;
    world_.After(world_.Between(0, 5 * kMillisecond), [this, awaited, &server = *victim] {
      world_.running = "nemesis";
      Log("cuts the power of {} at {}", server.machine.address(), awaited);
      server.machine.CutPower();
      RestartLater(server);
      --active_;
    });
  };
  ++active_;
  world_.After(kSecond, [this] {
    world_.on_call = nullptr;
    --active_;
  });
}

void Nemesis::CutZonesPower() {
  const std::string zone = Victim().zone;
  Log("cuts the power of {}", zone);
  for (Rig::Server& server : rig_.servers) {
    if (server.zone != zone) continue;
    server.machine.CutPower();
    RestartLater(server);
  }
}

void Nemesis::WipeZone() {
  WhenWhole([this] {
    const std::string zone = Victim().zone;
    if (drains_ > 0 || !rig_.MayLose(zone)) return;
    Log("wipes {}", zone);
    for (Rig::Server& server : rig_.servers) {
      if (server.zone != zone) continue;
      Empty(server);
      RestartLater(server);
    }
  });
}

void Nemesis::LoseMessages() {
  Log("loses messages");
  sim::World::Faults& faults = world_.faults;
  const double chance = world_.Chance(0.5) ? 0.01 : 0.15;
  faults.lose_request = faults.lose_reply = faults.straggle = chance;
  UndoLater([&faults] { faults.lose_request = faults.lose_reply = faults.straggle = 0; });
}

void Nemesis::LoseEtcd() {
  Log("takes etcd away");
  world_.faults.etcd_away = true;
  UndoLater([this] { world_.faults.etcd_away = false; });
}

void Nemesis::SlowLink() {
  sim::Machine& machine = Victim().machine;
  Log("slows the link of {}", machine.address());
  machine.link_rate = world_.Between(5'000, 100'000);
  UndoLater([&machine] { machine.link_rate = 0; });
}

void Nemesis::SlowDisk() {
  sim::Machine& machine = Victim().machine;
  Log("slows the disk of {}", machine.address());
  machine.disk_time = world_.Between(50 * kMillisecond, 2 * kSecond);
  UndoLater([&machine] { machine.disk_time = 4 * kMillisecond; });
}

void Nemesis::FailDisk() {
  Rig::Server& victim = Victim();
  victim.disk_harmed = true;
  Log("makes the disk of {} fail", victim.machine.address());
  victim.machine.disk().faults.error = world_.Chance(0.5) ? 0.05 : 0.5;
  victim.machine.disk().faults.locked = rig_.options().seed % 3 == 1;
  UndoLater([this, &victim] {
    victim.machine.disk().faults.error = 0;
    victim.machine.disk().faults.locked = false;
    RestartLater(victim);
  });
}

void Nemesis::FillDisk() {
  Rig::Server& victim = Victim();
  victim.disk_harmed = true;
  Log("fills the disk of {}", victim.machine.address());
  sim::FakeDisk& disk = victim.machine.disk();
  disk.faults.capacity = disk.UsedBytes() + world_.Between(0, 20'000);
  UndoLater([this, &victim] {
    victim.machine.disk().faults.capacity = sim::FakeDisk::Faults().capacity;
    RestartLater(victim);
  });
}

void Nemesis::HoldHost() {
  Rig::Host& host = rig_.hosts[world_.Random() % rig_.hosts.size()];
  Log("holds {} back", host.name());
  host.lag = rig_.now();
  UndoLater([&host] { host.lag = 0; });
}

void Nemesis::StarveCpu() {
  sim::Machine& machine = Victim().machine;
  Log("leaves {} one slow core", machine.address());
  if (machine.cores == 1) return;
  const int cores = std::exchange(machine.cores, 1);
  const Nanos time = std::exchange(machine.compute_time, world_.Between(1, 300) * kMillisecond);
  UndoLater([&machine, cores, time] {
    machine.cores = cores;
    machine.compute_time = time;
  });
}

void Nemesis::FillEtcd() {
  Log("fills etcd");
  world_.faults.etcd_full = true;
  UndoLater([this] { world_.faults.etcd_full = false; });
}

void Nemesis::LoseHost() {
  // The next of the same name shows that this one is gone.
  const std::string name = fmt::format("brief-{}", world_.Random() % 3);
  Log("starts {}, which dies before its first batch", name);
  rig_.OpenAndDie(name);
}

// Only while the original can say that it runs: otherwise the copy is an old disk, like any other.
void Nemesis::CloneNode() {
  Rig::Server& victim = Victim();
  if (active_ > 0 || !victim.ready() || victim.draining) return;
  Log("starts a copy of {}", victim.machine.address());
  sim::Machine& clone = world_.AddMachine(fmt::format("clone{}", clones_++));
  NodeOptions options = rig_.options().node;
  options.address = clone.address();
  options.on_stop = [&clone](bool, const std::string& message) {
    Log("stops: {}", message);
    clone.Kill();
  };
  clone.ReplaceDisk(victim.machine.disk());
  clone.Start([options](sim::Process& process) {
    return std::make_shared<Stitcher>(process, process.disk(), process, process, options);
  });
  quiet_until_ = world_.now() + kSecond;
  world_.After(kSecond, [&clone] { clone.Kill(); });
}

void Nemesis::Wipe() {
  WhenWhole([this] {
    Rig::Server& victim = Victim();
    if (victim.draining) return;
    Log("wipes {}", victim.machine.address());
    Empty(victim);
    RestartLater(victim);
  });
}

void Nemesis::RollBack() {
  Rig::Server& victim = Victim();
  const auto old = std::make_shared<sim::FakeDisk>(victim.machine.disk());
  const Nanos age = world_.Between(100 * kMillisecond, 6 * kSecond);
  world_.After(age, [this, &victim, old, age] {
    WhenWhole([this, &victim, old, age] {
      if (victim.draining) return;
      Log("rolls {} back by {} ms", victim.machine.address(), age / kMillisecond);
      victim.machine.ReplaceDisk(*old);
      RestartLater(victim);
    });
  });
}

void Nemesis::FlipBit() {
  WhenWhole([this] {
    Rig::Server& victim = Victim();
    victim.disk_harmed = true;
    damaged_ = true;
    for (int64_t left = world_.Between(1, 8); left > 0; --left) {
      Log("flips a bit on {} in {}", victim.machine.address(), victim.machine.disk().FlipBit());
    }
    if (world_.Chance(0.5)) victim.machine.Kill();
    RestartLater(victim);
  });
}

void Nemesis::AddNode() {
  if (std::ssize(rig_.servers) >= std::max(6, rig_.options().nodes + 2)) return;
  Log("adds {}", rig_.AddServer().machine.address());
  calm_since_ = world_.now();
}

void Nemesis::DrainNode() {
  Rig::Server& victim = Victim();
  if (!HostsKnowAnother(victim)) return;
  // The last one to stay might have a damaged copy of something, or the wrong clock.
  if (victim.draining || drains_ == kMostDrains || ((damaged_ || skewed_) && Staying() == 2))
    return;
  ++drains_;
  Log("drains {}", victim.machine.address());
  // On disks that fill, it would rightly wait for room that never comes.
  rig_.Drain(victim, false, rig_.options().node.disk < NodeOptions().disk);
  RestartOnceDrained(victim);
}

// As a service manager does.
void Nemesis::RestartOnceDrained(Rig::Server& server) {
  world_.After(2 * kSecond, [this, &server] {
    if (world_.now() >= end_) return;
    if (!server.gone || server.usurped) return RestartOnceDrained(server);
    server.machine.Restart();
    UndoLater([this, &server] {
      // If etcd has lost that it left, it is still draining, and must leave again.
      const auto drains = [&] {
        const pb::ClusterStatus status = server.node().Status();
        return std::ranges::any_of(status.nodes(), [&](const pb::ClusterStatus::Node& node) {
          return node.id() == status.answered_by() && node.draining();
        });
      };
      Require(!server.ready() || (amnesia_ && drains()), "{} has joined again",
              server.machine.address());
      server.machine.Kill();
    });
  });
}

// One clock at a time is wrong.
void Nemesis::SkewClock() {
  if (std::exchange(skewed_, true)) return;
  sim::Machine& machine = Victim().machine;
  constexpr std::array<Nanos, 4> kSeconds = {7, 600, 8 * 3600, 40 * 24 * 3600};
  // Nothing shows that the only clock is fast.
  const bool fast = world_.Chance(0.5) && Staying() > 1;
  const Nanos error = kSeconds[world_.Random() % kSeconds.size()] * (fast ? kSecond : -kSecond);
  Log("sets the clock of {} by {:+} s", machine.address(), error / kSecond);
  machine.clock_error += error;
  WatchTime();
  ++active_;
  world_.After(world_.Between(0, 15 * kSecond), [this, &machine, error] {
    world_.running = "nemesis";
    Log("corrects the clock of {}", machine.address());
    machine.clock_error -= error;
    --active_;
    // By then nobody has a reading of it from before.
    world_.After(5 * kSecond, [this] { skewed_ = false; });
  });
}

void Nemesis::WatchTime() {
  if (!skewed_) return;
  rig_.AskTime(Victim(), [this, asked_at = rig_.now()](const pb::ClockReply& reply) {
    const Nanos error = reply.now() - std::clamp(reply.now(), asked_at, rig_.now());
    // A delayed beat can make it early, which only keeps batches waiting.
    Require(reply.unconfirmed() || (error < 2 * kSecond && error > -kMaxClockLead),
            "a confirmed time is wrong by {} ms", error / kMillisecond);
  });
  world_.After(100 * kMillisecond, [this] { WatchTime(); });
}

void Nemesis::UsurpAddress() {
  Rig::Server& victim = Victim();
  // If it were all that they knew, hosts would rightly take it for a cluster that was rebuilt.
  if (victim.gone || !HostsKnowAnother(victim) || std::exchange(victim.usurped, true)) return;
  Log("starts a stranger at {}", victim.machine.address());
  victim.machine.Kill();
  victim.machine.Start([this, &victim](sim::Process& process) {
    return std::make_shared<Stranger>(world_, process, victim.machine.address());
  });
  UndoLater([this, &victim] {
    Log("gives {} its address back", victim.machine.address());
    rig_.Start(victim);
  });
}

void Nemesis::SetEtcdBack(const Task& then) {
  const bool wiped = world_.Chance(0.4);
  ++active_;
  const Nanos age = wiped ? 0 : world_.Between(0, world_.Chance(0.5) ? kSecond / 2 : 8 * kSecond);
  world_.After(age, [=, this, old = wiped ? MetaTable() : world_.etcd] {
    world_.running = "nemesis";
    wiped ? Log("wipes etcd") : Log("rolls etcd back by {} ms", age / kMillisecond);
    world_.etcd = old;
    then();
    --active_;
    calm_since_ = world_.now();
  });
}

void Nemesis::RollBackEtcd() {
  SetEtcdBack([] {});
}

void Nemesis::WipeEtcdWithAMember() {
  WhenWhole([this] {
    Rig::Server& victim = Victim();
    if (drains_ > 0) return;
    const bool others_stop = world_.Chance(0.5);
    Log("wipes etcd and {}{}", victim.machine.address(), others_stop ? ", and kills all" : "");
    world_.etcd = {};
    Empty(victim);
    victim.machine.Restart();
    for (Rig::Server& server : rig_.servers) {
      if (others_stop && &server != &victim) server.machine.CutPower();
      UndoLater([this, &server] { RestartLater(server); });
    }
  });
}

// The names by which the hosts know the stitchers lead to the new addresses.
void Nemesis::MoveAndRollBackEtcd() {
  SetEtcdBack([this] {
    for (Rig::Server& server : rig_.servers) {
      // Only its address shows which disk an empty one replaces.
      if (server.draining || server.usurped || emptied_.contains(&server) || world_.Chance(0.3))
        continue;
      const std::string old = server.machine.address(), moved = old + "'";
      Log("moves {}", old);
      world_.Move(server.machine, moved);
      for (auto& [link, to] : world_.misled) to = to == old ? moved : to;
      for (const Rig::Host& host : rig_.hosts) world_.misled[{host.name(), old}] = moved;
      rig_.Start(server);
    }
  });
}

// Its stream closes, and it still has the last batches when etcd has forgotten that.
void Nemesis::LoseLastReplies(Rig::Host& host) {
  if (world_.now() >= end_) return;
  if (host.offered < host.batches.size())
    return world_.After(kMillisecond, [this, &host] { LoseLastReplies(host); });
  world_.running = "nemesis";
  Log("drops the replies to {}", host.name());
  std::vector<std::pair<std::string, std::string>> links;
  links.reserve(rig_.servers.size());
  for (const Rig::Server& server : rig_.servers)
    links.emplace_back(server.machine.address(), host.name());
  world_.blocked.insert(links.begin(), links.end());
  ++active_;
  world_.After(4 * kSecond, [this, links] {
    SetEtcdBack([this, links] {
      for (const auto& link : links) world_.blocked.erase(link);
    });
    --active_;
  });
}

}  // namespace stitch::trials
