#pragma once

#include "cluster/control.h"
#include "cluster/peers.h"
#include "protocol/admin.pb.h"

namespace stitch {

// The cluster as this node last heard of it.
pb::ClusterStatus DescribeCluster(const Control& control, const Peers& peers, Nanos now);

}  // namespace stitch
