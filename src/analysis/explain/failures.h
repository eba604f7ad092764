// Where new failures begin, and in what way.
#pragma once

#include <optional>
#include <vector>

#include "analysis/explain/profile.h"

namespace stitch {

// A second suspect, which no request can tell from the culprit.
struct Rival {
  enum Doubt : uint8_t {
    kNone,
    kUnseenStatus,  // The culprit may pass on this callee's errors, which do not show.
    kNewCallee,  // It may fail for this callee, which only failing hops call and which says `code`.
    kOnlyReports,  // Only failing hops of this caller call the culprit, perhaps to report that.
    kMayIgnoreIt,  // This caller goes on after the culprit's error, and none of its hops succeeds.
    kFailsWithIt,  // None does, and nothing shows that this caller heeds the culprit's error.
  };

  Doubt doubt = kNone;
  std::string_view name{};  // A tier or an address.
  Code code = 0;

  auto operator<=>(const Rival&) const = default;
};

// A tier or an untraced peer that fails by itself, and not because something that it calls does.
// What is not the same for most of its failures is left empty.
struct Culprit {
  double share = 0;       // Of the new failures.
  std::string_view tier;  // Empty for an untraced peer.
  std::string_view host{};
  std::string_view peer{};  // The address, if no hop served those calls.
  bool more_peers = false;  // It is only the first of several.
  std::string_view caller{};
  std::string_view operation{};
  Outcome outcome = Outcome::kUnknown;
  Code code = 0;
  bool only_slow = false;  // It answers, but so late that a call further up is given up.
  std::optional<Window> last_answer{};  // If a traced server at `peer` has given none since.
  std::optional<RequestId> example{};
  Reason shortage = Reason::kNone;  // What it ran out of.
  std::string_view lost_peer{};     // An address that had begun to refuse its connections.
  Rival rival{};
};

inline bool IsSame(const Culprit& a, const Culprit& b) {
  return a.tier == b.tier && (!a.tier.empty() || a.peer == b.peer);
}

struct Failures {
  bool Names(const Culprit& culprit) const;

  std::string_view endpoint;  // If one has most of the rise. The shares are then its own.
  double range = 0;           // The share of requests that failed.
  double baseline = 0;
  std::string_view tier;          // Where most of them began,
  std::string_view host;          // and if they began on one host.
  Code code = 0;                  // That of most of them.
  std::vector<Culprit> culprits;  // Largest first.
  // Their callees are as ever. They were left when others failed, report on those, or only make up
  // more of the calls.
  bool only_an_echo = false;
};

// With Fate::kRefused it tells of refusals, and else of errors and drops. `at` is a tier or a peer
// whose failures are to be explained, instead of the requests' own. As a route, it stands for
// the calls that the tier makes. Without `time_outs`, a request whose client gave up is no failure,
// as up to 0.4.0. The `lead_up` lies between the two periods.
Failures DescribeFailures(const Period& range, const Period& baseline, Fate fate = Fate::kError,
                          std::string_view at = {}, bool time_outs = true,
                          const Period* lead_up = nullptr);

}  // namespace stitch
