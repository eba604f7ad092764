#include "slice/inbound.h"

#include <algorithm>

#include "slice/claim.h"
#include "slice/handoff.h"
#include "slice/inputs.h"
#include "slice/socket.h"

namespace stitch::slice {
namespace {

constexpr Nanos kLongestPause = 2 * kSecond;
constexpr Nanos kLongestHop = 600 * kSecond;
// Input that goes on for this long in small parts, with no reply, is a stream and not a request.
constexpr Nanos kLongestRequest = kSecond;
constexpr uint32_t kLargeRead = 1024;

OpenHop& OpenNewHop(Host& host, Thread& thread, Object& object, const Event& event, Nanos arrival) {
  OpenHop& hop = host.hops.Add();
  Job& job = AddJob(host, thread, nullptr);
  job.hop = hop.self;
  hop.job = job.self;
  hop.socket = object.id;
  hop.process = thread.info.process;
  hop.reader = thread.id;
  hop.link = {object.info.key, event.position};
  hop.client = object.info.remote;
  hop.server = object.info.local;
  hop.start = arrival;
  hop.read = host.now;
  StartServing(host, thread, hop);
  object.socket.hop = hop.self;
  return hop;
}

// The client's first flight has been answered. If its second looks like the end of a handshake,
// the first was no request.
void DetectHandshake(Host& host, Socket& socket, const Event& event) {
  socket.tls = Tls::kNo;
  uint32_t size = event.value;
  for (const Arrival& arrival : socket.arrivals) {
    if (Ahead(arrival.end, event.position) <= 0) continue;
    size = arrival.end - event.position;
    if (size != 6) break;  // The record that mimics TLS 1.2 may come by itself.
  }
  if (!MayBeClientFinished(size)) return;
  OpenHop* hello = host.hops.Find(socket.hop);
  if (hello != nullptr && !host.jobs.Find(hello->job)->children.empty()) return;
  if (hello != nullptr) hello->set_up = true;
  socket.tls = Tls::kYes;
  socket.handshake_end = event.position + size;
}

// A hop that began with the end of a handshake is a request from the first byte past it.
void SkipHandshake(const Socket& socket, OpenHop& hop, const Event& event, const Arrived& arrived) {
  if (Ahead(hop.link.position, socket.handshake_end) >= 0) return;
  hop.set_up = Ahead(event.position + event.value, socket.handshake_end) <= 0;
  if (hop.set_up) return;
  hop.link.position = socket.handshake_end;
  hop.start = Ahead(event.position, socket.handshake_end) < 0 ? arrived.last : arrived.first;
}

bool HasCalled(const Host& host, const OpenHop& hop) {
  return std::ranges::any_of(host.jobs.Find(hop.job)->children,
                             [&](Ref<Job> job) { return !host.jobs.Find(job)->calls.empty(); });
}

// Whether the thread that wrote last has stayed with the request, and may be in a pause of its
// reply.
bool StillAtWork(Host& host, const OpenHop& hop) {
  const Thread* writer = host.threads.Find(hop.writer);
  if (writer == nullptr || writer->ended || hop.writer != hop.reader) return false;
  Job* job = host.jobs.Find(writer->job);
  if (job == nullptr || HopOf(host, *job) != &hop) return false;
  if (job->waiting > 0 && !job->confirmed) return true;
  const bool listening =
      (writer->op == Op::kRead || writer->op == Op::kPeek) && writer->object == hop.socket;
  return writer->resumed == 0 && !listening && writer->state != State::kWait;
}

}  // namespace

void ReadRequest(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = object.socket;
  const bool opening = !socket.has_read;
  if (socket.tls == Tls::kPossible && socket.replied != 0) DetectHandshake(host, socket, event);
  const Arrived arrived = Consume(socket, thread, event);
  if (socket.unanswered >= kOneWayTurns) return;

  OpenHop* hop = host.hops.Find(socket.hop);
  const bool broken = arrived.skipped || (hop != nullptr && hop->last_read <= host.last_gap);
  if (hop != nullptr && hop->serving && host.now - hop->read > kLongestRequest &&
      static_cast<uint32_t>(event.value) < kLargeRead && !HasCalled(host, *hop) &&
      ++socket.unanswered == kOneWayTurns) {
    hop->end = hop->start;
    return CloseHop(host, *hop);
  }
  if (hop != nullptr && hop->serving && !broken) {
    if (arrived.first > hop->last_read && HasCalled(host, *hop)) hop->flags |= kHopUnsplit;
  } else {
    const bool early = arrived.first < socket.replied && hop != nullptr && !hop->set_up &&
                       socket.handshake_end != event.position;
    socket.overlaps |= early && !broken;
    if (hop != nullptr && socket.overlaps) hop->flags |= kHopUnsplit;
    if (hop != nullptr) CloseHop(host, *hop);
    hop = &OpenNewHop(host, thread, object, event, arrived.first);
    if (socket.overlaps) hop->flags |= kHopUnsplit;
    if (arrived.skipped || socket.overlaps || (event.flags & kPositionUnsure)) {
      hop->evidence = Evidence::kInferred;
    }
    if (opening && event.position == 0 && socket.replied == 0) socket.tls = Tls::kPossible;
  }
  if (socket.tls == Tls::kYes) SkipHandshake(socket, *hop, event, arrived);
  hop->request_size = socket.read - hop->link.position;
  hop->last_read = host.now;

  Job& job = *host.jobs.Find(hop->job);
  job.events += std::exchange(socket.events, {});
  MarkInput(host, thread, job, thread.entered);
  if (hop->set_up) {
    job.ticket = 0;
  } else if (job.children.empty()) {
    AddInput(host, thread, job);
  }
}

void EnterReply(Host& host, Thread& thread, Object& object) {
  Socket& socket = object.socket;
  socket.unanswered = 0;
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop == nullptr || hop->closed) return;
  if (socket.tls == Tls::kYes && MayBeTlsAlert(hop->request_size)) hop->set_up = true;
  if (hop->serving) {
    if (socket.tls == Tls::kPossible && !MayBeClientHello(hop->request_size)) socket.tls = Tls::kNo;
    if (thread.inbox != 0) CheckInbox(host, thread);
  }
  ClaimForReply(host, thread, *hop);
  StopServing(host, *hop);
  hop->writer = thread.id;
  // The peer may have the bytes, and be running on this very CPU, long before the write returns.
  socket.replied = hop->end = host.now;
}

void ExitReply(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = object.socket;
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && !hop->closed) {
    if (hop->writer == thread.id && thread.slept) {
      hop->end = std::max(hop->end, thread.dispatched);
      MarkOutput(host, thread, *host.jobs.Find(hop->job));
    }
    return;
  }
  if (event.value <= 0) return;
  if (socket.replied == 0) {
    // The server speaks first.
    Unmatch(host, Unmatched::kSetUp, thread.events);
    thread.before_call = {};
  } else if (hop == nullptr && !MayBeTlsAlert(event.value) &&
             host.now - socket.replied < kLongestPause) {
    Nanos& pause = host.processes[thread.info.process].pause;
    pause = std::max(pause, host.now - socket.replied);
  }
}

void CloseInbound(Host& host, const Thread& thread, Object& object) {
  OpenHop* hop = host.hops.Find(object.socket.hop);
  if (hop == nullptr || hop->process != thread.info.process) return;
  // Another descriptor may yet carry the reply, so the hop is only left to fall quiet.
  if (hop->serving) {
    hop->hung_up = host.now;
    host.jobs.Find(hop->job)->ticket = 0;
  }
  if (object.socket.tls == Tls::kYes && MayBeTlsAlert(hop->request_size)) hop->set_up = true;
  if (!hop->serving || hop->set_up) CloseHop(host, *hop);
}

void CloseHop(Host& host, OpenHop& hop) {
  if (hop.serving) {
    hop.flags |= kHopNoReply;
    if (hop.end == 0) hop.end = hop.hung_up != 0 ? hop.hung_up : host.now;
    StopServing(host, hop);
  }
  hop.closed = true;
}

void CloseIfQuiet(Host& host, OpenHop& hop) {
  if (host.now - hop.start > kLongestHop) {
    hop.flags |= kHopTruncated;
    return CloseHop(host, hop);
  }
  const Nanos since = hop.serving ? hop.hung_up : hop.end;
  if (since == 0 || host.now - since < kQuietTime) return;
  if (host.now - since < host.processes[hop.process].pause * 3 / 2) return;
  if (!hop.serving && host.now - since < kLongestPause && StillAtWork(host, hop)) return;
  if (const Object* object = host.objects.Find(hop.socket)) {
    const Thread* writer = host.threads.Find(hop.writer);
    // A write may block for as long as the client does not read.
    if (writer != nullptr && writer->op == Op::kWrite && writer->object == object->id) return;
  }
  CloseHop(host, hop);
}

}  // namespace stitch::slice
