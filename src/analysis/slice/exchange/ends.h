// Notes which end of a connection closes first, for outcome.h. TCP's changes of state tell that,
// and unreported.h stands in where there are none.
#pragma once

#include <algorithm>

#include "analysis/slice/exchange/socket.h"

namespace stitch::slice {

// Visits those that are not closed. One may come twice.
template <typename Visit>
void ForEachHop(Host& host, const Socket& socket, Visit visit) {
  const auto one = [&](Ref<OpenHop> ref) {
    if (OpenHop* hop = host.hops.Find(ref); hop != nullptr && !hop->closed) visit(*hop);
  };
  one(socket.hop);
  std::ranges::for_each(socket.guesses.waiting, one);
  if (!ByMessage(socket)) return;
  for (const Exchange& exchange : socket.exchanges) one(exchange.hop);
}

// An event of Type::kState.
void TakeState(Host& host, Thread& thread, Object& object, const Event& event);
// A read found the connection closed or broken, or was interrupted.
void ReadEnd(Host& host, Object& object, const Event& event);
// The thread has closed a descriptor of the connection. Others may remain.
void CloseDescriptor(Host& host, Thread& thread, Object& object, const Event& event);

// The peer has come as far as `phase`.
void NotePeer(Host& host, Socket& socket, Phase phase);

// The client left only after the server had written a goodbye, or a reply of that size.
inline bool LeftOnAlert(const Socket& socket, const OpenHop& hop) {
  return hop.alerted != 0 && socket.left >= hop.alerted;
}

// The hop's reply begins after its client's FIN or goodbye, with a write dated `departure`.
void CheckIfLate(const Socket& socket, OpenHop& hop, const Thread& writer, Nanos departure);
inline bool IsPending(Receipt receipt) {
  return receipt == Receipt::kAwaited || receipt == Receipt::kUndecided;
}
// TCP's word on that may come a round trip after the server's close, so the hop must stay open.
inline bool AwaitsReceipt(Host& host, const OpenHop& hop) {
  const Object* object = IsPending(hop.receipt) ? host.objects.Find(hop.socket) : nullptr;
  return object != nullptr && HasStates(host, *object);
}

// The server writes no more. `closer` is null if it is not traced. `first` is kUnseen if nothing
// shows whether its client had left.
void StopReplying(Host& host, Thread* closer, Object& object, Closer first);
// The server closes with bytes unread. If they are a request, that has failed.
void DropUnread(Host& host, Thread& closer, Object& object);
// So many bytes have arrived, which may be such a request once more.
void NoteResending(Host& host, const Object& object, uint32_t size);

}  // namespace stitch::slice
