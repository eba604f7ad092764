#include "analysis/slice/framing/passing.h"

#include <sys/syscall.h>

#include "analysis/slice/framing/lifetime.h"

namespace stitch::slice {
namespace {

constexpr Nanos kLongestWaitForHeir = 60 * kSecond;
// A child that runs a new program has the connection only if it was started for that.
constexpr Nanos kLongestStart = 100 * kMillisecond;
// While a connection is held, its collector says so every second.
constexpr Nanos kLongestWithoutWord = 3 * kSecond;
constexpr int kMostGenerations = 4;

// The child if it lives, or else the last that it forked, and so on.
const Thread* HeirOf(Host& host, Id child) {
  for (int generation = 0; generation < kMostGenerations; ++generation) {
    const Thread* thread = host.threads.Find(child);
    if (thread == nullptr || !thread->ended) return thread;
    const Process* process = host.processes.Find(thread->info.process);
    child = process != nullptr ? process->child : 0;
    if (child == 0) break;
  }
  return nullptr;
}

void AwaitReply(const Socket& socket, OpenHop& hop) {
  if (hop.serving) hop.request = socket.exchanges.empty() ? Request::kGuessed : Request::kWhole;
}

}  // namespace

void NoteSharing(Host& host, const Thread& thread, Id child) {
  Process& process = host.processes[thread.info.process];
  if (child == 0) {
    process.sent_message = host.now;
  } else if (host.threads[child].info.process != process.id) {
    process.seen = process.forked = host.now;
    process.child = child;
    host.threads[child].parent = process.id;
  }
}

bool MayHaveShared(Host& host, const Thread& thread, Nanos since) {
  if (thread.syscall == SYS_exit_group) return false;
  const Process& process = host.processes[thread.info.process];
  return std::max(process.sent_message, process.forked) >= since;
}

void NoteExec(Thread& thread) { thread.parent = 0; }

bool PassesOn(Host& host, const Thread& thread, Socket& socket, OpenHop& hop) {
  if (hop.process != thread.info.process) {
    // A child may close one of several descriptors, or leave the connection to a child of its own.
    if ((hop.serving || hop.streaming) && socket.heir != 0) return true;
    AwaitReply(socket, hop);
    return false;
  }
  if (!(hop.serving || hop.streaming) || (hop.flags & kHopSetUp) || socket.finished != 0 ||
      thread.syscall == SYS_exit_group || thread.syscall == SYS_shutdown)
    return false;
  const Process& process = host.processes[hop.process];
  const bool sent = hop.serving && process.sent_message >= hop.read;
  const Thread* heir = process.forked >= hop.read ? HeirOf(host, process.child) : nullptr;
  if (!sent &&
      (heir == nullptr || (heir->parent == 0 && host.now - process.forked > kLongestStart)))
    return false;
  socket.passed = host.now;
  socket.heir = sent ? 0 : heir->id;
  // It is no hang, since its reply may pass unseen.
  if (hop.serving) hop.request = Request::kExpected;
  return true;
}

void NoteHeld(Host& host, Socket& socket, OpenHop& hop, bool open, uint32_t written) {
  // A FIN counts as a byte.
  if (Ahead(written, socket.written) > (open ? 0 : 1)) {
    // An heir that is not traced has replied.
    if (std::exchange(socket.held, 0) != 0) hop.request = Request::kExpected;
  } else if (open) {
    socket.held = host.now;
    AwaitReply(socket, hop);
  } else if (socket.held != 0) {
    HangUp(host, hop);
  }
}

void CheckHeir(Host& host, OpenHop& hop) {
  if (hop.serving ? hop.hung_up != 0 : !hop.streaming) return;
  Object* connection = host.objects.Find(hop.socket);
  if (connection == nullptr || connection->socket.passed == 0) return;
  Socket& socket = connection->socket;
  if (hop.serving && socket.held > hop.last_read) {
    if (host.now - socket.held < kLongestWithoutWord) return;
    hop.request = Request::kExpected;
  }
  if (hop.serving && hop.request != Request::kExpected) return;
  const Nanos known_open = std::max(socket.passed, socket.held);
  const Thread* heir = socket.heir != 0 ? HeirOf(host, socket.heir) : nullptr;
  if (heir != nullptr) socket.heir = heir->id;
  if (!hop.serving) {
    hop.streaming = socket.heir == 0 || heir != nullptr;
    return;
  }
  if (host.now - known_open < kLongestWaitForHeir && (socket.heir == 0 || heir != nullptr)) return;
  HangUp(host, hop);
  if (socket.heir == 0) return;
  // A child is always traced, so there was no reply.
  AwaitReply(socket, hop);
  hop.hung_up = known_open;
  if (IsSurelyOwedAReply(hop)) hop.status = Status::kFailed;
}

}  // namespace stitch::slice
