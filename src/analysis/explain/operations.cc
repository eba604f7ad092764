#include "analysis/explain/operations.h"

#include "analysis/explain/shares.h"

namespace stitch {
namespace {

constexpr double kNearlyAll = 0.8;
constexpr double kGreatPart = 1.0 / 3;
constexpr double kSlower = 1.5;
constexpr double kTimesOthers = 4;  // What one of its calls gained, against one of the others.

using ByOperation = std::map<std::string_view, CallSums>;

ByOperation SumRows(const Period& period, const auto& test) {
  ByOperation sums;
  for (const auto& [name, endpoint] : period.profile.endpoints) {
    for (const auto& [key, row] : endpoint.table) {
      if (test(key)) sums[key.operation] += row;
    }
  }
  return sums;
}

double CallsIn(const ByOperation& operations) {
  double calls = 0;
  for (const auto& [name, sums] : operations) calls += sums.calls;
  return calls;
}

}  // namespace

std::optional<Operation> SlowerOperation(const Owner& owner, const Period& range,
                                         const Period& baseline, double percentile) {
  const bool untraced = owner.kind == Kind::kExternal;
  const auto is_there = [&, tier = LastTier(owner.route)](const CallKey& key) {
    return untraced ? key.callee.empty() && key.peer == owner.label && LastTier(key.caller) == tier
                    : key.callee == tier;
  };
  const auto time_of = [&](const CallSums& sums) -> double {
    return untraced ? sums.ns : sums.on_path[static_cast<size_t>(owner.kind)];
  };
  const ByOperation now = SumRows(range, is_there);
  ByOperation before = SumRows(baseline, is_there);
  // One that has only become more common gains too, and so keeps a bystander from leading.
  const double scale = Part(CallsIn(now), CallsIn(before));
  std::map<std::string_view, double> gains;
  for (const auto& [name, sums] : now) gains[name] = time_of(sums) - scale * time_of(before[name]);
  Operation found{Leading(gains, kGreatPart).value_or("")};
  if (found.name.empty()) return std::nullopt;

  const CallSums& own = now.at(found.name);
  found.range = own.latencies.Percentile(percentile, own.example.ns);
  found.baseline = before[found.name].latencies.Percentile(percentile);
  // A few may share one fault, as the statements that needed one index do.
  const bool alone = Leading(gains, kNearlyAll).has_value();
  const double least = Part(gains[found.name], own.calls) / kTimesOthers;
  std::array<double, 2> calls{}, gained{};  // Of the others, and of those that are named.
  for (const auto& [name, sums] : now) {
    const bool alike = !alone && name != found.name && Part(gains[name], sums.calls) >= least;
    calls[alike || name == found.name] += sums.calls;
    gained[alike || name == found.name] += gains[name];
    found.more += alike ? 1 : 0;
  }
  found.stands_out = calls[0] > 0;
  if (found.range < kSlower * found.baseline || Part(gained[0], calls[0]) > least ||
      (!alone && (gained[1] < 2 * gained[0] || calls[0] < kTimesOthers * calls[1])))
    return std::nullopt;

  std::map<std::string_view, double> callers;
  for (const auto& [name, endpoint] : range.profile.endpoints) {
    for (const auto& [key, sums] : endpoint.table) {
      if (key.operation == found.name && is_there(key))
        callers[LastTier(key.caller)] += time_of(sums);
    }
  }
  found.caller = Leading(callers, kNearlyAll).value_or("");
  // An entry tier's only endpoint is no news.
  return found.stands_out || !callers.contains("") ? std::optional(found) : std::nullopt;
}

std::optional<Operation> MultipliedOperation(const Owner& owner, const Period& range,
                                             const Period& baseline) {
  std::map<std::string_view, double> more;
  for (const auto& [period, sign] : {std::pair(&range, 1), {&baseline, -1}}) {
    const Profile::Endpoint& endpoint = period->profile.Of(owner.endpoint);
    for (const auto& [key, sums] : endpoint.table) {
      if (LastTier(key.caller) == owner.route && key.callee == owner.label)
        more[key.operation] += sign * Part(sums.calls, endpoint.latencies.Count());
    }
  }
  const std::string_view name = Leading(more, kNearlyAll).value_or("");
  return name.empty() ? std::nullopt : std::optional(Operation{name});
}

}  // namespace stitch
