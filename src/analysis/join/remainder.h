// What a provisional join leaves of a window for the next join of it: docs/formats/join.md.
//
// A request that lies within one window and lacks nothing is *whole*, and is never joined again.
// All other hops are in remainders. So is a *guard* for each whole request: the few keys through
// which a late host's records could still change it. A join that finds one touched gives up.
#pragma once

#include <string_view>

#include "analysis/graph/ledger.h"
#include "base/core/bytes.h"
#include "base/core/error.h"
#include "base/core/wire.h"

namespace stitch {

// Late records touch a request that was taken for whole. Its window must be joined from the hosts'
// own records.
class Contradiction : public Error {
 public:
  static constexpr std::string_view kText = "late records change a request that seemed whole";
  Contradiction() : Error("{}", kText) {}
};

namespace join {

template <typename Section>
struct RemainderOf {
  Section servers;      // Each a ServerKey. These are traced,
  Section untraced;     // and whole requests count on these not to be, or not to be suspect guises.
  Section attendances;  // These four are as in a share.
  Section sightings;
  Section uses;
  Section specimens;
  Section probes;      // For WireReader::Fixed<Probe>.
  Section open_calls;  // For CallRange::Decode.
  Section guards;      // Each the root's link, and a string of the calls that might get a callee.
  Section bundles;     // Tagged as in a host window.
  Section trails;      // Bundles of all that the window has.
  Ledger ledger;
};

struct Remainder : RemainderOf<std::string_view> {
  // It has views into `bytes`. Throws Error.
  static Remainder Decode(std::string_view bytes);
};

struct RemainderWriter : RemainderOf<WireWriter> {
  Bytes Finish() const;
};

}  // namespace join
}  // namespace stitch
