#include "base/sim/process.h"

#include <algorithm>
#include <cmath>

#include "base/core/error.h"
#include "base/sim/world.h"

namespace stitch::sim {
namespace {

constexpr Nanos kLongestStraggle = 4 * kSecond;
constexpr Nanos kEtcdTimeout = 2 * kSecond;

}  // namespace

Process::Process(World& world, Machine& machine, std::shared_ptr<FakeDisk> disk)
    : world_(world),
      machine_(machine),
      address_(machine.address()),
      disk_(std::move(disk)),
      steady_origin_(machine.steady_origin.value_or(world.Between(kSecond, 1000 * kSecond))),
      cpu_(std::in_place, *this, machine) {}

Process::~Process() {
  // Callbacks may hold parts of the program, so they go first.
  std::exchange(tasks_, {}).clear();
  std::exchange(calls_, {}).clear();
  cpu_.reset();
  handlers_.clear();
  program_.reset();
}

Nanos Process::Wall() { return kEpoch + world_.now() + machine_.clock_error; }
Nanos Process::Steady() { return steady_origin_ + world_.now(); }
uint64_t Process::Random() { return world_.Random(); }

uint64_t Process::Keep(Task task) {
  tasks_[next_id_] = std::move(task);
  return next_id_++;
}

void Process::After(Nanos delay, Task task) {
  if (!alive_) return;
  world_.After(delay, [weak = weak_from_this(), id = Keep(std::move(task))] {
    const auto self = weak.lock();
    if (!self) return;
    self->due_.push_back(id);
    if (self->due_.size() == 1) self->RunKept();
  });
}

void Process::WakeAfter(Nanos delay) {
  world_.After(delay, [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->RunKept();
  });
}

void Process::RunKept() {
  while (alive_ && !due_.empty()) {
    const Nanos pause =
        std::max(machine_.paused_until_ - world_.now(), cpu_->loop_free_at() - Steady());
    if (pause > 0) return WakeAfter(pause);
    const auto task = tasks_.extract(due_.front());
    due_.pop_front();
    world_.running = address_;
    task.mapped()();
  }
}

void Process::Offload(Demand demand, Task work, Task done) {
  if (!alive_) return;
  const bool sized = machine_.magnify > 0;
  if (sized) demand.bytes = std::llround(machine_.magnify * static_cast<double>(demand.bytes));
  const Nanos cost = CostOf(demand.kind, demand.bytes);
  const bool on_disk = demand.kind == Demand::kDisk;
  if (sized && (on_disk || demand.IsShort())) cpu_->Spend(cost);
  if (demand.IsShort()) {
    return Post([work = std::move(work), done = std::move(done)] {
      work();
      done();
    });
  }
  if (!on_disk && machine_.cores > 0) {
    return cpu_->Run(
        demand, [=, this] { return sized ? cost : world_.Between(0, machine_.compute_time); },
        [=, this, offered = world_.now(), work = std::move(work),
         done = std::move(done)](Nanos cpu) {
          usage_.Add(demand, cpu, world_.now() - offered - cpu);
          if (alive_) work();
          if (alive_) done();
        });
  }
  const Nanos half = (on_disk ? machine_.disk_time : machine_.compute_time) / 2;
  After(world_.Between(0, half),
        [this, half, work = std::move(work), done = std::move(done)]() mutable {
          work();
          After(world_.Between(0, half), std::move(done));
        });
}

void Process::SpendOn(const Message& message) {
  if (machine_.magnify == 0) return;
  double bytes = 0;
  for (const Bytes& part : message.parts) bytes += static_cast<double>(part.size());
  cpu_->Spend(CostOfAMessage(message.head.size() + std::llround(machine_.magnify * bytes)));
}

// As where the kernel does not tell what others take.
Loop::Usage Process::CpuUsage() {
  usage_.quota = usage_.cores = machine_.quota * std::max(machine_.cores, 1);
  usage_.cpu = cpu_->used();
  return usage_;
}

void Process::Call(const std::string& address, Lane lane, std::string_view method, Message request,
                   Nanos timeout, Done done) {
  if (!alive_) return;
  if (const auto other = world_.misled.find({address_, address}); other != world_.misled.end()) {
    return Call(other->second, lane, method, std::move(request), timeout, std::move(done));
  }
  if (world_.on_call) world_.on_call(address_, address, method, request);
  if (address != address_) SpendOn(request);
  std::shared_ptr<bool>& hung_up = hung_up_[address];
  request.hung_up = hung_up = hung_up ? hung_up : std::make_shared<bool>();
  const uint64_t call = next_id_++;
  calls_[call] = std::move(done);
  const auto fail = [this, call] { Complete(call, std::nullopt); };
  After(timeout, fail);
  if (Lost(address_, address, world_.faults.lose_request)) return;

  Nanos delay = Delay() + world_.Transmit(address_, address, request) + ReadLagOf(address);
  if (address != address_ && world_.Chance(world_.faults.straggle)) {
    After(delay, fail);
    delay += world_.Between(0, kLongestStraggle);
  } else {
    Nanos& arrival = last_arrival_[{address, lane}];
    arrival = std::max(arrival, world_.now() + delay);
    delay = arrival - world_.now();
  }
  world_.After(
      delay, [&world = world_, weak = weak_from_this(), address, fail, method = std::string(method),
              request = std::move(request), respond = ReplyPath(call, address)]() mutable {
        Machine* server = world.Find(address);
        if (server != nullptr && server->firewalled && weak.lock() != server->process_) return;
        if (server != nullptr && server->up()) {
          server->process().Receive(method, std::move(request), std::move(respond),
                                    weak.lock() != server->process_);
        } else if (const auto self = weak.lock(); self && (server == nullptr || server->powered_)) {
          self->After(self->Delay(), fail);
        }
      });
}

Network::Respond Process::ReplyPath(uint64_t call, const std::string& server) {
  return [weak = weak_from_this(), call, server](Message reply) {
    const auto self = weak.lock();
    if (!self || self->Lost(server, self->address_, self->world_.faults.lose_reply)) return;
    const Nanos delay = self->Delay() + self->world_.Transmit(server, self->address_, reply) +
                        self->ReadLagOf(self->address_);
    self->After(delay, [caller = self.get(), call, server, reply = std::move(reply)]() mutable {
      if (server != caller->address_) caller->SpendOn(reply);
      caller->Complete(call, std::move(reply));
    });
  };
}

void Process::Receive(const std::string& method, Message request, Respond respond, bool remote) {
  if (remote) SpendOn(request);
  Post(
      [this, method, remote, request = std::move(request), respond = std::move(respond)]() mutable {
        const auto handler = handlers_.find(method);
        if (handler == handlers_.end()) return;
        handler->second(std::move(request),
                        [this, remote, respond = std::move(respond)](Message reply) {
                          if (alive_ && remote) SpendOn(reply);
                          if (alive_) respond(std::move(reply));
                        });
      });
}

void Process::Complete(uint64_t call, std::optional<Message> reply) {
  if (const auto pending = calls_.extract(call)) pending.mapped()(std::move(reply));
}

void Process::Handle(std::string_view method, Handler handler) {
  handlers_[std::string(method)] = std::move(handler);
}

void Process::Run(Transaction transaction, std::function<void(std::optional<Outcome>)> done) {
  if (!alive_) return;
  STITCH_CHECK(transaction.writes.size() <= 100);  // etcd takes 128 operations.
  const World::Faults& faults = world_.faults;
  if (faults.etcd_full && !transaction.writes.empty()) {
    return After(Delay(), [done = std::move(done)] { done(std::nullopt); });
  }
  const bool arrives = !faults.etcd_away && !Lost(address_, kEtcd, faults.lose_request);
  const bool straggles = world_.Chance(faults.straggle);
  const bool answered = arrives && !straggles && !Lost(kEtcd, address_, faults.lose_reply);
  const Nanos delay = straggles ? world_.Between(0, kLongestStraggle) : Delay();
  const auto outcome = std::make_shared<std::optional<Outcome>>();
  if (arrives) {
    world_.After(delay, [&world = world_, transaction = std::move(transaction), outcome]() mutable {
      if (world.on_transaction) world.on_transaction(transaction);
      *outcome = world.etcd.Apply(transaction);
      if (world.on_applied && (*outcome)->applied) world.on_applied(transaction);
    });
  }
  After(answered ? delay + Delay() : world_.Between(kMillisecond, kEtcdTimeout),
        [answered, outcome, done = std::move(done)] {
          done(answered ? std::move(*outcome) : std::nullopt);
        });
}

bool Process::Lost(const std::string& from, const std::string& to, double chance) {
  return from != to && (world_.blocked.contains({from, to}) || world_.Chance(chance));
}

Nanos Process::ReadLagOf(const std::string& address) {
  const Machine* reader = world_.Find(address);
  return reader != nullptr && reader->read_lag > 0 ? world_.Between(0, reader->read_lag) : 0;
}

Nanos Process::Delay() {
  return world_.Between(world_.faults.least_delay, world_.faults.most_delay);
}

}  // namespace stitch::sim
