// An operator's changes to a cluster. Each returns once the change is complete, or throws Error.
// One that has started goes on if the caller gives up.
#pragma once

#include <string>

#include "tools/admin/client.h"

namespace stitch {

void RetireHost(ClusterClient& client, const std::string& host, Nanos patience,
                bool may_be_absent = false);
void DrainNode(ClusterClient& client, const std::string& node, bool force, Nanos patience);

}  // namespace stitch
