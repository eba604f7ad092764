// The provisional catalog: which previews there are, and which hosts they lack. Its size follows
// the hosts that are late, and not how long they have been.
#pragma once

#include <map>

#include "cluster/control/view.h"
#include "cluster/results/store/catalog.h"

namespace stitch::results {

// The windows in which each tenure may have records that were not read.
using Lacks = std::map<TenureId, WindowSet>;

// Adds a step, in place of whatever there is from its first window on.
void AddPreview(wire::Previews& previews, const wire::Stretch& step, bool sampled,
                const Lacks& lacks, const pb::ControlState& state);
// Forgets the windows that are stored. Returns whether there were any.
bool TrimPreviews(wire::Previews& previews, Window stored_before);

// For the windows that are not stored, up to the last preview.
class Lacking {
 public:
  explicit Lacking(const Catalogs& catalogs);

  WindowSet Of(const pb::Tenure& tenure, const Progress& progress) const;

 private:
  WindowSet all_;
  WindowSet unjoined_;
  Lacks lacks_;
  uint64_t roster_revision_;
};

}  // namespace stitch::results
