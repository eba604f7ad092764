#include "analysis/breakdown/breakdown.h"

#include "analysis/breakdown/removal.h"
#include "analysis/explain/frames.h"
#include "analysis/explain/shares.h"
#include "analysis/explain/verdict.h"

namespace stitch {
namespace {

constexpr size_t kMostCosts = 64;
// Shares of a request's time, from which something is listed, and from which it is split off.
constexpr double kLeastShare = 0.001;
constexpr double kOwnLine = 0.01;
// Parts of a cause's samples.
constexpr double kOwnFunction = 0.1;
constexpr double kMost = 0.6;
constexpr double kNearlyAll = 0.9;

// A verdict names only what stands out. Here every lock and peer of some weight is ranked.
std::vector<Cause> ByPlace(const Amounts& amounts, const TierHosts& hosts) {
  using Name = std::tuple<std::string_view, std::string_view, uint64_t>;
  const auto name_of = [](const Owner& owner) {
    const bool by_address = owner.kind == Kind::kLock && owner.label.empty() && owner.lock != 0;
    return by_address ? Name{"", owner.host, owner.lock} : Name{owner.label, "", 0};
  };
  std::map<Name, double> weights;
  for (const auto& [owner, amount] : amounts) weights[name_of(owner)] += amount.ns;
  const double total = Total(amounts);
  std::map<std::pair<Name, std::string_view>, Amounts> parts;
  for (const auto& each : amounts) {
    const Owner& owner = each.first;
    const bool heavy = weights[name_of(owner)] >= kLeastShare * total;
    const std::string_view caller = owner.kind == Kind::kExternal ? LastTier(owner.route) : "";
    parts[{heavy ? name_of(owner) : Name(), caller}].insert(each);
  }
  std::vector<Cause> causes;
  for (const auto& [name, part] : parts)
    std::ranges::move(Narrow(part, hosts), std::back_inserter(causes));
  std::erase_if(causes, [&](const Cause& cause) { return cause.ns < kLeastShare * total; });
  return causes;
}

Cause PartOf(Cause cause, double part, double total) {
  for (double* ns : {&cause.ns, &cause.caused, &cause.inferred}) *ns *= part;
  cause.share = cause.ns / total;
  for (Cause& wait : cause.via) wait = PartOf(wait, part, total);
  return cause;
}

// As a statement or a command is not. An endpoint says less than the function that serves it.
bool IsEndpoint(std::string_view operation) {
  return operation.substr(operation.find(' ') + 1).starts_with('/');
}

}  // namespace

Breakdown::Breakdown(const Period& period, double percentile)
    : period_(period), typical_(TypicalAround(period.profile, percentile)) {}

// Sums forget a peer that has a small part of the time. The sample shows which ones those are.
void Breakdown::NameLightPeers(std::span<const Request> sample) {
  struct Wait {
    double ns = 0;          // In a mean request.
    double named = 0;       // What the sums name of it.
    std::string_view host;  // If only one waits.
  };
  std::map<std::string_view, std::map<std::string_view, Wait>> waits;  // By tier and peer.
  for (const Request& request : sample) {
    for (const Step& step : request.path) {
      if (step.kind != Kind::kExternal) continue;
      const Hop& hop = request.nodes[step.node].hop;
      const uint32_t call = hop.segments[step.segment].call;
      if (call == kNone) continue;
      Wait& wait = waits[hop.tier][*names_.insert(EndpointText(hop.calls[call].server)).first];
      if (wait.ns == 0) wait.host = *names_.emplace(hop.host).first;
      if (wait.host != hop.host) wait.host = {};
      wait.ns += 1.0 * step.duration / sample.size();
    }
  }
  Amounts nameless;
  for (const auto& [owner, amount] : typical_.amounts) {
    if (owner.kind != Kind::kExternal) continue;
    owner.label.empty() ? void(nameless[owner] = amount)
                        : void(waits[LastTier(owner.route)][owner.label].named += amount.ns);
  }
  for (const auto& [owner, amount] : nameless) {
    auto& peers = waits[LastTier(owner.route)];
    // The sample and the sums never quite agree on a heavy one.
    std::erase_if(
        peers, [](const auto& each) { return each.second.named >= kNearlyAll * each.second.ns; });
    double all = 0;
    for (const auto& [peer, wait] : peers) all += wait.ns - wait.named;
    if (!peers.empty()) typical_.amounts.erase(owner);
    for (const auto& [peer, wait] : peers) {
      Owner named = owner;
      named.label = peer;
      if (named.host.empty()) named.host = wait.host;
      typical_.amounts[named].Add(amount, (wait.ns - wait.named) / all);
    }
  }
}

std::vector<Cause> Breakdown::ByOperation(const Cause& cause, const Profile& sample) const {
  const Owner& owner = cause.owner;
  std::map<std::string_view, double> times;
  double all = 0;
  for (const auto& [name, endpoint] : sample.endpoints) {
    for (const auto& [key, sums] : endpoint.table) {
      Nanos ns = 0;
      if (owner.kind == Kind::kExternal) {
        if (key.callee.empty() && key.peer == owner.label) ns = sums.ns;
      } else if (!IsBetweenTiers(owner) && key.callee == LastTier(owner.route)) {
        ns = sums.on_path[static_cast<size_t>(owner.kind)];
      }
      times[key.caller.empty() ? "" : key.operation] += ns;
      all += ns;
    }
  }
  const double total = Total(typical_.amounts);
  // A lock or a pool is one cause, whatever its waiters came for.
  const bool whole = IsSync(owner.kind) || HasHolder(owner) || owner.kind == Kind::kQueue;
  std::vector<Cause> parts;
  double rest = 1;
  for (const auto& [operation, ns] : times) {
    const double part = Part(ns, all) >= kNearlyAll && whole ? 1 : Part(ns, all);
    if (operation.empty() || (part < kNearlyAll && (whole || part * cause.ns < kOwnLine * total)))
      continue;
    parts.emplace_back(PartOf(cause, part, total)).operation = {operation};
    rest -= part;
  }
  if (rest * cause.ns >= kLeastShare * total) parts.push_back(PartOf(cause, rest, total));
  return parts;
}

// Largest first, and then the rest.
std::vector<Located> Breakdown::ByFunction(const Cause& cause, bool of_holder) const {
  const Bands bands = {typical_.parts.begin()->first, typical_.parts.rbegin()->first};
  Located rest{.stacks = StacksOf(cause.owner, of_holder, period_, bands, cause.ns)};
  double all = 0;
  for (const StackTime& time : rest.stacks) all += time.range;
  std::map<std::string_view, Located> functions;
  for (const StackTime& time : rest.stacks) {
    const std::string_view name = OwnFunction(time.stack);
    Located& own = functions.try_emplace(name, Located{name, "", time.stack, {}, 0}).first->second;
    own.stacks.push_back(time);
    own.part += Part(time.range, all);
  }
  std::vector<Located> parts;
  for (auto& [name, own] : functions) {
    if (name.empty() || own.part < kOwnFunction) continue;
    rest.part -= own.part;
    std::erase_if(rest.stacks,
                  [&](const StackTime& time) { return OwnFunction(time.stack) == name; });
    parts.push_back(std::move(own));
  }
  std::ranges::stable_sort(parts, std::greater(), &Located::part);
  parts.push_back(std::move(rest));
  return parts;
}

std::vector<Cost> Breakdown::Costs(std::span<const Request> sample) {
  for (const Request& request : sample) of_sample_.Add(request);
  NameLightPeers(sample);
  const Profile sampled = of_sample_.Read(kAllTraffic);
  const double total = Total(typical_.amounts);
  std::vector<Cost> costs;
  for (Cause& cause : ByPlace(typical_.amounts, HostsOf(period_, {}))) {
    const Owner& owner = cause.owner;
    if (const Located held = ByFunction(cause, true)[0]; HasHolder(owner) && held.part >= kMost)
      cause.holder_where = held;
    const bool waits = IsSync(owner.kind) || HasHolder(owner) || owner.kind == Kind::kQueue;
    std::vector<Located> functions = ByFunction(cause, false);
    std::vector<Cause> operations = ByOperation(cause, sampled);
    // Samples are not kept by operation, so only one of the two can split a cause.
    if (operations.size() > 1 && functions.size() > 1 && IsEndpoint(operations[0].operation->name))
      operations = {PartOf(cause, 1, total)};
    if (waits || operations.size() > 1) {
      functions = {functions[0].part >= kNearlyAll ? functions[0] : Located()};
      functions[0].part = 1;
    }
    for (const Cause& operation : operations) {
      for (const Located& where : functions) {
        if (operation.share * where.part < kLeastShare) continue;
        costs.push_back({PartOf(operation, where.part, total)});
        costs.back().where = where;
      }
    }
  }
  std::ranges::stable_sort(costs, std::greater(), &Cost::ns);
  costs.resize(std::min(costs.size(), kMostCosts));
  for (Cost& cost : costs) cost.gain = cost.ns * PartGained(cost, sample);
  return costs;
}

}  // namespace stitch
