// The part of the path that explains a wait by the call after it: for a connection of a full pool,
// or until a refused one is tried again.
#include <algorithm>

#include "analysis/slice/path/path.h"
#include "analysis/slice/path/transfers.h"

namespace stitch::slice {
namespace {

// A loop hands a connection on within its turn, and one that is busy or evicted may take so long.
constexpr Nanos kLongestTurn = 20 * kMillisecond;

}  // namespace

// For the hop's first call from the end of the wait on.
std::optional<PoolWait> PathFinder::PoolAwaited(Interval wait) const {
  if (host_.path.last_full < wait.begin || wait.end - wait.begin < kLongWait || behind_ != 0)
    return std::nullopt;
  const Thread* thread = host_.threads.Find(thread_);
  const auto call = std::ranges::lower_bound(work_->calls, wait.end, {}, &Call::start);
  if (thread == nullptr || call == work_->calls.end() || call->start - wait.end > kLongestTurn)
    return std::nullopt;
  return WaitBefore(host_, *call, thread->info.process, wait.begin);
}

void PathFinder::NoteQueued(Nanos duration, const PoolWait& wait) {
  if (queued_.server != wait.server && queued_.ns >= duration) return;
  if (queued_.server != wait.server) queued_ = {.server = wait.server};
  queued_.ns += duration;
  queued_.places = std::max(queued_.places, wait.places);
}

// The thread slept until another gave a connection back. Says whether that was so.
bool PathFinder::AddSleepForPool(Nanos begin, Nanos end, const Activity& sleep) {
  const std::optional<PoolWait> wait = PoolAwaited({begin, end});
  if (!wait || wait->turn.giver != sleep.other || wait->turn.freed > end) return false;
  NoteQueued(end - begin, *wait);
  for_pool_ = true;
  if (!AddWoken(begin, end, sleep)) AddWakers(begin, end, sleep);
  for_pool_ = false;
  return true;
}

// The same for a request that a loop had put aside over [from, to). Returns when it got its
// connection, or else `from`.
Nanos PathFinder::AddParkedForPool(const Thread& loop, Nanos from, Nanos to) {
  if (host_.path.last_full < from || from < work_->read || !IsLoop(loop)) return from;
  std::optional<PoolWait> wait = PoolAwaited({from, to});
  // The call may not be known as this hop's, but its answer is what the hop went on with.
  if (const Reading* answer = wait ? nullptr : FindLastInput(host_, loop, to))
    wait = WaitBefore(host_, *answer, loop.info.process, from);
  if (!wait) return from;
  const Nanos until = std::min(wait->turn.taken, to);
  if (WasStalled(loop.sched.timeline, from, until)) return from;
  NoteQueued(until - from, *wait);
  Detail detail = {{.actor = thread_, .kind = Kind::kQueue}};
  if (wait->in_transactions) {
    detail.reason = Reason::kOpenTransactions;
  } else if (Lead lead = wait->awaited; lead.span != 0) {
    lead.span = std::min(lead.span, until - from);
    detail.owner.doing = Kind::kNetwork;
    detail.lead = LeadIndex(lead);
  }
  AddDetail(from, until, detail);
  return until;
}

// In a queue for a worker, that worker is the holder. A sleep that is any other queue is for a
// pool's place.
void PathFinder::NameWaitsForPlaces() {
  for (Share& share : shares_) {
    const Owner& wait = share.owner;
    const bool for_a_place =
        wait.holder != 0 ? wait.holder != wait.actor : wait.syscall != Segment::kNoSyscall;
    if (wait.kind == Kind::kQueue && for_a_place && share.reason == Reason::kNone)
      share.reason = Reason::kFullPool;
  }
}

void PathFinder::NoteWaitForWorker() {
  Nanos queued = 0;
  const Thread* worker = nullptr;
  for (const Share& share : shares_) {
    Detail felt = {share.owner, share.behind};
    while (felt.behind != 0) felt = waits_[felt.behind - 1];
    const Owner& wait = felt.owner;
    if (wait.kind != Kind::kQueue || wait.holder != wait.actor) continue;
    // One that only sleeps on a futex may be waiting for work.
    if (wait.doing == Kind::kWait && share.behind == 0) continue;
    const Thread* holder = host_.threads.Find(wait.holder);
    if (holder == nullptr || !IsWorker(*holder) || IsLoop(*holder)) continue;
    queued += share.duration;
    worker = holder;
  }
  if (queued < std::max(kLongWait, queued_.ns)) return;
  // A connection that has a thread of its own waits for that one alone.
  const Object* socket = host_.objects.Find(work_->socket);
  const bool alone =
      socket != nullptr && !socket->path.shared && socket->path.first_read < work_->start;
  // Its waits for a CPU until then have their own kind, yet the request held no place in them.
  const auto begun = std::ranges::find(work_->slices, worker->id, &Slice::thread);
  if (begun != work_->slices.end()) queued = std::max(queued, begun->start - work_->start);
  const uint32_t workers = CountWorkers(host_, *worker);
  // One thread that rests in an epoll is a loop, though it has never had two requests in hand.
  if (workers != 1 || worker->sched.epolled == 0) queued_ = {queued, alone ? 0 : workers};
}

// The refused call whose retry the hop was putting off at the cursor, or kNone.
size_t PathFinder::RefusedCall() {
  const size_t first = FirstRecentCall();
  const std::span calls = work_->calls;
  if (calls_ == 0 || calls[calls_ - 1].outcome != Outcome::kRefused) return kNone;
  const Call& refused = calls[calls_ - 1];
  const bool again =
      calls_ < calls.size() ? calls[calls_].server == refused.server : !work_->replied;
  const auto is_later = [&](const Call& other) { return other.end > refused.end; };
  return again && std::ranges::none_of(calls.subspan(first, calls_ - first), is_later) ? calls_ - 1
                                                                                       : kNone;
}

// A refused attempt has no bytes that tell whose it is. But one was made as the hop was put aside,
// to the very server that the hop then went on with.
const Refusal* PathFinder::RefusalBeforeCall(Nanos begin) const {
  const Thread* thread = host_.threads.Find(thread_);
  const auto next = std::ranges::lower_bound(work_->calls, cursor_, {}, &Call::start);
  if (thread == nullptr || next == work_->calls.end() || next->start - cursor_ > kLongestTurn)
    return nullptr;
  const std::vector<Refusal>& all = host_.path.refusals;
  auto at = std::ranges::lower_bound(all, std::max(work_->read, begin - kLongestTurn), {},
                                     &Refusal::time);
  for (; at != all.end() && at->time <= std::min(begin + kLongestTurn, cursor_ - kLongestTurn);
       ++at) {
    if (at->process == thread->info.process && at->server == next->server) return &*at;
  }
  return nullptr;
}

// Gives the time from `begin` to the cursor to a server that refused. Says whether there was one.
bool PathFinder::AddBackOff(Nanos begin) {
  if (cursor_ - begin < kLongWait) return false;
  const size_t call = RefusedCall();
  if (call == kNone) {
    const Refusal* refusal = RefusalBeforeCall(begin);
    if (refusal == nullptr) return false;
    AddDetail(begin, cursor_,
              {.owner = {.actor = thread_, .kind = Kind::kExternal, .basis = Basis::kMeanwhile},
               .lead = LeadIndex({{}, cursor_ - begin, Evidence::kInferred, refusal->server}),
               .reason = Reason::kRefused});
    cursor_ = begin;
    return true;
  }
  if (work_->calls[call].end > begin) return false;
  Flush();
  shares_.push_back(
      {cursor_ - begin, {.actor = thread_, .kind = Kind::kNetwork}, static_cast<uint32_t>(call)});
  cursor_ = begin;
  return true;
}

}  // namespace stitch::slice
