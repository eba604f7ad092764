#pragma once

#include <deque>
#include <map>

#include "base/core/throttle.h"
#include "base/runtime/lifetime.h"
#include "cluster/results/driver/policy.h"
#include "cluster/results/driver/pushes.h"
#include "cluster/results/driver/retry.h"
#include "cluster/results/driver/team.h"
#include "cluster/results/driver/unread.h"
#include "cluster/results/link/link_service.h"
#include "cluster/results/store/inventory.h"

namespace stitch::results {

// Takes one era's linkers through consecutive steps, each of a run of windows:
//
//   (start, from the seal's residue) -> the owners push -> link -> assemble -> store
//
// The next step is pushed while earlier ones are linked, assembled and stored. Only commands and
// manifests pass through here. A driver of the exact lane waits for every stream, and a preview's
// goes without those that are late. Destroying it abandons its work.
class Driver {
 public:
  struct Options {
    bool preview = false;
    Window first = 0;   // The seal's end. Only a preview may begin later.
    uint64_t seal = 0;  // As for TakeStored.
    Team::Wishes team;
    Nanos patience = 0;  // As in Retry.
    Task changed;        // What the calls below return may have changed.
  };
  struct Step {
    wire::Stretch stretch;
    wire::Floors wanted;  // By the nodes that stored it.
    Nanos began = 0;
    Lacks lacks;           // These two are only for a preview.
    bool sampled = false;  // Some of its requests were not assembled.
  };

  Driver(Context& context, Options options);

  // Follows the cluster's members. Call it several times a second.
  void Review();
  bool CanJoin() const;
  // Joins as much toward `goal` as one step should, which may be nothing yet.
  void Join(Goal goal, Rank rank, uint32_t most_windows);
  // The oldest step, once it is stored. Seal number `seal` must list the step or this driver.
  std::optional<Step> TakeStored(uint64_t seal);

  const Position& position() const { return position_; }
  // It has read every stream of this roster.
  uint64_t roster_revision() const { return roster_revision_; }
  bool HasStepped() const { return linked_step_ != 0; }
  // It has no step under way.
  bool Idle() const { return !pushing_ && linked_.empty(); }
  Nanos step_time() const { return step_time_; }
  uint64_t era() const { return era_; }
  const Team& team() const { return team_; }
  const std::optional<Breakdown>& breakdown() const { return breakdown_; }

 private:
  // Of the step that is being pushed.
  struct Plan {
    Goal goal;
    Rank rank = Rank::kFresh;
    uint32_t most_windows = 0;
    Addressed<wire::PushesRequest> owners;
    std::set<std::string> unawaited;           // Those of them that seem to have nothing yet.
    std::map<TenureId, Window> first_windows;  // Of all that may have records for it.
    std::vector<TenureId> ownerless;
    uint64_t roster_revision = 0;
    Nanos began = 0;
  };
  struct Linked {
    Step step;
    Nanos pushed_at = 0;
    Rank rank = Rank::kFresh;
    size_t unanswered = 0;
    std::vector<wire::LinkReply> replies;
  };

  void FindResidue(bool thorough);
  void ChooseResidue(const Inventory& inventory, bool thorough);
  bool LostForGood(const Inventory& inventory);
  void SkipResidue();
  void Start(const wire::StartRequest& residue);
  void Push();
  bool ChooseOwners();
  void TakePushes(const Manifest& manifest);
  Window ReachOf(const Manifest& manifest) const;
  Window OutsideClockSteps(const Manifest& manifest, Window reach);
  Lacks LacksOf(const Manifest& manifest, Window reach) const;
  // Returns the request with the owners that have delivered anything.
  wire::LinkRequest Weigh(const Manifest& manifest, Window reach);
  void Link(const Manifest& manifest, const Position& after);
  void AwaitLinking();
  void Note(Linked& linked, const wire::LinkReply& reply);
  wire::Placement Place(WindowRange windows) const;
  // For one call of a step.
  Nanos Timeout() const;
  void Postpone();
  void Fail(Breakdown breakdown);

  Context& context_;
  const Options options_;
  const uint64_t era_;
  const wire::Seam seam_ = context_.catalogs.sealed.seam();
  Lifetime lifetime_;
  uint64_t seal_;
  Team team_;
  bool started_ = false;
  Position position_;
  uint64_t roster_revision_ = context_.view.state().roster_revision();
  wire::Era start_;    // Whose residue it starts from, with a partition for each part of that.
  bool cold_ = false;  // It takes only what that knows of hosts.
  Unread unread_{context_};
  uint64_t residue_bytes_ = 0;
  uint64_t step_memory_ = 0;  // Of the latest, at each linker.
  Nanos step_time_ = 0;       // What fresh steps have lately taken.
  std::set<std::string> laggards_ = options_.team.silent;
  uint64_t steps_ = 0;
  uint64_t linked_step_ = 0;
  bool pushing_ = false;
  // A new owner is still slicing again. Until it is far enough, owners are only asked how far they
  // are, since pushes that cannot be used would take the time of those slicers.
  bool probes_ = false;
  bool linking_ = false;
  Window crosses_to_ = 0;  // The next step must read so far, since the clock has stepped.
  Nanos crossing_since_ = 0;
  Nanos not_before_ = 0;
  Throttle complaints_{5 * kSecond};
  std::optional<Breakdown> breakdown_;
  Plan plan_;
  std::deque<Linked> linked_;
};

}  // namespace stitch::results
