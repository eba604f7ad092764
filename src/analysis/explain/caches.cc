#include "analysis/explain/caches.h"

#include "analysis/explain/shares.h"

namespace stitch {
namespace {

// Of Redis's protocol and memcached's.
constexpr std::array kLookups = {"GET", "MGET", "HGET", "HMGET", "HGETALL", "get", "gets", "mg"};
constexpr std::array kFills = {"SET",  "SETEX", "PSETEX", "SETNX", "MSET",
                               "HSET", "HMSET", "set",    "add",   "ms"};
constexpr double kMoreFills = 3;
constexpr double kLeastPart = 0.05;  // Of the requests.
constexpr double kOneEach = 1.1;

// For each hop of the caller.
struct Use {
  double lookups = 0;
  double fills = 0;
  double calls = 0;
  double passed_on = 0;  // They ask for the request's own endpoint.
};

std::map<std::string_view, Use> UseByCallee(std::string_view name, std::string_view caller,
                                            const Profile& profile) {
  const Profile::Endpoint& endpoint = profile.Of(name);
  const auto hops = endpoint.calls.find(caller);
  std::map<std::string_view, Use> uses;
  for (const auto& [key, sums] : endpoint.table) {
    if (key.caller != caller || hops == endpoint.calls.end()) continue;
    Use& use = uses[key.callee.empty() ? key.peer : key.callee];
    const double calls = Part(sums.calls, hops->second);
    use.calls += calls;
    use.lookups += calls * std::ranges::count(kLookups, key.operation);
    use.fills += calls * std::ranges::count(kFills, key.operation);
    use.passed_on += !name.empty() && key.operation == name ? calls : 0;
  }
  return uses;
}

}  // namespace

std::optional<Misses> FindMisses(std::string_view endpoint, std::string_view caller,
                                 const Profile& range, const Profile& baseline) {
  const auto now = UseByCallee(endpoint, caller, range);
  auto before = UseByCallee(endpoint, caller, baseline);
  for (const auto& [callee, use] : now) {
    const Use& usual = before[callee];
    if (std::min(usual.lookups, use.lookups) >= kLeastPart &&
        use.fills >= std::max(kMoreFills * usual.fills, usual.fills + kLeastPart))
      return Misses{callee, usual.fills, use.fills};
    if (before.size() == 1 && now.size() == 1 && 2 * use.passed_on > use.calls &&
        use.calls <= kOneEach && usual.calls + kLeastPart <= std::min(use.calls, 1.0))
      return Misses{"", 1 - usual.calls, std::max(1 - use.calls, 0.0)};
  }
  return std::nullopt;
}

}  // namespace stitch
