#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "results/atlas.h"
#include "results/site.h"

namespace stitch::results {

// How far records can be read for a step.
struct Goal {
  Window reach = 0;
  bool everything = false;  // None follow.
};

// Paces one partition on each node through consecutive steps, each of a run of windows:
//
//   measure -> (open, and find the residues) -> load -> rounds -> finish -> store
//
// Only commands and heads pass through here. No call is repeated: after a failure the chain is
// broken, and a new one starts from the seal. Dropping the last reference abandons a step.
class Chain : public std::enable_shared_from_this<Chain> {
 public:
  struct Options {
    bool provisional = false;
    Window first = 0;      // A final chain must start at the seal.
    Window keep_from = 0;  // Earlier windows only warm the partitions up.
    int failures = 0;      // Of the chains just before. Each doubles the timeouts.
  };
  // Nothing: no window was settled. Unless the chain is now broken, it can try again.
  using Done = std::function<void(std::optional<Settled>)>;

  Chain(Site& site, const Options& options);

  // Settles as much toward `goal` as one step should, and stores it for the next seal.
  void Advance(Goal goal, Done done);

  bool busy() const { return done_ != nullptr; }
  // It failed, or the members have changed.
  bool Broken() const { return broken_ || site_.view.state().epoch() != epoch_; }
  Window next() const { return next_; }
  // Records before this window have been read, from the tenures up to this revision.
  Window read_before() const { return read_before_; }
  uint64_t roster_revision() const { return roster_revision_; }
  bool drained() const { return step_.everything; }

 private:
  struct Step {
    std::map<std::string, std::vector<TenureId>> sources;  // By their owner's address.
    uint64_t roster_revision = 0;
    Window reach = 0;
    WindowRange windows;
    bool everything = false;
    Settled settled;
  };

  bool ChooseSources(Window reach);
  void Plan(Goal goal, const Replies<wire::MeasureReply>& sizes);
  void Open();
  void FindResidues();
  bool LostForGood(const Atlas& atlas);
  void Load(const std::map<std::string, std::vector<Series>>& residues);
  void Round(bool first);
  void Finish();
  void Store(Parts heads);
  void Fail(const std::string& error);
  void End(std::optional<Settled> settled);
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
  const uint64_t epoch_;
  const std::vector<std::string> addresses_;
  Window next_;
  Window read_before_;
  uint64_t roster_revision_;
  uint64_t round_ = 0;
  int failed_loads_ = 0;
  bool begun_ = false;
  bool broken_ = false;
  Step step_;
  Done done_;
};

}  // namespace stitch::results
