#include "slice/socket.h"

#include <algorithm>

namespace stitch::slice {
namespace {

constexpr size_t kMaxArrivals = 16;

}  // namespace

void Arrive(Host& host, Object& object, uint32_t end, const Tally& event) {
  Socket& socket = object.socket;
  object.seen = host.now;
  socket.events += event;
  if (!std::exchange(socket.listed, true)) host.unread.push_back(object.id);
  // The end of the stream is announced like data.
  if (socket.arrivals.empty() ? socket.has_read && Ahead(end, socket.read) <= 0
                              : Ahead(end, socket.arrivals.back().end) <= 0) {
    return;
  }
  if (socket.arrivals.size() == kMaxArrivals) socket.arrivals.pop_back();
  socket.arrivals.push_back({host.now, end});
}

Arrived Consume(Socket& socket, const Thread& thread, const Event& read) {
  const uint32_t end = read.position + read.value;
  // With no word of its arrival, the data came when the reader was woken, or was there already.
  const Nanos assumed = std::min(read.time, std::max(thread.entered, thread.woken));
  Arrived arrived = {-1, assumed, socket.has_read && read.position != socket.read};
  auto arrival = socket.arrivals.begin();
  for (; arrival != socket.arrivals.end(); ++arrival) {
    if (Ahead(arrival->end, read.position) <= 0) continue;
    if (arrived.first < 0) arrived.first = arrival->time;
    arrived.last = arrival->time;
    if (Ahead(arrival->end, end) == 0) ++arrival;
    if (arrival == socket.arrivals.end() || Ahead(arrival->end, end) > 0) break;
  }
  socket.arrivals.erase(socket.arrivals.begin(), arrival);
  if (arrived.first < 0) arrived.first = assumed;
  socket.read = end;
  socket.has_read = true;
  return arrived;
}

bool MayBeClientHello(uint32_t size) { return size >= 180 && size <= 2500; }

bool MayBeClientFinished(uint32_t size) {
  // TLS 1.3 with either hash, with and without the record that mimics 1.2 and with Java's padding;
  // then 1.2 with either curve.
  constexpr std::array<uint32_t, 8> kSizes = {58, 64, 74, 80, 90, 96, 93, 126};
  return std::ranges::find(kSizes, size) != kSizes.end();
}

bool MayBeTlsAlert(uint32_t size) { return size == 24 || size == 31; }

}  // namespace stitch::slice
