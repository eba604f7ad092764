#include "analysis/join/blame.h"

#include <algorithm>
#include <utility>

#include "analysis/graph/doubts.h"

namespace stitch::join {

const Request& Blamer::DecodeHops(const Tree& tree) {
  Resize(tree.branches.size());
  for (uint32_t index = 0; const Tree::Branch& branch : tree.branches) {
    Node& node = request_.nodes[index];
    branch.hop.DecodeTimes(node.hop, paths_[index]);
    node.parent = branch.parent;
    node.call = branch.call;
    node.open = branch.open;
    node.evidence = node.hop.evidence;
    node.offset = 0;
    node.followed = false;
    if (rules_ < BlameRules::kVersion3) node.hop.doubts.Remove(Doubt::kUnsplit);
    if (branch.parent != kNone) {
      const Call& call = request_.nodes[branch.parent].hop.calls[branch.call];
      node.evidence = std::max(node.evidence, call.evidence);
    }
    ++index;
  }
  walker_.Begin();
  return request_;
}

const Request& Blamer::Blame(const Tree& tree, Window window) {
  request_.id = {window, tree.hash};
  request_.old = rules_ < BlameRules::kVersion4;
  request_.path.clear();
  follower_.Begin();
  walker_.Outline(tree);
  for (uint32_t node = 0; node < request_.nodes.size(); ++node)
    paths_[node].DecodeInto(request_.nodes[node].hop);
  if (!tree.trails.empty()) AddTrails(tree);
  walker_.Walk(tree);
  return request_;
}

void Blamer::AddTrails(const Tree& tree) {
  uint32_t index = request_.nodes.size();
  Resize(index + tree.trails.size());
  for (const auto& [trail, parent, lead] : tree.trails) {
    Node& node = request_.nodes[index];
    trail.Decode(node.hop);
    node.parent = parent;
    node.call = kNone;
    node.evidence = EvidenceOfTrail(request_.nodes[parent].hop.leads[lead]);
    node.offset = 0;
    node.open = false;
    node.followed = true;
    follower_.AddTrail(index++, lead);
  }
}

void Blamer::Resize(size_t nodes) {
  std::vector<Node>& used = request_.nodes;
  for (; used.size() > nodes; used.pop_back()) spare_.push_back(std::move(used.back()));
  for (; used.size() < nodes && !spare_.empty(); spare_.pop_back()) {
    used.push_back(std::move(spare_.back()));
  }
  used.resize(nodes);
  if (paths_.size() < nodes) paths_.resize(nodes);
}

}  // namespace stitch::join
