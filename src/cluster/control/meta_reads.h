#pragma once

#include "base/runtime/runtime.h"

namespace stitch {

using OnEntries = std::function<void(std::optional<std::vector<MetaStore::Entry>>)>;

// Reads any number of prefixes, in several transactions. Nothing if the store does not answer.
void ReadPrefixes(MetaStore& meta, std::vector<std::string> prefixes, OnEntries done,
                  std::vector<MetaStore::Entry> found = {});

}  // namespace stitch
