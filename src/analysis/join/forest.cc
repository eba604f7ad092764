#include "analysis/join/forest.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "analysis/join/columns.h"
#include "analysis/join/keys.h"
#include "base/core/error.h"
#include "base/core/give_way.h"

namespace stitch::join {
namespace {

constexpr size_t kCachedLabelBytes = 128 << 10;
// How far ahead of the one in hand hops are fetched. The last is repeated so many times.
constexpr size_t kMembersAhead = 16;

[[noreturn]] void Damaged() { throw Error("the hops of some requests are wrongly numbered"); }

}  // namespace

Forest::Forest(std::span<const std::string_view> bundles) {
  size_t bytes = 0;
  for (const std::string_view some : bundles) bytes += some.size();
  std::vector<Member> arrived;
  arrived.reserve(bytes / kTypicalHopBytes);
  size_t roots = 0;
  for (size_t i = 0; i < bundles.size(); ++i) {
    reader_.Read(bundles[i], [&](PackedHop hop, uint64_t tag) {
      const auto role = RoleOfTag(tag);
      arrived.emplace_back() = {hop, static_cast<uint32_t>(RequestOfTag(tag)),
                                reader_.bundles() - 1, role};
      roots += role == Role::kRoot ? 1 : 0;
    });
  }
  many_labels_ = reader_.MemoryBytes() > kCachedLabelBytes;
  // A counting sort, in which each request's first place is kept for its root.
  starts_.resize(roots + 1);
  for (const Member& member : arrived) {
    if (member.request >= roots) Damaged();
    ++starts_[member.request + 1];
  }
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  std::vector<uint32_t> last(starts_);
  members_.resize(arrived.size() + kMembersAhead);
  for (const Member& member : arrived) {
    const bool root = member.role == Role::kRoot;
    const uint32_t place = root ? starts_[member.request] : ++last[member.request];
    if (place >= starts_[member.request + 1] || !members_[place].hop.bytes().empty()) Damaged();
    members_[place] = member;
  }
  std::fill(members_.end() - kMembersAhead, members_.end(),
            arrived.empty() ? Member() : arrived.back());
}

uint64_t Forest::HashOf(uint32_t request) const {
  const PackedHop hop = this->root(request);
  const PackedHop::Prefix root = hop.prefix();
  return hashes_checksums_ ? HashOfRoot(root.link, root.checksum)
                           : HashOfRequest(root.link, hop.low_start());
}

uint32_t Forest::Member::trail_size() const { return hop.outline().request_size; }

Tree& Forest::Link(uint32_t request) {
  Member& first = members_[starts_[request]];
  Prefetch(&first);
  builder_.Begin();
  for (const Member& member : MembersOf(request).subspan(1)) {
    Prefetch(&member);
    builder_.Add(member);
  }
  Tree& tree = builder_.Link(first, [this](const Member& member) { return TieBreak(member); });
  tree.hash = HashOf(request);
  first.counts_partly = !tree.left_out.empty();
  return tree;
}

// A request's hops came from many hosts, so they are far from each other, and so are their labels.
// Each link of the chain to those is fetched some hops sooner than the next.
void Forest::Prefetch(const Member* member) const {
  member[kMembersAhead].hop.Prefetch();
  if (!many_labels_) return;
  member[kMembersAhead].hop.labels().Prefetch();
  member[kMembersAhead / 2].hop.PrefetchLabels();
  member[kMembersAhead / 4].hop.PrefetchPlace();
}

// The order must survive storage, which shortens the checksum.
std::pair<uint64_t, uint64_t> Forest::TieBreak(const Member& member) const {
  const PackedHop& hop = member.hop;
  if (ties_by_fingerprint_) return {0, hop.Fingerprint()};
  return {hashes_checksums_ ? HashAfterChecksum(hop) : PrecedenceOf(hop), hop.Fingerprint()};
}

void Forest::Copy(std::span<const uint32_t> requests, WireWriter& out) const {
  ColumnWriter writer(2 * requests.size() > size());
  for (const uint32_t request : requests) {
    GiveWay();
    for (const Member& member : MembersOf(request)) {
      (&member)[kMembersAhead].hop.Prefetch();
      writer.Add(member.hop, member.role, member.bundle);
      if (member.counts_partly) writer.KeepChecksumsApart();
    }
  }
  writer.Finish(out);
}

}  // namespace stitch::join
