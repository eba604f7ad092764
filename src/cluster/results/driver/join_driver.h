#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "cluster/results/context.h"
#include "cluster/results/driver/drafts.h"
#include "cluster/results/driver/driver.h"
#include "cluster/results/driver/layout.h"
#include "cluster/results/driver/pending.h"
#include "cluster/results/store/inventory.h"

namespace stitch::results {

// Paces some partitions through consecutive steps, each of a run of windows:
//
//   join:  measure -> (open, and find the residues) -> load -> rounds -> close
//   then, while the next step is joined:  finish -> store
//
// Only commands and heads pass through here. No call is repeated: after a failure the driver is
// broken, and a new one starts from a stored residue. Dropping the last reference abandons its
// work.
class JoinDriver : public Driver, public std::enable_shared_from_this<JoinDriver> {
 public:
  // `pending` must outlive it.
  JoinDriver(Context& context, const Pending& pending, Options options);

  bool CanJoin() const override;
  // Joins as much toward `goal` as one step should, which may be nothing yet. It goes without the
  // tenures that have not come as far as the goal.
  void Join(Goal goal) override;
  // Returns the oldest step once it is stored. Until then, it sees to that. Seal number `seal` must
  // list the step or this driver.
  std::optional<Step> Store(uint64_t seal) override;

  const Position& position() const override { return position_; }
  // It has no step under way.
  bool Idle() const override { return !joining_ && joined_.empty(); }
  uint64_t era() const override { return era_; }
  // The end of the steps that Store has returned.
  Window stored_before() const override { return stored_before_; }
  const std::optional<Failure>& failure() const override { return failure_; }
  // It failed, or should give way to a driver on other nodes.
  bool Broken() override;

 private:
  struct Plan {
    std::map<std::string, std::vector<TenureId>> sources;  // By their owner's address.
    std::map<TenureId, Window> complete_before;            // At those owners.
    std::map<TenureId, Window> late;  // The first windows of those that it may go without.
    std::map<TenureId, uint64_t> resting;
    bool has_drafts = false;
    DraftReads draft_reads;
    wire::Stretch stretch;
    bool strangers = false;
    bool yields = false;
    bool drafts = false;
    Nanos yielded = 0;
    Position after;
    WindowRange windows;
    Nanos began = 0;
    std::vector<std::string> phases;  // For the log, like the next.
    Nanos phase_began = began;
  };
  struct Joined {
    enum class State : uint8_t { kAssembling, kWaiting, kStoring, kStored };

    Step step;
    Parts heads;
    State state = State::kAssembling;
  };

  bool ChooseSources(Window reach);
  // Chooses the layout, or returns false if the one that it has no longer fits.
  bool Lay(const Replies<wire::MeasureReply>& sizes, uint64_t window_bytes);
  void Size(Goal goal, const Replies<wire::MeasureReply>& sizes);
  void ChooseDrafts(const Replies<wire::MeasureReply>& sizes, Window reach);
  // About how much memory a window needs in this step, against what it would without a draft.
  double ShareToJoin(Window window) const;
  // Adds to each owner's request the records that the drafts do not stand for, and notes those that
  // it cannot give.
  void AskForRecords(std::map<std::string, wire::LoadRequest>& requests);
  void DescribeStep();
  void Open();
  void FindResidues();
  bool LostForGood(const Inventory& inventory);
  void Load(const std::map<std::string, std::vector<Series>>& residues);
  // `before` are the replies to the load or round whose letters they read.
  void Round(bool first, const Replies<wire::RoundReply>& before);
  void Close(const Replies<wire::RoundReply>& before);
  void Finish(Joined& joined);
  size_t Assembling() const;
  template <typename Reply>
  void Learn(const Replies<Reply>& replies);
  void NotePhase(std::string_view name, const std::string& slowest);
  void LogIfSlow();
  void Postpone();
  void Fail(const std::string& error);
  // Calls `next` once fresh windows leave time for it.
  void Yield(Task next);
  // A callback that does nothing once the driver is gone.
  template <typename F>
  auto IfAlive(F callback);
  // Calls `next` with the replies, or breaks the driver.
  template <typename M, typename F>
  void Command(const M& method, Addressed<typename M::Request> requests, F next);

  Context& context_;
  const Pending& pending_;
  const Options options_;
  const Nanos patience_;
  const uint64_t era_;
  uint64_t epoch_;      // The latest seen, like the next.
  size_t fit_ = 0;      // How many members it could use.
  Nanos steady_since_;  // When either changed.
  std::vector<pb::Member> members_;
  Layout layout_;                       // From the first step on.
  std::vector<std::string> addresses_;  // Of its partitions.
  uint64_t joined_bytes_ = 0;
  Nanos busy_at_ = 0;    // When a window last needed more than a few of the partitions.
  bool moving_ = false;  // It takes no more steps, since another layout would be better.
  Position position_;
  Window stored_before_;
  wire::Era start_;      // Whose residue it starts from.
  uint64_t digest_ = 0;  // Of the latest residue.
  // What it lacked of the windows that it has read and not settled.
  wire::Stretch unsettled_;
  uint64_t round_ = 0;
  int failed_loads_ = 0;
  bool begun_ = false;
  bool joining_ = false;
  std::optional<Failure> failure_;
  uint32_t yielding_windows_ = 6;       // Of the next step that yields.
  std::vector<Topology::Fact> untold_;  // For the next close.
  Nanos asked_at_ = 0;
  bool outdated_ = false;
  Nanos not_before_ = 0;
  Nanos quiet_until_ = 0;
  Plan plan_;
  std::deque<Joined> joined_;
};

}  // namespace stitch::results
