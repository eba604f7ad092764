#include "cluster/results/assembly/job.h"

#include "analysis/skeleton/assemble.h"
#include "cluster/results/late/rejoin_job.h"
#include "cluster/results/store/placing.h"

namespace stitch::results {
namespace {

// Tasks are fetched in batches, each with one call to every owner.
constexpr uint64_t kMostBatchBytes = 32 << 20;
// While a batch is worked on, it takes so many times its weight: orders, parcels and trees.
constexpr uint64_t kWorkingFactor = 4;
// Smaller tasks share a thread's wake-up.
constexpr uint64_t kLeastOffloadedBytes = 1 << 20;

// Of one task.
struct Made {
  std::optional<Piece> piece;
  std::vector<Entry> loose;  // For the overlay.
  Ledger loose_ledger;
};

Made Make(const linking::Task& task, std::span<const linking::Parcel> parcels) {
  if (!task.apart) return {linking::Assemble(task, parcels)};
  linking::Parted parted = linking::AssembleApart(task, parcels);
  Made made{std::move(parted.firm)};
  if (parted.loose) {
    AddEntriesWithHead(*parted.loose, made.loose);
    made.loose_ledger = parted.loose->head.ledger;
  }
  AddRejoinInput(task, parted, made.loose);
  for (Entry& entry : made.loose) entry.loose = true;
  return made;
}

class Doing : public std::enable_shared_from_this<Doing> {
 public:
  Doing(Context& context, Job job, Cancelled cancelled, std::function<void(JobResult)> done)
      : context_(context),
        job_(std::move(job)),
        cancelled_(std::move(cancelled)),
        done_(std::move(done)),
        batch_bytes_(
            std::clamp<uint64_t>(context.room.half() / (2 * kWorkingFactor), 1, kMostBatchBytes)),
        left_(job_.tasks) {}

  void Start() {
    // Its pieces stay until all are stored.
    reserved_ = WeightOf(left_) + kWorkingFactor * WeightOf(FirstWeighing(left_, batch_bytes_));
    context_.room.Reserve(reserved_, job_.suppliers.rank,
                          [self = shared_from_this()] { self->NextBatch(); });
  }

 private:
  void NextBatch() {
    if (*cancelled_) return Fail({"the job was cancelled"});
    if (left_.empty()) return Store();
    batch_ = FirstWeighing(left_, batch_bytes_);
    left_ = left_.subspan(batch_.size());
    try {
      Order();
    } catch (const Error& error) {
      return Fail({error.what()});
    }
    errand_->Run(context_.network, [self = shared_from_this()](Setback setback) {
      setback.error.empty() ? self->Assemble() : self->Fail(std::move(setback));
    });
  }

  // On the loop, since it takes less time than a busy node's wait for a thread.
  void Order() {
    errand_.emplace(job_.suppliers);
    order_ends_ = {0};
    for (const linking::Task& task : batch_) {
      for (const linking::Order& order : task.orders) errand_->Add(order);
      order_ends_.push_back(errand_->parcels().size());
    }
  }

  void Assemble() {
    made_.assign(batch_.size(), {});
    for (size_t begin = 0, end = 0; begin < batch_.size(); begin = end) {
      end += FirstWeighing(batch_.subspan(begin), kLeastOffloadedBytes).size();
      const auto assemble = [=, this] {
        for (size_t i = begin; i < end && !*cancelled_; ++i) {
          const auto parcels = errand_->parcels().first(order_ends_[i + 1]).subspan(order_ends_[i]);
          made_[i] = Make(batch_[i], parcels);
        }
      };
      Offload(WeightOf(batch_.subspan(begin, end - begin)), assemble, [this] { Collect(); });
    }
  }

  void Collect() {
    errand_.reset();
    for (Made& made : std::exchange(made_, {})) {
      if (const std::optional<Piece>& piece = made.piece) {
        result_.heads[piece->window] += piece->head;
        AddEntries(*piece, result_.entries);
      }
      if (!made.loose.empty()) result_.heads[kLooseSum].ledger += made.loose_ledger;
      std::ranges::move(made.loose, std::back_inserter(result_.entries));
    }
    NextBatch();
  }

  void Store() {
    if (job_.partition == 0) return Finish();
    StorePartition(context_, job_.placement, job_.partition, job_.windows,
                   std::exchange(result_.entries, {}),
                   [self = shared_from_this()](const wire::PutReply& reply) {
                     self->result_.wanted = reply.wanted();
                     self->result_.error = reply.error();
                     self->result_.unstored = !reply.error().empty();
                     self->Finish();
                   });
  }

  // `then` follows the last of those that run together.
  void Offload(uint64_t bytes, Task work, Task then) {
    ++running_;
    Attempt(context_.loop, {job_.suppliers.rank, Demand::kAssemble, bytes, job_.windows.begin},
            std::move(work),
            [this, alive = shared_from_this(), then = std::move(then)](const std::string& error) {
              if (result_.error.empty()) result_.error = error;
              if (--running_ > 0) return;
              result_.error.empty() ? then() : Fail({result_.error});
            });
  }

  void Fail(Setback setback) {
    result_ = {std::move(setback)};
    Finish();
  }

  void Finish() {
    context_.room.Release(reserved_, job_.suppliers.rank);
    done_(std::move(result_));
  }

  Context& context_;
  const Job job_;
  const Cancelled cancelled_;
  const std::function<void(JobResult)> done_;
  const uint64_t batch_bytes_;
  uint64_t reserved_ = 0;
  std::span<const linking::Task> left_;
  JobResult result_;

  std::span<const linking::Task> batch_;
  std::vector<size_t> order_ends_;  // Of its tasks, after a 0.
  std::optional<Errand> errand_;
  std::vector<Made> made_;
  int running_ = 0;
};

}  // namespace

uint64_t WeightOf(std::span<const linking::Task> tasks) {
  uint64_t weight = 0;
  for (const linking::Task& task : tasks) weight += sizeof task + task.bytes;
  return weight;
}

std::span<const linking::Task> FirstWeighing(std::span<const linking::Task> tasks, uint64_t least) {
  size_t count = 0;
  for (uint64_t weight = 0; count < tasks.size() && weight < least;) {
    weight += WeightOf(tasks.subspan(count++, 1));
  }
  return tasks.first(count);
}

void DoJob(Context& context, Job job, Cancelled cancelled, std::function<void(JobResult)> done) {
  std::make_shared<Doing>(context, std::move(job), std::move(cancelled), std::move(done))->Start();
}

}  // namespace stitch::results
