#include "analysis/slice/link/helpers.h"

#include <span>

#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/relays.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/ties.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

constexpr Nanos kRoleLasts = 10 * kSecond;
constexpr size_t kMaxMoves = 16;

// As many of the process's open requests as are worth comparing.
std::span<const Ref<OpenHop>> OldestServing(const Process& process) {
  return std::span(process.serving).first(std::min<size_t>(process.serving.size(), 64));
}

// Only those to `server`, if that is given.
size_t CountHelperCalls(const Host& host, const Job& job, const Endpoint* server = nullptr) {
  size_t count = 0;
  ForEachCall(host, job.self, [&](const OpenCall& open) {
    count +=
        host.jobs.Find(open.job)->link.task && (server == nullptr || open.call.server == *server);
  });
  return count;
}

// The habits that say how many calls helpers make for the request whose first job this is.
const Habits& HabitsOfHelpers(Host& host, const Job& first) {
  Process& process = host.processes[first.process];
  const Habits* own = OwnHabits(process, host.hops.Find(first.hop));
  return own != nullptr && own->helper_calls.samples >= Usual::kAgreed ? *own : process.link.habits;
}

size_t UsualHelperCalls(Host& host, const Job& first) {
  return HabitsOfHelpers(host, first).helper_calls.Rounded();
}

// Whether the request has had fewer calls from helpers than is usual, in all and to that server.
bool IsOwed(Host& host, const Job& first, const Endpoint& server) {
  const Habits& habits = HabitsOfHelpers(host, first);
  return CountHelperCalls(host, first) < habits.helper_calls.Rounded() &&
         CountHelperCalls(host, first, &server) <
             std::max<size_t>(habits.server_calls.Rounded(), 1);
}

const Call& FirstCall(const Host& host, const Job& job) {
  return host.calls.Find(job.calls[0])->call;
}

// The latest of the tasks under `job` that no wake has confirmed and that passes `test`.
template <typename Test>
Job* FindTask(const Host& host, const Job& job, const Test& test) {
  for (auto ref = job.children.rbegin(); ref != job.children.rend(); ++ref) {
    Job& child = *host.jobs.Find(*ref);
    if (child.link.task && !child.link.confirmed && !child.link.tied && !child.calls.empty() &&
        test(child))
      return &child;
    if (Job* task = FindTask(host, child, test)) return task;
  }
  return nullptr;
}

// Whether the thread that read the request has stayed with it, which a dispatcher does not.
bool HasOwnThread(Host& host, const OpenHop& hop) {
  const Thread* reader = host.threads.Find(hop.reader);
  return reader != nullptr && !reader->link.juggles && reader->link.serving == 1 &&
         reader->link.inbox == 0 && (reader->link.replies || reader->work.resumed == 0);
}

// The first that the request's thread made itself.
const Call* OwnCall(const Host& host, const OpenHop& hop, const Job& first) {
  for (const Ref<Job> ref : first.children) {
    const Job& job = *host.jobs.Find(ref);
    const OpenCall* call = job.calls.empty() ? nullptr : host.calls.Find(job.calls[0]);
    if (call != nullptr && call->thread == hop.reader) return &call->call;
  }
  return nullptr;
}

// By when the request's thread had handed out its tasks: when it went on to a call of its own, or
// to wait for them. Under an interpreter's lock, that is not in the order of the reads.
Nanos HandedOutBy(Host& host, const OpenHop& hop, const Job& first) {
  if (const Call* own = OwnCall(host, hop, first)) return own->start;
  const Thread& reader = *host.threads.Find(hop.reader);
  return AwaitsAnother(host, reader) ? reader.entered : kNever;
}

// The two may have handed out their tasks in either order, so any that no wake confirms has a
// rival.
void DoubtOrder(OpenHop& one, OpenHop& other) { one.plan.even = other.plan.even = true; }

// The first job of the earliest request that is owed the call, or else of the one that has had the
// fewest. One whose endpoint has no use for helpers comes last. Requests that nothing tells apart
// are marked.
Job* MostOwed(Host& host, const Process& process, const Endpoint& server) {
  Job* best = nullptr;
  std::pair<size_t, Nanos> best_rank = {SIZE_MAX, 0};
  for (const Ref<OpenHop> ref : OldestServing(process)) {
    OpenHop& hop = *host.hops.Find(ref);
    if (!HasOwnThread(host, hop)) continue;
    Job& first = *host.jobs.Find(hop.job);
    const size_t count = CountHelperCalls(host, first);
    const size_t place = UsualHelperCalls(host, first) == 0 ? SIZE_MAX - 1 : count + 1;
    const std::pair rank(IsOwed(host, first, server) ? 0 : place, HandedOutBy(host, hop, first));
    // A later request's own call does show that it came first.
    if (best != nullptr && rank.first == best_rank.first && rank.second <= best_rank.second &&
        OwnCall(host, hop, first) == nullptr)
      DoubtOrder(hop, *host.hops.Find(best->hop));
    if (rank < best_rank) std::tie(best, best_rank) = std::pair(&first, rank);
  }
  return best;
}

// Whether the last sleep of the request's thread ran to its time limit. Sleeps for an interpreter's
// lock do not count.
bool GaveUpAWait(Host& host, const OpenHop& hop) {
  const Thread* owner = host.threads.Find(hop.reader);
  bool expired = false;
  if (owner == nullptr) return false;
  owner->sched.timeline.WalkBack(
      hop.read, hop.serving ? host.now : hop.end, [&](Nanos, Nanos, const Activity& activity) {
        if (activity.state != State::kTimer && activity.state != State::kWait) return true;
        const Object* awaited = host.objects.Find(activity.object);
        if (awaited != nullptr && awaited->sleepers.helpers) return true;
        expired = activity.state == State::kTimer;
        return false;
      });
  return expired;
}

// The task that the helper was last given, if its request has replied without it. The helper has
// not looked for another since, so it is still at that.
Job* OutlivingTask(Host& host, const Thread& helper, const Endpoint& server) {
  Job* job = host.jobs.Find(helper.work.job);
  const OpenHop* hop = job != nullptr ? HopOf(host, *job) : nullptr;
  if (hop == nullptr || hop->serving || hop->writer == 0 || job->hop ||
      helper.work.marked <= host.last_gap)
    return nullptr;
  const Call* last = job->calls.empty() ? nullptr : &host.calls.Find(job->calls.back())->call;
  const bool under_way = last == nullptr || last->end == 0 || last->end > hop->end;
  // A new thread that sleeps has a business of its own.
  if (helper.link.forked && job->edge.rule == Rule::kFork)
    return under_way && !Idled(helper, job->start, host.now, {State::kTimer}) ? job : nullptr;
  // Unless the request gave up a wait, it was rather given the wrong task.
  if (!GaveUpAWait(host, *hop) || (last == nullptr && !job->link.prompted)) return nullptr;
  return under_way || IsOwed(host, RootOf(host, *job), server) ? job : nullptr;
}

Job& TiedTask(Host& host, const Thread& helper, const OpenHop* hop) {
  // A graph is whole without the calls that follow its reply.
  if (hop != nullptr && !hop->serving && helper.link.given.raced) hop = nullptr;
  Job* job = host.jobs.Find(helper.work.job);
  if (job == nullptr || job->hop || HopOf(host, *job) != hop) {
    job = &AddJob(host, helper, hop != nullptr ? host.jobs.Find(hop->job) : nullptr,
                  helper.link.given.since_birth ? Rule::kFork : Rule::kWake);
  }
  job->link.task = job->link.tied = true;
  return *job;
}

}  // namespace

bool TakesTasks(const Host& host, const Thread& thread) {
  return IsHelper(thread) && !thread.link.posts && thread.link.tasked != 0 &&
         host.now - thread.link.tasked < kRoleLasts;
}

Job* JobForHelper(Host& host, Thread& thread, const Endpoint& server) {
  Process& process = host.processes[thread.info.process];
  process.link.has_helpers = true;
  // Where the number of calls that a request waits for says nothing, a tie is the better guide.
  if (HasOneJob(host, thread) || host.now < process.link.left_overs) {
    if (const std::optional<OpenHop*> tie = TieOfHelper(host, thread))
      return &TiedTask(host, thread, *tie);
  }
  if (Job* task = OutlivingTask(host, thread, server)) {
    task->link.task = true;
    return task;
  }
  // Even a call for no request in hand shows how many a job has.
  if (process.serving.empty() && host.now < process.link.left_overs)
    return &TiedTask(host, thread, nullptr);
  Job* current = CurrentJob(host, thread);
  const OpenHop* hop = current != nullptr ? HopOf(host, *current) : nullptr;
  if (hop != nullptr && !HasOwnThread(host, *hop)) return current;
  if (current != nullptr) current->link.task = true;
  const auto uses_helpers = [&](Ref<OpenHop> ref) {
    return UsualHelperCalls(host, *host.jobs.Find(host.hops.Find(ref)->job)) > 0;
  };
  if (std::ranges::none_of(OldestServing(process), uses_helpers)) return current;

  Job* parent = current != nullptr ? &RootOf(host, *current) : nullptr;
  if (parent == nullptr || !IsOwed(host, *parent, server)) {
    Job* owed = MostOwed(host, process, server);
    // A job that no request took must not keep the calls that follow a later request.
    const bool left_over =
        owed != nullptr && hop == nullptr && current != nullptr && current->last < owed->start;
    if (parent == nullptr || left_over || (owed != nullptr && IsOwed(host, *owed, server)))
      parent = owed;
  }
  if (parent == nullptr || parent == current) return current;
  // Nothing shows where one task ends and the next begins, so each call can be moved by itself.
  Job& task = current != nullptr && current->calls.empty()
                  ? *current
                  : AddJob(host, thread, nullptr, Rule::kOwed);
  if (&RootOf(host, task) != parent) Attach(host, task, parent, Rule::kOwed);
  task.link.task = true;
  if (thread.link.tasks.size() == kMaxMoves) thread.link.tasks.erase(thread.link.tasks.begin());
  thread.link.tasks.push_back(task.self);
  return &task;
}

bool CannotBeFor(Host& host, Job& task, Job& owner) {
  const OpenHop* hop = HopOf(host, owner);
  const OpenHop* former = HopOf(host, task);
  if (hop == nullptr || hop == former || task.calls.empty()) return false;
  const Usual& growth = host.processes[hop->process].link.habits.helper_growth;
  return !BeganAfter(host, task, *hop) ||
         (former != nullptr && growth.RulesOut(Growth(host, task, *hop)) &&
          growth.Fits(Growth(host, task, *former)));
}

void ConfirmTask(Host& host, Job& task, Job& owner) {
  Job& root = RootOf(host, owner);
  Job& former = RootOf(host, task);
  task.link.confirmed = true;
  // The wake may have been for something else, such as an interpreter's lock.
  Extend(task, Rule::kWake);
  if (&former == &root) return;
  Attach(host, task, &root, Rule::kWake);
  OpenHop* const other = host.hops.Find(former.hop);
  if (other != nullptr && root.hop && !task.calls.empty())
    DoubtOrder(*host.hops.Find(root.hop), *other);
  const size_t usual = UsualHelperCalls(host, root);
  if (other == nullptr || CountHelperCalls(host, root) <= usual) return;
  const auto fits = [&](const Job& job) { return BeganAfter(host, job, *other); };
  if (Job* surplus = FindTask(host, root, fits)) Attach(host, *surplus, &former, Rule::kOwed);
}

bool DeliverAnswer(Host& host, Thread& loop, const Thread& waiter) {
  if (!IsHelper(loop) || loop.link.polled == 0 || !loop.link.loops || loop.link.posts ||
      waiter.link.serving != 1 || waiter.link.juggles)
    return false;
  Job* own = LiveJob(host, waiter.work.job);
  const OpenHop* hop = own != nullptr ? HopOf(host, *own) : nullptr;
  if (hop == nullptr) return false;
  const auto last_call = [&](const Job& job) { return host.calls.Find(job.calls.back()); };
  // The answer for a thread that had not yet gone to sleep needed no wake.
  Job* answered = FindInput(host, loop, 0, [&](const Job& job) {
    return !job.calls.empty() && job.waiting == 0 && job.last >= loop.link.idled &&
           BeganAfter(host, job, *hop);
  });
  Process& process = host.processes[hop->process];
  if (answered == nullptr) {
    // The calls of several requests may have been taken for one job's, which is still waiting.
    const OpenCall* call = host.calls.Find(LastAnswered(process.link.relays));
    Job* job = call != nullptr ? host.jobs.Find(call->job) : nullptr;
    if (job != nullptr && job->self == loop.work.job && job->waiting > 0 &&
        call->call.start >= hop->read && HopOf(host, *job) != hop)
      NoteMiss(host, process);
    return false;
  }
  answered->link.ticket = 0;
  answered->link.confirmed = true;
  Extend(*answered, Rule::kWake);
  last_call(*answered)->plan.next_in_line = 0;
  last_call(*answered)->plan.hint = hop->plan.request.serial;
  Job& first = *host.jobs.Find(hop->job);
  Job& former = RootOf(host, *answered);
  if (&former == &first) return true;
  NoteMiss(host, process);
  const OpenHop* other = host.hops.Find(former.hop);
  const auto guess = std::ranges::find_if(first.children, [&](Ref<Job> ref) {
    const Job& job = *host.jobs.Find(ref);
    return !job.link.confirmed && !job.calls.empty() && job.thread != waiter.id;
  });
  if (guess != first.children.end()) {
    Job& job = *host.jobs.Find(*guess);
    last_call(job)->plan.hint = 0;
    Attach(host, job, other != nullptr ? &former : nullptr, Rule::kSwap);
  }
  Attach(host, *answered, &first, Rule::kWake);
  return true;
}

void ConfirmEarlierTasks(Host& host, Thread& helper, Job& owner, Nanos asleep_since) {
  Habits& habits = host.processes[helper.info.process].link.habits;
  const auto tasks = std::exchange(helper.link.tasks, {});
  if (!tasks.empty()) habits.task_calls.Add(std::min(tasks.size(), habits.helper_calls.Rounded()));
  const size_t usual = habits.task_calls.Rounded();
  for (const Ref<Job> ref : std::span(tasks).last(std::min(tasks.size(), usual))) {
    Job* task = LiveJob(host, ref);
    if (task != nullptr && !task->calls.empty() && FirstCall(host, *task).start >= asleep_since)
      ConfirmTask(host, *task, owner);
  }
}

void SettleHelpers(Host& host, OpenHop& hop) {
  Process& process = host.processes[hop.process];
  if (!process.link.has_helpers) return;
  Job& first = *host.jobs.Find(hop.job);
  const size_t count = CountHelperCalls(host, first);
  Learn(process, &hop, [&](Habits& of) { of.helper_calls.Add(count); });
  if (count == 0) return;
  if (CallOut(host, hop) != nullptr && GaveUpAWait(host, hop)) NoteLeftOver(host, process.link);
  Usual& growth = process.link.habits.helper_growth;
  for (const Ref<OpenHop> ref : OldestServing(process)) {
    OpenHop& other = *host.hops.Find(ref);
    if (&other == &hop) continue;
    Job& other_first = *host.jobs.Find(other.job);
    for (size_t moves = 0; moves < kMaxMoves; ++moves) {
      Job* doubtful = FindTask(host, first, [&](const Job& job) {
        const bool misfit =
            growth.RulesOut(Growth(host, job, hop)) && growth.Fits(Growth(host, job, other));
        return (job.waiting > 0 || misfit) && BeganAfter(host, job, other);
      });
      if (doubtful == nullptr) break;
      Job* done = FindTask(host, other_first, [&](const Job& job) {
        return job.waiting == 0 && BeganAfter(host, job, hop) &&
               !growth.RulesOut(Growth(host, job, hop));
      });
      if (done == nullptr) break;
      DoubtOrder(hop, other);
      Attach(host, *doubtful, &other_first, Rule::kOwed);
      Attach(host, *done, &first, Rule::kOwed);
    }
  }
  if (const Job* task = FindTask(host, first, [](const Job&) { return true; })) {
    growth.Note(Growth(host, *task, hop));
    const size_t calls = CountHelperCalls(host, first, &FirstCall(host, *task).server);
    Learn(process, &hop, [&](Habits& of) { of.server_calls.Add(calls); });
  }
}

}  // namespace stitch::slice
