#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "analysis/join/clock_steps.h"
#include "analysis/join/cover_index.h"
#include "analysis/join/held_hop.h"
#include "analysis/join/origins.h"
#include "analysis/join/residue.h"

namespace stitch::join {

// The calls of closed hops that a callee may still arrive for. An answered call is forgotten once
// the skew bound has passed. One that was given up, or whose callee is then still open, lingers
// until the horizon. Such a callee is awaited for longer, lest it pass for a request when it ends.
class Callers {
 public:
  // `life` is how many windows after its own an answered call still takes callees.
  Callers(Window life, const Origins& origins) : life_(life), origins_(origins) {}

  // For the next run. A call lives on across them.
  void SetSteps(ClockSteps steps) { steps_ = std::move(steps); }

  // Windows come in order. The result is valid until the next call that is not const.
  const CoverIndex& Add(Window window, const std::vector<Cover>& covers);
  // Every hop up to window `through` has been matched. These are open at its end, or closed in it.
  void Retire(Window through, std::span<const HeldHop> open_hops,
              std::span<const HeldHop> closed_hops = {});

  // The call for a hop that begins at `link`: the nearest in time that covers it, or the newest.
  const Cover* Find(Link link) const;
  Fate FateUnder(const Cover& cover) const;
  // That is the call of a hop of `window`.
  void Serve(const Cover& cover, Window window) {
    cover.served = true;
    cover.served_early |= window < cover.window;
    if (cover.window + life_ < window) [[unlikely]]
      unserved_.Remove(cover.connection, cover.window);
  }
  // Whether a call that may have those bytes still lacks its callee, after its life.
  bool Lacks(Link link) const { return unserved_.Has(link, through_); }
  // Whether such a call may have been forgotten for lack of room.
  Forgotten MayLack(uint64_t connection) const {
    return unserved_.MayHaveLost(connection, through_);
  }

  // The call's request has taken all the callees that it ever will.
  void Spend(const SpentCall& call) {
    if (IsLive(call)) spent_.emplace(call.call, call);
  }

  // Saves what the windows before `frontier` left. Load takes the sum of all shares at once.
  void Save(Window frontier, Residue& residue) const;
  void Load(const Residue& residue);

  size_t MemoryBytes() const;

 private:
  struct Recent {
    Window window = 0;
    CoverIndex index;
  };

  Window EndOfLife(Window window) const { return steps_.Across(window) + life_; }
  bool IsLive(const SpentCall& call) const {
    return EndOfLife(call.window) > through_ ||
           (!lingering_calls_.empty() && lingering_calls_.contains(call.call));
  }
  void NoteUnserved(const Recent& recent);
  void SetLingering(const std::vector<Cover>& covers);

  const Window life_;
  const Origins& origins_;
  ClockSteps steps_;
  Window through_ = INT64_MIN;
  std::deque<Recent> recent_;
  CoverIndex lingering_;  // Those without `lingers` have a callee that has yet to end.
  absl::flat_hash_set<CallId> lingering_calls_;
  absl::flat_hash_map<CallId, SpentCall> spent_;
  LackingCalls unserved_;
  std::multimap<Window, uint64_t> served_;  // The connections of a residue.
};

}  // namespace stitch::join
