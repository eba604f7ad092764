#include "slice/handoff.h"

#include <algorithm>

#include "slice/activity.h"
#include "slice/jobs.h"
#include "slice/ownership.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxMessages = 1024;

// A thread that neither takes requests nor answers them works on behalf of one that does.
bool IsHelper(const Thread& thread) { return !thread.reads_requests && !thread.replies; }

void Post(Channel& channel, const Thread& writer, const Job& job, bool finished) {
  if (channel.messages.size() == kMaxMessages) {
    channel.messages.erase(channel.messages.begin(), channel.messages.begin() + kMaxMessages / 2);
  }
  channel.messages.push_back({job.self, writer.id, finished});
}

// A helper is done with its job, which may be the first that is known of it.
Job* Finish(Host& host, Thread& helper) {
  Job* job = LiveJob(host, helper.job);
  if (job == nullptr) {
    if (host.processes[helper.info.process].serving == 0) return nullptr;
    job = &AddJob(host, helper, nullptr);
  }
  MarkOutput(host, helper, *job);
  job->sure = false;
  job->ticket = 0;
  if (!helper.forked) helper.job = {};
  return job;
}

void Deliver(Host& host, Thread& thread, Object& channel, const Message& message) {
  Job* job = LiveJob(host, message.job);
  if (job == nullptr) return;
  if (message.finished) {
    thread.inbox = channel.id;
  } else {
    job = &AddJob(host, thread, job);
    job->sure = !thread.reads_requests;
  }
  MarkInput(host, thread, *job, thread.entered);
  job->thread = message.finished ? message.writer : thread.id;
  AddInput(host, thread, *job);
}

}  // namespace

void EnterChannelWrite(Host& host, Thread& thread, Object& channel) {
  const Thread* reader = host.threads.Find(channel.channel.reader);
  if (reader == &thread) return;
  // What reads a log neither replies nor passes anything on.
  const bool carries_work = reader != nullptr && (reader->replies || reader->posts);
  Job* job = nullptr;
  bool finished = IsHelper(thread);
  if (finished && (carries_work || (reader != nullptr && reader->reads_requests))) {
    job = Finish(host, thread);
    thread.posts = true;
  } else if (carries_work && thread.reads_requests) {
    job = ChooseJob(host, thread).job;
    if (job != nullptr) MarkOutput(host, thread, *job);
  } else if (reader == nullptr || (thread.reads_requests && thread.attached)) {
    job = LiveJob(host, thread.job);
  }
  if (job != nullptr) Post(channel.channel, thread, *job, finished);
}

void ExitChannelWrite(Thread& thread, Object& channel, const Event& event) {
  std::vector<Message>& messages = channel.channel.messages;
  const auto last =
      std::ranges::find(messages.rbegin(), messages.rend(), thread.id, &Message::writer);
  if (last == messages.rend() || last->placed) return;
  last->placed = true;
  last->position = event.position;
}

void ExitChannelRead(Host& host, Thread& thread, Object& channel, const Event& event) {
  channel.channel.reader = thread.id;
  std::vector<Message>& messages = channel.channel.messages;
  const bool counted = channel.info.kind == ObjectKind::kPipe && !(event.flags & kPositionUnsure);
  if (!thread.reads_requests) {
    // A worker that reads its feed has left its last job.
    if (messages.empty() || !messages[0].finished) {
      if (!thread.forked && LiveJob(host, thread.job) == nullptr) {
        MarkPause(host, thread, thread.entered);
        MarkResume(thread, std::max(thread.entered, thread.woken));
      }
    }
  }
  size_t taken = 0;
  for (; taken < messages.size(); ++taken) {
    const Message& message = messages[taken];
    const bool within = counted && message.placed
                            ? Ahead(event.position + event.value, message.position) > 0
                            : taken == 0 || message.finished;
    if (!within) break;
    Deliver(host, thread, channel, message);
  }
  messages.erase(messages.begin(), messages.begin() + taken);
}

void CheckInbox(Host& host, Thread& thread) {
  Object* inbox = host.objects.Find(thread.inbox);
  if (inbox == nullptr) return;
  std::erase_if(inbox->channel.messages, [&](const Message& message) {
    Job* job = message.finished ? LiveJob(host, message.job) : nullptr;
    if (job != nullptr) AddInput(host, thread, *job);
    return message.finished;
  });
}

void HandOffByWake(Host& host, Thread& waker, Thread& thread) {
  Job* job = LiveJob(host, thread.job);
  if (IsHelper(waker) && !IsHelper(thread)) {
    // A result comes back. With no call in it, it is enough to know who the waker was.
    const Job* done = LiveJob(host, waker.job);
    if (done == nullptr || (done->calls.empty() && !done->parent)) return;
    Job& result = *Finish(host, waker);
    if (job == nullptr && !thread.reads_requests && result.parent) return;
    if (job == nullptr) return AddInput(host, thread, result);
    if (&RootOf(host, result) != &RootOf(host, *job)) Reparent(host, result, job);
    result.confirmed = true;
    return;
  }
  const bool fed =
      !thread.reads_requests && (waker.reads_requests || (waker.replies && !thread.replies));
  if (!fed || (job != nullptr && (thread.replies ? !job->calls.empty() : job->waiting > 0))) return;
  MarkPause(host, thread, thread.entered);
  MarkResume(thread, host.now);
  Reclassify(thread, State::kWait, State::kIdle);
  thread.job = {};
  thread.forked = false;
  // A worker's reply will say whom it served. For a helper the wake is the only hint.
  if (thread.replies) return;
  if (Job* parent = ChooseJob(host, waker).job) {
    MarkInput(host, thread, AddJob(host, thread, parent), host.now);
  }
}

void Fork(Host& host, Thread& parent, Thread& child) {
  child.marked = host.now;
  Job* job = LiveJob(host, parent.job);
  if (job == nullptr || parent.resumed != 0) return;
  MarkInput(host, child, AddJob(host, child, job), host.now);
  child.forked = true;
}

}  // namespace stitch::slice
