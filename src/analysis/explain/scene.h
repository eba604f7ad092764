// What sums cannot tell of a wait, but the requests that were there at the same time can.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "analysis/explain/owner.h"

namespace stitch {

// Requests that passed one host, with all that ended from `from` on until the slowest of them did.
struct Scene {
  std::span<const Request> requests;
  Nanos from = 0;  // Cluster time.
};

// What kept the thread, or the lock's holder, that requests waited for.
struct Blocker {
  enum Held : uint8_t { kLoop, kWorker, kLock, kPlace };
  struct Awaited {  // One of: a traced server, an address, or another process on the host.
    std::string tier{};
    std::string host{};
    std::string address{};
    std::string process{};

    auto operator<=>(const Awaited&) const = default;
  };

  Held held = kWorker;
  std::string tier{};
  std::string host{};
  Kind doing = Kind::kUnknown;
  Awaited awaited{};
  std::string victim{};    // The endpoint with most of the waiting, if one has.
  std::string endpoint{};  // Of the requests that it was working for. Empty if they are not known.
  Nanos each = 0;          // How long one of those kept it.
  std::string_view function{};  // Where those were seen in that tier, as in a Located.
  std::string_view entry{};
};
std::optional<Blocker> FindBlocker(const Scene& scene, const Place& wait);

// A limit on a host's concurrent calls to one tier, or else address, whatever sets it.
struct Ceiling {
  std::string tier;
  std::string callee;
  int calls = 0;
};
std::optional<Ceiling> FindCeiling(const Scene& scene, const Place& wait);

// The request's own wait, in whose place the step stands, or else that step.
inline const Step& FeltStep(const Request& request, const Step& step) {
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): steps belong to their request.
  return step.behind == kNone ? step : FeltStep(request, request.waits[step.behind]);
}

// The first hop that served a call, or null.
const Node* CalleeOf(const Request& request, uint32_t node, uint32_t call);
// Its tier, or else the call's address.
std::string CalleeName(const Request& request, uint32_t node, uint32_t call);

}  // namespace stitch
