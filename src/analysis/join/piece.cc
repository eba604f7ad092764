#include "analysis/join/piece.h"

#include "analysis/graph/fields.h"

namespace stitch {

PieceHead& PieceHead::operator+=(const PieceHead& other) {
  digest += other.digest;
  requests += other.requests;
  ledger += other.ledger;
  latencies += other.latencies;
  return *this;
}

void PieceHead::Encode(WireWriter& out) const {
  out.Fixed(digest);
  out.Varint(requests);
  EncodeLedger(ledger, out);
  latencies.Encode(out);
}

PieceHead PieceHead::Decode(WireReader& in) {
  return {in.Fixed<uint64_t>(), in.Varint(), DecodeLedger(in), EntryLatencies::Decode(in)};
}

}  // namespace stitch
