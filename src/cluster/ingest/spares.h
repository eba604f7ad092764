// Gives spent batches and checkpoints a second copy again when a member has come or gone, so that
// the deep audit outlasts one disk after another.
//
// Nothing records who has them. So each node lists what is in its logs, strikes out what another
// member that stays has, and sends the rest to one of those. That keeps them in logs of their own,
// and only in room that nothing else wants.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "cluster/ingest/context.h"

namespace stitch {

class Spares {
 public:
  Spares(IngestContext& context, Disk& disk);

  // Call this at the start too.
  void FollowState();
  // Whether some spent record here may have no other copy, and is about to get one.
  bool busy() const;

 private:
  // The indexes of records, by their owner and kind.
  using Listing = std::map<uint64_t, boost::icl::interval_set<int64_t>>;
  struct Source {
    LogSegment segment;
    bool checkpoints = false;
    // If they are known, it is not read to list it. A busy node has gigabytes of batches.
    std::optional<std::vector<RecordKey>> keys;
  };
  using Records = std::deque<std::pair<RecordKey, Bytes>>;

  void Begin();
  void List(size_t source);
  // Asks the members with higher ids, one by one.
  void Compare(NodeId after);
  void Read(size_t source);
  void Send(size_t source, std::shared_ptr<Records> records);
  // The members whose copies count, by id: those of other zones, if there are any.
  std::vector<const pb::Member*> Takers() const;
  void Tell(const pb::ListRequest& request, const Network::Respond& respond);
  void Keep(const pb::SpareRequest& request, std::vector<Bytes> parts, Network::Respond respond);

  IngestContext& context_;
  Disk& disk_;
  uint64_t epoch_ = 0;  // Of the members.
  Lifetime round_;
  Nanos busy_until_ = 0;
  std::vector<Source> sources_;
  std::optional<pb::ListReply> listed_;
  std::shared_ptr<Listing> alone_;  // What no other member is known to have.
  std::set<NodeId> full_;
};

}  // namespace stitch
