#pragma once

#include <map>
#include <string>

#include "runtime/runtime.h"

namespace stitch::sim {

// The contents of the simulated etcd. To roll it back, assign it an earlier copy.
struct MetaTable {
  MetaStore::Outcome Apply(const MetaStore::Transaction& transaction);

  int64_t revision = 1;
  std::map<std::string, MetaStore::Entry> entries;
};

}  // namespace stitch::sim
