#include "analysis/slice/outreach.h"

#include <tuple>

#include "base/core/hash.h"
#include "trace/event/endpoint.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxEntries = 4096;
// A server may call any of the ports from its own address, even one that it has not called so far.
constexpr size_t kMaxPairs = 1024;
constexpr size_t kMaxConnections = 1024;

auto OrderOf(const Endpoint& key) { return std::tie(key.port, key.address); }

}  // namespace

void Outreach::Recent::Note(const Endpoint& key, Window now) {
  const auto at = std::ranges::partition_point(
      entries, [&](const Entry& entry) { return OrderOf(entry.key) < OrderOf(key); });
  if (at != entries.end() && at->key == key) {
    at->seen = now;
    return;
  }
  entries.insert(at, {key, now});
  if (entries.size() > kMaxEntries)
    entries.erase(std::ranges::min_element(entries, {}, &Entry::seen));
}

std::span<const Outreach::Recent::Entry> Outreach::Recent::AtPort(uint16_t port) const {
  return std::ranges::equal_range(entries, port, {}, [](const Entry& one) { return one.key.port; });
}

void Outreach::NoteServer(const Endpoint& server, Window now) {
  if (server.port != 0) servers_.Note(server, now);
}

void Outreach::NoteConnection(const Endpoint& from, uint16_t port, Window now) {
  sources_.Note({from.address, port}, now);
}

bool Outreach::Called(uint16_t port) const { return !ports_.AtPort(port).empty(); }

bool Outreach::CalledNextDoor(uint16_t port) const {
  return Called(port) && std::ranges::none_of(servers_.AtPort(port), IsLocal, &Recent::Entry::key);
}

Hiatus Outreach::Describe(const Host& host, std::string_view name,
                          std::span<const std::string> neighbours) const {
  Hiatus hiatus{.host = HashBytes(name)};
  std::vector<Habit>& habits = hiatus.habits;
  std::vector<Recent::Entry> latest = servers_.entries;
  std::ranges::sort(latest, {}, [](const Recent::Entry& server) {
    return std::pair(-server.seen, OrderOf(server.key));
  });
  for (const auto& server : latest) {
    if (habits.size() >= kMaxPairs) break;
    for (const auto& called : ports_.entries) habits.push_back({server.key, called.key.port});
  }
  for (const auto& [source, seen] : sources_.entries) {
    if (!IsLocal(source)) {
      if (Called(source.port)) habits.push_back({{source.address}, source.port});
    } else if (CalledNextDoor(source.port)) {
      for (const std::string& neighbour : neighbours) {
        habits.push_back({AsKnownTo(neighbour, {source.address}), source.port});
      }
    }
  }
  host.objects.ForEach([&](const Object& object) {
    const ObjectInfo& socket = object.info;
    if (socket.kind == ObjectKind::kTcp && !socket.accepted && !object.closed && socket.key != 0 &&
        IsLocal(socket.local) && CalledNextDoor(socket.remote.port)) {
      hiatus.connections.push_back(socket.key);
    }
  });
  std::ranges::sort(hiatus.connections);
  hiatus.connections.resize(std::min(hiatus.connections.size(), kMaxConnections));
  return hiatus;
}

}  // namespace stitch::slice
