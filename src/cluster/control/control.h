// This node's copy of the control state and the seal, and the only way to change either.
//
// Each change is a compare-and-swap on a small stamp, the state's version, and on the seal. Every
// answer is checked against the most that this node and its peers have seen, and a meta store that
// has gone back stops the node. A seal is noted on disk before it is used, so that holds across a
// restart too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/runtime/runtime.h"
#include "cluster/control/beat.pb.h"
#include "cluster/control/departures.h"
#include "cluster/control/options.h"
#include "cluster/control/state_log.h"

namespace stitch {

class Control {
 public:
  using Done = std::function<void(bool ok)>;

  struct Edit {
    pb::ControlState state;
    StateLog::Writes departures;  // To be stored with it; at most kMaxDeparturesAtOnce.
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
  // Not 0 while the store was recovered from one of its members, and so may lack a seal that some
  // node has shown. No seal is made until Vouch is called with this.
  int64_t doubt() const { return recovered_at_ == vouched_for_ ? 0 : recovered_at_; }
  void Vouch(int64_t doubt) { vouched_for_ = doubt; }
  // A peer has seen this revision, so the store can never answer with a lower one.
  void NoteRevision(int64_t revision);
  // It reaches the disk with the next revision.
  void NoteClockLag(Nanos lag) { seen_.set_clock_lag(lag); }
  // The store may go away when only some nodes have read a change. They pass it on with these.
  pb::RecallReply Recall(uint64_t after_version) const;
  void Learn(const pb::RecallReply& recalled);

  const pb::ControlState& state() const { return log_.state(); }
  const StateLog& log() const { return log_; }
  const pb::Seal& seal() const { return seal_; }
  const pb::Identity& seen() const { return seen_; }
  MetaStore& meta() const { return meta_; }
  const NodeOptions& options() const { return options_; }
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
  bool reachable() const { return state().version() > 0 && silence() < kPatience; }
  // Whether this node's writes keep failing while its reads work, as when the store is full.
  bool refuses_writes() const;

 private:
  static constexpr Nanos kPatience = 1500 * kMillisecond;
  static constexpr uint64_t kEverything = UINT64_MAX;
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
  // It reads the next `changes` of the state along with it, or with kEverything all of its keys.
  void Exchange(MetaStore::Transaction transaction, uint64_t changes,
                std::function<void(Result)> done);
  void Send(MetaStore::Transaction transaction, uint64_t changes, std::function<void(Result)> done);
  // Calls `then` once the disk has the number of a seal in `outcome` that makes more final.
  void RememberSeal(const MetaStore::Outcome& outcome, Task then);
  // Returns false if the outcome has a stamp without its state. Throws Error for a bad store.
  bool Adopt(const MetaStore::Outcome& outcome, const pb::Identity& floor, bool whole);
  // The part of that which does not need the outcome to come from the store itself.
  bool Follow(const MetaStore::Outcome& outcome, bool whole);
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

  StateLog log_;
  std::map<std::string, std::string> recent_changes_;  // By key.
  pb::Seal seal_;
  std::set<std::string> seal_pages_;  // The keys of all that the store had with it.
  int64_t stamp_revision_ = 0;
  int64_t seal_revision_ = 0;
  int64_t recovered_at_ = 0;  // The revision of kRecoveredKey, like the next.
  int64_t vouched_for_ = 0;
  int64_t answered_revision_ = 0;  // The highest that the store itself has told this run.
  absl::flat_hash_map<StreamId, const pb::Tenure*> by_stream_;
  Window first_window_ = 0;  // The least on the roster.

  pb::Identity seen_;
  int64_t remembered_revision_ = 0;
  std::optional<Nanos> saving_since_;
  uint64_t identity_bytes_ = 0;   // As SaveIdentity returned it. For the job that saves.
  std::vector<Task> await_save_;  // For the next one to begin.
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
