#include "base/runtime/meta_table.h"

#include <algorithm>

namespace stitch {

MetaStore::Outcome MetaTable::Apply(const MetaStore::Transaction& transaction) {
  MetaStore::Outcome outcome;
  outcome.applied = std::ranges::all_of(transaction.conditions, [&](const auto& condition) {
    const auto found = entries.find(condition.key);
    return (found == entries.end() ? 0 : found->second.revision) == condition.revision;
  });
  if (outcome.applied && !transaction.writes.empty()) {
    ++revision;
    for (const auto& [key, value] : transaction.writes) {
      if (value) {
        entries[key] = {key, *value, revision};
      } else {
        entries.erase(key);
      }
    }
  }
  outcome.revision = revision;
  for (const std::string& prefix : transaction.reads) {
    for (auto at = entries.lower_bound(prefix); at != entries.end(); ++at) {
      if (!at->first.starts_with(prefix)) break;
      outcome.entries.push_back(at->second);
    }
  }
  return outcome;
}

}  // namespace stitch
