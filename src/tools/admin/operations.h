// An operator's changes to a cluster. Each returns once the change is complete, or throws Error.
// One that has started goes on if the caller gives up.
#pragma once

#include <string>

#include "tools/admin/client.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {

// Takes names or ids. The reply lists those that are retired, and says why any others are not.
// With `started_at`, the roster's revision then, it only waits for what has been started.
pb::AdminReply RetireHosts(ClusterClient& client, const std::vector<std::string>& hosts,
                           Nanos patience, uint64_t started_at = 0);
void DrainNode(ClusterClient& client, const std::string& node, bool force, bool delete_oldest,
               Nanos patience);

}  // namespace stitch
