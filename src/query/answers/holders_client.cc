#include "query/answers/holders_client.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "analysis/explain/shares.h"
#include "analysis/join/piece.h"

namespace stitch {
namespace {

constexpr double kMost = 0.6;
constexpr Window kLookBack = 8;  // From the start of a wait, for the statement that took the lock.
constexpr Window kLockedBefore = 60;  // The same for a table, which may be wanted only later.
constexpr size_t kMostRead = 8192;

// The hop of a request that waited longest for a holder. Its times and the holder's are of one
// host, and so of one clock.
struct Waiter {
  Nanos waited = 0;
  Nanos start = 0;
  Nanos end = 0;
  uint32_t holder = 0;
  Window first = 0;
  std::string operation;
  std::set<std::string> awaited;                // The peers that holders waited for.
  std::map<std::string, Cause::Client> traced;  // By address: where the holder's trails led.
};

std::string OperationOf(const Hop& hop) {
  return hop.route.name == "statement prepared earlier" ? "" : EndpointName(hop.route);
}

Waiter WaiterIn(const Request& request, const Owner& lock) {
  Waiter waiter;
  for (const Node& node : OwnNodes(request)) {
    const Hop& hop = node.hop;
    std::map<uint32_t, Nanos> by_holder;
    std::set<std::string> awaited;
    for (const Lead& lead : hop.leads) awaited.insert(EndpointText(lead.peer));
    for (const Segment& segment : hop.segments) {
      if (hop.host == lock.host && IsSync(segment.kind) && segment.holder != kNone)
        by_holder[hop.actors[segment.holder].tid] += segment.duration;
    }
    by_holder.erase(0);  // Groups.
    for (const auto& [tid, waited] : by_holder) {
      if (waited > waiter.waited && (lock.holder_tid == 0 || lock.holder_tid == tid))
        waiter = {waited,           hop.start, hop.end, tid, WindowOf(request.start),
                  OperationOf(hop), awaited};
    }
  }
  for (const Step& step : request.path) {
    const Node& trail = request.nodes[step.node];
    if (!trail.followed || step.behind == kNone) continue;
    const Step& wait = request.waits[step.behind];
    const Hop& hop = request.nodes[wait.node].hop;
    const uint32_t lead = hop.segments[wait.segment].lead;
    if (wait.node != trail.parent || hop.host != lock.host || lead == kNone) continue;
    waiter.traced[EndpointText(hop.leads[lead].peer)] = {std::string(trail.hop.tier),
                                                         std::string(trail.hop.host)};
  }
  return waiter;
}

// One of the holder's own hops.
struct Served {
  Nanos overlap = 0;  // With the wait. Negative if it ended so long before.
  Nanos end = 0;
  std::string address;  // Of its client.
  Cause::Client client;
};

Cause::Client ClientOf(const Request& request, const Node& node, const Waiter& waiter) {
  Cause::Client client;
  const std::string address = EndpointText(node.hop.client);
  if (node.parent != kNone) {
    const Hop& caller = request.nodes[node.parent].hop;
    client = {std::string(caller.tier), std::string(caller.host)};
  } else if (waiter.traced.contains(address)) {
    client = waiter.traced.at(address);
  } else if (!IsUnix(node.hop.server)) {
    client.address = address;
  }
  client.operation = OperationOf(node.hop);
  return client;
}

// The latest first, and only of so many requests.
void ForEachHopOn(Results& results, const Extent& extent, std::string_view host, WindowRange range,
                  Nanos least, const auto& visit) {
  std::vector<Window> windows;
  for (Window window = std::max(range.begin, extent.windows.begin);
       window < std::min(range.end, extent.windows.end); ++window)
    windows.push_back(window);
  if (windows.empty()) return;
  const RequestFilter filter{least, {}, {.host = std::string(host)}};
  size_t read = 0;
  for (Picked& picked :
       results.Pick(windows, filter, windows[0] < extent.graphs_from) | std::views::reverse) {
    if (read >= kMostRead) break;
    for (WindowRequests requests(std::move(picked), filter); const auto& one : requests.list()) {
      const Request& request = one.Decode();
      ++read;
      for (const Node& node : OwnNodes(request)) {
        if (node.hop.host == host) visit(request, node);
      }
    }
  }
}

std::vector<Served> ServedBy(Results& results, const Extent& extent, const Owner& lock,
                             const Waiter& waiter, WindowRange range, Nanos least) {
  std::vector<Served> served;
  ForEachHopOn(
      results, extent, lock.host, range, least, [&](const Request& request, const Node& node) {
        const Hop& hop = node.hop;
        if (hop.workers == 0 || hop.actors[0].tid != waiter.holder || hop.start >= waiter.end)
          return;
        const Nanos overlap = std::min(hop.end, waiter.end) - std::max(hop.start, waiter.start);
        const auto queued = [&](const Segment& segment) {
          return segment.kind == Kind::kQueue && 4 * segment.duration >= waiter.waited;
        };
        if (std::ranges::none_of(hop.segments, queued))
          served.push_back(
              {overlap, hop.end, EndpointText(hop.client), ClientOf(request, node, waiter)});
      });
  return served;
}

// A holder that is named as its waiters are is one of the same server's sessions.
bool IsHeldByItsLike(const Owner& lock) {
  return IsSync(lock.kind) && lock.reason == Reason::kNone && lock.holder_task == 0 &&
         !lock.holder.empty() &&
         (lock.thread.empty() ? lock.doing == Kind::kNetwork : lock.holder == lock.thread);
}

// Between two statements of one connection, a session has what the earlier ones took.
std::optional<Cause::Client> IdleSession(const std::vector<Served>& served, const Waiter& waiter) {
  std::map<std::string, double> operations;
  const Served* last = nullptr;
  for (const Served& one : served) {
    if (one.address != served[0].address) return std::nullopt;
    if (one.end > waiter.end - waiter.waited / 2) continue;
    if (one.overlap > 0) ++operations[one.client.operation];
    if (last == nullptr || one.end > last->end) last = &one;
  }
  if (served.empty()) return std::nullopt;
  Cause::Client client = served[0].client;
  client.operation =
      Leading(operations, kMost).value_or(last != nullptr ? last->client.operation : "");
  client.idle = true;
  return client;
}

void NameClient(Results& results, const Extent& extent, Cause& cause) {
  const Owner& lock = cause.owner;
  const bool awaits = lock.doing == Kind::kNetwork;
  if (!IsHeldByItsLike(lock) || cause.examples.empty() || (lock.holder_tid == 0 && !awaits)) return;
  const RequestId example = cause.examples[0];
  Waiter waiter;
  if (const std::optional<Bytes> graph = results.Graph(example))
    ForEachRequest(graph->view(), [&](const Request& each) { waiter = WaiterIn(each, lock); });
  if (waiter.waited == 0) return;
  const auto served_in = [&](Window begin, Window end, Nanos least) {
    return ServedBy(results, extent, lock, waiter, {begin, end}, least);
  };

  // The holder's last request ends about when its waiters do.
  const Window near = example.window - 1;
  std::vector<Served> served = served_in(near, near + 3, awaits ? 0 : waiter.waited / 2);
  if (awaits) {
    std::ranges::move(served_in(waiter.first - kLookBack, std::min(waiter.first + 2, near), 0),
                      std::back_inserter(served));
  }
  const auto is_awaited = [&](const Served& one) { return waiter.awaited.contains(one.address); };
  const auto is_long = [&](const Served& one) { return 2 * one.overlap >= waiter.waited; };
  if (lock.holder_tid != 0 && std::ranges::count_if(served, is_long) == 1) {
    cause.holder_serves = std::ranges::find_if(served, is_long)->client;
  } else if (awaits && std::ranges::any_of(served, is_awaited)) {
    cause.holder_serves = IdleSession(served, waiter);
  }
  if (cause.holder_serves && !cause.operation) cause.waiting = waiter.operation;
}

// PostgreSQL keeps these statements' locks on their tables until the transaction ends.
bool ChangesATable(const Route& route, std::string_view verb) {
  return route.protocol.framing == Framing::kPostgres &&
         (verb == "alter" || verb == "truncate" || verb == "drop" || verb == "reindex");
}

// The sessions on a host that had locked tables by the end of `range`, by their clients' addresses.
std::map<std::string, Cause::Client> TablesLockers(Results& results, const Extent& extent,
                                                   std::string_view host, WindowRange range) {
  struct Session {
    Nanos began = 0;  // These three are when it last did so.
    Nanos let_go = 0;
    Nanos locked = 0;
    bool only_in_transaction = false;
    Cause::Client client;
  };
  std::map<std::string, Session> sessions;
  ForEachHopOn(results, extent, host, range, 0, [&](const Request& request, const Node& node) {
    const std::string_view name = node.hop.route.name, verb = name.substr(0, name.find(' '));
    const bool begins = verb == "begin" || verb == "start";
    const bool lets_go = verb == "unlock" || verb == "commit" || verb == "rollback";
    const bool locks = verb == "lock" || ChangesATable(node.hop.route, verb);
    if (!(begins || lets_go || locks) || node.hop.status != Status::kOk) return;
    Session& session = sessions[EndpointText(node.hop.client)];
    Nanos& last = begins ? session.began : lets_go ? session.let_go : session.locked;
    last = std::max(last, node.hop.end);
    if (!locks || last != node.hop.end) return;
    session.only_in_transaction = verb != "lock";
    session.client = ClientOf(request, node, {});
  });
  std::map<std::string, Cause::Client> lockers;
  for (const auto& [address, its] : sessions) {
    const bool open = its.let_go < its.began && its.began < its.locked;
    if (its.locked > its.let_go && (open || !its.only_in_transaction))
      lockers[address] = its.client;
  }
  return lockers;
}

}  // namespace

void SuspectALocker(Results& results, const Extent& extent, Window now, Cause& cause) {
  const Owner& wait = cause.owner;
  if (cause.open_hops == 0 || !IsSync(wait.kind) || HasHolder(wait) || wait.host.empty()) return;
  const Window began = now - WindowOf(cause.open_ns);
  const auto lockers = TablesLockers(results, extent, wait.host,
                                     {began - kLockedBefore, std::min(began + kOpenWindows, now)});
  if (lockers.size() != 1) return;
  cause.holder_serves = lockers.begin()->second;
  cause.holder_serves->only_suspected = true;
}

void NameHoldersClient(Results& results, const Extent& extent, Verdict& verdict) try {
  if (!verdict.causes.empty()) NameClient(results, extent, verdict.causes[0]);
} catch (const ResultsUnknown&) {
  return;  // The verdict stands without it.
}

}  // namespace stitch
