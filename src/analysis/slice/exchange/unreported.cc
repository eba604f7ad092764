#include "analysis/slice/exchange/unreported.h"

#include "analysis/slice/exchange/ends.h"
#include "analysis/slice/link/notes.h"
#include "trace/event/syscall.h"

namespace stitch::slice {
namespace {

// A child that runs a new program has the connection only if it was started for that.
constexpr Nanos kLongestStart = 100 * kMillisecond;
constexpr int kMostGenerations = 4;

// The child if it lives, or else the last that it forked, and so on.
const Thread* HeirOf(Host& host, Id child) {
  for (int generation = 0; generation < kMostGenerations && child != 0; ++generation) {
    const Thread* thread = host.threads.Find(child);
    if (thread == nullptr || !thread->ended) return thread;
    const Process* process = host.processes.Find(thread->info.process);
    child = process != nullptr ? process->exchange.child : 0;
  }
  return nullptr;
}

// Whether the hop's process, which closes its connection, leaves that to another.
bool PassesOn(Host& host, Socket& socket, const OpenHop& hop) {
  if (!(hop.serving || hop.streaming) || (hop.flags & kHopSetUp) || PeerHasLeft(socket))
    return false;
  const ProcessExchange& process = host.processes[hop.process].exchange;
  const bool sent = hop.serving && process.sent_message >= hop.read;
  const Thread* heir = process.forked >= hop.read ? HeirOf(host, process.child) : nullptr;
  if (!sent &&
      (heir == nullptr || (heir->parent == 0 && host.now - process.forked > kLongestStart)))
    return false;
  socket.passing = {host.now, sent ? 0 : heir->id};
  return true;
}

Closer WhoLeft(const Host& host, const Thread& thread, const Socket& socket, const OpenHop* hop) {
  if (PeerHasLeft(socket)) return Closer::kClient;
  // A FIN from before the accept may have no event, though the poll before the read told of it.
  if (hop != nullptr && hop->serving && socket.replied == 0 && hop->read - hop->start >= kAtOnce &&
      host.now - hop->read < hop->read - hop->start && MayHavePolledFor(thread, *hop))
    return Closer::kUnseen;
  // A FIN that comes straight after a goodbye has no event.
  const bool unprompted = socket.phase != Phase::kGoingAway && hop != nullptr &&
                          (hop->serving || hop->streaming || ByMessage(socket)) &&
                          ClosesUnprompted(host, thread, *hop);
  return unprompted ? Closer::kServer : Closer::kUnseen;
}

}  // namespace

void NoteSharing(Host& host, const Thread& thread, Id child) {
  Process& process = host.processes[thread.info.process];
  if (child == 0) {
    process.exchange.sent_message = host.now;
  } else if (host.threads[child].info.process != process.id) {
    process.seen = process.exchange.forked = host.now;
    process.exchange.child = child;
    host.threads[child].parent = process.id;
  }
}

void GuessAtClose(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  // A descriptor that was inherited or passed on may be closed by a process that never used it.
  object.closed |= object.user == thread.info.process;
  const OpenHop* hop = host.hops.Find(socket.hop);
  if (hop == nullptr && !socket.exchanges.empty())
    hop = host.hops.Find(socket.exchanges.back().hop);
  const bool last = thread.syscall == sys::exit_group || thread.syscall == sys::shutdown;
  socket.reply.by_close = (event.flags & kEndsReply) != 0;
  if (hop != nullptr && hop->process != thread.info.process) {
    // A child may close one of several descriptors, or leave the connection to a child of its own.
    if (socket.passing.since == 0 || ((hop->serving || hop->streaming) && socket.passing.heir != 0))
      return;
  } else if (hop != nullptr && !last && PassesOn(host, socket, *hop)) {
    return;
  }
  StopReplying(host, &thread, object, WhoLeft(host, thread, socket, hop));
  if (!object.closed || socket.arrivals.empty() || !HasFrames(host, socket)) return;
  const ProcessExchange& process = host.processes[thread.info.process].exchange;
  if (last || std::max(process.sent_message, process.forked) < socket.replied)
    DropUnread(host, thread, object);
}

bool HasLostItsHeir(Host& host, Passing& passing) {
  const Thread* heir = HeirOf(host, passing.heir);
  if (heir != nullptr) passing.heir = heir->id;
  return passing.heir != 0 && heir == nullptr;
}

}  // namespace stitch::slice
