// The first seal after an upgrade. It adds no window, and fits the new slicers to the sealed
// results so that each hop and each event counts once: see analysis/join/seam.h.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "analysis/join/seam.h"
#include "base/runtime/lifetime.h"
#include "cluster/results/context.h"
#include "cluster/results/store/inventory.h"

namespace stitch::results {

// Answers for a tenure that this node owns.
void SurveySeam(Context& context, const wire::SeamRequest& request,
                const Network::Respond& respond);

// What the join of the windows from `next` on must still know of a seam.
wire::Seam SeamFrom(Window next, wire::Seam seam);

// For the coordinator, and for one seal.
class Handover {
 public:
  // `changed` is called when Poke has more to do.
  Handover(Context& context, Task changed) : context_(context), changed_(std::move(changed)) {}

  // Whether the seal is another release's.
  static bool Due(const Context& context);

  // Does whatever can be done now. In the end it gives the catalog to go on from.
  std::optional<wire::Catalog> Poke();

 private:
  void Plan(const Inventory& inventory);
  void ReadNext();
  void AskOwners();
  void Pause(const std::string& reason);
  wire::Catalog Conclude() const;

  Context& context_;
  Task changed_;
  Lifetime lifetime_;
  const wire::Catalog sealed_ = context_.catalogs.sealed;
  const Nanos began_ = context_.loop.Steady();
  bool busy_ = false;
  Nanos not_before_ = 0;
  Nanos complain_at_ = 0;

  Addressed<wire::ReadRequest> unread_;
  std::shared_ptr<join::Taken> taken_;  // Null until the reads are planned.
  bool has_residue_ = true;             // All of it, like the next.
  bool has_graphs_ = true;
  std::map<TenureId, wire::SeamReply> surveyed_;
  bool left_out_ = false;  // Some tenure that is set aside was not surveyed.
  std::optional<wire::Catalog> concluded_;
};

}  // namespace stitch::results
