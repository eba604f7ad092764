#include "analysis/slice/contacts.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "analysis/graph/first_calls.h"
#include "analysis/graph/host_window.h"
#include "trace/event/agent.h"

namespace stitch::slice {
namespace {

// One address may call every port. Past that, a guise that is forgotten is known by its address.
constexpr size_t kMaxGuises = 1 << 16;
// Up to the first, a connection may be listed once for each use. The second is more connections
// than a host can use in a window.
constexpr size_t kManyCalls = 1 << 17;
constexpr size_t kMaxCalls = 1 << 19;
constexpr size_t kMaxSpecimens = 256;
constexpr size_t kMaxNetworks = 512;
// A portrait is told again and again, for a join that has missed it. A large one is told less
// often.
constexpr size_t kEntriesPerWindow = 64;

// Of those that no router of the Internet carries.
bool IsPrivate(const Endpoint& endpoint) {
  const auto& address = endpoint.address;
  if (!IsIpv4(endpoint)) return (address[0] & 0xfe) == 0xfc;
  const int first = address[12], second = address[13];
  return first == 10 || (first == 172 && second / 16 == 1) || (first == 192 && second == 168) ||
         (first == 100 && second / 64 == 1);
}

TracedName NameOf(uint64_t host, uint32_t pid) { return Mix(host, pid) | 1; }

}  // namespace

bool Contacts::Recent::Note(uint32_t key, Window now, size_t most) {
  const auto at = std::ranges::lower_bound(entries, key, {}, &Entry::key);
  if (at != entries.end() && at->key == key) {
    at->last = now;
    return false;
  }
  entries.insert(at, {key, now, now});
  if (entries.size() > most) entries.erase(std::ranges::min_element(entries, {}, &Entry::last));
  return true;
}

bool Contacts::Recent::Has(uint32_t key) const {
  return std::ranges::binary_search(entries, key, {}, &Entry::key);
}

void Contacts::Follow(const BatchHeader& header, std::span<const ThreadInfo> threads) {
  stream_ = header.stream;
  host_ = header.host;
  clock_offset_ = header.clock_offset;
  const Window now = WindowOf(header.begin + clock_offset_);
  const std::string* last = nullptr;
  for (const ThreadInfo& thread : threads) {
    if (thread.traced && thread.tier == kAgentTier) servers_.Note(thread.process, now);
    if (!thread.traced || (last != nullptr && *last == thread.tier)) continue;
    last = &thread.tier;
    names_.Note(HashBytes(thread.tier, HashBytes(host_)), now);
  }
}

void Contacts::NoteNetwork(const Endpoint& own, const ThreadInfo& thread, Window window) {
  if (IsLocal(own)) return;
  networks_.Note(NetworkHash(own), window, kMaxNetworks);
  if (thread.inner_pid != 0) of_containers_.Note(NetworkHash(own), window, kMaxNetworks);
}

void Contacts::NoteRead(const ObjectInfo& socket, const ThreadInfo& thread, Nanos now) {
  if (!socket.accepted) return NoteCall(socket, thread, now, true);
  const Window window = WindowOf(now + clock_offset_);
  NoteNetwork(socket.local, thread, window);
  if (servers_.Note(thread.process, window) && !IsLocal(socket.local)) {
    addresses_.Note(GuiseOf(host_, socket.local, kAnyPort), window);
  }
}

void Contacts::NoteCall(const ObjectInfo& socket, const ThreadInfo& thread, Nanos now,
                        bool answered) {
  const Window window = WindowOf(now + clock_offset_);
  uint32_t& recent = recent_calls_[socket.id % recent_calls_.size()];
  if (recent < calls_.size()) {
    Used& call = calls_[recent];
    if (call.connection == socket.key && call.window == window && call.process == thread.process) {
      call.answered |= answered;
      return;
    }
  }
  if (socket.key == 0 || calls_.size() == kMaxCalls) return;
  NoteNetwork(socket.local, thread, window);
  // A callee that was never heard is there, and may call on.
  if (IsPrivate(socket.remote)) networks_.Note(NetworkHash(socket.remote), window, kMaxNetworks);
  recent = calls_.size();
  if (calls_.size() >= kManyCalls) {
    if (index_.empty()) {
      for (uint32_t place = 0; const Used& call : calls_)
        index_.try_emplace({call.connection, call.window, call.process}, place++);
    }
    recent = index_.try_emplace({socket.key, window, thread.process}, recent).first->second;
    if (recent < calls_.size()) return void(calls_[recent].answered |= answered);
  }
  calls_.push_back(
      {socket.key, window, thread.process, thread.pid, socket.local, socket.remote, answered});
}

Guise Contacts::NoteServersCall(const Used& call, TracedName process) {
  const Guise guise = GuiseOf(host_, call.local, call.remote);
  names_.Note(process, call.window);
  if (guises_.Note(guise, call.window, kMaxGuises) && !IsLocal(call.local))
    addresses_.Note(GuiseOf(host_, call.local, kAnyPort), call.window);
  return guise;
}

void Contacts::NoteCarried(const ObjectInfo& socket, const ThreadInfo& thread, Nanos now) {
  if (socket.accepted) return NoteRead(socket, thread, now);
  if (!servers_.Has(thread.process)) return;
  NoteServersCall(
      {.window = WindowOf(now + clock_offset_), .local = socket.local, .remote = socket.remote},
      NameOf(HashBytes(host_), thread.pid));
}

void Contacts::Tell(Window window, bool blind, HostWindowWriter& writer) {
  const uint64_t host = HashBytes(host_);
  std::array<absl::flat_hash_set<Guise>, 2> sampled;  // By whether they were answered.
  index_ = Index();
  std::erase_if(calls_, [&](const Used& call) {
    if (call.window > window) return false;
    const TracedName process = NameOf(host, call.pid);
    if (!servers_.Has(call.process)) {
      // It may serve on sockets that the slicer does not know yet.
      if (!blind) writer.AddUse({call.connection, ConnectionUse::kCalledByOther, process});
      return true;
    }
    writer.AddUse({call.connection, ConnectionUse::kCalledByServer});
    const Guise guise = NoteServersCall(call, process);
    if (auto& some = sampled[call.answered];
        some.size() < kMaxSpecimens && some.insert(guise).second) {
      const bool expects_a_hop = call.answered && !IsNextDoor(call.local, call.remote);
      const uint64_t server = expects_a_hop ? ServerKey(call.remote) : 0;
      writer.AddSpecimen({call.connection, stream_, server, guise});
    }
    return true;
  });
}

std::optional<Portrait> Contacts::TakePortrait(Window window, bool last) {
  const size_t entries = names_.entries.size() + guises_.entries.size() + addresses_.entries.size();
  const auto pause = static_cast<Window>(1 + entries / kEntriesPerWindow);
  if (window < told_ + pause && !last) return {};
  told_ = window;
  Portrait portrait;
  for (const Recent::Entry& name : names_.entries) portrait.names.push_back({name.key, name.first});
  if (!calls_out() && !addresses_.entries.empty()) portrait.guises.push_back(kOnlyServes);
  for (const Recent* some : {&guises_, &addresses_}) {
    for (const Recent::Entry& guise : some->entries) portrait.guises.push_back(guise.key);
  }
  for (const Recent::Entry& network : networks_.entries)
    portrait.networks.push_back({network.key, of_containers_.Has(network.key)});
  return portrait;
}

size_t Contacts::MemoryBytes() const {
  size_t entries = 0;
  for (const Recent* some :
       {&servers_, &addresses_, &names_, &guises_, &networks_, &of_containers_}) {
    entries += some->entries.size();
  }
  return entries * sizeof(Recent::Entry) + calls_.capacity() * sizeof(Used) +
         index_.capacity() * sizeof(Index::value_type);
}

}  // namespace stitch::slice
