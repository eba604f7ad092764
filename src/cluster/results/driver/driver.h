#pragma once

#include <deque>
#include <map>

#include "base/core/throttle.h"
#include "base/runtime/lifetime.h"
#include "cluster/results/driver/layout.h"
#include "cluster/results/driver/pending.h"
#include "cluster/results/driver/schedule.h"
#include "cluster/results/driver/setbacks.h"
#include "cluster/results/link/link_service.h"
#include "cluster/results/store/inventory.h"

namespace stitch::results {

// Paces one node's linker through consecutive steps, each of a run of windows:
//
//   (start, from a stored residue) -> gather -> link
//
// The next step is gathered while earlier ones are linked, assembled and stored. Only commands and
// manifests pass through here. After a breakdown a new driver starts from a stored residue, with a
// new era. Destroying it abandons its work.
class Driver {
 public:
  struct Options {
    uint32_t slot = 0;
    // It starts from the residue of the stretch or the seal that ends here.
    Window first = 0;
    // Or else from none, so that its first step can never be sealed.
    bool cold = false;
    uint64_t seal = 0;  // As for TakeStored.
    std::string avoid;  // The other driver's linker.
    Setbacks setbacks;
    Task changed;  // What the calls below return may have changed.
  };
  struct Step {
    wire::Stretch stretch;
    wire::Floors wanted;  // By the nodes that stored it.
  };

  // `pending` must outlive it.
  Driver(Context& context, const Pending& pending, Options options);

  bool CanJoin() const;
  // Joins as much toward `goal` as one step should, which may be nothing yet. It goes without the
  // tenures that have not come as far as the goal.
  void Join(Goal goal);
  // The oldest step, once it is stored. Seal number `seal` must list the step or this driver.
  std::optional<Step> TakeStored(uint64_t seal);

  const Position& position() const { return position_; }
  // It has no step under way.
  bool Idle() const { return !gathering_ && linked_.empty(); }
  uint64_t era() const { return era_; }
  std::string linker() const { return linker_.address(); }
  // The end of the steps that have been taken.
  Window stored_before() const { return stored_before_; }
  const std::optional<Breakdown>& breakdown() const { return breakdown_; }
  // It has broken down, or should give way to a driver on other nodes.
  bool Broken();

 private:
  // Of the step that is being gathered.
  struct Plan {
    Goal goal;
    wire::GatherRequest request;
    std::map<TenureId, Window> first_windows;  // Of all that may have records for it.
    std::set<TenureId> late;                   // It goes without what they lack.
    std::vector<TenureId> ownerless;
    std::optional<std::pair<TenureId, Window>> stranger;  // With how far it has come.
    wire::Stretch stretch;
    uint64_t roster_revision = 0;
    Nanos began = 0;
  };
  struct Linked {
    Step step;
    bool stored = false;
  };

  std::vector<Layout::Candidate> Candidates() const;
  bool ChooseLinker();
  void FindResidue(bool thorough);
  bool LostForGood(const Inventory& inventory);
  void Start(const wire::StartRequest& residue);
  void Gather();
  bool ChooseOwners();
  // Whether the step may go on without the owners that did not answer.
  bool ForgiveSilence(const wire::GatherReply& gathered);
  Window ReachOf(const wire::GatherReply& gathered) const;
  void Lay(const wire::GatherReply& gathered);
  void NoteLacks(const wire::GatherReply& gathered, Window reach);
  void Link(const wire::GatherReply& gathered);
  wire::Placement Place(const wire::Stretch& stretch) const;
  // Whether fresh answers wait for the step, so that it must not wait long for any one node.
  bool Hurried() const { return plan_.goal.live && !plan_.goal.yields; }
  Nanos Deadline() const;
  void Postpone();
  void Fail(const std::string& error, Breakdown breakdown = {});

  Context& context_;
  const Pending& pending_;
  const Options options_;
  const Nanos patience_;
  const uint64_t era_;
  Lifetime lifetime_;
  uint64_t seal_;
  uint64_t epoch_;      // The latest seen, like the next.
  size_t fit_ = 0;      // How many members it could use.
  Nanos steady_since_;  // When either changed.
  pb::Member linker_;
  bool started_ = false;
  Layout layout_;  // From the first step on.
  uint64_t linked_bytes_ = 0;
  Nanos busy_at_ = 0;    // When a window last needed more than a few of the partitions.
  bool moving_ = false;  // It takes no more steps, since another layout would be better.
  bool outdated_ = false;
  Position position_;
  Window stored_before_;
  wire::Era start_;      // Whose residue it starts from, with a partition for each part of that.
  uint64_t digest_ = 0;  // Of the latest residue.
  // What it lacked of the windows that it has read and not linked, and who pushed the rest.
  wire::Stretch unsettled_;
  std::set<std::string> suppliers_;
  std::set<std::string> laggards_;
  uint64_t gathers_ = 0;
  bool gathering_ = false;
  Nanos not_before_ = 0;
  Throttle complaints_{5 * kSecond};
  std::optional<Breakdown> breakdown_;
  Plan plan_;
  std::deque<Linked> linked_;
};

}  // namespace stitch::results
