#include "analysis/skeleton/assemble.h"

#include "analysis/join/group.h"
#include "base/core/error.h"

namespace stitch::linking {
namespace {

void ExpectAsPlanned(bool holds) {
  if (!holds) throw Error("a task was given other hops than those that were linked");
}

}  // namespace

Piece Assemble(const Task& task, std::span<const Parcel> parcels) {
  join::PieceBuilder piece(task.window);
  piece.ledger() = task.ledger;
  std::vector<std::string_view> bundles;
  bundles.reserve(parcels.size());
  for (const Parcel& parcel : parcels) {
    bundles.push_back(parcel.of_requests.view());
    BundleReader().Read(parcel.open.view(),
                        [&](PackedHop hop, uint64_t) { piece.AddOpenHop(hop); });
  }
  join::Forest forest(bundles);
  ExpectAsPlanned(forest.size() == task.requests.size());
  join::Findings findings{task.unserved};
  join::Blamer blamer;
  join::Group group;
  for (uint32_t index = 0; const PlannedRequest& planned : task.requests) {
    if (planned.origin != Origin::kOutside) findings.origins.emplace_back(index, planned.origin);
    join::Tree& tree = forest.Link(index);
    const Request& request = findings.Blame(index, tree, task.window, blamer);
    ExpectAsPlanned(request.id.hash == planned.hash &&
                    request.events.count == planned.events.count);
    for (const PackedHop hop : tree.left_out) piece.Book(hop, Unmatched::kOverLimit);
    group.Add(index++, request, tree, piece);
  }
  group.Store(task.window, forest, findings);
  return piece.Finish();
}

}  // namespace stitch::linking
