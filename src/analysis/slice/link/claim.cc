#include "analysis/slice/link/claim.h"

#include <algorithm>

#include "analysis/slice/link/charges.h"
#include "analysis/slice/link/counts.h"
#include "analysis/slice/link/helpers.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/mends.h"
#include "analysis/slice/link/model.h"
#include "analysis/slice/link/pipelines.h"
#include "analysis/slice/link/relays.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/streaming.h"
#include "analysis/slice/link/ties.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/work/calls.h"
#include "base/core/sorted.h"
#include "trace/event/window.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxServing = 4096;
// An idle worker is woken for a request within this time.
constexpr Nanos kLongestHandOff = 10 * kMillisecond;

// Whether the job can be taken for `hop`. One that is thought to be another's must fit it whole.
bool MayTake(Host& host, const Job& job, const OpenHop& hop) {
  if (job.hop || job.last < hop.read || IsBoundElsewhere(host, job, host.jobs.Find(hop.job)))
    return false;
  return !job.parent || (hop.serving && BeganAfter(host, job, hop));
}

// The hop's own input, or else one that has only just come. The reply bears the first guess out if
// the former is the oldest answer in hand, or the newest input. Streams are answered in batches, in
// the order in which they became ready, so there only the oldest does.
Job* FindAnswer(Host& host, const Thread& thread, const OpenHop& hop, bool& from_pool) {
  Job* own = nullptr;
  Job* other = nullptr;
  bool in_turn = true;
  FindInput(host, thread, thread.link.serving > 0 ? 0 : thread.link.round, [&](Job& job) {
    from_pool |= job.link.worker != 0;
    if (job.link.worker != 0) return false;
    if (HopOf(host, job) == &hop) {
      if (own == nullptr || own->hop) own = &job;
      return !job.hop;
    }
    in_turn &= own != nullptr || job.hop || job.last < thread.link.idled;
    if (other == nullptr && job.link.ticket > thread.link.round && MayTake(host, job, hop))
      other = &job;
    return false;
  });
  if (Model* model = hop.plan.pending ? ModelOf(host.processes[hop.process]) : nullptr) {
    const bool follows =
        own != nullptr &&
        (IsBoundElsewhere(host, *own, nullptr) ||
         (own->last >= thread.link.idled &&
          (in_turn || (hop.stream == 0 && thread.link.inputs.back().job == own->self))));
    NoteVerdict(host, *model, follows);
  }
  if (own != nullptr && !own->hop) return own;
  return other != nullptr && own == nullptr ? other : thread.link.inbox == 0 ? own : nullptr;
}

// Of a reply that is under way. Its loop may have written another's call since that answer.
Job* JustAnswered(Host& host, const Thread& thread, const OpenHop& hop) {
  const auto& jobs = host.jobs.Find(hop.job)->children;
  Job* last = jobs.empty() ? nullptr : host.jobs.Find(jobs.back());
  if (last == nullptr || last->calls.empty() || last->thread != thread.id) return nullptr;
  const Nanos heard = host.calls.Find(last->calls.back())->heard;
  return heard > hop.end && heard >= thread.link.polled ? last : nullptr;
}

Job* FindReplyJob(Host& host, const Thread& thread, OpenHop& hop) {
  const auto own = [&](Job& job) { return HopOf(host, job) == &hop; };
  const auto free = [&](Job& job) { return MayTake(host, job, hop); };
  if (hop.serving) {
    bool from_pool = thread.link.inbox != 0;  // Whether an input may be work that it handed back.
    Job* answer = FindAnswer(host, thread, hop, from_pool);
    if (answer != nullptr && (!answer->hop || !from_pool)) return answer;
    // Work that a pool handed back is replied to in order, and may wait over several rounds.
    const auto handed_back_since = [&](Nanos since) {
      return FindInput(host, thread, thread.link.inbox != 0 ? 0 : thread.link.round, [&](Job& job) {
        return job.link.worker != 0 && job.link.finished >= since && (own(job) || free(job));
      });
    };
    // But a loop does not sleep with a result in hand. One that is left over would otherwise go to
    // the next reply, and so on for as long as the pool has a queue.
    Job* handed_back = from_pool ? handed_back_since(thread.link.dozed) : nullptr;
    if (from_pool && handed_back == nullptr) handed_back = handed_back_since(0);
    if (handed_back != nullptr || answer != nullptr)
      return handed_back != nullptr ? handed_back : answer;
  }
  // No guess is needed for a part of a reply that follows an answer which is known to be its own.
  const auto named = [&](Job& job) { return own(job) && IsBoundElsewhere(host, job, nullptr); };
  if (Job* job = hop.streaming && thread.link.named ? FindInput(host, thread, 0, named) : nullptr)
    return job;
  Job* current = thread.work.marked > host.last_gap ? host.jobs.Find(thread.work.job) : nullptr;
  if (current != nullptr && own(*current) && thread.work.resumed == 0) return current;
  if (Job* job = hop.serving ? FindInput(host, thread, thread.link.round, free)
                             : JustAnswered(host, thread, hop))
    return job;
  current = CurrentJob(host, thread);
  if (current == nullptr || own(*current)) return current;
  // A loop's call for another request, which is still out, did not lead to this reply.
  const bool elsewhere = thread.link.reads_requests &&
                         (thread.work.resumed != 0 || (current->parent && current->waiting > 0));
  return !elsewhere && !GoesOnByItself(thread, hop) && free(*current) ? current : nullptr;
}

// A connection that a loop has only just opened, or has only greeted, is left for a later request.
void LeaveSetUps(Host& host, const OpenHop& hop) {
  const auto guesses = host.jobs.Find(hop.job)->children;
  for (const Ref<Job> ref : guesses) {
    Job& job = *host.jobs.Find(ref);
    for (size_t i = job.calls.size(); job.waiting > 0 && i-- > 0;) {
      OpenCall& call = *host.calls.Find(job.calls[i]);
      if (call.call.end == 0 && OnlySetsUp(call) && !call.plan.named.Binds() &&
          call.thread == hop.reader && (call.set_up || host.now - call.call.start < kFilingPeriod))
        MoveCall(host, call, AddJob(host, host.threads[hop.reader], nullptr, Rule::kConnection));
    }
  }
}

// `job` is the hop's after all. What was taken for the hop's in its place goes where `job` was.
void Swap(Host& host, Job& job, OpenHop& hop) {
  Job& first = *host.jobs.Find(hop.job);
  OpenHop* other = HopOf(host, job);
  if (other == &hop) other = nullptr;
  Job* other_first = other != nullptr ? host.jobs.Find(other->job) : nullptr;
  const auto guesses = first.children;
  for (const Ref<Job> ref : guesses) {
    Job& guess = *host.jobs.Find(ref);
    const Thread* worker = host.threads.Find(guess.thread);
    const bool busy = guess.waiting > 0 || guess.link.ticket != 0 ||
                      (worker != nullptr && worker->work.job == ref && worker->work.attached);
    if (&guess == &job || guess.self == job.parent || guess.link.confirmed ||
        (!busy && guess.last <= job.start))
      continue;
    const bool fits = other != nullptr && BeganAfter(host, guess, *other);
    Attach(host, guess, fits ? other_first : nullptr, Rule::kSwap);
  }
  if (other != nullptr) Extend(job, Rule::kSwap);
  if (&RootOf(host, job) != &first) Attach(host, job, &first, Rule::kReply);
  if (other != nullptr && other_first->children.empty()) {
    if (Thread* reader = host.threads.Find(other->reader))
      RestoreInput(host, *reader, *other_first);
  }
}

// By how much one worker began before another. If either was not seen to begin since the first of
// their requests was `read`, its wake was missed, and only their calls can tell.
Nanos LeadOf(const Host& host, const Job& job, const Job& other, Nanos read) {
  if (std::min(job.link.began, other.link.began) >= read || job.calls.empty() ||
      other.calls.empty())
    return other.link.began - job.link.began;
  return host.calls.Find(other.calls[0])->call.start - host.calls.Find(job.calls[0])->call.start;
}

// Two workers that finish at about the same time may post in either order. A pool takes requests
// in the order that they were read, so unless the calls' sizes decide, the wider margin does.
void CheckOrderOfStarts(Host& host, Thread& thread, Job& job, OpenHop& hop) {
  Job* earlier = host.jobs.Find(std::exchange(thread.link.last_handed_back, job.self));
  OpenHop* other = earlier != nullptr ? HopOf(host, *earlier) : nullptr;
  if (other == nullptr || other == &hop || earlier->hop || earlier->link.worker == job.link.worker)
    return;
  // A result is posted between its last step and the write that tells of it.
  if (job.link.ready > earlier->link.finished) return;
  const Nanos lead = LeadOf(host, *earlier, job, std::min(hop.read, other->read)) *
                     (hop.read < other->read ? 1 : -1);
  const Usual& usual = host.processes[hop.process].link.habits.growth;
  const auto fit = [&](const OpenHop& of_job, const OpenHop& of_earlier) {
    return usual.Fits(Growth(host, job, of_job)) + usual.Fits(Growth(host, *earlier, of_earlier));
  };
  const int gain = fit(*other, hop) - fit(hop, *other);
  if (BeganAfter(host, job, hop) && BeganAfter(host, *earlier, *other) &&
      (gain != 0 ? gain < 0 : lead <= job.link.finished - earlier->link.finished)) {
    return;
  }
  Attach(host, job, host.jobs.Find(other->job), Rule::kHandBack);
  Attach(host, *earlier, host.jobs.Find(hop.job), Rule::kHandBack);
  thread.link.last_handed_back = earlier->self;
}

// The job that the worker began when it was last woken, if no request has that.
Job* StrandedJob(Host& host, const Thread& worker) {
  Job* last = host.jobs.Find(worker.work.job);
  if (worker.ended) {
    host.calls.ForEach([&](const OpenCall& call) {
      if (call.thread == worker.id && call.call.start >= worker.link.freed)
        last = host.jobs.Find(call.job);
    });
  }
  const bool loose = last != nullptr && !last->parent && !last->hop;
  return loose && last->edge.rule != Rule::kNoMark ? last : nullptr;
}

// In order. Some may have been freed again since, or be gone. Thousands of hung requests end
// together, and one look at all threads does for them all.
std::span<const std::pair<Nanos, Id>> FreedWithin(Host& host, Interval time) {
  auto& [made, threads] = host.link.freed;
  if (made < time.end) {
    made = host.now;
    threads.clear();
    host.threads.ForEach([&](const Thread& thread) {
      if (thread.link.freed != 0)
        host.link.freed.threads.emplace_back(thread.link.freed, thread.id);
    });
    std::ranges::sort(threads);
  }
  return Between(threads, time.begin, time.end, &std::pair<Nanos, Id>::first);
}

// Whether the reply that the thread now writes may have waited for a call that is not proven to be
// any request's. If that was a batch, it served several.
bool MayFollowAnothersCall(Host& host, const Thread& thread, const ProcessLink& process,
                           const OpenHop& hop) {
  const ThreadLink& link = thread.link;
  if (!link.juggles && !IsTask(thread) && link.helped > hop.read) return true;
  const Process* owner = host.processes.Find(hop.process);
  if (!link.juggles && !IsTask(thread) && (owner == nullptr || !Migrates(*owner))) return false;
  if (process.loose_asked <= hop.read) return false;
  if (IsTask(thread) || !link.juggles)
    return Idled(thread, hop.read, host.now, {State::kWait, State::kSocket});
  if (link.named && !process.model.empty() && !process.model[0].strays.AreOffBeat())
    return false;  // It was a poller's.
  // The reply may follow from a timer instead, unless that had been due for the call.
  return !IsTimerDue(host, link) || (!link.own_timer && link.alarm <= process.loose_asked);
}

}  // namespace

void StartServing(Host& host, Thread& reader, OpenHop& hop) {
  // Whatever else a thread with no request had taken in, it has put aside.
  if (reader.link.serving++ == 0) reader.link.inputs.clear();
  reader.link.reads_requests = true;
  reader.link.juggles |= reader.link.serving > 1 && !WaitsItsTurn(host, reader, hop);
  reader.link.lent = false;
  reader.link.overheard = 0;
  Process& process = host.processes[hop.process];
  process.seen = host.now;
  StampRequest(host, reader, process, hop);
  hop.plan.untied.fill(process.link.untied);
  if (process.serving.size() < kMaxServing) process.serving.push_back(hop.self);
}

void ClaimForReply(Host& host, Thread& thread, OpenHop& hop) {
  if (hop.serving) CheckTurn(host, thread, hop);
  if (IsTask(thread)) {
    MarkOutput(host, thread, *host.jobs.Find(hop.job));
    NoteReply(host, thread, hop);
    return NoteTaskReply(host, thread, hop);
  }
  Process& process = host.processes[hop.process];
  process.link.last_writer = thread.id;
  if (Migrates(process)) {
    if (Model* model = ModelOf(process)) NoteVerdict(host, *model, false);
    if (hop.serving) NoteRelay(host, thread, process, hop);
    MarkOutput(host, thread, *host.jobs.Find(hop.job));
    return NoteReply(host, thread, hop);
  }
  if (hop.serving && hop.plan.pending && thread.link.juggles) LeaveSetUps(host, hop);
  Job* job = FindReplyJob(host, thread, hop);
  Job* answer = hop.streaming && (job == nullptr || (HopOf(host, *job) == &hop &&
                                                     !IsBoundElsewhere(host, *job, nullptr)))
                    ? FindStreamedAnswer(host, thread, hop)
                    : nullptr;
  if (answer != nullptr) {
    job = answer;
    Attach(host, *job, host.jobs.Find(hop.job), Rule::kPace);
  } else if (job == nullptr) {
    // A worker that replies twice in a row may have made the calls for both before either.
    Job* last = hop.serving && thread.work.resumed == 0 ? host.jobs.Find(thread.work.job) : nullptr;
    if (last != nullptr && !thread.link.reads_requests && last->last >= hop.read)
      Extend(*last, Rule::kNoMark);
    job = host.jobs.Find(hop.job);
  } else if (hop.streaming && !hop.serving && IsStray(*job)) {
    Attach(host, *job, host.jobs.Find(hop.job), Rule::kReply);  // Beside its earlier calls.
  } else if (HopOf(host, *job) != &hop || (hop.serving && hop.reader != thread.id)) {
    if (hop.serving) job = &LeaveOutOtherWork(host, thread, process, *job, hop);
    Swap(host, *job, hop);
  }
  Extend(*job, job->thread != thread.id ? Edge(Rule::kOtherThread)
                                        : Edge(Rule::kReply, std::max(thread.link.serving, 1U)));
  if (OpenCall* last = job->calls.empty() ? nullptr : host.calls.Find(job->calls.back()))
    last->relayed |= last->heard >= thread.link.idled;
  job->link.confirmed = true;
  job->link.prompted = false;
  job->link.task &= job->thread != thread.id;
  job->link.ticket = 0;

  if (hop.serving) {
    if (!job->calls.empty())
      Learn(process, &hop, [&](Habits& of) { of.growth.Note(Growth(host, *job, hop)); });
    SettleHelpers(host, hop);
    AdoptErrand(host, thread, *job);
    if (job->link.worker != 0) {
      CheckOrderOfStarts(host, thread, *job, hop);
      job = host.jobs.Find(hop.job);
    }
    NoteRelay(host, thread, process, hop);
  }
  MarkOutput(host, thread, *job);
  NoteReply(host, thread, hop);
}

void ClaimForHang(Host& host, const OpenHop& hop) {
  const Thread* reader = host.threads.Find(hop.reader);
  Job& first = *host.jobs.Find(hop.job);
  if (hop.end - hop.read < kLongestHandOff || reader == nullptr || !reader->link.juggles ||
      IsTask(*reader) || !first.children.empty() || !AsksForReply(hop))
    return;
  for (const auto& [time, id] : FreedWithin(host, {hop.read, hop.read + kLongestHandOff})) {
    const Thread* worker = host.threads.Find(id);
    if (worker == nullptr || worker->link.freed != time || worker->info.process != hop.process)
      continue;
    if (Job* job = StrandedJob(host, *worker)) return Attach(host, *job, &first, Rule::kWake);
  }
}

void NoteReply(Host& host, Thread& thread, OpenHop& hop) {
  thread.link.replies = true;
  thread.link.streams |= hop.stream != 0;
  thread.link.forked = false;
  thread.link.freed = host.now;
  hop.writer = thread.id;
  ProcessLink& link = host.processes[hop.process].link;
  hop.plan.untied[1] = link.untied;
  link.has_replied = true;
  SpendCues(thread, hop);
  hop.plan.helped = MayFollowAnothersCall(host, thread, link, hop);
  hop.plan.awake = thread.link.idled;
  // The peer may have the bytes, and be running on this very CPU, long before the write returns.
  hop.end = host.now;
  StopServing(host, hop);
}

void StopServing(Host& host, OpenHop& hop) {
  if (!std::exchange(hop.serving, false)) return;
  if (Thread* reader = host.threads.Find(hop.reader)) {
    reader->link.serving -= reader->link.serving > 0;
    if (hop.writer != 0) reader->link.answered = std::max(reader->link.answered, hop.read);
  }
  Process& process = host.processes[hop.process];
  if (hop.writer != 0) NoteServed(host, process, hop);
  std::vector<Ref<OpenHop>>& serving = process.serving;
  // They are listed as they were opened, so by serial.
  const auto is_older = [&](Ref<OpenHop> ref) { return Ahead(ref.serial, hop.self.serial) < 0; };
  auto found =
      serving.size() > 8 ? std::ranges::partition_point(serving, is_older) : serving.begin();
  if (found == serving.end() || *found != hop.self) found = std::ranges::find(serving, hop.self);
  if (found != serving.end()) serving.erase(found);
}

}  // namespace stitch::slice
