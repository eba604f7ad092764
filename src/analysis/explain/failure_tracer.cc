#include "analysis/explain/failure_tracer.h"

#include <algorithm>
#include <ranges>

namespace stitch {
namespace {

constexpr size_t kLongestTrail = 24;
constexpr size_t kMostSuspects = 6;  // Of one hop.
constexpr int kLongestStreak = 31;
constexpr Nanos kHeavyCallee = 3;  // It took one part in so many of its caller's time.

using Target = std::pair<std::string_view, std::string_view>;
Target TargetOf(const CallKey& key) { return {key.callee, key.peer}; }

CallKey WithoutCaller(CallKey key) {
  key.caller_fate = Fate::kFine;
  return key;
}

// Errors for good come first, and last what has only answered with a status that was not seen.
int Rank(const Trail& trail) {
  const Suspect& suspect = trail[0];
  if (suspect.call.fate == Fate::kUnseen) return trail.size() > 1 ? 1 : 5;
  if (suspect.mended > 0) return 4;
  return suspect.call.fate >= Fate::kError ? 0 : suspect.call.fate == Fate::kRefused ? 2 : 3;
}

// Pairs each of a hop's failed calls with its next try: the first like call that began after it
// had ended, and is not the next try of another.
class Tries {
 public:
  // From the last call to the first. If a later try succeeded, returns how many had failed in a row
  // from this one on, and else 0.
  int AddEarlier(const FailureTracer::Exchange& call, bool failed) {
    auto& later = by_sort_[{TargetOf(*call.key), call.key->operation}];
    std::optional<int> failures = failed ? std::nullopt : std::optional(0);
    if (const auto next = later.lower_bound(call.end); failed && next != later.end()) {
      if (next->second) failures = *next->second + 1;
      later.erase(next);
    }
    later.emplace(call.start, failures);
    return failures.value_or(0);
  }

 private:
  // By their starts: the failures until a success, if there was one.
  std::map<std::pair<Target, std::string_view>, std::multimap<Nanos, std::optional<int>>> by_sort_;
};

bool IsHindrance(const Segment& segment) {
  return segment.reason == Reason::kNoDescriptors || segment.reason == Reason::kDiskFull ||
         segment.reason == Reason::kNoPorts ||
         (segment.reason == Reason::kRefused && segment.lead != kNone);
}

}  // namespace

void FailureTracer::Draft::Append(const Draft& below) {
  for (size_t at = 0; at < below.trail.size() && trail.size() < kLongestTrail; ++at) {
    ++trail.emplace_back(below.trail[at]).depth;
    lines.push_back(below.lines[at]);
  }
}

void FailureTracer::Trace(const Request& request, std::span<const Exchange> exchanges,
                          uint64_t times, FailureTable& table) {
  request_ = &request;
  failing_.clear();
  followed_.assign(request.nodes.size(), false);
  calls_.resize(std::max(calls_.size(), request.nodes.size()));
  for (auto& calls : std::span(calls_).first(request.nodes.size())) calls.clear();
  for (const Exchange& call : exchanges.subspan(1)) calls_[call.caller].push_back(&call);
  if (exchanges[0].key->fate >= Fate::kRefused) Add(Follow(exchanges[0]), times, table);
  for (const Exchange& each : exchanges) {
    if (each.callee == kNone || each.cancelled || followed_[each.callee]) continue;
    Draft sound = Begin(each);
    for (const Draft& failed : FailedCallsOf(each.callee, false)) sound.Append(failed);
    if (sound.trail.size() == 1) continue;
    sound.lines[0].node = kNone;
    Add(sound, times, table);
  }
}

FailureTracer::Draft FailureTracer::Begin(const Exchange& exchange) const {
  Nanos ns = exchange.end - exchange.start;
  if (exchange.callee != kNone) {
    const Hop& hop = request_->nodes[exchange.callee].hop;
    ns = hop.end - hop.start - hop.queued.ns;
  }
  return {
      {{WithoutCaller(*exchange.key)}}, {{exchange.callee, std::max<Nanos>(ns, 0)}}, exchange.end};
}

// For an exchange that failed, or whose status was not seen by a caller that failed.
FailureTracer::Draft FailureTracer::Follow(const Exchange& exchange) {
  Draft draft = Begin(exchange);
  if (exchange.callee == kNone) return draft;
  followed_[exchange.callee] = true;
  std::vector<Draft> suspects = FailedCallsOf(exchange.callee, true);
  const auto less_likely =
      std::ranges::find_if(suspects, [](const Draft& each) { return Rank(each.trail) > 1; });
  std::for_each(suspects.begin(), less_likely, [&](const Draft& each) { draft.Append(each); });
  if (IsGivenUp(*exchange.key)) draft = FollowTime(std::move(draft));
  std::for_each(less_likely, suspects.end(), [&](const Draft& each) { draft.Append(each); });
  return draft;
}

// Appends the callees that had much of the first hop's time, and theirs.
FailureTracer::Draft FailureTracer::FollowTime(Draft draft) const {
  struct Spent {
    Nanos ns = 0;  // With any call out.
    Nanos until = INT64_MIN;
    const Exchange* longest = nullptr;
  };
  const Draft::Line hop = draft.lines[0];
  if (hop.node == kNone) return draft;
  std::map<Target, Spent> by_target;
  for (const Exchange* call : calls_[hop.node]) {
    Spent& spent = by_target[TargetOf(*call->key)];
    spent.ns += std::max<Nanos>(call->end - std::max(call->start, spent.until), 0);
    spent.until = std::max(spent.until, call->end);
    if (!spent.longest || call->end - call->start > spent.longest->end - spent.longest->start)
      spent.longest = call;
  }
  std::vector<Spent> heavy;
  std::ranges::copy_if(by_target | std::views::values, std::back_inserter(heavy),
                       [&](const Spent& each) { return each.ns > hop.ns / kHeavyCallee; });
  std::ranges::stable_sort(heavy, std::greater(), &Spent::ns);
  for (const Spent& spent : heavy | std::views::take(kHeavyCallee)) {
    Draft slow = FollowTime(Begin(*spent.longest));
    slow.trail[0].slow = true;
    slow.lines[0].ns = spent.ns;
    draft.Append(slow);
  }
  return draft;
}

// The likeliest first, and then the latest. The last of like tries stands for them all.
std::vector<FailureTracer::Draft> FailureTracer::FailedCallsOf(uint32_t node, bool it_failed) {
  const auto is_suspect = [&](const Exchange* call) {
    return TroubleOf(*call->key) != Trouble::kNone ||
           (it_failed && call->key->fate == Fate::kUnseen &&
            call->key->outcome == Outcome::kReplied);
  };
  std::vector<Draft> suspects;
  if (std::ranges::none_of(calls_[node], is_suspect)) return suspects;
  const Hop& hop = request_->nodes[node].hop;
  Tries tries;
  const Exchange* last_answered = nullptr;
  for (const Exchange* call : calls_[node] | std::views::reverse) {
    const CallKey& key = *call->key;
    const bool failed = TroubleOf(key) != Trouble::kNone;  // One that was cancelled has not.
    const int mended = tries.AddEarlier(*call, failed);
    if (!failed && !call->cancelled && last_answered == nullptr) last_answered = call;
    // What it calls once it has replied is no cause of that reply.
    if (!is_suspect(call) || (it_failed && hop.end > hop.start && call->start >= hop.end)) continue;
    Draft draft = Follow(*call);
    Suspect& suspect = draft.trail[0];
    if (suspect.trouble() == Trouble::kNone) {
      suspect.call.operation = {};
    } else if (mended > 0) {
      suspect.mended = std::min(mended, kLongestStreak);
    } else {
      suspect.went_on = it_failed && last_answered != nullptr &&
                        last_answered->start >= call->end &&
                        TargetOf(*last_answered->key) != TargetOf(key);
    }
    const auto known = std::ranges::find_if(suspects, [&](const Draft& each) {
      return each.trail[0].call == suspect.call &&
             (each.trail[0].mended > 0) == (suspect.mended > 0) &&
             (each.trail.size() > 1) == (draft.trail.size() > 1);
    });
    if (known != suspects.end()) {
      known->trail[0].mended = std::max(known->trail[0].mended, suspect.mended);
      continue;
    }
    const auto rank = [](const Draft& each) { return std::pair(Rank(each.trail), -each.end); };
    const auto place = std::ranges::upper_bound(suspects, rank(draft), {}, rank);
    suspects.insert(place, std::move(draft));
    if (suspects.size() > kMostSuspects) suspects.pop_back();
  }
  return suspects;
}

void FailureTracer::Add(const Draft& draft, uint64_t times, FailureTable& table) {
  TrailSums& sums = table[draft.trail];
  tables_.unfolded += sums.lines.empty() ? draft.lines.size() : 0;
  sums.count += times;
  sums.example = std::max(sums.example, {request_->latency + 1, request_->id});
  sums.latest = std::max(sums.latest, request_->id.window);
  sums.lines.resize(draft.lines.size());
  for (size_t at = 0; const auto& [node, ns] : draft.lines) {
    TrailSums::Line& line = sums.lines[at++];
    if (node != kNone) failing_.emplace_back(node, &line);
    if (times == 0) continue;
    line.ns = WrappingSum(line.ns, ns * times);
    line.hosts[node == kNone ? "" : tables_.names.Keep(request_->nodes[node].hop.host)] += times;
  }
}

void FailureTracer::AddHindrances(const Request& request, uint32_t weight) {
  for (const auto& [node, line] : failing_) {
    const Hop& hop = request.nodes[node].hop;
    const auto segment = std::ranges::find_if(hop.segments, IsHindrance);
    if (segment == hop.segments.end()) continue;
    const bool refused = segment->reason == Reason::kRefused;
    line->hindrances[{
        segment->reason,
        refused ? tables_.names.Keep(EndpointText(hop.leads[segment->lead].peer)) : ""}] += weight;
  }
}

}  // namespace stitch
