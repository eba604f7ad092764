#pragma once

#include <memory>
#include <optional>

#include "cluster/ingest/intake.h"
#include "cluster/ingest/replicator.h"
#include "cluster/ingest/slicing.h"

namespace stitch {

// All that a node does for a tenure that it owns. Each part looks at the others and does what is
// due, so Advance may be called at any time, and must be called now and then.
//
// The next owner of a planned move has one too, which only slices what the owner has committed.
class OwnedTenure {
 public:
  // `on_progress` is called when the slicer has completed a window.
  OwnedTenure(IngestContext& context, std::shared_ptr<Copy> copy, const pb::Tenure& tenure,
              Task on_progress);
  ~OwnedTenure();

  void Follow(const pb::Tenure& tenure);
  void Append(const AppendCall& call, Network::Respond respond);
  void Advance();
  // Whether it has nothing under way, so that only its slow timers need Advance.
  bool Resting() const {
    return tenure_.ending() == pb::NOT_ENDED && replicator_.active() && !intake_.has_call() &&
           slicing_.position() == copy_->received().next_sequence();
  }
  Nanos appended_at() const { return intake_.called_at(); }
  // Call this before dropping it while the node runs.
  void Resign() { intake_.Dismiss(); }

  pb::Report Report() const;
  // Whether a next owner has caught up.
  bool prepared() const { return prepared_; }
  const Slicing& slicing() const { return slicing_; }

 private:
  bool owns() const { return tenure_.owner() == context_.control.self(); }
  void TakeOver();
  void Prepare();
  bool Destroyed() const;
  bool AwaitsSuccessor();

  IngestContext& context_;
  std::shared_ptr<Copy> copy_;
  pb::Tenure tenure_;
  Task on_progress_;
  Replicator replicator_;
  Slicing slicing_;
  Intake intake_;
  Window reported_window_ = 0;
  bool proposing_ = false;
  bool prepared_ = false;
  std::optional<Nanos> awaits_until_;
};

}  // namespace stitch
