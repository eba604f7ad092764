// Provisional results as the input of a later join.
//
// A window's provisional result is its *draft*. Each further join of the window, the final one too,
// takes over the draft's whole requests, and reads only its remainders and the records that it
// lacks. A draft is a cache: without it, the window is joined from all of the hosts' records.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/control/view.h"
#include "cluster/results/store/block_store.h"
#include "cluster/results/store/catalog.h"

namespace stitch::results {

// The windows in which a tenure may have records that the drafts have not read.
using Lacks = std::map<TenureId, WindowSet>;

class DraftCatalog {
 public:
  explicit DraftCatalog(const wire::Catalog& catalog);

  // Among the windows before the catalog's end.
  WindowSet Lacking(TenureId tenure) const;
  const wire::Catalog& catalog() const { return catalog_; }

 private:
  wire::Catalog catalog_;
  Lacks lacks_;
};

// Puts a step in place of what the provisional catalog has for its windows, and drops all before
// `sealed_before`. The step read the tenures up to `roster_revision`, except for `lacks`.
void AddDrafts(wire::Catalog& catalog, const Settled& step, const Lacks& lacks,
               uint64_t roster_revision, const ClusterView& view, Window sealed_before);

// The windows of each partition's draft of which `store` has every category.
Holdings DraftsHeld(const BlockStore& store, WindowRange windows);

struct DraftReads {
  WindowSet windows;  // Those whose drafts can be read from every partition.
  std::map<std::string, std::vector<std::pair<Series, WindowRange>>> by_address;
};

// Chooses who reads each part of the drafts of `windows`. `held` has what each of `addresses`
// holds. A partition's draft is read at the node with the same index, if that has it.
DraftReads ChooseDraftReaders(const wire::Catalog& provisional, WindowRange windows,
                              const std::vector<std::string>& addresses,
                              const std::vector<Holdings>& held);

}  // namespace stitch::results
