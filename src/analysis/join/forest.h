#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>
#include <tuple>
#include <vector>

#include "analysis/graph/bundle.h"
#include "analysis/join/tree.h"
#include "analysis/join/tree_builder.h"

namespace stitch::join {

// For reserving memory.
inline constexpr size_t kTypicalHopBytes = 64;

// Some requests of one window, in the bundles that their hops came in.
//
// A tree does not depend on the order or the bundles in which its hops came. All throws Error.
class Forest {
 public:
  // The bytes must outlive it.
  explicit Forest(std::span<const std::string_view> bundles);

  uint32_t size() const { return starts_.size() - 1; }
  PackedHop root(uint32_t request) const { return members_[starts_[request]].hop; }
  // For requests that version 3 or older stored, where hops with one link had another order.
  void BreakTiesByFingerprint() { ties_by_fingerprint_ = true; }
  // For those of version 4 or older, whose ids depend on all of their roots' events.
  void HashChecksums() { hashes_checksums_ = true; }
  // With its window, the request's id.
  uint64_t HashOf(uint32_t request) const;

  // Of those that came with it, whether or not they are in its tree.
  bool AnyHop(uint32_t request, const auto& holds) const {
    return std::ranges::any_of(MembersOf(request), holds, &Member::hop);
  }

  // Valid until the next call. It is quickest to take the requests in order.
  Tree& Link(uint32_t request);

  // The columns of these requests alone, numbered by their place in the list. Each must have
  // been linked.
  void Copy(std::span<const uint32_t> requests, WireWriter& out) const;

 private:
  struct Member {
    [[gnu::always_inline]] PackedHop::Prefix prefix() const { return hop.prefix(); }
    size_t bytes() const { return hop.body().size(); }
    uint32_t trail_size() const;

    PackedHop hop;
    uint32_t request = 0;
    uint32_t bundle = 0;
    Role role = Role::kRoot;
    bool counts_partly = false;  // Link sets it on a root that leaves hops out.
  };

  std::span<const Member> MembersOf(uint32_t request) const {
    return {&members_[starts_[request]], &members_[starts_[request + 1]]};
  }
  [[gnu::always_inline]] inline void Prefetch(const Member* member) const;
  std::pair<uint64_t, uint64_t> TieBreak(const Member& member) const;

  BundleReader reader_;
  std::vector<Member> members_;   // By request: its root, and the rest as they came.
  std::vector<uint32_t> starts_;  // Of each request there, and the end.

  TreeBuilder<Member> builder_;
  bool ties_by_fingerprint_ = false;
  bool hashes_checksums_ = false;
  bool many_labels_ = false;  // More than stay in the cache.
};

}  // namespace stitch::join
