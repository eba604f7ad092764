#include "analysis/join/remainder.h"

#include "analysis/graph/fields.h"
#include "analysis/join/concatenation.h"
#include "base/core/version.h"

namespace stitch::join {
namespace {

constexpr uint8_t kVersion = 3;

auto SectionsOf(auto& all) {
  return std::array{&all.servers,   &all.untraced, &all.probes,   &all.open_calls,
                    &all.guards,    &all.bundles,  &all.trails,   &all.attendances,
                    &all.sightings, &all.uses,     &all.specimens};
}

}  // namespace

Remainder Remainder::Decode(std::string_view bytes) {
  WireReader in(bytes);
  ExpectVersion(in, kVersion, "the remainder of a window");
  Remainder remainder;
  remainder.ledger = DecodeLedger(in);
  for (std::string_view* section : SectionsOf(remainder)) *section = in.String();
  return remainder;
}

Bytes RemainderWriter::Finish() const {
  Concatenation out;
  out.fields().Fixed(kVersion);
  EncodeLedger(ledger, out.fields());
  for (const WireWriter* section : SectionsOf(*this)) out.String(section->view());
  return out.Finish();
}

}  // namespace stitch::join
