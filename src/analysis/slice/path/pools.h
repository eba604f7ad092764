// Pools, as the kernel sees them. A process's connections to one server are a pool, which is full
// when one is written to again just after its answer while all the others are in use. That needs
// no knowledge of whose calls they are, which is hardest to come by behind a queue.
#pragma once

#include <optional>

#include "analysis/slice/host.h"

namespace stitch::slice {

// The thread begins a call on the socket. Before the socket's path tells of that write.
void NoteTurn(Host& host, Thread& thread, Object& socket);

struct PoolWait {
  Turn turn;  // In which the waiter got its connection.
  Endpoint server;
  uint32_t places = 0;
  bool in_transactions = false;  // For most of the wait, those kept the places unused.
  Lead awaited;  // By the occupants. It has no span if they awaited nothing for long.
};

// The wait from `since` that ended with the call, if its pool was full all the while.
std::optional<PoolWait> WaitBefore(Host& host, const Call& call, Id process, Nanos since);
// The same for the call that this answered.
std::optional<PoolWait> WaitBefore(Host& host, const Reading& answer, Id process, Nanos since);

// The process's pool, for one of `servers`, in which each connection had one call out for all of
// the wait.
std::optional<Queued> FullThroughout(Host& host, Id process, ServerSet servers, Interval wait);

// How many threads serve requests one at a time beside this one, itself included.
uint32_t CountWorkers(Host& host, const Thread& worker);
inline bool IsWorker(const Thread& thread) {
  return thread.link.replies && !thread.link.juggles && !IsTask(thread);
}

void ForgetPools(Host& host, Nanos horizon);

// Whether the process has called that server, on connections that it no longer uses.
bool HadConnections(const Host& host, Id process, const Endpoint& server);

}  // namespace stitch::slice
