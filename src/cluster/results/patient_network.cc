#include "cluster/results/patient_network.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace stitch::results {
namespace {

constexpr std::string_view kThere = "peer.results.there";
constexpr Nanos kWatchPeriod = 125 * kMillisecond;

}  // namespace

PatientNetwork::PatientNetwork(Loop& loop, Network& network) : loop_(loop), network_(network) {
  network.Handle(kThere, [](const Message&, const Respond& respond) { respond({}); });
}

void PatientNetwork::Call(const std::string& address, Lane lane, std::string_view method,
                          Message request, Nanos timeout, Done done) {
  nodes_[address].calls[++calls_] = {std::move(done), timeout, loop_.Steady()};
  network_.Call(address, lane, method, std::move(request), kMostTimeouts * timeout,
                [this, address, id = calls_](std::optional<Message> reply) {
                  if (reply) Hear(address);
                  const auto call = nodes_[address].calls.extract(id);
                  if (call) call.mapped().done(std::move(reply));
                });
  Watch();
}

void PatientNetwork::Hear(const std::string& address) {
  const Nanos now = loop_.Steady();
  for (auto& [id, call] : nodes_[address].calls) call.heard_at = now;
}

void PatientNetwork::Watch() {
  if (std::exchange(watching_, true)) return;
  loop_.After(kWatchPeriod, [this] {
    watching_ = false;
    std::erase_if(nodes_, [](auto& one) { return one.second.calls.empty() && !one.second.asked; });
    const Nanos now = loop_.Steady();
    for (auto& [address, node] : nodes_) {
      Nanos timeout = INT64_MAX;
      for (const auto& [id, call] : node.calls) {
        if (now - call.heard_at >= call.timeout / 5) timeout = std::min(timeout, call.timeout);
      }
      if (timeout != INT64_MAX && !std::exchange(node.asked, true)) Ask(address, timeout);
    }
    if (!nodes_.empty()) Watch();
  });
}

void PatientNetwork::Ask(const std::string& address, Nanos timeout) {
  const auto answered = [this, address](const std::optional<Message>& reply) {
    nodes_[address].asked = false;
    if (reply) return Hear(address);
    std::vector<Done> failed;
    std::erase_if(nodes_[address].calls, [&, now = loop_.Steady()](auto& one) {
      const bool silent = now - one.second.heard_at >= one.second.timeout;
      if (silent) failed.push_back(std::move(one.second.done));
      return silent;
    });
    for (const Done& done : failed) done(std::nullopt);
  };
  network_.Call(address, Lane::kControl, kThere, {}, timeout - timeout / 5, answered);
}

}  // namespace stitch::results
