// Makes the tree of one request from its hops alone, whether those are packed or skeletons. Each
// is linked to the call of the request that wrote its first byte, so no link need be stored.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "analysis/join/keys.h"
#include "analysis/join/leads.h"
#include "analysis/join/tree.h"

namespace stitch::join {

// A Member has `hop`, `role`, `older` as in a Parcel, `prefix()` with its `link` and `calls`,
// `bytes()` and `trail_size()`.
template <typename Member>
class TreeBuilder {
 public:
  using Result = BasicTree<decltype(Member::hop)>;

  // For each request: Begin, Add all its hops but the root, and Link.
  void Begin() { callees_.clear(); }

  [[gnu::always_inline]] void Add(const Member& member) {
    const auto prefix = member.prefix();
    callees_.emplace_back() = {prefix.link, &member, prefix.calls};
  }

  // `rank(member)` orders the hops that have one link and role. The tree is valid until the next
  // call, and its `hash` and `origin` are left to the caller.
  Result& Link(const Member& root, const auto& rank) {
    SortCallees(rank);
    tree_.branches.resize(1);
    tree_.branches[0] = {root.hop};
    tree_.in_one_window = !root.older;
    tree_.lost.clear();
    callers_.resize(1);
    callers_[0] = {root.prefix().calls};
    bytes_ = 0;
    bool leads = false;
    for (uint32_t node = 0; node < callers_.size(); ++node) {
      uint32_t index = 0;
      ForEachRange(callers_[node].calls, [&](const CallRange& call) {
        const CallRef ref{node, index++};
        leads |= call.lead;
        if (!WroteBytes(call)) return;
        const uint32_t last = call.link.position + call.size - 1;
        const bool wraps = last < call.link.position;
        const bool fits =
            Attach(ref, call.link, wraps ? UINT32_MAX : last) &&
            (!wraps || Attach(ref, {call.link.connection, 0, call.link.stream}, last));
        if (!fits) tree_.lost.push_back(ref);
      });
    }
    tree_.trails.clear();
    if (leads) AttachTrails();
    tree_.left_out.clear();
    ForEachOther([&](const Member& member) {
      if (member.role == Role::kCallee) tree_.left_out.push_back(member.hop);
    });
    return tree_;
  }

  // Those that were added, and are no branch of the tree.
  void ForEachOther(const auto& visit) {
    for (uint32_t index = FirstFree(0); index < callees_.size(); index = FirstFree(index + 1))
      visit(*callees_[index].member);
  }

 private:
  using Ranges = decltype(std::declval<Member>().prefix().calls);

  struct Callee {
    uint32_t trail_size() const { return member->trail_size(); }

    stitch::Link link;
    const Member* member = nullptr;
    Ranges calls;
    uint32_t next_free = 0;  // Its own index until it is taken.
  };
  struct Caller {
    Ranges calls;
    int depth = 0;
  };

  void SortCallees(const auto& rank) {
    std::ranges::sort(callees_, [&](const Callee& a, const Callee& b) {
      if (OrderOf(a.link) != OrderOf(b.link)) return OrderOf(a.link) < OrderOf(b.link);
      return std::pair(a.member->role, rank(*a.member)) <
             std::pair(b.member->role, rank(*b.member));
    });
    for (uint32_t index = 0; Callee & callee : callees_) callee.next_free = index++;
  }

  // It shortens the paths that it walks, so calls that overlap do not take quadratic time.
  uint32_t FirstFree(uint32_t index) {
    while (index < callees_.size() && callees_[index].next_free != index) {
      uint32_t& next = callees_[index].next_free;
      if (next < callees_.size()) next = callees_[next].next_free;
      index = next;
    }
    return index;
  }

  // Takes the callees that begin within [first, last], or that have its stream. False if a limit
  // was in the way.
  bool Attach(CallRef call, stitch::Link first, uint32_t last) {
    const int depth = callers_[call.node].depth + 1;
    if (depth > kMaxDepth) return false;
    const auto order = [](const Callee& callee) { return OrderOf(callee.link); };
    const stitch::Link from = {first.connection,
                               link_time::StreamOf(first) != 0 ? 0 : first.position};
    uint32_t index =
        std::ranges::lower_bound(callees_, OrderOf(from), {}, order) - callees_.begin();
    while ((index = FirstFree(index)) < callees_.size()) {
      Callee& callee = callees_[index];
      const bool by_stream = MeetByStream(first, callee.link);
      if (callee.link.connection != first.connection || (!by_stream && callee.link.position > last))
        break;
      if (by_stream
              ? callee.link.stream != first.stream
              : callee.link.position < first.position || !link_time::MayMeet(first, callee.link)) {
        ++index;
        continue;
      }
      const Member& member = *callee.member;
      bytes_ += member.bytes();
      if (tree_.branches.size() == kMaxTreeHops || bytes_ > kMaxTreeBytes) return false;
      callee.next_free = ++index;
      if (member.older || member.role == Role::kOpen) tree_.in_one_window = false;
      tree_.branches.emplace_back() = {member.hop, call.node, call.call,
                                       member.role == Role::kOpen};
      callers_.emplace_back() = {callee.calls, depth};
      if (by_stream) break;
    }
    return true;
  }

  void AttachTrails() {
    // A late host may yet bring a trail.
    tree_.in_one_window = false;
    for (Caller& caller : callers_) caller.depth = 0;
    for (uint32_t node = 0; node < callers_.size(); ++node) {
      const int depth = callers_[node].depth;
      ForEachLead(callers_[node].calls, depth, [&](stitch::Link lead, uint32_t index) {
        const Callee* trail = FindTrail(std::span<const Callee>(callees_), lead);
        if (trail == nullptr || tree_.trails.size() == kMaxTreeTrails) return;
        tree_.trails.push_back({trail->member->hop, node, index});
        callers_.push_back({trail->calls, depth + 1});
      });
    }
  }

  Result tree_;
  std::vector<Callee> callees_;  // By link.
  std::vector<Caller> callers_;  // One for each branch.
  size_t bytes_ = 0;
};

}  // namespace stitch::join
