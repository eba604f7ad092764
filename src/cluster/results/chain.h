#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "cluster/results/atlas.h"
#include "cluster/results/site.h"

namespace stitch::results {

// How far records can be read for a step.
struct Goal {
  Window reach = 0;
  bool everything = false;  // None follow.
};

// Paces one partition on each node through consecutive steps, each of a run of windows:
//
//   join:  measure -> (open, and find the residues) -> load -> rounds -> finish
//   store: while the next step is joined
//
// Only commands and heads pass through here. No call is repeated: after a failure the chain is
// broken, and a new one starts from the seal. Dropping the last reference abandons its work.
class Chain : public std::enable_shared_from_this<Chain> {
 public:
  struct Options {
    bool provisional = false;
    Window first = 0;      // A final chain must start at the seal.
    Window keep_from = 0;  // Earlier windows only warm the partitions up.
    int timeouts = 0;      // Of the chains just before. Each doubles this one's patience.
    Task changed;          // What the calls below return may have changed.
  };
  // Where the partitions stand.
  struct Position {
    Window next = 0;
    // Records before this window have been read, from the tenures up to this revision.
    Window read_before = 0;
    uint64_t roster_revision = 0;
    bool drained = false;  // Nothing is open.
  };
  struct Step {
    Settled settled;
    Position after;
    Nanos join_time = 0;
  };

  Chain(Site& site, Options options);

  bool CanJoin() const;
  // Joins as much toward `goal` as one step should, which may be nothing yet.
  void Join(Goal goal);
  // Returns the oldest step once it is stored for the next seal. Until then, it sees to that.
  std::optional<Step> Store();

  const Position& position() const { return position_; }
  // It has no step under way.
  bool Idle() const { return !joining_ && joined_.empty(); }
  // The nodes are at work on a step.
  bool Working() const { return joining_ && !Empty(plan_.windows); }
  bool failed() const { return failed_; }
  // It failed after a long wait, so its steps may just need more time.
  bool timed_out() const { return timed_out_; }
  // It failed, or should give way to a chain on other nodes.
  bool Broken();

 private:
  struct Plan {
    std::map<std::string, std::vector<TenureId>> sources;  // By their owner's address.
    Position after;
    WindowRange windows;
    Nanos began = 0;
    std::vector<std::string> phases;  // For the log, like the next.
    Nanos phase_began = began;
  };
  struct Joined {
    enum class State : uint8_t { kWaiting, kStoring, kStored };

    Step step;
    Parts heads;
    State state = State::kWaiting;
  };

  bool ChooseSources(Window reach);
  void Size(Goal goal, const Replies<wire::MeasureReply>& sizes);
  void Open();
  void FindResidues();
  bool LostForGood(const Atlas& atlas);
  void Load(const std::map<std::string, std::vector<Series>>& residues);
  // `before` are the replies to the load or round whose letters they read.
  void Round(bool first, const Replies<wire::RoundReply>& before);
  void Finish(const Replies<wire::RoundReply>& before);
  void NotePhase(std::string_view name, const std::string& slowest);
  void LogIfSlow(const Step& step);
  void Postpone();
  void Fail(const std::string& error);
  // A callback that does nothing once the chain is gone.
  template <typename F>
  auto IfAlive(F callback);
  // Calls `next` with the replies, or breaks the chain.
  template <typename M, typename F>
  void Command(const M& method, Addressed<typename M::Request> requests, F next);

  Site& site_;
  const Options options_;
  const Window lookahead_;
  const Nanos patience_;
  const uint64_t era_;
  uint64_t epoch_;  // The latest seen, and since when.
  Nanos epoch_since_;
  std::vector<pb::Member> members_;
  const std::vector<std::string> addresses_;
  Position position_;
  uint64_t round_ = 0;
  int failed_loads_ = 0;
  bool begun_ = false;
  bool joining_ = false;
  bool failed_ = false;
  bool timed_out_ = false;
  Nanos asked_at_ = 0;
  bool outdated_ = false;
  Nanos not_before_ = 0;
  Nanos quiet_until_ = 0;
  Plan plan_;
  std::deque<Joined> joined_;
};

}  // namespace stitch::results
