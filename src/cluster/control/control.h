// This node's copy of the control state and the seal, and the only way to change either.
//
// The state is one value that is replaced by compare-and-swap. A small stamp changes with it, so
// that polls and seals need not read it. Every answer is checked against the most that this node
// and its peers have seen, and a meta store that has gone back stops the node.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "base/runtime/runtime.h"
#include "cluster/control/options.h"
#include "cluster/control/state.h"

namespace stitch {

class Control {
 public:
  using Done = std::function<void(bool ok)>;
  using Departures = std::map<StreamId, pb::Departure>;
  static constexpr size_t kMaxDeparturesAtOnce = 90;

  struct Edit {
    pb::ControlState state;
    Departures departures;  // To be stored with it.
  };
  // Returns whether it changed anything. It runs again if the state or the seal moved meanwhile.
  using Change = std::function<bool(Edit&)>;

  Control(Loop& loop, Disk& disk, MetaStore& meta, const NodeOptions& options);

  // Starts to poll. `identity` is what the disk remembers, and is kept up to date there.
  void Start(const pb::Identity& identity);
  // Ends the node, once.
  void Stop(bool failed, const std::string& message);

  // Called at once whenever state() has changed. It must not keep references into the old one.
  void OnState(Task changed) { on_state_.push_back(std::move(changed)); }
  void OnSeal(Task changed) { on_seal_.push_back(std::move(changed)); }

  // After `done(true)`, this copy is at least as new as the store was at the call.
  void Sync(Done done = [](bool) {});
  void Update(Change change, Done done);
  // As ClusterView::MoveSeal.
  void MoveSeal(pb::Seal next, uint64_t epoch, uint64_t roster_revision, Done done);
  void ReadDepartures(const std::vector<StreamId>& streams,
                      std::function<void(std::optional<Departures>)> done);
  // A peer has seen this revision, so the store can never answer with a lower one.
  void NoteRevision(int64_t revision);

  const pb::ControlState& state() const { return state_; }
  const pb::Seal& seal() const { return seal_; }
  const pb::Identity& seen() const { return seen_; }
  NodeId self() const { return seen_.node(); }
  bool stopped() const { return stopped_; }
  // The stream's latest tenure on the roster, or null.
  const pb::Tenure* TenureOf(StreamId stream) const;
  // How many windows past the oldest open one `window` is.
  Window Lead(Window window) const {
    return window - std::max(seal_.sealed_before(), first_window_);
  }
  // How long ago the store last answered, and for how long it has done so without a break.
  Nanos silence() const { return loop_.Steady() - answered_at_; }
  Nanos presence() const { return answered_at_ - present_since_; }
  bool reachable() const { return state_.version() > 0 && silence() < kPatience; }
  // Whether this node's writes keep failing while its reads work, as when the store is full.
  bool refuses_writes() const;

 private:
  static constexpr Nanos kPatience = 1500 * kMillisecond;
  enum class Result : uint8_t { kUnknown, kRefused, kApplied };
  struct Pending {
    Change change;
    Done done;
    int attempts = 0;
  };

  void Poll();
  void RunSync();
  void RunUpdate();
  // Runs the transaction, and brings this copy up to date with the store as it left it.
  void Exchange(MetaStore::Transaction transaction, bool read_state,
                std::function<void(Result)> done);
  void Send(MetaStore::Transaction transaction, bool read_state, std::function<void(Result)> done);
  // Returns false if the outcome has a stamp without its state. Throws Error for a bad store.
  bool Adopt(const MetaStore::Outcome& outcome, const pb::Identity& floor);
  void IndexRoster();
  MetaStore::Transaction Unchanged() const;
  void Remember();
  void SaveSeen();

  Loop& loop_;
  Disk& disk_;
  MetaStore& meta_;
  const NodeOptions& options_;
  std::vector<Task> on_state_;
  std::vector<Task> on_seal_;

  pb::ControlState state_;
  pb::Seal seal_;
  int64_t stamp_revision_ = 0;
  int64_t seal_revision_ = 0;
  int64_t answered_revision_ = 0;  // The highest that the store itself has told this run.
  std::unordered_map<StreamId, const pb::Tenure*> by_stream_;
  Window first_window_ = 0;  // The least on the roster.

  pb::Identity seen_;
  int64_t remembered_revision_ = 0;
  bool remembering_ = false;
  Nanos answered_at_ = 0;
  Nanos present_since_ = 0;
  // The first and the last of the writes that have failed since the store was last seen to change.
  std::optional<Nanos> writes_fail_since_;
  Nanos write_failed_at_ = 0;
  bool stopped_ = false;

  std::vector<Done> syncs_;  // For the next read.
  bool syncing_ = false;
  std::deque<Pending> updates_;  // The first is running.
};

}  // namespace stitch
