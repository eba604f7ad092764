#include "analysis/join/forest.h"

#include <algorithm>
#include <tuple>

#include "analysis/join/columns.h"
#include "analysis/join/keys.h"
#include "analysis/join/trails.h"
#include "base/core/error.h"

namespace stitch::join {
namespace {

[[noreturn]] void Damaged() { throw Error("the hops of some requests are wrongly numbered"); }

}  // namespace

Forest::Forest(std::span<const std::string_view> bundles, size_t older) {
  size_t bytes = 0;
  for (const std::string_view some : bundles) bytes += some.size();
  members_.reserve(bytes / kTypicalHopBytes);
  size_t roots = 0;
  for (size_t i = 0; i < bundles.size(); ++i) {
    reader_.Read(bundles[i], [&](PackedHop hop, uint64_t tag) {
      members_.emplace_back() = {hop, static_cast<uint32_t>(tag / 3), static_cast<Role>(tag % 3),
                                 i < older};
      roots += members_.back().role == Role::kRoot ? 1 : 0;
    });
  }
  roots_.resize(roots);
  std::vector<const Member*> callees;
  callees.reserve(members_.size() - roots);
  for (const Member& member : members_) {
    if (member.request >= roots) Damaged();
    if (member.role != Role::kRoot) {
      callees.push_back(&member);
    } else if (std::exchange(roots_[member.request], &member) != nullptr) {
      Damaged();
    }
  }
  by_request_ = {callees, roots, [](const Member* member) { return member->request; }};
}

uint64_t Forest::HashOf(const PackedHop::Prefix& root) {
  const uint64_t hash = Mix(Mix(root.link.connection, root.link.position), root.checksum);
  return hash - hash % kShards + ShardOf(root.link.connection);
}

Tree& Forest::Link(uint32_t request) {
  Prefetch(request);
  SortCallees(request);
  const PackedHop::Prefix root = roots_[request]->hop.prefix();
  tree_.hash = HashOf(root);
  tree_.branches.resize(1);
  tree_.branches[0] = {roots_[request]->hop};
  tree_.in_one_window = !roots_[request]->older;
  tree_.lost.clear();
  callers_.resize(1);
  callers_[0] = {root.calls};
  bytes_ = 0;
  bool leads = false;
  for (uint32_t node = 0; node < callers_.size(); ++node) {
    uint32_t index = 0;
    for (WireReader calls(callers_[node].calls); !calls.done(); ++index) {
      const CallRange call = CallRange::Decode(calls);
      leads |= call.lead;
      if (!WroteBytes(call)) continue;
      const uint32_t last = call.link.position + call.size - 1;
      const bool wraps = last < call.link.position;
      const bool fits =
          Attach({node, index}, call.link, wraps ? UINT32_MAX : last) &&
          (!wraps || Attach({node, index}, {call.link.connection, 0, call.link.stream}, last));
      if (!fits) tree_.lost.push_back({node, index});
    }
  }
  tree_.trails.clear();
  if (leads) AttachTrails();
  tree_.left_out.clear();
  for (uint32_t index = FirstFree(0); index < callees_.size(); index = FirstFree(index + 1)) {
    const Member& member = *callees_[index].member;
    if (member.role == Role::kCallee) tree_.left_out.push_back(member.hop);
  }
  return tree_;
}

// A request's hops came from many hosts, so they are far from each other, and so are their labels.
// Each link of the chain to those is fetched one request sooner than the next.
void Forest::Prefetch(uint32_t request) const {
  if (request + 3 >= size()) return;
  const auto for_hops = [&](uint32_t ahead, auto visit) {
    visit(roots_[request + ahead]->hop);
    for (const Member* member : by_request_[request + ahead]) visit(member->hop);
  };
  __builtin_prefetch(roots_[request + 3]);
  for (const Member* member : by_request_[request + 3]) __builtin_prefetch(member);
  for_hops(2, [](PackedHop hop) {
    hop.Prefetch();
    hop.labels().Prefetch();
  });
  for_hops(1, [](PackedHop hop) { hop.PrefetchLabels(); });
  for_hops(0, [](PackedHop hop) { hop.PrefetchPlace(); });
}

void Forest::SortCallees(uint32_t request) {
  callees_.clear();
  for (const Member* member : by_request_[request]) {
    const PackedHop::Prefix prefix = member->hop.prefix();
    callees_.emplace_back() = {prefix.link, member, prefix.calls};
  }
  std::ranges::sort(callees_, [](const Callee& a, const Callee& b) {
    if (OrderOf(a.link) != OrderOf(b.link)) return OrderOf(a.link) < OrderOf(b.link);
    return std::pair(a.member->role, a.member->hop.Fingerprint()) <
           std::pair(b.member->role, b.member->hop.Fingerprint());
  });
  for (uint32_t index = 0; Callee & callee : callees_) callee.next_free = index++;
}

// It shortens the paths that it walks, so calls that overlap do not take quadratic time.
uint32_t Forest::FirstFree(uint32_t index) {
  while (index < callees_.size() && callees_[index].next_free != index) {
    uint32_t& next = callees_[index].next_free;
    if (next < callees_.size()) next = callees_[next].next_free;
    index = next;
  }
  return index;
}

// Takes the callees that begin within [first, last], or that have its stream. False if a limit was
// in the way.
bool Forest::Attach(Tree::CallRef call, stitch::Link first, uint32_t last) {
  const int depth = callers_[call.node].depth + 1;
  if (depth > kMaxDepth) return false;
  const auto order = [](const Callee& callee) { return OrderOf(callee.link); };
  const stitch::Link from = {first.connection, first.stream != 0 ? 0 : first.position};
  uint32_t index = std::ranges::lower_bound(callees_, OrderOf(from), {}, order) - callees_.begin();
  while ((index = FirstFree(index)) < callees_.size()) {
    Callee& callee = callees_[index];
    const bool by_stream = MeetByStream(first, callee.link);
    if (callee.link.connection != first.connection || (!by_stream && callee.link.position > last))
      break;
    if (by_stream ? callee.link.stream != first.stream : callee.link.position < first.position) {
      ++index;
      continue;
    }
    const Member& member = *callee.member;
    bytes_ += member.hop.body().size();
    if (tree_.branches.size() == kMaxTreeHops || bytes_ > kMaxTreeBytes) return false;
    callee.next_free = ++index;
    if (member.older || member.role == Role::kOpen) tree_.in_one_window = false;
    tree_.branches.emplace_back() = {member.hop, call.node, call.call, member.role == Role::kOpen};
    callers_.emplace_back() = {callee.calls, depth};
    if (by_stream) break;
  }
  return true;
}

void Forest::AttachTrails() {
  // A late host may yet bring a trail.
  tree_.in_one_window = false;
  for (Caller& caller : callers_) caller.depth = 0;
  for (uint32_t node = 0; node < callers_.size(); ++node) {
    const int depth = callers_[node].depth;
    ForEachLead(callers_[node].calls, depth, [&](stitch::Link lead, uint32_t index) {
      const Callee* trail = FindTrail(std::span<const Callee>(callees_), lead,
                                      [](const Callee& callee) { return callee.member->hop; });
      if (trail == nullptr || tree_.trails.size() == kMaxTreeTrails) return;
      tree_.trails.push_back({trail->member->hop, node, index});
      callers_.push_back({trail->calls, depth + 1});
    });
  }
}

void Forest::Copy(std::span<const uint32_t> requests, WireWriter& out) const {
  ColumnWriter writer;
  for (size_t i = 0; i < requests.size(); ++i) {
    const auto for_members = [&](size_t ahead, auto visit) {
      const uint32_t request = requests[std::min(i + ahead, requests.size() - 1)];
      visit(roots_[request]);
      for (const Member* member : by_request_[request]) visit(member);
    };
    for_members(4, [](const Member* member) { __builtin_prefetch(member); });
    for_members(2, [](const Member* member) { member->hop.Prefetch(); });
    writer.Add(root(requests[i]), Role::kRoot);
    for (const Member* member : by_request_[requests[i]]) writer.Add(member->hop, member->role);
  }
  writer.Finish(out);
}

void Forest::CopyLatestHops(std::span<const uint32_t> requests, WireWriter& out) const {
  if (requests.empty()) return;
  BundleWriter writer(out);
  std::vector<bool> wanted(size());
  for (const uint32_t request : requests) wanted[request] = true;
  for (const Member& member : members_) {
    if (wanted[member.request] && !member.older && member.role != Role::kOpen) {
      writer.Add(member.hop, 0);
    }
  }
  writer.End();
}

}  // namespace stitch::join
