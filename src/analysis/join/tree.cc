#include "analysis/join/tree.h"

#include "base/core/hash.h"

namespace stitch::join {

uint64_t Tree::Fingerprint() const {
  auto print = static_cast<uint64_t>(origin);
  for (const Branch& branch : branches) {
    const uint64_t place = (uint64_t{branch.parent} << 32 | branch.call) * 2 + branch.open;
    print = Mix(print + place + branch.hop.Fingerprint());
  }
  for (const Trail& trail : trails) {
    print = Mix(print + (uint64_t{trail.parent} << 32 | trail.lead) + trail.hop.Fingerprint());
  }
  for (const CallRef call : lost) print = Mix(print + (uint64_t{call.node} << 32 | call.call));
  return print;
}

}  // namespace stitch::join
