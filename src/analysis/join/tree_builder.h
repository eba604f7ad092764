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

// A Member has `hop`, `role`, `prefix()` with its `link` and `calls`,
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

  static constexpr size_t kFewCallees = 8;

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
    const auto before = [&](const Callee& a, const Callee& b) {
      if (OrderOf(a.link) != OrderOf(b.link)) return OrderOf(a.link) < OrderOf(b.link);
      return std::pair(a.member->role, rank(*a.member)) <
             std::pair(b.member->role, rank(*b.member));
    };
    if (callees_.size() > kFewCallees ? !std::ranges::is_sorted(callees_, before) : !SortFew())
      std::ranges::sort(callees_, before);
    for (uint32_t index = 0; Callee & callee : callees_) callee.next_free = index++;
  }

  // Connections are in random order, so this has no branch that depends on them. False, with
  // nothing changed, if two have one link.
  bool SortFew() {
    if (callees_.size() < 2) return true;
    sorted_.resize(callees_.size());
    uint32_t places = 0;
    for (const Callee& callee : callees_) {
      const uint32_t place = CountBefore(callee.link);
      places |= 1U << place;
      sorted_[place] = callee;
    }
    if (places + 1 != 1U << callees_.size()) return false;
    callees_.swap(sorted_);
    return true;
  }

  [[gnu::always_inline]] uint32_t CountBefore(stitch::Link link) const {
    uint32_t count = 0;
#pragma nounroll
    for (const Callee& callee : callees_) count += OrderOf(callee.link) < OrderOf(link);
    return count;
  }

  // The first callee that is not before `link`.
  [[gnu::always_inline]] uint32_t LowerBound(stitch::Link link) {
    if (callees_.size() <= kFewCallees) return CountBefore(link);
    const auto order = [](const Callee& callee) { return OrderOf(callee.link); };
    // A long series of calls is mostly on one connection.
    const uint32_t next = ++last_found_;
    if (next < callees_.size() && order(callees_[next - 1]) < OrderOf(link) &&
        order(callees_[next]) >= OrderOf(link))
      return next;
    return last_found_ =
               std::ranges::lower_bound(callees_, OrderOf(link), {}, order) - callees_.begin();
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
    const stitch::Link from = {first.connection,
                               link_time::StreamOf(first) != 0 ? 0 : first.position};
    uint32_t index = LowerBound(from);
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
      tree_.branches.emplace_back() = {member.hop, call.node, call.call,
                                       member.role == Role::kOpen};
      callers_.emplace_back() = {callee.calls, depth};
      if (by_stream) break;
    }
    return true;
  }

  void AttachTrails() {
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
  std::vector<Callee> sorted_;
  uint32_t last_found_ = 0;
  std::vector<Caller> callers_;  // One for each branch.
  size_t bytes_ = 0;
};

}  // namespace stitch::join
