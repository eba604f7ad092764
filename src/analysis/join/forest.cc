#include "analysis/join/forest.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "analysis/join/columns.h"
#include "analysis/join/keys.h"
#include "analysis/join/trails.h"
#include "base/core/error.h"

namespace stitch::join {
namespace {

constexpr size_t kCachedLabelBytes = 128 << 10;
// How far ahead of the one in hand hops are fetched. The last is repeated so many times.
constexpr size_t kMembersAhead = 16;

[[noreturn]] void Damaged() { throw Error("the hops of some requests are wrongly numbered"); }

}  // namespace

Forest::Forest(std::span<const std::string_view> bundles, size_t older) {
  size_t bytes = 0;
  for (const std::string_view some : bundles) bytes += some.size();
  std::vector<Member> arrived;
  arrived.reserve(bytes / kTypicalHopBytes);
  size_t roots = 0;
  for (size_t i = 0; i < bundles.size(); ++i) {
    reader_.Read(bundles[i], [&](PackedHop hop, uint64_t tag) {
      const auto role = static_cast<Role>(tag % 3);
      arrived.emplace_back() = {hop, static_cast<uint32_t>(tag / 3), reader_.bundles() - 1, role,
                                i < older};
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
  const uint64_t rest = hashes_checksums_
                            ? root.checksum
                            : uint64_t{link_time::StreamOf(root.link)} << 32 | hop.low_start();
  const uint64_t hash = Mix(Mix(root.link.connection, root.link.position), rest);
  return hash - hash % kShards + ShardOf(root.link.connection);
}

Tree& Forest::Link(uint32_t request) {
  Member& first = members_[starts_[request]];
  Prefetch(&first);
  SortCallees(request);
  const PackedHop::Prefix root = first.hop.prefix();
  tree_.hash = HashOf(request);
  tree_.branches.resize(1);
  tree_.branches[0] = {first.hop};
  tree_.in_one_window = !first.older;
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
  first.counts_partly = !tree_.left_out.empty();
  return tree_;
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
std::tuple<Role, uint64_t, uint64_t> Forest::TieBreak(const Member& member) const {
  const PackedHop& hop = member.hop;
  const std::string_view after_checksum(hop.prefix().calls.begin(), hop.bytes().end());
  return {member.role, ties_by_fingerprint_ ? 0 : HashBytes(after_checksum), hop.Fingerprint()};
}

void Forest::SortCallees(uint32_t request) {
  callees_.clear();
  for (const Member& member : MembersOf(request).subspan(1)) {
    Prefetch(&member);
    const PackedHop::Prefix prefix = member.hop.prefix();
    callees_.emplace_back() = {prefix.link, &member, prefix.calls};
  }
  std::ranges::sort(callees_, [&](const Callee& a, const Callee& b) {
    if (OrderOf(a.link) != OrderOf(b.link)) return OrderOf(a.link) < OrderOf(b.link);
    return TieBreak(*a.member) < TieBreak(*b.member);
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
  const stitch::Link from = {first.connection,
                             link_time::StreamOf(first) != 0 ? 0 : first.position};
  uint32_t index = std::ranges::lower_bound(callees_, OrderOf(from), {}, order) - callees_.begin();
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
  ColumnWriter writer(2 * requests.size() > size());
  for (const uint32_t request : requests) {
    for (const Member& member : MembersOf(request)) {
      (&member)[kMembersAhead].hop.Prefetch();
      writer.Add(member.hop, member.role, member.bundle);
      if (member.counts_partly) writer.KeepChecksumsApart();
    }
  }
  writer.Finish(out);
}

void Forest::CopyLatestHops(std::span<const uint32_t> requests, WireWriter& out) const {
  if (requests.empty()) return;
  std::vector<const Member*> latest;
  for (const uint32_t request : requests) {
    for (const Member& member : MembersOf(request)) {
      if (!member.older && member.role != Role::kOpen) latest.push_back(&member);
    }
  }
  // In the order in which they came, each bundle's labels are written once.
  std::ranges::sort(latest, {}, [](const Member* member) {
    return std::pair(member->bundle, member->hop.bytes().data());
  });
  BundleWriter writer(out);
  for (const Member* member : latest) writer.Add(member->hop, 0);
  writer.End();
}

}  // namespace stitch::join
