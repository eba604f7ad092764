#include "analysis/slice/exchange/guessed/handshake.h"

namespace stitch::slice {

void DetectHandshake(Host& host, Socket& socket, const Event& event) {
  socket.tls = Tls::kNo;
  uint32_t size = event.value;
  for (const Arrival& arrival : socket.arrivals) {
    if (Ahead(arrival.end, event.position) <= 0) continue;
    size = arrival.end - event.position;
    if (size != kChangeCipherSpecSize) break;
  }
  if (!MayBeHandshake(event.position, socket.written, size)) return;
  OpenHop* hello = host.hops.Find(socket.hop);
  if (hello != nullptr && !host.jobs.Find(hello->job)->children.empty()) return;
  if (hello != nullptr) hello->flags |= kHopSetUp;
  socket.tls = Tls::kYes;
  socket.handshake_end = event.position + size;
}

void SkipHandshake(const Socket& socket, OpenHop& hop, const Event& event, const Arrived& arrived) {
  if (socket.handshake_end == 0) return;
  if (Ahead(socket.read, socket.handshake_end) <= 0) {
    hop.flags |= kHopSetUp;
  } else if (Ahead(hop.link.position, socket.handshake_end) < 0) {
    hop.flags &= ~kHopSetUp;
    hop.link.position = socket.handshake_end;
    hop.start = Ahead(event.position, socket.handshake_end) < 0 ? arrived.last : arrived.first;
  }
}

void NoteFarewell(const Socket& socket, OpenHop& hop) {
  if (socket.tls == Tls::kYes && hop.request == Request::kGuessed &&
      MayBeTlsAlert(hop.request_size))
    hop.flags |= kHopSetUp;
}

}  // namespace stitch::slice
