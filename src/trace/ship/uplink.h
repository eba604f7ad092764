// Delivers one stream to whichever stitcher owns it, by the protocol in protocol/ingest.proto.
#pragma once

#include "trace/ship/backlog.h"
#include "trace/ship/directory.h"
#include "trace/ship/pauses.h"

namespace stitch {

class Uplink {
 public:
  // What all the uplinks of a process share.
  struct Context {
    Loop& loop;
    Network& network;
    Directory& directory;
    Spool* spool = nullptr;
    uint64_t memory_bytes = 0;
    uint64_t gather_bytes = 0;  // With more in memory, no batch waits for company.
    std::string host;           // For a stream of which no batch is left to tell it.
    bool live = false;          // As in Shipper::Options, like the next.
    uint64_t clock = 0;
    std::function<uint64_t()> cluster;  // The id of the one that calls go to.
    std::function<Nanos()> started;     // When this process did, in cluster time. 0 if unknown.
    std::function<void(pb::OpenRequest&)> introduce;  // As in Shipper::Options.
    // Whether the process's own stream has yet to get on the roster.
    std::function<bool()> joining;
    std::function<bool()> can_wait;                            // As in AppendRequest.
    std::function<void(Nanos now, uint32_t epoch)> told_time;  // By an AppendReply.
    Task show_receipts;  // A stream has a new tenure, or an inherited one is finished.
    Task changed;        // There may be room, or an uplink has been enrolled, broken or finished.
    std::function<void(StreamId, const std::string& why)> refused;
  };

  // For a new stream, whose first batch has the header `first`.
  Uplink(Context& context, const BatchHeader& first, const EarlyOffset& early);
  // For what an earlier process left. Such a stream ends uncleanly unless its last batch is there.
  Uplink(Context& context, StreamId stream, const Leftover& leftover);
  Uplink(const Uplink&) = delete;

  void Enroll(bool refuse_sealed);
  void Add(QueuedBatch batch);
  // Batches were dropped, and these counts have not reached a batch yet.
  void NoteDrops(const LossCounts& lost);
  // A new tenure begins with the oldest batch that waits, and its slicer knows no earlier
  // definition. So this is true once when batches begin to wait, or the tenure turns out to be
  // over.
  bool AsksForDefinitions();
  // Writes to the spool how far it has come, if that could be news to a later process.
  void Reckon();
  // Notes in the spool how much is acknowledged, in case the cluster is put back to before that.
  void KeepReceipt();
  // For an early offset that rests on the wall clock, which may be put right.
  void GuessEarlyOffset(Nanos offset);
  // Nothing is sent until the early offset is a measured one. It goes to each batch whose own is 0.
  void SettleEarlyOffset(Nanos offset);

  // The collector has left the cluster `from`. What waited for that one goes to the next too, but
  // stays in the spool, and waits again if the collector returns.
  void GoOver(uint64_t from);
  // Deletes that, for lack of room.
  void CancelDebts();

  // Once all is acknowledged, tells the cluster not to wait long for more. A later process may go
  // on.
  void Leave();
  // Takes back an earlier run's Leave, even where no batch is due for a long time.
  void Arrive();
  // Ends the stream behind the batches that it has. It is then sent like an inherited one, but only
  // up to `end`, on its own clock.
  void Bequeath(Nanos end);
  // Drops what it holds, also from the spool, and tells the cluster nothing more.
  void Finish();

  StreamId stream() const { return stream_; }
  Backlog& backlog() { return backlog_; }
  const Backlog& backlog() const { return backlog_; }
  const EarlyOffset& early() const { return early_; }
  Reckoning reckoning() const;
  bool on_our_clock() const { return on_our_clock_; }  // The loop's steady one.
  bool enrolled() const { return enrolled_; }
  bool inherited() const { return !upcoming_; }
  bool finished() const { return finished_; }
  bool delivered() const { return finished_ && !left_to_its_maker_; }
  // It has nothing to tell the cluster.
  bool at_rest() const {
    return finished_ || left_open_ || (!orphan_ && !leaving_ && backlog_.empty());
  }
  // It has dropped what it held, and takes no more batches.
  bool broken() const { return broken_; }
  // Of the batches that went through Add.
  uint64_t added_events() const { return added_events_; }
  uint64_t acknowledged_events() const;
  uint64_t damaged_events() const { return damaged_events_; }

 private:
  Uplink(Context& context, StreamId stream);

  void NoteDebts();
  void Step();
  bool MayEnd() const;
  // Whether these batches should wait for the next.
  bool Gather(const std::deque<QueuedBatch>& oldest);
  void Locate();
  bool Describe(pb::OpenRequest::Stream& stream);
  Nanos DefinedBy(Nanos begin) const;
  void NoteName(const std::string& host);
  void NoteTenure(uint64_t start);
  void Redirect(const std::string& owner);
  void Append(const std::deque<QueuedBatch>& oldest);
  void DraftReceipt(const BatchHeader& newest);
  void ProbeOwner();
  void WatchCall(uint64_t call, Nanos delay);
  void Acknowledge(uint64_t sequence);
  void Take(const pb::AppendReply& reply, Nanos asked);
  void TakeAsOrphan(const pb::AppendReply& reply);
  void LeaveToItsMaker();
  void Account();
  void EndHold();
  void Pause(Nanos delay);
  void Break(const std::string& why);
  Nanos OffsetOf(const BatchHeader& header) const;

  Context& context_;
  const StreamId stream_;
  Backlog backlog_;
  EarlyOffset early_;
  bool on_our_clock_ = false;
  Pauses pauses_;
  bool early_saved_ = false;
  std::optional<BatchHeader> upcoming_;  // Its host, begin and offset stand for the next batch.
  Nanos longest_wait_ = 0;               // By which a batch has been longer than a busy host's.
  uint64_t added_events_ = 0;
  uint64_t damaged_events_ = 0;  // As the cluster has counted them.
  uint64_t acknowledged_before_damage_ = 0;
  Nanos end_ = INT64_MAX;
  bool closed_ = false;        // The last batch was added.
  bool leaving_ = false;       // The cluster has yet to be told.
  bool arriving_ = false;      // It has yet to take back an earlier replay's leave.
  bool said_leaving_ = false;  // In the latest call.
  bool unsent_ = true;         // No process has sent a batch of it.
  uint64_t acknowledged_by_ = 0;
  std::optional<pb::Receipt> draft_;    // For the newest batch that was sent.
  std::optional<pb::Receipt> receipt_;  // For one that is acknowledged, until the spool has it.
  bool dropping_ = false;
  bool spooling_ = false;
  bool needs_definitions_ = false;
  // The first batch since it last asked for them, and its begin.
  std::optional<std::pair<uint64_t, Nanos>> defined_again_;
  Reckoning known_;  // What the backlog cannot tell, or no longer can.
  Reckoning reckoned_;
  bool reckoning_ = false;  // A write of it is under way.
  bool reckon_again_ = false;

  uint64_t tenure_start_ = 0;
  std::string host_;  // The name that the cluster has for it.
  std::string owner_;
  uint64_t owners_run_ = 0;  // Its incarnation, as the directory last told.
  std::string unreachable_;  // While that is the owner, calls go through another stitcher.
  uint64_t credit_ = 0;
  std::optional<Nanos> gather_until_;
  uint64_t calls_ = 0;  // A reply to any call but the latest is ignored.
  bool busy_ = false;   // In a call or a pause.
  bool enrolling_ = false;
  bool refuse_sealed_ = false;
  bool enrolled_ = false;
  bool ended_ = false;  // The cluster takes no more.
  bool finished_ = false;
  bool left_to_its_maker_ = false;
  bool broken_ = false;

  bool orphan_ = false;   // No batch will be added.
  bool holding_ = false;  // The directory waits until its oldest batch has been read.
  std::optional<uint64_t> watched_sequence_;
  // Its maker has gone from this kernel, perhaps so lately that a call is still on its way.
  bool may_straggle_ = false;
  bool seems_dead_ = false;
  Nanos booted_ = 0;  // When this kernel did, on the steady clock.
  bool on_other_kernel_ = false;
  std::optional<uint64_t> machine_;  // This process's, as in its Origin.
  bool left_open_ = false;           // The cluster did not take our word for its end.
};

}  // namespace stitch
