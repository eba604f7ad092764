// The layouts that releases 0.2.0 (version 5) and 0.3.0 (version 8) wrote, and the two between.
#include "analysis/slice/stored/untagged.h"

namespace stitch::slice::carry {
namespace {

void Read(Untagged& in, Thread& thread, size_t index) {
  in(thread.id, thread.op, thread.syscall, thread.seen, thread.entered, thread.object, thread.slept,
     thread.ended, thread.task, Skip{3});
  in(thread.events, thread.before_call, RefTo{thread.job}, thread.marked, thread.attached,
     thread.resumed, thread.idle_events);
  in(thread.state, thread.wants_lock, thread.queued, Skip{1}, thread.owner_hint, Skip{17});
  in.ReadSpans(thread.timeline);
  in(in.SkipSince(8, 1));
  in.ReadInputs(index);
  in(Skip{10}, SkipList{2}, Skip{11}, thread.reads_requests, Skip{1}, thread.juggles, Skip{19},
     thread.replies, Skip{1}, thread.posts, Skip{2}, in.SkipSince(7, 6), in.SkipSince(8, 18));
  ThreadInfo& info = thread.info;
  in(info.id, info.process, info.tid, info.pid, info.traced, info.name, info.tier, info.inner_pid,
     info.unit, info.task);
  in(thread.carrier, Skip{1}, RefTo{thread.charge}, Skip{2}, thread.role, Skip{7},
     thread.only_reads, Skip{1}, thread.awaited, in.SkipSince(7, 1));
}

void Read(Untagged& in, Reply& reply) {
  in(reply.bounded, reply.lulls, reply.position, reply.flowed, reply.delimited, Skip{1});
}

void Read(Untagged& in, Connection& socket) {
  in(socket.arrivals, socket.events, socket.read, socket.arrived, socket.written, socket.has_read,
     Skip{1}, socket.overlapped, Skip{3}, socket.turn_over, socket.tls, Skip{6}, RefTo{socket.hop},
     RefsTo{socket.waiting}, socket.replied, RefsTo{socket.calls}, Skip{1}, socket.finished,
     Skip{3}, socket.framer, socket.framed, Skip{3}, socket.unplaced);
  in.Each([&] {
    Exchange& exchange = socket.exchanges.emplace_back();
    in(exchange.stream, RefTo{exchange.hop}, RefTo{exchange.call}, exchange.asked,
       exchange.replying, exchange.over, Skip{1});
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
  Read(in, object.connection);
  in.ReadLock(object.lock);
  in(SkipList{6}, object.piped, Skip{2}, object.peer, Skip{1}, SkipList{3});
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

void Read(Untagged& in, Hop& hop) {
  in(RefTo{hop.self}, RefTo{hop.job}, hop.socket, hop.process, hop.reader, hop.handler, hop.writer,
     hop.link.connection, hop.link.position, hop.link.stream, hop.request_size, hop.evidence,
     hop.flags, hop.serving, hop.closed, hop.streaming, hop.request, hop.status, hop.stream,
     hop.endpoint, hop.route, hop.trace, hop.client, hop.server, hop.start, hop.read, hop.last_read,
     hop.replied, hop.end, hop.hung_up, Skip{1}, hop.let_go, Skip{19}, in.SkipSince(7, 2));
}

void Read(Untagged& in, Job& job) {
  in(RefTo{job.self}, RefTo{job.hop}, RefTo{job.parent}, job.process, job.thread, job.waiting,
     Skip{2}, job.start, job.last, Skip{5});
  in.ReadTicket(job.self);
  in(Skip{5}, in.SkipSince(7, 1));
  in.ReadWork(job);
}

void Read(Untagged& in, Call& call) {
  in(RefTo{call.self}, RefTo{call.job}, call.thread, call.link.connection, call.link.position,
     call.link.stream, call.size, call.start, call.end, call.answered, Skip{1}, call.server,
     Skip{3}, call.connected, call.shared, call.framed, call.set_up, Skip{18});
  if (in.Since(7)) in(call.unfinished);
  in(in.SkipSince(8, 3));
}

}  // namespace

void ReadVersions5To8(Untagged& in, Carry& carry) {
  in(carry.now);
  in.Each([&, index = size_t{0}]() mutable { Read(in, carry.threads.emplace_back(), index++); });
  in.Each([&] { Read(in, carry.objects.emplace_back()); });
  in.Each([&] { SkipProcess(in); });
  // Samples, and recent reads and writes.
  in(SkipList{5}, SkipList{in.Since(7) ? 8U : 7U}, SkipList{8}, SkipList{8}, SkipList{5},
     SkipList{4}, Skip{2});
  in.Each([&] {
    Handle& handle = carry.handles.emplace_back();
    in(handle.id, handle.process, handle.seen, handle.task, handle.socket, Skip{4}, SkipList{3});
  });
  in(carry.tasks_started);
  in.EachInPool([&] { Read(in, carry.hops.emplace_back()); });
  in.EachInPool([&] { Read(in, carry.jobs.emplace_back()); });
  in.EachInPool([&] { Read(in, carry.calls.emplace_back()); });
  in(Skip{4}, SkipList{3}, SkipList{1}, SkipList{1}, SkipList{17});
  in.ReadGapsAndWindows(carry);
  // Where the host serves, and whom it calls.
  if (in.Since(7)) {
    in(SkipList{18}, SkipList{18}, SkipList{18}, Skip{2});
  } else if (in.Since(6)) {
    in(SkipList{18});
  }
  in.ReadEnd(carry);
}

}  // namespace stitch::slice::carry
