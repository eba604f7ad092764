// Walks back from a hop's reply and gives each instant one owner.
#pragma once

#include <span>
#include <vector>

#include "analysis/slice/host.h"
#include "analysis/slice/path/sampled.h"
#include "analysis/slice/path/share.h"
#include "analysis/slice/path/sums.h"

namespace stitch::slice {

// What is known of one hop's work.
struct Work {
  Nanos start = 0;

  Nanos end = 0;
  Id last_thread = 0;
  std::vector<Slice> slices;     // By start.
  std::span<const Call> calls;   // By start.
  std::vector<Id> call_threads;  // Who began each.
};

// A shorter wait for a CPU is the cost of a switch, and no fault of the thread that ran before.
inline constexpr Nanos kShortestEviction = 100 * kMicrosecond;

class PathFinder {
 public:
  explicit PathFinder(Host& host) : host_(host) {}

  // The shares, the latest first, summed by owner between waits for calls. Valid until the next
  // call.
  std::vector<Share>& Find(const Work& work);

 private:
  // Each of these explains some time before the cursor and moves it, or moves to another thread.
  void WalkOwn(const Timeline& timeline, Nanos floor);
  void WalkQueue(const Timeline* timeline);
  bool TakeCall(Nanos begin, const Activity& activity);
  bool FollowHelper(Nanos begin, const Activity& activity);
  void AddErrand(const Timeline& timeline, Nanos since);
  void AddCall(size_t index);
  bool AtWork(const Slice& slice) const;

  void AddOwn(Nanos begin, Nanos end, const Activity& activity);
  void AddQueued(const Timeline& timeline, Nanos from, Nanos to);
  void AddQueued(Nanos begin, Nanos end, const Activity& activity);
  void AddQueuedOn(Id parent, Nanos begin, Nanos end);
  void AddEvictors(Nanos begin, Nanos end, const Activity& wait);
  void AddHolders(Nanos begin, Nanos end, const Activity& wait);
  Interval AddStoppedFeeder(Nanos begin, Nanos end);
  void AddWakers(Nanos begin, Nanos end, const Activity& wait);
  void Add(Nanos begin, Nanos end, Owner owner);
  [[gnu::noinline]] void AddNearGap(Nanos begin, Nanos end, Owner owner);
  void Flush();

  std::span<const Slice> RecentSlices();
  size_t FirstRecentCall();
  Id PresentHolder(const Object& lock);

  Host& host_;
  const Work* work_ = nullptr;
  Nanos cursor_ = 0;
  Id thread_ = 0;
  bool in_hand_ = false;  // In the queue being walked, the thread had begun on the hop.
  int stalls_ = 0;        // Moves from thread to thread since the cursor last moved.
  int generations_ = 0;   // How far AddQueuedOn has gone from child to parent.
  size_t slices_ = 0;     // How many start before the cursor.
  size_t calls_ = 0;
  Sums<Owner> sums_;
  SampledTime sampled_;
  std::vector<Share> shares_;
};

}  // namespace stitch::slice
