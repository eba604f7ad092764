#pragma once

#include "query/answers/results.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {

std::vector<Missing> MissingOf(const google::protobuf::RepeatedPtrField<pb::Missing>& list);

}  // namespace stitch
