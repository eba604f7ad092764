#include "analysis/slice/path/pools.h"

#include <algorithm>
#include <span>

#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

// From an answer to the next call on its connection, by a waiter that had to get a CPU first.
constexpr Nanos kLongestHandOver = 20 * kMillisecond;
// While several connections change hands at once, none of those turns looks full. So turns are
// noted for this long after one that did, and this part of a wait's turns must be.
constexpr Nanos kStaysFull = kSecond;
constexpr size_t kFullOneIn = 3;
constexpr size_t kTurnsJudged = 64;
constexpr size_t kMostTurns = 1 << 14;
constexpr size_t kMostFormerPools = 128;
constexpr Nanos kCountLasts = 500 * kMillisecond;

uint64_t PoolKey(Id process, const Endpoint& server) { return KeyOf(server) + process; }

enum class Use : uint8_t {
  kNone,
  kCall,         // A call is out on it.
  kErrand,       // Its last user went on to another server, and awaits that.
  kWork,         // Its last user still has that request in hand.
  kTransaction,  // Its last answer left one open.
};

Use UseOf(Host& host, const Object& socket) {
  const SocketPath& path = socket.path;
  if (path.asker != 0) return Use::kCall;
  const Object* next = path.went_on_to != 0 ? host.objects.Find(path.went_on_to) : nullptr;
  if (next != nullptr && !next->closed && next->path.heard < path.heard) return Use::kErrand;
  const Thread* user = host.threads.Find(path.reader);
  const bool at_work =
      user != nullptr && IsWorker(*user) && user->path.last_connection == socket.id;
  return at_work ? Use::kWork : path.in_transaction ? Use::kTransaction : Use::kNone;
}

Lead LastCallOn(const Object& socket, Nanos now) {
  const SocketPath& path = socket.path;
  const bool out = path.asker != 0;
  return {{WriterKey(socket.info.key, true), out ? path.last_byte + 1 : path.last_byte},
          (out ? now : path.heard) - path.wrote,
          Evidence::kInferred,
          socket.info.remote};
}

// Sets the turn's places if no other connection is free, and what most of their users await.
void Survey(Host& host, ConnectionPool& pool, const Object& taken, Turn& turn) {
  std::array<uint32_t, 5> uses{};
  Nanos idle = 0;
  const Object* errand = nullptr;
  uint32_t places = 1;
  for (Id& id : pool.sockets) {
    const Object* other = id != taken.id ? host.objects.Find(id) : nullptr;
    if (other == nullptr || other->closed) continue;
    const Use use = UseOf(host, *other);
    // It is likely to be free the next time too.
    if (use == Use::kNone) return std::swap(id, pool.sockets.front());
    ++places;
    turn.oldest = std::min(turn.oldest, other->path.first_call);
    ++uses[static_cast<size_t>(use)];
    if (use == Use::kTransaction) idle = std::max(idle, other->path.heard);
    if (use != Use::kErrand) continue;
    const Object* next = host.objects.Find(other->path.went_on_to);
    if (errand == nullptr || next->path.wrote < errand->path.wrote) errand = next;
  }
  // One connection that threads take in turn cannot be told from a lock.
  if (places < 2) return;
  turn.places = places;
  if (2 * uses[static_cast<size_t>(Use::kTransaction)] >= places) turn.idle = idle;
  if (uses[static_cast<size_t>(Use::kErrand)] > uses[static_cast<size_t>(Use::kCall)])
    turn.awaited = LastCallOn(*errand, host.now);
}

const ConnectionPool* FindPool(const Host& host, Id process, const Endpoint& server) {
  const uint64_t key = PoolKey(process, server);
  const auto at = std::ranges::lower_bound(host.path.pools, key, {}, &ConnectionPool::key);
  return at != host.path.pools.end() && at->key == key ? &*at : nullptr;
}

// For the last turn on the connection within `taken`.
std::optional<PoolWait> WaitFor(const ConnectionPool* pool, const Endpoint& server,
                                uint64_t connection, Interval taken, Nanos since) {
  if (pool == nullptr) return std::nullopt;
  const auto first = std::ranges::lower_bound(pool->turns, since, {}, &Turn::taken);
  auto end = std::ranges::upper_bound(first, pool->turns.end(), taken.end, {}, &Turn::taken);
  while (end != first && end[-1].taken >= taken.begin && end[-1].connection != connection) --end;
  if (end == first || end[-1].taken < taken.begin || end[-1].freed - since < kLongWait)
    return std::nullopt;
  // For most of the wait there was no connection at all.
  if (first->oldest - since > end[-1].taken - first->oldest) return std::nullopt;
  PoolWait wait = {end[-1], server};
  const std::span turns(first, end);
  size_t judged = 0;
  size_t full = 0;
  const auto judge = [&](const Turn& turn) {
    ++judged;
    full += turn.places != 0 ? 1 : 0;
    wait.places = std::max(wait.places, turn.places);
    // The latest stands for all, unless an earlier one is much longer.
    if (2 * turn.awaited.span >= wait.awaited.span) wait.awaited = turn.awaited;
  };
  // A stall shows in the first turns after it, and a long queue in any.
  const size_t last = std::min(turns.size(), kTurnsJudged);
  std::ranges::for_each(turns.first(std::min(turns.size() - last, kTurnsJudged)), judge);
  std::ranges::for_each(turns.last(last), judge);
  if (kFullOneIn * full < judged) return std::nullopt;
  // Of two, the other may be a long poll, and this one taken in turn under a lock.
  const auto is_other = [&](const Turn& turn) { return turn.connection != connection; };
  const std::span earlier(pool->turns.begin(), end);
  if (wait.places == 2 &&
      std::ranges::none_of(earlier.last(std::min(earlier.size(), kTurnsJudged)), is_other))
    return std::nullopt;
  if (wait.awaited.span < kLongWait) wait.awaited = {};
  wait.in_transactions = first->idle != 0 &&
                         2 * (first->taken - std::max(first->idle, since)) >= end[-1].taken - since;
  return wait;
}

}  // namespace

void NoteTurn(Host& host, Thread& thread, Object& socket) {
  SocketPath& path = socket.path;
  const Id last = std::exchange(thread.path.last_connection, 0);
  if (Object* before = last != socket.id && last != 0 ? host.objects.Find(last) : nullptr) {
    if (before->info.remote != socket.info.remote && before->path.reader == thread.id)
      before->path.went_on_to = socket.id;
  }
  path.went_on_to = 0;
  if (path.first_call == 0) path.first_call = thread.entered;
  const bool is_new = !std::exchange(path.pooled, true);
  if (!is_new && thread.entered - path.heard > kLongestHandOver) return;

  std::vector<ConnectionPool>& pools = host.path.pools;
  const uint64_t key = PoolKey(thread.info.process, socket.info.remote);
  auto pool = std::ranges::lower_bound(pools, key, {}, &ConnectionPool::key);
  if (pool == pools.end() || pool->key != key) pool = pools.insert(pool, {key});
  if (is_new) {
    Job* job = host.jobs.Find(thread.work.job);
    path.first_for_request = job != nullptr && HopOf(host, *job) != nullptr;
    std::erase_if(host.path.lost,
                  [&](const Refusal& lost) { return PoolKey(lost.process, lost.server) == key; });
    return pool->sockets.push_back(socket.id);
  }
  Turn turn = {path.heard, thread.entered, socket.info.key, path.reader, 0, {}, path.first_call};
  Survey(host, *pool, socket, turn);
  if (turn.places != 0) host.path.last_full = pool->full = host.now;
  if (pool->full == 0 || host.now - pool->full > kStaysFull) return;
  if (turn.awaited.span == 0) turn.awaited = LastCallOn(socket, host.now);
  pool->turns.insert(std::ranges::upper_bound(pool->turns, turn.taken, {}, &Turn::taken), turn);
}

std::optional<PoolWait> WaitBefore(Host& host, const Call& call, Id process, Nanos since) {
  return WaitFor(FindPool(host, process, call.server), call.server, call.link.connection,
                 {call.start, call.start}, since);
}

std::optional<PoolWait> WaitBefore(Host& host, const Reading& answer, Id process, Nanos since) {
  const Object* socket = host.objects.Find(answer.socket);
  if (socket == nullptr || socket->info.accepted || answer.asked == 0) return std::nullopt;
  const ObjectInfo& info = socket->info;
  return WaitFor(FindPool(host, process, info.remote), info.remote, info.key,
                 {answer.asked - kLongWait, answer.asked}, since);
}

std::optional<Queued> FullThroughout(Host& host, Id process, ServerSet servers, Interval wait) {
  std::optional<Queued> full;
  size_t pools = 0;
  for (const ConnectionPool& pool : host.path.pools) {
    Queued queued;
    bool of_requests = false;  // As after a failover, none of their calls may have ended yet.
    for (const Id id : pool.sockets) {
      const Object* socket = host.objects.Find(id);
      if (socket == nullptr || socket->closed) continue;
      if (PoolKey(process, socket->info.remote) != pool.key) break;
      const SocketPath& path = socket->path;
      const bool out = path.wrote <= wait.begin && (path.asker != 0 || path.heard >= wait.end);
      queued = {.places = out ? queued.places + 1 : 0, .server = socket->info.remote};
      if (!out) break;
      const Thread* asker = host.threads.Find(path.asker);
      of_requests |= path.first_for_request ||
                     (asker != nullptr && asker->link.reads_requests && !asker->link.juggles);
    }
    pools += queued.server ? 1 : 0;
    if (queued.places < 2 || !(of_requests || servers.MayHave(*queued.server))) continue;
    if (pool.full != 0) return queued;
    full = queued;
  }
  // Beside others, one that has never changed hands may be of long polls.
  return pools == 1 ? full : std::nullopt;
}

uint32_t CountWorkers(Host& host, const Thread& worker) {
  std::vector<Crew>& crews = host.path.crews;
  const auto known = std::ranges::find(crews, worker.info.process, &Crew::process);
  if (known != crews.end()) return known->workers;
  uint32_t threads = 0;
  uint32_t of_its_tier = 0;
  host.threads.ForEach([&](const Thread& other) {
    if (other.ended || !IsWorker(other) || other.info.tier != worker.info.tier) return;
    ++of_its_tier;
    threads += other.info.process == worker.info.process ? 1 : 0;
  });
  // Where a process has one, the pool is of processes.
  crews.push_back({worker.info.process, host.now, threads > 1 ? threads : of_its_tier});
  return crews.back().workers;
}

void ForgetPools(Host& host, Nanos horizon) {
  std::erase_if(host.path.crews,
                [&](const Crew& crew) { return host.now - crew.counted > kCountLasts; });
  for (ConnectionPool& pool : host.path.pools) {
    std::erase_if(pool.sockets, [&](Id id) {
      Object* socket = host.objects.Find(id);
      if (socket == nullptr) return true;
      // One that is left idle while others change hands is of another client in that process.
      const bool spare =
          host.now - socket->path.heard > kStaysFull && UseOf(host, *socket) == Use::kNone;
      const bool pooled = !socket->closed && !spare;
      // On an overflowed heap, a write costs a fault of its own.
      if (socket->path.pooled != pooled) socket->path.pooled = pooled;
      return !pooled;
    });
    std::vector<Turn>& turns = pool.turns;
    turns.erase(turns.begin(),
                std::max(std::ranges::lower_bound(turns, horizon, {}, &Turn::taken),
                         turns.end() - static_cast<ptrdiff_t>(std::min(turns.size(), kMostTurns))));
  }
  std::erase_if(host.path.pools, [&](const ConnectionPool& pool) {
    if (!pool.sockets.empty() || !pool.turns.empty()) return false;
    std::vector<uint64_t>& former = host.path.former_pools;
    if (std::erase(former, pool.key) == 0 && former.size() == kMostFormerPools)
      former.erase(former.begin());
    former.push_back(pool.key);
    return true;
  });
}

bool HadConnections(const Host& host, Id process, const Endpoint& server) {
  const ConnectionPool* pool = FindPool(host, process, server);
  return (pool != nullptr && pool->sockets.empty()) ||
         std::ranges::count(host.path.former_pools, PoolKey(process, server)) > 0;
}

}  // namespace stitch::slice
