// A story's hops on their way through the real join, into results that can be asked.
#pragma once

#include <map>

#include "analysis/graph/host_window.h"
#include "analysis/skeleton/local_linker.h"
#include "query/offline/spilled_results.h"

namespace stitch::stories {

class Traces : public offline::SpilledResults {
 public:
  explicit Traces(Nanos length, std::optional<linking::Sampling> preview = std::nullopt);

  // As the host's slicer would file it: while it is open, and when it ends.
  void File(const Hop& hop);
  // After all hops are filed. The results are then those of a live cluster at that time.
  void AdvanceTo(Nanos time);
  // The same results, as recordings give them.
  void EndStreams() { live_ = false; }

  Extent GetExtent() override;

 private:
  Window settled_;
  Window end_;
  bool preview_;
  bool live_ = true;
  std::map<linking::LotId, HostWindowWriter> writers_;
  linking::LocalLinker linker_;
};

}  // namespace stitch::stories
