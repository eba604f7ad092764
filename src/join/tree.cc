#include "join/tree.h"

#include "base/error.h"

namespace stitch::join {
namespace {

[[noreturn]] void Damaged() { throw Error("a stored request's links are damaged"); }

Tree::CallRef DecodeCallRef(WireReader& in, const std::vector<Tree::Branch>& branches) {
  const uint64_t node = in.Varint();
  const uint64_t call = in.Varint();
  if (node >= branches.size() || call >= branches[node].hop.calls()) Damaged();
  return {static_cast<uint32_t>(node), static_cast<uint32_t>(call)};
}

}  // namespace

void Tree::Encode(WireWriter& out) const {
  out.Fixed(hash);
  out.Varint(branches.size() - 1);
  for (const Branch& branch : branches) {
    if (branch.parent != kNone) {
      out.Varint(branch.parent);
      out.Varint(branch.call);
      out.Fixed<uint8_t>(branch.open);
    }
    out.Raw(branch.hop.bytes());
  }
  out.Varint(lost.size());
  for (const CallRef& call : lost) {
    out.Varint(call.node);
    out.Varint(call.call);
  }
}

void Tree::Decode(WireReader& in) {
  hash = in.Fixed<uint64_t>();
  const size_t callees = in.Count();
  branches.assign(1, {PackedHop::Read(in)});
  int depth = 0;
  size_t level_begin = 0;
  for (CallRef previous; branches.size() <= callees;) {
    const CallRef link = DecodeCallRef(in, branches);
    if (link.node >= level_begin) {
      level_begin = branches.size();
      ++depth;
    }
    const bool in_order =
        std::pair(previous.node, previous.call) <= std::pair(link.node, link.call);
    if (!in_order || depth > kMaxDepth) Damaged();
    previous = link;
    const bool open = in.Fixed<uint8_t>() != 0;
    branches.push_back({PackedHop::Read(in), link.node, link.call, open});
  }
  lost.resize(in.Count());
  for (CallRef& call : lost) call = DecodeCallRef(in, branches);
}

}  // namespace stitch::join
