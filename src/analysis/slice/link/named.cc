#include "analysis/slice/link/named.h"

#include <optional>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/ties.h"
#include "analysis/slice/work/calls.h"
#include "trace/event/serves.h"

namespace stitch::slice {
namespace {

Rule RuleOf(const Event& event) {
  switch (static_cast<Witness>(event.flags)) {
    case Witness::kPointer:
      return Rule::kPointer;
    case Witness::kUniqueId:
      return Rule::kUniqueId;
    case Witness::kContent:
      return Rule::kContent;
    case Witness::kTask:
      return Rule::kTask;
    case Witness::kSpawner:
      return Rule::kSpawner;
    default:
      return Rule::kOldestAlike;
  }
}

// Null if the request is over and filed, and nothing if the event names none for sure.
std::optional<OpenHop*> NamedHop(Host& host, const Event& event) {
  Object* client = host.objects.Find(event.position);
  if (client == nullptr || !client->info.accepted) return std::nullopt;
  const auto stream = static_cast<uint32_t>(event.value);
  OpenHop* last = LastHop(host, *client);
  if (stream != 0) {
    if (!ByMessage(*client)) return std::nullopt;
    return last != nullptr && last->stream == stream ? last : HopOfStream(host, *client, stream);
  }
  if (RuleOf(event) <= Rule::kTask || RuleOf(event) == Rule::kSpawner) {
    // A relay of bytes knows only the connection, and may connect before anything is asked.
    if (last == nullptr || last->stream != 0 || HasSeveralOpen(host, *client)) return std::nullopt;
    return last;
  }
  if (OpenHop* open = OpenHopBefore(host, *client, event.syscall)) return open;
  return event.syscall == 0 && last != nullptr && !last->serving ? last : nullptr;
}

// Whether the thread's own order is the better guide to what led up to its call.
bool WorksInSequence(const Thread& thread) {
  return thread.link.serving == 1 || (thread.link.serving == 0 && !thread.link.loops &&
                                      thread.link.replies && !thread.link.reads_requests);
}

// Whether the job is for the thread's only request, and `other` has a thread of its own too.
bool IsAtItsOwn(Host& host, const Thread& thread, Job& job, const OpenHop* other) {
  const OpenHop* own = HopOf(host, job);
  const Thread* reader = other != nullptr ? host.threads.Find(other->reader) : nullptr;
  return own != nullptr && own->reader == thread.id && !thread.link.juggles &&
         (reader == nullptr || !reader->link.juggles) && !Migrates(host.processes[own->process]);
}

const Event* NamingAhead(const Host& host, const Thread& thread, Id connection, bool framed) {
  int begun = 0;
  for (const Event& event : LookAhead(host).subspan(1)) {
    if (event.thread != thread.id) continue;
    if (event.object != connection) return nullptr;
    if (event.type == Type::kServes) return &event;
    if (event.type == Type::kFrame && (event.flags & kFrameBegins) && (framed || ++begun > 1))
      return nullptr;
  }
  return nullptr;
}

// Whether the event, which names `hop`, is about the connection's last call.
bool IsAbout(const Host& host, const Thread& thread, const Object& connection, const OpenCall& call,
             const Event& event, const OpenHop* hop) {
  // A task names only its connection, on which another may since have read the next request.
  if (RuleOf(event) == Rule::kTask && hop != nullptr && hop->read > thread.entered) return false;
  // The answer may have been read by now, but if long ago, the write began no call.
  if (event.op != Op::kRead) return call.call.end == 0 || call.call.end >= thread.entered;
  return hop != nullptr && hop->read <= call.call.start && !call.plan.named.Binds() &&
         !ByMessage(connection) && !HasSeveralOpen(host, connection);
}

// The call was taken for another request's, or for none's.
void Correct(Host& host, Thread& thread, OpenCall& call, OpenHop* hop, Rule rule) {
  Job* job = host.jobs.Find(call.job);
  OpenHop* guess = HopOf(host, *job);
  Job* first = hop != nullptr ? host.jobs.Find(hop->job) : nullptr;
  // A pool's worker has been at the request since it was woken, as its reply would show.
  if (hop != nullptr && guess == nullptr && job->edge.rule == Rule::kPoolTurn &&
      WorksInSequence(thread) && BeganAfter(host, *job, *hop))
    return Attach(host, *job, first, rule);
  if (IsTask(thread) || job->hop || !job->children.empty() || job->calls.back() != call.self)
    return MoveCall(host, call, AddJob(host, thread, first, rule));
  if (job->calls.size() > 1) job = &SplitJob(host, *job, call);
  Attach(host, *job, first, rule);
  job->edge = rule;
  job->link = {};
  if (guess == nullptr || !guess->serving) return;
  Job& bereft = *host.jobs.Find(guess->job);
  if (Thread* reader = bereft.children.empty() ? host.threads.Find(guess->reader) : nullptr)
    RestoreInput(host, *reader, bereft);
}

}  // namespace

Job* JobForNamedCall(Host& host, Thread& thread, const Object& connection, bool framed) {
  if (!thread.link.named) return nullptr;
  const Event* naming = NamingAhead(host, thread, connection.id, framed);
  thread.link.foretold = naming != nullptr;
  if (naming == nullptr || WorksInSequence(thread)) return nullptr;
  const OpenHop* hop = NamedHop(host, *naming).value_or(nullptr);
  if (hop == nullptr) return nullptr;
  Job* input = FindInput(host, thread, 0, [&](Job& job) { return HopOf(host, job) == hop; });
  if (input != nullptr) input->link.ticket = 0;
  if (input != nullptr && !input->hop) return input;
  return &AddJob(host, thread, host.jobs.Find(hop->job), RuleOf(*naming));
}

void TakeServes(Host& host, Thread& thread, Object& connection, const Event& event) {
  thread.link.named = true;
  OpenCall* call = LastCall(host, connection);
  if (call == nullptr || call->call.start <= host.last_gap) return;
  const std::optional<OpenHop*> named = NamedHop(host, event);
  if (!named || !IsAbout(host, thread, connection, *call, event, *named)) return;
  OpenHop* hop = *named;
  Job& job = *host.jobs.Find(call->job);
  Edge edge = RuleOf(event);
  // A task may write what others have left in a shared connection's buffer.
  if (edge.rule == Rule::kTask && HasSeveralOpen(host, connection)) edge = Rule::kOldestAlike;
  if (call->plan.named.edge.rule == Rule::kUniqueId) return;
  if (edge.rule == Rule::kSpawner) {
    if (call->plan.named.edge.rule == Rule::kSpawner) return;
    hop = TieSpawnedCall(host, thread, *call, event.position, hop);
  }
  const bool agrees = HopOf(host, job) == hop;
  if (!agrees && edge.rule >= Rule::kContent && IsAtItsOwn(host, thread, job, hop)) return;
  // Where two proofs differ, neither is one.
  if (!agrees && job.parent && job.edge.Proves() && (IsTask(thread) || !thread.link.loops)) {
    if (!edge.Proves()) return;
    edge.candidates = 2;
  }
  call->plan.named = {};
  if (!agrees) Correct(host, thread, *call, hop, edge.rule);
  call->plan.named = {hop != nullptr ? hop->self : Ref<OpenHop>(), edge};
  if (hop != nullptr) ++hop->plan.named, call->carries_on = false;
  if (call->plan.named.Binds()) NoteNamedCall(host, thread, connection, event.position, hop);
  // A connection that was opened before the request came is no part of its call.
  if (hop != nullptr && call->call.start < hop->read)
    call->plan.call.at.time = call->call.start = std::max(thread.entered, hop->read);
}

void LeaveOutUnnamed(Host& host, OpenHop& hop) {
  constexpr int kOutnumbered = 4;
  std::vector<OpenCall*> named, guessed;
  ForEachCall(host, hop.job, [&](OpenCall& call) {
    if (call.plan.named.Binds()) {
      named.push_back(&call);
    } else if (!host.jobs.Find(call.job)->edge.Proves()) {
      guessed.push_back(&call);
    }
  });
  if (guessed.empty() || guessed.size() * kOutnumbered > named.size()) return;
  const Call& first = std::ranges::min(named, {}, [](auto* one) { return one->call.start; })->call;
  Thread* reader = host.threads.Find(hop.reader);
  Job* stray = nullptr;
  for (OpenCall* call : guessed) {
    if (reader == nullptr || call->call.server != first.server || call->call.start < first.start)
      continue;
    if (stray == nullptr) stray = &AddJob(host, *reader, nullptr, Rule::kTimer);
    MoveCall(host, *call, *stray);
  }
}

}  // namespace stitch::slice
