// The records that a preview has gone without, for as long as a root may have its caller in them.
// Its linkers doubt such roots, so that it shows no more requests than there are.
#pragma once

#include <map>
#include <span>

#include "cluster/results/context.h"
#include "cluster/results/driver/roster_gaps.h"
#include "cluster/results/link/link.pb.h"
#include "cluster/results/store/previews.h"

namespace stitch::results {

// Adds what all linkers have replied for one step of either lane.
void TellAlbum(Context& context, std::span<const wire::LinkReply> replies);
// The peers that joins have found to be untraced.
void AddPeers(const Album& album, const pb::ControlState& state, wire::Caution& caution);

class Unread {
 public:
  explicit Unread(Context& context) : context_(context) {}

  // Its linkers have no residue of earlier windows.
  void SkipTo(Window first) { carried_from_ = first; }
  // For each step, with the windows that it reads. It adds what is lacked to `gaps`.
  wire::Caution CautionFor(const Lacks& lacks, WindowRange step, std::vector<join::Gap>& gaps);

 private:
  struct Lacked {
    WindowSet windows;
    StreamId stream = 0;
    bool told = false;  // By TakeLooks.
  };

  std::string TakeLooks(WindowRange step);

  Context& context_;
  std::map<TenureId, Lacked> lacked_;
  Window carried_from_ = 0;      // As in a Caution.
  Window newcomers_before_ = 0;  // It has read these windows while a collector was awaited.
  bool stepped_ = false;
};

}  // namespace stitch::results
