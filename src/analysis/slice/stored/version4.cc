// The layout that release 0.1.0 wrote.
#include "analysis/slice/stored/untagged.h"

namespace stitch::slice::carry {
namespace {

constexpr Choice kGuessedRequest = 1;

void Read(Untagged& in, Thread& thread, size_t index) {
  in(thread.id, thread.state, thread.op, thread.syscall, thread.seen, thread.events, thread.entered,
     thread.object, Skip{1}, thread.owner_hint, Skip{1}, thread.wants_lock, thread.queued,
     thread.slept, thread.before_call, Skip{11});
  thread.state = StateOfVersion4(thread.state);
  in.ReadSpans(thread.timeline);
  in(RefTo{thread.job}, thread.marked, thread.attached, thread.resumed, thread.idle_events);
  in.ReadInputs(index);
  in(Skip{9}, SkipList{2}, Skip{6}, thread.reads_requests, Skip{1}, thread.juggles, Skip{19},
     thread.replies, Skip{1}, thread.posts, Skip{2}, thread.ended);
  ThreadInfo& info = thread.info;
  in(info.id, info.process, info.tid, info.pid, info.traced, info.name, info.tier);
}

void Read(Untagged& in, Object& object) {
  in(object.id, object.user, object.closed, object.seen, object.info);
  Connection& socket = object.connection;
  in(socket.arrivals, socket.events, socket.read, socket.arrived, socket.written, socket.has_read,
     Skip{1}, socket.overlapped, Skip{1}, socket.turn_over, socket.tls, Skip{6}, RefTo{socket.hop},
     RefsTo{socket.waiting}, socket.replied, RefsTo{socket.calls});
  in.ReadLock(object.lock);
  in(SkipList{6}, object.piped, Skip{2}, object.peer);
}

void Read(Untagged& in, Hop& hop) {
  in(RefTo{hop.self}, RefTo{hop.job}, hop.socket, hop.process, hop.reader, hop.writer,
     hop.link.connection, hop.link.position, hop.request_size, hop.evidence, hop.flags, hop.serving,
     hop.closed, hop.client, hop.server, hop.start, hop.read, hop.last_read, hop.end, hop.hung_up,
     Skip{1}, hop.let_go);
  hop.request = kGuessedRequest;
}

void Read(Untagged& in, Job& job) {
  in(RefTo{job.self}, RefTo{job.hop}, RefTo{job.parent}, job.process, job.thread, job.waiting,
     Skip{6});
  in.ReadTicket(job.self);
  in(Skip{1}, job.start, job.last, Skip{4});
  in.ReadWork(job);
}

void Read(Untagged& in, Call& call) {
  in(RefTo{call.self}, RefTo{call.job}, call.thread, call.link.connection, call.link.position,
     call.size, call.start, call.end, call.answered, Skip{1}, call.server, Skip{2}, call.shared);
}

}  // namespace

void ReadVersion4(Untagged& in, Carry& carry) {
  in(carry.now);
  in.Each([&, index = size_t{0}]() mutable { Read(in, carry.threads.emplace_back(), index++); });
  in.Each([&] { Read(in, carry.objects.emplace_back()); });
  // Processes.
  in.Each(
      [&] { in(Skip{2}, SkipList{2}, Skip{204}, SkipList{6}, Skip{2}, SkipList{6}, Skip{26}); });
  in.EachInPool([&] { Read(in, carry.hops.emplace_back()); });
  in.EachInPool([&] { Read(in, carry.jobs.emplace_back()); });
  in.EachInPool([&] { Read(in, carry.calls.emplace_back()); });
  in(Skip{4}, SkipList{3}, SkipList{1}, SkipList{1});
  in.ReadGapsAndWindows(carry);
  in.ReadEnd(carry);
}

}  // namespace stitch::slice::carry
