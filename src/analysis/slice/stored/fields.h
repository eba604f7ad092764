// The fields that the carry has of each struct. A field's tag is its place in its list. So add
// fields at the end, and leave an unused number in the place of one that goes.
#pragma once

#include <boost/pfr.hpp>
#include <tuple>

#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/stream.h"

namespace stitch::slice::carry {

// Enumerators are stored by number, so new ones come last.
static_assert(State::kIdle == State{16} && Role::kReturned == Role{4} && Tls::kYes == Tls{2} &&
              Framer::kPush == Framer{3} && Request::kWhole == Request{4});

template <typename T, typename Plain>
concept Is = std::is_same_v<std::remove_const_t<T>, Plain>;

// A struct with no list here is carried whole.
auto Fields(auto& whole) { return boost::pfr::structure_tie(whole); }

auto Fields(Is<Span> auto& span) {
  return std::tie(span.start, span.activity.other, span.activity.object, span.activity.syscall,
                  span.activity.state, span.activity.reason);
}

auto Fields(Is<Thread> auto& thread) {
  return std::tie(
      thread.id, thread.info, thread.op, thread.syscall, thread.seen, thread.entered, thread.object,
      thread.slept, thread.ended, thread.sched.state, thread.sched.wants_lock, thread.sched.queued,
      thread.sched.owner_hint, thread.sched.timeline, thread.work.events, thread.work.before_call,
      thread.work.idle_events, thread.work.job, thread.work.marked, thread.work.attached,
      thread.work.resumed, thread.link.inputs, thread.link.reads_requests, thread.link.juggles,
      thread.link.replies, thread.link.posts, thread.carrier.task, thread.task.carrier,
      thread.duty.charge.request, thread.duty.role, thread.duty.only_reads, thread.task.awaited);
}

auto Fields(Is<OpenReply> auto& reply) {
  return std::tie(reply.bounded, reply.lulls, reply.position, reply.flowed, reply.delimited,
                  reply.by_close);
}

auto Fields(Is<Exchange> auto& exchange) {
  return std::tie(exchange.stream, exchange.hop, exchange.call, exchange.asked, exchange.replying,
                  exchange.over, exchange.reply);
}

auto Fields(Is<Socket> auto& socket) {
  return std::tie(socket.arrivals, socket.events, socket.read, socket.arrived, socket.written,
                  socket.has_read, socket.guesses.overlapped, socket.turn_over, socket.tls,
                  socket.hop, socket.guesses.waiting, socket.replied, socket.calls, socket.left,
                  socket.framer, socket.framed, socket.unplaced, socket.exchanges, socket.records,
                  socket.reply, socket.settled);
}

auto Fields(Is<Futex> auto& futex) {
  return std::tie(futex.holders, futex.long_holders, futex.released, futex.waiters, futex.acquirer,
                  futex.sleeper, futex.twin, futex.shared, futex.counter, futex.feed, futex.offset);
}

auto Fields(Is<Object> auto& object) {
  return std::tie(object.id, object.info, object.user, object.closed, object.seen, SocketOf(object),
                  object.futex, object.channel.written, object.channel.peer);
}

auto Fields(Is<Handle> auto& handle) {
  return std::tie(handle.id, handle.process, handle.seen, handle.task, handle.socket);
}

auto Fields(Is<OpenHop> auto& hop) {
  return std::tie(hop.self, hop.job, hop.socket, hop.process, hop.reader, hop.handler, hop.writer,
                  hop.link, hop.request_size, hop.evidence, hop.flags, hop.serving, hop.closed,
                  hop.streaming, hop.request, hop.status, hop.stream, hop.endpoint, hop.route,
                  hop.trace, hop.client, hop.server, hop.start, hop.read, hop.last_read,
                  hop.replied, hop.end, hop.hung_up, hop.let_go, hop.doubts.bits, hop.closer,
                  hop.code, hop.feed, hop.parent_span, hop.sampled, hop.receipt, hop.unread,
                  hop.asker, hop.protocol.framing, hop.protocol.tls, hop.protocol.success);
}

auto Fields(Is<Job> auto& job) {
  return std::tie(job.self, job.hop, job.parent, job.process, job.thread, job.waiting, job.start,
                  job.last, job.events, job.children, job.slices, job.calls);
}

auto Fields(Is<OpenCall> auto& open) {
  return std::tie(open.self, open.job, open.thread, open.call.link, open.call.size, open.call.start,
                  open.call.end, open.call.answered, open.call.server, open.connected, open.shared,
                  open.framed, open.set_up, open.unfinished, open.call.outcome, open.call.status,
                  open.call.code, open.operation, open.closer, open.protocol.framing,
                  open.protocol.tls, open.protocol.success);
}

auto Fields(Is<StreamState> auto& state, Ledger& ledger) {
  auto& host = state.host;
  const auto [name, clock_offset, next_window, windows] = Filing::Carried(state.filing);
  return std::tie(host.now, state.next_tick, state.ended, state.first, state.lost, name,
                  clock_offset, host.gaps, host.last_gap, next_window, windows, ledger.arrived,
                  ledger.in_graphs, ledger.unmatched, ledger.lost, host.threads, host.objects,
                  host.link.handles, host.tasks.started, host.hops, host.jobs, host.calls,
                  host.exchange.has_states, state.foresight.until, state.foresight.batches);
}

}  // namespace stitch::slice::carry
