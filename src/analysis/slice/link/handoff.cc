#include "analysis/slice/link/handoff.h"

#include <algorithm>

#include "analysis/slice/link/counts.h"
#include "analysis/slice/link/helpers.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/model.h"
#include "analysis/slice/link/ownership.h"
#include "analysis/slice/link/relays.h"
#include "analysis/slice/link/resolvers.h"
#include "analysis/slice/link/ties.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/sched/activity.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxMessages = 1024;
constexpr size_t kMaxLoneEnds = 256;

void Post(Channel& channel, const Thread& writer, const Job& job, bool finished) {
  if (channel.messages.size() == kMaxMessages) {
    channel.messages.erase(channel.messages.begin(), channel.messages.begin() + kMaxMessages / 2);
  }
  channel.messages.push_back({job.self, writer.id, finished, false, channel.written});
}

// A helper is done with its job, which may be the first that is known of it.
Job* Finish(Host& host, Thread& helper) {
  Job* job = LiveJob(host, helper.work.job);
  if (job == nullptr) {
    if (host.processes[helper.info.process].serving.empty()) return nullptr;
    job = &AddJob(host, helper, nullptr, Rule::kHandBack);
  }
  HandBackLookups(host, helper, *job);
  job->link.ready = job->last;
  MarkOutput(host, helper, *job);
  Extend(*job, Rule::kHandBack);
  job->link.prompted = false;
  job->link.ticket = 0;
  helper.link.freed = host.now;
  if (!helper.link.forked) helper.work.TurnTo({});
  return job;
}

// The order in which jobs come back says more about whose they are than any wake did.
void HandBack(Host& host, Thread& worker, Job& job) {
  const Job* parent = host.jobs.Find(job.parent);
  const OpenHop* hop = parent != nullptr ? host.hops.Find(parent->hop) : nullptr;
  const Thread* reader = hop != nullptr ? host.threads.Find(hop->reader) : nullptr;
  const bool dealt = Migrates(host.processes[worker.info.process]);
  if (reader != nullptr && reader->link.juggles && !dealt)
    Attach(host, job, nullptr, Rule::kHandBack);
  job.link.began = std::exchange(worker.link.began, host.now);
  job.link.finished = host.now;
  job.link.worker = worker.id;
}

// A helper that was tied to one request may bring its answer to another's thread. So the jobs were
// not taken by the workers that were woken for them.
void CheckTie(Host& host, const Thread& helper, const Thread& thread, Job& owner) {
  Job* job = host.jobs.Find(helper.work.job);
  OpenHop* hop = HopOf(host, owner);
  if (job == nullptr || !job->link.tied || job->calls.empty() || hop == nullptr) return;
  const OpenCall& last = *host.calls.Find(job->calls.back());
  OpenHop* tied = HopOf(host, *job);
  if (tied == hop || last.call.start < hop->read || last.heard < thread.entered) return;
  for (OpenHop* each : {hop, tied}) {
    if (each != nullptr) each->objections.Add(Objection::kTurn);
  }
}

// The thread has done a task for the one that it now wakes.
void ReturnTask(Host& host, Thread& helper, Thread& thread) {
  Job* owner = LiveJob(host, thread.work.job);
  if (owner != nullptr) CheckTie(host, helper, thread, *owner);
  Job* done = LiveJob(host, helper.work.job);
  if (done == nullptr || (done->calls.empty() && !done->parent)) return;
  // An interpreter's lock is handed over with such wakes too, until it is known for what it is.
  if (owner != nullptr && CannotBeFor(host, *done, *owner)) return;
  // It may only be saying that it has begun.
  if (owner != nullptr && (done->calls.empty() || done->waiting > 0)) {
    return ConfirmTask(host, *done, *owner);
  }
  helper.link.forked = false;
  Job& task = *Finish(host, helper);
  helper.link.tasked = host.now;
  if (owner != nullptr) {
    ConfirmTask(host, task, *owner);
    return ConfirmEarlierTasks(host, helper, *owner, thread.entered);
  }
  if (thread.link.reads_requests || !task.parent) AddInput(host, thread, task);
}

// The thread is taken to have been woken for the job that its waker has in hand.
void Prompt(Host& host, const Thread& waker, Thread& thread) {
  if (Job* parent = waker.work.resumed == 0 ? CurrentJob(host, waker) : nullptr) {
    Job& task = AddJob(host, thread, parent, Rule::kWake);
    task.link.prompted = true;
    MarkInput(host, thread, task, host.now);
  }
}

// Where calls are dealt by order, one wake still tells: a loop's of a worker, right after a read.
void HintAtRequest(Host& host, const Thread& waker, Thread& thread) {
  const Job* job = waker.link.juggles && waker.work.attached ? CurrentJob(host, waker) : nullptr;
  if (job == nullptr || !job->hop || !IsHelper(thread)) return;
  MarkPause(host, thread, thread.entered);
  MarkResume(thread, host.now);
  Prompt(host, waker, thread);
}

void Deliver(Host& host, Thread& thread, Object& channel, const Message& message) {
  Job* job = LiveJob(host, message.job);
  if (job == nullptr) return;
  if (message.finished) {
    thread.link.inbox = channel.id;
    thread.link.tasked = host.now;
  } else {
    job = &AddJob(host, thread, job, thread.link.reads_requests ? Rule::kOtherThread : Rule::kPipe);
    thread.link.began = thread.link.freed = host.now;
  }
  MarkInput(host, thread, *job, thread.entered);
  job->thread = message.finished ? message.writer : thread.id;
  AddInput(host, thread, *job);
}

}  // namespace

void FindPeer(Host& host, Object& end) {
  if (end.channel.peer != 0) return;
  std::vector<Id>& ends = host.link.lone_ends;
  const auto found = std::ranges::find_if(ends, [&](Id id) {
    const Object* other = host.objects.Find(id);
    return other != nullptr && id != end.id && other->info.key == end.info.key;
  });
  if (found == ends.end()) {
    if (ends.size() == kMaxLoneEnds) ends.erase(ends.begin());
    return ends.push_back(end.id);
  }
  end.channel.peer = *found;
  host.objects[*found].channel.peer = end.id;
  ends.erase(found);
}

void EnterChannelWrite(Host& host, Thread& thread, Object& channel) {
  channel.channel.writer = thread.info.process;
  Thread* reader = host.threads.Find(channel.channel.reader);
  if (reader == &thread) return;
  if (reader != nullptr) {
    NoteNudge(host, thread, *reader);
    PassOn(thread, *reader);
  }
  // What reads a log neither replies nor passes anything on.
  const bool carries_work = reader != nullptr && (reader->link.replies || reader->link.posts);
  Job* job = nullptr;
  bool finished = IsHelper(thread);
  // Calls that were made for another process's request can only be going back toward it.
  const Job* made = finished && !thread.link.forked ? LiveJob(host, thread.work.job) : nullptr;
  const bool result = made != nullptr && made->process != thread.info.process &&
                      !made->calls.empty() && made->waiting == 0;
  if (finished && (carries_work || result || (reader != nullptr && reader->link.reads_requests))) {
    job = Finish(host, thread);
    thread.link.posts = true;
    if (job != nullptr && !thread.link.forked) HandBack(host, thread, *job);
    if (job != nullptr && !NoteResult(host, thread, *job)) return;
  } else if (carries_work && thread.link.reads_requests) {
    job = ChooseJob(host, thread).job;
    if (job != nullptr) MarkOutput(host, thread, *job);
  } else if (reader == nullptr || (thread.link.reads_requests && thread.work.attached)) {
    job = LiveJob(host, thread.work.job);
  }
  if (job != nullptr) Post(channel.channel, thread, *job, finished);
}

void ExitChannelWrite(Thread& thread, Object& channel, const Event& event) {
  if (event.value > 0) channel.channel.written = event.position + event.value;
  std::vector<Message>& messages = channel.channel.messages;
  const auto last =
      std::ranges::find(messages.rbegin(), messages.rend(), thread.id, &Message::writer);
  if (last == messages.rend() || last->placed) return;
  last->placed = true;
  last->position = event.position;
}

void ExitChannelRead(Host& host, Thread& thread, Object& channel, const Event& event) {
  channel.channel.reader = thread.id;
  if (!thread.link.reads_requests) NoteWork(thread);
  thread.link.piped = channel.channel.writer != 0 && channel.channel.writer != thread.info.process;
  std::vector<Message>& messages = channel.channel.messages;
  const bool counted =
      channel.info.kind != ObjectKind::kEventFd && !(event.flags & kPositionUnsure);
  if (!thread.link.reads_requests) {
    // A worker that reads its feed has left its last job.
    if (messages.empty() || !messages[0].finished) {
      if (!thread.link.forked && LiveJob(host, thread.work.job) == nullptr) {
        MarkPause(host, thread, thread.entered);
        MarkResume(thread, std::max(thread.entered, thread.sched.woken));
        thread.link.fed = host.now;
      }
    }
  }
  size_t taken = 0;
  for (; taken < messages.size(); ++taken) {
    const Message& message = messages[taken];
    if (counted && Ahead(event.position + event.value, message.position) <= 0) break;
    if (!(counted && message.placed) && taken > 0 && !message.finished) break;
    Deliver(host, thread, channel, message);
  }
  messages.erase(messages.begin(), messages.begin() + taken);
}

void CheckInbox(Host& host, Thread& thread) {
  Object* inbox = host.objects.Find(thread.link.inbox);
  if (inbox == nullptr) return;
  std::erase_if(inbox->channel.messages, [&](const Message& message) {
    Job* job = message.finished ? LiveJob(host, message.job) : nullptr;
    if (job != nullptr) AddInput(host, thread, *job);
    return message.finished;
  });
}

void NoteSleeper(Host& host, Thread& thread, Sleepers& sleepers) {
  thread.link.parked = host.now;
  sleepers.owners |= thread.link.serving > 0;
  if (sleepers.helpers || !IsHelper(thread)) return;
  const Job* job = host.jobs.Find(thread.work.job);
  sleepers.helpers =
      (job != nullptr && job->waiting > 0) || (sleepers.owners && thread.link.tasked != 0);
}

void HandOffByWake(Host& host, Thread& waker, Thread& thread) {
  // What threads sleep on in the middle of their own work, such as an interpreter's lock, carries
  // none.
  Object& awaited = host.objects[thread.object];
  const Sleepers sleepers = awaited.sleepers;
  NoteFeed(awaited, false);
  StampWake(host, waker, thread);
  if (sleepers.helpers && awaited.futex.shared) return;
  if (DeliverAnswer(host, waker, thread)) return;
  if (Migrates(host.processes[thread.info.process])) return HintAtRequest(host, waker, thread);
  if (IsHelper(waker)) {
    ForgetWork(thread, sleepers);
    const Relays& relays = host.processes[thread.info.process].link.relays;
    const OpenCall* answered = host.calls.Find(LastAnswered(relays));
    const Thread* caller = answered != nullptr ? host.threads.Find(answered->thread) : nullptr;
    if (caller != nullptr && IsHelper(*caller) && answered->heard >= thread.entered &&
        !answered->plan.named.Binds())
      thread.link.helped = host.now;
    const bool dispatcher = thread.link.juggles && !thread.link.replies;
    if (!IsHelper(thread) && !dispatcher && TakesTasks(host, waker))
      ReturnTask(host, waker, thread);
    return;
  }
  const bool fed = waker.link.reads_requests || (waker.link.replies && !thread.link.replies);
  if (!fed || sleepers.owners) return;
  // In a pool whose threads take turns at both roles, the waker is in the middle of a request.
  if (thread.link.reads_requests && (waker.link.serving != 1 || waker.work.resumed != 0)) return;
  thread.link.lent = thread.link.reads_requests;
  thread.link.fed = host.now;
  const Job* job = LiveJob(host, thread.work.job);
  if (job != nullptr && (thread.link.replies ? !job->calls.empty() : job->waiting > 0)) return;
  NoteFeed(awaited, true);
  MarkPause(host, thread, thread.entered);
  MarkResume(thread, host.now);
  Reclassify(thread, State::kWait, State::kIdle);
  thread.work.TurnTo({});
  thread.link.forked = false;
  thread.link.began = 0;
  thread.link.freed = host.now;
  thread.link.loops = false;
  thread.link.tasks.clear();
  // A worker's reply will say whom it served. For a helper the wake is the only hint.
  if (!IsHelper(thread) || thread.link.posts) return;
  thread.link.tasked = host.now;
  GiveWork(host, waker, thread, false);
  Prompt(host, waker, thread);
}

void NoteLetThrough(Host& host, Thread& holder, const Thread& waiter) {
  Job* task = host.jobs.Find(holder.work.job);
  const OpenHop* hop = task != nullptr && task->link.prompted ? HopOf(host, *task) : nullptr;
  if (hop != nullptr && hop->reader == waiter.id) Attach(host, *task, nullptr, Rule::kWake);
}

void Fork(Host& host, Thread& parent, Thread& child) {
  child.work.BeginAt(host.now);
  Job* job = LiveJob(host, parent.work.job);
  if (job == nullptr || parent.work.resumed != 0) return;
  MarkInput(host, child, AddJob(host, child, job, Rule::kFork), host.now);
  child.link.forked = true;
  GiveWork(host, parent, child, true);
  child.link.tasked = host.now;
}

}  // namespace stitch::slice
