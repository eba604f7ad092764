#include "analysis/slice/path/unread.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "analysis/graph/host_window.h"
#include "analysis/slice/connections.h"

namespace stitch::slice {
namespace {

struct Server {
  absl::flat_hash_map<Id, Object*> users;  // By process: the connection that it used last.
  std::vector<const Thread*> busy;
  const Thread* idle = nullptr;
  const Thread* stopped = nullptr;  // Where tasks read, a thread that could have run them.
  size_t dealt = 0;
  bool shared = false;  // By several tiers, as in network namespaces of their own.
};

bool AwaitsInput(const Thread& thread) {
  const State state = thread.sched.state;
  return state == State::kIdle || state == State::kPoll || state == State::kTimer;
}

bool IsStopped(const Thread& thread) {
  const Timeline& timeline = thread.sched.timeline;
  return thread.sched.state == State::kThrottled && !IsTask(thread) && !timeline.empty() &&
         IsStop(timeline[timeline.size() - 1].activity.reason);
}

using Servers = absl::flat_hash_map<std::pair<decltype(Endpoint::address), uint16_t>, Server>;

Servers::key_type KeyOf(const Object& object) {
  return {object.info.local.address, object.info.local.port};
}

void AddReader(Server& server, const Thread& thread) {
  const Thread* other = server.busy.empty() ? server.idle : server.busy.back();
  server.shared |= other != nullptr && other->info.tier != thread.info.tier;
  AwaitsInput(thread) ? void(server.idle = &thread) : server.busy.push_back(&thread);
}

// A socket that is not yet accepted has no process, so its server's other connections tell.
void FindReaders(Host& host, Servers& servers) {
  host.objects.ForEach([&](Object& object) {
    const auto server = servers.find(KeyOf(object));
    if (server == servers.end() || !object.info.accepted || object.user == 0) return;
    Object*& last = server->second.users[object.user];
    if (last == nullptr || object.seen > last->seen) last = &object;
  });
  host.threads.ForEach([&](const Thread& thread) {
    const bool stopped = IsStopped(thread);
    if (thread.ended || (!thread.link.reads_requests && !stopped)) return;
    for (auto& [key, server] : servers) {
      const auto user = server.users.find(thread.info.process);
      if (user == server.users.end()) continue;
      user->second->seen = host.now;  // It must not be forgotten while the backlog lasts.
      if (thread.link.reads_requests) {
        AddReader(server, thread);
      } else {
        server.stopped = &thread;
      }
    }
  });
}

}  // namespace

std::vector<Unread> FindUnreadRequests(Host& host) {
  std::vector<Unread> unread;
  for (const Id id : host.exchange.unread) {
    const Object* object = host.objects.Find(id);
    if (object != nullptr && IsUnreadRequest(host, *object) &&
        host.now - ArrivalsAt(*object)[0].time >= kStuckAfter) {
      unread.push_back({object});
    }
  }
  if (unread.empty()) return unread;
  std::ranges::sort(unread, {}, [](const Unread& one) {
    return std::pair(ArrivalsAt(*one.object)[0].time, one.object->id);
  });
  unread.resize(std::min(unread.size(), kMostOpenHops));
  Servers servers;
  for (const Unread& one : unread) servers[KeyOf(*one.object)];
  FindReaders(host, servers);
  for (Unread& one : unread) {
    Server& server = servers[KeyOf(*one.object)];
    if (server.shared) continue;
    if (!server.busy.empty()) {
      one.reader = server.busy[server.dealt++ % server.busy.size()];
    } else if (FirstUnread(*one.object) == 0) {
      // A server that is idle may ignore what else a client sends, but not its first request.
      one.reader = server.idle;
    }
    if (server.stopped != nullptr && (one.reader == nullptr || IsTask(*one.reader)))
      one.reader = server.stopped;
  }
  std::erase_if(unread, [](const Unread& one) { return one.reader == nullptr; });
  return unread;
}

}  // namespace stitch::slice
