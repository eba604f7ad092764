#include "slice/multiplex.h"

#include <algorithm>

#include "slice/claim.h"
#include "slice/inputs.h"
#include "slice/lifetime.h"
#include "slice/socket.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxWaiting = 256;
constexpr int kArrivalsInABurst = 4;

// Whether the client sent this read's bytes without waiting for the last reply, or sent them as a
// run of small messages.
bool ShowsOverlap(const Host& host, const Socket& socket, const Event& event) {
  if (socket.handshake_end != 0 || socket.replied <= host.last_gap || socket.replied == 0 ||
      event.position != socket.read || socket.arrivals.empty()) {
    return false;
  }
  const OpenHop* hop = host.hops.Find(socket.hop);
  // What is left of an arrival may be the end of a request that was answered early.
  const bool fresh = socket.read == socket.arrived;
  if (hop != nullptr && !hop->serving && fresh && socket.arrivals[0].time < socket.replied) {
    return true;
  }
  return socket.arrivals.size() >= kArrivalsInABurst &&
         Ahead(socket.arrivals[kArrivalsInABurst - 1].end, socket.read) < kSmallMessage &&
         socket.arrivals[kArrivalsInABurst - 1].time - socket.arrivals[0].time > kMillisecond;
}

void Flag(OpenHop& hop) {
  hop.flags |= kHopUnsplit;
  hop.evidence = Evidence::kInferred;
}

// Whether the hop has nothing more to wait for than its turn to be answered.
bool IsDue(const Host& host, const Thread& thread, const OpenHop& hop, bool makes_calls) {
  const Job& first = *host.jobs.Find(hop.job);
  if (first.children.empty()) return !makes_calls || first.ticket <= thread.round;
  return std::ranges::none_of(first.children,
                              [&](Ref<Job> job) { return host.jobs.Find(job)->waiting > 0; });
}

}  // namespace

bool ReadMultiplexed(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = object.socket;
  if (ShowsOverlap(host, socket, event) || socket.waiting.size() > 1) socket.overlapped = host.now;
  if (!Multiplexed(host, socket)) {
    socket.waiting.clear();
    return false;
  }
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr) Flag(*hop);
  if (hop != nullptr && hop->serving && socket.waiting.empty()) socket.waiting.push_back(hop->self);

  // The read is cut where its arrivals end.
  const uint32_t end = event.position + event.value;
  for (Event part = event; part.position != end; part.position += part.value) {
    const auto next = std::ranges::find_if(socket.arrivals, [&](const Arrival& arrival) {
      return Ahead(arrival.end, part.position) > 0;
    });
    part.value = Ahead(end, part.position);
    if (next != socket.arrivals.end())
      part.value = std::min(part.value, Ahead(next->end, part.position));
    const bool fresh = socket.read == socket.arrived;
    const Arrived arrived = Consume(socket, thread, part);
    if (hop == nullptr || !hop->serving || (fresh && hop->request_size < uint32_t{kSmallMessage})) {
      if (socket.waiting.size() == kMaxWaiting) {
        if (OpenHop* oldest = host.hops.Find(socket.waiting[0])) CloseHop(host, *oldest);
        socket.waiting.erase(socket.waiting.begin());
      }
      hop = &OpenHopOn(host, thread, object, part.position, arrived.first);
      Flag(*hop);
      socket.waiting.push_back(hop->self);
    }
    hop->request_size = socket.read - hop->link.position;
    TakeRequest(host, thread, socket, *hop);
  }
  return true;
}

void ReplyMultiplexed(Host& host, Thread& thread, Socket& socket) {
  const bool makes_calls =
      host.processes[thread.info.process].habits.calls.mean > RecentMean::kOne / 4;
  std::erase_if(socket.waiting, [&](Ref<OpenHop> ref) {
    OpenHop* hop = host.hops.Find(ref);
    if (hop == nullptr || !hop->serving) return true;
    if (!IsDue(host, thread, *hop, makes_calls)) return false;
    Job& first = *host.jobs.Find(hop->job);
    MarkOutput(host, thread, first);
    NoteReply(host, thread, *hop);
    CloseHop(host, *hop);
    return true;
  });
  socket.replied = host.now;
}

}  // namespace stitch::slice
