#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "base/runtime/runtime.h"
#include "base/sim/cpu.h"
#include "base/sim/fake_disk.h"

namespace stitch::sim {

class Machine;
class World;

// One run of a program on a Machine: its loop, network and connection to etcd.
class Process : public Loop,
                public Network,
                public MetaStore,
                public std::enable_shared_from_this<Process> {
 public:
  Process(World& world, Machine& machine, std::shared_ptr<FakeDisk> disk);
  ~Process() override;

  Nanos Wall() override;
  Usage CpuUsage() override;
  Nanos Steady() override;
  uint64_t Random() override;
  void Post(Task task) override { After(0, std::move(task)); }
  void After(Nanos delay, Task task) override;
  void Offload(Demand demand, Task work, Task done) override;

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override;
  void Handle(std::string_view method, Handler handler) override;

  void Run(Transaction transaction, std::function<void(std::optional<Outcome>)> done) override;

  FakeDisk& disk() { return *disk_; }
  const std::string& address() const { return address_; }

 private:
  friend class Machine;

  // Tasks are kept here, not in the scheduler, so that they end with the process.
  uint64_t Keep(Task task);
  void SpendOn(const Message& message);
  void WakeAfter(Nanos delay);
  void RunKept();
  void Receive(const std::string& method, Message request, Respond respond, bool remote);
  Respond ReplyPath(uint64_t call, const std::string& server);
  void Complete(uint64_t call, std::optional<Message> reply);
  bool Lost(const std::string& from, const std::string& to, double chance);
  Nanos Delay();
  Nanos ReadLagOf(const std::string& address);

  World& world_;
  Machine& machine_;
  std::string address_;
  std::shared_ptr<FakeDisk> disk_;
  bool alive_ = true;
  Nanos steady_origin_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, Task> tasks_;
  std::deque<uint64_t> due_;
  std::optional<Cpu> cpu_;
  Usage usage_;
  std::map<uint64_t, Done> calls_;
  std::map<std::string, Handler, std::less<>> handlers_;
  std::map<std::pair<std::string, Lane>, Nanos> last_arrival_;
  std::map<std::string, std::shared_ptr<bool>> hung_up_;  // As in Message, by address.
  std::shared_ptr<void> program_;
};

}  // namespace stitch::sim
