#include "analysis/slice/path/path.h"

#include <algorithm>

#include "analysis/slice/link/helpers.h"
#include "analysis/slice/path/delays.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/sched/activity.h"

namespace stitch::slice {
namespace {

// Looking no further back than this keeps a hop of thousands of calls from costing their square.
constexpr size_t kLookBack = 128;
constexpr size_t kFewCalls = 8;
constexpr size_t kMaxTickSpans = 4096;
constexpr size_t kMostSharesInOrder = 256;
constexpr int kMaxGenerations = 2;
constexpr int kMaxStalls = 8;
constexpr int kMaxHoldersFollowed = 1024;
// From the arrival of data to the wake of its reader.
constexpr Nanos kLongestWake = 50 * kMicrosecond;

// Whether a thread in this state may have been waiting for the answer to a call.
bool MayAwaitCall(State state) {
  return state != State::kRunning && state != State::kMutex && state != State::kDisk &&
         state != State::kStalled && state != State::kSleep && state != State::kThrottled;
}

bool AwaitsPeer(const Activity& activity) {
  return IsPoll(activity) || activity.state == State::kSocket;
}

// Its alarm has cut a wait for a signal short, and it has gone back to that with no word to anyone.
// Nothing has ended this round yet, which would show what it was.
bool StillAwaitsASignal(const Thread& thread) {
  const Timeline& timeline = thread.sched.timeline;
  if (thread.sched.state != State::kPoll || timeline.empty() ||
      timeline.back().activity.timeout_bits != 0)
    return false;
  bool blocked = false;
  size_t spans = 0;
  timeline.WalkBack(thread.work.marked, timeline.back().start,
                    [&](Nanos, Nanos, const Activity& earlier) {
                      blocked = earlier.state == State::kBlocked && earlier.object == 0;
                      return earlier.state < State::kDisk && ++spans < kLookBack;
                    });
  return blocked;
}

// The part of a hop's request that was read while a call was out.
struct Upload {
  Nanos read = 0;     // When the last of it was, or else the call's start.
  Nanos awaited = 0;  // For how long there was none to read, and the client had leave to send it.
};

Upload UploadDuring(const Host& host, const Work& work, Interval call) {
  Upload upload = {.read = call.begin};
  const std::vector<Reading>& all = host.path.readings;
  for (auto piece = std::ranges::upper_bound(all, call.begin, {}, &Reading::time);
       piece != all.end() && piece->time <= std::min(call.end, work.whole); ++piece) {
    if (piece->socket != work.socket || piece->last - work.request_begin >= work.request_size)
      continue;
    const Nanos since = std::max({upload.read, piece->asked, all.front().time});
    upload.awaited += std::max<Nanos>(piece->readable - since, 0);
    upload.read = piece->time;
  }
  return upload;
}

}  // namespace

void PathFinder::Begin(const Work& work, bool follow) {
  work_ = &work;
  cursor_ = work.end;
  thread_ = work.last_thread;
  slices_ = work.slices.size();
  calls_ = work.calls.size();
  series_ = calls_ > kFewCalls && std::ranges::is_sorted(work.calls, {}, &Call::end);
  shares_.clear();
  groups_.Clear();
  sampled_.Begin({work.start, work.end});
  steps_ = follow && work.end - work.start >= kLongWait ? kMaxHoldersFollowed : 0;
  in_order_ = false;
  waits_.clear();
  leads_.clear();
  queued_ = {};
  timer_ = 0;
  family_ = {};
}

std::vector<Share>& PathFinder::Find(const Work& work, bool follow) {
  Begin(work, follow);
  if (work.handler != 0 || work.last_thread >= kFirstTaskId) WalkTasks();
  if (!host_.path.parks.empty() && work.end - work.start >= kLongWait) WalkParks();
  WalkThreads();
  Flush();
  if (work.end - work.start >= kLongWait) {
    NameWaitsForPlaces();
    if (follow) NoteWaitForWorker();
  }
  return shares_;
}

void PathFinder::GroupHolders() {
  // Summing loses the order of a trail, of which the join takes only the end.
  if (!in_order_ || shares_.size() > kMostSharesInOrder) groups_.Fold(host_, waits_, shares_);
}

void PathFinder::WalkThreads() {
  const Work& work = *work_;
  for (stalls_ = 0; cursor_ > work.start && stalls_ < 2 * kMaxStalls;) {
    const Nanos before = cursor_;
    const Thread* thread = host_.threads.Find(thread_);
    if (thread != nullptr && thread_ != work.last_thread && LeaveIdleHelper(*thread)) {
      stalls_ = 0;
      continue;
    }
    Nanos floor = cursor_;
    for (const Slice& slice : RecentSlices()) {
      if (slice.thread == thread_ && slice.end >= cursor_) floor = std::min(floor, slice.start);
    }
    if (thread != nullptr && (KeptTo(*thread, work.socket, {work.read, cursor_}) ||
                              (!work.replied && thread->path.stint.client == work.socket &&
                               StillAwaitsASignal(*thread))))
      floor = std::min(floor, work.read);
    if (thread != nullptr && floor < cursor_) {
      WalkOwn(thread->sched.timeline, std::max(floor, work.start));
    } else {
      WalkQueue(thread);
    }
    stalls_ = cursor_ < before ? 0 : stalls_ + 1;
  }
  Add(work.start, cursor_, {});
}

std::span<const Slice> PathFinder::RecentSlices() {
  while (slices_ > 0 && work_->slices[slices_ - 1].start >= cursor_) --slices_;
  return std::span(work_->slices).first(slices_).last(std::min(slices_, kLookBack));
}

size_t PathFinder::FirstRecentCall(Nanos since) {
  while (calls_ > 0 && work_->calls[calls_ - 1].start >= cursor_) --calls_;
  const size_t earliest = calls_ - std::min(calls_, kLookBack);
  if (!series_) return earliest;
  size_t first = calls_;
  while (first > earliest && work_->calls[first - 1].end >= since) --first;
  return first;
}

void PathFinder::WalkOwn(const Timeline& timeline, Nanos floor) {
  timeline.WalkBack(floor, cursor_, [&](Nanos begin, Nanos end, const Activity& activity) {
    // The wake that ended a wait is recorded, where the ends of calls are only guessed.
    if (work_->multiplexed && activity.state == State::kWait && AddWoken(begin, end, activity)) {
      cursor_ = begin;
      return true;
    }
    if (MayAwaitCall(activity.state)) {
      if (FollowHelper(begin, activity) || TakeCall(begin, activity)) return false;
    }
    if (activity.state == State::kRunning) {
      Add(begin, end, {.actor = thread_, .syscall = activity.syscall, .kind = Kind::kCpu});
      cursor_ = begin;
      return true;
    }
    if (KindOf(activity.state) == Kind::kSleep && AddBackOff(begin)) return true;
    cursor_ = activity.state == State::kPoll ? BeforeTicks(timeline, floor, {begin, end}) : begin;
    AddOwnSleep(cursor_, end, activity);
    return cursor_ == begin;
  });
}

// The thread was off its CPU from `begin` to the cursor. If an answer came meanwhile, the last one
// to come is what it needed.
bool PathFinder::TakeCall(Nanos begin, const Activity& activity) {
  size_t best = kNone;
  Nanos best_end = begin;
  for (size_t i = FirstRecentCall(begin); i < calls_; ++i) {
    const Nanos end = work_->calls[i].end;
    if (end <= cursor_ && end > best_end && MayAwait(i))
      std::tie(best, best_end) = std::pair(i, end);
  }
  // Another thread may be polling for the answer, which only the end of the sleep would show.
  const bool unended = activity.state == State::kWait && cursor_ == work_->end &&
                       activity.awaited != Awaited::kLock && activity.awaited != Awaited::kPlace;
  if (best == kNone && (AwaitsPeer(activity) || unended)) {
    // It timed out, or woke for a part of the answer.
    for (size_t i = FirstRecentCall(); i < calls_; ++i) {
      if (work_->calls[i].end >= cursor_ && WrittenAt(work_->calls[i]) < cursor_ &&
          (!unended || work_->call_threads[i] == thread_) && MayAwait(i))
        std::tie(best, best_end) = std::pair(i, cursor_);
    }
  }
  if (best == kNone) return false;
  AddOwn(best_end, cursor_, activity);
  cursor_ = best_end;
  AddCall(best);
  return true;
}

// Whether the slice's thread did more at the cursor, or at its end, than wait for a pipe.
bool PathFinder::AtWork(const Slice& slice) const {
  const Thread* thread = host_.threads.Find(slice.thread);
  const ptrdiff_t index =
      thread != nullptr ? thread->sched.timeline.Before(std::min(slice.end, cursor_)) : -1;
  return index >= 0 && thread->sched.timeline[index].activity.state != State::kPipe;
}

// A sleep that another thread of the same hop ended is replaced by what that thread did.
bool PathFinder::FollowHelper(Nanos begin, const Activity& activity) {
  if (activity.state < State::kBlocked || stalls_ >= kMaxStalls) return false;
  const Slice* best = nullptr;
  for (const Slice& slice : RecentSlices()) {
    if (slice.thread == thread_ || slice.end <= begin) continue;
    // What ends a wait for a pipe or a child may be several processes away from the waker.
    if (slice.thread != activity.other && (activity.state != State::kPipe || !AtWork(slice)))
      continue;
    if (best == nullptr || slice.end > best->end) best = &slice;
  }
  if (best == nullptr) return false;
  const Nanos end = std::min(best->end, cursor_);
  // A helper that does not block has other work while its call is out.
  for (size_t i = FirstRecentCall(); i < calls_; ++i) {
    if (work_->calls[i].end > end && work_->calls[i].end <= cursor_) return false;
  }
  if (activity.state == State::kWait) {
    AddWakers(end, cursor_, activity);
  } else {
    Add(end, cursor_, {.actor = thread_, .kind = Kind::kIpc});
  }
  cursor_ = end;
  thread_ = best->thread;
  return true;
}

// A helper that slept until the cursor was not yet needed while the hop's own thread was at work.
// The path then goes back to that thread, and on from there to whoever woke the helper.
bool PathFinder::LeaveIdleHelper(const Thread& helper) {
  const ptrdiff_t index = helper.sched.timeline.Before(cursor_);
  if (index < 0 || !IsHelper(helper)) return false;
  const auto [start, sleep] = helper.sched.timeline[index];
  const Nanos begin = std::max(start, work_->read);
  if (sleep.state != State::kWait || cursor_ - begin < kLongWait) return false;
  const Thread* own = host_.threads.Find(work_->last_thread);
  if (own == nullptr || !IsWorker(*own)) return false;
  Nanos worked = 0;  // The end of its last run.
  size_t spans = 0;
  own->sched.timeline.WalkBack(begin, cursor_, [&](Nanos, Nanos end, const Activity& activity) {
    if (activity.state == State::kRunning) worked = end;
    return worked == 0 && ++spans < kLookBack;
  });
  for (size_t i = FirstRecentCall(); i < calls_; ++i) {
    if (work_->calls[i].end > worked) return false;
  }
  const std::span slices = RecentSlices();
  const auto slice = std::ranges::find_if(slices, [&](const Slice& one) {
    return one.thread == own->id && one.start < worked && one.end >= worked;
  });
  if (slice == slices.end()) return false;
  Add(worked, cursor_, {.actor = own->id, .holder = sleep.other, .kind = Kind::kWait});
  // A run is always walked, so the cursor moves.
  const Nanos ran = std::max(own->sched.timeline[own->sched.timeline.Before(worked)].start, begin);
  Add(ran, worked, {.actor = own->id, .kind = Kind::kCpu});
  cursor_ = ran;
  thread_ = own->id;
  return true;
}

// The thread had not yet turned to this hop. It could have, since the last thing done for it.
void PathFinder::WalkQueue(const Thread* thread) {
  const Timeline* timeline = thread != nullptr ? &thread->sched.timeline : nullptr;
  Nanos ready = work_->start;
  Id from = thread_;
  size_t call = kNone;
  for (const Slice& slice : RecentSlices()) {
    if (slice.thread == thread_ ? timeline == nullptr : slice.aside) continue;
    const Nanos end = std::min(slice.end, cursor_);
    if (end > ready) std::tie(ready, from) = std::pair(end, slice.thread);
  }
  const Nanos worked = ready;
  for (size_t i = FirstRecentCall(worked); i < calls_; ++i) {
    const Nanos end = work_->calls[i].end;
    if (end <= cursor_ && end >= ready && MayAwait(i)) std::tie(ready, call) = std::pair(end, i);
  }
  for (size_t i = FirstRecentCall(); call == kNone && worked < cursor_ && i < calls_; ++i) {
    if (work_->calls[i].end > cursor_ && WrittenAt(work_->calls[i]) < cursor_ && MayAwait(i))
      std::tie(ready, call) = std::pair(cursor_, i);
  }
  const Nanos since = ready;
  if (timeline == nullptr) {
    Add(ready, cursor_, {});
  } else {
    if (cursor_ - ready >= kLongWait) ready = AddStartUps(*thread, {ready, cursor_});
    // Only a thread that had the hop in hand can have set a timer for it, or sent it to a pool.
    in_hand_ = call != kNone || (from == thread_ && worked > work_->start);
    if (in_hand_ && call == kNone) AddErrand(*timeline, ready);
    if (cursor_ - ready < kLongWait) {
      AddQueued(*timeline, ready, cursor_);
    } else if (thread->link.posts && IsHelper(*thread)) {
      AddTimeOfWorker(*thread, {ready, cursor_});
    } else if (!host_.path.refusals.empty() && !WasStalled(*timeline, ready, cursor_) &&
               AddBackOff(ready)) {
      in_hand_ = false;
    } else if (const Nanos sent = AddParkedForPool(*thread, AddClientWait(ready, cursor_), cursor_);
               !AddParked(*thread, sent, cursor_)) {
      AddQueued(*timeline, sent, cursor_);
    }
  }
  cursor_ = since;
  thread_ = from;
  if (call != kNone) AddCall(call);
}

const Reading* PathFinder::RestOfRequest(Interval wait) const {
  if (wait.end > work_->whole) return nullptr;
  const Reading* more = FindArrival(host_, work_->socket, wait);
  return more != nullptr && more->last - work_->request_begin < work_->request_size ? more
                                                                                    : nullptr;
}

// A loop's timers may cut its wait for the rest of a request, or for the answer to a datagram, into
// pieces. Returns when the wait began of which `sleep` is the last piece.
Nanos PathFinder::BeforeTicks(const Timeline& timeline, Nanos floor, Interval sleep) {
  Nanos began = sleep.begin;
  size_t spans = 0;
  timeline.WalkBack(floor, began, [&](Nanos begin, Nanos end, const Activity& activity) {
    if (activity.state == State::kTimer) began = begin;
    const bool tick = activity.state < State::kDisk && end - begin < kLongWait;
    return (activity.state == State::kTimer || tick) && ++spans < kMaxTickSpans;
  });
  if (began == sleep.begin || RestOfRequest(sleep) != nullptr) return began;
  const Reading* input =
      FindInput(host_, *host_.threads.Find(thread_), sleep, sleep.end + kLongestPickUp);
  if (input == nullptr || input->asked == 0) return sleep.begin;
  const Object* source = host_.objects.Find(input->socket);
  const bool datagram = source != nullptr && source->info.kind == ObjectKind::kOther;
  return datagram ? std::clamp(input->asked, began, sleep.begin) : sleep.begin;
}

// A server cannot go on with a reply while its socket has no room, nor with a request of which more
// is to come. Adds so much of the wait, and returns when that ended.
Nanos PathFinder::AddClientWait(Nanos begin, Nanos end) {
  Detail detail = {{.actor = thread_, .kind = Kind::kNetwork}};
  Nanos until = begin;
  if (const Unsent unsent = UnsentAt(host_, work_->socket, {work_->start, begin});
      unsent.end > begin && unsent.reason != Reason::kHeldBack) {
    until = std::min(unsent.end, end);
    detail.reason = unsent.reason;
  } else if (const Reading* more = RestOfRequest({begin, end})) {
    until = more->readable;
    detail.reason = Reason::kSlowSender;
    if (until - begin >= kLongWait)
      detail.lead = LeadIndex(*more, until - begin, Evidence::kProven);
  }
  AddDetail(begin, until, detail);
  return until;
}

// The thread had the hop in hand, and was off its CPU for no call.
void PathFinder::AddOwnSleep(Nanos begin, Nanos end, const Activity& activity) {
  // A timer was not what held the reply up if the client took none of it all the while.
  const auto unread = [&] {
    const Unsent unsent = UnsentAt(host_, work_->socket, {work_->start, begin});
    return unsent.end >= end && unsent.reason == Reason::kClosedWindow;
  };
  const bool on_socket = activity.state == State::kTimer ? unread() : AwaitsPeer(activity);
  if (on_socket && activity.reason == Reason::kNone && end - begin >= kLongestWake)
    begin = AddClientWait(begin, end);
  if (begin < end) AddOwn(begin, end, activity);
}

// A loop that went on with the hop after a worker's wake had been waiting for that worker's pool.
void PathFinder::AddErrand(const Timeline& timeline, Nanos since) {
  size_t spans = 0;
  Span woken;  // Its start is the sleep's end.
  timeline.WalkBack(since, cursor_, [&](Nanos, Nanos end, const Activity& activity) {
    if (AwaitsPeer(activity)) woken = {end, activity};
    return woken.start == 0 && ++spans < kLookBack;
  });
  const Thread* worker = host_.threads.Find(woken.activity.other);
  if (worker == nullptr || !worker->link.posts || woken.activity.state != State::kPoll) return;
  AddQueued(timeline, woken.start, cursor_);
  AddTimeOfWorker(*worker, {since, woken.start});
  cursor_ = since;
}

// A pool's worker that was woken for the hop, by the time the wait began, had nothing else to do.
// Its time is the hop's own. Any other was busy with earlier work.
void PathFinder::AddTimeOfWorker(const Thread& worker, Interval wait) {
  const Timeline& timeline = worker.sched.timeline;
  Nanos began = wait.end;
  size_t spans = 0;
  timeline.WalkBack(work_->read, wait.end, [&](Nanos, Nanos end, const Activity& rest) {
    const bool idle = rest.state == State::kWait || rest.state == State::kIdle;
    if (!idle || rest.other == 0) return ++spans < kLookBack;
    if (end <= wait.begin + kLongWait) began = std::max(end, wait.begin);
    return false;
  });
  const Id own = std::exchange(thread_, worker.id);
  timeline.WalkBack(began, wait.end, [&](Nanos begin, Nanos end, const Activity& activity) {
    AddOwn(begin, end, activity);
    return true;
  });
  AddQueued(timeline, wait.begin, began);
  thread_ = own;
}

// While a caller corks its request, nothing is awaited until it has written the rest, unless it is
// passing an upload on.
Nanos PathFinder::WrittenAt(const Call& call) const {
  const Unsent* unsent = host_.path.unsent.empty() ? nullptr : FindUnsent(host_, call);
  const bool in_pieces = unsent != nullptr && unsent->reason == Reason::kHeldBack &&
                         unsent->wrote - call.start >= kShortestDelay && unsent->wrote < call.end &&
                         unsent->wrote > unsent->begin &&
                         Ahead(unsent->last_position, call.link.position + call.size) < 0;
  return in_pieces && UploadDuring(host_, *work_, {call.start, call.end}).read == call.start
             ? unsent->wrote
             : call.start;
}

// Only a loop leaves it in doubt, and only of a call that is still out.
Awaiting PathFinder::AwaitingAt(size_t index, Nanos time) const {
  const Call& call = work_->calls[index];
  if (call.end < std::min(time + 1, work_->end) || time - call.start < kLongWait)
    return Awaiting::kYes;
  const Thread* caller = host_.threads.Find(work_->call_threads[index]);
  return caller != nullptr && caller->sched.epolled != 0 ? AwaitingOf(host_, *work_, call, time)
                                                         : Awaiting::kYes;
}

bool PathFinder::MayAwait(size_t call) const {
  return host_.path.delays.empty() || AwaitingAt(call, cursor_) != Awaiting::kNo;
}

bool PathFinder::LeavesCallTo(const Endpoint& peer, Nanos time) const {
  for (size_t i = 0; i < work_->calls.size() && !host_.path.delays.empty(); ++i) {
    if (work_->calls[i].server == peer && AwaitingAt(i, time) == Awaiting::kNo) return true;
  }
  return false;
}

void PathFinder::AddCall(size_t index) {
  const Call& call = work_->calls[index];
  const Nanos start = std::max(WrittenAt(call), work_->start);
  Owner owner = {.actor = thread_, .kind = Kind::kNetwork};
  // A loop goes on with whichever of its events comes last, awaited or not.
  const Thread* loop = timer_ != 0 ? host_.threads.Find(thread_) : nullptr;
  if (loop != nullptr && loop->sched.epolled != 0 && call.answered &&
      call.status < Status::kFailed) {
    if (AddEarlierTimer(*loop, call)) return;
    if (MayAwaitOnlyItsTimer(*loop)) owner.basis = Basis::kBeforeTimer;
  }
  if (AwaitingAt(index, cursor_) != Awaiting::kYes) owner.basis = Basis::kBeforeTimer;
  timer_ = 0;
  Flush();
  const Unsent* unsent = cursor_ - start >= kShortestDelay ? FindUnsent(host_, call) : nullptr;
  // Otherwise the callee says why it was slow to read.
  const bool held = unsent != nullptr && unsent->reason == Reason::kHeldBack;
  Nanos sent = held ? std::clamp(unsent->end, start, cursor_) : start;
  // A proxy loses nothing by holding a piece back while more of the request is to come.
  Nanos received = start;
  if (held) {
    const Upload upload = UploadDuring(host_, *work_, {start, cursor_});
    if (upload.awaited >= kShortestDelay && 2 * upload.awaited >= upload.read - start) {
      received = std::min(upload.read, sent);
    } else if (upload.read > start && sent - upload.read < kShortestDelay) {
      sent = start;
    }
  }
  if (sent < cursor_)
    shares_.emplace_back() = {cursor_ - sent, owner, static_cast<uint32_t>(index)};
  if (received < sent)
    shares_.push_back({.duration = sent - received, .owner = owner, .reason = unsent->reason});
  if (start < received) {
    shares_.push_back(
        {.duration = received - start, .owner = owner, .reason = Reason::kSlowSender});
  }
  cursor_ = std::min(cursor_, start);
  thread_ = work_->call_threads[index];
}

void PathFinder::AddOwn(Nanos begin, Nanos end, const Activity& activity) {
  if (end == host_.now && AddDeadlock(begin, activity)) [[unlikely]]
    return;
  if (activity.state >= State::kMutex && AddChild(begin, end, activity)) return;
  Owner owner = {.actor = thread_,
                 .syscall = activity.syscall,
                 .kind = KindOf(activity.state),
                 .basis = BasisOf(activity)};
  switch (activity.state) {
    case State::kPreempted:
    case State::kWoken:
      if (end - begin >= kShortestEviction) return AddEvictors(begin, end, activity);
      owner.syscall = Segment::kNoSyscall;
      break;
    case State::kMutex:
      return AddHolders(begin, end, activity);
    case State::kDisk:
      if (activity.object == 0) break;
      owner.holder = activity.object;
      owner.basis = Basis::kForAPart;
      break;
    case State::kStalled:
      return AddStalled(begin, end, activity);
    case State::kUnborn:
    case State::kIdle:
      return AddQueued(begin, end, activity);
    case State::kPoll:
      if (const Thread* own = end - begin >= kLongWait ? host_.threads.Find(thread_) : nullptr;
          own != nullptr && StillAwaitsASignal(*own) && begin >= own->sched.timeline.back().start)
        return AddWakers(begin, end, {.syscall = activity.syscall, .state = State::kBlocked});
      [[fallthrough]];
    case State::kSocket:
      if (AddWoken(begin, end, activity)) return;
      if (activity.other != 0 && activity.reason == Reason::kNone)
        return AddWakers(begin, end, activity);
      if (end - begin >= kLongestWake) return AddInputWait(begin, end, activity);
      owner = {.actor = thread_, .kind = Kind::kRunqueue};
      break;
    case State::kWait:
      if (AddSleepForPool(begin, end, activity) || AddWoken(begin, end, activity)) return;
      [[fallthrough]];
    case State::kBlocked:
    case State::kPipe:
      return AddWakers(begin, end, activity);
    case State::kSleep:
    case State::kTimer:
      if (owner.basis != Basis::kTimeOut || end - begin < kLongWait) break;
      if (const uint8_t lead = LeadOfSilence(thread_, end, end - begin))
        return AddDetail(begin, end, {{.actor = thread_, .kind = Kind::kExternal}, 0, lead});
      owner = OwnerOfTimer(begin, end, activity);
      break;
    case State::kUnknown:
      if (activity.reason == Reason::kNone) break;
      return AddDetail(begin, end, {.owner = owner, .reason = activity.reason});
    default:
      break;
  }
  Add(begin, end, owner);
}

void PathFinder::WalkQueued(const Timeline& timeline, Nanos from, Nanos to) {
  timeline.WalkBack(from, to, [&](Nanos begin, Nanos end, const Activity& activity) {
    // The commonest span takes a short cut.
    if (activity.state == State::kRunning) {
      Add(begin, end, {thread_, 0, thread_, activity.syscall, Kind::kQueue, Kind::kCpu});
    } else {
      AddQueued(begin, end, activity);
    }
    return true;
  });
}

void PathFinder::AddQueued(Nanos begin, Nanos end, const Activity& activity) {
  Owner owner = {.actor = thread_, .kind = Kind::kQueue};
  switch (activity.state) {
    case State::kUnknown:
      if (activity.reason != Reason::kNone) return AddOwn(begin, end, activity);
      owner = {};
      break;
    case State::kUnborn:
      return AddQueuedOn(activity.other, begin, end);
    case State::kIdle:
      break;
    case State::kPreempted:
    case State::kWoken:
    case State::kThrottled:
      // Nothing that the thread was doing is to blame for these.
      return AddOwn(begin, end, activity);
    case State::kStalled:
      if (activity.reason != Reason::kNone) return AddOwn(begin, end, activity);
      owner = {.actor = thread_,
               .holder = thread_,
               .syscall = activity.syscall,
               .kind = Kind::kQueue,
               .doing = Kind::kWait};
      break;
    case State::kTimer:
      if (in_hand_) return AddOwn(begin, end, activity);
      [[fallthrough]];
    case State::kPoll:
    case State::kSocket:
      if (end - begin < kLongestWake) return AddOwn(begin, end, activity);
      // A loop that is idle in its poll is no queue.
      if (const Thread* thread = host_.threads.Find(thread_);
          activity.state != State::kSocket && thread != nullptr && IsLoop(*thread)) {
        return Add(begin, end, {.actor = thread_, .kind = Kind::kWait});
      }
      [[fallthrough]];
    default:
      owner.holder = thread_;
      owner.doing = KindOf(activity.state);
      owner.syscall = activity.syscall;
      if (owner.doing == Kind::kLock) owner.lock = activity.object;
      // It would pass for a loop's own timer.
      if (activity.state == State::kTimer && IsEpoll(owner.syscall))
        owner.syscall = Segment::kNoSyscall;
  }
  if (activity.state == State::kWait) {
    const Interval stop = AddStoppedFeeder(begin, end);
    if (stop.begin < stop.end) {
      Add(stop.end, end, owner);
      return Add(begin, stop.begin, owner);
    }
  }
  AddHeld(begin, end, owner);
}

// The thread that was to serve the hop had yet to be started or woken by `parent`.
void PathFinder::AddQueuedOn(Id parent, Nanos begin, Nanos end) {
  const Thread* thread = host_.threads.Find(parent);
  if (thread == nullptr || generations_ == kMaxGenerations) return Add(begin, end, {});
  const Id child = std::exchange(thread_, parent);
  ++generations_;
  AddQueued(thread->sched.timeline, begin, end);
  --generations_;
  thread_ = child;
}

void PathFinder::Add(Nanos begin, Nanos end, Owner owner) {
  if (behind_ != 0) [[unlikely]]
    return AddDetail(begin, end, {owner});
  if (begin < host_.last_gap) [[unlikely]]
    return AddNearGap(begin, end, owner);
  if (end <= begin) return;
  if (sums_.Crowds(owner) && (end - begin) * kNamedPart < work_->end - work_->start) [[unlikely]]
    owner.holder = 0;
  sums_.Add(owner, end - begin);
  sampled_.Note(begin, end, owner);
}

void PathFinder::AddNearGap(Nanos begin, Nanos end, Owner owner) {
  Nanos lost = 0;
  for (const Interval& gap : host_.gaps) {
    lost += std::max<Nanos>(0, std::min(end, gap.end) - std::max(begin, gap.begin));
  }
  if (lost > 0) sums_.Add({}, lost);
  if (end - begin > lost) sums_.Add(owner, end - begin - lost);
}

void PathFinder::AddDetail(Nanos begin, Nanos end, Detail detail) {
  end = std::min(end, visible_until_);
  if (end <= begin) return;
  detail.behind = behind_;
  if (std::ranges::any_of(
          host_.gaps, [&](const Interval& gap) { return gap.begin < end && gap.end > begin; })) {
    detail = {};
  }
  sampled_.Note(begin, end, detail.owner);
  if (nesting_ > 0) {
    nested_.emplace_back(detail, end - begin);
  } else {
    Sum(detail, end - begin);
  }
}

void PathFinder::Sum(Detail detail, Nanos duration) {
  if (duration == 0) return;
  const bool plain = detail == Detail{detail.owner};
  if (plain ? sums_.Crowds(detail.owner) : details_.Crowds(detail)) detail.owner.holder = 0;
  plain ? sums_.Add(detail.owner, duration) : details_.Add(detail, duration);
}

void PathFinder::Flush() {
  const size_t first = shares_.size();
  sums_.Drain(
      [&](const Owner& owner, Nanos duration) { shares_.emplace_back() = {duration, owner}; });
  details_.Drain([&](const Detail& detail, Nanos duration) {
    shares_.push_back({.duration = duration,
                       .owner = detail.owner,
                       .reason = detail.reason,
                       .behind = detail.behind,
                       .lead = detail.lead});
  });
  sampled_.Split(shares_, first);
}

}  // namespace stitch::slice
