#include "cluster/results/assembly/assignment.h"

#include "cluster/results/assembly/assembler.h"

namespace stitch::results {
namespace {

// A job is late after twice its expected time, and so much more.
constexpr Nanos kGrace = 150 * kMillisecond;
// Spare time comes and goes, and a second try would take more of it.
constexpr Nanos kGraceIfNotFresh = 4 * kSecond;
// After so many tries, this node does it.
constexpr size_t kMostChosen = 2;
// Late jobs are given out again long before, so this only bounds what a lost call leaves behind.
constexpr Nanos kLeastTimeout = 60 * kSecond;
constexpr Nanos kProbeTimeout = 200 * kMillisecond;

}  // namespace

Assignment::Assignment(Context& context, Crew& crew, Job job, std::string favourite,
                       std::function<void(JobResult)> done)
    : context_(context),
      crew_(crew),
      job_(std::make_shared<Job>(std::move(job))),
      favourite_(std::move(favourite)),
      weight_(WeightOf(job_->tasks)),
      done_(std::move(done)) {
  GiveOut();
}

void Assignment::GiveOut() {
  if (job_->partition == 0 || job_->tasks.empty() || tried_.size() >= kMostChosen) {
    return GiveTo(context_.options.address);
  }
  GiveTo(crew_.Choose(favourite_, tried_, weight_));
}

void Assignment::GiveTo(const std::string& address) {
  if (std::ranges::count(tried_, address) > 0) return;
  tried_.push_back(address);
  crew_.Began(address, weight_);
  Try& one = tries_.emplace_back(Try{address, context_.loop.Random(), context_.loop.Steady()});
  if (address != context_.options.address) return Send(one);
  one.cancelled = std::make_shared<std::atomic<bool>>();
  DoJob(context_, *job_, one.cancelled,
        lifetime_.Guard([this, id = one.id](JobResult result) { Ended(id, std::move(result)); }));
}

void Assignment::Send(const Try& one) {
  const auto request = std::make_shared<Letter<wire::AssembleRequest>>();
  const auto replied = [this, id = one.id](const Letter<wire::AssembleReply>& reply) {
    JobResult result;
    try {
      result = DecodeResult(reply.head);
    } catch (const Error& error) {
      result.error = error.what();
    }
    Ended(id, std::move(result));
  };
  const auto call = [=, this](const std::string& error) {
    if (!error.empty()) return Ended(one.id, {{error}});
    const Nanos timeout = kLeastTimeout + 10 * crew_.Expected(weight_, job_->suppliers.rank);
    request->head.set_job(one.id);
    request->head.set_timeout_ns(timeout);
    CallOne(context_.network, one.address, Ranked(kAssemble, job_->suppliers.rank),
            std::move(*request), timeout, lifetime_.Guard(replied));
  };
  Transcode(
      context_.loop, weight_, job_->suppliers.rank,
      [request, job = job_] { *request = EncodeJob(*job); }, lifetime_.Guard(call));
}

void Assignment::Check(bool may_hedge) {
  if (tries_.empty()) return;
  const Try& last = tries_.back();
  const Rank rank = job_->suppliers.rank;
  const Nanos limit =
      2 * crew_.Expected(weight_, rank) + (rank == Rank::kFresh ? kGrace : kGraceIfNotFresh);
  const bool late = context_.loop.Steady() - last.began > limit && !context_.view.Starved();
  if (!crew_.IsLive(last.address) || (late && (may_hedge || hedged()))) GiveOut();
}

void Assignment::Ended(uint64_t id, JobResult result) {
  const auto found = std::ranges::find(tries_, id, &Try::id);
  if (result.error.empty()) {
    for (auto older = tries_.begin(); older != found; ++older) crew_.Shun(older->address);
    if (!job_->tasks.empty()) {
      crew_.Succeeded(found->address, weight_, job_->suppliers.rank,
                      context_.loop.Steady() - found->began);
    }
  }
  const Try one = std::move(*found);
  tries_.erase(found);
  crew_.Ended(one.address, weight_);
  if (result.error.empty() || one.cancelled) return Finish(std::move(result));
  if (!result.silent.empty()) return Doubt(one.address, std::move(result));
  if (!result.unstored) crew_.Shun(one.address);
  if (!tries_.empty()) return;
  // If the disks fail this node too, the fault is theirs.
  result.unstored ? GiveTo(context_.options.address) : GiveOut();
}

// It may be the assembler that is cut off, and not the owners.
void Assignment::Doubt(const std::string& address, JobResult result) {
  const auto decide = [=, this](const Replies<wire::Status>& replies) {
    if (!replies.error.empty()) return Finish(result);
    crew_.Shun(address);
    GiveTo(context_.options.address);
  };
  CallAll(context_.network, kSupply, ToEach(result.silent, wire::SupplyRequest()), kProbeTimeout,
          lifetime_.Guard(decide));
}

void Assignment::Finish(JobResult result) {
  CancelAll();
  const auto done = done_;
  done(std::move(result));
}

void Assignment::CancelAll() {
  lifetime_.Reset();
  for (const Try& one : std::exchange(tries_, {})) {
    crew_.Ended(one.address, weight_);
    if (one.cancelled) {
      *one.cancelled = true;
      continue;
    }
    wire::CancelRequest request;
    request.set_job(one.id);
    // Destructors make no calls, since the network may be gone.
    context_.loop.Post([&network = context_.network, address = one.address, request] {
      network.Tell(address, kCancelJob.lane, kCancelJob.name, Pack(request), kSecond);
    });
  }
}

}  // namespace stitch::results
