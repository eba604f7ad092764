#include "tools/admin/operations.h"

#include <thread>

#include "base/core/error.h"
#include "base/core/log.h"
#include "trace/protocol/admin.pb.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr std::chrono::milliseconds kPollPeriod(200);

// Repeats a request until what it names is absent. `ask` is given the reply that started it, if
// any, and that is returned.
pb::AdminReply Pursue(const std::string& what, const std::string& if_absent, Nanos patience,
                      const std::function<Message(const pb::AdminReply& started)>& ask) {
  pb::AdminReply started;
  for (const Nanos deadline = SteadyClock() + patience;; std::this_thread::sleep_for(kPollPeriod)) {
    const auto reply = Unpack<pb::AdminReply>(ask(started)).value_or(pb::AdminReply());
    const bool has_started = started.status() == pb::AdminReply::STARTED;
    if (reply.status() == pb::AdminReply::ABSENT) {
      if (has_started || if_absent.empty()) return started;
      throw Error("{}; `stitch status` lists them",
                  reply.error().empty() ? if_absent : reply.error());
    }
    if (reply.status() == pb::AdminReply::REFUSED) {
      throw Error("{} {}: {}", what, has_started ? "has failed" : "is refused", reply.error());
    }
    if (reply.status() == pb::AdminReply::STARTED && !has_started) {
      started = reply;
      Log("{} has started", what);
    } else if (SteadyClock() > deadline) {
      if (has_started) {
        throw Error("{} has not ended yet, and goes on; {}", what,
                    reply.error().empty() ? "see `stitch status`" : reply.error());
      }
      throw Error("{} could not start: {}", what,
                  reply.error().empty() ? "the cluster is not ready" : reply.error());
    }
  }
}

}  // namespace

pb::AdminReply RetireHosts(ClusterClient& client, const std::vector<std::string>& hosts,
                           Nanos patience, uint64_t started_at) {
  const std::string what = hosts.size() == 1 ? fmt::format("retiring {:?}", hosts[0])
                                             : fmt::format("retiring {} hosts", hosts.size());
  return Pursue(
      what, started_at != 0 ? "" : "there is no such host", patience,
      [&](const pb::AdminReply& started) {
        pb::RetireRequest request;
        request.mutable_hosts()->Assign(hosts.begin(), hosts.end());
        request.set_up_to_tenure(started_at != 0 ? started_at : started.roster_revision());
        return client.CallAny(kRetireMethod, Pack(request));
      });
}

void DrainNode(ClusterClient& client, const std::string& node, bool force, bool delete_oldest,
               Nanos patience) {
  if (node.empty()) throw UsageError("name the stitcher by its address or id");
  if (!delete_oldest)
    Log("if the other disks are full, its results wait: add a stitcher, or give --delete-oldest");
  Pursue(fmt::format("draining {:?}", node), fmt::format("no stitcher is at {:?}", node), patience,
         [&](const pb::AdminReply& started) {
           client.LearnOthers();  // The one that is asked may be the one that leaves.
           pb::DrainRequest request;
           request.set_address(node);
           request.set_force(force);
           request.set_delete_oldest(delete_oldest);
           request.set_node(started.node());
           return client.CallAny(kDrainMethod, Pack(request));
         });
  if (force) Log("if its data folder still exists, keep it: it may have the only copy of results");
}

}  // namespace stitch
