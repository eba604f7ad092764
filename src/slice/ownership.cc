#include "slice/ownership.h"

#include <algorithm>

#include "slice/jobs.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxInputs = 256;

Job* JobOf(const Host& host, const Input& input) {
  Job* job = LiveJob(host, input.job);
  return job != nullptr && job->ticket == input.ticket ? job : nullptr;
}

// The oldest of the thread's inputs after `ticket` that passes `test`.
template <typename Test>
Job* FindInput(const Host& host, const Thread& thread, uint64_t ticket, Test test) {
  auto input = thread.inputs.end();
  while (input != thread.inputs.begin() && input[-1].ticket > ticket) --input;
  for (; input != thread.inputs.end(); ++input) {
    Job* job = JobOf(host, *input);
    if (job != nullptr && test(*job)) return job;
  }
  return nullptr;
}

bool Any(const Job&) { return true; }

// A dispatcher's inputs are answered by other threads, so it never takes them off its list.
void DropVoidInputs(const Host& host, Thread& thread) {
  std::vector<Input>& inputs = thread.inputs;
  while (!inputs.empty() && JobOf(host, inputs.back()) == nullptr) inputs.pop_back();
  if (inputs.size() < kMaxInputs) return;
  std::erase_if(inputs, [&](const Input& input) { return JobOf(host, input) == nullptr; });
  if (inputs.size() > kMaxInputs * 3 / 4) inputs.erase(inputs.begin(), inputs.begin() + 64);
}

Job* CurrentJob(const Host& host, const Thread& thread) {
  return thread.marked > host.last_gap ? LiveJob(host, thread.job) : nullptr;
}

// Whether the job can have been for `hop`: some of it came after the request was read.
bool CanServe(const Job& job, const OpenHop& hop) { return !job.hop && job.last >= hop.read; }

// Whether it was all done after the request was read, as is needed to move it from another hop.
bool BeganAfter(const Host& host, const Job& job, const OpenHop& hop) {
  const Nanos start = job.calls.empty() ? job.last : host.calls.Find(job.calls[0])->call.start;
  return start >= hop.read;
}

Job* FindReplyJob(Host& host, const Thread& thread, OpenHop& hop) {
  const auto own = [&](Job& job) { return HopOf(host, job) == &hop; };
  const auto free = [&](Job& job) {
    if (!CanServe(job, hop)) return false;
    return !job.parent || (hop.serving && BeganAfter(host, job, hop));
  };
  if (hop.serving) {
    if (Job* job = FindInput(host, thread, thread.round, own)) return job;
  }
  Job* current = thread.marked > host.last_gap ? host.jobs.Find(thread.job) : nullptr;
  if (current != nullptr && own(*current) && thread.resumed == 0) return current;
  if (hop.serving) {
    if (Job* job = FindInput(host, thread, thread.round, free)) return job;
  }
  current = CurrentJob(host, thread);
  const bool elsewhere = thread.resumed != 0 && thread.reads_requests;
  if (current != nullptr && (own(*current) || (!elsewhere && free(*current)))) return current;
  if (!hop.serving) return nullptr;
  // Work that a pool handed back may wait over several rounds.
  return FindInput(host, thread, 0, [&](Job& job) { return job.thread != thread.id && free(job); });
}

// `job` is the hop's after all. What was taken for the hop's in its place goes where `job` was.
void Swap(Host& host, Job& job, OpenHop& hop) {
  Job& first = *host.jobs.Find(hop.job);
  OpenHop* other = HopOf(host, job);
  Job* other_first = other != nullptr ? host.jobs.Find(other->job) : nullptr;
  const auto guesses = first.children;
  for (const Ref<Job> ref : guesses) {
    Job& guess = *host.jobs.Find(ref);
    const Thread* worker = host.threads.Find(guess.thread);
    const bool busy = guess.waiting > 0 || guess.ticket != 0 ||
                      (worker != nullptr && worker->job == ref && worker->attached);
    if (guess.confirmed || (!busy && guess.last <= job.start)) continue;
    const bool fits = other != nullptr && BeganAfter(host, guess, *other);
    guess.sure = false;
    Reparent(host, guess, fits ? other_first : nullptr);
  }
  if (job.parent) job.sure = false;
  Reparent(host, job, &first);
  if (other != nullptr && other_first->children.empty()) {
    if (Thread* reader = host.threads.Find(other->reader)) {
      reader->inputs.insert(reader->inputs.begin(), {other->job, other_first->ticket = 1});
      DropVoidInputs(host, *reader);
    }
  }
}

// A proxy may hand the connection that one request has just freed to another, before it replies to
// the first. That call was begun in this very round, so the reply cannot have given up on it.
void ReleaseFreshCall(Host& host, const Thread& thread, Job& job) {
  if (job.waiting == 0 || job.calls.size() < 2 || thread.serving < 2) return;
  OpenCall& call = *host.calls.Find(job.calls.back());
  if (call.call.end != 0 || call.call.start < thread.woken) return;
  Job* waiter = FindInput(host, thread, 0, [&](Job& other) {
    return other.hop && &other != &RootOf(host, job) && other.start <= call.call.start;
  });
  if (waiter == nullptr) return;
  waiter->ticket = 0;
  Job& moved = AddJob(host, thread, waiter);
  job.calls.pop_back();
  --job.waiting;
  moved.calls.push_back(call.self);
  moved.waiting = 1;
  call.job = moved.self;
}

}  // namespace

void AddInput(Host& host, Thread& thread, Job& job) {
  if (job.ticket > thread.round && !thread.inputs.empty() &&
      thread.inputs.back().ticket == job.ticket) {
    return;
  }
  job.ticket = 0;
  DropVoidInputs(host, thread);
  // Ticket 1 is kept for inputs that go back to the front.
  host.tickets = std::max<uint64_t>(host.tickets, 1) + 1;
  thread.inputs.push_back({job.self, job.ticket = host.tickets});
}

Choice ChooseJob(Host& host, Thread& thread) {
  DropVoidInputs(host, thread);
  Job* current = CurrentJob(host, thread);
  Job* job = FindInput(host, thread, thread.round, Any);
  if (job == nullptr && thread.resumed == 0) job = current;
  const bool direct = job != nullptr;
  if (job == nullptr) job = FindInput(host, thread, 0, Any);
  if (job == nullptr) job = current;
  if (job == nullptr) return {};
  job->ticket = 0;
  return {job, direct && job == current && thread.serving <= 1};
}

Job* JobForCall(Host& host, Thread& thread) {
  const auto [job, sure] = ChooseJob(host, thread);
  if (job != nullptr && !job->hop) {
    job->sure &= sure && job->thread == thread.id;
    return job;
  }
  if (job != nullptr) {
    Job& child = AddJob(host, thread, job);
    child.sure = sure && thread.serving == 1;
    return &child;
  }
  // The thread that read a request and has only just written to its client is still at it.
  Job* last = thread.resumed == 0 ? host.jobs.Find(thread.job) : nullptr;
  const OpenHop* hop = last != nullptr ? HopOf(host, *last) : nullptr;
  if (hop != nullptr && hop->reader == thread.id) {
    if (!last->hop && !last->confirmed) return last;
    return &AddJob(host, thread, host.jobs.Find(hop->job));
  }
  if (host.processes[thread.info.process].serving == 0) return nullptr;
  Job& unknown = AddJob(host, thread, nullptr);
  // With no sleep since its last reply, nothing marks where the worker took the next request.
  unknown.sure = thread.resumed != 0 && !thread.reads_requests;
  return &unknown;
}

void ClaimForReply(Host& host, Thread& thread, OpenHop& hop) {
  Job* job = FindReplyJob(host, thread, hop);
  if (job == nullptr) {
    job = host.jobs.Find(hop.job);
  } else if (HopOf(host, *job) != &hop) {
    Swap(host, *job, hop);
  }
  if (hop.serving) ReleaseFreshCall(host, thread, *job);
  job->sure &= job->thread == thread.id && thread.serving <= 1;
  job->confirmed = true;
  job->ticket = 0;
  thread.replies = true;
  thread.forked = false;
  MarkOutput(host, thread, *job);
}

void StopServing(Host& host, OpenHop& hop) {
  if (!std::exchange(hop.serving, false)) return;
  if (Thread* reader = host.threads.Find(hop.reader)) reader->serving -= reader->serving > 0;
  Process& process = host.processes[hop.process];
  process.serving -= process.serving > 0;
}

}  // namespace stitch::slice
