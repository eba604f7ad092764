#include "analysis/slice/exchange/guessed/handshake.h"

#include <algorithm>

namespace stitch::slice {

namespace {

// The server's port, and the entry that has it if it surely speaks no TLS.
std::pair<uint16_t, uint16_t&> PortOf(Host& host, const Object& object) {
  const ObjectInfo& info = object.info;
  const uint16_t port = (info.accepted ? info.local : info.remote).port;
  auto& ports = host.processes[object.user].exchange.plain_ports[info.accepted ? 1 : 0];
  return {port, ports[port % ports.size()]};
}

constexpr uint32_t kAlertSize = 24;  // Of TLS 1.3.

uint16_t& TlsPortOf(Host& host, uint16_t port) {
  return host.exchange.tls_ports[port % host.exchange.tls_ports.size()];
}

}  // namespace

void NoteSpeaksTls(Host& host, const Object& object) {
  TlsPortOf(host, object.info.local.port) = object.info.local.port;
}

bool DoubtGoodbye(Host& host, Socket& socket) {
  constexpr uint32_t kShortestFinished = 58;
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop == nullptr || !hop->serving || hop->request >= Request::kPartial || PeerHasLeft(socket) ||
      socket.hello_end == 0 || hop->link.position != socket.hello_end ||
      socket.read - socket.read_begin < kShortestFinished + kAlertSize)
    return false;
  hop->link.position = socket.read - kAlertSize;
  hop->request_size = kAlertSize;
  hop->request = Request::kGuessed;
  hop->flags &= ~kHopSetUp;
  hop->doubts.Add(Doubt::kGuessedBounds);
  socket.handshake_end = 0;
  return hop->may_be_goodbye = true;
}

void SettleGoodbye(Host& host, OpenHop& hop) {
  const Object* object = host.objects.Find(hop.socket);
  if (!std::exchange(hop.may_be_goodbye, false) || object == nullptr) return;
  const Socket& socket = SocketOf(*object);
  // Nothing follows a goodbye, and no connection outlasts it.
  const bool went_on = socket.read != hop.link.position + kAlertSize || !socket.arrivals.empty() ||
                       (socket.phase == Phase::kOpen && !object->closed);
  hop.flags = went_on ? hop.flags & ~kHopSetUp : hop.flags | kHopSetUp;
  if (!went_on && hop.writer != 0 && !(PeerHasLeft(socket) && socket.left <= hop.replied))
    hop.doubts.Add(Doubt::kMayBeSetUp);
}

void DoubtSetUp(Host& host, OpenHop& hop) {
  const Object* object = host.objects.Find(hop.socket);
  const uint16_t port = hop.server.port;
  if (object != nullptr && !SocketOf(*object).records && SocketOf(*object).tls == Tls::kYes &&
      hop.writer != 0 && hop.request == Request::kGuessed && !MayBeTlsAlert(hop.request_size) &&
      (port == 0 || TlsPortOf(host, port) != port))
    hop.doubts.Add(Doubt::kMayBeSetUp);
}

bool MayBeHello(Host& host, const Object& object, const OpenHop& hop) {
  const auto [port, plain] = PortOf(host, object);
  return SocketOf(object).tls == Tls::kPossible && (port == 0 || port != plain) &&
         MayBeHellos(hop.request_size, SocketOf(object).written);
}

bool IsHandshake(Host& host, const Object& object, uint32_t hello, uint32_t flight,
                 uint32_t finished) {
  const auto [port, plain] = PortOf(host, object);
  if (hello < kShortestHello && MayBeRequest(SocketOf(object), finished)) plain = port;
  return MayBeHandshake(hello, flight, finished) && (port == 0 || port != plain);
}

void DetectHandshake(Host& host, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  socket.tls = Tls::kNo;
  uint32_t size = event.value;
  for (const Arrival& arrival : socket.arrivals) {
    if (Ahead(arrival.end, event.position) <= 0) continue;
    size = arrival.end - event.position;
    if (size != kChangeCipherSpecSize) break;
  }
  if (!IsHandshake(host, object, event.position, socket.written, size)) return;
  OpenHop* hello = host.hops.Find(socket.hop);
  if (hello != nullptr && !host.jobs.Find(hello->job)->children.empty()) return;
  if (hello != nullptr) hello->flags |= kHopSetUp;
  if (event.value == kRecordHeader) NoteSpeaksTls(host, object);
  socket.tls = Tls::kYes;
  socket.guesses.only_set_up = true;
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

void NoteSetUpWrite(Host& host, Socket& socket, const OpenHop& hop, uint32_t size) {
  if (socket.tls != Tls::kYes || socket.hello_end == 0 || hop.link.position != socket.hello_end ||
      socket.read == socket.hello_end || MayBeTlsAlert(size))
    return;
  ProcessExchange& process = host.processes[hop.process].exchange;
  process.ended_handshake = true;
  if (std::ranges::count(process.tickets, size) != 0) return;
  std::shift_right(process.tickets.begin(), process.tickets.end(), 1);
  process.tickets[0] = size;
}

bool WritesTickets(Host& host, const Thread& thread, Socket& socket, OpenHop& hop) {
  if (!hop.serving || (hop.flags & kHopSetUp)) return false;
  ProcessExchange& process = host.processes[hop.process].exchange;
  const uint32_t hello_end = std::exchange(socket.hello_end, 0);
  if (socket.tls != Tls::kYes) return false;
  if (Ahead(socket.read_begin, hello_end) > int32_t{kChangeCipherSpecSize}) {
    process.ended_handshake = true;
    return false;
  }
  // A library writes them before it hands the request over.
  if (hop.request != Request::kGuessed || thread.id != socket.reader || thread.work.resumed != 0 ||
      !host.jobs.Find(hop.job)->children.empty())
    return false;
  const uint32_t size = SizeOfWrite(host, thread);
  if (size != 0 && std::ranges::count(process.tickets, size) != 0) {
    // OpenSSL may write each of its two by itself.
    if (!std::exchange(socket.ticketed, true)) socket.hello_end = hello_end;
    return true;
  }
  if (!socket.ticketed && (!process.ended_handshake || process.tickets[0] != 0))
    hop.doubts.Add(Doubt::kGuessedBounds);
  return false;
}

void NoteFarewell(const Socket& socket, OpenHop& hop) {
  if (socket.tls == Tls::kYes && hop.request == Request::kGuessed &&
      MayBeTlsAlert(hop.request_size))
    hop.flags |= kHopSetUp;
}

}  // namespace stitch::slice
