#include "analysis/slice/path/hop_builder.h"

#include <algorithm>
#include <ranges>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/counts.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/outcome.h"
#include "analysis/slice/path/called_off.h"
#include "analysis/slice/path/collections.h"
#include "analysis/slice/path/delays.h"
#include "analysis/slice/path/outages.h"
#include "analysis/slice/path/stops.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/programs.h"
#include "analysis/slice/tasks/carriers.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/names.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxWorkers = 64;
constexpr size_t kMaxActors = UINT16_MAX;
constexpr size_t kFewShares = 16;
constexpr size_t kMaxLocks = 32;
constexpr size_t kMaxStacks = 32;
// Input that was dropped sooner than this, with nothing done for it, was a farewell.
constexpr Nanos kShortestUnanswered = 10 * kMillisecond;

// Who would have replied. A dispatcher would not, so one of its workers stands for them all.
Id LikelyWriter(Host& host, const OpenHop& open) {
  const Thread* reader = host.threads.Find(open.reader);
  const Id worker = host.processes[open.process].link.last_writer;
  return worker != 0 && reader != nullptr && reader->link.juggles && !reader->link.replies
             ? worker
             : open.reader;
}

// Such a call may have been made for the hop. link/certainty.h weighs those of its own process.
bool AwaitsCallElsewhere(Host& host, const Work& work, const Owner& owner) {
  // A child process that no job ties to the hop has made one.
  const Thread* actor = host.threads.Find(owner.actor);
  if (actor != nullptr && actor->info.process != work.process && actor->path.asking != 0 &&
      owner.kind == Kind::kWait &&
      std::ranges::count(work.slices, owner.actor, &Slice::thread) == 0)
    return true;
  if ((owner.kind != Kind::kWait && owner.kind != Kind::kIpc) || owner.doing != Kind::kNetwork)
    return false;
  const Thread* holder = host.threads.Find(owner.holder);
  return holder == nullptr || holder->info.process != work.process;
}

bool HasRemark(const Share& share) {
  return (static_cast<Id>(share.reason) | share.stack | share.holder_stack | share.behind |
          share.lead | static_cast<Id>(share.owner.basis)) != 0;
}

template <typename T, typename Key>
void SortMostlySorted(std::vector<T>& items, Key key) {
  if (!std::ranges::is_sorted(items, {}, key)) std::ranges::sort(items, {}, key);
}

// From the start of the thread's first long rest in the slice to the end of its last.
Interval RestsIn(const Thread& thread, const Slice& slice) {
  Interval rests;
  thread.sched.timeline.WalkBack(
      slice.start, slice.end, [&](Nanos from, Nanos to, const Activity& doing) {
        if ((doing.state == State::kWait || doing.state == State::kTimer) &&
            doing.awaited == Awaited::kNews && to - from >= kLongWait)
          rests = {from, std::max(rests.end, to)};
        return true;
      });
  return rests;
}

// A carrier that waits for work has left its virtual thread, though no marker shows that.
void LeaveOutIdleCarriers(Host& host, Work& work) {
  for (size_t i = work.slices.size(); i-- > 0;) {
    const Slice slice = work.slices[i];
    const Thread* carrier =
        slice.end - slice.start >= kLongWait ? host.threads.Find(slice.thread) : nullptr;
    if (carrier == nullptr) continue;
    const Interval rests = RestsIn(*carrier, slice);
    if (rests.end == 0) continue;
    const bool led_to_output = slice.end >= work.end ||
                               std::ranges::binary_search(work.calls, slice.end, {}, &Call::start);
    const Slice before = {slice.start, rests.begin, slice.thread, slice.aside};
    work.slices[i] =
        led_to_output ? Slice{rests.end, slice.end, slice.thread, slice.aside} : before;
    if (led_to_output && slice.start <= work.read) work.slices.push_back(before);
  }
}

}  // namespace

uint32_t HopBuilder::ActorIndex(Id thread) {
  Thread* const known = host_.threads.Find(thread);
  if (known == nullptr) return thread != 0 ? GroupIndex(thread) : kNone;
  return known->listing.hop == serial_ ? known->listing.index : AddActor(*known);
}

Hop* HopBuilder::Take(OpenHop& open) {
  Job& root = *host_.jobs.Find(open.job);
  CollectTree(host_, root, tree_);
  for (const Job* job : tree_) {
    // A worker that has replied may be deep in its next request, with no marker yet.
    Thread* thread = host_.threads.Find(job->thread);
    if (thread != nullptr && thread->work.job == job->self && thread->work.attached) {
      CloseSlice(host_, *thread);
    }
  }
  work_.end = open.end;
  work_.last_thread = open.writer != 0 ? open.writer : LikelyWriter(host_, open);
  work_.slices.clear();
  calls_.clear();
  hop_.flags = open.flags;
  Gather(open);

  const bool unanswered = (open.flags & kHopNoReply) && open.status != Status::kFailed;
  const bool trivial = calls_.empty() && OutcomeOf(open) != Outcome::kGivenUp &&
                       (open.end - open.start < kShortestUnanswered || !AsksForReply(open));
  Hop* hop = (unanswered && trivial) || open.request == Request::kNone ? nullptr : &hop_;
  if (hop != nullptr) {
    if (!WasCalledOff(open)) {
      if (Thread* writer = host_.threads.Find(open.writer)) writer->path.serves = true;
    } else if (calls_.empty()) {
      EndOnItsWorker(host_, open, work_);
    }
    Describe(open, true);
    KeepJudgement(host_, open, calls_);
    if (WasCalledOff(open)) NameUnendedSleep(host_, open, work_.last_thread, *shares_);
    if (!host_.path.unsent.empty() || !host_.path.ways.empty()) AddDelays();
    PackShares();
    Nanos& served = host_.processes[open.process].path.served;
    served = std::max(served, open.end);
    // A job may be run by a process that was started for it alone.
    if (!(open.flags & kHopSetUp) && open.socket != 0)
      MarkIfFirst(host_, host_.processes[open.process], hop_);
    if (!(open.flags & kHopSetUp)) {
      Process& process = host_.processes[open.process];
      Learn(process, &open, [&](Habits& of) {
        of.calls.Add(calls_.size());
        for (const Call& call : hop_.calls) {
          const bool left = call.answered ? call.end > open.end : call.end >= open.end;
          if (!left) of.servers.Add(call.server);
          if (left && open.status != Status::kFailed && !WasCalledOff(open)) {
            process.background.Add(call.server);
            if (work_.replied) NoteLeftCall(host_, work_, &call - hop_.calls.data(), *shares_);
          }
        }
      });
    }
  }
  hop_.events = {};
  for (Job* job : std::views::reverse(tree_)) hop_.events += RemoveJob(host_, *job);
  if (hop == nullptr) {
    Unmatch(host_, open.flags & kHopSetUp ? Unmatched::kSetUp : Unmatched::kNoReply, hop_.events);
  }
  host_.hops.Remove(open);
  return hop;
}

Hop& HopBuilder::Peek(const Stuck& stuck) {
  OpenHop& open = *stuck.hop;
  const Thread* worker = stuck.worker;
  work_.end = host_.now;
  work_.last_thread = worker != nullptr ? worker->id : open.writer != 0 ? open.writer : open.reader;
  work_.slices.clear();
  calls_.clear();
  hop_.flags = open.flags;
  if (worker != nullptr && !stuck.queued) {
    Job* job = LiveJob(host_, worker->work.job);
    const bool same = job != nullptr || worker->work.resumed == 0;
    work_.slices.emplace_back() = {same ? worker->work.marked : worker->work.resumed, host_.now,
                                   worker->id};
    if (job != nullptr && HopOf(host_, *job) == nullptr) {
      CollectTree(host_, *job, tree_);
      Gather(open);
    }
  }
  return FinishPeek(open, stuck.answered);
}

Hop& HopBuilder::PeekLate(OpenHop& open) {
  work_.end = open.end;
  work_.last_thread = open.writer;
  work_.slices.clear();
  calls_.clear();
  hop_.flags = open.flags | kHopSetUp;
  return FinishPeek(open);
}

Hop& HopBuilder::FinishPeek(OpenHop& open, Nanos answered) {
  CollectTree(host_, *host_.jobs.Find(open.job), tree_);
  Gather(open);
  for (JudgedCall& made : calls_) {
    if (made.open->call.start < answered) made.end = std::min(made.end, answered);
  }
  Describe(open, false);
  PackShares();
  hop_.events = {};
  return hop_;
}

Hop& HopBuilder::Peek(const Unread& request) {
  const ObjectInfo& info = request.object->info;
  const auto& arrivals = ArrivalsAt(*request.object);
  const uint32_t position = FirstUnread(*request.object);
  work_.end = host_.now;
  work_.last_thread = request.reader->id;
  work_.slices.clear();
  calls_.clear();
  hop_.flags = 0;
  Describe({.process = request.reader->info.process,
            .reader = request.reader->id,
            .link = {info.key, position},
            .request_size = arrivals.back().end - position,
            .client = info.remote,
            .server = info.local,
            .start = arrivals[0].time,
            .read = host_.now},
           false);
  PackShares();
  hop_.events = {};
  return hop_;
}

// Adds the slices and calls of `tree_`. Work that a reply claimed may have begun before the
// request was read, and that part was for something else.
void HopBuilder::Gather(const OpenHop& open) {
  for (const Job* job : tree_) {
    const Nanos floor = job->hop ? open.start : open.read;
    for (const Slice& slice : job->slices) {
      if (slice.end <= floor || slice.start >= work_.end) continue;
      work_.slices.emplace_back() = {std::max(slice.start, floor), slice.end, slice.thread,
                                     job->link.prompted};
    }
    for (const Ref<OpenCall> ref : job->calls) {
      OpenCall& made = *host_.calls.Find(ref);
      const Call& call = made.call;
      if (call.start < open.read || IsLoopsOwn(host_, open, made, work_.end)) continue;
      const bool out = call.end == 0 || (made.unfinished && !open.closed && work_.end == host_.now);
      const Nanos end = out ? std::max(call.start, work_.end) : call.end;
      if (OnlySetsUp(made) && (end == call.start || call.answered) &&
          call.outcome != Outcome::kRefused)
        continue;
      calls_.emplace_back() = {&made, end};
    }
  }
}

void HopBuilder::Describe(const OpenHop& open, bool follow) {
  work_.start = open.start;
  work_.replied = open.writer != 0 && work_.end <= open.end;
  work_.failed = !work_.replied || open.status == Status::kFailed;
  work_.handler = open.stream != 0 || !work_.replied ? open.handler : 0;
  work_.read = open.read;
  work_.whole = open.request == Request::kWhole && open.stream == 0 ? open.last_read : kNever;
  work_.asked = WasCalledOff(open) ? open.last_read : kNever;
  work_.process = open.process;
  work_.needed = work_.end - work_.start >= kLongWait
                     ? OnlyHabitsOf(host_.processes[open.process], open).servers
                     : ServerSet();
  work_.socket = open.socket;
  work_.operation = open.endpoint;
  work_.request_begin = open.link.position;
  work_.request_size = open.request_size;
  work_.end = std::max(work_.end, work_.start);
  // Ties are broken in full, so that the order does not depend on the library's sort.
  SortMostlySorted(calls_, [](const JudgedCall& made) {
    const Call& call = made.open->call;
    return std::tie(call.start, call.link.connection, call.link.position, made.end,
                    made.open->thread);
  });
  Judge(host_, open, work_.end, calls_, hop_);
  hop_.calls.clear();
  work_.call_threads.clear();
  for (const JudgedCall& judged : calls_) {
    const auto& [made, end, proven] = judged;
    Call& call = hop_.calls.emplace_back(SettleCall(open, work_.end, judged, calls_));
    // No callee covers the quick exchanges that led up to the request.
    if (const Nanos login = made->logged_in - call.start; login >= kShortestDelay / 2)
      std::tie(call.reason, call.transit) = std::pair(Reason::kLogin, login);
    if (const Object* asked = made->operation != 0 ? host_.objects.Find(made->operation) : nullptr)
      call.operation = {asked->info.key, asked->info.label, made->protocol};
    // The calls must stay in the order of their starts.
    const bool alone =
        hop_.calls.size() == calls_.size() || calls_[hop_.calls.size()].open->call.start >= end;
    if (alone && MayIncludeSetUp(call)) LeaveOutSetUp(host_, call);
    call.link.position += made->drift;
    if (!proven) call.evidence = Evidence::kInferred;
    work_.call_threads.push_back(made->thread);
  }
  work_.calls = hop_.calls;
  work_.multiplexed =
      std::ranges::any_of(calls_, [](const JudgedCall& made) { return made.open->shared; });
  const auto by_task = [](const JudgedCall& made) {
    return made.open->plan.named.edge.rule == Rule::kTask;
  };
  if (work_.replied && open.plan.named != 0 && Migrates(host_.processes[open.process]) &&
      std::ranges::any_of(calls_, by_task))
    LeaveOutIdleCarriers(host_, work_);
  SortMostlySorted(work_.slices,
                   [](const Slice& s) { return std::tie(s.start, s.end, s.thread, s.aside); });

  hop_.link = open.link;
  hop_.link.position += open.drift;
  hop_.request_size = open.request_size;
  hop_.stream = open.stream;
  hop_.status = open.status;
  hop_.outcome = OutcomeOf(open);
  hop_.code = open.code;
  hop_.trace = open.trace;
  hop_.asker = {open.asker};
  hop_.parent_span = open.parent_span;
  hop_.sampled = open.sampled;
  const Object* endpoint = host_.objects.Find(open.endpoint);
  hop_.route = {open.route, endpoint != nullptr ? std::string_view(endpoint->info.label) : "",
                open.protocol};
  hop_.evidence = open.evidence;
  hop_.client = open.client;
  hop_.server = open.server;
  hop_.start = work_.start;
  hop_.end = work_.end;
  ClearPath();
  const Thread* reader = host_.threads.Find(open.reader);
  hop_.tier = reader != nullptr ? std::string_view(reader->info.tier) : "";
  ActorIndex(open.reader);
  ActorIndex(work_.last_thread);
  for (const Slice& slice : work_.slices) {
    if (hop_.actors.size() < kMaxWorkers) ActorIndex(slice.thread);
  }
  hop_.workers = hop_.actors.size();
  SetShares(follow || !open.self ? finder_.Find(work_, follow)
                                 : finder_.FindOpen(work_, open.self));
  if (!hop_.unproven && hop_.end - hop_.start >= kLongWait)
    hop_.unproven = std::ranges::any_of(*shares_, [&](const Share& share) {
      return AwaitsCallElsewhere(host_, work_, share.owner);
    });
  if (host_.path.relay.socket != 0) [[unlikely]] {
    NameSilentPeer(host_, work_, *shares_, hop_);
    if (work_.replied) CheckRelay(host_, open);
  }
  if (host_.path.shortage.last >= hop_.start) [[unlikely]]
    NameShortage(host_, open, {hop_.start, hop_.end}, *shares_);
  if (!host_.path.refusals.empty() || open.status == Status::kFailed) [[unlikely]]
    ExplainMissingCall(host_, open, *shares_, hop_);
}

void HopBuilder::ClearPath() {
  hop_.actors.clear();
  hop_.locks.clear();
  hop_.stacks.clear();
  trouble_ = Reason::kNone;
  labels_.clear();
  ++serial_;
}

void HopBuilder::SetShares(std::vector<Share>& shares) {
  if (work_.end - work_.start >= kMillisecond) NameStops(host_, work_, shares);
  if (work_.end - work_.start >= kLongWait && host_.samples.has_collectors())
    NameCollections(host_, {work_.start, work_.end}, finder_.waits(), shares);
  shares_ = &shares;
  hop_.leads = finder_.leads();
  hop_.first_of_program = false;
  hop_.not_listening = 0;
  hop_.queued = finder_.queued();
}

void HopBuilder::PackShares() {
  finder_.GroupHolders();
  const std::span<const Share> shares = *shares_;
  const uint32_t opening = trouble_ != Reason::kNone ? 1 : 0;
  // A crowd's threads are seldom in the cache.
  for (const Share& share : shares.subspan(std::min(shares.size(), kFewShares))) {
    if (const Thread* holder = host_.threads.Find(share.owner.holder)) {
      Prefetch(holder->info);
      Prefetch(holder->task.holds);
    }
  }
  Nanos bits = 0;
  for (const Share& share : shares) bits |= share.duration;
  SegmentPacker packer(hop_, opening + finder_.waits().size() + shares.size(), bits,
                       segment_bytes_);
  const auto add = [&](const Share& share) __attribute__((always_inline)) {
    const auto& [duration, owner, call, reason, stack, holder_stack, behind, lead] = share;
    const Segment segment = {duration,
                             owner.kind,
                             ActorIndex(owner.actor),
                             call,
                             LockIndex(owner.lock),
                             ActorIndex(owner.holder),
                             owner.doing,
                             owner.syscall};
    if (HasRemark(share)) [[unlikely]] {
      const Sureness sure = SurenessOf(owner.basis);
      packer.AddRemark({.reason = reason,
                        .stack = StackIndex(stack),
                        .holder_stack = StackIndex(holder_stack),
                        .lead = lead != 0 ? lead - 1U : kNone,
                        .behind = behind != 0 ? behind - 1U + opening : kNone,
                        .kind_evidence = sure.kind,
                        .holder_evidence = owner.holder != 0 ? sure.holder : Evidence::kProven});
    }
    packer.Add(segment);
  };
  if (opening != 0) add({.owner = {.kind = Kind::kNetwork}, .reason = trouble_});
  for (const Detail& wait : finder_.waits()) add({.owner = wait.owner, .behind = wait.behind});
  // Most shares are a thread's own time or its wait for a call, and it is the last one's thread.
  Id thread = 0;
  uint32_t actor = kNone;
  for (const Share& share : std::views::reverse(shares)) {
    const Owner& owner = share.owner;
    if (std::exchange(thread, owner.actor) != owner.actor) actor = ActorIndex(thread);
    if (owner != Owner{.actor = thread, .kind = owner.kind} || HasRemark(share)) {
      add(share);
    } else if (share.call == kNone) {
      packer.Add({share.duration, owner.kind, actor});
    } else {
      packer.Add({share.duration, owner.kind, actor, share.call});
    }
  }
  segments_ = packer.Finish();
}

// Adds what the sockets showed of the hop's calls, its request and its reply.
void HopBuilder::AddDelays() {
  for (Call& call : hop_.calls) {
    if (call.end - call.start >= kShortestDelay / 2) AddEvidence(host_, call);
  }
  const Unsent* unsent = FindUnsent(host_, hop_.link.connection, {hop_.start, hop_.end});
  // Other streams' bytes may keep a connection's queue from ever being empty.
  if (unsent != nullptr && unsent->end > hop_.end && !(hop_.flags & kHopNoReply) &&
      (hop_.stream == 0 || unsent->reason == Reason::kHeldBack)) {
    shares_->insert(shares_->begin(),
                    {.duration = unsent->end - std::exchange(hop_.end, unsent->end),
                     .owner = {.actor = work_.last_thread, .kind = Kind::kNetwork},
                     .reason = unsent->reason});
  }
  trouble_ = TroubleOnTheWay(host_, hop_);
}

Hop& HopBuilder::AsTrail(const Writing& reply) {
  for (Share& share : std::views::reverse(*shares_)) {
    if (share.call == kNone) continue;
    const Call& call = hop_.calls[std::exchange(share.call, kNone)];
    share.owner.kind = Kind::kWait;
    share.owner.doing = Kind::kNetwork;
    const Reading* answer = share.duration >= kLongWait && hop_.leads.size() < kMaxLeads
                                ? FindAnswer(host_, call)
                                : nullptr;
    if (answer == nullptr) continue;
    share.lead = hop_.leads.size() + 1;
    hop_.leads.push_back({{WriterKey(call.link.connection, true), answer->last},
                          share.duration,
                          call.evidence,
                          call.server});
  }
  hop_.events = {};
  hop_.link = reply.link;
  hop_.request_size = reply.size;
  if (hop_.calls.empty()) return hop_;
  hop_.calls.clear();
  PackShares();
  return hop_;
}

Hop* HopBuilder::TrailOf(const Writing& message) {
  const Thread* writer = host_.threads.Find(message.thread);
  if (writer == nullptr) return nullptr;
  work_ = {.start = message.since, .end = message.time, .last_thread = writer->id};
  std::vector<Share>& shares = finder_.FindTrail(work_);
  if (work_.start == work_.end) return nullptr;
  hop_ = {.link = message.link,
          .request_size = message.size,
          .flags = message.reply ? uint8_t{0} : kHopNoReply,
          .tier = writer->info.tier,
          .start = work_.start,
          .end = work_.end,
          .workers = 1};
  ClearPath();
  ActorIndex(writer->id);
  SetShares(shares);
  PackShares();
  return &hop_;
}

uint32_t HopBuilder::AddActor(Thread& thread) {
  if (hop_.actors.size() == kMaxActors) return kNone;
  thread.listing = {serial_, hop_.actors.size()};
  const ThreadInfo& info = thread.info;
  hop_.actors.emplace_back() = {info.name, TidDuring(thread, {work_.start, work_.end}),
                                info.pid,  info.inner_pid,
                                info.unit, info.task};
  // Each request has its own such process, and with no pid they add up under their name.
  if (thread.ended && IsChild(&thread, work_.process, work_.start)) [[unlikely]]
    hop_.actors.back().pid = hop_.actors.back().inner_pid = 0;
  return thread.listing.index;
}

uint32_t HopBuilder::GroupIndex(Id id) {
  Groups::Group* const group = finder_.groups().Find(id);
  if (group != nullptr && group->listing.hop == serial_) return group->listing.index;
  if (group == nullptr || hop_.actors.size() == kMaxActors) return kNone;
  group->listing = {serial_, hop_.actors.size()};
  hop_.actors.push_back(group->actor);
  return group->listing.index;
}

uint32_t HopBuilder::FindStack(Id object) {
  Object* const known = host_.objects.Find(object);
  if (known == nullptr || known->info.kind != ObjectKind::kStack) return kNone;
  if (known->listing.hop == serial_) return known->listing.index;
  if (hop_.stacks.size() == kMaxStacks) return kNone;
  known->listing = {serial_, hop_.stacks.size()};
  hop_.stacks.emplace_back(known->info.label);
  return known->listing.index;
}

uint32_t HopBuilder::FindLock(Id object) {
  Object* const known = host_.objects.Find(object);
  if (known == nullptr || known->info.kind == ObjectKind::kStack) return kNone;
  if (known->listing.hop == serial_) return known->listing.index;
  if (hop_.locks.size() == kMaxLocks) return kNone;
  uint64_t address = 0;
  if (known->info.kind == ObjectKind::kFutex) {
    // Both words of a condition variable get one name.
    address = known->futex.counter ? known->info.key & ~uint64_t{7}
                                   : known->info.key - known->futex.offset;
  }
  known->listing = {serial_, hop_.locks.size()};
  std::string_view label = known->info.label;
  // With no address and no such mark, it would be hidden as a file's name.
  if (known->info.kind == ObjectKind::kEndpoint)
    label = labels_.emplace_front(kVetted + known->info.label);
  hop_.locks.push_back({address, label});
  return known->listing.index;
}

}  // namespace stitch::slice
