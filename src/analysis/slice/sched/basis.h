// What a wait's kind and holder rest on. Rules propose those, and this table says how sure they
// are.
#pragma once

#include "analysis/graph/hop.h"

namespace stitch::slice {

enum class Basis : uint8_t {
  kRecorded,     // A switch, a sleep call, a lock's word and its release, or a runtime's own data.
  kTimeOut,      // Only its time limit ended it. It may have been for something that never came.
  kSignal,       // A signal ended a poll, and nothing shows that both were a database's sessions.
  kThaw,         // A thaw ended a sleep, and no event tells when the freeze began.
  kMeanwhile,    // Its process lost a server, or had a full pool, at the time.
  kBeforeTimer,  // A timer followed the call, and may be all that the request awaited.
  kForAPart,     // The holder let the lock go in the wait. Others may have had it too, or before.
};

struct Sureness {
  Evidence kind;
  Evidence holder;
};

constexpr Sureness SurenessOf(Basis basis) {
  using enum Evidence;
  switch (basis) {
    case Basis::kRecorded:
      return {kProven, kProven};
    case Basis::kForAPart:
      return {kProven, kInferred};
    default:
      return {kInferred, kProven};
  }
}

}  // namespace stitch::slice
