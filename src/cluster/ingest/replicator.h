// The owner's side of replication. In each epoch it:
//   1. takes all that a trusted holder has, or, if every holder has restarted, all that any has.
//   One
//      that is down is waited for, unless this copy is shown to lack nothing;
//   2. brings the follower level, and is then whole;
//   3. is then active, and commits each batch that both disks have synced.
// Until the planner has recorded the new pair, a later owner may recover from an old holder. So
// each of those must have a batch too, and if one is down the owner waits for the planner.
// The nodes of a planned move are brought level too, but nothing waits for them.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/ingest/context.h"
#include "cluster/ingest/copy.h"

namespace stitch {

class Replicator {
 public:
  // Whether a copy that lacks the batches from this one on had better wait for a new checkpoint.
  using Shortcut = std::function<bool(uint64_t sequence)>;

  // `tenure` is kept up to date by the caller. `changed` is called when anything below has changed.
  Replicator(IngestContext& context, const pb::Tenure& tenure, Copy& copy, Task changed,
             Shortcut shortcut);

  void BeginEpoch();
  // Call this when the tenure or the copy has changed.
  void Advance();

  // The running collector has had no batch from this one on acknowledged, and so still has them.
  void NoteUnacknowledged(uint64_t sequence) { needed_ = std::max(needed_.value_or(0), sequence); }

  bool whole() const { return whole_; }
  bool active() const { return active_; }
  // Earlier batches are on both disks. It never falls.
  uint64_t committed() const { return committed_; }

 private:
  using OnReply = std::function<void(const pb::CopyReply&, std::vector<Bytes> parts)>;
  // Another copy that is kept level.
  struct Link {
    Nanos made_at = 0;
    std::optional<pb::Holdings> holdings;
    bool pushing = false;
  };

  void Recover();
  bool LacksNothing() const;
  void Fetch(std::vector<pb::Member> sources);
  // Sends the node what it lacks. Returns how many batches it has, once that is known.
  std::optional<uint64_t> Level(NodeId node);
  void Push(const pb::Member& member, Link& link);
  // Calls `on_reply` if the node served the call, and otherwise `retry` a little later.
  void Call(const pb::Member& node, std::string_view method, pb::CopyRequest request,
            std::vector<Bytes> parts, OnReply on_reply, Task retry);
  void Later(Task task);

  IngestContext& context_;
  const pb::Tenure& tenure_;
  Copy& copy_;
  Task changed_;
  Shortcut shortcut_;
  Lifetime epoch_;

  std::optional<uint64_t> recovered_;  // No batch from this one on was acknowledged before.
  std::optional<uint64_t> needed_;     // The same by the collector's word, in this epoch.
  std::map<NodeId, Link> links_;
  bool whole_ = false;
  bool active_ = false;
  uint64_t committed_;
};

}  // namespace stitch
