// The part of the path that goes on from a wait to whatever ended it.
#include <algorithm>
#include <numeric>
#include <ranges>

#include "analysis/slice/path/path.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/sched/activity.h"

namespace stitch::slice {
namespace {

// From a wait to its holder's wait, and so on.
constexpr int kMaxNesting = 3;
constexpr size_t kMaxWaits = 255;
// A chain is walked span by span so far, and sampled from there on.
constexpr int kMaxChainSpans = 128;
constexpr size_t kMaxRivals = 3;
constexpr int kStepsPerChain = 64;
constexpr int kMaxIdleSearch = 128;
// A shorter sleep is a pause in the work, and a shorter run is no stall of a loop.
constexpr Nanos kShortestRest = 50 * kMicrosecond;
constexpr Nanos kShortestStall = kMillisecond;

bool IsWait(State state) {
  return state == State::kMutex || state == State::kBlocked || state == State::kWait ||
         state == State::kPoll || state == State::kSocket || state == State::kPipe;
}

// Whether nothing that the thread did before such a sleep bears on what it does after.
bool IsRest(const Activity& activity) {
  return (activity.state >= State::kWait && activity.reason == Reason::kNone) ||
         activity.state == State::kUnborn;
}

// Whether a rest is too short to end a busy time that lasts until `time`. A worker that is clearing
// a backlog makes calls meanwhile.
bool IsPause(const Activity& activity, Interval rest, Nanos time) {
  const Nanos call = activity.state == State::kSocket ? (time - rest.end) / 8 : 0;
  return rest.end - rest.begin < std::max(kLongWait, call);
}

// Whether a rest since `begin` was an earlier piece of the wait for a timer that expired then.
bool IsForTimer(const Activity& rest, Nanos begin, Nanos timer, bool keeps_timers) {
  if (timer == 0) return false;
  return rest.timed ? keeps_timers
                    : IsPoll(rest) && rest.other == 0 && TimesOutBy(rest, begin, timer);
}

// Whether the input came from a caller that had nothing more to give the hop but its cancellation.
bool OnlyCallsOff(const Reading& input, const Work& work) {
  if (input.socket != work.socket || work.asked == kNever) return false;
  // A goodbye of TLS is the hop's last read, though its bytes are none of the request's.
  return input.time > work.asked ||
         (work.whole != kNever && input.last - work.request_begin >= work.request_size);
}

}  // namespace

bool PathFinder::IsMigrating(const Thread& thread) const {
  const Process* process = IsTask(thread) ? nullptr : host_.processes.Find(thread.info.process);
  return process != nullptr && Migrates(*process);
}

// Tasks that migrate leave their timers to a thread that does no I/O. Each new one wakes it.
bool PathFinder::KeepsTimers(const Thread& thread) const {
  return IsMigrating(thread) && IsHelper(thread) && thread.link.heard == 0;
}

bool PathFinder::IsLoop(const Thread& thread) const {
  return (thread.link.juggles && !IsTask(thread)) || IsMigrating(thread);
}

// Whether a wait only held up what the thread was doing, so that its time before still counts.
bool PathFinder::IsHoldUp(const Thread& thread, const Activity& wait, Interval time) const {
  if (wait.state != State::kWait || wait.other == 0) return false;
  if (wait.awaited == Awaited::kLock) return true;
  // A runtime that gives each thread a word of its own uses a shared one to stop them all.
  const Object* word = thread.sched.told ? host_.objects.Find(wait.object) : nullptr;
  if (word != nullptr && word->futex.shared) return true;
  return in_order_ && IsMigrating(thread) && !KeepsTimers(thread) &&
         8 * (time.end - time.begin) < work_->end - time.end;
}

// The index, from 1, by which shares refer to a wait. 0 if there are too many.
uint8_t PathFinder::WaitIndex(const Owner& owner) {
  const Detail wait = {owner, behind_};
  const size_t index = std::ranges::find(waits_, wait) - waits_.begin();
  if (index == kMaxWaits) return 0;
  if (index == waits_.size()) waits_.push_back(wait);
  return index + 1;
}

// The waits of one hop for one peer are many, and one arrival stands for them all: the latest of
// the longest, to a power of two. So running sums pick the same as a walk does.
uint8_t PathFinder::LeadIndex(const Reading& reading, Nanos span, Evidence evidence) {
  if (OnlyCallsOff(reading, *work_)) return 0;
  const Object* object = host_.objects.Find(reading.socket);
  if (object == nullptr || (object->info.key == 0 && object->info.remote.port == 0)) return 0;
  const ObjectInfo& info = object->info;  // A datagram has no trail, but its lead names the peer.
  return LeadIndex(
      {{WriterKey(info.key, !info.accepted), reading.last}, span, evidence, info.remote});
}

uint8_t PathFinder::LeadIndex(const Lead& lead) {
  const Nanos span = lead.span;
  const bool apart = in_order_ && leads_.size() < kMaxLeads / 2;
  for (size_t i = apart ? leads_.size() : 0; i < leads_.size(); ++i) {
    Lead& known = leads_[i];
    if (known.peer != lead.peer || known.span == 0) continue;
    const bool same =
        known.link.connection == lead.link.connection && known.link.position == lead.link.position;
    if (same) {
      known.span = std::max(known.span, span);
      return i + 1;
    }
    if (std::bit_floor<uint64_t>(span) > static_cast<uint64_t>(known.span)) known = lead;
    known.evidence = Evidence::kInferred;
    return i + 1;
  }
  if (leads_.size() == kMaxLeads) return 0;
  leads_.push_back(lead);
  return leads_.size();
}

// A loop may have taken in several things in one turn. Most of them are young requests, whose
// writes have no trail, so the join can tell.
void PathFinder::AddRivals(const Reading& input, Nanos woken) {
  const size_t most = std::min(leads_.size() + kMaxRivals, kMaxLeads);
  for (const Reading& rival : EarlierInTurn(host_, input, woken) | std::views::reverse) {
    if (leads_.empty() || leads_.size() == most) return;
    const Object* object =
        rival.thread == input.thread ? host_.objects.Find(rival.socket) : nullptr;
    if (object == nullptr || object->info.key == 0 || OnlyCallsOff(rival, *work_)) continue;
    leads_.push_back({{WriterKey(object->info.key, !object->info.accepted), rival.last}});
  }
}

// To the peer that had not answered when the thread's sleep ended at `woken`, or else to the one
// that had last answered with an error during the hop. 0 if there is none.
uint8_t PathFinder::LeadOfSilence(Id sleeper, Nanos woken, Nanos span, bool after_error) {
  const std::vector<Silence>& all = host_.threads[sleeper].sched.silences;
  const auto found = std::ranges::equal_range(all, woken, {}, &Silence::time);
  // Nothing is awaited while a request is still being written.
  const auto is_corked = [&](const Call& call) {
    return call.server == found[0].peer && call.start < woken && WrittenAt(call) >= woken;
  };
  if (!found || (after_error ? found[0].failed < work_->start : found[0].failed != 0) ||
      std::ranges::any_of(work_->calls, is_corked) || LeavesCallTo(found[0].peer, woken))
    return 0;
  return LeadIndex({found[0].answer, span, Evidence::kInferred, found[0].peer});
}

// To the peer that the thread's call is out to, if it is asleep for that still. Else 0.
uint8_t PathFinder::LeadOfCallOut(const Thread& thread, Nanos span) {
  const Object* socket = AwaitedPeer(host_, thread);
  if (socket == nullptr || LeavesCallTo(socket->info.remote, work_->end)) return 0;
  return LeadIndex({{WriterKey(socket->info.key, true), socket->path.last_byte + 1},
                    span,
                    Evidence::kInferred,
                    socket->info.remote});
}

// `sleep` is the whole of it, and `owner` gets [begin, end).
void PathFinder::AddAwaited(Nanos begin, Nanos end, Owner owner, const Thread& sleeper,
                            Interval sleep) {
  const Reading* input = FindInput(host_, sleeper, sleep, sleep.end + kLongestPickUp);
  const Object* source = input != nullptr ? host_.objects.Find(input->socket) : nullptr;
  // A datagram's sender is never traced to.
  if (source != nullptr && source->info.kind == ObjectKind::kOther && owner.holder == 0) {
    owner.kind = Kind::kExternal;
    if (!source->info.label.empty()) owner.lock = source->id;  // Which names the peer.
    return Add(begin, end, owner);
  }
  Detail detail = {owner};
  if (input != nullptr && input->thread == sleeper.id && sleep.end - sleep.begin >= kLongWait) {
    detail.lead = LeadIndex(*input, sleep.end - std::max(begin, sleep.begin), Evidence::kProven);
  } else if (input == nullptr && sleep.end == host_.now) {
    detail.lead = LeadOfCallOut(sleeper, end - begin);
  }
  AddDetail(begin, end, detail);
}

// A thread with the hop in hand slept for input that is no answer to any call of the hop.
void PathFinder::AddInputWait(Nanos begin, Nanos end, const Activity& activity) {
  Owner owner = {.actor = thread_, .syscall = activity.syscall, .kind = Kind::kWait};
  if (activity.reason != Reason::kNone) {
    owner.kind = Kind::kNetwork;
    return AddDetail(begin, end, {.owner = owner, .reason = activity.reason});
  }
  const Thread* thread = host_.threads.Find(thread_);
  if (thread == nullptr || end - begin < kLongWait) return Add(begin, end, owner);
  AddAwaited(begin, end, owner, *thread, {begin, end});
}

// `owner` names a holder. Where that was itself in a long wait, the time goes on to what ended it.
void PathFinder::AddHeld(Nanos begin, Nanos end, Owner owner) {
  const bool waits = owner.doing == Kind::kNetwork || owner.doing == Kind::kLock ||
                     owner.doing == Kind::kWait || owner.doing == Kind::kIpc ||
                     (owner.doing == Kind::kSleep && owner.lock == 0);
  const bool open = end == host_.now && owner.doing == Kind::kNetwork;
  const Thread* holder = waits && end > begin && (steps_ > 0 || open || owner.doing == Kind::kSleep)
                             ? host_.threads.Find(owner.holder)
                             : nullptr;
  if (holder == nullptr || begin >= visible_until_) return Add(begin, end, owner);
  if (open)
    return AddDetail(begin, end, {.owner = owner, .lead = LeadOfCallOut(*holder, end - begin)});
  --steps_;
  const Timeline& timeline = holder->sched.timeline;
  // The stretch may be a sample, which stands for what went on at its middle.
  const ptrdiff_t index = timeline.Before(std::midpoint(begin, std::min(end, visible_until_)) + 1);
  if (index < 0 || index + 1 == std::ssize(timeline)) return Add(begin, end, owner);
  const Activity activity = timeline[index].activity;
  const Interval whole = {timeline[index].start, timeline[index + 1].start};
  if (activity.reason != Reason::kNone) {
    return AddDetail(begin, end, {.owner = owner, .reason = activity.reason});
  }
  if (const uint8_t lead = LeadOfSilence(holder->id, whole.end, end - begin)) {
    owner.doing = Kind::kNetwork;
    return AddDetail(begin, end, {.owner = owner, .lead = lead});
  }
  if (steps_ < 0) return Add(begin, end, owner);
  // A client's own thread pauses before it tries again.
  if (const uint8_t lead = owner.kind == Kind::kWait && IsHelper(*holder)
                               ? LeadOfSilence(holder->id, whole.end, end - begin, true)
                               : 0)
    return AddDetail(begin, end,
                     {{.actor = holder->id, .kind = Kind::kExternal}, 0, lead, Reason::kRetries});
  const bool on_socket = activity.state == State::kSocket || activity.state == State::kPoll;
  const bool polled = activity.state == State::kPoll || activity.timeout_bits != 0;
  if (polled && IsLoop(*holder)) {
    // A loop that is idle holds no lock, unless a lock's own word says so.
    if (owner.kind == Kind::kLock && owner.lock == 0)
      owner.kind = Kind::kWait, owner.basis = Basis::kRecorded;
    if (activity.state == State::kPoll) owner.doing = Kind::kWait;
    return Add(begin, end, owner);
  }
  // A session may keep a lock over many quick statements. The last tells who its client is.
  if (on_socket && whole.end - whole.begin < kLongWait && leads_.empty() &&
      owner.kind != Kind::kQueue && work_->end - work_->start >= kLongestPickUp &&
      work_->end - whole.end < kLongestPickUp) {
    const Reading* input = FindInput(host_, *holder, whole, whole.end + kLongestPickUp);
    const Object* source = input != nullptr ? host_.objects.Find(input->socket) : nullptr;
    if (source != nullptr && source->info.accepted && input->asked != 0)
      return AddDetail(begin, end, {owner, 0, LeadIndex(*input, end - begin, Evidence::kProven)});
  }
  if (!IsWait(activity.state) || whole.end - whole.begin < kLongWait) return Add(begin, end, owner);
  // A thread that ends another's read of a connection has only called it off.
  if (activity.state == State::kSocket && activity.other != 0 && !IsTask(*holder))
    return Add(begin, end, owner);
  if (on_socket && activity.other == 0) {
    // No lead goes to a datagram's sender, so that wait is named here.
    const Reading* input = FindInput(host_, *holder, whole, whole.end + kLongestPickUp);
    const Object* source = input != nullptr ? host_.objects.Find(input->socket) : nullptr;
    if (source == nullptr || source->info.kind != ObjectKind::kOther || source->info.label.empty())
      return AddAwaited(begin, end, owner, *holder, whole);
  }
  const uint8_t wait = nesting_ < kMaxNesting ? WaitIndex(owner) : 0;
  if (wait == 0) return Add(begin, end, owner);

  const Interval part = {std::max(begin, whole.begin), std::min({end, whole.end, visible_until_})};
  const Nanos length = std::min(end, visible_until_) - begin;
  const size_t first = nested_.size();
  const auto outer = std::tuple(thread_, behind_, visible_until_, nesting_);
  std::tie(thread_, behind_, visible_until_, nesting_) =
      std::tuple(holder->id, wait, part.end, nesting_ + 1);
  // Its holders are found from its end, which may be after this stretch.
  AddOwn(part.begin, whole.end, activity);
  std::tie(thread_, behind_, visible_until_, nesting_) = outer;

  // What names nobody says no more than `owner` does.
  Nanos left = length;
  for (auto& [detail, duration] : std::span(nested_).subspan(first)) {
    const double share = static_cast<double>(duration) / static_cast<double>(part.end - part.begin);
    duration =
        std::min(left, static_cast<Nanos>(share * static_cast<double>(length)) / kTick * kTick);
    left -= duration;
    if (detail.owner.kind == Kind::kUnknown ||
        (detail.behind == wait && detail.owner.holder == 0 && detail.owner.lock == 0 &&
         (detail.owner.kind == Kind::kWait || detail.owner.kind == Kind::kLock) &&
         detail.lead == 0)) {
      detail = {owner, behind_};
    }
  }
  if (nested_.size() == first) nested_.emplace_back(Detail{owner, behind_}, 0);
  nested_.back().second += left;
  if (nesting_ > 0) return;
  for (const auto& [detail, duration] : nested_) Sum(detail, duration);
  nested_.clear();
}

// A call that is taken for another request's may have been late because the loop stalled.
bool PathFinder::WasStalled(const Timeline& loop, Nanos from, Nanos to) {
  Nanos stalled = 0;
  loop.Survey(from, to, [&](Nanos begin, Nanos end, const Activity& activity) {
    // While it waits for one peer or a child, it sees to nothing else.
    const bool blocked = activity.state == State::kSocket || activity.state == State::kPipe;
    const ptrdiff_t index = loop.Before(std::midpoint(begin, end) + 1);
    if (index < 0 || (IsRest(activity) && !blocked)) return;
    const Nanos until = index + 1 < std::ssize(loop) ? loop[index + 1].start : to;
    if (until - loop[index].start >= kShortestStall) stalled += end - begin;
  });
  return stalled >= (to - from) / 2;
}

// A loop that has read a request, and then sleeps in its poll, is not keeping it waiting: the
// request waits for whatever the loop wakes for. Says whether [from, to) was explained so.
bool PathFinder::AddParked(const Thread& thread, Nanos from, Nanos to) {
  if (steps_ <= 0 || to - from < kLongWait || !IsLoop(thread)) return false;
  const Timeline& timeline = thread.sched.timeline;
  const bool migrates = IsMigrating(thread);
  // A connection's next request may wait unread for what is left of its last, if the loop served
  // that. A first one waits to be accepted, and the loop's wake may be for any other.
  if (!migrates && from < work_->read) {
    const Object* connection = host_.objects.Find(work_->socket);
    if (!thread.link.replies || connection == nullptr || connection->path.first_read >= from)
      return false;
  }
  Nanos woken = 0;
  int spans = 0;
  timeline.WalkBack(from, to, [&](Nanos begin, Nanos end, const Activity& activity) {
    const bool polled = activity.state == State::kPoll || activity.state == State::kTimer;
    if (end - begin >= kShortestRest && (migrates ? IsRest(activity) : polled)) woken = end;
    return woken == 0 && ++spans < kMaxIdleSearch;
  });
  if (woken == 0 || woken - from < kLongWait) return false;
  const Owner parked = {.actor = thread_, .kind = Kind::kWait};
  const uint8_t wait = WasStalled(timeline, from, woken) ? 0 : WaitIndex(parked);
  if (wait == 0) return false;
  AddQueued(timeline, woken, to);
  if (AddPipelined(from, woken)) return true;
  behind_ = wait;
  steps_ -= kStepsPerChain;
  // The hop's next slice may begin with the wake, before the loop has read anything.
  const Nanos reached = WalkChain(from, woken, std::min(work_->end, to + kShortestStall));
  behind_ = 0;
  thread_ = thread.id;
  Add(from, reached, parked);
  return true;
}

// Behind an earlier request on its connection, a request waits for that one, whatever that awaits.
// Says whether this is so. Hops are filed in the order of their replies.
bool PathFinder::AddPipelined(Nanos from, Nanos woken) {
  Object* socket = host_.objects.Find(work_->socket);
  if (socket == nullptr || socket->connection.framer() != Framer::kPipelined) return false;
  PutAside& earlier = socket->path.put_aside;
  const Object* operation = host_.objects.Find(earlier.operation);
  if (operation == nullptr || operation->info.label.empty() || earlier.start >= work_->start ||
      earlier.end < woken) {
    earlier = {work_->start, work_->end, work_->operation};
    return false;
  }
  Add(from, woken, {.actor = thread_, .lock = earlier.operation, .kind = Kind::kQueue});
  return true;
}

// Every wake between tasks is recorded, so a task's wait is what led up to its wake, whoever did
// that. So is a thread's wait for a loop that only takes input in for others, or for a result that
// executors pass from thread to thread. Says whether [begin, end) was explained so.
bool PathFinder::AddWoken(Nanos begin, Nanos end, const Activity& wait) {
  if (wait.other == 0 || end - begin < kLongWait || steps_ <= 0 || behind_ != 0 || in_order_) {
    return false;
  }
  if (thread_ < kFirstTaskId) {
    const Thread* waker = host_.threads.Find(wait.other);
    if (wait.state != State::kWait || waker == nullptr) return false;
    const bool for_result = wait.awaited == Awaited::kNews && IsMigrating(*waker);
    if (!for_result && (!waker->link.juggles || waker->link.replies)) return false;
  }
  const Id task = thread_;
  const Owner owner = {.actor = task, .holder = wait.other, .kind = KindOfSleep(Kind::kWait)};
  behind_ = WaitIndex(owner);
  if (behind_ == 0) return false;
  steps_ -= kStepsPerChain;
  thread_ = wait.other;
  const Nanos reached = WalkChain(begin, end, end);
  behind_ = 0;
  thread_ = task;
  Add(begin, reached, {.actor = task, .kind = owner.kind});
  return true;
}

// Walks back from `thread_` at `end`, to each waker in turn, until input or `floor` is reached.
// The thread acted on what it woke for by `acted`. Returns the time that it got to.
Nanos PathFinder::WalkChain(Nanos floor, Nanos end, Nanos acted) {
  Nanos timer = 0;  // When the one expired that the chain is waiting for.
  for (int spans = 0; end > floor; ++spans) {
    const Thread* thread = host_.threads.Find(thread_);
    if (thread == nullptr || !thread->info.traced) break;
    const Timeline& timeline = thread->sched.timeline;
    const ptrdiff_t index = timeline.Before(end);
    if (index < 0) break;
    const Activity activity = timeline[index].activity;
    const Nanos start = timeline[index].start;
    if (activity.state == State::kUnknown &&
        (activity.reason != Reason::kMissedSwitch || end - start > (work_->end - end) / 2))
      break;
    const Nanos begin = std::max(floor, start);
    if (spans == kMaxChainSpans) return SampleChain(timeline, floor, end, timer);
    KeepOrder(begin, end);
    const Owner own = {.actor = thread_, .syscall = activity.syscall, .kind = Kind::kWait};
    if (!IsRest(activity) || IsHoldUp(*thread, activity, {start, end})) {
      AddOwn(begin, end, activity);
    } else if (activity.state == State::kTimer) {
      timer = end;
      AddTimer(begin, end, activity);
    } else if (IsForTimer(activity, start, timer, KeepsTimers(*thread))) {
      AddTimer(begin, end, activity);
    } else if (activity.other != 0 && activity.other != thread_) {
      thread_ = activity.other;
      acted = end;
      continue;
    } else if (end - start < kShortestRest || (host_.now - end > kEveryReadingKept &&
                                               IsPause(activity, {start, end}, work_->end))) {
      Add(begin, end, own);
    } else {
      timer = 0;
      const Reading* input = FindInput(host_, *thread, {start, end}, acted);
      if (input == nullptr) break;
      // After a call the thread goes on with what it did before. Other input begins new work.
      const Object* source = host_.objects.Find(input->socket);
      const bool call = source != nullptr && !source->info.accepted && input->asked != 0 &&
                        input->asked < end && input->thread == thread_ &&
                        (!IsMigrating(*thread) || activity.state == State::kSocket);
      if (call && IsLoop(*thread)) {
        // So a pooler's queue leads back through the calls that it made on one connection.
        const Nanos asked = std::max(floor, input->asked);
        const bool slow = end - asked >= kLongWait;
        const size_t known = leads_.size();
        AddOwnWait(asked, end, own, slow ? LeadIndex(*input, end - asked, Evidence::kInferred) : 0);
        if (leads_.size() > known) AddRivals(*input, end);
        acted = end = asked;
        continue;
      }
      if (call) {
        AddAwaited(begin, end, own, *thread, {start, end});
      } else {
        const Evidence evidence = IsLoop(*thread) ? Evidence::kInferred : Evidence::kProven;
        const size_t known = leads_.size();
        AddOwnWait(floor, end, own, LeadIndex(*input, end - floor, evidence));
        if (evidence == Evidence::kInferred && leads_.size() > known) AddRivals(*input, end);
        return floor;
      }
    }
    end = begin;
  }
  return end;
}

// A timer of the waiting request's own process is as good as its own.
void PathFinder::AddTimer(Nanos begin, Nanos end, const Activity& poll) {
  const uint8_t behind = std::exchange(behind_, 0);
  Add(begin, end, OwnerOfTimer(begin, end, poll));
  behind_ = behind;
}

// The chain has come to input. The wait that was being followed goes on in the writer's trail.
void PathFinder::AddOwnWait(Nanos begin, Nanos end, Owner owner, uint8_t lead) {
  if (in_order_ && lead != 0) Flush();
  const uint8_t behind = std::exchange(behind_, 0);
  if (behind != 0) owner = waits_[behind - 1].owner;
  if (lead != 0 && owner.holder != 0) owner.doing = Kind::kNetwork;
  AddDetail(begin, end, {owner, 0, lead});
  behind_ = behind;
}

// The rest of a long busy time, back to the thread's last long rest. If the chain is waiting for a
// `timer`, polls that were set to end by then are no rests.
Nanos PathFinder::SampleChain(const Timeline& timeline, Nanos floor, Nanos end, Nanos timer) {
  const Thread& thread = *host_.threads.Find(thread_);
  const bool keeps_timers = KeepsTimers(thread);
  const auto for_timer = [&](const Activity& rest, Nanos begin) {
    return IsForTimer(rest, begin, timer, keeps_timers);
  };
  ptrdiff_t index = timeline.Before(end);
  for (; index > 0 && timeline[index].start > floor; --index) {
    const Span& before = timeline[index - 1];
    const Interval rest = {before.start, timeline[index].start};
    if (IsRest(before.activity) && !IsPause(before.activity, rest, work_->end) &&
        !for_timer(before.activity, rest.begin) && !IsHoldUp(thread, before.activity, rest))
      break;
  }
  floor = std::max(floor, timeline[index].start);
  timeline.Survey(floor, end, [&](Nanos begin, Nanos until, const Activity& activity) {
    KeepOrder(begin, until);
    if (for_timer(activity, floor)) return AddTimer(begin, until, activity);
    const Kind kind =
        IsRest(activity) && activity.state != State::kTimer ? Kind::kWait : KindOf(activity.state);
    Add(begin, until, {.actor = thread_, .kind = kind, .basis = BasisOf(activity)});
  });
  return floor;
}

// The join takes as much of a trail's end as the wait lasted. So shares are summed only over
// stretches that are short beside their distance from that end.
void PathFinder::KeepOrder(Nanos begin, Nanos end) {
  ++walked_;
  if (!in_order_ || flushed_ - begin < (work_->end - flushed_) / 2 + kLongWait / 2) return;
  Flush();
  flushed_ = end;
}

std::vector<Share>& PathFinder::FindTrail(Work& work) {
  Begin(work, true);
  in_order_ = true;
  flushed_ = work.end;
  walked_ = 0;
  work.start = WalkChain(work.start, work.end, work.end);
  ChargeForSpans(host_, walked_);
  Flush();
  return shares_;
}

}  // namespace stitch::slice
