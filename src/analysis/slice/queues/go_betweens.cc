#include "analysis/slice/queues/go_betweens.h"

#include "analysis/slice/queues/chores.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

// The task runs all that waits.
void GiveAll(Host& host, Worker& fetcher, Thread& task, Nanos free_since) {
  Chore* last = ChoreOf(host, task.id);
  if (fetcher.aside.empty() || task.link.serving > (last != nullptr ? 1 : 0) ||
      (last != nullptr && HasCallOut(host, *last)))
    return;
  std::deque<Taken> batch = std::exchange(fetcher.aside, {});
  // Some may have been for a worker that took them with no rest.
  if (batch.size() > 1) fetcher.crowded = host.now;
  if (last != nullptr) EndAtRest(host, *last, free_since);
  BeginJob(host, task, fetcher.id, batch.front(), host.now);
  batch.pop_front();
  WorkerOf(host, task).batch = std::move(batch);
}

}  // namespace

Worker* FetcherBehind(Host& host, const Thread& thread) {
  IdTable<Worker>& workers = host.queues.depot().workers;
  const Worker* worker = workers.Find(thread.id);
  Worker* fetcher =
      worker != nullptr && worker->passes_on ? workers.Find(worker->fetcher) : nullptr;
  return fetcher != nullptr && !fetcher->relays ? fetcher : nullptr;
}

bool NoteGoBetween(Host& host, const Thread& waker, Thread& woken, Nanos slept) {
  Worker *from = FetcherBehind(host, waker), *to = FetcherBehind(host, woken);
  if (from != nullptr && from->id != woken.id) {
    if (to == nullptr) GiveAll(host, *from, woken, slept);
    return true;
  }
  if (to == nullptr || to->id == waker.id) return false;
  // It has waited for a free worker, and this one has come for more.
  const Worker* worker = host.queues.depot().workers.Find(waker.id);
  if (worker != nullptr && worker->fetcher == to->id)
    GiveAll(host, *to, host.threads[waker.id], host.now);
  return true;
}

void LeaveInBetween(Host& host, Chore& chore) {
  Thread& thread = host.threads[chore.fetcher];
  Worker& fetcher = WorkerOf(host, thread);
  const Nanos crowded = fetcher.crowded;
  SetAside(host, thread, chore.message);
  Retract(host, chore);
  fetcher.crowded = crowded;
  fetcher.hands_over = kSurelyHandsOver;
}

void NoteLateCalls(Host& host, const Chore& chore) {
  const OpenHop& hop = HopOf(host, chore);
  const bool awaited_some = AnyCall(host, hop.job, [&](const OpenCall& open) {
    return open.call.server != chore.message.broker && open.heard != 0 && open.heard <= hop.end;
  });
  const bool worked = HasWorked(host, chore);
  host.queues.depot().workers.ForEach([&](Worker& worker) {
    if (worker.id == chore.runner) {
      worker.passes_on = worker.id >= kFirstTaskId && !worked && !awaited_some;
      worker.has_passed_on |= worker.passes_on;
    } else if (worker.id == chore.fetcher) {
      if (chore.handed != 0 && !worked) worker.feed_depth = 0;  // That was the go-between's.
    } else if (worker.fetcher == chore.fetcher && worked && chore.handed == 0) {
      worker.passes_on = false;  // It may have run the job itself, and this task only wrote for it.
    }
  });
}

void TendGoBetween(Host& host, Thread& thread) {
  Worker* fetcher = FetcherBehind(host, thread);
  if (fetcher == nullptr || fetcher->aside.empty() ||
      host.now - fetcher->aside.front().fetched < kRestElsewhere)
    return;
  bool busy = false;
  host.queues.depot().workers.ForEach(
      [&](const Worker& worker) { busy |= worker.fetcher == fetcher->id && worker.chore != 0; });
  if (busy) return;
  const Taken message = fetcher->aside.front();
  fetcher->aside.pop_front();
  Chore& chore = BeginJob(host, thread, fetcher->id, message, message.fetched);
  HopOf(host, chore).doubts.Add(Doubt::kGuessedBounds);
  EndAtRest(host, chore, host.now);
  WorkerOf(host, thread).passes_on = false;
}

}  // namespace stitch::slice
