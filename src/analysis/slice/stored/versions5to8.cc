// The layouts that releases 0.2.0 (version 5) and 0.3.0 (version 8) wrote, and the two between.
#include "analysis/slice/stored/untagged.h"

namespace stitch::slice::carry {
namespace {

void Read(Untagged& in, Thread& thread) {
  in(thread.id, thread.op, thread.syscall, thread.seen, thread.entered, thread.object, thread.slept,
     thread.ended, thread.carrier.task, Skip{3});
  in(thread.work.events, thread.work.before_call, thread.work.job, thread.work.marked,
     thread.work.attached, thread.work.resumed, thread.work.idle_events);
  in(thread.sched.state, thread.sched.wants_lock, thread.sched.queued, Skip{1},
     thread.sched.owner_hint, Skip{17});
  in(thread.sched.timeline);
  in(in.SkipSince(8, 1));
  in(thread.link.inputs);
  in(Skip{10}, SkipList{2}, Skip{11}, thread.link.reads_requests, Skip{1}, thread.link.juggles,
     Skip{19}, thread.link.replies, Skip{1}, thread.link.posts, Skip{2}, in.SkipSince(7, 6),
     in.SkipSince(8, 18));
  ThreadInfo& info = thread.info;
  in(info.id, info.process, info.tid, info.pid, info.traced, info.name, info.tier, info.inner_pid,
     info.unit, info.task);
  in(thread.task.carrier, Skip{1}, thread.duty.charge.request, Skip{2}, thread.duty.role, Skip{7},
     thread.duty.only_reads, Skip{1}, thread.task.awaited, in.SkipSince(7, 1));
}

void Read(Untagged& in, OpenReply& reply) {
  in(reply.bounded, reply.lulls, reply.position, reply.flowed, reply.delimited, Skip{1});
}

void Read(Untagged& in, Socket& socket) {
  in(socket.arrivals, socket.events, socket.read, socket.arrived, socket.written, socket.has_read,
     Skip{1}, socket.guesses.overlapped, Skip{3}, socket.turn_over, socket.tls, Skip{6}, socket.hop,
     socket.guesses.waiting, socket.replied, socket.calls, Skip{1}, socket.left, Skip{3},
     socket.framer, socket.framed, Skip{3}, socket.unplaced);
  in.Each([&] {
    Exchange& exchange = socket.exchanges.emplace_back();
    in(exchange.stream, exchange.hop, exchange.call, exchange.asked, exchange.replying,
       exchange.over, Skip{1});
    if (in.Since(8)) Read(in, exchange.reply);
    in(in.SkipSince(8, 1));
  });
  in(SkipList{2});
  if (in.Since(6)) in(Skip{2}, socket.records, Skip{1});
  in(in.SkipSince(7, 2));
  if (in.Since(7)) Read(in, socket.reply);
  in(in.SkipSince(7, 4), in.SkipSince(8, 4));
}

void Read(Untagged& in, Object& object) {
  in(object.id, object.user, object.closed, object.seen, object.info, Skip{6}, in.SkipSince(7, 2),
     in.SkipSince(8, 1));
  Read(in, SocketOf(object));
  in(object.futex);
  in(SkipList{6}, object.channel.written, Skip{2}, object.channel.peer, Skip{1}, SkipList{3});
}

void SkipProcess(Untagged& in) {
  const size_t habits = in.Since(7) ? 242 : 204;
  in(Skip{2}, SkipList{2}, Skip{3}, SkipList{6}, Skip{2}, SkipList{6}, Skip{habits + 19});
  in.Each([&] { in(SkipList{2}, SkipList{2}, SkipList{17}, Skip{496}); });  // The planner's.
  in(Skip{6});
  if (in.Since(7)) in(Skip{3}, SkipList{2 + habits});
  in(SkipList{2}, Skip{2});
  if (in.Since(6)) in(SkipList{4}, Skip{4});
  in(in.SkipSince(7, 4));
}

void Read(Untagged& in, OpenHop& hop) {
  in(hop.self, hop.job, hop.socket, hop.process, hop.reader, hop.handler, hop.writer,
     hop.link.connection, hop.link.position, hop.link.stream, hop.request_size, hop.evidence,
     hop.flags, hop.serving, hop.closed, hop.streaming, hop.request, hop.status, hop.stream,
     hop.endpoint, hop.route, hop.trace, hop.client, hop.server, hop.start, hop.read, hop.last_read,
     hop.replied, hop.end, hop.hung_up, Skip{1}, hop.let_go, Skip{19}, in.SkipSince(7, 2));
}

void Read(Untagged& in, Job& job) {
  in(job.self, job.hop, job.parent, job.process, job.thread, job.waiting, Skip{2}, job.start,
     job.last, Skip{5});
  in(job.link.ticket);
  in(Skip{5}, in.SkipSince(7, 1));
  in(job.events, job.children, job.slices, job.calls);
}

void Read(Untagged& in, OpenCall& open) {
  in(open.self, open.job, open.thread, open.call.link.connection, open.call.link.position,
     open.call.link.stream, open.call.size, open.call.start, open.call.end, open.call.answered,
     Skip{1}, open.call.server, Skip{3}, open.connected, open.shared, open.framed, open.set_up,
     Skip{18});
  if (in.Since(7)) in(open.unfinished);
  in(in.SkipSince(8, 3));
}

}  // namespace

void ReadVersions5To8(Untagged& in, Host& host) {
  const auto read = [&](auto& entry) { Read(in, entry); };
  in(host.now);
  in.ReadList(host.threads, read);
  in.ReadList(host.objects, read);
  in.Each([&] { SkipProcess(in); });
  // Samples, and recent reads and writes.
  in(SkipList{5}, SkipList{in.Since(7) ? 8U : 7U}, SkipList{8}, SkipList{8}, SkipList{5},
     SkipList{4}, Skip{2});
  in.ReadList(host.link.handles, [&](Handle& handle) {
    in(handle.id, handle.process, handle.seen, handle.task, handle.socket, Skip{4}, SkipList{3});
  });
  in(host.tasks.started);
  in.ReadList(host.hops, read);
  in.ReadList(host.jobs, read);
  in.ReadList(host.calls, read);
  in(Skip{4}, SkipList{3}, SkipList{1}, SkipList{1}, SkipList{17});
  in.ReadGapsAndWindows();
  // Where the host serves, and whom it calls.
  if (in.Since(7)) {
    in(SkipList{18}, SkipList{18}, SkipList{18}, Skip{2});
  } else if (in.Since(6)) {
    in(SkipList{18});
  }
  in.ReadEnd();
}

}  // namespace stitch::slice::carry
