#include "cluster/results/store/repair_plan.h"

#include <algorithm>

#include "base/core/hash.h"
#include "cluster/control/zones.h"
#include "cluster/results/store/overlays.h"
#include "cluster/results/store/retention.h"

namespace stitch::results {
namespace {

constexpr size_t kMostCopies = 256;
// Nodes that are nearly full take copies in turn, the emptiest first, so many percent at a time.
constexpr uint32_t kFullnessStep = 3;
static_assert((kBrim - kRoomyBelow) % kFullnessStep == 0);

// The fullness at which a node's turn ends.
uint32_t EndOfTurn(uint32_t fullness) {
  if (fullness < kRoomyBelow) return kRoomyBelow;
  return fullness + kFullnessStep - (fullness - kRoomyBelow) % kFullnessStep;
}

using Node = Inventory::Node;

WindowSet Proven(const Node& node, const Series& series) {
  return node.unverified ? WindowSet() : node.Held(series);
}

WindowSet Counted(const Node& node, const Series& series) {
  return node.Ailing() ? WindowSet() : node.Held(series);
}

WindowSet Firm(const Node& node, const Series& series) {
  const auto stand_ins = node.stand_ins.find(series);
  return stand_ins == node.stand_ins.end() ? node.Held(series)
                                           : node.Held(series) - stand_ins->second;
}

class Planner {
 public:
  Planner(const Inventory& inventory, const RepairTerms& terms)
      : inventory_(inventory),
        terms_(terms),
        count_(inventory, terms.staying, terms.copies),
        own_(inventory.nodes.size()) {
    common_.stand_ins = terms.member_away;
    for (uint32_t index = 0; index < inventory.nodes.size(); ++index) {
      const Node& node = inventory.nodes[index];
      common_.verified &= !node.unverified || node.Ailing();
      common_.ailing |= node.Ailing();
      if (count_.ZoneOf(index) == nullptr) continue;
      staying_.push_back(index);
      // What a failing disk cannot show may come back too.
      common_.stand_ins |= node.unverified;
    }
    room_below_ = common_.stand_ins ? kRoomyBelow : terms.must_fit ? kBrim : kAnyFullness;
  }

  void Check(const Series& series, WindowRange needed, bool sealed) {
    if (Empty(needed)) return;
    const WindowSet all(AsInterval(needed));
    if (sealed && series.category != Category::kResidue) FindSurplus(series, needed);
    if (contains(count_.Apart(series, Proven), all)) return;

    const WindowSet unproven = all - count_.Whole(series, Proven);
    WindowSet lost = all;
    for (const uint32_t holder : inventory_.Holders(series)) {
      own_[holder].needed |= intersects(unproven, inventory_.nodes[holder].Held(series));
      lost -= inventory_.nodes[holder].Held(series);
    }
    if (sealed && !lost.empty()) common_.lost.push_back(series);
    const WindowSet lacking = all - lost - count_.Whole(series, Counted);
    const WindowSet in_one_zone = all - lost - count_.Apart(series, Counted);
    common_.whole &= lacking.empty();
    common_.apart &= in_one_zone.empty();
    // These are few, and the seal cannot go on without their copies.
    const bool urgent = !sealed || series.category == Category::kResidue;
    // A second copy in the same zone is better than none.
    Assign(series, lacking & Assign(series, in_one_zone, urgent, true), urgent, false);
  }

  RepairPlans Take() {
    RepairPlans plans;
    for (size_t index = 0; index < own_.size(); ++index) {
      RepairPlan& plan = plans[inventory_.nodes[index].address] = common_;
      plan.copies = std::move(own_[index].copies);
      plan.surplus = std::move(own_[index].surplus);
      plan.needed = own_[index].needed;
    }
    return plans;
  }

 private:
  // Only stand-ins are ever dropped, and none counts toward dropping another. So whatever plans
  // the nodes follow at the same time, all copies are left.
  void FindSurplus(const Series& series, WindowRange needed) {
    if (common_.stand_ins) return;
    for (const uint32_t holder : inventory_.Holders(series)) {
      const Holdings& stand_ins = inventory_.nodes[holder].stand_ins;
      if (!stand_ins.contains(series)) continue;
      const WindowSet firm = count_.Apart(series, Firm);
      if (!intersects(firm & AsInterval(needed), stand_ins.at(series))) continue;
      const wire::Floors& floors = inventory_.catalogs.sealed.floors();
      const Window floor = series.category == Category::kGraphs ? floors.graphs() : floors.kept();
      own_[holder].surplus[series] = firm + AsInterval({0, floor});
    }
  }

  WindowSet HeldInZone(const Series& series, const std::string& zone) const {
    WindowSet held;
    for (const uint32_t holder : inventory_.Holders(series)) {
      const std::string* other = count_.ZoneOf(holder);
      if (other && !Apart(zone, *other)) held += Counted(inventory_.nodes[holder], series);
    }
    return held;
  }

  // Each window goes to the first node that lacks it and has room, in an order that is the same for
  // each plan. With `apart`, its whole zone must lack it. Returns the windows that nobody takes.
  WindowSet Assign(const Series& series, WindowSet windows, bool urgent, bool apart) {
    if (windows.empty()) return windows;
    std::vector<std::tuple<uint32_t, uint64_t, uint32_t>> order;
    for (const uint32_t index : staying_) {
      const Node& node = inventory_.nodes[index];
      const uint32_t turn_end = EndOfTurn(FullnessFor(node.fullness, series));
      if (node.unwilling || (!urgent && turn_end > room_below_)) continue;
      order.emplace_back(turn_end, HashBytes(node.address, Mix(series.era, series.partition)),
                         index);
    }
    std::ranges::sort(order);
    for (const auto& [turn_end, hash, index] : order) {
      WindowSet held = inventory_.nodes[index].Held(series);
      if (apart) held += HeldInZone(series, *count_.ZoneOf(index));
      Fetch(index, series, windows - held, urgent ? kAnyFullness : turn_end);
      windows &= held;
      if (windows.empty()) break;
    }
    return windows;
  }

  void Fetch(uint32_t node, const Series& series, const WindowSet& windows, uint32_t while_below) {
    std::deque<RepairPlan::Copy>& copies = own_[node].copies;
    const auto turn = terms_.turns.find(inventory_.nodes[node].address);
    for (const Interval run : windows) {
      for (WindowRange rest = AsRange(run); !Empty(rest) && copies.size() < kMostCopies;) {
        const Inventory::Source source =
            inventory_.Find(series, rest, turn == terms_.turns.end() ? 0 : turn->second);
        copies.push_back({series, {rest.begin, source.reach}, source.node->address, while_below});
        rest.begin = source.reach;
      }
    }
  }

  const Inventory& inventory_;
  const RepairTerms& terms_;
  const CopyCount count_;
  uint32_t room_below_ = 0;  // The fullness up to which nodes take copies of final results.
  std::vector<uint32_t> staying_;
  RepairPlan common_;            // What holds for all nodes,
  std::vector<RepairPlan> own_;  // and the rest for each.
};

void Check(Planner& planner, const Needs& needs, const EraSpan& span, Category category) {
  // What has expired or been replaced since may be gone already.
  for (const Interval run : needs.Within(span.Of(0, category), span.windows)) {
    for (uint32_t i = 0; i < span.partitions; ++i)
      planner.Check(span.Of(i, category), AsRange(run), true);
  }
}

}  // namespace

RepairPlans PlanRepair(const Inventory& inventory, const Catalogs& before,
                       const RepairTerms& terms) {
  Planner planner(inventory, terms);
  const Needs needs(inventory.catalogs);
  for (const Category category : {Category::kResidue, Category::kKept, Category::kGraphs}) {
    for (const EraSpan& span : before.Spans(category, {0, kEndOfTime})) {
      if (span.sealed) Check(planner, needs, span, category);
    }
  }
  std::vector<EraSpan> graphs = before.SupplementSpans({0, kEndOfTime});
  // The other loose records are beside the graphs of an overlay, which were checked above.
  for (const Interval run : RejoinedWindowsOf(before.sealed))
    std::ranges::copy(before.LooseRecordSpans(AsRange(run)), std::back_inserter(graphs));
  for (const EraSpan& span : graphs) Check(planner, needs, span, Category::kGraphs);
  return planner.Take();
}

}  // namespace stitch::results
