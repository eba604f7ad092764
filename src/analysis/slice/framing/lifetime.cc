#include "analysis/slice/framing/lifetime.h"

#include <algorithm>

#include "analysis/slice/framing/one_way.h"
#include "analysis/slice/framing/passing.h"
#include "analysis/slice/framing/replies.h"
#include "analysis/slice/link/claim.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/path/stuck.h"
#include "analysis/slice/tasks/charges.h"
#include "trace/event/endpoint.h"

namespace stitch::slice {
namespace {

constexpr Nanos kQuietTime = 100 * kMillisecond;
constexpr Nanos kLongestPause = 2 * kSecond;
// Waiting for longer than this for every reply of a process would make all its answers stale.
constexpr Nanos kLongestQuietTime = 750 * kMillisecond;

// Whether the thread that wrote last has stayed with the request, perhaps in a pause of its reply.
bool StillAtWork(Host& host, const OpenHop& hop, const Thread& writer) {
  if (writer.ended || hop.writer != hop.reader) return false;
  Job* job = host.jobs.Find(writer.work.job);
  if (job == nullptr || HopOf(host, *job) != &hop) return false;
  // A reply that frames have ended is not made late for calls that may never come.
  const bool called =
      !job->calls.empty() && host.calls.Find(job->calls.back())->call.start >= hop.end;
  if (hop.request >= Request::kPartial && !called && host.now - hop.end >= kLatestFiling)
    return false;
  if (job->waiting > 0 && !job->link.confirmed) return true;
  const bool listening =
      (writer.op == Op::kRead || writer.op == Op::kPeek) && writer.object == hop.socket;
  return writer.work.resumed == 0 && !listening && writer.sched.state != State::kWait;
}

// Its client still waits on an open connection, and has sent nothing for long.
bool Hangs(Host& host, const OpenHop& hop) {
  const Object* connection = host.objects.Find(hop.socket);
  return connection != nullptr && (!connection->closed || connection->socket.held != 0) &&
         hop.hung_up == 0 && host.now - hop.last_read > kLongestHop / 2 && IsAwaited(host, hop);
}

}  // namespace

OpenHop& OpenHopOn(Host& host, Thread& thread, Object& object, uint32_t position, Nanos arrival) {
  OpenHop& hop = host.hops.Add();
  Job& job = AddJob(host, thread, nullptr, {});
  job.hop = hop.self;
  hop.job = job.self;
  hop.socket = object.id;
  hop.process = thread.info.process;
  hop.reader = thread.id;
  hop.link = {object.info.key, position};
  if (IsKeyByAddresses(object.info.key)) hop.evidence = Evidence::kInferred;
  hop.client = object.info.remote;
  hop.server = object.info.local;
  hop.start = arrival;
  hop.read = host.now;
  StartServing(host, thread, hop);
  object.socket.hop = hop.self;
  object.socket.passed = object.socket.held = 0;
  return hop;
}

void TakeRequest(Host& host, Thread& thread, Socket& socket, OpenHop& hop) {
  hop.last_read = host.now;
  hop.overtaken = kNever;
  hop.let_go = thread.link.drained = 0;
  Job& job = *host.jobs.Find(hop.job);
  job.events += std::exchange(socket.events, {});
  MarkInput(host, thread, job, thread.entered);
  if (IsTask(thread)) return TakeCharge(host, thread, hop);
  if (hop.flags & kHopSetUp) {
    job.link.ticket = 0;
  } else if (job.children.empty()) {
    AddInput(host, thread, job);
  }
}

void HangUp(Host& host, OpenHop& hop) {
  hop.streaming = false;
  if (!hop.serving || hop.hung_up != 0) return;
  host.processes[hop.process].link.abandoned = hop.hung_up = host.now;
  host.jobs.Find(hop.job)->link.ticket = 0;
}

void CloseHop(Host& host, OpenHop& hop) {
  if (hop.serving) {
    hop.flags |= kHopNoReply;
    if (hop.end == 0) hop.end = LetGoAt(host, hop);
    if (hop.end == 0) hop.end = hop.hung_up != 0 ? hop.hung_up : host.now;
    StopServing(host, hop);
    ClaimForHang(host, hop);
  }
  if (!std::exchange(hop.closed, true)) host.closed.emplace_back() = {host.now, hop.self};
}

void CloseIfQuiet(Host& host, OpenHop& hop) {
  CheckHeir(host, hop);
  if (host.now - hop.start > kLongestHop) {
    hop.flags |= kHopTruncated;
    if (!Hangs(host, hop)) CloseHop(host, hop);
    return;
  }
  if (hop.streaming) {
    const Rest rest = RestOfReply(host, hop);
    if (rest == Rest::kDue) return;
    hop.streaming = false;
    if (rest == Rest::kEndless) {
      hop.end = hop.replied;
      return CloseHop(host, hop);
    }
    hop.request = Request::kGuessed;
  }
  const Nanos since = hop.serving ? hop.hung_up : hop.end;
  const Nanos quiet = host.now - since;
  if (since == 0 || quiet < kQuietTime) return;
  const bool whole_reply = !hop.serving && hop.request >= Request::kPartial;
  if (!whole_reply && quiet < host.processes[hop.process].quiet_time) return;
  // A reply ends when its last byte leaves.
  if (IsHeldBack(host, hop)) return;
  const Thread* writer = host.threads.Find(hop.writer);
  if (writer != nullptr && quiet < kLongestPause && StillAtWork(host, hop, *writer)) return;
  CloseHop(host, hop);
}

void NotePause(Host& host, const Thread& thread, Nanos pause) {
  if (pause > kLongestQuietTime) return;
  Nanos& quiet_time = host.processes[thread.info.process].quiet_time;
  const Nanos longest = pause < kLatestFiling ? kLatestFiling : kLongestQuietTime;
  quiet_time = std::max(quiet_time, std::min(pause * 3 / 2, longest));
}

}  // namespace stitch::slice
