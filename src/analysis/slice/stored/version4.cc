// The layout that release 0.1.0 wrote.
#include "analysis/slice/stored/untagged.h"

namespace stitch::slice::carry {
namespace {

void Read(Untagged& in, Thread& thread) {
  in(thread.id, thread.sched.state, thread.op, thread.syscall, thread.seen, thread.work.events,
     thread.entered, thread.object, Skip{1}, thread.sched.owner_hint, Skip{1},
     thread.sched.wants_lock, thread.sched.queued, thread.slept, thread.work.before_call, Skip{11});
  in(thread.sched.timeline);
  in(thread.work.job, thread.work.marked, thread.work.attached, thread.work.resumed,
     thread.work.idle_events);
  in(thread.link.inputs);
  in(Skip{9}, SkipList{2}, Skip{6}, thread.link.reads_requests, Skip{1}, thread.link.juggles,
     Skip{19}, thread.link.replies, Skip{1}, thread.link.posts, Skip{2}, thread.ended);
  ThreadInfo& info = thread.info;
  in(info.id, info.process, info.tid, info.pid, info.traced, info.name, info.tier);
}

void Read(Untagged& in, Object& object) {
  in(object.id, object.user, object.closed, object.seen, object.info);
  Socket& socket = SocketOf(object);
  in(socket.arrivals, socket.events, socket.read, socket.arrived, socket.written, socket.has_read,
     Skip{1}, socket.guesses.overlapped, Skip{1}, socket.turn_over, socket.tls, Skip{6}, socket.hop,
     socket.guesses.waiting, socket.replied, socket.calls);
  in(object.futex);
  in(SkipList{6}, object.channel.written, Skip{2}, object.channel.peer);
}

void Read(Untagged& in, OpenHop& hop) {
  in(hop.self, hop.job, hop.socket, hop.process, hop.reader, hop.writer, hop.link.connection,
     hop.link.position, hop.request_size, hop.evidence, hop.flags, hop.serving, hop.closed,
     hop.client, hop.server, hop.start, hop.read, hop.last_read, hop.end, hop.hung_up, Skip{1},
     hop.let_go);
}

void Read(Untagged& in, Job& job) {
  in(job.self, job.hop, job.parent, job.process, job.thread, job.waiting, Skip{6});
  in(job.link.ticket);
  in(Skip{1}, job.start, job.last, Skip{4});
  in(job.events, job.children, job.slices, job.calls);
}

void Read(Untagged& in, OpenCall& open) {
  in(open.self, open.job, open.thread, open.call.link.connection, open.call.link.position,
     open.call.size, open.call.start, open.call.end, open.call.answered, Skip{1}, open.call.server,
     Skip{2}, open.shared);
}

}  // namespace

void ReadVersion4(Untagged& in, Host& host) {
  const auto read = [&](auto& entry) { Read(in, entry); };
  in(host.now);
  in.ReadList(host.threads, read);
  in.ReadList(host.objects, read);
  // Processes.
  in.Each(
      [&] { in(Skip{2}, SkipList{2}, Skip{204}, SkipList{6}, Skip{2}, SkipList{6}, Skip{26}); });
  in.ReadList(host.hops, read);
  in.ReadList(host.jobs, read);
  in.ReadList(host.calls, read);
  in(Skip{4}, SkipList{3}, SkipList{1}, SkipList{1});
  in.ReadGapsAndWindows();
  in.ReadEnd();
}

}  // namespace stitch::slice::carry
