#include "analysis/slice/link/charges.h"

#include <algorithm>
#include <ranges>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/handles.h"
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
  if (charge.request != task.task.charge.request || charge.edge.rule != task.task.charge.edge.rule)
    task.task.calls = {};
  task.task.charge = charge;
  task.task.role = role;
  if (task.work.job == charge.request) return;
  CloseSlice(host, task);
  task.work.job = charge.request;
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
    const Thread* helper = host.threads.Find(handler->task.helper);
    const auto busy = [&](Ref<Job> child) { return host.jobs.Find(child)->waiting > 0; };
    const Nanos parked = handler->sched.timeline[handler->sched.timeline.size() - 1].start;
    if (parked < oldest && std::ranges::none_of(request.children, busy) &&
        (helper == nullptr || helper->task.role != Role::kBorrowed ||
         helper->task.lender != handler->id)) {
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
  Job* job = host.jobs.Find(std::exchange(child.task.calls, {}));
  if (hop != nullptr && job != nullptr && BeganAfter(host, *job, *hop))
    Attach(host, *job, host.jobs.Find(hop->job), Rule::kHandBack);
  child.task.charge.edge = Rule::kHandBack;
  host.processes[child.info.process].link.relays.shown = host.now;
}

// A child that has made a call wakes a handler that has waited all through it. If that is another
// request's, it gets a result or only a pool's connection. It is a result if the child had done
// with its own request, or if it calls again at once, for which it would have needed a connection.
void NoteResult(Host& host, Thread& child, const Thread& handler) {
  Job* job = host.jobs.Find(child.task.calls);
  const OpenCall* call =
      job != nullptr && !job->calls.empty() ? host.calls.Find(job->calls.back()) : nullptr;
  if (call == nullptr || OnlySetsUp(*call) || !HandlesRequest(host, handler)) return;
  const Timeline& timeline = handler.sched.timeline;
  if (handler.task.charge.request == child.task.charge.request) {
    Job& request = *RequestOf(host, handler);
    if (!job->parent) Attach(host, *job, &request, Rule::kHandBack);
    const bool doubted = MayRelay(host.processes[child.info.process], *host.hops.Find(request.hop));
    child.task.calls = {};
    child.task.lender = 0;
    child.task.charge.edge = doubted ? Rule::kHandBack : Rule::kNoMark;
  } else if (timeline[timeline.size() - 1].start > call->call.end) {
    return;
  } else if (const Rule rule = child.task.charge.edge.rule;
             rule == Rule::kNoMark || rule == Rule::kHandBack) {
    HandOver(host, child, &handler);
  } else {
    Extend(*job, Rule::kWake);
    child.task.lender = handler.id;
  }
}

// With no request, the job is in no hop, and its calls begin requests of their own.
Job& OwnJob(Host& host, Thread& task) {
  if (task.task.role == Role::kChild && task.task.lender != 0)
    HandOver(host, task, host.threads.Find(std::exchange(task.task.lender, 0)));
  if (task.task.role == Role::kReturned) {
    const Job* neglected = FindNeglected(host, task);
    SetCharge(host, task, {neglected != nullptr ? neglected->self : Ref<Job>{}, Rule::kDealt},
              Role::kBorrowed);
    task.task.lender = neglected != nullptr ? host.hops.Find(neglected->hop)->handler : 0;
    if (Thread* lender = host.threads.Find(task.task.lender)) lender->task.helper = task.id;
  }
  // A worker may have gone on from a job that nobody awaited, and must then keep no part in it.
  if (task.task.role == Role::kBorrowed && RequestOf(host, task) != nullptr &&
      ServedBy(host, task) == nullptr &&
      Lately(host, host.processes[task.info.process].link.side_job))
    SetCharge(host, task, {{}, Rule::kWake}, Role::kBorrowed);
  Job* job = host.jobs.Find(task.task.calls);
  if (job == nullptr) {
    // A worker's job must outlast the request that started it, until a wake says whose it is.
    const bool adrift =
        task.task.role == Role::kChild && task.task.charge.edge.rule == Rule::kHandBack;
    job = &AddJob(host, task, adrift ? nullptr : RequestOf(host, task), task.task.charge.edge);
    job->link.confirmed = true;
    if (task.task.role == Role::kBorrowed) job->link.began = host.now;
    task.task.calls = job->self;
  }
  return *job;
}

// A worker whose request was a guess, or did not wait for it, wakes the one that it was really
// working for.
void SettleDealt(Host& host, Thread& worker, const Thread& handler) {
  const OpenHop* served = worker.task.role == Role::kBorrowed ? ServedBy(host, handler) : nullptr;
  Job* job = served != nullptr ? host.jobs.Find(worker.task.calls) : nullptr;
  if (job == nullptr) return;
  OpenHop* hop = host.hops.Find(served->self);
  Process& process = host.processes[hop->process];
  const bool unawaited = ServedBy(host, worker) == nullptr;
  if (!unawaited && worker.task.charge.edge.rule != Rule::kDealt) {
    if (worker.task.lender == handler.id) NoteTurn(process, *hop, job->calls.size());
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
    worker.task.calls = job->self;
  } else if (unawaited || !BeganAfter(host, *job, *hop)) {
    return;
  }
  Attach(host, *job, host.jobs.Find(hop->job), Rule::kHandBack);
  worker.work.job = worker.task.charge.request = hop->job;
  worker.task.lender = handler.id;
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
  if (job != nullptr && !job->hop) task.task.calls = job->self;
}

void Remember(std::vector<StreamClaim>& claims, StreamClaim claim) {
  if (claims.size() == kMaxClaims) claims.erase(claims.begin(), claims.begin() + kMaxClaims / 2);
  claims.push_back(claim);
}

// The stream's first frames may or may not have been written. Later messages change nothing.
void Claim(Host& host, Object& socket, StreamClaim claim) {
  if (!HasStream(socket, claim.stream)) return Remember(socket.tasks.claims, claim);
  OpenCall* call = CallOfStream(host, socket, claim.stream);
  Job* job = host.jobs.Find(claim.job);
  if (call != nullptr && job != nullptr &&
      (!socket.tasks.claimed || HopOf(host, *host.jobs.Find(call->job)) == nullptr)) {
    MoveCall(host, *call, *job);
  }
}

void SettleClaims(Host& host, Handle& connection) {
  Object* socket = host.objects.Find(connection.socket);
  if (socket == nullptr || connection.early_claims.empty()) return;
  for (const StreamClaim& claim : connection.early_claims) Claim(host, *socket, claim);
  connection.early_claims.clear();
  socket->tasks.claimed = true;
}

}  // namespace

void TakeCharge(Host& host, Thread& task, OpenHop& hop) {
  // The reader of streams hands them on. Unless its library says to whom, that has to be guessed.
  const bool own = hop.stream == 0;
  if (!own && task.task.only_reads) return;
  const OpenHop* earlier = ServedBy(host, task);
  if (own && earlier != nullptr && earlier->socket == hop.socket && earlier->stream == 0) return;
  const Job* last = own && task.task.role == Role::kChild ? RequestOf(host, task) : nullptr;
  const OpenHop* before = last != nullptr ? host.hops.Find(last->hop) : nullptr;
  Thread* parent = before != nullptr && before->socket == hop.socket
                       ? host.threads.Find(before->handler)
                       : nullptr;
  task.task.charge = {hop.job, own ? Rule::kRuntime : Rule::kWake};
  task.task.calls = {};
  task.task.role = Role::kHandler;
  if (own) hop.handler = task.id;
  // A task that watched the connection for the last request's handler has read the next one for it.
  if (parent == nullptr || parent->task.charge.request != last->self) return;
  hop.handler = parent->id;
  // That may go on after its reply. It is done when it reads the rest, if there is any.
  if (hop.request_size == 1) return;
  const bool goes_on = AnyCall(host, last->self, [&](const OpenCall& open) {
    return open.job == parent->task.calls && open.call.start > before->end;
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
  child.task.read_before =
      parent.task.last_read != 0 ? parent.task.last_read : parent.task.read_before;
  const Job* request = RequestOf(host, parent);
  if (request == nullptr) return;
  child.task.charge = parent.task.charge;
  if (child.task.charge.edge.Proves() &&
      MayRelay(host.processes[child.info.process], *host.hops.Find(request->hop)))
    child.task.charge.edge = Rule::kFork;
  child.task.role = Role::kChild;
  child.work.job = child.task.charge.request;
}

// A wake between requests may hand over a job, or only something that they share, such as a pool's
// connection. A worker waits for its next job further out in its stack than for anything else.
void NoteWaker(Host& host, Thread* waker, Thread& task, uint32_t depth) {
  const bool resting = depth <= task.task.resting_depth;
  const bool borrowed = task.task.role == Role::kBorrowed || task.task.role == Role::kReturned;
  if (task.task.role == Role::kChild) task.task.lender = 0;
  if (waker != nullptr && task.task.role == Role::kHandler) {
    waker->task.role == Role::kChild ? NoteResult(host, *waker, task)
                                     : SettleDealt(host, *waker, task);
  }
  if (waker == nullptr || RequestOf(host, *waker) == nullptr) {
    if (!borrowed) {
      task.task.resting_depth = std::min(depth, task.task.resting_depth);
    } else if (depth == task.task.resting_depth) {
      // What it does now is for no request. At another depth, the runtime may have interrupted it.
      SetCharge(host, task, {}, Role::kNone);
    }
    return;
  }
  task.task.resting_depth = std::min(depth, task.task.resting_depth);
  if (waker->task.role == Role::kReturned) return;
  if (waker->task.charge.request == task.task.charge.request) {
    if (waker->task.role == Role::kBorrowed && waker->task.lender == task.id) {
      waker->task.role = Role::kReturned;
      if (Job* job = host.jobs.Find(waker->task.calls)) job->link.finished = host.now;
    }
    if (task.task.role == Role::kReturned) task.task.role = Role::kBorrowed;
    return;
  }
  const OpenHop* hop = ServedBy(host, *waker);
  if (!resting || hop == nullptr || task.task.role == Role::kHandler) return;
  if (task.task.role == Role::kChild && ServedBy(host, task) != nullptr) {
    // It may be a worker that its request happened to start.
    if (task.task.charge.edge.Proves())
      SetCharge(host, task, {task.task.charge.request, Rule::kWake}, Role::kChild);
    return;
  }
  if (task.task.born > hop->read) return;
  SetCharge(host, task, {waker->task.charge.request, Rule::kWake}, Role::kBorrowed);
  task.task.lender = waker->id;
  waker->task.helper = task.id;
}

void TakeLibraryStep(Host& host, Thread& task, const Event& event) {
  Handle& handle = HandleOf(host, task.info.process, event.position);
  switch (static_cast<TaskStep>(event.flags)) {
    case TaskStep::kOffer:
      handle.offer.request = OwnJob(host, task).self;
      handle.offer.edge = task.task.charge.edge;
      break;
    case TaskStep::kTake:
      TakeOffer(host, task, std::exchange(handle.offer, {}));
      break;
    case TaskStep::kReadsFor:
      if (const Id read = task.task.last_read != 0 ? task.task.last_read : task.task.read_before)
        handle.socket = read;
      SetCharge(host, task, {}, Role::kHandler);
      task.task.only_reads = true;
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
  return call.job == task.task.calls ||
         &RootOf(host, *host.jobs.Find(call.job)) == RequestOf(host, task);
}

Job& JobForTask(Host& host, Thread& task, Object& socket, uint32_t stream) {
  if (!socket.tasks.claimed) return OwnJob(host, task);
  std::vector<StreamClaim>& claims = socket.tasks.claims;
  const auto claim = std::ranges::find(claims, stream, &StreamClaim::stream);
  Job* job = claim != claims.end() ? host.jobs.Find(claim->job) : nullptr;
  // Streams begin in the order of their ids.
  std::erase_if(claims, [&](const StreamClaim& other) { return other.stream <= stream; });
  return job != nullptr ? *job : AddJob(host, task, nullptr, {});
}

}  // namespace stitch::slice
