#include "analysis/explain/call_adder.h"

#include <algorithm>
#include <ranges>

namespace stitch {
namespace {

constexpr size_t kLookBack = 8;
constexpr size_t kSiblings = 32;

// How long the hop had kept the last call's connection idle, as in a transaction: no other
// request's bytes lie between two of its own calls.
Nanos KeptIdle(std::span<const Call> calls) {
  const Call& call = calls.back();
  for (const Call& earlier :
       calls.last(std::min(calls.size(), kLookBack)) | std::views::reverse | std::views::drop(1)) {
    if (earlier.link.connection != call.link.connection) continue;
    const bool next = earlier.link.position + earlier.size == call.link.position;
    return next && call.link.connection != 0 ? std::max<Nanos>(call.start - earlier.end, 0) : 0;
  }
  return 0;
}

// Whether its caller left it just after another call had failed beside it. It stands at about
// `index` among the caller's.
bool WasCancelled(const Hop& caller, const Call& call, size_t index) {
  const auto is_left = [](const Call& each) {
    return !each.answered &&
           (each.outcome == Outcome::kClientLeft || each.outcome == Outcome::kUnknown);
  };
  if (!is_left(call)) return false;
  const Nanos since = call.outcome == Outcome::kUnknown
                          ? call.start
                          : call.end - std::max((call.end - call.start) / 2, kMillisecond);
  const auto near = caller.calls | std::views::drop(index - std::min(index, kSiblings)) |
                    std::views::take(2 * kSiblings);
  return std::ranges::any_of(near, [&](const Call& other) {
    if (is_left(other) || other.end < call.start || other.end > call.end) return false;
    // Many a "not found" is routine, so only one at that very time counts.
    return FateOf(caller, other, nullptr) >= Fate::kRefused
               ? other.end >= since
               : IsNotFound(other.code) && call.end - other.end <= kMillisecond;
  });
}

}  // namespace

void CallAdder::Begin(const Request& request, const Stop& first, TrafficTable& table,
                      uint64_t table_key, uint64_t times) {
  times_ = times;
  request_ = &request;
  table_ = &table;
  table_key_ = table_key;
  served_.assign(request.nodes.size(), {});
  const Hop& root = request.nodes[0].hop;
  const Fate fate = FateOfRequest(root);
  const CallKey ending{.fate = fate, .outcome = root.outcome, .code = root.code};
  auto& [key, sums] = RowOf(ending, {}, {0, first}, {}, root.route);
  served_[0] = {&sums, fate};
  exchanges_.assign(1, {&key, kNone, 0});
  troubled_ = fate >= Fate::kRefused;
  if (times > 0) AddTimes(request.latency, &root, sums);
}

// One write may hold several requests, and each is a call to its server.
void CallAdder::AddFurtherHop(const End& caller, const End& callee) {
  const Node& node = request_->nodes[callee.node];
  const std::vector<Call>& made = request_->nodes[caller.node].hop.calls;
  const Call call = {.start = node.hop.start,
                     .end = node.hop.end,
                     .server = node.call < made.size() ? made[node.call].server : node.hop.server,
                     .outcome = Outcome::kUnknown};
  busy_until_ = INT64_MIN;
  Add(caller, {&call, 1}, callee);
}

void CallAdder::AddWaitForConnection(const Stop& caller, const Queued& queued) {
  RowOf({}, caller, {}, *queued.server, {}).second.connections +=
      {0, Times(queued.ns), queued.places};
}

void CallAdder::Add(const End& caller, std::span<const Call> calls, const End& callee) {
  const Call& call = calls.back();
  const Hop* served = callee.node != kNone ? &request_->nodes[callee.node].hop : nullptr;
  CallKey ending{.fate = FateOf(request_->nodes[caller.node].hop, call, served),
                 .outcome = call.outcome,
                 .code = call.code};
  if (call.outcome == Outcome::kRefused && call.reason == Reason::kNoAnswer)
    ending.code = kUnansweredConnect;
  if (served != nullptr) {
    if (call.code == 0) ending.code = served->code;
    if (call.outcome == Outcome::kUnknown || served->outcome == Outcome::kDroppedUnread)
      ending.outcome = served->outcome;
  }
  if (const Fate its = served_[caller.node].fate; its != Fate::kUnseen) ending.caller_fate = its;
  const bool cancelled = WasCancelled(request_->nodes[caller.node].hop, call, calls.size() - 1);
  if (cancelled) ending.caller_fate = Fate::kTold;
  troubled_ |= ending.fate >= Fate::kRefused || IsNotFound(ending.code);
  const bool named_there = served != nullptr && served->route.id != 0;
  auto& [key, sums] =
      RowOf(ending, caller.stop, callee, call.server, named_there ? served->route : call.operation);
  exchanges_.emplace_back() = {
      &key,       caller.node, callee.node, static_cast<uint32_t>(calls.size() - 1),
      call.start, call.end,    cancelled};
  if (served != nullptr) {
    const Fate fate = cancelled ? FateOf(*served) : ending.fate;
    const bool shows_above = fate == Fate::kUnseen && call.answered;
    served_[callee.node] = {&sums, shows_above ? served_[caller.node].fate : fate};
  }
  if (times_ == 0) return;
  if (served != nullptr && call.answered) NoteAnswer(caller, call.server, callee);
  const Nanos duration = std::max<Nanos>(call.end - call.start, 0);
  AddTimes(duration, served, sums);
  if (busy_until_ > call.start)
    sums.overlapped += Times(std::min(busy_until_ - call.start, duration));
  busy_until_ = std::max(busy_until_, call.end);
  sums.connections.held += Times(duration + KeptIdle(calls));
}

[[gnu::always_inline]] inline CallTable::value_type& CallAdder::RowOf(CallKey ending,
                                                                      const Stop& caller,
                                                                      const End& callee,
                                                                      const Endpoint& peer,
                                                                      const Route& operation) {
  const bool served = callee.node != kNone;
  const auto [row, added] = tables_.calls_by_key.Find(
      HashOfFields(table_key_, Pair(caller.route, callee.stop.route), served ? 0 : KeyOf(peer),
                   Mix(operation.name.size(), operation.id),
                   Pair(Quad(ending.fate, ending.caller_fate, ending.outcome, 0), ending.code)),
      nullptr);
  if (added) [[unlikely]] {
    Names& names = tables_.names;
    ending.caller = names[caller.route];
    if (served) ending.callee = LastTier(names[callee.stop.route]);
    if (!served) ending.peer = names.Keep(EndpointText(peer));
    ending.operation = names.Keep(EndpointName(operation));
    tables_.operations.Learn({operation.id, ending.operation});
    row = &*table_->calls.try_emplace(ending).first;
    ++tables_.unfolded;
  }
  return *row;
}

[[gnu::always_inline]] inline void CallAdder::AddTimes(Nanos duration, const Hop* served,
                                                       CallSums& sums) const {
  sums.calls += times_;
  sums.latest = std::max(sums.latest, request_->id.window);
  sums.latencies.Add(duration, times_);
  sums.ns += Times(duration);
  // One that took no time is an example too.
  if (duration + 1 >= sums.example.ns)
    sums.example = std::max(sums.example, {duration + 1, request_->id});
  if (served == nullptr || served->outcome == Outcome::kDroppedUnread) return;  // No worker had it.
  const Queued queued = served->queued.server ? Queued() : served->queued;
  sums.workers += {Times(std::max<Nanos>(served->end - served->start - queued.ns, 0)),
                   Times(queued.ns), queued.places};
}

void CallAdder::AddOwnTimes(Weight weight) {
  for (size_t node = 0; const Node& served : OwnNodes(*request_)) {
    CallSums& sums = *served_[node++].sums;
    sums.sampled += weight.requests;
    const std::vector<Segment>& segments = served.hop.segments;
    for (const Segment& segment : segments) {
      const Segment* felt = &segment;
      while (felt->behind != kNone) felt = &segments[felt->behind];
      Nanos& own = sums.own[static_cast<size_t>(felt->kind)];
      if (segment.call == kNone)
        own = WrappingSum(own, segment.duration * uint64_t{weight.requests});
    }
  }
}

// A peer whose word another process passed on, as a standby's, answers at its address though it is
// never called.
void CallAdder::AddRelayedPeers() {
  for (const Node& trail : request_->nodes) {
    if (!trail.followed || !(trail.hop.flags & kHopNoReply)) continue;
    const Hop& waiter = request_->nodes[trail.parent].hop;
    for (const Segment& wait : waiter.segments) {
      if (wait.kind != Kind::kWait || wait.holder == kNone || wait.lead == kNone ||
          wait.actor == kNone || waiter.actors[wait.holder].pid == waiter.actors[wait.actor].pid ||
          waiter.leads[wait.lead].link.connection != trail.hop.link.connection)
        continue;
      Window& last = tables_.servers.LastOf(waiter.tier, waiter.leads[wait.lead].peer,
                                            trail.hop.tier, trail.hop.host);
      last = std::max(last, request_->id.window);
    }
  }
}

[[gnu::always_inline]] inline void CallAdder::NoteAnswer(const End& caller, const Endpoint& address,
                                                         const End& callee) {
  const Node& node = request_->nodes[callee.node];
  const auto [last, added] = tables_.answers_by_key.Find(callee.stop.key + KeyOf(address), nullptr);
  if (added) [[unlikely]] {
    last = &tables_.servers.LastOf(request_->nodes[caller.node].hop.tier, address, node.hop.tier,
                                   node.hop.host);
    ++tables_.unfolded;
  }
  const Nanos end = std::min(node.offset + node.hop.end - node.hop.start, request_->latency);
  *last = std::max(*last, WindowOf(WrappingSum(request_->start, end)));
}

}  // namespace stitch
