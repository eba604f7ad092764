// An etcd that answers at once, for code that blocks on it and so runs outside a World.
#pragma once

#include <algorithm>
#include <map>

#include "base/core/error.h"
#include "base/runtime/runtime.h"

namespace stitch::sim {

struct InstantEtcd {
  MetaStore::Outcome operator()(const MetaStore::Transaction& transaction) {
    if (down) throw Error("etcd does not answer");
    const bool applied = std::ranges::all_of(transaction.conditions, [&](const auto& condition) {
      const auto at = keys.find(condition.key);
      return condition.revision == (at == keys.end() ? 0 : at->second.revision);
    });
    ++revision;
    for (const auto& [key, value] : transaction.writes) {
      if (applied && value) keys[key] = {key, *value, revision};
      if (applied && !value) keys.erase(key);
    }
    MetaStore::Outcome outcome{applied, revision};
    for (const std::string& prefix : transaction.reads) {
      for (const auto& [key, entry] : keys) {
        if (key.starts_with(prefix)) outcome.entries.push_back(entry);
      }
    }
    return outcome;
  }

  std::map<std::string, MetaStore::Entry> keys;
  int64_t revision = 0;
  bool down = false;
};

}  // namespace stitch::sim
