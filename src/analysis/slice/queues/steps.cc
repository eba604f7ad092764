#include "analysis/slice/queues/steps.h"

#include <algorithm>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/queues/chores.h"
#include "analysis/slice/queues/hand_overs.h"
#include "analysis/slice/queues/notices.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

constexpr size_t kMostQueuesOfAWorker = 64;
constexpr size_t kMostPuts = 1 << 16;
constexpr size_t kMostInABatch = 1 << 14;

bool Serves(const Worker* worker, Id queue) {
  return worker != nullptr && std::ranges::count(worker->queues, queue) > 0;
}

void NoteQueue(Worker& worker, Id queue) {
  if (!Serves(&worker, queue) && worker.queues.size() < kMostQueuesOfAWorker)
    worker.queues.push_back(queue);
}

// The call that the thread has just written is no part of the job that it ends. Returns when it
// began.
Nanos LeaveOutCall(Host& host, const Thread& thread, Id socket) {
  const Object* connection = host.objects.Find(socket);
  OpenCall* call = connection != nullptr ? LastCall(host, *connection) : nullptr;
  if (call == nullptr || call->call.end != 0 || call->thread != thread.id)
    return thread.object == socket ? thread.entered : host.now;
  if (HopOf(host, *host.jobs.Find(call->job)) != nullptr)
    MoveCall(host, *call, AddJob(host, thread, nullptr, {}));
  return call->call.start;
}

// A request may pop a list too, and a job may wait on one for an answer to what it has put.
bool IsForRequest(Host& host, const Thread& thread, const Event& fetch) {
  const Worker* worker = host.queues.depot().workers.Find(thread.id);
  if (Serves(worker, fetch.position)) return false;
  if (const Chore* chore = ChoreOf(host, thread.id))
    return chore->fetcher != thread.id || (worker->has_put && fetch.value != 0);
  const Object* connection = host.objects.Find(fetch.object);
  const OpenCall* call = connection != nullptr ? LastCall(host, *connection) : nullptr;
  if (call == nullptr) return worker == nullptr && thread.link.replies && !IsTask(thread);
  const OpenHop* hop = HopOf(host, *host.jobs.Find(call->job));
  if (hop != nullptr && !IsJob(*hop)) return true;
  // A job's thread may have woken another that fetches.
  if (hop != nullptr)
    return hop->serving && !Serves(host.queues.depot().workers.Find(hop->reader), fetch.position);
  return worker == nullptr && thread.link.replies && !IsTask(thread);
}

void Fetch(Host& host, Thread& thread, const Event& event) {
  Fetching& fetching = host.queues.depot().fetchings[event.object];
  const bool further = std::exchange(fetching.seen, host.now) == host.now;
  if (!further) fetching.for_request = IsForRequest(host, thread, event);
  if (fetching.for_request) return;
  // One that only glances at a list is no worker until it finds something.
  if (event.value != 0) {
    NoteQueue(WorkerOf(host, thread), event.position);
    host.contacts.NoteWorker(thread.info, host.now);
  }
  if (ChoreOf(host, thread.id) != nullptr)
    MoveOn(host, thread, LeaveOutCall(host, thread, event.object));
}

void TakePut(Host& host, Thread& thread, const Event& event) {
  Depot& depot = host.queues.depot();
  OpenCall* call = host.calls.Find(depot.step.call);
  Put put = {depot.step.queue, MarkOf(event), event.flags, host.now};
  // A worker may have it before its broker's reply is read.
  if (call != nullptr) put.time = std::max(call->call.sent, call->call.start);
  TellPut(host, thread, put, std::exchange(depot.step.value, 0));
  if (Worker* worker = depot.workers.Find(thread.id)) worker->has_put = true;
  if (++depot.puts > kMostPuts) return;
  if (call != nullptr) {
    Puts& puts = depot.puts_by_call[call->self.serial];
    puts.call = call->self;
    return puts.all.push_back(put);
  }
  const Object* connection = host.objects.Find(event.object);
  Job* job = CurrentJob(host, thread);
  if (connection == nullptr || !CarriesMessages(*connection) || job == nullptr) return;
  const OpenHop* hop = HopOf(host, *job);
  const bool own = IsTask(thread) ? thread.duty.charge.edge.Proves()
                                  : thread.link.serving == 1 && !thread.link.juggles &&
                                        hop != nullptr && hop->reader == thread.id;
  if (!own) put.bits |= kMessageIsGuessed;
  Puts& puts = depot.puts_by_job[job->self.serial];
  puts.job = job->self;
  puts.all.push_back(put);
}

// What is delivered to a thread that serves a request is an answer to that.
bool BringsAJob(Host& host, const Thread& thread, const Taken& message) {
  Depot& depot = host.queues.depot();
  if (!message.delivered) {
    const Fetching* fetching = depot.fetchings.Find(message.socket);
    return fetching != nullptr && !fetching->for_request;
  }
  return thread.link.serving == 0 || ChoreOf(host, thread.id) != nullptr ||
         Serves(depot.workers.Find(thread.id), message.queue);
}

void Receive(Host& host, Thread& thread, const Taken& message) {
  if (!BringsAJob(host, thread, message))
    return TellTaken(host, thread, QueueNote::kPass, message, host.now);
  Worker& worker = WorkerOf(host, thread);
  NoteQueue(worker, message.queue);
  host.contacts.NoteWorker(thread.info, host.now);
  if (message.delivered)
    host.queues.depot().fetchings[message.socket] = {message.socket, host.now, false, thread.id};
  if (worker.pipes || worker.relays || worker.batch.size() == kMostInABatch)
    return SetAside(host, thread, message);
  // Its last job's fetch came from another thread.
  if (const Chore* chore = ChoreOf(host, thread.id);
      chore != nullptr && chore->message.fetched < host.now && !message.delivered)
    MoveOn(host, thread, thread.entered);
  if (ChoreOf(host, thread.id) != nullptr) return worker.batch.push_back(message);
  BeginJob(host, thread, thread.id, message, host.now);
}

std::optional<Taken> Remove(std::deque<Taken>& held, MessageMark mark) {
  const auto found = std::ranges::find(held, mark, &Taken::mark);
  if (found == held.end()) return std::nullopt;
  const Taken message = *found;
  held.erase(found);
  return message;
}

// Order said which message the thread would run, and now it has said so itself.
void Relabel(Host& host, Chore& chore, MessageMark mark) {
  Depot& depot = host.queues.depot();
  const auto swap = [&](Taken& other) {
    if (other.mark != mark || chore.message.mark == mark) return;
    std::swap(chore.message, other);
    other.bits |= kMessageIsGuessed;
  };
  if (Worker* fetcher = depot.workers.Find(chore.fetcher))
    std::ranges::for_each(fetcher->aside, swap);
  depot.workers.ForEach([&](const Worker& worker) {
    Chore* other = FindChore(host, worker.chore);
    if (other != nullptr && other->fetcher == chore.fetcher) swap(other->message);
  });
}

// Takes it from a thread that was only thought to have it.
std::optional<Taken> TakeBack(Host& host, Worker& fetcher, MessageMark mark) {
  std::optional<Taken> message = Remove(fetcher.aside, mark);
  if (!message) message = Remove(fetcher.batch, mark);
  host.queues.depot().chores.ForEach([&](Chore& chore) {
    if (message || chore.message.mark != mark || chore.fetcher != fetcher.id || chore.acked ||
        FindChore(host, chore.id) == nullptr)
      return;
    message = chore.message;
    const Worker* runner = host.queues.depot().workers.Find(chore.runner);
    if (runner == nullptr || !runner->acknowledges || fetcher.aside.empty())
      return Retract(host, chore);
    chore.message = fetcher.aside.front();
    chore.message.bits |= kMessageIsGuessed;
    fetcher.aside.pop_front();
  });
  return message;
}

// A thread with no job acknowledges what another has taken. So it has run that, since it last
// rested.
void AdoptMessage(Host& host, Thread& thread, const Event& ack) {
  Depot& depot = host.queues.depot();
  const Fetching* delivery = depot.fetchings.Find(ack.object);
  Worker* fetcher = delivery != nullptr ? depot.workers.Find(delivery->reader) : nullptr;
  // One that has run a fetcher's messages before may have found its next with no sleep.
  const Worker* known = fetcher == nullptr ? depot.workers.Find(thread.id) : nullptr;
  if (known != nullptr) fetcher = depot.workers.Find(known->fetcher);
  if (fetcher == nullptr || fetcher->id == thread.id || fetcher->pipes) return;
  fetcher->relays |= known == nullptr;
  Worker& worker = WorkerOf(host, thread);
  worker.fetcher = fetcher->id;
  worker.queues = fetcher->queues;
  const std::optional<Taken> message = TakeBack(host, *fetcher, MarkOf(ack));
  if (!message) return;
  Nanos start = std::max(message->fetched, worker.acked);
  thread.sched.timeline.WalkBack(start, host.now, [&](Nanos, Nanos end, const Activity& activity) {
    const bool rested = activity.state == State::kWait || activity.state == State::kUnborn;
    if (rested) start = end;
    return !rested;
  });
  Job* const work = CurrentJob(host, thread);
  OpenHop& hop = HopOf(host, BeginJob(host, thread, fetcher->id, *message, start));
  hop.doubts.Add(Doubt::kGuessedBounds);
  if (work != nullptr && HopOf(host, *work) == nullptr && work->start >= start)
    Attach(host, *work, host.jobs.Find(hop.job), Rule::kWake);
}

// Where tasks move unseen between threads, one thread may read a message and another acknowledge
// it.
void EndOnItsReader(Host& host, const Thread& thread, const Event& ack, bool done) {
  const auto is_it = [&](const Taken& one) {
    return one.mark == MarkOf(ack) && one.socket == ack.object;
  };
  Chore* its = nullptr;
  host.queues.depot().workers.ForEach([&](const Worker& other) {
    Chore* chore = FindChore(host, other.chore);
    if (chore != nullptr && other.id != thread.id && chore->fetcher == other.id &&
        (is_it(chore->message) || std::ranges::any_of(other.batch, is_it)))
      its = chore;
  });
  if (its == nullptr) return;
  Thread& reader = host.threads[its->runner];
  HopOf(host, *its).doubts.Add(Doubt::kGuessedBounds);
  if (!is_it(its->message))
    return AddSibling(host, *its, *Remove(WorkerOf(host, reader).batch, MarkOf(ack)));
  its->acked = true;
  if (!done) HopOf(host, *its).status = Status::kFailed;
  EndJob(host, *its, host.now, false);
  TurnToNext(host, reader);
}

void Acknowledge(Host& host, Thread& thread, const Event& event, bool done) {
  Depot& depot = host.queues.depot();
  const MessageMark mark = MarkOf(event);
  if (mark != 0 && ChoreOf(host, thread.id) == nullptr) AdoptMessage(host, thread, event);
  Worker* worker = depot.workers.Find(thread.id);
  if (worker == nullptr || mark == 0 || worker->pipes) return;
  worker->acknowledges = true;
  Chore* chore = ChoreOf(host, thread.id);
  const bool heir = chore != nullptr && chore->fetcher != thread.id;
  // One write acknowledges several.
  if (Chore* lead = worker->acked == host.now ? FindChore(host, worker->last_chore) : nullptr) {
    const bool next = chore != nullptr && chore->message.mark == mark;
    std::optional<Taken> message = next ? chore->message : Remove(worker->batch, mark);
    if (next) Retract(host, *chore);
    worker->last_chore = lead->id;
    if (message) AddSibling(host, *lead, *message);
    if (next) TurnToNext(host, thread);
    return;
  }
  if (chore == nullptr) return EndOnItsReader(host, thread, event, done);
  if (heir) Relabel(host, *chore, mark);
  if (chore->message.mark != mark) {
    const std::optional<Taken> message = Remove(worker->batch, mark);
    if (!message) return EndOnItsReader(host, thread, event, done);
    if (chore->acked) {
      EndJob(host, *chore, LeaveOutCall(host, thread, event.object), true);
      BeginJob(host, thread, thread.id, *message, host.now).acked = true;
      return;
    }
    // It has left the earlier one unacknowledged, and nothing shows where that ended.
    OpenHop& hop = HopOf(host, *chore);
    EndJob(host, *chore, LeaveOutCall(host, thread, event.object), true);
    AddSibling(host, *chore, *message);
    hop.doubts.Add(Doubt::kGuessedBounds);
    return TurnToNext(host, thread);
  }
  OpenHop& hop = HopOf(host, *chore);
  chore->acked = true;
  if (heir) chore->message.bits &= ~kMessageIsGuessed;
  if (!done) hop.status = Status::kFailed;
  if (done && !heir && !MayBeDone(host, *chore)) return;
  worker->acked = host.now;
  EndJob(host, *chore, LeaveOutCall(host, thread, event.object), true);
  TurnToNext(host, thread);
}

}  // namespace

void TakeQueueStep(Host& host, Thread& thread, const Event& event) {
  const auto step = static_cast<QueueStep>(event.flags);
  StepInHand& in_hand = host.queues.depot().step;
  in_hand = {step, event.position, static_cast<uint32_t>(event.value)};
  if (Object* queue = host.objects.Find(event.position)) queue->seen = host.now;
  if (step == QueueStep::kPut) {
    Object* connection = host.objects.Find(event.object);
    const bool asked = connection != nullptr && !CarriesMessages(*connection);
    const OpenCall* call = asked ? CallOfStream(host, *connection, 0) : nullptr;
    if (call != nullptr) in_hand.call = call->self;
  } else if (step == QueueStep::kFetch && event.object != 0) {
    Fetch(host, thread, event);
  } else if (step == QueueStep::kTake && event.value == 0) {
    TellEmpty(host, thread, event.position);
  }
}

void TakeMessage(Host& host, Thread& thread, const Event& event) {
  const StepInHand step = host.queues.depot().step;
  const Object* object = host.objects.Find(event.object);
  if (object == nullptr || event.thread == 0) return;
  const Taken message = {step.queue,
                         MarkOf(event),
                         event.flags,
                         host.now,
                         object->id,
                         object->info.remote,
                         step.step == QueueStep::kDeliver,
                         FramingOf(*object)};
  switch (step.step) {
    case QueueStep::kPut:
      return TakePut(host, thread, event);
    case QueueStep::kTake:
    case QueueStep::kDeliver:
      return Receive(host, thread, message);
    case QueueStep::kAck:
    case QueueStep::kReject:
      return Acknowledge(host, thread, event, step.step == QueueStep::kAck);
    case QueueStep::kHandOver:
      return LoadPipe(host, thread, message, step.value);
    default:
      return;
  }
}

}  // namespace stitch::slice
