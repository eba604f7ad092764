// Ships streams to a cluster. It runs on a loop; Sender is its front for ordinary threads.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/core/throttle.h"
#include "trace/protocol/host_id.h"
#include "trace/ship/allegiance.h"
#include "trace/ship/cluster_clock.h"
#include "trace/ship/host_network.h"
#include "trace/ship/numbering.h"
#include "trace/ship/uplink.h"

namespace stitch {

// In events. sent = acknowledged + those that still wait. Streams of earlier processes do not
// count.
struct ShipCounts {
  uint64_t sent = 0;
  uint64_t acknowledged = 0;
  uint64_t lost = 0;  // Dropped for lack of room, damaged, or given up with a broken stream.
  // Of those that wait. These two count the streams of earlier processes too.
  uint64_t spooled = 0;
  uint64_t unspooled = 0;  // The spool has refused them.
};

class Shipper {
 public:
  struct Options {
    std::vector<std::string> cluster;
    ClusterId cluster_id = 0;  // If it is given, nothing goes to any other cluster.
    uint64_t spool_bytes = uint64_t{512} << 20;
    uint64_t memory_bytes = uint64_t{16} << 20;  // For all streams together.
    // The batches' times are on the loop's steady clock, and their `clock_offset` is set here. A
    // live stream that the cluster will not continue goes on under a new id instead of failing.
    bool live = false;
    bool waits = false;  // Its caller offers a batch only when there is room.
    uint64_t clock = 0;  // Equal for processes whose steady clocks are the same. 0 if unknown.
    std::string host;    // Of a live collector, which may call before it has made a batch.
    // Becomes a live collector's, unless its spool has one. Empty: the loop's random numbers do.
    std::string key;
    // Sets the origin and the census of a live collector's opening call.
    std::function<void(pb::OpenRequest&)> introduce = [](pb::OpenRequest&) {};
    // There may be room, or what the accessors below return may have changed.
    Task changed = [] {};
    std::function<void(const std::string& address)> silent = [](const std::string&) {};
  };

  // Finishes the streams that it finds in `spool`, which may be null. Destroy this only when the
  // loop runs no more of its tasks.
  Shipper(Loop& loop, Network& network, Disk* spool, Options options);

  // Puts streams on the roster together, given the header of each one's first batch. Unless they
  // are live, the cluster refuses them if they begin in sealed time.
  void Enroll(const std::vector<BatchHeader>& firsts);
  // Whether the cluster is known to have this batch.
  bool Acknowledged(const BatchHeader& header);
  bool HasRoom(const QueuedBatch& batch);
  // Takes the batch, or for lack of room drops it and returns false. See Sender::Offer.
  bool Offer(QueuedBatch batch);
  // After an offer. If so, the batches that follow must define each id anew.
  bool AsksForDefinitions(const BatchHeader& offered);
  // As in Uplink, for every stream.
  void Leave();
  // Takes back an earlier run's Leave, even where no batch is due for a long time.
  void Arrive();
  // Starts to move all that waits in memory to the spool.
  void Flush();
  // Lets the spool use half of what it leaves free on its disk, since the process is about to end.
  void DipIntoReserve();

  HostId id() const { return IdOfKey(key_); }  // Of a live collector's host.
  bool enrolled() const;
  // All that was handed over or found is acknowledged, and the spool is at rest.
  bool drained() const;
  bool spool_idle() const { return !spool_ || spool_->idle(); }
  bool ever_answered() const { return directory_.ever_answered(); }
  std::string secret() const { return clock_ ? clock_->secret() : ""; }
  // Of a live stream: cluster time less the steady clock's, as in the latest batch that was
  // offered.
  Nanos clock_offset() const { return clock_offset_; }
  // Grows with every batch that is acknowledged.
  uint64_t progress() const;
  ShipCounts counts() const;
  // Why a stream cannot be delivered. A live one fails only if it would duplicate another, if
  // its spool is of another cluster, or if neither that nor the cluster can learn of it. In the
  // first case, what it holds is still delivered.
  const std::optional<std::string>& failure() const { return failure_; }
  // After a failure: nothing more can be delivered.
  bool hopeless() const { return hopeless_; }

 private:
  // One of the caller's streams.
  struct Source {
    Numbering numbering;
    Uplink* uplink = nullptr;
    std::optional<Nanos> clock_offset;
  };

  Source& SourceOf(const BatchHeader& header);
  Uplink& StartUplink(BatchHeader first);
  void Forward(Source& source, BatchHeader header, const QueuedBatch& original);
  void SettleEarlyOffsets();
  Nanos OffsetOfInherited(const Uplink& uplink) const;
  std::optional<Spool> OpenSpool(Disk* disk);
  std::string ChooseKey();
  // Tries until the spool has it.
  void KeepKey();
  void Tick();
  // Has the seal wait for our own streams that are not on the roster yet.
  void Announce();
  void ShowReceipts();
  void Show(std::vector<pb::Receipt> receipts);
  void Introduce(pb::OpenRequest& request) const;
  void OpenRefused(const pb::OpenReply& reply);
  void GoOver(ClusterId from);
  // Ends our own streams. From `duplicate_from` on, another collector has their events.
  void GiveUp(const std::string& why, Nanos duplicate_from);
  void Refused(const std::string& error);

  Loop& loop_;
  const Options options_;
  std::optional<Spool> spool_;
  const std::string key_;  // Empty unless it is live.
  HostNetwork any_cluster_;
  Allegiance network_;
  Directory directory_;
  std::optional<ClusterClock> clock_;
  Uplink::Context context_;
  std::deque<Uplink> inherited_;
  std::deque<Uplink> uplinks_;
  std::map<StreamId, Source> sources_;
  Nanos first_begin_ = INT64_MAX;  // Of the batches that were offered.
  pb::Origin origin_;
  const Nanos started_ = loop_.Steady();
  Nanos clock_offset_ = loop_.Wall() - started_;
  uint64_t ticks_ = 0;
  uint32_t noted_members_ = 0;  // Of our cluster, as the spool has them.
  bool was_refused_ = false;
  bool hopeless_ = false;
  // A restore may have taken away streams that had ended. It shows at a start, or in that the
  // cluster has lost our own stream.
  bool receipts_due_ = true;
  bool showing_receipts_ = false;
  uint64_t dropped_events_ = 0;
  std::optional<std::string> failure_;
  Throttle drop_warnings_{60 * kSecond};
  Throttle refusal_warnings_{10 * kSecond};
};

}  // namespace stitch
