#include "analysis/slice/link/inputs.h"

#include <algorithm>

namespace stitch::slice {
namespace {

constexpr size_t kMaxInputs = 256;
constexpr size_t kMaxInputsOfLoop = 2048;
constexpr uint64_t kOldestTicket = 1;

// A dispatcher's inputs are answered by other threads, so it never takes them off its list.
void DropVoidInputs(Host& host, Thread& thread) {
  std::vector<Input>& inputs = thread.link.inputs;
  const auto is_void = [&](const Input& input) { return JobOf(host, input) == nullptr; };
  while (!inputs.empty() && is_void(inputs.back())) inputs.pop_back();
  if (inputs.size() < 2) return;
  inputs.erase(inputs.begin(), std::ranges::find_if_not(inputs, is_void));
  if (inputs.size() < kMaxInputs) return;
  const Id writer = host.processes[thread.info.process].link.last_writer;
  const size_t most = writer == 0 || (thread.link.replies && thread.link.heard != 0)
                          ? kMaxInputsOfLoop
                          : kMaxInputs;
  if (inputs.size() < most) return;
  std::erase_if(inputs, is_void);
  if (inputs.size() > most * 3 / 4) inputs.erase(inputs.begin(), inputs.begin() + most / 4);
}

}  // namespace

void AddInput(Host& host, Thread& thread, Job& job) {
  if (job.link.ticket > thread.link.round && !thread.link.inputs.empty() &&
      thread.link.inputs.back().ticket == job.link.ticket) {
    return;
  }
  job.link.ticket = 0;
  DropVoidInputs(host, thread);
  job.link.ticket = host.link.tickets = std::max(host.link.tickets, kOldestTicket) + 1;
  job.link.turn = thread.link.turn;
  thread.link.inputs.emplace_back() = {job.self, job.link.ticket};
}

void AdoptErrand(Host& host, Thread& thread, Job& job) {
  if (thread.link.inbox == 0 || IsErrand(job)) return;
  Job* errand = FindInput(host, thread, thread.link.round, [&](const Job& other) {
    return IsErrand(other) && !other.parent && other.link.began >= job.last;
  });
  if (errand == nullptr) return;
  errand->link.ticket = 0;
  Attach(host, *errand, &job, Rule::kErrand);
}

void RestoreInput(Host& host, Thread& thread, Job& job) {
  DropVoidInputs(host, thread);
  job.link.ticket = kOldestTicket;
  thread.link.inputs.insert(thread.link.inputs.begin(), {job.self, job.link.ticket});
}

}  // namespace stitch::slice
