#include "analysis/explain/failure_table.h"

#include <algorithm>
#include <ranges>

#include "analysis/explain/owner.h"

namespace stitch {
namespace {

constexpr size_t kMostTrails = 256;
constexpr uint64_t kMostHosts = 16;

bool IsOfAFailedRequest(const Trail& trail) {
  return trail[0].call.caller.empty() && trail[0].call.fate >= Fate::kRefused;
}

// Where the first suspects lead, as far as they failed for good. A refusal is mostly passed on, and
// of several the later may only answer a report of the first.
size_t LikeliestOrigin(const Trail& trail) {
  size_t origin = 0;
  for (std::vector<size_t> next = SuspectsOf(trail, 0); !next.empty();) {
    const auto is_for_good = [&](size_t each) {
      return trail[each].mended == 0 && trail[each].trouble() == Trouble::kRefusal;
    };
    const auto refusals = next | std::views::reverse;
    const auto first = std::ranges::find_if(refusals, is_for_good);
    const bool refused = trail[origin].call.fate == Fate::kRefused || is_for_good(next[0]);
    const size_t at = refused && first != refusals.end() ? *first : next[0];
    const Suspect& suspect = trail[at];
    const bool misses = IsNotFound(suspect.call.code) && suspect.went_on;
    if (suspect.slow || (suspect.mended == 0 && suspect.trouble() != Trouble::kNone && !misses)) {
      origin = at;
    } else if (suspect.call.fate != Fate::kUnseen) {
      break;
    }
    next = SuspectsOf(trail, at);
  }
  return origin;
}

template <typename Key>
void AddTo(std::map<Key, uint64_t>& sums, const std::map<Key, uint64_t>& more) {
  for (const auto& [key, count] : more) sums[key] += count;
}

}  // namespace

bool IsGivenUp(const CallKey& call) {
  if (call.fate != Fate::kDropped) return false;
  return call.outcome == Outcome::kGivenUp ||
         (!call.caller.empty() &&
          (call.outcome == Outcome::kClientLeft || call.outcome == Outcome::kUnknown ||
           call.outcome == Outcome::kReplied));
}

Trouble TroubleOf(const CallKey& call) {
  if (IsGivenUp(call) && call.caller_fate == Fate::kTold) return Trouble::kNone;
  return !call.caller.empty() && IsNotFound(call.code) ? Trouble::kRefusal : TroubleOf(call.fate);
}

std::vector<size_t> SuspectsOf(const Trail& trail, size_t index) {
  std::vector<size_t> suspects;
  for (size_t at = index + 1; at < trail.size() && trail[at].depth > trail[index].depth; ++at) {
    if (trail[at].depth == trail[index].depth + 1) suspects.push_back(at);
  }
  return suspects;
}

TrailSums& TrailSums::operator+=(const TrailSums& other) {
  count += other.count;
  example = std::max(example, other.example);
  latest = std::max(latest, other.latest);
  lines.resize(other.lines.size());
  for (size_t at = 0; at < lines.size(); ++at) {
    lines[at].ns = WrappingSum(lines[at].ns, other.lines[at].ns);
    AddTo(lines[at].hosts, other.lines[at].hosts);
    AddTo(lines[at].hindrances, other.lines[at].hindrances);
  }
  return *this;
}

FailureTable Bounded(FailureTable table) {
  constexpr std::array<void (*)(Trail&), 4> kSteps = {
      [](Trail& trail) {
        for (Suspect& suspect : trail) suspect.call.operation = {};
      },
      [](Trail& trail) {
        size_t first_chain = 0;
        while (first_chain < trail.size() && trail[first_chain].depth == first_chain) ++first_chain;
        trail.resize(std::max<size_t>(first_chain, 1));
      },
      [](Trail& trail) {
        for (Suspect& suspect : trail) suspect.call.peer = {};
      },
      [](Trail& trail) {
        trail = {{{.fate = IsOfAFailedRequest(trail) ? trail[0].call.fate : Fate::kFine}}};
      }};
  std::array<uint64_t, 2> totals{};  // A few failures must not drown in what is got over.
  for (const auto& [trail, sums] : table) totals[IsOfAFailedRequest(trail)] += sums.count;
  for (const auto forget : kSteps) {
    if (table.size() <= kMostTrails) break;
    for (auto& [trail, sums] : std::exchange(table, {})) {
      Trail kept = trail;
      if (sums.count * kMostTrails < totals[IsOfAFailedRequest(trail)]) forget(kept);
      sums.lines.resize(kept.size());
      table[std::move(kept)] += sums;
    }
  }
  for (TrailSums& sums : table | std::views::values) {
    for (TrailSums::Line& line : sums.lines) {
      for (const auto& [host, count] : std::exchange(line.hosts, {}))
        line.hosts[count * kMostHosts < sums.count ? "" : host] += count;
    }
  }
  return table;
}

uint64_t FailedRequests(const FailureTable& table) {
  uint64_t requests = 0;
  for (const auto& [trail, sums] : table) {
    if (IsOfAFailedRequest(trail) && trail[0].call.fate >= Fate::kError) requests += sums.count;
  }
  return requests;
}

void ForEachOrigin(const FailureTable& table,
                   absl::FunctionRef<void(const FailureOrigin&, uint64_t)> visit) {
  for (const auto& [trail, sums] : table) {
    if (!IsOfAFailedRequest(trail)) continue;
    const size_t origin = LikeliestOrigin(trail);
    const CallKey& call = trail[origin].call;
    for (const auto& [host, requests] : sums.lines[origin].hosts)
      visit({call.callee, host, call.peer, LastTier(call.caller), trail[0].call.fate,
             origin > 0 && (trail[origin].slow || IsGivenUp(call))},
            requests);
  }
}

}  // namespace stitch
