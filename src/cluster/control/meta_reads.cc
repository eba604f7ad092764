#include "cluster/control/meta_reads.h"

#include <algorithm>

namespace stitch {

void ReadPrefixes(MetaStore& meta, std::vector<std::string> prefixes, OnEntries done,
                  std::vector<MetaStore::Entry> found) {
  constexpr size_t kReadAtOnce = 100;
  if (prefixes.empty()) return done(std::move(found));
  const auto last = prefixes.end() - std::min(prefixes.size(), kReadAtOnce);
  MetaStore::Transaction transaction{.reads = {last, prefixes.end()}};
  prefixes.erase(last, prefixes.end());
  meta.Run(std::move(transaction),
           [&meta, prefixes = std::move(prefixes), found = std::move(found),
            done = std::move(done)](std::optional<MetaStore::Outcome> outcome) mutable {
             if (!outcome) return done(std::nullopt);
             std::ranges::move(outcome->entries, std::back_inserter(found));
             ReadPrefixes(meta, std::move(prefixes), std::move(done), std::move(found));
           });
}

}  // namespace stitch
