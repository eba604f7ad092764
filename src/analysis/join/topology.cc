#include "analysis/join/topology.h"

#include <algorithm>

#include "analysis/graph/attendance.h"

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
  Fact CalledByClient() const { return Mix(key_, ServerKey({client_.address})); }
  Fact EnteredByClient() const { return Mix(CalledByClient(), 2); }

 private:
  uint64_t key_;
  const Endpoint& client_;
};

// That a traced host has this address.
Fact Inside(const Endpoint& endpoint) { return Mix(ServerKey({endpoint.address}), 3); }

}  // namespace

bool Topology::IsTraced(const Endpoint& server) const { return Has(ServerKey(server)); }

std::vector<Fact> Topology::All() const {
  std::vector<Fact> facts(recent_.begin(), recent_.end());
  std::ranges::copy_if(older_, std::back_inserter(facts),
                       [&](Fact fact) { return !recent_.contains(fact); });
  std::ranges::sort(facts);
  return facts;
}

bool TopologyLearner::MayHaveCaller(const Hop& hop) const {
  const Service service(hop);
  // A missing host may have begun to call it only since it was last joined.
  if (known_.Has(Inside(hop.client)) && !known_.Has(service.EnteredByClient())) return true;
  if (!known_.Has(service.Entered())) return strangers_ || known_.Has(service.Called());
  return known_.Has(service.CalledByClient());
}

void TopologyLearner::Add(const Request& request, bool final) {
  for (const Node& node : request.nodes) {
    const Service service(node.hop);
    // While hosts are missing a root can only renew its facts, and so must those that they limit.
    const auto is_news = [&](Fact fact) {
      return !known_.IsRecent(fact) && (final || known_.Has(fact));
    };
    const auto note_address = [&](const Endpoint& endpoint) {
      if (endpoint.port != 0 && is_news(Inside(endpoint))) found_.insert(Inside(endpoint));
    };
    note_address(node.hop.server);
    if (node.parent == kNone) {
      if (is_news(service.Entered())) {
        entries_.emplace(service.Entered(), service.CalledByClient());
      }
      if (is_news(service.EnteredByClient())) {
        visits_.emplace(service.EnteredByClient(), Inside(node.hop.client));
      }
      continue;
    }
    note_address(node.hop.client);
    const Hop& caller = request.nodes[node.parent].hop;
    Note(service.Called());
    // A caller on the same host is missing only from the last window that a late host has sent.
    // That is too seldom to hold back the roots of a service that takes requests from outside.
    if (caller.host == node.hop.host) continue;
    Note(ServerKey(caller.calls[node.call].server));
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
  // Clients from outside are too many to keep.
  for (const auto& [visit, inside] : std::exchange(visits_, {})) {
    if (known_.Has(inside) || found_.contains(inside)) found_.insert(visit);
  }
  std::vector<Fact> facts(found_.begin(), found_.end());
  found_.clear();
  std::ranges::sort(facts);
  return facts;
}

}  // namespace stitch
