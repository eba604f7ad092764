#pragma once

#include <cstdint>

#include "analysis/graph/ledger.h"
#include "analysis/join/tree.h"
#include "trace/event/window.h"

namespace stitch::join {

// Why a hop is wanted. From kBook on, it is to be booked as unmatched, for one reason each.
enum Purpose : uint8_t {
  kRoot,
  kCallee,
  kOpen,  // A pull for this claims nothing, since it is made under an open hop.
  kDrop,  // The hop was settled before a restart.
  kKeep,  // It waits under a call that is still open, and must not expire.
  kBook,
};
constexpr bool IsBooking(Purpose purpose) { return purpose >= kBook; }
constexpr Purpose BookAs(Unmatched reason) {
  return static_cast<Purpose>(kBook + static_cast<uint8_t>(reason));
}
constexpr Unmatched ReasonOf(Purpose purpose) { return static_cast<Unmatched>(purpose - kBook); }

constexpr Role RoleOf(Purpose purpose) {
  return purpose == kRoot ? Role::kRoot : purpose == kOpen ? Role::kOpen : Role::kCallee;
}

// Where a request is planned.
struct RootPlace {
  uint32_t linker = 0;
  uint32_t index = 0;  // Among that linker's requests of one window.
};

// Asks a connection's linker for the callees of a call.
struct Pull {
  struct Context {
    Window call_window = 0;
    Window window = 0;  // The request's.
    Purpose purpose = kCallee;
    uint8_t depth = 0;
    bool operator==(const Context&) const = default;
  };
  CallRange call;
  RootPlace root;
  Context context;
};

}  // namespace stitch::join
