// This node's copy of the control state and the seal, and the only way to change either.
//
// Each change is a compare-and-swap on a small stamp, the state's version, and on the seal. The
// node copies both to its disk, and shows a seal only once most members have done so: see keeper.h.
// A change that gives batches new holders writes the seal anew, so that the same goes for it.
// Every answer is checked against the most that this node and its peers have seen. A meta store
// that has gone back counts as away, until it is rebuilt: see rebuilder.h.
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
#include "cluster/control/history.h"
#include "cluster/control/options.h"
#include "cluster/control/registry.h"
#include "cluster/control/state_log.h"

namespace stitch {

inline constexpr const char* kStampKey = "stitch/control/head/stamp";
// Counts the rebuilds. Control puts it above the low bits of each revision, which so never falls.
inline constexpr const char* kGenerationKey = "stitch/control/head/generation";
inline constexpr int kRevisionBits = 40;
inline int64_t InStore(int64_t revision) { return revision & ((int64_t{1} << kRevisionBits) - 1); }
// The stamp while that cluster rebuilds the store.
std::string ClaimOf(uint64_t cluster);

class Control {
 public:
  using Done = std::function<void(bool ok)>;

  struct Edit {
    pb::ControlState state;
    StateLog::Writes registry;  // To be stored with it; at most Registry::kMostWrites.
    bool durable = false;       // The update succeeds only once any rebuild would have it.
  };
  // What a store that has gone back still holds of the state and the seal.
  struct Ruins {
    Entries entries;
    pb::ControlState state;  // It may be a blank cluster's.
    Nanos since = 0;         // When this node found that out.
  };
  // A break in the store's answers is longer than this. Its election of a leader is not.
  static constexpr Nanos kLongestBreak = 6 * kSecond;
  // Returns whether it changed anything. It runs again if the state or the seal moved meanwhile.
  using Change = std::function<bool(Edit&)>;

  Control(Loop& loop, Disk& disk, MetaStore& meta, const NodeOptions& options);

  // Starts to poll. The arguments are what the disk remembers, and are kept up to date there.
  void Start(const pb::Identity& identity, const Entries& history = {});
  // Ends the node, once.
  void Stop(bool failed, const std::string& message);

  // Called at once whenever state() has changed. It must not keep references into the old one.
  void OnState(Task changed) { on_state_.push_back(std::move(changed)); }
  void OnSeal(Task changed) { on_seal_.push_back(std::move(changed)); }

  // After `done(true)`, this copy is at least as new as the store was at the call.
  void Sync(Done done = [](bool) {});
  void Update(Change change, Done done);
  // Writes to the registry, together with the others that wait. `durable` is as in Edit.
  void Register(StateLog::Writes writes, bool durable, Done done);
  // As ClusterView::MoveSeal.
  void MoveSeal(pb::Seal next, uint64_t epoch, uint64_t roster_revision, Done done);
  // A peer has seen this revision, so the store can never answer with a lower one.
  void NoteRevision(int64_t revision);
  void NoteClockLag(Nanos lag);
  // The store may go away when only some nodes have read a change. They pass it on with these.
  pb::RecallReply Recall(uint64_t after_version) const;
  void Learn(const pb::RecallReply& recalled);

  // For the keeper, which is asked to have most members keep the latest seal, and then to Show it.
  void ConfirmWith(std::function<void(Task done)> confirm) { confirm_ = std::move(confirm); }
  // Like Sync, but it does not wait for that.
  void Read(Done done);
  // Most members have that seal on their disks. It is shown as soon as this node has read it.
  void Show(const pb::SealMark& kept);
  const pb::SealMark& latest() const { return latest_; }
  const pb::SealMark& shown() const { return shown_; }
  // Whether any rebuild would have the tenure's holders. Until then no batch is acknowledged, and
  // the earlier holders keep theirs.
  bool IsKept(const pb::Tenure& tenure) const {
    return options_.lone || tenure.whole_in() <= shown_.state_version();
  }
  HistoryFile& history() { return history_; }
  // For the quorum. No seal is written unless it holds.
  void GoOnOnlyIf(std::function<bool()> holds) { may_go_on_ = std::move(holds); }
  bool MayGoOn() const { return may_go_on_(); }

  // For the rebuilder: null while the store is sound.
  const Ruins* ruins() const { return ruins_ ? &*ruins_ : nullptr; }
  // The state and the seal as this node last knew them, if need be from its disk.
  const pb::ControlState& known_state() const { return past_ ? past_->state() : state(); }
  const pb::Seal& latest_seal() const { return unshown_ ? *unshown_ : seal_; }
  pb::Memory Describe() const;
  // The disk's history is of a copy of the folder, which may be an old one.
  void NoteCopy() { on_copy_ = true; }
  // A store with less than that has gone back.
  void Require(const pb::Memory& other);
  // The others have gone on without something that only this node had read, so it forgets that.
  void GiveWayTo(const pb::Memory& other);

  const pb::ControlState& state() const { return log_.state(); }
  const StateLog& log() const { return log_; }
  // It goes with known_state().
  const Registry& registry() const { return registry_; }
  // The latest that is shown, but with the `read_before` of the latest that the store has.
  const pb::Seal& seal() const { return seal_; }
  // It is the one that the node found at its start, and most members may not have it.
  bool unconfirmed() const { return std::max(seal_.turn(), seal_.number()) > shown_.turn(); }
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
  // How long ago the store last answered, and for how long it has done so without a pause.
  Nanos silence() const { return loop_.Steady() - answered_at_; }
  Nanos presence() const { return answered_at_ - present_since_; }
  Nanos present_since() const { return present_since_; }
  // When it first answered after this node's start, or after a break.
  Nanos unbroken_since() const { return unbroken_since_; }
  bool reachable() const { return state().version() > 0 && silence() < kPatience && !ruins_; }
  // Whether this node's writes keep failing while its reads work, as when the store is full.
  bool refuses_writes() const;

 private:
  static constexpr Nanos kPatience = 1500 * kMillisecond;
  static constexpr uint64_t kEverything = UINT64_MAX - 1;
  static constexpr uint64_t kWithRegistry = UINT64_MAX;
  enum class Result : uint8_t { kUnknown, kRefused, kApplied };
  struct Pending {
    Change change;
    Done done;
    int attempts = 0;
    uint64_t awaited = 0;  // The hash of a seal that it has given the time to be shown.
  };

  struct Registration {
    StateLog::Writes writes;
    bool durable = false;
    Done done;
  };

  void Poll();
  void RunSync();
  void RunUpdate();
  void RunRegistrations();
  // Runs the transaction, and brings this copy up to date with the store as it left it.
  // It reads the next `changes` of the state along with it, or with kEverything all of its keys.
  // The registry's are many, and are read only if this copy of them is out of date.
  void Exchange(MetaStore::Transaction transaction, uint64_t changes,
                std::function<void(Result)> done);
  void Send(MetaStore::Transaction transaction, uint64_t changes, std::function<void(Result)> done);
  // How the outcome shows that the store has gone back. Empty if it does not.
  std::string FaultOf(const MetaStore::Outcome& outcome, const pb::Identity& floor) const;
  // The same for a store with the state `found`, if that is another cluster's. Throws Error unless
  // this one may take its place.
  std::string FaultOfOwner(const pb::ControlState& found) const;
  // Whether this node's cluster is blank, and another has or claims the store.
  bool IsDisplaced(const MetaStore::Outcome& outcome, const pb::ControlState& found) const;
  void StartAsNew();
  void NoteRuins(Ruins ruins, const std::string& fault);
  // Returns false if the outcome has a stamp without its state. Throws Error for a bad store.
  bool Adopt(const MetaStore::Outcome& outcome, uint64_t changes, const pb::ControlState& found);
  // The part of that which does not need the outcome to come from the store itself.
  bool Follow(const MetaStore::Outcome& outcome, uint64_t changes);
  void FollowSeal(const MetaStore::Outcome& outcome, Entries& changed);
  // Returns whether that has changed seal().
  bool ShowIfKept();
  void Confirm(Task done);
  // What the disk is to hold.
  Entries Keys() const;
  void IndexRoster();
  MetaStore::Transaction Unchanged() const;
  // As the next turn, for that version of the state.
  void AddSeal(pb::Seal seal, uint64_t version, MetaStore::Transaction& transaction) const;
  void Remember();
  void NoteChanges(Entries changed);
  void SaveIdentity();

  Loop& loop_;
  Disk& disk_;
  MetaStore& meta_;
  const NodeOptions& options_;
  std::vector<Task> on_state_;
  std::vector<Task> on_seal_;

  std::function<void(Task)> confirm_;
  std::function<bool()> may_go_on_ = [] { return true; };

  StateLog log_;
  Registry registry_;
  std::optional<StateLog> past_;  // From the disk, until the store has answered.
  std::map<std::string, std::string> recent_changes_;  // By key.
  pb::Seal seal_;
  std::optional<pb::Seal> unshown_;
  pb::SealMark latest_;
  pb::SealMark shown_;
  pb::SealMark kept_;                 // The latest that most members are known to have.
  uint64_t noted_shown_ = 0;          // Its number, as the history has it.
  uint64_t idle_at_ = 0;              // The latest seal, a second ago.
  std::set<std::string> seal_pages_;  // The keys of all that the store had with it.
  int64_t stamp_revision_ = 0;
  int64_t seal_revision_ = 0;
  uint64_t generation_ = 0;
  int64_t generation_revision_ = 0;
  int64_t answered_revision_ = 0;  // The highest that the store itself has told this run.
  absl::flat_hash_map<StreamId, const pb::Tenure*> by_stream_;
  Window first_window_ = 0;  // The least on the roster.

  pb::Identity seen_;
  HistoryFile history_{loop_, disk_, options_.disk, [this] { return Keys(); }};
  std::optional<Ruins> ruins_;
  bool gives_way_ = false;
  bool unsaved_ = false;  // The identity has changed.
  bool saving_ = false;
  Nanos answered_at_ = 0;
  Nanos present_since_ = 0;
  Nanos unbroken_since_ = 0;
  // The first and the last of the writes that have failed since the store was last seen to change.
  std::optional<Nanos> writes_fail_since_;
  Nanos write_failed_at_ = 0;
  bool stopped_ = false;
  bool displaced_ = false;
  bool on_copy_ = false;

  std::vector<Done> syncs_;  // For the next read.
  bool syncing_ = false;
  std::deque<Pending> updates_;  // The first is running.
  std::deque<Registration> registrations_;
  bool registering_ = false;
};

}  // namespace stitch
