#include "analysis/slice/link/charges.h"

#include <algorithm>
#include <ranges>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/mends.h"
#include "analysis/slice/link/relays.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/task.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxClaims = 1024;
constexpr size_t kMaxCandidates = 256;

const OpenHop* ServedBy(const Host& host, const Thread& task) {
  const Job* request = RequestOf(host, task);
  const OpenHop* hop = request != nullptr ? host.hops.Find(request->hop) : nullptr;
  return hop != nullptr && hop->serving ? hop : nullptr;
}

void SetCharge(Host& host, Thread& task, Charge charge, Role role) {
  if (charge.request != task.duty.charge.request || charge.edge.rule != task.duty.charge.edge.rule)
    task.duty.calls = {};
  task.duty.charge = charge;
  task.duty.role = role;
  if (task.work.job == charge.request) return;
  CloseSlice(host, task);
  task.work.TurnTo(charge.request);
}

// A worker that has handed one result back may take the next job from its queue with no wake. That
// is likely for the request that has waited longest with nothing being done for it.
Job* FindNeglected(Host& host, const Thread& worker) {
  Job* best = nullptr;
  Nanos oldest = kNever;
  for (const Ref<OpenHop> ref :
       host.processes[worker.info.process].serving | std::views::take(kMaxCandidates)) {
    const OpenHop& hop = *host.hops.Find(ref);
    Job& request = *host.jobs.Find(hop.job);
    const Thread* handler = host.threads.Find(hop.handler);
    if (handler == nullptr || handler->sched.state != State::kWait) continue;
    const Thread* helper = host.threads.Find(handler->duty.helper);
    const auto busy = [&](Ref<Job> child) { return host.jobs.Find(child)->waiting > 0; };
    const Nanos parked = handler->sched.timeline[handler->sched.timeline.size() - 1].start;
    if (parked < oldest && std::ranges::none_of(request.children, busy) &&
        (helper == nullptr || helper->duty.role != Role::kBorrowed ||
         helper->duty.lender != handler->id)) {
      std::tie(best, oldest) = std::pair(&request, parked);
    }
  }
  return best;
}

// The child's last calls were for the request that `handler` serves. So it is a worker that its own
// request happened to start, and other children of the process may be too.
void HandOver(Host& host, Thread& child, const Thread* handler) {
  const Job* request = handler != nullptr ? RequestOf(host, *handler) : nullptr;
  const OpenHop* hop = request != nullptr ? host.hops.Find(request->hop) : nullptr;
  Job* job = host.jobs.Find(std::exchange(child.duty.calls, {}));
  if (hop != nullptr && job != nullptr && BeganAfter(host, *job, *hop))
    Attach(host, *job, host.jobs.Find(hop->job), Rule::kHandBack);
  child.duty.charge.edge = Rule::kHandBack;
  host.processes[child.info.process].link.relays.shown = host.now;
}

// A child that has made a call wakes a handler that has waited all through it. If that is another
// request's, it gets a result or only a pool's connection. It is a result if the child had done
// with its own request, or if it calls again at once, for which it would have needed a connection.
void NoteResult(Host& host, Thread& child, const Thread& handler) {
  Job* job = host.jobs.Find(child.duty.calls);
  const OpenCall* call =
      job != nullptr && !job->calls.empty() ? host.calls.Find(job->calls.back()) : nullptr;
  if (call == nullptr || OnlySetsUp(*call) || !HandlesRequest(host, handler)) return;
  const Timeline& timeline = handler.sched.timeline;
  if (handler.duty.charge.request == child.duty.charge.request) {
    Job& request = *RequestOf(host, handler);
    if (!job->parent) Attach(host, *job, &request, Rule::kHandBack);
    const bool doubted = MayRelay(host.processes[child.info.process], *host.hops.Find(request.hop));
    child.duty.calls = {};
    child.duty.lender = 0;
    child.duty.charge.edge = doubted ? Rule::kHandBack : Rule::kNoMark;
  } else if (timeline[timeline.size() - 1].start > call->call.end) {
    return;
  } else if (const Rule rule = child.duty.charge.edge.rule;
             rule == Rule::kNoMark || rule == Rule::kHandBack) {
    HandOver(host, child, &handler);
  } else {
    Extend(*job, Rule::kWake);
    child.duty.lender = handler.id;
  }
}

// With no request, the job is in no hop, and its calls begin requests of their own.
Job& OwnJob(Host& host, Thread& task) {
  if (task.duty.role == Role::kChild && task.duty.lender != 0)
    HandOver(host, task, host.threads.Find(std::exchange(task.duty.lender, 0)));
  if (task.duty.role == Role::kReturned) {
    const Job* neglected = FindNeglected(host, task);
    SetCharge(host, task, {neglected != nullptr ? neglected->self : Ref<Job>{}, Rule::kDealt},
              Role::kBorrowed);
    task.duty.lender = neglected != nullptr ? host.hops.Find(neglected->hop)->handler : 0;
    if (Thread* lender = host.threads.Find(task.duty.lender)) lender->duty.helper = task.id;
  }
  // A worker may have gone on from a job that nobody awaited, and must then keep no part in it.
  if (task.duty.role == Role::kBorrowed && RequestOf(host, task) != nullptr &&
      ServedBy(host, task) == nullptr &&
      Lately(host, host.processes[task.info.process].link.side_job))
    SetCharge(host, task, {{}, Rule::kWake}, Role::kBorrowed);
  Job* job = host.jobs.Find(task.duty.calls);
  if (job == nullptr) {
    // A worker's job must outlast the request that started it, until a wake says whose it is.
    const bool adrift =
        task.duty.role == Role::kChild && task.duty.charge.edge.rule == Rule::kHandBack;
    job = &AddJob(host, task, adrift ? nullptr : RequestOf(host, task), task.duty.charge.edge);
    job->link.confirmed = true;
    if (task.duty.role == Role::kBorrowed) job->link.began = host.now;
    task.duty.calls = job->self;
  }
  return *job;
}

// A worker whose request was a guess, or did not wait for it, wakes the one that it was really
// working for.
void SettleDealt(Host& host, Thread& worker, const Thread& handler) {
  const OpenHop* served = worker.duty.role == Role::kBorrowed ? ServedBy(host, handler) : nullptr;
  Job* job = served != nullptr ? host.jobs.Find(worker.duty.calls) : nullptr;
  if (job == nullptr) return;
  OpenHop* hop = host.hops.Find(served->self);
  Process& process = host.processes[hop->process];
  const bool unawaited = ServedBy(host, worker) == nullptr;
  if (!unawaited && worker.duty.charge.edge.rule != Rule::kDealt) {
    if (worker.duty.lender == handler.id) NoteTurn(process, *hop, job->calls.size());
    return;
  }
  // A handler that is not known to use workers may only be getting a pool's connection.
  if (unawaited && OnlyHabitsOf(process, *hop).turn_calls.value == 0) return;
  const bool called =
      !job->calls.empty() && host.calls.Find(job->calls.back())->call.start >= hop->read;
  if (called && unawaited) process.link.side_job = host.now;
  if (called && Lately(host, process.link.side_job)) {
    Job& whole = *std::exchange(job, &LastTurn(host, process, *job, *hop));
    if (&whole != job && !unawaited) Attach(host, whole, nullptr, Rule::kHandBack);
    job->link.confirmed = true;
    worker.duty.calls = job->self;
  } else if (unawaited || !BeganAfter(host, *job, *hop)) {
    return;
  }
  Attach(host, *job, host.jobs.Find(hop->job), Rule::kHandBack);
  worker.work.TurnTo(worker.duty.charge.request = hop->job);
  worker.duty.lender = handler.id;
}

void Serve(Host& host, Thread& task, Object* socket, uint32_t stream) {
  OpenHop* hop = socket != nullptr ? HopOfStream(host, *socket, stream) : nullptr;
  // A request that upgraded its connection is served before any task reads streams there.
  if (const OpenHop* parents = ServedBy(host, task);
      parents != nullptr && socket == nullptr && parents->stream == stream)
    hop = host.hops.Find(parents->self);
  SetCharge(host, task, {hop != nullptr ? hop->job : Ref<Job>{}, Rule::kRuntime}, Role::kHandler);
  if (hop != nullptr) hop->handler = task.id;
}

// The call goes under the offerer's own job, and so moves with that.
void TakeOffer(Host& host, Thread& task, Charge offer) {
  Job* job = host.jobs.Find(offer.request);
  const OpenHop* hop = job != nullptr ? HopOf(host, *job) : nullptr;
  SetCharge(host, task, {hop != nullptr ? hop->job : Ref<Job>{}, offer.edge}, Role::kHandler);
  if (job != nullptr && !job->hop) task.duty.calls = job->self;
}

void Remember(std::vector<StreamClaim>& claims, StreamClaim claim) {
  if (claims.size() == kMaxClaims) claims.erase(claims.begin(), claims.begin() + kMaxClaims / 2);
  claims.push_back(claim);
}

// The stream's first frames may or may not have been written. Later messages change nothing.
void Claim(Host& host, Object& socket, StreamClaim claim) {
  if (!HasStream(socket, claim.stream)) return Remember(socket.claims.waiting, claim);
  OpenCall* call = CallOfStream(host, socket, claim.stream);
  Job* job = host.jobs.Find(claim.job);
  if (call != nullptr && job != nullptr &&
      (!socket.claims.claimed || HopOf(host, *host.jobs.Find(call->job)) == nullptr)) {
    MoveCall(host, *call, *job);
  }
}

void SettleClaims(Host& host, Handle& connection) {
  Object* socket = host.objects.Find(connection.socket);
  if (socket == nullptr || connection.early_claims.empty()) return;
  for (const StreamClaim& claim : connection.early_claims) Claim(host, *socket, claim);
  connection.early_claims.clear();
  socket->claims.claimed = true;
}

}  // namespace

Handle& HandleOf(Host& host, Id process, uint32_t bits) {
  const Id id = std::max<Id>(bits + static_cast<Id>(Mix(process)), 1);
  Handle& handle = host.link.handles[id];
  if (handle.process != process || handle.seen <= host.last_gap) handle = {id, process};
  handle.seen = host.now;
  return handle;
}

void TakeCharge(Host& host, Thread& task, OpenHop& hop) {
  // The reader of streams hands them on. Unless its library says to whom, that has to be guessed.
  const bool own = hop.stream == 0;
  if (!own && task.duty.only_reads) return;
  const OpenHop* earlier = ServedBy(host, task);
  if (own && earlier != nullptr && earlier->socket == hop.socket && earlier->stream == 0) return;
  const Job* last = own && task.duty.role == Role::kChild ? RequestOf(host, task) : nullptr;
  const OpenHop* before = last != nullptr ? host.hops.Find(last->hop) : nullptr;
  Thread* parent = before != nullptr && before->socket == hop.socket
                       ? host.threads.Find(before->handler)
                       : nullptr;
  task.duty.charge = {hop.job, own ? Rule::kRuntime : Rule::kWake};
  task.duty.calls = {};
  task.duty.role = Role::kHandler;
  if (own) hop.handler = task.id;
  // A task that watched the connection for the last request's handler has read the next one for it.
  if (parent == nullptr || parent->duty.charge.request != last->self) return;
  hop.handler = parent->id;
  // That may go on after its reply. It is done when it reads the rest, if there is any.
  if (hop.request_size == 1) return;
  const bool goes_on = AnyCall(host, last->self, [&](const OpenCall& open) {
    return open.job == parent->duty.calls && open.call.start > before->end;
  });
  ProcessLink& link = host.processes[hop.process].link;
  if (goes_on) link.went_on = host.now;
  const bool unsure = Lately(host, link.went_on);
  SetCharge(host, *parent, {hop.job, unsure ? Rule::kNoMark : Rule::kRuntime}, Role::kHandler);
  if (unsure) hop.objections.Add(Objection::kTurn);
}

void NoteTaskReply(Host& host, Thread& task, const OpenHop& hop) {
  Object* connection = host.objects.Find(hop.socket);
  if (hop.stream != 0 || hop.handler != task.id || connection == nullptr) return;
  // It goes on with the next of a pipeline.
  OpenHop* next = HopOfStream(host, *connection, 0);
  if (next == nullptr || next == &hop) return;
  SetCharge(host, task, {next->job, Rule::kAfterReply}, Role::kHandler);
  next->handler = task.id;
}

void Inherit(Host& host, const Thread& parent, Thread& child) {
  child.duty.read_before =
      parent.task.last_read != 0 ? parent.task.last_read : parent.duty.read_before;
  const Job* request = RequestOf(host, parent);
  if (request == nullptr) return;
  child.duty.charge = parent.duty.charge;
  if (child.duty.charge.edge.Proves() &&
      MayRelay(host.processes[child.info.process], *host.hops.Find(request->hop)))
    child.duty.charge.edge = Rule::kFork;
  child.duty.role = Role::kChild;
  child.work.TurnTo(child.duty.charge.request);
}

// A wake between requests may hand over a job, or only something that they share, such as a pool's
// connection. A worker waits for its next job further out in its stack than for anything else.
void NoteWaker(Host& host, Thread* waker, Thread& task, uint32_t depth) {
  const bool resting = depth <= task.duty.resting_depth;
  const bool borrowed = task.duty.role == Role::kBorrowed || task.duty.role == Role::kReturned;
  if (task.duty.role == Role::kChild) task.duty.lender = 0;
  if (waker != nullptr && task.duty.role == Role::kHandler) {
    waker->duty.role == Role::kChild ? NoteResult(host, *waker, task)
                                     : SettleDealt(host, *waker, task);
  }
  if (waker == nullptr || RequestOf(host, *waker) == nullptr) {
    if (!borrowed) {
      task.duty.resting_depth = std::min(depth, task.duty.resting_depth);
    } else if (depth == task.duty.resting_depth) {
      // What it does now is for no request. At another depth, the runtime may have interrupted it.
      SetCharge(host, task, {}, Role::kNone);
    }
    return;
  }
  task.duty.resting_depth = std::min(depth, task.duty.resting_depth);
  if (waker->duty.role == Role::kReturned) return;
  if (waker->duty.charge.request == task.duty.charge.request) {
    if (waker->duty.role == Role::kBorrowed && waker->duty.lender == task.id) {
      waker->duty.role = Role::kReturned;
      if (Job* job = host.jobs.Find(waker->duty.calls)) job->link.finished = host.now;
    }
    if (task.duty.role == Role::kReturned) task.duty.role = Role::kBorrowed;
    return;
  }
  const OpenHop* hop = ServedBy(host, *waker);
  if (!resting || hop == nullptr || task.duty.role == Role::kHandler) return;
  if (task.duty.role == Role::kChild && ServedBy(host, task) != nullptr) {
    // It may be a worker that its request happened to start.
    if (task.duty.charge.edge.Proves())
      SetCharge(host, task, {task.duty.charge.request, Rule::kWake}, Role::kChild);
    return;
  }
  if (task.task.born > hop->read) return;
  SetCharge(host, task, {waker->duty.charge.request, Rule::kWake}, Role::kBorrowed);
  task.duty.lender = waker->id;
  waker->duty.helper = task.id;
}

void TakeLibraryStep(Host& host, Thread& task, const Event& event) {
  Handle& handle = HandleOf(host, task.info.process, event.position);
  switch (static_cast<TaskStep>(event.flags)) {
    case TaskStep::kOffer:
      handle.offer.request = OwnJob(host, task).self;
      handle.offer.edge = task.duty.charge.edge;
      break;
    case TaskStep::kTake:
      TakeOffer(host, task, std::exchange(handle.offer, {}));
      break;
    case TaskStep::kReadsFor:
      if (const Id read = task.task.last_read != 0 ? task.task.last_read : task.duty.read_before)
        handle.socket = read;
      SetCharge(host, task, {}, Role::kHandler);
      task.duty.only_reads = true;
      SettleClaims(host, handle);
      break;
    case TaskStep::kServe:
      Serve(host, task, host.objects.Find(handle.socket), event.value);
      break;
    case TaskStep::kCall:
      Remember(handle.early_claims, {static_cast<uint32_t>(event.value), OwnJob(host, task).self});
      SettleClaims(host, handle);
      break;
    default:
      break;
  }
}

// A worker that finds a job in its queue takes it with no mark. So if it never reports back, only a
// turn of the usual length is known to be all for the request that woke it.
void CheckUnreturnedTurns(Host& host, OpenHop& hop) {
  Process& process = host.processes[hop.process];
  for (const Ref<Job> ref : host.jobs.Find(hop.job)->children) {
    const Job& job = *host.jobs.Find(ref);
    if (job.link.began == 0 || job.link.finished != 0 || job.edge.rule != Rule::kWake) continue;
    const auto calls = static_cast<int32_t>(job.calls.size());
    if (calls > 1 && !OnlyHabitsOf(process, hop).side_calls.MostlyIs(calls))
      hop.objections.Add(Objection::kTurn);
    if (calls > 0) Learn(process, &hop, [&](Habits& of) { of.side_calls.Note(calls); });
  }
}

bool SharesRequest(const Host& host, const Thread& task, const OpenCall& call) {
  return call.job == task.duty.calls ||
         &RootOf(host, *host.jobs.Find(call.job)) == RequestOf(host, task);
}

Job& JobForTask(Host& host, Thread& task, Object& socket, uint32_t stream) {
  if (!socket.claims.claimed) return OwnJob(host, task);
  std::vector<StreamClaim>& claims = socket.claims.waiting;
  const auto claim = std::ranges::find(claims, stream, &StreamClaim::stream);
  Job* job = claim != claims.end() ? host.jobs.Find(claim->job) : nullptr;
  // Streams begin in the order of their ids.
  std::erase_if(claims, [&](const StreamClaim& other) { return other.stream <= stream; });
  return job != nullptr ? *job : AddJob(host, task, nullptr, {});
}

}  // namespace stitch::slice
