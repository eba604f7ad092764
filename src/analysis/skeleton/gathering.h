// The first half of linking: which hops make each request of a run, and what is booked instead.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <vector>

#include "analysis/join/claimer.h"
#include "analysis/skeleton/letters.h"
#include "analysis/skeleton/sample.h"
#include "analysis/skeleton/trail_skeletons.h"

namespace stitch::linking {

class LooseNotes;

// One of a request's hops or trails.
struct Member {
  Held hop;         // It has no skeleton if another linker holds it.
  uint32_t id = 0;  // These two are the skeleton's, which may have left the cache.
  uint32_t bytes = 0;
  uint32_t request = 0;
  join::Role role = join::Role::kRoot;
};

// Of one window.
struct Gathering {
  void Book(const Skeleton& hop, Unmatched reason) {
    ledger.unmatched[static_cast<size_t>(reason)] += hop.events;
  }

  Ledger ledger;
  std::vector<Member> roots;          // By request.
  std::vector<join::RootNote> notes;  // Likewise.
  std::vector<Tally> events;          // Likewise, of its closed hops.
  std::vector<Member> others;         // In no order.
  std::vector<Callee> callees;        // For a preview: those of them that are closed hops.
  std::vector<Held> open_hops;
  // These three are only for keeping loose requests apart. The tags are those of loose.h.
  std::vector<std::pair<Held, uint32_t>> tagged;
  std::vector<bool> strangers;  // By request: nothing shows who its client is.
  std::optional<Task::Apart> apart;
};

// One linker's part of one run. All throws Error.
class Gatherer {
 public:
  // `loose` may be null.
  Gatherer(const join::Run& run, Seat seat, join::Matcher& matcher, TrailSkeletons& trails,
           bool preview, LooseNotes* loose);

  // Finds the roots, and pulls their hops as far as this linker has them.
  void Begin();
  // Serves other linkers' pulls, and those that follow from them.
  void Serve(std::span<const Bytes> letters);
  // What it has for each linker since the last call.
  Outbox TakePulls();
  // Once no linker has a pull left: the hops that it has found for each of the others' requests.
  // Those from before the run go whole, since only this linker holds them.
  Outbox TakeMembers(const Lender& lend);
  // Takes those letters from the others, and adds the whole hops in them to `borrowed`.
  std::map<Window, Gathering> Finish(std::span<const Bytes> letters, Excerpts& borrowed);

  // The rest is for the Claimer.

  static std::span<const CallRange> RangesOf(const join::HopKey& key) {
    return Skeleton::At(key.record).ranges();
  }
  static void Prefetch(const join::HopKey& key) {
    __builtin_prefetch(key.record.data());
    __builtin_prefetch(key.record.data() + sizeof(Skeleton) + sizeof(Link));
  }
  void Ask(const join::Pull& pull);
  void Take(const join::HeldHop& held, join::RootPlace root, Window window, join::Purpose purpose);
  std::span<const CallRange> TakeTrail(const join::Pull& pull);

 private:
  Gathering& Of(Window window);
  void Add(Held hop, join::RootPlace root, Window window, join::Role role);
  void AddCallee(Gathering& gathering, uint32_t request, Tally events) const;

  const join::Run run_;
  const Seat seat_;
  const bool preview_;
  join::Matcher& matcher_;
  TrailSkeletons& trails_;
  LooseNotes* const loose_;
  join::Claimer<Gatherer> claimer_{*this, seat_.index, run_, matcher_};
  std::map<Window, Gathering> windows_;
  std::pair<const Window, Gathering>* last_ = nullptr;
  std::vector<join::Pull> pulls_;
  absl::flat_hash_set<std::tuple<Window, uint32_t, uint32_t, const Skeleton*>> taken_trails_;
  std::vector<PullWriter> pulls_for_;  // By linker, like the next.
  std::vector<MemberWriter> members_for_;
  std::deque<LotId> foreign_lots_;
};

}  // namespace stitch::linking
