#include "lab/incidents/play.h"

#include <cmath>
#include <numbers>
#include <set>

#include "analysis/join/testing.h"
#include "lab/fleet/random.h"

namespace stitch::stories {
namespace {

using testing::HopBuilder;

constexpr Nanos kTransit = 40'000;  // One way.
constexpr Nanos kStep = 20'000;     // To read a request, or to write its reply.
constexpr uint32_t kSize = 100;
constexpr uint32_t kPosition = 5000;  // Every connection has been used before.
constexpr Nanos kSwingPeriod = 30 * kSecond;
constexpr Endpoint kClient = {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 192, 0, 2, 1}, 40'000};

struct Try {
  Exchange seen;
  Link link;
  size_t edge = 0;
  std::optional<Hop> hop;
};

void Blame(Exchange& exchange, int fault) {
  exchange.spoiled_by = fault;
  exchange.spoilers = fault == kNobody ? 0 : 1 << fault;
}

// The callee works on, and replies to nobody.
void Abandon(Try& call, Nanos when, Outcome outcome) {
  Exchange& seen = call.seen;
  for (Nanos& delay : seen.delays) delay = std::min(delay, when - seen.span.from);
  seen.span.to = when;
  if (seen.outcome == Outcome::kRefused) return;
  seen.outcome = outcome;
  seen.code = 0;
  Blame(seen, kNobody);
  if (call.hop && call.hop->outcome == Outcome::kReplied && outcome == Outcome::kClientLeft)
    call.hop->outcome = Outcome::kGivenUp;
}

class Player {
 public:
  Player(const Story& story, const std::function<void(const Hop&)>& trace)
      : story_(story), trace_(trace), random_(~story.seed) {}

  Record Run() && {
    for (const auto& [time, endpoint] : DrawArrivals()) {
      const int tier = story_.operations[endpoint].tier;
      const auto stops = [&](const Fault& fault) {
        return fault.stops() && fault.tier == tier && fault.span.Has(time);
      };
      if (std::ranges::any_of(story_.faults, stops)) continue;
      const size_t first_call = record_.calls.size();
      Try request = Serve({.endpoint = endpoint, .operation = endpoint}, time, kClient);
      if (request.hop) trace_(*request.hop);
      request.seen.filed = request.seen.span.to;
      for (Exchange& call : std::span(record_.calls).subspan(first_call))
        call.filed = request.seen.filed;
      record_.requests.push_back(request.seen);
    }
    return std::move(record_);
  }

 private:
  std::vector<std::pair<Nanos, int>> DrawArrivals() {
    std::vector<std::pair<Nanos, int>> arrivals;
    for (const Demand& demand : story_.demands) {
      for (Nanos time = 0; time < story_.length + kSecond;) {
        const double wave = std::sin(2 * std::numbers::pi * time / kSwingPeriod);
        const double rate =
            demand.rate * (1 + demand.swing * wave) * (time < demand.step_at ? 1 : demand.step);
        time += std::llround(-std::log1p(-random_.Fraction()) / rate * kSecond);
        arrivals.emplace_back(time, demand.operation);
      }
    }
    std::ranges::sort(arrivals);
    return arrivals;
  }

  int FaultThatHits(const Exchange& work, Nanos time) {
    for (int index = 0; index < std::ssize(story_.faults); ++index) {
      const Fault& fault = story_.faults[index];
      if (fault.span.Has(time) && fault.tier == story_.operations[work.operation].tier &&
          (fault.host == kAny || fault.host == work.host) &&
          (fault.operation == kAny || fault.operation == work.operation) &&
          random_.Fraction() < fault.part)
        return index;
    }
    return kNobody;
  }

  // 0 unless this is the host's first work after a restart.
  Nanos OutageBefore(int tier, int host, Nanos time) {
    const auto outage = std::ranges::find_if(story_.faults, [&](const Fault& fault) {
      return fault.restarts() && fault.tier == tier && time >= fault.span.to &&
             (fault.host == kAny || fault.host == host) && restarted_.emplace(&fault, host).second;
    });
    return outage == story_.faults.end() ? 0 : outage->span.length();
  }

  Route RouteOf(int operation) const {
    const std::string& name = story_.operations[operation].name;
    return {HashBytes(name, 0), name};
  }

  void ShowEnd(const Exchange& seen, auto& hop_or_call) const {
    hop_or_call.outcome = seen.outcome;
    if (seen.outcome != Outcome::kReplied || !story_.statuses_seen) return;
    hop_or_call.code = seen.code;
    hop_or_call.status = seen.ok()       ? Status::kOk
                         : seen.failed() ? Status::kFailed
                                         : Status::kClientError;
  }

  // `seen` says who asks for what.
  Try Serve(Exchange seen, Nanos time, const Endpoint& client) {
    const Operation& operation = story_.operations[seen.operation];
    const Tier& tier = story_.tiers[operation.tier];
    seen.host = random_.Below(tier.hosts.size());
    seen.span = {time, time};
    const int fault = FaultThatHits(seen, time);
    if (fault != kNobody && story_.faults[fault].sort == Fault::kDead) {
      seen.outcome = Outcome::kRefused;
      seen.code = 0;
      Blame(seen, fault);
      return {seen};
    }
    const Link link{NewConnection(), kPosition};
    HopBuilder builder(tier.name, link, time);
    Hop& hop = builder.hop();
    hop.host = tier.hosts[seen.host];
    hop.client = client;
    hop.server = tier.addresses[seen.host];
    hop.request_size = kSize;
    hop.clock_offset = kEpoch;
    hop.route = RouteOf(seen.operation);
    hop.actors[0].tid = 100 + connections_ % 30'000;
    hop.not_listening = OutageBefore(operation.tier, seen.host, time);
    hop.first_of_program = hop.not_listening != 0;
    builder.Spend(Kind::kCpu, kStep);
    Work(seen, fault, builder);
    if (seen.failed() && operation.tracker != kNobody)
      CallAll({{{.callee = operation.tracker, .needed = false}}}, kNobody, seen, builder);
    builder.Spend(Kind::kCpu, kStep);
    ShowEnd(seen, hop);
    if (seen.outcome == Outcome::kServerClosed) {
      hop.flags |= kHopNoReply;
      hop.status = Status::kFailed;
    }
    seen.span.to = hop.end;
    seen.served = seen.span.length();
    return {seen, link, 0, tier.traced ? std::optional(std::move(hop)) : std::nullopt};
  }

  uint64_t NewConnection() {
    uint64_t key = Mix(++connections_);
    while (IsKeyByAddresses(key)) key = Mix(++connections_);
    return key;
  }

  void Work(Exchange& seen, int index, HopBuilder& builder) {
    const Operation& operation = story_.operations[seen.operation];
    const Fault* fault = index == kNobody ? nullptr : &story_.faults[index];
    const auto is = [&](Fault::Sort sort) { return fault != nullptr && fault->sort == sort; };
    if (fault != nullptr && (fault->code != 0 || is(Fault::kHangsUp))) {
      seen.code = fault->code;
      if (is(Fault::kHangsUp)) seen.outcome = Outcome::kServerClosed;
      return Blame(seen, index);
    }
    if (random_.Fraction() < operation.usual_part) {
      seen.code = operation.usual_code;
      return;
    }
    builder.Spend(operation.kind,
                  operation.work * 7 / 10 + random_.Around(operation.work * 3 / 10));
    if (is(Fault::kSlow) || is(Fault::kHang)) {
      Hop& hop = builder.hop();
      seen.delays[index] = is(Fault::kHang)
                               ? std::max(fault->span.to - hop.end, kStep)
                               : fault->delay * 9 / 10 + random_.Around(fault->delay / 10);
      builder.Spend(fault->kind, seen.delays[index]);
      if (fault->kind == Kind::kLock) {
        hop.locks = {{0x7f3a}};
        hop.segments.back().lock = 0;
      }
    }
    for (const Stage& stage : operation.stages) {
      if (seen.ok()) CallAll(stage, is(Fault::kLimitCut) ? index : kNobody, seen, builder);
    }
  }

  // `cut_by` is the fault that has cut the caller's time limits.
  Try CallOnce(const Edge& edge, int cut_by, const Exchange& caller, Nanos time) {
    Try call = Serve({caller.endpoint, caller.operation, edge.callee}, time + kTransit,
                     story_.TierOf(caller.operation).addresses[caller.host]);
    Exchange& seen = call.seen;
    seen.span = seen.span.Widened(kTransit);
    const Nanos limit =
        cut_by == kNobody ? edge.limit : story_.operations[edge.callee].work * 2 / 3;
    if (limit == kForever || seen.span.length() <= limit) return call;
    const auto longest = std::ranges::max_element(seen.delays);
    const int delayed_by = *longest > 0 ? longest - seen.delays.begin() : kNobody;
    Abandon(call, time + limit, Outcome::kClientLeft);
    // A cut limit is over before any work could end, so a delay there holds nobody up.
    if (cut_by != kNobody) seen.delays = {};
    Blame(seen, cut_by == kNobody ? delayed_by : cut_by);
    return call;
  }

  // Takes the tries in the order of their ends. Returns the one that ends the stage.
  size_t Retry(const Stage& stage, int cut_by, Exchange& caller, std::vector<Try>& tries) {
    std::set<std::pair<Nanos, size_t>> out;
    for (size_t index = 0; index < tries.size(); ++index)
      out.emplace(tries[index].seen.span.to, index);
    for (;;) {
      const auto [now, index] = out.extract(out.begin()).value();
      const Exchange seen = tries[index].seen;
      const size_t at = tries[index].edge;
      const Edge& edge = stage.edges[at];
      if (seen.failed() && std::ranges::count(tries, at, &Try::edge) < edge.tries) {
        tries.emplace_back(CallOnce(edge, cut_by, caller, now)).edge = at;
        out.emplace(tries.back().seen.span.to, tries.size() - 1);
        // All of a wasted try is the fault's doing.
        if (seen.spoiled_by != kNobody)
          tries[index].seen.delays[seen.spoiled_by] = seen.span.length();
      } else if (!seen.ok() && edge.needed) {
        if (caller.ok()) {
          caller.code = seen.refused() ? seen.code : 502;
          caller.spoiled_by = seen.spoiled_by;
        }
        caller.spoilers |= seen.spoilers;
        if (stage.rest != Stage::kAwaited) return index;
      }
      if (out.empty()) return index;
    }
  }

  void CallAll(const Stage& stage, int cut_by, Exchange& caller, HopBuilder& builder) {
    Hop& hop = builder.hop();
    std::vector<Try> tries;
    for (size_t at = 0; at < stage.edges.size(); ++at) {
      if (hop.end >= stage.edges[at].since)
        tries.emplace_back(CallOnce(stage.edges[at], cut_by, caller, hop.end)).edge = at;
    }
    if (tries.empty()) return;
    const size_t last = Retry(stage, cut_by, caller, tries);
    const Nanos end = tries[last].seen.span.to;
    for (Try& each : tries) {
      const Exchange& seen = each.seen;
      if (seen.span.to > end) {
        Abandon(each, std::min(seen.span.to, end + kStep),
                stage.rest == Stage::kLeft ? Outcome::kUnknown : Outcome::kClientLeft);
      }
      Call& call =
          hop.calls.emplace_back() = {.link = each.link,
                                      .size = seen.outcome == Outcome::kRefused ? 0 : kSize,
                                      .start = seen.span.from,
                                      .end = seen.span.to,
                                      .answered = seen.outcome == Outcome::kReplied,
                                      .server = story_.TierOf(seen.operation).addresses[seen.host]};
      if (call.size != 0) call.operation = RouteOf(seen.operation);
      ShowEnd(seen, call);
      if (each.edge == tries[last].edge) {
        builder.Await(hop.calls.size() - 1);
        for (size_t fault = 0; fault < kMostFaults; ++fault)
          caller.delays[fault] += seen.delays[fault];
      }
      if (each.hop) trace_(*each.hop);
      record_.calls.push_back(seen);
    }
  }

  const Story& story_;
  const std::function<void(const Hop&)>& trace_;
  fleet::Random random_;
  uint64_t connections_ = 0;
  std::set<std::pair<const Fault*, int>> restarted_;
  Record record_;
};

}  // namespace

Record Play(const Story& story, const std::function<void(const Hop&)>& trace) {
  return Player(story, trace).Run();
}

}  // namespace stitch::stories
