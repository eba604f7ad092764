// Answers one tenure's collector: checks and takes its batches, acknowledges them once they are
// committed, grants credit, and decides when to propose the tenure's end.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/ingest/context.h"
#include "cluster/ingest/copy.h"
#include "cluster/ingest/replicator.h"
#include "cluster/ingest/slicing.h"
#include "trace/protocol/ingest.pb.h"

namespace stitch {

struct AppendCall {
  pb::AppendRequest request;
  std::vector<Bytes> batches;
  std::shared_ptr<const bool> hung_up;  // As in Message.
};

// The reply for a stream whose latest tenure has ended.
pb::AppendReply ReplyAfterEnd(const pb::Tenure& tenure);

class Intake {
 public:
  Intake(IngestContext& context, const pb::Tenure& tenure, Copy& copy, const Replicator& replicator,
         const Slicing& slicing);

  // Call this when the node has become the owner.
  void Begin();
  void Append(const AppendCall& call, Network::Respond respond);
  void BeginEpoch();
  // Answers the waiting call if its time has come, and watches for the long silence.
  void Advance();
  bool has_call() const { return call_.has_value(); }
  Nanos called_at() const { return called_at_; }
  // Answers the waiting call now, and tells the collector to try again.
  void Dismiss();

  // The ending to propose, once nothing more can be committed in this epoch.
  pb::Ending Proposal() const;
  // For how long the collector could have sent more, and has not.
  Nanos silence() const { return silence_; }
  // Whether the collector has lately been kept waiting for credit.
  bool slowed() const;
  // Bytes for each second of the stream's own time, so that a replay's speed does not matter.
  uint64_t load() const;

 private:
  struct Call {
    Network::Respond respond;
    Nanos deadline = 0;
    bool wants_credit = false;
    uint64_t wants_committed = 0;
    pb::AppendReply reply;
  };

  pb::Ending Closing() const;
  void Close(pb::Ending ending);
  uint64_t Credit() const;
  // The bytes of about the last second.
  double RecentlyTaken() const;
  void Take(const std::vector<Bytes>& batches, pb::AppendReply& reply);
  pb::AppendReply::Status TakeOne(const Bytes& batch);
  bool HasHungUp() const { return hung_up_ && *hung_up_; }
  bool IsReplaced() const;
  void StoreLeaving(bool leaving);
  void WatchSilence();
  void Answer(pb::AppendReply::Status status, uint64_t credit);

  IngestContext& context_;
  const pb::Tenure& tenure_;
  Copy& copy_;
  const Replicator& replicator_;
  const Slicing& slicing_;

  std::optional<Call> call_;
  std::shared_ptr<const bool> hung_up_;  // Of its own collector's latest call.
  uint64_t granted_ = 0;
  bool can_wait_ = true;  // As in the latest call.
  pb::Ending closing_ = pb::NOT_ENDED;
  Nanos silence_ = 0;
  Nanos watched_at_ = 0;
  Nanos called_at_ = 0;
  std::optional<Nanos> denied_at_;  // When a call last waited in vain for credit.
  std::optional<bool> leaving_;     // As in the latest call.
  double taken_bytes_ = 0;          // As of the next.
  Nanos taken_at_ = 0;
  double recent_bytes_ = 0;
  double recent_seconds_ = 0;
};

}  // namespace stitch
