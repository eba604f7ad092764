#include "analysis/join/topology.h"

#include <algorithm>

#include "analysis/graph/fields.h"
#include "analysis/join/keys.h"

namespace stitch {
namespace {

using Fact = Topology::Fact;

// The facts that may hold about a hop's service.
class Service {
 public:
  explicit Service(const Hop& hop)
      : key_(HashBytes(hop.tier, hop.server.port)), client_(hop.client) {}

  Fact Called() const { return Mix(key_, 1); }
  Fact Entered() const { return Mix(key_, 2); }
  Fact CalledByClient() const { return Mix(key_, join::ServerKey({client_.address})); }

 private:
  uint64_t key_;
  const Endpoint& client_;
};

}  // namespace

bool Topology::ExpectsCaller(const Hop& hop) const {
  // With nothing learned yet, a hop that ends with its window may have a caller in the next.
  constexpr Nanos kEdge = 20 * kMillisecond;
  if (recent_.empty() && older_.empty()) {
    const Nanos end = WrappingSum(hop.end, hop.clock_offset);
    return end % kWindowLength >= kWindowLength - kEdge;
  }
  const Service service(hop);
  return Has(service.Called()) && (!Has(service.Entered()) || Has(service.CalledByClient()));
}

bool Topology::IsTraced(const Endpoint& server) const { return Has(join::ServerKey(server)); }

std::vector<Fact> Topology::All() const {
  std::vector<Fact> facts(recent_.begin(), recent_.end());
  std::ranges::copy_if(older_, std::back_inserter(facts),
                       [&](Fact fact) { return !recent_.contains(fact); });
  std::ranges::sort(facts);
  return facts;
}

void TopologyLearner::Add(const Request& request, bool final) {
  for (const Node& node : request.nodes) {
    const Service service(node.hop);
    if (node.parent == kNone) {
      if (final && !known_.IsRecent(service.Entered())) {
        entries_.emplace(service.Entered(), service.CalledByClient());
      }
      continue;
    }
    const Hop& caller = request.nodes[node.parent].hop;
    // A caller on the same host is never later than its callee.
    if (caller.host == node.hop.host) continue;
    Note(join::ServerKey(caller.calls[node.call].server));
    Note(service.Called());
    Note(service.CalledByClient());
  }
}

void TopologyLearner::Note(Fact fact) {
  if (!known_.IsRecent(fact)) found_.insert(fact);
}

std::vector<Fact> TopologyLearner::Finish() {
  // A root whose client is a traced host says nothing: its caller's events may have been lost.
  for (const auto& [entered, called] : std::exchange(entries_, {})) {
    if (!known_.Has(called) && !found_.contains(called)) found_.insert(entered);
  }
  std::vector<Fact> facts(found_.begin(), found_.end());
  found_.clear();
  std::ranges::sort(facts);
  return facts;
}

}  // namespace stitch
