#include "cluster/results/driver/topology_sharer.h"

#include "cluster/control/zones.h"
#include "cluster/results/calls.h"

namespace stitch::results {
namespace {

constexpr size_t kOtherCopies = 2;
constexpr Nanos kTimeout = 2 * kSecond;

}  // namespace

TopologySharer::TopologySharer(Context& context) : context_(context) {
  Serve(context.network, kShare, [this](const auto& request, const auto& respond) {
    context_.RequireOpen();
    const auto& facts = request.head.facts();
    context_.topology.Add({facts.data(), static_cast<size_t>(facts.size())});
    respond(Pack(wire::Status()));
  });
}

void TopologySharer::Poke() {
  const pb::ControlState& state = context_.view.state();
  const std::shared_ptr<const Topology>& topology = context_.topology.snapshot();
  if ((topology == shared_ && state.epoch() == epoch_) || !sharing_.Due(context_.loop.Steady()))
    return;
  shared_ = topology;
  epoch_ = state.epoch();
  std::vector<std::string> others = LiveAddresses(state, true);
  std::erase(others, context_.options.address);
  // The next coordinator is the first of them, or the first outside this zone.
  const Sites sites = StayingSites(state);
  const auto outside = std::ranges::find_if(others, [&](const std::string& address) {
    return Apart(context_.options.zone, sites.at(address));
  });
  if (outside != others.end()) std::rotate(others.begin(), outside, outside + 1);
  others.resize(std::min(others.size(), kOtherCopies));
  if (others.empty()) return;
  wire::ShareRequest request;
  for (const Topology::Fact fact : topology->All()) request.add_facts(fact);
  CallAll(context_.network, kShare, ToEach(others, request), kTimeout, [this](const auto& replies) {
    if (!replies.error.empty()) shared_.reset();
  });
}

}  // namespace stitch::results
