#include "analysis/slice/exchange/lookups.h"

#include <algorithm>

#include "analysis/slice/exchange/framed/exchanges.h"
#include "analysis/slice/link/resolvers.h"
#include "analysis/slice/sched/activity.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

// A datagram has no arrival, so the wait is taken to end when the thread was last woken.
Nanos WokenAt(const Thread& thread) { return std::max(thread.sched.woken, thread.work.resumed); }

void End(Host& host, Thread& thread, Object& object, OpenCall& open, Outcome outcome, Nanos woken) {
  open.call.outcome = outcome;
  open.call.answered = outcome == Outcome::kReplied;
  EndWait(host, open, woken > open.call.start ? woken : thread.entered);
  NoteLookedUp(host, thread, object, open);
}

// The thread sends again or gives up, after a long sleep in which a query got no answer.
void NoteTimeOut(Host& host, Thread& thread, const Object& object) {
  const auto& asked = SocketOf(object).exchanges;
  if (asked.empty() || thread.link.juggles) return;
  const OpenCall* oldest = host.calls.Find(asked[0].call);  // Its request may have ended.
  const Nanos woken = thread.sched.rested;
  if (woken > std::max(oldest != nullptr ? oldest->call.start : 0, object.path.heard))
    AddSilence(thread, {woken, {}, object.info.remote});
}

void EndAll(Host& host, Thread& thread, Object& object, Outcome outcome) {
  const Nanos woken = WokenAt(thread);
  for (const Exchange& exchange : std::exchange(SocketOf(object).exchanges, {})) {
    if (OpenCall* open = host.calls.Find(exchange.call))
      End(host, thread, object, *open, outcome, woken);
  }
}

void Ask(Host& host, Thread& thread, Object& object, uint32_t id) {
  NoteTimeOut(host, thread, object);
  auto& asked = SocketOf(object).exchanges;
  const auto gone = [&](const Exchange& one) { return host.calls.Find(one.call) == nullptr; };
  asked.erase(std::remove_if(asked.begin(), asked.end(), gone), asked.end());
  if (FindExchange(SocketOf(object), id) != nullptr) return;  // It is sent again.
  // Queries that are sent at once, as for both kinds of address, are for one request.
  Job* job = nullptr;
  for (const Exchange& other : asked) {
    const OpenCall& open = *host.calls.Find(other.call);
    if (open.thread == thread.id && open.call.start == thread.entered)
      job = LiveJob(host, open.job);
  }
  OpenCall* open = StartLookup(host, thread, object, job);
  if (open == nullptr) return;
  open->call.link = {Mix(Mix(object.id, id), host.now)};
  open->call.size = 1;
  open->framed = true;
  AddExchange(host, object, id).call = open->self;
}

}  // namespace

void TakeLookupFrame(Host& host, Thread& thread, Object& object, const Event& frame) {
  if (frame.flags & kFrameLost) return EndAll(host, thread, object, Outcome::kUnknown);
  if (frame.op == Op::kWrite) return Ask(host, thread, object, frame.value);
  Socket& socket = SocketOf(object);
  const Code code = std::exchange(socket.code, 0);
  Exchange* exchange = FindExchange(socket, frame.value);
  if (exchange == nullptr) return;
  OpenCall* open = host.calls.Find(exchange->call);
  RemoveExchange(socket, *exchange);
  if (open == nullptr) return;
  open->call.status = FrameDetail::Unpack(frame.syscall).status;
  open->call.code = code;
  End(host, thread, object, *open, Outcome::kReplied, WokenAt(thread));
}

void RefuseLookups(Host& host, Thread& thread, Object& object) {
  EndAll(host, thread, object, Outcome::kRefused);
}

void AbandonLookups(Host& host, Thread& thread, Object& object) {
  NoteTimeOut(host, thread, object);
  // A gap may have hidden the reply.
  EndAll(host, thread, object,
         object.path.wrote > host.last_gap ? Outcome::kClientLeft : Outcome::kUnknown);
}

}  // namespace stitch::slice
