#include "analysis/slice/queues/chores.h"

#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/link/claim.h"
#include "analysis/slice/link/workers.h"
#include "analysis/slice/queues/go_betweens.h"
#include "analysis/slice/queues/notices.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/endpoint.h"

namespace stitch::slice {
namespace {

constexpr size_t kMostHeld = 1 << 16;

Chore& AddChore(Host& host, const Thread& runner, const Taken& message, Nanos start) {
  Depot& depot = host.queues.depot();
  depot.begun = std::exchange(depot.began, host.now) == host.now ? depot.begun + 1 : 0;
  OpenHop& hop = host.hops.Add();
  Job& job = AddJob(host, runner, nullptr, {});
  job.hop = hop.self;
  hop.job = job.self;
  hop.process = runner.info.process;
  hop.reader = runner.id;
  // No call has this link, which only tells the job from others.
  hop.link = {Mix(Mix(message.mark, host.now), runner.info.tid) & ~uint64_t{1}, depot.begun};
  static_assert(kByAddresses % 2 == 1);
  hop.request = Request::kWhole;
  hop.client = message.broker;
  hop.start = hop.read = hop.last_read = start;
  if (const Object* queue = host.objects.Find(message.queue)) {
    hop.endpoint = queue->id;
    hop.route = queue->info.key;
    hop.protocol.framing = message.framing;
  }
  Chore& chore = depot.chores[hop.self.serial];
  chore.hop = hop.self;
  chore.message = message;
  chore.runner = runner.id;
  return chore;
}

void Employ(Host& host, Chore& chore, Thread& runner, Rule by) {
  Worker& worker = WorkerOf(host, runner);
  worker.chore = chore.id;
  worker.ran_before = worker.last_chore != 0;
  worker.has_put = worker.made_room = false;
  chore.runner = runner.id;
  if (const Worker* fetcher = host.queues.depot().workers.Find(chore.fetcher);
      fetcher != nullptr && fetcher != &worker) {
    worker.fetcher = fetcher->id;
    worker.queues = fetcher->queues;
  }
  host.contacts.NoteWorker(runner.info, host.now);
  BeginRunning(host, runner, HopOf(host, chore), by);
}

void Dismiss(Host& host, const Chore& chore) {
  Worker* worker = host.queues.depot().workers.Find(chore.runner);
  if (worker != nullptr && worker->chore == chore.id)
    worker->last_chore = std::exchange(worker->chore, 0);
}

// A thread that logs for the fetcher is woken too, but soon rests again.
void JudgeHeir(Host& host, const Chore& chore, OpenHop& hop) {
  const bool ran = HasWorked(host, chore) || chore.acked || hop.end - chore.left >= kMillisecond;
  hop.end = std::max(hop.end, chore.left);
  if (ran && chore.blocked) hop.start = hop.read = hop.last_read = std::min(chore.handed, hop.end);
  if (Worker* fetcher = host.queues.depot().workers.Find(chore.fetcher))
    fetcher->hands_over = std::clamp(fetcher->hands_over + (ran ? 1 : -1), 0, kSurelyHandsOver);
}

// Whether nothing shows that its runner did more than store the message for another. A task can do
// that with no event, though it has fetched the message itself.
bool MayBeStored(Host& host, const Chore& chore) {
  const OpenHop& hop = HopOf(host, chore);
  const Thread& runner = host.threads[chore.runner];
  const auto is_work = [&](const OpenCall& open) {
    return open.call.server != chore.message.broker;
  };
  if ((chore.handed == 0 && !IsTask(runner)) || AnyCall(host, hop.job, is_work)) return false;
  if (WorkerOf(host, runner).has_passed_on) return true;
  Nanos spent = 0;
  runner.sched.timeline.WalkBack(
      std::max(chore.handed, hop.start), hop.end, [&](Nanos begin, Nanos end, const Activity& did) {
        const bool for_others = did.state == State::kWait || did.state == State::kSocket;
        if (did.state == State::kRunning || (did.state >= State::kDisk && !for_others))
          spent += end - begin;
        return spent < kShortestWork;
      });
  return spent < kShortestWork;
}

// In a pool that is full, any thread may take the next message without a wake.
bool MayBeSwapped(Host& host, const Chore& chore) {
  const Worker* fetcher = host.queues.depot().workers.Find(chore.fetcher);
  return chore.runner != chore.fetcher && !chore.by_pipe && !chore.acked && fetcher != nullptr &&
         fetcher->crowded > HopOf(host, chore).start - kSecond;
}

}  // namespace

Worker& WorkerOf(Host& host, const Thread& thread) {
  host.queues.set_has_workers(true);
  Worker& worker = host.queues.depot().workers[thread.id];
  worker.seen = host.now;
  return worker;
}

Chore* FindChore(Host& host, Id chore) {
  Chore* found = host.queues.depot().chores.Find(chore);
  const OpenHop* hop = found != nullptr ? host.hops.Find(found->hop) : nullptr;
  return hop != nullptr && !hop->closed ? found : nullptr;
}

Chore* ChoreOf(Host& host, Id thread) {
  const Worker* worker = host.queues.depot().workers.Find(thread);
  return worker != nullptr ? FindChore(host, worker->chore) : nullptr;
}

bool HasCallOut(const Host& host, const Chore& chore) {
  return CallOut(host, HopOf(host, chore)) != nullptr;
}

bool HasWorked(const Host& host, const Chore& chore) {
  return AnyCall(host, HopOf(host, chore).job, [&](const OpenCall& open) {
    return open.call.server != chore.message.broker && open.call.size != 0 &&
           open.thread == chore.runner;
  });
}

Chore& BeginJob(Host& host, Thread& runner, Id fetcher, const Taken& message, Nanos start) {
  Chore& chore = AddChore(host, runner, message, start);
  chore.fetcher = fetcher;
  Employ(host, chore, runner, Rule::kSequence);
  return chore;
}

void PassOn(Host& host, Chore& chore, const Heir& heir) {
  Dismiss(host, chore);
  StopServing(host, HopOf(host, chore));
  if (Thread* fetcher = host.threads.Find(chore.runner)) LetGoOfWork(host, *fetcher);
  if (chore.heirs.size() > 1) WorkerOf(host, host.threads[chore.fetcher]).crowded = host.now;
  chore.feed = heir.feed;
  chore.handed = heir.since;
  chore.left = host.now;
  chore.rests = 0;
  chore.woke = false;
  Employ(host, chore, host.threads[heir.thread], Rule::kWake);
  chore.heirs.clear();
}

void EndJob(Host& host, Chore& chore, Nanos end, bool just_now) {
  OpenHop& hop = HopOf(host, chore);
  Dismiss(host, chore);
  if (!hop.serving) return;
  FinishRunning(host, host.threads[chore.runner], hop, just_now);
  hop.end = std::max(end, hop.start);
  if (chore.acked && hop.status == Status::kUnknown) hop.status = Status::kOk;
  if (chore.handed != 0) JudgeHeir(host, chore, hop);
  // It was begun for another message, and its own had yet to come.
  if (!chore.by_pipe && hop.start < chore.message.fetched) {
    hop.start = hop.read = hop.last_read = std::min(chore.message.fetched, hop.end);
    hop.doubts.Add(Doubt::kGuessedBounds);
  }
  // Its work may have gone on in a thread that it woke, or its runner may only have stored it.
  if (!chore.acked && !HasWorked(host, chore) && (chore.woke || MayBeStored(host, chore)))
    hop.doubts.Add(Doubt::kGuessedBounds);
  if (MayBeSwapped(host, chore)) hop.doubts.Add(Doubt::kAmbiguous);
}

void EndAtRest(Host& host, Chore& chore, Nanos since) {
  EndJob(host, chore, since, false);
  for (const Taken& message : std::exchange(WorkerOf(host, host.threads[chore.runner]).batch, {}))
    AddSibling(host, chore, message);
  Worker* fetcher = host.queues.depot().workers.Find(chore.fetcher);
  for (; fetcher != nullptr && !fetcher->pipes && !fetcher->aside.empty() &&
         fetcher->aside.front().fetched < since;
       fetcher->aside.pop_front())
    AddSibling(host, chore, fetcher->aside.front());
}

void AddSibling(Host& host, Chore& lead, const Taken& message) {
  OpenHop& first = HopOf(host, lead);
  first.doubts.Add(Doubt::kUnsplit);
  const Nanos start = std::max(first.start, message.fetched);
  Chore& chore = AddChore(host, host.threads[lead.runner], message, start);
  OpenHop& hop = HopOf(host, chore);
  hop.serving = false;
  hop.writer = lead.runner;
  hop.end = std::max(first.end, start);
  hop.status = first.status;
  hop.closer = first.closer;
  hop.doubts = first.doubts;
  CloseJob(host, chore);
}

void Retract(Host& host, Chore& chore) {
  OpenHop& hop = HopOf(host, chore);
  Thread& thread = host.threads[chore.runner];
  if (hop.serving) {
    StopServing(host, hop);
    if (ChoreOf(host, thread.id) == &chore) LetGoOfWork(host, thread);
  }
  Dismiss(host, chore);
  hop.request = Request::kNone;
  hop.flags |= kHopSetUp;
  hop.end = std::max(hop.end, hop.start);
  chore.told = true;
  CloseHop(host, hop);
}

void TellStart(Host& host, Chore& chore) {
  if (std::exchange(chore.told, true)) return;
  const OpenHop* hop = host.hops.Find(chore.hop);
  TellTaken(host, host.threads[chore.runner], QueueNote::kStart, chore.message,
            hop != nullptr ? hop->start : chore.message.fetched);
}

void CloseJob(Host& host, Chore& chore) {
  OpenHop& hop = HopOf(host, chore);
  // It was handed on unseen.
  const bool inherited = chore.runner != chore.fetcher && !chore.by_pipe && !chore.acked;
  if (AnyCall(host, hop.job, [&](const OpenCall& open) {
        return (inherited ? std::max(open.call.start, open.heard) : open.call.start) > hop.end;
      })) {
    hop.doubts.Add(Doubt::kGuessedBounds);
    if (inherited) NoteLateCalls(host, chore);
  }
  TellStart(host, chore);
  CloseHop(host, hop);
}

void SetAside(Host& host, const Thread& fetcher, const Taken& message) {
  Depot& depot = host.queues.depot();
  std::deque<Taken>& aside = WorkerOf(host, fetcher).aside;
  aside.push_back(message);
  WorkerOf(host, fetcher).crowded = host.now;
  if (++depot.held <= kMostHeld) return;
  TellTaken(host, fetcher, QueueNote::kPass, aside.front(), host.now);
  aside.pop_front();
}

}  // namespace stitch::slice
