#pragma once

#include <optional>
#include <set>
#include <string>

#include "cluster/results/store/catalog.h"

namespace stitch::results {

// How far records can be read for a step.
struct Goal {
  Window reach = 0;
  bool everything = false;  // None follow.
  bool yields = false;      // Fresh windows are being joined too, and must not wait long.
  bool live = false;        // Fresh answers wait for it, or for a step beside it.
  bool drafts = false;      // Earlier windows may change, so these may need another join.
};

class Driver;

// What the failures of earlier drivers mean for the next.
class Setbacks {
 public:
  // Takes note if the driver has failed.
  void Note(const Driver& driver, Nanos steady);
  // A step has succeeded.
  void Clear() {
    failures_ = timeouts_ = 0;
    cramped_ = stranded_ = false;
  }

  bool any() const { return failures_ > 0; }
  bool Over(Nanos steady) const { return steady >= not_before_; }
  // How long a node may take for a call. It doubles with each driver that timed out.
  Nanos patience() const;
  // How long fresh windows wait for an owner. It doubles each time that one is missed, and then
  // shrinks again slowly.
  Nanos Deadline(Nanos steady) const;
  // The nodes that made the last driver fail, by not answering.
  const std::set<std::string>& laggards() const { return laggards_; }
  // Earlier windows are joined without their drafts, since late records contradicted some.
  Window trust_from() const { return trust_from_; }
  // Whether the last driver had too few partitions for the hops that wait.
  bool cramped() const { return cramped_; }
  // Whether it could not start, since no node in reach had its residue.
  bool stranded() const { return stranded_; }

 private:
  int RecentMisses(Nanos steady) const;

  int failures_ = 0;  // In a row, like the next.
  int timeouts_ = 0;
  Nanos not_before_ = 0;
  int misses_ = 0;
  Nanos missed_at_ = 0;
  std::set<std::string> laggards_;
  bool cramped_ = false;
  bool stranded_ = false;
  Window trust_from_ = 0;
  Window distrusted_ = 0;  // How many windows the last contradiction cost.
};

// Takes one era through consecutive steps. After a failure it is broken, and a new one starts from
// a stored residue.
class Driver {
 public:
  struct Options {
    uint32_t slot = 0;
    // It starts from the residue of the stretch or the seal that ends here.
    Window first = 0;
    // Or else from none, so that its first step can never be sealed.
    bool cold = false;
    uint64_t seal = 0;  // As for Store.
    std::string avoid;  // The other driver's linker.
    Setbacks setbacks;
    Task changed;  // What the calls below return may have changed.
  };
  struct Position {
    Window next = 0;
    // Records before this window have been read, from the tenures up to this revision.
    Window read_before = 0;
    uint64_t roster_revision = 0;
    bool drained = false;  // Nothing is open.
  };
  struct Step {
    wire::Stretch stretch;
    wire::Floors wanted;  // By the nodes that stored it.
  };
  struct Failure {
    bool timed_out = false;  // Its steps may just need more time.
    // The end of the windows among which late records contradicted a draft, or 0.
    Window contradicted_before = 0;
    bool cramped = false;
    bool stranded = false;
    uint64_t residue_gone = 0;  // The era of the pending stretch whose residue no node has, or 0.
    std::set<std::string> laggards;
  };

  virtual ~Driver() = default;

  virtual bool CanJoin() const = 0;
  // Joins as much toward `goal` as one step should, which may be nothing yet. It goes without the
  // tenures that have not come as far as the goal.
  virtual void Join(Goal goal) = 0;
  // Returns the oldest step once it is stored. Seal number `seal` must list the step or this
  // driver.
  virtual std::optional<Step> Store(uint64_t seal) = 0;

  virtual const Position& position() const = 0;
  // It has no step under way.
  virtual bool Idle() const = 0;
  virtual uint64_t era() const = 0;
  virtual std::string linker() const { return {}; }
  // The end of the steps that Store has returned.
  virtual Window stored_before() const = 0;
  virtual const std::optional<Failure>& failure() const = 0;
  // It failed, or should give way to a driver on other nodes.
  virtual bool Broken() = 0;
};

}  // namespace stitch::results
