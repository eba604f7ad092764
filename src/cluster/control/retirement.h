// Works out which hosts an operator means by names and ids, and retires them. Pure.
#pragma once

#include <functional>

#include "cluster/control/state.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {

// Whether an operator's word is the name or the id of a tenure's host, or of a refused one.
bool IsCalled(const auto& entry, const std::string& word) {
  return entry.host() == word || IdText(HostOf(entry)) == word;
}

// It leaves out a name that may mean several hosts. `sends` tells of an open tenure.
pb::AdminReply Retire(const pb::RetireRequest& request,
                      const std::function<bool(const pb::Tenure&)>& sends, pb::ControlState& state,
                      bool& changed);

}  // namespace stitch
