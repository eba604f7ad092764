// What the exact lane and the preview do next, and why. These functions read nothing but their
// arguments.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime/demand.h"
#include "cluster/results/driver/front.h"

namespace stitch::results {

// Where a driver's linkers stand.
struct Position {
  Window next = 0;
  Window read_before = 0;  // They have read the records of earlier windows.
  bool drained = false;    // Nothing is open.
};

// How far records can be read for a step.
struct Goal {
  Window reach = 0;
  bool everything = false;  // None follow.
};

// The step from there that lacks no host, if it can settle anything. It reads no window from
// `limit` on. `clock` is the present window.
std::optional<Goal> WholeGoal(const Front& front, const Position& from, Window clock,
                              Window limit = kEndOfTime);

struct ExactFacts {
  const Front& front;
  Position position;
  Window clock = 0;
  Window awaited = kEndOfTime;  // As ClusterView::FirstAwaitedWindow.
  bool enough_disks = true;     // For all copies.
  size_t unsealed = 0;          // Steps that are stored.
  Rank rank = Rank::kFresh;
  Nanos idle_for = 0;  // Since it began its last step.
};
struct ExactPlan {
  // With JOIN there is a goal, unless a seal, more windows or the slicing of slowed hosts must come
  // first.
  pb::Sealing::Wait reason = pb::Sealing::HOSTS;
  std::optional<Goal> goal;
};
ExactPlan PlanExact(const ExactFacts& facts);

// How many windows with records the exact lane's next step may have, if one of `windows` made the
// seal wait for so long.
uint32_t NextStepWindows(uint32_t allowed, Window windows, Nanos wait);

// A node that is less busy holds nobody up.
inline constexpr double kAtEase = 0.5;
// An assembler for the job of each of these disks. It is the disk's own node, unless another is
// much less `busy`.
std::vector<std::string> DealJobs(std::vector<std::string> disks,
                                  std::map<std::string, double> busy);

struct PreviewFacts {
  const Front& front;
  const FrontHistory& history;
  Window clock = 0;
  // It must begin on the windows before this one now, if they are to be in time.
  Window pressing = 0;
  Window stored_before = 0;
  // The exact lane could join so far now, and waits for nothing but CPU. 0 if it cannot go on.
  Window exact_reach = 0;
  Position shown;  // Of the driver that runs, or else the end of all results.
  bool running = false;
  double busy = 0;  // The median node, as in Means.
  bool member_falters = false;
  bool has_room = true;
  bool may_preview_replays = true;  // A replay stalls whenever memory is short.
};
struct PreviewPlan {
  enum class Reason : uint8_t {
    kNotNeeded,   // The exact lane keeps answers fresh, or nobody waits for them.
    kOverloaded,  // Most hosts are far behind because of the cluster, so nothing is fresh.
    kNoRoom,      // Some node needs all of its --disk for the seal.
    kNothingDue,
    kGoesOn,  // With the goal, from `first`.
    kSkips,   // Likewise, but it is so far behind that it leaves windows out.
  };
  Reason reason = Reason::kNotNeeded;
  Goal goal;
  Window first = 0;
};
PreviewPlan PlanPreview(const PreviewFacts& facts);

// Of the exact lane's next step, which reads on from `read_before`. It gives way only while a
// preview answers in its place.
Rank RankOfExact(const PreviewFacts& facts, Window read_before);

}  // namespace stitch::results
