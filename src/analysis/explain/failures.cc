#include "analysis/explain/failures.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "analysis/explain/contrast.h"
#include "analysis/explain/failure_judge.h"
#include "analysis/explain/servers.h"
#include "analysis/explain/shares.h"

namespace stitch {
namespace {

constexpr double kNearlyAll = 0.8;
constexpr double kMost = 0.6;
constexpr double kLeastShare = 0.2;
constexpr double kNoShare = 0.04;
constexpr double kManyRequests = 0.05;  // To fail so many is news, whatever else fails more.
constexpr double kSeveral = 5;
constexpr double kBeyondChance = 7;
constexpr double kDeviations = 3;

// The new failures that began in one tier, or in the untraced peers of one. The baseline's count
// against them.
struct Blame {
  void Add(const FailureJudge::Origin& origin, const TrailSums& sums, std::string_view known_host) {
    if (origin.second) return void(second += origin.failures);
    const Suspect& suspect = origin.suspect;
    const CallKey& key = suspect.call;
    const double each = origin.failures / sums.count;
    failures += origin.failures;
    (each > 0 ? now : before) += sums.count;
    if (suspect.slow && key.fate < Fate::kRefused) by_delay += origin.failures;
    for (const auto& [host, count] : origin.line.hosts)
      hosts[key.callee.empty() ? known_host : host] += each * count;
    for (const auto& [hindrance, count] : origin.line.hindrances)
      hindrances[hindrance] += each * count;
    callers[LastTier(key.caller)] += origin.failures;
    peers[key.peer] += origin.failures;
    operations[key.operation] += origin.failures;
    endings[{key.outcome, IsGivenUp(key) || suspect.slow ? 0 : key.code}] += origin.failures;
    rivals[origin.rival] += origin.failures;
    if (origin.failures <= 0) return;
    if (sums.example.ns > 0) examples[sums.example.id] += origin.failures;
    latest = std::max(latest, sums.latest);
  }

  double failures = 0;
  double now = 0;  // As they were counted in each period.
  double before = 0;
  double by_delay = 0;  // Of those.
  double second = 0;    // Others, that would have failed here too.
  std::map<std::string_view, double> hosts;
  std::map<std::string_view, double> callers;
  std::map<std::string_view, double> peers;
  std::map<std::string_view, double> operations;
  std::map<std::pair<Outcome, Code>, double> endings;
  std::map<Hindrance, double> hindrances;
  std::map<Rival, double> rivals;
  std::map<RequestId, double> examples;
  Window latest = 0;
};
// By tier, or else by the caller's.
using Blamed = std::map<std::pair<std::string_view, std::string_view>, Blame>;

// The failures that are to be explained.
struct Asked {
  bool Has(const CallKey& key) const {
    if (IsRoute(at)) return LastTier(key.caller) == LastTier(at);
    if (!at.empty()) return key.callee == at || key.peer == at;
    return key.caller.empty() && (time_outs || !IsGivenUp(key));
  }

  Trouble trouble = Trouble::kFailure;
  std::string_view at;
  bool time_outs = true;
  const Period* lead_up = nullptr;
};

void AddEndpoint(const Period& range, const Period& baseline, std::string_view name,
                 const Asked& asked, Blamed& blamed, std::map<Code, double>& codes) {
  const Profile::Endpoint& now = range.profile.Of(name);
  const Profile::Endpoint& before = baseline.profile.Of(name);
  FailureJudge judge(now, before, asked.lead_up ? &asked.lead_up->profile.Of(name) : nullptr);
  const double scale = Part(now.latencies.Count(), before.latencies.Count());
  for (const auto& [side, weight] : {std::pair(&now, 1.0), {&before, -scale}}) {
    for (const FailureTable::value_type& row : side->failures) {
      const auto add = [&](const FailureJudge::Origin& origin) {
        const CallKey& key = origin.suspect.call;
        const std::string_view caller = LastTier(key.caller);
        const Server server = ServerAt(range.profile, baseline.profile, caller, key.peer)
                                  .value_or(Server{key.callee});
        if (caller.empty() && server.tier.empty() && key.outcome == Outcome::kUnknown) return;
        blamed[{server.tier, server.tier.empty() ? caller : ""}].Add(origin, row.second,
                                                                     server.host);
      };
      const auto& [trail, sums] = row;
      for (size_t index = 0; index < trail.size() && sums.count > 0; ++index) {
        const CallKey& key = trail[index].call;
        if (trail[index].trouble() != asked.trouble || !asked.Has(key) ||
            (!asked.at.empty() && !judge.HasChanged(key)))
          continue;
        codes[key.code] += weight * sums.count;
        judge.Trace(row, index, weight * sums.count, add);
      }
    }
  }
}

bool IsOnlyAnEcho(const Period& range, const Period& baseline, const Asked& asked) {
  double all = 0;
  double news = 0;
  for (const auto& [name, endpoint] : range.profile.endpoints) {
    FailureJudge judge(endpoint, baseline.profile.Of(name));
    for (const auto& [key, sums] : endpoint.table) {
      if (!asked.Has(key) || TroubleOf(key.fate) != asked.trouble) continue;
      all += sums.calls;
      if (TroubleOf(key) != Trouble::kNone && judge.HasChanged(key)) news += sums.calls;
    }
  }
  return all > 0 && news < kLeastShare * all;
}

// Whether requests only meet the culprit's usual errors more often, as when they retry.
bool IsOnlyCalledMore(const Culprit& culprit, const Failures& failures, const Period& range,
                      const Period& baseline) {
  struct Calls {
    double requests = 0;
    double all = 0;
    double ill = 0;
  };
  const auto count = [&](const Period& period) {
    Calls calls;
    for (const auto& [name, endpoint] : period.profile.endpoints) {
      if (!failures.endpoint.empty() && name != failures.endpoint) continue;
      calls.requests += endpoint.latencies.Count();
      for (const auto& [key, sums] : endpoint.table) {
        if (key.callee != culprit.tier || key.peer != culprit.peer) continue;
        calls.all += sums.calls;
        calls.ill += key.code == culprit.code ? sums.calls : 0;
      }
    }
    return calls;
  };
  const Calls now = count(range), before = count(baseline);
  return culprit.code != 0 && before.ill > 0 &&
         Part(now.all, now.requests) >= 2 * Part(before.all, before.requests) &&
         Contrast(now.ill, now.all, before.ill, before.all) < kBeyondChance;
}

Culprit Describe(std::string_view tier, const Blame& blame, const Period& range,
                 const Period& baseline) {
  Culprit culprit{.tier = tier,
                  .host = Leading(blame.hosts, kNearlyAll).value_or(""),
                  .peer = Leading(blame.peers, tier.empty() ? 0 : kMost).value_or(""),
                  .caller = Leading(blame.callers, kMost).value_or(""),
                  .operation = Leading(blame.operations, kNearlyAll).value_or(""),
                  .example = Leading(blame.examples, 0),
                  .rival = Leading(blame.rivals, kMost).value_or(Rival())};
  // Of a few failures, one of two like hosts may have nearly all by chance.
  if (!culprit.host.empty() && blame.hosts.size() > 1) {
    const double there = blame.hosts.at(culprit.host);
    if (2 * there - blame.failures < kDeviations * std::sqrt(std::max(blame.failures, blame.now)))
      culprit.host = {};
  }
  culprit.only_slow = blame.by_delay >= kMost * blame.failures;
  culprit.more_peers = !Leading(blame.peers, kMost);
  if (const auto ending = Leading(blame.endings, kMost))
    std::tie(culprit.outcome, culprit.code) = *ending;
  for (const auto& [hindrance, failures] : blame.hindrances) {
    const auto& [reason, peer] = hindrance;
    if (reason != Reason::kRefused && failures >= kLeastShare * blame.failures)
      culprit.shortage = reason;
    // A pooler may try to connect again only long after it has begun to fail requests.
    if (reason == Reason::kRefused && failures >= kNoShare * blame.failures)
      culprit.lost_peer = peer;
  }
  if (culprit.rival.doubt == Rival::kUnseenStatus &&
      (culprit.code == 0 || culprit.shortage != Reason::kNone))
    culprit.rival = {};
  const std::optional<Server> server =
      ServerAt(range.profile, baseline.profile, culprit.caller, culprit.peer);
  if (server && server->last + kOpenWindows < blame.latest) culprit.last_answer = server->last;
  return culprit;
}

// Of one endpoint, or of all if the summary lacks it.
std::vector<Culprit> CulpritsOf(const Period& range, const Period& baseline, std::string_view only,
                                const Asked& asked, std::map<Code, double>& codes) {
  const bool of_all = only.empty() || !range.profile.endpoints.contains(only);
  Blamed blamed;
  double requests = 0;
  double usual_requests = 0;
  for (const auto& [name, endpoint] : range.profile.endpoints) {
    if (!of_all && name != only) continue;
    AddEndpoint(range, baseline, name, asked, blamed, codes);
    requests += endpoint.latencies.Count();
    usual_requests += baseline.profile.Of(name).latencies.Count();
  }
  // The others may only have had their usual failures, and a few more by chance.
  // The requests' failures are known to have risen, so the most that any has will do.
  double most = 0;
  for (const auto& [who, blame] : blamed) most = std::max(most, blame.failures);
  std::erase_if(blamed, [&](const auto& each) {
    const Blame& blame = each.second;
    if (blame.failures <= 0 || blame.failures >= std::max(kManyRequests * requests, kSeveral))
      return blame.failures <= 0;
    const double bar = blame.failures < most ? kBeyondChance
                       : asked.at.empty()    ? 0
                                             : kBeyondChance / 2;
    return bar > 0 && usual_requests > 0 &&
           Contrast(blame.now, std::max(requests, blame.now), blame.before,
                    std::max(usual_requests, blame.before)) < bar;
  });
  double total = 0;
  for (const auto& [who, blame] : blamed) total += blame.failures;
  std::vector<Culprit> all;
  std::vector<Culprit> masked;
  for (const auto& [who, blame] : blamed) {
    const Culprit culprit = Describe(who.first, blame, range, baseline);
    if (blame.second >= kLeastShare * total) masked.push_back(culprit);
    // Several tiers may call one peer.
    const auto known = std::ranges::find_if(all, [&](auto& each) { return IsSame(each, culprit); });
    if (known != all.end()) known->caller = {};
    (known != all.end() ? *known : all.emplace_back(culprit)).share += blame.failures / total;
  }
  std::erase_if(all, [&](const Culprit& each) {
    return each.share < kLeastShare && each.share * total < kManyRequests * requests &&
           std::ranges::none_of(masked, std::bind_front(IsSame, each));
  });
  return all;
}

}  // namespace

bool Failures::Names(const Culprit& culprit) const {
  return std::ranges::any_of(culprits, [&](const Culprit& each) { return IsSame(each, culprit); });
}

Failures DescribeFailures(const Period& range, const Period& baseline, Fate fate,
                          std::string_view at, bool time_outs, const Period* lead_up) {
  const Asked asked{TroubleOf(fate), at, time_outs, lead_up};
  const auto troubled = [&](const Period& period, std::string_view name) -> double {
    const auto count = [&](const auto& test) {
      return CountIf(period.profile.Of(name).table,
                     [&](const CallKey& key) { return key.caller.empty() && test(key); });
    };
    if (asked.trouble == Trouble::kFailure)
      return period.CountsOf(name).failed - (time_outs ? 0 : count(IsGivenUp));
    return count([](const CallKey& key) { return key.fate == Fate::kRefused; });
  };
  std::map<std::string_view, double> by_endpoint;
  for (const auto& [name, endpoint] : range.Counts()) {
    const double scale =
        Part(endpoint.latencies.Count(), baseline.CountsOf(name).latencies.Count());
    by_endpoint[name] = troubled(range, name) - scale * troubled(baseline, name);
  }
  Failures failures{.endpoint = Leading(by_endpoint, kNearlyAll).value_or("")};
  const auto share = [&](const Period& period) {
    double failed = 0;
    double all = 0;
    for (const auto& [name, endpoint] : period.Counts()) {
      if (!failures.endpoint.empty() && name != failures.endpoint) continue;
      failed += troubled(period, name);
      all += endpoint.latencies.Count();
    }
    return Part(failed, all);
  };
  failures.range = share(range);
  failures.baseline = share(baseline);

  // The culprits are those of the failures that are told.
  std::map<Code, double> codes;
  failures.culprits =
      CulpritsOf(range, baseline, at.empty() ? failures.endpoint : "", asked, codes);
  failures.code = Leading(codes, 0).value_or(0);
  std::ranges::stable_sort(failures.culprits, std::greater(), &Culprit::share);
  std::vector<Culprit> changed = failures.culprits;
  double unchanged = 0;
  std::erase_if(changed, [&](const Culprit& each) {
    return IsOnlyCalledMore(each, failures, range, baseline) && (unchanged += each.share) > 0;
  });
  failures.only_an_echo =
      (unchanged > 0 && changed.empty()) || (!at.empty() && IsOnlyAnEcho(range, baseline, asked));
  if (!changed.empty()) {
    for (Culprit& each : changed) each.share /= 1 - unchanged;
    failures.culprits = std::move(changed);
  }
  if (!failures.culprits.empty() && failures.culprits[0].share >= kNearlyAll) {
    failures.tier = failures.culprits[0].tier;
    failures.host = failures.culprits[0].host;
  }
  return failures;
}

}  // namespace stitch
