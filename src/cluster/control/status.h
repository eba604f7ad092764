#pragma once

#include "cluster/control/control.h"
#include "cluster/control/peers.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {

// The cluster as this node last heard of it.
pb::ClusterStatus DescribeCluster(const Control& control, const Peers& peers, Nanos now);

}  // namespace stitch
