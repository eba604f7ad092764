#include "analysis/skeleton/assemble.h"

#include "analysis/graph/doubts.h"
#include "analysis/graph/queue_notes.h"
#include "analysis/join/group.h"
#include "analysis/join/traced_servers.h"
#include "base/core/error.h"
#include "base/core/give_way.h"

namespace stitch::linking {
namespace {

void ExpectAsPlanned(bool holds) {
  if (!holds) throw Error("a task was given other hops than those that were linked");
}

class Assembler {
 public:
  Assembler(const Task& task, std::span<const std::string_view> bundles, join::PieceBuilder& piece)
      : task_(task), piece_(piece), forest_(bundles) {}

  void AssembleAll() {
    ExpectAsPlanned(forest_.size() == task_.requests);
    for (uint32_t index = 0; index < task_.requests; ++index) Assemble(index);
    ExpectAsPlanned(task_.preview ? events_.count == task_.events.count : events_ == task_.events);
    group_.Store(task_.window, forest_, findings_);
  }

 private:
  void Assemble(uint32_t index) {
    GiveWay();
    join::Tree& tree = forest_.Link(index);
    const Request& request = blamer_.DecodeHops(tree);
    tree.origin = OriginOf(index, request.nodes[0].hop);
    if (tree.origin != Origin::kOutside) findings_.origins.emplace_back(index, tree.origin);
    blamer_.ForEachWithoutCallee([&](join::CallRef ref, const Hop& caller, const Call& call) {
      if (!MayBeTraced(caller, call)) return;
      tree.lost.push_back(ref);
      findings_.unserved.push_back({index, ref});
    });
    blamer_.Blame(tree, task_.window);
    events_ += request.events;
    for (const PackedHop hop : tree.left_out) {
      piece_.Book(hop, Unmatched::kOverLimit);
      events_ += hop.outline().events;
    }
    if (task_.alike.empty()) return group_.Add(index, request, tree, piece_);
    group_.Add(index, request, tree, piece_, task_.alike[index]);
    findings_.weights.push_back(1 + task_.alike[index].size());
  }

  bool MayBeTraced(const Hop& caller, const Call& call) const {
    const auto is_traced = [&](uint64_t key) {
      return std::ranges::binary_search(task_.servers, key);
    };
    const uint64_t server = ServerKey(AsKnownTo(caller.host, call.server));
    return is_traced(server) || is_traced(GuiseOf(caller.host, call.server, kAnyPort)) ||
           (!call.answered && is_traced(join::WhileUnanswered(server))) ||
           (task_.untraced && !std::ranges::binary_search(*task_.untraced, server));
  }

  Origin OriginOf(uint32_t index, const Hop& root) const {
    if (IsJob(root)) return Origin::kJob;
    if (root.doubts.Has(Doubt::kMayBeSetUp)) return Origin::kUnknown;
    const auto told = std::ranges::lower_bound(task_.origins, std::pair(index, Origin::kOutside));
    if (told != task_.origins.end() && told->first == index) return told->second;
    // Its beginning may have been listed already, or have been a call's.
    return root.doubts.Has(Doubt::kStartUnseen) ? Origin::kUnknown : Origin::kOutside;
  }

  const Task& task_;
  join::PieceBuilder& piece_;
  join::Forest forest_;
  join::Blamer blamer_;
  join::Findings findings_;
  join::Group group_;
  Tally events_;
};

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
  Assembler(task, bundles, piece).AssembleAll();
  return piece.Finish();
}

}  // namespace stitch::linking
