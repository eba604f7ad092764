#pragma once

#include <deque>
#include <map>

#include "base/core/throttle.h"
#include "base/runtime/lifetime.h"
#include "cluster/results/driver/driver.h"
#include "cluster/results/driver/layout.h"
#include "cluster/results/driver/pending.h"
#include "cluster/results/link/link_service.h"
#include "cluster/results/store/inventory.h"

namespace stitch::results {

// Paces one node's linker through consecutive steps, each of a run of windows:
//
//   (start, from a stored residue) -> gather -> link
//
// The next step is gathered while earlier ones are linked, assembled and stored. Only commands and
// manifests pass through here. Destroying it abandons its work.
class LinkDriver : public Driver {
 public:
  // `pending` must outlive it.
  LinkDriver(Context& context, const Pending& pending, Options options);

  bool CanJoin() const override;
  void Join(Goal goal) override;
  std::optional<Step> Store(uint64_t seal) override;

  const Position& position() const override { return position_; }
  bool Idle() const override { return !gathering_ && linked_.empty(); }
  uint64_t era() const override { return era_; }
  std::string linker() const override { return linker_.address(); }
  Window stored_before() const override { return stored_before_; }
  const std::optional<Failure>& failure() const override { return failure_; }
  bool Broken() override;

 private:
  // Of the step that is being gathered.
  struct Plan {
    Goal goal;
    wire::GatherRequest request;
    std::map<TenureId, Window> first_windows;  // Of all that may have records for it.
    std::set<TenureId> late;                   // It goes without what they lack.
    std::vector<TenureId> ownerless;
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
  void Fail(const std::string& error, Failure failure = {});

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
  std::optional<Failure> failure_;
  Plan plan_;
  std::deque<Linked> linked_;
};

}  // namespace stitch::results
