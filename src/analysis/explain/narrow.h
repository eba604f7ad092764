// Turns many owners into a few causes, each at the narrowest level that explains it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "analysis/explain/amounts.h"
#include "analysis/explain/caches.h"
#include "analysis/explain/ceased.h"
#include "analysis/explain/functions.h"
#include "analysis/explain/operations.h"
#include "analysis/explain/pools.h"
#include "analysis/explain/scene.h"
#include "analysis/explain/spread.h"

namespace stitch {

// New connections, for each hop that makes such calls.
struct Reconnects {
  std::string caller;
  std::string callee;  // A tier, or else an address.
  double baseline = 0;
  double range = 0;
  Nanos cost = 0;        // How much later each hop's calls are served.
  bool is_most = false;  // That is most of what those hops got slower by.
};

struct Cause {
  struct Calls {  // For each request.
    double baseline = 0;
    double range = 0;
    bool in_a_row = false;  // They used to overlap, and that is what changed.
    std::optional<Misses> misses{};
  };
  struct Client {  // A traced one has a tier and host, and another an address.
    std::string tier;
    std::string host;
    std::string address;
    std::string operation;
    bool idle = false;  // That has ended, and the holder is waiting for the client's next.
    bool only_suspected = false;  // That took a table's lock, and nothing later gave it back.
  };

  std::string_view tier() const { return caller.empty() ? LastTier(owner.route) : caller; }

  Owner owner;              // What the cause spans is left empty.
  std::string_view caller;  // Of an untraced peer: the tier that waited longest for it.
  double ns = 0;
  double caused = 0;    // The part of `ns` that was spent in the waits of `via`,
  double inferred = 0;  // and the part that is reached through a link which is not proven.
  double doubtful = 0;  // As in Amount.
  double joined = 0;    // The part of `caused` that was a cause of its own at first.
  double share = 0;
  double share_error = 0;  // At most, from walking only some requests' paths.
  std::vector<RequestId> examples;
  std::vector<Cause> via;
  // For a hang: how many hops are in it, and the longest wait so far.
  uint64_t open_hops = 0;
  Nanos open_ns = 0;
  std::string_view first_waiter;  // The operation of that one, if the baseline lacks it.
  std::string_view not_called;    // The tier to which they are usually passed on.
  bool at_the_back = false;       // Of a queue, as in Hang.
  // If their number or order is the cause. The owner is then the caller, its label the callee's
  // tier, and `via` is where the time of those calls went.
  std::optional<Calls> calls;
  std::optional<Pool> pool;  // For which it is the wait, or which it fills.
  Server server;             // The traced one at the owner's peer.
  std::optional<Operation> operation;
  std::optional<Client> holder_serves;
  Located where;
  Located holder_where;
  Located ahead_where;      // At the owner's `ahead`.
  Located seen;             // If the time is that of new processes: where their requests were.
  std::string waiting;      // With no `operation`, that of a lock's waiter in an example.
  std::string next_callee;  // Of a wait that names nothing: whom an example called after it.
  std::optional<CeasedCalls> ceased;
  bool by_a_job = false;  // The holder of its lock or CPU serves no request.
  // These two are of the cause's own wait, or of the heaviest in `via`.
  std::optional<Blocker> blocker;
  std::optional<Ceiling> ceiling;
  std::optional<Reconnects> reconnects;  // If they are the cause. `via` is then as for `calls`.
};

// The hosts known in each tier.
using TierHosts = std::map<std::string_view, std::set<std::string_view>>;

// Largest first. Their times add up to that of `amounts`, none of which may be negative.
std::vector<Cause> Narrow(const Amounts& amounts, const TierHosts& hosts,
                          const Spread& spread = {});

std::vector<RequestId> BestExamples(const Items& items);

}  // namespace stitch
