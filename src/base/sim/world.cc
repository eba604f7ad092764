#include "base/sim/world.h"

#include "base/core/error.h"

namespace stitch::sim {

Machine::Machine(World& world, std::string address)
    : world_(world), address_(std::move(address)), disk_(std::make_shared<FakeDisk>(world)) {}

Machine::~Machine() {
  if (process_) process_->alive_ = false;
}

void Machine::Start(Boot boot) {
  boot_ = std::move(boot);
  Restart();
}

void Machine::Restart() {
  Kill();
  powered_ = true;
  const auto process = process_ = std::make_shared<Process>(world_, *this, disk_);
  if (boot_) process->program_ = boot_(*process);
}

void Machine::Kill() {
  if (!process_) return;
  // The process may be in the middle of a task. It finishes that unheard, on a disk of its own.
  process_->alive_ = false;
  for (const auto& [server, hung_up] : process_->hung_up_) {
    *hung_up = powered_ && !world_.blocked.contains({address_, server});
  }
  std::exchange(disk_, std::make_shared<FakeDisk>(*disk_))->faults.before_write = nullptr;
  world_.After(0, [ended = std::exchange(process_, nullptr)] {});
  paused_until_ = 0;
}

void Machine::CutPower() {
  powered_ = false;
  Kill();
  disk_->faults.before_write = nullptr;
  disk_->LosePower();
}

void Machine::CutPowerAtWrite(int count) {
  disk_->faults.before_write = [this, left = std::make_shared<int>(count)] {
    if (--*left == 0) CutPower();
  };
}

void Machine::Pause(Nanos duration) { paused_until_ = world_.now() + duration; }

void Machine::Resume() {
  paused_until_ = 0;
  if (process_) process_->WakeAfter(0);
}

void Machine::ReplaceDisk(const FakeDisk& contents) {
  auto disk = std::make_shared<FakeDisk>(contents);
  disk->faults = disk_->faults;
  disk->made_at = world_.now();
  Kill();
  disk_ = std::move(disk);
}

Machine& World::AddMachine(const std::string& address) {
  const auto [at, added] = machines_.try_emplace(address, *this, address);
  STITCH_CHECK(added);
  return at->second;
}

void World::Move(Machine& machine, const std::string& address) {
  machine.Kill();
  auto entry = machines_.extract(machine.address_);
  entry.key() = machine.address_ = address;
  STITCH_CHECK(machines_.insert(std::move(entry)).inserted);
}

Nanos World::Transmit(const std::string& from, const std::string& to, const Message& message) {
  int64_t bytes = 0;
  for (const Bytes& part : message.parts) bytes += std::ssize(part);
  Machine* receiver = Find(to);
  if (bytes == 0 || from == to || receiver == nullptr) return 0;
  const auto occupy = [&](Nanos& until, int64_t rate) {
    return rate == 0 ? now() : until = std::max(until, now()) + bytes * kSecond / rate;
  };
  Machine& sender = *Find(from);
  return std::max(occupy(sender.sending_until_, sender.link_rate),
                  occupy(receiver->receiving_until_, receiver->link_rate)) -
         now();
}

Machine* World::Find(const std::string& address) {
  const auto found = machines_.find(address);
  return found == machines_.end() ? nullptr : &found->second;
}

}  // namespace stitch::sim
