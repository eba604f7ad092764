// Machines, the network between them and an etcd, all on one seeded scheduler.
//
//   sim::World world(seed);
//   sim::Machine& machine = world.AddMachine("node0");
//   machine.Start([](sim::Process& p) { return std::make_shared<Server>(p, p.disk(), p, p); });
//   world.RunFor(kSecond);
//   machine.CutPower();
//   machine.Restart();
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "base/runtime/meta_table.h"
#include "base/sim/fake_disk.h"
#include "base/sim/process.h"
#include "base/sim/scheduler.h"

namespace stitch::sim {

// The wall clock at the start of a simulation.
inline constexpr Nanos kEpoch = 1'800'000'000 * kSecond;
inline constexpr Nanos kForever = kEpoch;
// Stands for the MetaStore in World::blocked.
inline constexpr const char* kEtcd = "etcd";

class Machine {
 public:
  // Makes the program, which lives until its process ends.
  using Boot = std::function<std::shared_ptr<void>(Process&)>;

  Machine(World& world, std::string address);
  ~Machine();

  void Start(Boot boot = nullptr);
  // Starts the same program again, after ending it if it runs.
  void Restart();
  // Ends the process. Unsynced data stays until a later power cut, and calls to it fail at once.
  void Kill();
  // Ends the process and loses unsynced data. Calls to it time out.
  void CutPower();
  // Cuts the power just before the `count`th change to the disk from now.
  void CutPowerAtWrite(int count);
  // Nothing runs and nothing is lost, while time passes.
  void Pause(Nanos duration = kForever);
  void Resume();
  // Ends the process and swaps its disk: for an empty one, or a copy made earlier.
  void ReplaceDisk(const FakeDisk& contents);

  const std::string& address() const { return address_; }
  bool up() const { return process_ != nullptr; }
  // These change when the process ends.
  FakeDisk& disk() { return *disk_; }
  Process& process() { return *process_; }
  template <typename Program>
  Program& program() {
    return *static_cast<Program*>(process_->program_.get());
  }

  Nanos clock_error = 0;  // Added to the wall clock.
  // Its monotonic clock less the world's. Unless this is set, each process is like a new boot.
  std::optional<Nanos> steady_origin;
  Nanos disk_time = 4 * kMillisecond;     // The longest that an offloaded disk job takes,
  Nanos compute_time = 1 * kMillisecond;  // and any other.
  int cores = 0;  // With a number, jobs other than the disk's queue for that many. 0: no limit.
  int cpu_sharers = 1;  // Those jobs get one part in so many of their core.
  double quota = 1;     // And no more than this part, which the process is told.
  // If set, jobs and messages take CPU time by their size, and not by chance. Each byte then stands
  // for so many, so that small streams can fill the cores.
  double magnify = 0;
  Nanos read_lag = 0;       // The longest that a message lies unread, while timers are on time.
  int64_t link_rate = 0;    // Bytes a second each way, for messages' parts. 0: no limit.
  bool firewalled = false;  // Calls to it are lost, while its own get their replies.

 private:
  friend class Process;
  friend class World;

  World& world_;
  std::string address_;
  Boot boot_;
  std::shared_ptr<FakeDisk> disk_;
  std::shared_ptr<Process> process_;
  bool powered_ = true;
  Nanos paused_until_ = 0;
  Nanos sending_until_ = 0;
  Nanos receiving_until_ = 0;
};

class World : public Scheduler {
 public:
  struct Faults {
    Nanos least_delay = 100 * kMicrosecond;  // One way.
    Nanos most_delay = 2 * kMillisecond;
    // Chances for each call between two machines, or to etcd.
    double lose_request = 0;
    double lose_reply = 0;
    double straggle = 0;  // The call fails, yet arrives up to seconds later, behind newer ones.
    bool etcd_away = false;
    bool etcd_full = false;  // It answers reads, and fails whatever could write.
  };

  using Scheduler::Scheduler;

  Machine& AddMachine(const std::string& address);
  Machine* Find(const std::string& address);
  // Ends the machine's process, and gives the machine that address.
  void Move(Machine& machine, const std::string& address);
  // Queues a message on both machines' links, and returns how long it takes to get through them.
  Nanos Transmit(const std::string& from, const std::string& to, const Message& message);

  Faults faults;
  std::set<std::pair<std::string, std::string>> blocked;  // Nothing passes from first to second.
  // By caller and address, the machine that a call reaches instead.
  std::map<std::pair<std::string, std::string>, std::string> misled;
  MetaTable etcd;       // To roll it back, assign it an earlier copy.
  std::string running;  // The machine whose task ran last, for logs.
  // These see, and may change, each request as it is sent and each transaction as it is applied.
  std::function<void(const std::string& from, const std::string& to, std::string_view method,
                     Message& request)>
      on_call;
  std::function<void(MetaStore::Transaction&)> on_transaction;
  std::function<void(const MetaStore::Transaction&)> on_applied;

 private:
  std::map<std::string, Machine> machines_;
};

}  // namespace stitch::sim
