#include "lab/fleet/truth.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "trace/event/endpoint.h"

namespace stitch::fleet {
namespace {

using nlohmann::json;

json Describe(const Options& options, const Host& ledger) {
  const auto at = [&](double part) {
    return options.start + static_cast<Nanos>(part * static_cast<double>(options.duration));
  };
  json line{{"type", "incident"},
            {"share", 1},  // Nothing else changes in a simulated fleet.
            {"from_ns", at(options.incident_from)},
            {"to_ns", at(options.incident_to)}};
  if (options.incident == Incident::kStall) {
    line.update({{"name", "stall"}, {"tier", "order"}, {"kind", "sleep"}});
    return line;
  }
  line.update({{"name", "slow disk"}, {"tier", "ledger"}, {"host", ledger.name}, {"kind", "disk"}});
  if (options.incident == Incident::kLock) {
    line.update({{"name", "compaction"},
                 {"kind", "lock"},
                 {"lock", fmt::format("{:#x}", ledger.locks[0].address)},
                 {"holder",
                  {{"host", ledger.name},
                   {"thread", ledger.compactor.info.name},
                   {"tid", ledger.compactor.info.tid}}}});
  }
  return line;
}

}  // namespace

Truth::Truth(const Options& options, const Fleet& fleet, std::ostream* out)
    : out_(out), every_(options.truth_every) {
  if (out_ == nullptr) return;
  *out_ << json{{"type", "truth"}, {"version", 1}} << '\n';
  if (every_ > 1) *out_ << json{{"type", "sampled"}} << '\n';
  if (options.incident != Incident::kNone)
    *out_ << Describe(options, *fleet.tiers[kLedger].hosts[0]) << '\n';
}

void Truth::AddHop(const Hop& hop, Nanos end) {
  if (out_ == nullptr || hop.request % every_ != 0) return;
  const Host& host = *hop.host;
  *out_ << json{{"type", "hop"},
                {"request", hop.request},
                {"hop", hop.number},
                {"parent", hop.parent != nullptr ? json(hop.parent->number) : json()},
                {"host", host.name},
                {"tier", kTierNames[host.tier]},
                {"client", EndpointText(hop.connection.client)},
                {"server", EndpointText(host.address)},
                {"start_mono_ns", host.clock.Mono(hop.start)},
                {"end_mono_ns", host.clock.Mono(end)}}
        << '\n';
}

}  // namespace stitch::fleet
