#pragma once

#include <map>
#include <string>

#include "base/runtime/runtime.h"

namespace stitch {

// What etcd would hold: a lone stitcher's metadata, or the simulator's etcd.
struct MetaTable {
  MetaStore::Outcome Apply(const MetaStore::Transaction& transaction);

  int64_t revision = 1;
  std::map<std::string, MetaStore::Entry> entries;
};

}  // namespace stitch
