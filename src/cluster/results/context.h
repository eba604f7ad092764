#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/control/options.h"
#include "cluster/control/stragglers.h"
#include "cluster/control/view.h"
#include "cluster/results/assembly/room.h"
#include "cluster/results/driver/album.h"
#include "cluster/results/late/rejoins.h"
#include "cluster/results/store/block_store.h"
#include "cluster/results/store/catalog.h"
#include "cluster/results/store/copy_count.h"
#include "cluster/store/budget.h"
#include "cluster/store/limited_disk.h"

namespace stitch::results {

// What the parts of one node's results plane share. Only `disk` and `store` may be used off the
// loop.
struct Context {
  void RequireOpen() const {
    if (!open) throw Error("this stitcher is still starting");
  }
  // Empty if that node has not said.
  const wire::Means& MeansOf(const std::string& address) const {
    const auto node = nodes.find(address);
    return node == nodes.end() ? wire::Means::default_instance() : node->second;
  }
  // Of the median node, or 1 until any has said.
  double Usual(double (wire::Means::*figure)() const) const {
    std::vector<double> all;
    all.reserve(nodes.size());
    for (const auto& [address, node] : nodes) all.push_back((node.*figure)());
    std::ranges::sort(all);
    return all.empty() ? 1 : all[all.size() / 2];
  }

  Loop& loop;
  LimitedDisk& disk;
  Network& network;
  ClusterView& view;
  Budget& budget;
  const NodeOptions options;
  BlockStore store;
  Album album;
  Catalogs catalogs;  // The newest that this node has heard of.
  Room room{loop, budget};
  bool open = false;            // The view is valid, and the store has been opened.
  uint64_t conditions = 0;      // It changes with any node's Holder::Condition.
  std::set<std::string> unfit;  // The addresses of nodes whose disks fail, hang or have no space.
  Nanos linking_until = 0;      // It counts as a linker's node up to this steady time.
  std::optional<Replacement> replacement;  // For the sealer, like the next two.
  std::optional<Rejoined> rejoined;
  std::map<TenureId, wire::SupplementOffer> offers;
  std::map<std::string, wire::Means> nodes;  // By address, for the coordinator.
  // At this frontier and epoch, no member has had all of the residue since this steady time.
  std::pair<std::pair<Window, uint64_t>, Nanos> residue_missing;
};

// Space is freed by whole segments, so each is a small part of the limit.
inline uint64_t SegmentBytes(const Budget& budget) {
  return std::min<uint64_t>(budget.limit(Budget::kResultDisk) / 128, 64 << 20);
}

inline bool Staying(const pb::Member& member) { return member.live() && !member.draining(); }

// The addresses of live members: all, or only those that do not drain.
inline std::vector<std::string> LiveAddresses(const pb::ControlState& state, bool staying_only) {
  std::vector<std::string> addresses;
  for (const pb::Member& member : state.members()) {
    if (staying_only ? Staying(member) : member.live()) addresses.push_back(member.address());
  }
  return addresses;
}

inline Sites StayingSites(const pb::ControlState& state) {
  Sites sites;
  for (const pb::Member& member : state.members()) {
    if (Staying(member)) sites[member.address()] = member.zone();
  }
  return sites;
}

// The members that a join may use: those that stay, and whose disks work if enough of them do. It
// does without those that are short of CPU, unless the copies need them.
inline Sites FitSites(const Context& context) {
  const pb::ControlState& state = context.view.state();
  Sites fit = StayingSites(state);
  for (const std::string& address : context.unfit) fit.erase(address);
  if (std::ssize(fit) < CopiesOf(state)) return StayingSites(state);
  for (const pb::Member& member : state.members()) {
    if (!member.starved()) continue;
    const bool spanned = SpanZones(fit);
    auto site = fit.extract(member.address());
    if (std::ssize(fit) < CopiesOf(state) || SpanZones(fit) != spanned) fit.insert(std::move(site));
  }
  return fit;
}

}  // namespace stitch::results
