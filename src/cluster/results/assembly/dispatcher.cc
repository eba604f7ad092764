#include "cluster/results/assembly/dispatcher.h"

#include <list>

#include "cluster/results/assembly/assignment.h"

namespace stitch::results {
namespace {

constexpr Nanos kCheckPeriod = 50 * kMillisecond;
// If more jobs than one in so many are late, the cause is not their assemblers.
constexpr size_t kJobsForAHedge = 4;

std::shared_ptr<const linking::Stock> Share(Bytes excerpt) {
  return std::make_shared<linking::Stock>(linking::Stock::OfExcerpt(std::move(excerpt)));
}

// Neighbours share lots, so each partition gets a run. The first takes turns, so that all disks
// fill alike when there are few tasks.
std::map<uint32_t, std::span<const linking::Task>> Deal(std::span<const linking::Task> tasks,
                                                        uint32_t first, uint32_t partitions,
                                                        uint64_t turn) {
  if (partitions == 0) return {{0, tasks}};
  std::map<uint32_t, std::span<const linking::Task>> dealt;
  for (uint32_t left = partitions; left > 0; --left) {
    const auto run = FirstWeighing(tasks, (WeightOf(tasks) + left - 1) / left);
    dealt[first + (turn + left) % partitions] = run;
    tasks = tasks.subspan(run.size());
  }
  return dealt;
}

// The making of what is held after a step.
struct Carry {
  void Order() {
    for (const auto& [lot, ids] : waiting) {
      if (!before->contains(lot)) errand.Add(linking::OrderOfExcerpt(lot, ids));
    }
  }
  void Take() {
    for (auto parcel = errand.parcels().begin(); const auto& [lot, ids] : waiting) {
      const auto held = before->find(lot);
      if (held == before->end()) {
        // A copy, or one that waits for long would keep the whole reply.
        stocks[lot] = Share(Bytes(std::string(parcel++->of_requests.view())));
      } else {
        const linking::Stock& stock = *held->second;
        stocks[lot] = stock.Outgrows(ids.size()) ? Share(stock.Excerpt(ids)) : held->second;
      }
    }
  }

  linking::HopsByLot waiting;
  std::shared_ptr<const HeldStocks> before;
  Errand errand;
  HeldStocks stocks;
};

}  // namespace

class Dispatcher::Work {
 public:
  Work(Context& context, linking::Excerpts waiting) : context_(context) {
    const auto held = std::make_shared<HeldStocks>();
    const auto index = [held, waiting = std::move(waiting)] {
      for (const auto& [lot, excerpt] : waiting) (*held)[lot] = Share(excerpt);
    };
    Offload(Rank::kFresh, index, [this, held] { Hold(held); });
  }
  ~Work() { Charge(0); }

  void Run(Step step, std::function<void(Outcome)> done) {
    steps_.emplace_back(std::move(step), std::move(done));
    Advance();
  }
  void WhenHeld(std::function<void(std::shared_ptr<const HeldStocks>)> next) {
    when_held_ = std::move(next);
    Advance();
  }

 private:
  struct Running {
    Step step;
    std::function<void(Outcome)> done;
    Outcome outcome;
    bool begun = false;
    bool carried = false;
    size_t hedges = 0;  // At most, at a time.
    std::map<uint32_t, Assignment> jobs;
  };

  void Advance() {
    const auto next = std::ranges::find(steps_, false, &Running::begun);
    if (held_ && next != steps_.end() && failure_.error.empty()) Begin(*next);
    if (held_ && when_held_ && failure_.error.empty()) std::exchange(when_held_, nullptr)(held_);
    while (!steps_.empty()) {
      Running& first = steps_.front();
      if (!first.carried || !first.jobs.empty()) {
        if (failure_.error.empty()) return;
        first.outcome.error = failure_.error;
        first.outcome.silent = failure_.silent;
      }
      context_.loop.Post(lifetime_.Guard(
          [done = std::move(first.done), outcome = std::make_shared<Outcome>(std::move(
                                             first.outcome))] { done(std::move(*outcome)); }));
      steps_.pop_front();
    }
  }

  void Begin(Running& running) {
    Step& step = running.step;
    running.begun = true;
    if (!step.borrowed.empty()) Borrow(std::move(step.borrowed));
    const Suppliers suppliers{std::exchange(held_, nullptr),
                              std::make_shared<LotSources>(std::move(step.sources)), step.seam,
                              step.rank, step.patience};
    const auto plan = std::make_shared<const linking::Plan>(std::move(step.plan));
    const uint32_t partitions = step.assemblers.size();
    for (const auto& [partition, tasks] : Deal(*plan, step.first_partition, partitions, turn_++)) {
      running.jobs.try_emplace(
          partition, context_, crew_,
          Job{plan, tasks, suppliers, step.placement, partition, step.windows},
          partition == 0 ? "" : step.assemblers[partition - step.first_partition],
          [this, &running, partition](JobResult result) {
            Finished(running, partition, std::move(result));
          });
    }
    running.hedges = 1 + running.jobs.size() / kJobsForAHedge;
    if (partitions > 0) Watch();
    CarryOver(running, suppliers);
  }

  void Borrow(HeldStocks borrowed) {
    const auto held = std::make_shared<HeldStocks>(*held_);
    held->merge(borrowed);
    held_ = held;
  }

  void CarryOver(Running& running, const Suppliers& suppliers) {
    const auto carry =
        std::make_shared<Carry>(std::move(running.step.waiting), suppliers.held, Errand(suppliers));
    const auto hold = [this, &running, carry] {
      for (const auto& [lot, stock] : carry->stocks) running.outcome.waiting[lot] = stock->bytes();
      running.carried = true;
      Hold(std::make_shared<HeldStocks>(std::move(carry->stocks)));
    };
    const auto fetched = [=, this, rank = suppliers.rank](const Setback& setback) {
      if (!setback.error.empty()) return Fail(setback);
      Offload(rank, [carry] { carry->Take(); }, hold);
    };
    try {
      carry->Order();
    } catch (const Error& error) {
      return context_.loop.Post(
          carrying_.Guard([this, setback = Setback{error.what()}] { Fail(setback); }));
    }
    carry->errand.Run(context_.network, carrying_.Guard(fetched));
  }

  void Hold(std::shared_ptr<const HeldStocks> held) {
    held_ = std::move(held);
    uint64_t bytes = 0;
    for (const auto& [lot, stock] : *held_) bytes += stock->MemoryBytes();
    Charge(bytes);
    Advance();
  }

  void Finished(Running& running, uint32_t partition, JobResult result) {
    Raise(running.outcome.wanted, result.wanted);
    if (!result.error.empty()) return Fail(result);
    running.jobs.erase(partition);
    for (const auto& [window, head] : result.heads) running.outcome.heads[window] += head;
    if (partition == 0) running.outcome.entries = std::move(result.entries);
    Advance();
  }

  void Fail(const Setback& setback) {
    failure_ = setback;
    carrying_.Reset();
    Advance();
  }

  void Watch() {
    if (std::exchange(watching_, true)) return;
    context_.loop.After(kCheckPeriod, lifetime_.Guard([this] {
      watching_ = false;
      for (Running& running : steps_) {
        size_t hedged = 0;
        for (const auto& [partition, job] : running.jobs) hedged += job.hedged();
        for (auto& [partition, job] : running.jobs) {
          hedged -= job.hedged();
          job.Check(hedged < running.hedges);
          hedged += job.hedged();
          Watch();
        }
      }
    }));
  }

  void Offload(Rank rank, Task work, Task then) {
    Attempt(context_.loop, {rank, Demand::kAssemble}, std::move(work),
            carrying_.Guard([this, then = std::move(then)](const std::string& error) {
              error.empty() ? then() : Fail({error});
            }));
  }

  void Charge(uint64_t bytes) {
    context_.budget.Add(Budget::kResultMemory,
                        static_cast<int64_t>(bytes - std::exchange(charged_, bytes)));
  }

  Context& context_;
  Crew crew_{context_};
  std::list<Running> steps_;
  std::shared_ptr<const HeldStocks> held_;  // Null while a step carries it over.
  std::function<void(std::shared_ptr<const HeldStocks>)> when_held_;
  uint64_t charged_ = 0;
  uint64_t turn_ = context_.loop.Random() >> 1;
  Setback failure_;
  bool watching_ = false;
  Lifetime carrying_;
  Lifetime lifetime_;
};

Dispatcher::Dispatcher(Context& context, linking::Excerpts waiting)
    : work_(std::make_unique<Work>(context, std::move(waiting))) {}

Dispatcher::~Dispatcher() = default;

void Dispatcher::Run(Step step, std::function<void(Outcome)> done) {
  work_->Run(std::move(step), std::move(done));
}

void Dispatcher::WhenHeld(std::function<void(std::shared_ptr<const HeldStocks>)> next) {
  work_->WhenHeld(std::move(next));
}

}  // namespace stitch::results
