#include "analysis/explain/verdict.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>

#include "analysis/explain/branches.h"
#include "analysis/explain/edges.h"
#include "analysis/explain/frames.h"
#include "analysis/explain/gains.h"
#include "analysis/explain/shares.h"
#include "analysis/explain/work.h"

namespace stitch {
namespace {

constexpr double kLeastShare = 0.02;
constexpr size_t kMaxCauses = 10;
constexpr double kRegularCall = 0.1;  // For each request.
constexpr double kMostOfIt = 0.6;
constexpr double kNearlyAll = 0.8;
constexpr double kLongestConvoy = 3;  // Times the waits for the hold that began it.
constexpr Nanos kFarLonger = 4;       // No count of finished requests' calls explains such a hang.
constexpr double kFewIncomplete = 0.2;
constexpr double kFillsAPool = 0.25;  // Of a cause's time, in the queue that it brought about.

Verdict::Side Measure(const Period& period, double percentile) {
  const Histogram& latencies = period.profile.latencies;
  Verdict::Side side{.requests = latencies.Count(),
                     .per_second = period.PerSecond(latencies.Count()),
                     .latency = period.profile.Percentile(percentile)};
  for (const auto& [index, band] : period.profile.bands) side.incomplete += band.incomplete;
  return side;
}

double Coverage(const Amounts& amounts) {
  double known = 0;
  for (const auto& [owner, amount] : amounts) known += owner.kind == Kind::kUnknown ? 0 : amount.ns;
  return known > 0 ? known / Total(amounts) : 0;
}

// Behind an event loop, it is inferred which request a call was made for. A mistake there swaps the
// like calls of two requests, and leaves the sums as they are. It matters for a call that requests
// seldom make, a hop that may hold several requests, and a place that only a followed wait leads
// to.
void WeighInferredLinks(const Profile& range, const Work& slow, Amounts& rise) {
  double requests = 0;
  double incomplete = 0;
  for (auto at = range.bands.lower_bound(slow.first_band()); at != range.bands.end(); ++at) {
    requests += at->second.requests;
    incomplete += at->second.incomplete;
  }
  for (auto& [owner, amount] : rise) {
    const Profile::Endpoint& endpoint = range.Of(owner.endpoint);
    const auto calls = endpoint.calls.find(owner.route);
    const bool regular =
        calls != endpoint.calls.end() && calls->second >= kRegularCall * endpoint.latencies.Count();
    const bool met = !owner.felt.known() || owner.felt.tier == LastTier(owner.route) ||
                     !slow.RowsAt(PlaceOf(owner)).empty();
    amount.doubtful =
        regular && met && incomplete <= kFewIncomplete * requests ? 0 : amount.inferred;
  }
}

// One with no host is at all of its tier's.
bool IsAt(const Cause& cause, const Place& place) {
  const Place own = PlaceOf(cause.owner);
  return !cause.calls && own == Place{place.tier, own.host.empty() ? "" : place.host, place.kind};
}

bool IsAtTheFront(const Cause& cause, const Hang& hang) {
  return std::ranges::any_of(hang.front | std::views::keys,
                             [&](const Owner& end) { return IsAt(cause, PlaceOf(end)); });
}

// What got faster leaves the gains larger than the rise, so they share it in proportion.
void ShareOut(std::vector<Cause>& causes, double gains, Nanos rise, const Hang& hang = {}) {
  std::ranges::stable_sort(causes, std::greater(), &Cause::ns);
  std::erase_if(causes, [&](const Cause& cause) {
    return cause.ns < kLeastShare * gains && !IsAtTheFront(cause, hang);
  });
  causes.resize(std::min(causes.size(), kMaxCauses));
  for (Cause& cause : causes) {
    cause.share = std::min(cause.ns / gains, 1.0);
    for (double* ns : {&cause.ns, &cause.caused, &cause.inferred, &cause.doubtful})
      *ns *= rise / gains;
    ShareOut(cause.via, gains, rise);
  }
}

void Scale(Cause& cause, double part) {
  for (double* each : {&cause.ns, &cause.caused, &cause.inferred, &cause.doubtful, &cause.share})
    *each *= part;
  for (Cause& wait : cause.via) Scale(wait, part);
}

// A cause in which several functions rose becomes one for each.
void NameFunctions(const Period& range, const Period& baseline, const std::vector<Bands>& tries,
                   std::vector<Cause>& causes) {
  for (Cause& cause : std::exchange(causes, {})) {
    const Owner& owner = cause.owner;
    const auto locate = [&](bool known, const Owner& at, bool of_holder) {
      return known && !cause.calls ? Locate(at, of_holder, range, baseline, tries)
                                   : std::vector<Located>(1);
    };
    const auto alone = [](const std::vector<Located>& parts) {
      return parts[0].part >= kMostOfIt ? parts[0] : Located{.stacks = parts[0].stacks};
    };
    // A request that is queued for a worker has no thread yet.
    const bool for_a_place = owner.reason == Reason::kFullPool;
    const std::vector<Located> own =
        locate(owner.kind != Kind::kQueue || for_a_place, owner, false);
    // Only traced threads are sampled, and they may be few of those that had a CPU.
    const bool crowd = owner.kind == Kind::kRunqueue && owner.holder.empty();
    const Place& ahead = owner.ahead;
    // Where requests hang says more than where others got through.
    const bool hangs = !cause.where.function.empty();
    const auto add = [](Located& hung, const Located& sampled) {
      if (hung.function.empty() || hung.function == sampled.function) hung = sampled;
    };
    add(cause.where, alone(own));
    add(cause.holder_where, alone(locate(HasHolder(owner) && !crowd, owner, true)));
    cause.ahead_where = alone(locate(
        ahead.known(), {.route = ahead.tier, .host = ahead.host, .kind = ahead.kind}, false));
    // A lock or a pool is one cause, wherever its waiters or its workers were.
    if (IsSync(owner.kind) || HasHolder(owner) || for_a_place || hangs) {
      causes.push_back(cause);
      continue;
    }
    for (const Located& where : own) {
      Cause& part = causes.emplace_back(cause);
      part.where = where;
      Scale(part, where.part);
    }
  }
}

// Samples of the threads that had the CPU may show them in the very function that rose. Or it is
// the collection of that function's garbage which lacks a CPU.
bool IsWaitForItsCpu(const Cause& wait, const Cause& work) {
  return wait.owner.kind == Kind::kRunqueue && work.owner.kind == Kind::kCpu &&
         work.owner.route == wait.owner.route &&
         (work.owner.host.empty() || work.owner.host == wait.owner.host) &&
         !work.where.function.empty() &&
         (work.where.function == wait.holder_where.function ||
          (wait.owner.reason == Reason::kGarbageCollection &&
           work.ns >= (1 - kNearlyAll) * wait.ns));
}

// One collection stops some threads at a barrier and others at a lock, and its own threads wait for
// each other and for CPUs.
bool IsOfItsCollection(const Cause& wait, const Cause& larger) {
  const auto is_paused = [](const Owner& owner) {
    return IsSync(owner.kind) && owner.reason == Reason::kGarbageCollection;
  };
  const bool lacks_a_cpu =
      wait.owner.kind == Kind::kRunqueue && wait.owner.reason == Reason::kGarbageCollection;
  return &larger < &wait && (is_paused(wait.owner) || lacks_a_cpu) && is_paused(larger.owner) &&
         wait.owner.route == larger.owner.route &&
         (wait.owner.host.empty() || wait.owner.host == larger.owner.host);
}

// A request that keeps a lock spends that time itself, and its waiters spend it again. And where
// requests are held up by a disk or for a CPU, so are they while they have their usual locks.
bool IsOfTheSameHolds(const Cause& smaller, const Cause& larger) {
  const bool waits = IsSync(smaller.owner.kind);
  const Cause& wait = waits ? smaller : larger;
  const Cause& work = waits ? larger : smaller;
  const Owner& lock = wait.owner;
  if (&larger >= &smaller || wait.calls || work.calls || !IsSync(lock.kind) ||
      IsSync(work.owner.kind) || lock.doing != work.owner.kind || lock.route != work.owner.route ||
      !(smaller.owner.host.empty() || lock.host == work.owner.host))
    return false;
  const bool by_its_like = lock.holder.empty() || lock.thread.empty() || lock.holder == lock.thread;
  if (lock.doing == Kind::kDisk || lock.doing == Kind::kRunqueue || lock.doing == Kind::kThrottled)
    return waits && by_its_like && (lock.holder_tid == 0 || lock.doing == Kind::kDisk);
  return !work.where.function.empty() && work.where.function == wait.holder_where.function;
}

// Threads that one computing thread keeps from a lock, as from an interpreter's, hold each other up
// at whatever else they share.
bool IsOfItsConvoy(const Cause& wait, const Cause& lock) {
  const auto computes = [](Kind kind) { return kind == Kind::kCpu || kind == Kind::kRunqueue; };
  const Owner& own = wait.owner;
  return lock.owner.kind == Kind::kLock && lock.owner.holder_tid != 0 &&
         computes(lock.owner.doing) && kLongestConvoy * lock.ns >= wait.ns && !wait.calls &&
         IsSync(own.kind) && own.lock == 0 && own.label.empty() && own.reason == Reason::kNone &&
         (own.holder.empty() || own.holder == lock.owner.thread) && &wait != &lock &&
         (IsSync(own.doing) || (computes(own.doing) && own.holder_tid == 0)) &&
         own.route == lock.owner.route && (own.host.empty() || own.host == lock.owner.host);
}

// The same lock may be met by a loop that others queue for, or have lost its holder in a summary.
bool IsForTheSameLock(const Cause& rest, const Cause& lock) {
  const Owner& own = rest.owner;
  // Until a hang ends, only its function tells what a thread waits for.
  if (&lock < &rest && rest.open_hops > 0 && IsSync(own.kind) && IsSync(lock.owner.kind) &&
      own.kind != lock.owner.kind && !HasHolder(own) && !HasHolder(lock.owner) &&
      !rest.where.function.empty() && rest.where.function == lock.where.function)
    return own.route == lock.owner.route && own.host == lock.owner.host;
  const bool same = own.lock != 0
                        ? own.lock == lock.owner.lock && own.holder == lock.owner.holder
                        : !HasHolder(own) && !own.label.empty() && own.label == lock.owner.label &&
                              rest.where.function == lock.where.function;
  return &lock < &rest && same && lock.owner.kind == Kind::kLock && !own.host.empty() &&
         own.kind == (own.lock != 0 ? Kind::kQueue : Kind::kLock) &&
         own.route == lock.owner.route && own.host == lock.owner.host;
}

// Only some waits for a pool show its connections changing hands.
bool IsForTheSamePool(const Cause& rest, const Cause& pool) {
  const Owner &own = rest.owner, &other = pool.owner;
  return &pool < &rest && own.holder_tid != 0 && own.holder_tid == other.holder_tid &&
         std::minmax({own.kind, other.kind}) == std::minmax({Kind::kWait, Kind::kQueue}) &&
         own.route == other.route && own.host == other.host;
}

// A worker that is idle, while the thread that feeds it has no CPU, tells of no holder.
// Between a quota's stops, a process works off what has gathered, and its tasks wait for each
// other.
bool IsOfItsBacklog(const Cause& queue, const Cause& stall) {
  const Owner& own = queue.owner;
  const bool quota = stall.owner.kind == Kind::kThrottled && stall.owner.reason == Reason::kNone;
  const bool in_turn = own.kind == Kind::kRunqueue
                           ? own.holder.empty() || own.holder == stall.owner.thread
                           : own.kind == Kind::kWait && !HasHolder(own) && own.label.empty();
  return ((own.kind == Kind::kQueue && !HasHolder(own)) || (quota && in_turn)) && !queue.calls &&
         own.reason == Reason::kNone && stall.ns >= 2 * queue.ns &&
         (stall.owner.kind == Kind::kRunqueue || stall.owner.kind == Kind::kThrottled) &&
         own.route == stall.owner.route &&
         (own.host == stall.owner.host || (quota && own.host.empty()));
}

// On a busy machine, a thread that requests wait for may itself wait longer for a CPU than it
// computes. That comes of the computing, if it is new and by itself outlasts any usual request.
bool IsOfANewHold(const Cause& wait, const Cause& hold, const Profile& baseline) {
  const Owner& held = hold.owner;
  if (wait.owner.kind != Kind::kRunqueue || wait.caused < kNearlyAll * wait.ns ||
      !IsSync(held.kind) || held.doing != Kind::kCpu || held.route != wait.owner.route ||
      held.host != wait.owner.host || hold.ns < (1 - kNearlyAll) * wait.ns ||
      hold.ns < baseline.latencies.Percentile(99.9))
    return false;
  return held.reason == Reason::kGarbageCollection ||
         (!hold.holder_where.function.empty() &&
          std::ranges::none_of(baseline.stacks, [&](std::string_view stack) {
            return OwnFunction(stack) == hold.holder_where.function;
          }));
}

void JoinWhatIsOne(std::vector<Cause>& causes, const auto& is_part) {
  for (size_t index = 0; index < causes.size(); ++index) {
    const Cause& wait = causes[index];
    const auto work =
        std::ranges::find_if(causes, [&](const Cause& cause) { return is_part(wait, cause); });
    if (work == causes.end()) continue;
    work->ns += wait.ns;
    work->caused += wait.ns;
    work->joined += wait.ns;
    work->inferred += wait.inferred;
    work->doubtful += wait.doubtful;
    work->share = std::min(work->share + wait.share, 1.0);
    work->via.push_back({.owner = wait.owner, .ns = wait.ns, .share = wait.share});
    causes.erase(causes.begin() + static_cast<ptrdiff_t>(index--));
  }
  std::ranges::stable_sort(causes, std::greater(), &Cause::ns);
}

Located MostlyAt(const std::map<std::string_view, double>& stacks) {
  std::map<std::string_view, double> functions;
  for (const auto& [stack, ns] : stacks) functions[OwnFunction(stack)] += stack.empty() ? 0 : ns;
  const std::string_view function = Leading(functions, 1 - kMostOfIt).value_or("");
  Located where;
  double most = 0;
  for (const auto& [stack, ns] : stacks) {
    if (function.empty() || OwnFunction(stack) != function || ns <= most) continue;
    most = ns;
    where = {.function = function, .stack = stack, .entry = LibraryEntry(stack)};
  }
  return where;
}

void CountOpenHops(const std::vector<OpenWait>& waits, const Profile& usual, Cause& cause) {
  const Owner& own = cause.owner;
  std::map<std::string_view, double> asked, stacks, holder_stacks;
  std::string_view first;
  bool calls = false;
  for (const OpenWait& wait : waits) {
    const Owner& other = wait.owner;
    const bool same =
        other.kind == own.kind || (own.kind == Kind::kUnknown && IsRemote(other.kind));
    if (!same || LastTier(other.route) != LastTier(own.route) ||
        (!own.host.empty() && own.host != other.host) ||
        (own.lock != 0 && own.lock != other.lock)) {
      continue;
    }
    cause.open_hops += wait.hops;
    if (wait.longest > cause.open_ns) first = other.endpoint;
    calls |= !wait.awaited.empty();
    cause.open_ns = std::max(cause.open_ns, wait.longest);
    asked[other.endpoint] += wait.ns;
    stacks[other.stack] += wait.ns;
    if (own.holder_tid == 0 || own.holder_tid == other.holder_tid)
      holder_stacks[other.holder_stack] += wait.ns;
  }
  if (own.kind != Kind::kCpu && own.kind != Kind::kRunqueue) {
    cause.where = MostlyAt(stacks);
    if (HasHolder(own) && own.doing != Kind::kCpu) cause.holder_where = MostlyAt(holder_stacks);
  }
  const std::string_view operation = Leading(asked, kNearlyAll).value_or("");
  if (!operation.empty() && operation != own.endpoint) cause.operation = {operation};
  if (!IsSync(own.kind) || HasHolder(own)) return;
  // Usual work has gathered behind something else, as queries do behind a change of their table.
  const auto is_usual = [&](std::string_view name) {
    return CalleesFor(usual, "", name).contains(cause.tier());
  };
  if (!is_usual(first) && std::ranges::any_of(asked | std::views::keys, is_usual))
    cause.first_waiter = first;
  const std::set<std::string_view> callees = CalleesFor(usual, cause.tier(), operation);
  if (own.kind == Kind::kWait && !calls && own.label.empty() && callees.size() == 1)
    cause.not_called = *callees.begin();
}

// A wait that names nothing keeps its share, but says less than what hangs ahead of it.
void PutTheFrontFirst(const Hang& hang, std::vector<Cause>& causes) {
  for (Cause& cause : causes) {
    cause.at_the_back = std::ranges::any_of(hang.back, std::bind_front(IsAt, std::cref(cause)));
    // A timer ends such a wait too, when its time is up.
    if (cause.at_the_back && cause.owner.kind == Kind::kSleep) cause.owner.guess = Guess::kKind;
  }
  const auto front =
      std::ranges::find_if(causes, [&](auto& one) { return IsAtTheFront(one, hang); });
  if (front != causes.end() && causes[0].at_the_back) std::rotate(causes.begin(), front, front + 1);
  std::erase_if(causes, [&](const Cause& one) {
    return &one != causes.data() && one.share < kLeastShare && IsAtTheFront(one, hang);
  });
}

// Whether the endpoint's requests spend such time themselves, and not only behind others.
bool MeetsItself(const Profile& profile, std::string_view endpoint, const Owner& cause) {
  for (const auto& [index, band] : profile.bands) {
    for (const auto& row : band.rows) {
      if (row.owner.endpoint == endpoint && !row.owner.felt.known() &&
          GroupOf(row.owner) == GroupOf(cause))
        return true;
    }
  }
  return false;
}

void NamePeerAndPool(const Comparison& comparison, Cause& cause) {
  Owner& owner = cause.owner;
  cause.server = ServerAt(comparison.range.profile, comparison.baseline.profile, cause.tier(),
                          owner.awaited.empty() ? owner.label : owner.awaited)
                     .value_or(Server());
  const bool fills = !cause.calls && !cause.via.empty() &&
                     cause.via[0].ns >= kFillsAPool * (cause.ns - cause.joined);
  const Owner& wait = owner.kind != Kind::kQueue && fills ? cause.via[0].owner : owner;
  if (wait.kind != Kind::kQueue) return;
  cause.pool = FullPoolOf(LastTier(wait.route), comparison.all_range, comparison.all_baseline);
  if (!cause.pool) return;
  // Requests that are as they were have no part in a cause that fills their pool.
  std::optional<Pool::Occupant>& occupant = cause.pool->occupant;
  if (occupant && &wait != &owner && !occupant->more() &&
      (occupant->timed ? !occupant->slower()
                       : !MeetsItself(comparison.all_range.profile, occupant->endpoint, owner)))
    occupant.reset();
  if (owner.reason == Reason::kOpenTransactions) occupant.reset();
  if (occupant) owner.endpoint = occupant->endpoint;
}

void NameOperation(const Comparison& periods, double percentile, Cause& cause) {
  const Owner& owner = cause.owner;
  if (cause.calls) {
    if (!cause.calls->in_a_row)
      cause.operation = MultipliedOperation(owner, periods.range, periods.baseline);
    return;
  }
  // These befall whatever is asked for.
  if (owner.kind == Kind::kQueue || owner.kind == Kind::kRunqueue ||
      owner.kind == Kind::kThrottled || owner.kind == Kind::kNetwork ||
      (owner.kind == Kind::kWait && !HasHolder(owner)) || owner.reason != Reason::kNone ||
      cause.operation || cause.open_hops > 0)
    return;
  cause.operation =
      SlowerOperation({.route = cause.tier(), .label = owner.label, .kind = owner.kind},
                      periods.all_range, periods.all_baseline, percentile);
}

// A tier, or else an address.
std::string_view RetriedBy(const Owner& owner, const Period& range, const Period& baseline) {
  if (owner.kind != Kind::kExternal) return LastTier(owner.route);
  const auto server = ServerAt(range.profile, baseline.profile, LastTier(owner.route), owner.label);
  return server && !server->tier.empty() ? server->tier : owner.label;
}

// Takes the time that was lost to retries out of `rise`, and gives it to where the errors begin.
std::vector<Cause> TakeRetries(const Period& range, const Period& baseline, Amounts& rise) {
  std::map<std::string_view, Items> by_callee;
  for (const auto& entry : rise) {
    const Owner& owner = entry.first;
    if (owner.reason == Reason::kRetries)
      by_callee[RetriedBy(owner, range, baseline)].push_back(&entry);
  }
  std::vector<Cause> causes;
  for (const auto& [callee, items] : by_callee) {
    Owner owner = items[0]->first;
    owner.host = owner.endpoint = {};
    for (const Fate fate : {Fate::kRefused, Fate::kError}) {
      if (callee.empty()) break;
      for (const Culprit& first :
           DescribeFailures(range, baseline, fate, callee).culprits | std::views::take(1)) {
        const bool traced = !first.tier.empty();
        owner = {.route = traced ? first.tier : first.caller,
                 .host = first.host,
                 .label = traced ? "" : first.peer,
                 .kind = traced ? Kind::kWait : Kind::kExternal,
                 .reason = Reason::kRetries};
      }
    }
    auto same = std::ranges::find(causes, owner, &Cause::owner);
    Cause& cause =
        same != causes.end()
            ? *same
            : causes.emplace_back(Cause{.owner = owner, .examples = BestExamples(items)});
    cause.ns += Sum(items);
  }
  std::erase_if(rise, [](const auto& entry) { return entry.first.reason == Reason::kRetries; });
  return causes;
}

// A neighbour's few bursts may make the tail while something else slows every request. Waits for
// other requests may be only its backlog.
std::optional<Cause> OtherCauseOfMedian(const Verdict& tail, const Traffic& traffic,
                                        const Period& range, const Period& baseline) {
  const Nanos rise =
      range.profile.latencies.Percentile(50) - baseline.profile.latencies.Percentile(50);
  if (tail.causes.empty() || tail.causes[0].owner.kind != Kind::kRunqueue ||
      rise < (1 - kNearlyAll) * tail.rise)
    return std::nullopt;
  const Verdict median = Explain(traffic, range, baseline, 50);
  if (median.causes.empty() || median.causes[0].share < kMostOfIt) return std::nullopt;
  const Cause& first = median.causes[0];
  const bool apart = first.owner.kind != Kind::kRunqueue && first.owner.kind != Kind::kQueue &&
                     2 * first.caused < first.ns;
  return apart ? std::optional(first) : std::nullopt;
}

}  // namespace

TierHosts HostsOf(const Period& range, const Period& baseline) {
  TierHosts hosts;
  for (const Profile* profile : {&range.profile, &baseline.profile}) {
    for (const auto& [index, band] : profile->bands) {
      for (const auto& row : band.rows) {
        if (row.owner.host.empty()) continue;
        hosts[TierOf(row.owner)].insert(row.owner.host);
        hosts[LastTier(row.owner.route)].insert(row.owner.host);
      }
    }
  }
  return hosts;
}

Verdict Explain(const Traffic& traffic, Period range, const Period& baseline, double percentile) {
  Verdict verdict{.range = Measure(range, percentile),
                  .baseline = Measure(baseline, percentile),
                  .endpoints = CountEndpoints(range, baseline, percentile)};
  verdict.hang = AddHungRequests(traffic, baseline, range);
  if (const Hang& hang = verdict.hang; hang.requests > 0) {
    verdict.hang.of_the_finished = verdict.range.latency;
    verdict.range.latency = range.profile.Percentile(percentile);
    if (range.busy > 0)
      verdict.unstalled = std::min(
          1.0 * (range.busy + range.stall) / (range.windows.end - range.windows.begin), 1.0);
  }
  const Typical typical = TypicalAround(range.profile, percentile);
  verdict.coverage = Coverage(typical.amounts);
  if (verdict.range.latency == 0 || verdict.baseline.requests + verdict.hang.requests == 0)
    return verdict;
  verdict.rise = verdict.range.latency - verdict.baseline.latency;
  if (verdict.rise <= 0) return verdict;

  verdict.mix = FindMixShift(range, baseline, percentile);
  const Work slow(range.profile, BandOf(verdict.baseline.latency + verdict.rise / 3));
  Amounts rise = Gains(typical, range.profile, baseline.profile, percentile);
  WeighInferredLinks(range.profile, slow, rise);
  const std::vector<Cause> retries = TakeRetries(range, baseline, rise);
  const std::vector<Cause> in_a_row =
      TakeUsualBranches(range.profile, baseline.profile, typical, percentile, rise);
  const std::optional<Period> wider_range = WithAllTraffic(range);
  const std::optional<Period> wider_baseline = WithAllTraffic(baseline);
  const Comparison comparison = {range, baseline, wider_range ? *wider_range : range,
                                 wider_baseline ? *wider_baseline : baseline, slow};
  rise = FollowEdges(comparison, rise);
  // The requests at the front may have given up, or be of other traffic. It then has no share.
  for (const auto& [end, part] : verdict.hang.front) rise[end].ns += part;
  double gains = Total(rise);
  const TierHosts hosts = HostsOf(range, baseline);
  double retried = 0;
  for (const Cause& cause : retries) retried += cause.ns;
  const bool hangs = verdict.hang.requests > 0 &&
                     verdict.range.latency > kFarLonger * verdict.hang.of_the_finished;
  const std::optional<Cause> calls = hangs || retried > (1 - kNearlyAll) * (gains + retried)
                                         ? std::nullopt
                                         : TakeMoreCalls(range, baseline, typical, hosts, rise);
  verdict.causes = Narrow(rise, hosts, Spread(range.profile, baseline.profile, slow.first_band()));
  for (const Cause& cause : in_a_row) gains += verdict.causes.emplace_back(cause).ns;
  for (const Cause& cause : retries) gains += verdict.causes.emplace_back(cause).ns;
  if (calls && calls->ns > 0) {
    verdict.causes.push_back(*calls);
  } else {
    verdict.more_calls = calls;
  }
  ShareOut(verdict.causes, gains, verdict.rise, verdict.hang);
  const std::vector<OpenWait> waits = NewWaits(baseline, range);
  for (Cause& cause : verdict.causes) {
    if (!cause.calls && verdict.hang.requests > 0)
      CountOpenHops(waits, comparison.all_baseline.profile, cause);
  }
  const Bands around = {typical.parts.begin()->first, typical.parts.rbegin()->first};
  NameFunctions(range, baseline, {around, {slow.first_band()}}, verdict.causes);
  JoinWhatIsOne(verdict.causes, [&](const Cause& wait, const Cause& hold) {
    return IsOfANewHold(wait, hold, baseline.profile);
  });
  for (const auto is_part : {IsOfItsCollection, IsWaitForItsCpu, IsForTheSameLock, IsForTheSamePool,
                             IsOfItsConvoy, IsOfTheSameHolds, IsOfItsBacklog})
    JoinWhatIsOne(verdict.causes, is_part);
  verdict.causes.resize(std::min(verdict.causes.size(), kMaxCauses));
  PutTheFrontFirst(verdict.hang, verdict.causes);
  std::optional<Work> everyone;
  const Typical usual = TypicalAround(baseline.profile, percentile);
  for (Cause& cause : verdict.causes) {
    const Group group = GroupOf(cause.owner);
    const double now = ErrorOf(typical, group);
    const double before = ErrorOf(usual, group);
    cause.share_error = std::min(std::sqrt(now * now + before * before) / verdict.rise, 1.0);
    NamePeerAndPool(comparison, cause);
    NameOperation(comparison, percentile, cause);
    cause.ceased = FindCeasedCalls(cause.owner, comparison.all_range, comparison.all_baseline);
    if (cause.owner.reason == Reason::kJustStarted && cause.owner.pid == 0 &&
        2 * cause.caused < cause.ns)
      cause.seen = SeenIn(range.profile.Of(cause.owner.endpoint), cause.tier());
    if (cause.owner.kind != Kind::kLock && cause.owner.kind != Kind::kRunqueue) continue;
    if (!everyone) everyone.emplace(comparison.all_range.profile, 0);
    cause.by_a_job = everyone->IsHeldByAJob(cause.owner);
  }
  if (percentile > 50 && verdict.hang.requests == 0)
    verdict.of_median = OtherCauseOfMedian(verdict, traffic, range, baseline);
  return verdict;
}

}  // namespace stitch
