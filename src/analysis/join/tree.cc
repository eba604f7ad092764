#include "analysis/join/tree.h"

#include "base/core/hash.h"

namespace stitch::join {

uint64_t HashAfterChecksum(PackedHop hop) {
  return HashBytes({hop.prefix().calls.begin(), hop.bytes().end()});
}

uint64_t PrecedenceOf(PackedHop hop) {
  const uint32_t place = hop.labels()[WireReader(hop.references()).Varint()].hash;
  return HashAfterChecksum(hop) >> 32 << 32 | place;
}

uint64_t FingerprintOf(const Tree& tree) {
  auto print = static_cast<uint64_t>(tree.origin);
  for (const Tree::Branch& branch : tree.branches) {
    const uint64_t place = (uint64_t{branch.parent} << 32 | branch.call) * 2 + branch.open;
    print = Mix(print + place + branch.hop.Fingerprint());
  }
  for (const Tree::Trail& trail : tree.trails) {
    print = Mix(print + (uint64_t{trail.parent} << 32 | trail.lead) + trail.hop.Fingerprint());
  }
  for (const CallRef call : tree.lost) print = Mix(print + (uint64_t{call.node} << 32 | call.call));
  return print;
}

}  // namespace stitch::join
