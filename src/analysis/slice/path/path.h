// Walks back from a hop's reply and gives each instant one owner.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "analysis/slice/host.h"
#include "analysis/slice/path/groups.h"
#include "analysis/slice/path/pools.h"
#include "analysis/slice/path/sampled.h"
#include "analysis/slice/path/share.h"
#include "analysis/slice/path/unawaited.h"
#include "analysis/slice/sums.h"

namespace stitch::slice {

// What is known of one hop's work.
struct Work {
  Nanos start = 0;
  Nanos read = 0;
  Nanos whole = kNever;  // When all of the request had been read, if frames have told.
  Nanos asked = kNever;  // The same, also on a shared connection, for a hop that was called off.
  Nanos end = 0;
  Id process = 0;
  ServerSet needed;  // Those that have answered its endpoint before a reply.
  Id socket = 0;
  uint32_t request_begin = 0;  // The positions of the request's bytes.
  uint32_t request_size = 0;
  Id operation = 0;
  Id last_thread = 0;
  Id handler = 0;  // A task that had the hop to its end, or left the reply to the last thread.
  bool replied = false;
  bool failed = false;
  bool multiplexed = false;      // Nothing shows which answer on some connection is for its call.
  std::vector<Slice> slices;     // By start.
  std::span<const Call> calls;   // By start.
  std::vector<Id> call_threads;  // Who began each.
};

// A shorter wait for a CPU is the cost of a switch, and no fault of the thread that ran before.
inline constexpr Nanos kShortestEviction = 100 * kMicrosecond;

inline constexpr size_t kMaxLeads = 8;

inline Owner HeldBy(Owner wait, Id holder, State state, const Activity& doing) {
  wait.holder = holder == wait.actor ? 0 : holder;
  wait.doing = KindOf(state);
  wait.syscall = doing.syscall;
  return wait;
}

class PathFinder {
 public:
  explicit PathFinder(Host& host) : host_(host), sampled_(host.samples) {}

  // The shares, the latest first, summed by owner between waits for calls. Valid until the next
  // call. With `follow`, long waits go on to what ended them.
  std::vector<Share>& Find(const Work& work, bool follow);
  // The same for a hop that is still open, of which it remembers the path.
  std::vector<Share>& FindOpen(Work& work, Ref<OpenHop> hop);
  // The same for what led up to a write by the last thread at the end. The start is moved to where
  // that is no longer known.
  std::vector<Share>& FindTrail(Work& work);

  // Makes groups of the light holders in the last path, if it has many.
  void GroupHolders();

  // What the shares refer to.
  Groups& groups() { return groups_; }
  std::span<const Detail> waits() const { return waits_; }
  const std::vector<Lead>& leads() const { return leads_; }
  // The path's longest wait for a place in a pool.
  const Queued& queued() const { return queued_; }

 private:
  void Begin(const Work& work, bool follow);

  // Each of these explains some time before the cursor and moves it, or moves to another thread.
  void WalkThreads();
  void WalkOwn(const Timeline& timeline, Nanos floor);
  void WalkQueue(const Thread* thread);
  Nanos AddClientWait(Nanos begin, Nanos end);
  const Reading* RestOfRequest(Interval wait) const;
  Nanos BeforeTicks(const Timeline& timeline, Nanos floor, Interval sleep);
  void AddOwnSleep(Nanos begin, Nanos end, const Activity& activity);
  bool TakeCall(Nanos begin, const Activity& activity);
  bool FollowHelper(Nanos begin, const Activity& activity);
  bool LeaveIdleHelper(const Thread& helper);
  void AddErrand(const Timeline& timeline, Nanos since);
  void AddTimeOfWorker(const Thread& worker, Interval wait);
  Awaiting AwaitingAt(size_t index, Nanos time) const;
  bool MayAwait(size_t call) const;
  bool LeavesCallTo(const Endpoint& peer, Nanos time) const;
  void AddCall(size_t index);
  Nanos WrittenAt(const Call& call) const;
  bool AtWork(const Slice& slice) const;

  void AddOwn(Nanos begin, Nanos end, const Activity& activity);
  void WalkQueued(const Timeline& timeline, Nanos from, Nanos to);
  void AddQueued(Nanos begin, Nanos end, const Activity& activity);
  void AddQueuedOn(Id parent, Nanos begin, Nanos end);
  void AddEvictors(Nanos begin, Nanos end, const Activity& wait);
  void AddTaken(Nanos begin, Nanos end, Id taker);
  void AddHolders(Nanos begin, Nanos end, const Activity& wait);
  bool AddDeadlock(Nanos begin, const Activity& wait);
  Interval AddStoppedFeeder(Nanos begin, Nanos end);
  void AddWakers(Nanos begin, Nanos end, const Activity& wait);
  Nanos AddFileOwners(Nanos begin, Nanos end, const Object& file, const Owner& unnamed);
  void AddStalled(Nanos begin, Nanos end, const Activity& stall);
  void Add(Nanos begin, Nanos end, Owner owner);
  [[gnu::noinline]] void AddNearGap(Nanos begin, Nanos end, Owner owner);
  [[gnu::noinline]] void AddDetail(Nanos begin, Nanos end, Detail detail);
  void Sum(Detail detail, Nanos duration);
  void Flush();

  // See kinds.cc.
  Awaited AwaitedIn(const Activity& wait, Interval time) const;
  Owner OwnerOfTimer(Nanos begin, Nanos end, const Activity& sleep);
  bool AddEarlierTimer(const Thread& loop, const Call& call);
  bool MayAwaitOnlyItsTimer(const Thread& loop) const;

  // See running_sums.cc.
  void AddQueued(const Timeline& timeline, Nanos from, Nanos to);
  RunningSums& SumsOf(const Timeline& timeline, Nanos from, ptrdiff_t last);
  void SumBlock(const PathFinder& asker, const Timeline& timeline, Nanos cut, RunningSums& sums);
  void AddSums(const RunningSums& sums, Interval cuts);

  // See children.cc, convoys.cc and parks.cc.
  void AddConvoy(const Timeline& holders, Interval time, const Owner& unnamed);
  bool AddChild(Nanos begin, Nanos end, const Activity& wait);
  void WalkParks();

  // See start_ups.cc.
  Nanos AddStartUps(const Thread& worker, Interval wait);

  // See task_path.cc.
  void WalkTasks();
  void WalkTask(Id id, Nanos floor, int depth);
  bool AddThrottledWait(const Thread& task, Nanos begin);
  void WalkParked(Nanos begin, const Activity& wait, bool ended, int depth);
  void WalkServant(Id id, Nanos floor, int depth);
  size_t AwaitedCall(Nanos begin, const Activity& wait, bool ended);
  Nanos JoinedAt(Id task) const;

  // See call_waits.cc.
  std::optional<PoolWait> PoolAwaited(Interval wait) const;
  void NoteQueued(Nanos duration, const PoolWait& wait);
  bool AddSleepForPool(Nanos begin, Nanos end, const Activity& sleep);
  Nanos AddParkedForPool(const Thread& loop, Nanos from, Nanos to);
  void NameWaitsForPlaces();
  void NoteWaitForWorker();
  size_t RefusedCall();
  const Refusal* RefusalBeforeCall(Nanos begin) const;
  bool AddBackOff(Nanos begin);
  // The kind of the sleep in hand, which is `usual` unless it is the hop's own, for a pool.
  Kind KindOfSleep(Kind usual) const { return for_pool_ && behind_ == 0 ? Kind::kQueue : usual; }

  // See follow.cc.
  void AddHeld(Nanos begin, Nanos end, Owner owner);
  void AddInputWait(Nanos begin, Nanos end, const Activity& activity);
  void AddAwaited(Nanos begin, Nanos end, Owner owner, const Thread& sleeper, Interval sleep);
  bool AddParked(const Thread& thread, Nanos from, Nanos to);
  bool AddPipelined(Nanos from, Nanos woken);
  bool AddWoken(Nanos begin, Nanos end, const Activity& wait);
  Nanos WalkChain(Nanos floor, Nanos end, Nanos acted);
  Nanos SampleChain(const Timeline& timeline, Nanos floor, Nanos end, Nanos timer);
  void AddTimer(Nanos begin, Nanos end, const Activity& poll);
  void KeepOrder(Nanos begin, Nanos end);
  uint8_t WaitIndex(const Owner& owner);
  uint8_t LeadIndex(const Reading& reading, Nanos span, Evidence evidence);
  uint8_t LeadIndex(const Lead& lead);
  uint8_t LeadOfSilence(Id sleeper, Nanos woken, Nanos span, bool after_error = false);
  uint8_t LeadOfCallOut(const Thread& thread, Nanos span);
  static bool WasStalled(const Timeline& loop, Nanos from, Nanos to);
  void AddRivals(const Reading& input, Nanos woken);
  void AddOwnWait(Nanos begin, Nanos end, Owner owner, uint8_t lead);
  bool IsMigrating(const Thread& thread) const;
  bool KeepsTimers(const Thread& thread) const;
  bool IsHoldUp(const Thread& thread, const Activity& wait, Interval time) const;
  bool IsLoop(const Thread& thread) const;

  std::span<const Slice> RecentSlices();
  // It may leave out calls that ended before `since`.
  size_t FirstRecentCall(Nanos since = 0);

  Host& host_;
  const Work* work_ = nullptr;
  Nanos cursor_ = 0;
  Id thread_ = 0;
  Nanos timer_ = 0;       // When the latest timer ran out, of those since the last call walked.
  bool in_hand_ = false;  // In the queue being walked, the thread had begun on the hop.
  int stalls_ = 0;        // Moves from thread to thread since the cursor last moved.
  int generations_ = 0;   // How far AddQueuedOn has gone from child to parent.
  size_t slices_ = 0;     // How many start before the cursor.
  size_t calls_ = 0;
  bool series_ = false;  // There are many, and they ended in the order of their starts.
  Sums<Owner> sums_;
  SampledTime sampled_;
  std::vector<Share> shares_;
  Groups groups_;

  int steps_ = 0;                 // How many more holders may be followed.
  uint8_t behind_ = 0;            // The wait whose place is being filled.
  int nesting_ = 0;               // How many holders' waits are being walked, one within the other.
  Nanos visible_until_ = kNever;  // What such a wait has after this is left out.
  bool in_order_ = false;         // It is a trail.
  int walked_ = 0;                // Its spans.
  Nanos flushed_ = 0;
  std::vector<std::pair<Detail, Nanos>> nested_;
  Sums<Detail> details_;
  std::vector<Detail> waits_;
  std::vector<Lead> leads_;
  struct Family {
    Id parent = 0;  // The thread that waits for its children,
    Id process = 0;
    Nanos since = 0;  // which were started after this.
    int depth = 0;
    int spans = 1 << 14;  // How many more of theirs may be walked.
  } family_;
  bool for_pool_ = false;
  Queued queued_;
  std::unique_ptr<PathFinder> scout_;  // Explains blocks for the running sums.
  bool scouting_ = false;
};

// Whether it was started after `since`, outside the process, and serves no requests of its own.
bool IsChild(const Thread* thread, Id process, Nanos since);
// Whether it is the word of a lock of Python, which may also be a part of a condition.
bool IsOfPython(const Object* word);
// Whether it serves one client of a database. What one such thread makes another wait for is a
// lock.
bool IsSession(Host& host, const Thread* thread);

void ForgetSums(Host& host, Nanos horizon);
void ForgetOpenPaths(Host& host);

}  // namespace stitch::slice
