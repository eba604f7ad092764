// A garbage collection stops threads at barriers and locks, and its own threads wait for each
// other. Samples find them at work in only some of those waits, yet all are one pause.
#pragma once

#include <span>

#include "analysis/slice/host.h"
#include "analysis/slice/path/share.h"

namespace stitch::slice {

// A wait that mostly leads to a collector's threads becomes a wait for the collection. `waits` are
// those that the shares stand behind.
void NameCollections(Host& host, Interval hop, std::span<const Detail> waits,
                     std::span<Share> shares);

}  // namespace stitch::slice
