// The catalog's lists of absent, late and stopped hosts can have thousands of entries, and seldom
// change. The catalog itself is copied, sent and parsed many times a second. So it holds the lists
// only as compressed pages, and a process unpacks them once for each change.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>

#include "cluster/results/results.pb.h"
#include "trace/event/window.h"

namespace stitch::results {

// The windows that each era has, in order.
using EraWindows = absl::flat_hash_map<uint64_t, absl::InlinedVector<WindowRange, 1>>;

// These two may be called on any thread, and throw Error if a page is damaged.
std::shared_ptr<const wire::HostLists> HostListsOf(const wire::Catalog& catalog);
std::shared_ptr<const EraWindows> SupplementErasOf(const wire::Catalog& catalog);

// Pages whose entries have not changed keep their bytes, so a seal does not write them again.
void SetHostLists(wire::Catalog& catalog, const wire::HostLists& lists);

}  // namespace stitch::results
