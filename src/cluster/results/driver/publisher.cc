#include "cluster/results/driver/publisher.h"

#include "base/core/hash.h"

namespace stitch::results {
namespace {

constexpr Nanos kPeriod = 1 * kSecond;

}  // namespace

// A lost call is made good by the next one, or by the meta store.
void Publisher::Poke() {
  const Catalogs& catalogs = context_.catalogs;
  const std::pair versions(catalogs.sealed.version(), catalogs.provisional.version());
  const auto before = std::exchange(versions_, versions);
  const Nanos now = context_.loop.Steady();
  if (before == versions && now < due_) return;
  due_ = now + kPeriod;
  wire::PublishRequest request;
  if (before.first != versions.first || before == versions) {
    request.set_sealed(SerializeCatalog(catalogs.sealed));
  }
  *request.mutable_provisional() = catalogs.provisional;
  request.set_conditions(conditions_);
  *request.mutable_forecast() = forecast_;
  const pb::ControlState& state = context_.view.state();
  const auto members = std::ranges::count(state.members(), false, &pb::Member::draining);
  request.set_too_few_disks(members - cramped_ < CopiesOf(state));
  const std::vector<std::string> addresses = LiveAddresses(state, false);
  CallAll(context_.network, kPublish, ToEach(addresses, request), kPeriod,
          [this, addresses](const auto& replies) { Hear(addresses, replies); });
}

void Publisher::Hear(const std::vector<std::string>& addresses,
                     const Replies<wire::PublishReply>& replies) {
  conditions_ = 0;
  cramped_ = 0;
  forecast_.Clear();
  const size_t slow =
      std::ranges::count_if(replies.each, [](const auto& reply) { return reply.head.slow(); });
  std::erase_if(context_.nodes,
                [&](auto& one) { return std::ranges::count(addresses, one.first) == 0; });
  for (auto address = addresses.begin(); const auto& [reply, parts] : replies.each) {
    const bool unfit = reply.unfit() || (reply.slow() && AreFew(slow, addresses.size()));
    if (unfit) context_.unfit.insert(*address);
    if (!unfit && reply.error().empty()) context_.unfit.erase(*address);
    if (reply.error().empty()) context_.nodes[*address] = reply.means();
    ++address;
    want_(reply.wanted());
    cramped_ += reply.cramped();
    if (const wire::Forecast& own = reply.forecast(); own.summaries() != 0) {
      if (forecast_.summaries() == 0) forecast_ = own;
      forecast_.set_graphs(std::min(forecast_.graphs(), own.graphs()));
      forecast_.set_summaries(std::min(forecast_.summaries(), own.summaries()));
    }
    conditions_ = Mix(conditions_, reply.error().empty() ? reply.condition() : UINT64_MAX);
  }
}

}  // namespace stitch::results
