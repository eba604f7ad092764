// The planner's connections and event loops.
#include <cerrno>

#include "lab/fleet/planner.h"

#include "trace/event/syscall.h"

namespace stitch::fleet {
namespace {

constexpr Nanos kWire = 60 * kMicrosecond;
// A dispatcher's next job is planned before it is known whether this one needs a wake.
constexpr Nanos kWakeSlot = 9 * kMicrosecond;
constexpr uint32_t kUsesOfAConnection = 500;
constexpr Syscall kClose{Op::kClose, sys::close};

}  // namespace

void Planner::NewRequest() {
  At(now_, Action::kArrive, NewHop(nullptr, kGateway, nullptr));
  const double gap = -std::log(1 - random_.Fraction()) / fleet_.requests_per_second;
  const Nanos next = now_ + static_cast<Nanos>(gap * kSecond);
  if (next < options_.duration - 20 * kMillisecond)
    At(next, Action::kNewRequest, static_cast<Hop*>(nullptr));
}

Hop* Planner::NewHop(Hop* parent, Tier tier, Pen* caller) {
  if (free_hops_.empty()) free_hops_.push_back(&hops_.emplace_back());
  Hop* hop = free_hops_.back();
  free_hops_.pop_back();
  const TierModel& model = fleet_.tiers[tier];
  Host& host = *model.hosts[model.choice.Draw(random_)];
  *hop = {.request = parent != nullptr ? parent->request : totals_.requests++,
          .number = parent != nullptr ? ++parent->numbers_used : 0,
          .parent = parent,
          .host = &host,
          .connection = Connect(parent != nullptr ? parent->host : nullptr, host, caller),
          .request_size = 120 + random_.Below(80),
          .reply_size = static_cast<uint32_t>(40 + random_.Around(300))};
  hop->numbers_used = hop->number;
  hop->loop = &host.loops[Mix(hop->connection.callee_socket) % host.loops.size()];
  ++totals_.hops;
  return hop;
}

Connection Planner::Connect(Host* caller, Host& callee, Pen* pen) {
  if (auto& spare = callee.spare[caller]; !spare.empty()) {
    const Connection connection = spare.back();
    spare.pop_back();
    return connection;
  }
  Connection connection{.caller = caller};
  connection.client = (caller != nullptr ? *caller : callee).address;
  if (caller == nullptr) connection.client.address[13] = 200;
  connection.client.port = 32768 + (caller != nullptr ? *caller : callee).last_port++ % 28000;
  const uint64_t key = random_.Next();
  connection.callee_socket = AddObject(callee, {.kind = ObjectKind::kTcp,
                                                .accepted = true,
                                                .key = key,
                                                .local = callee.address,
                                                .remote = connection.client});
  if (caller != nullptr) {
    connection.caller_socket = AddObject(*caller, {.kind = ObjectKind::kTcp,
                                                   .key = key,
                                                   .local = connection.client,
                                                   .remote = callee.address});
    pen->Call({Op::kOther, sys::socket});
    pen->Call({Op::kConnect, sys::connect}, connection.caller_socket);
  }
  return connection;
}

// Ends the read or write of a hop's request or reply.
void Planner::Transfer(const Hop& hop, Pen& pen, Syscall call, bool at_callee) {
  const Connection& connection = hop.connection;
  const bool reads = call.op == Op::kRead;
  const bool request = reads == at_callee;
  const Id socket = at_callee ? connection.callee_socket : connection.caller_socket;
  const uint32_t position = request ? connection.sent : connection.replied;
  const uint32_t size = request ? hop.request_size : hop.reply_size;
  pen.Exit(call, socket, static_cast<int32_t>(size), position);
  const std::vector<Id>& endpoints = hop.host->endpoints;
  if (endpoints.empty()) return;
  pen.Frame(call.op, socket, position, request ? Status::kUnknown : Status::kOk);
  ++totals_.frames;
  if (!reads) return;
  if (request) {
    // The lesser of two draws makes the first endpoints the commonest.
    pen.Note(socket,
             endpoints[std::min(random_.Below(endpoints.size()), random_.Below(endpoints.size()))]);
    ++totals_.frames;
  }
  // As an edge-triggered server does, it reads until nothing is left.
  pen.Call(kRecv, socket, -EAGAIN, position + size);
}

void Planner::Turn::ReadReply(const Hop& call) { planner_.Transfer(call, *this, kRecv, false); }

void Planner::Send(Hop& parent, Tier tier, Pen& pen) {
  Hop* hop = NewHop(&parent, tier, &pen);
  parent.calls.insert(parent.calls.begin(), hop);
  pen.Enter(kSend, hop->connection.caller_socket);
  Transfer(*hop, pen, kSend, false);
  At(pen.time + random_.Around(kWire), Action::kArrive, hop);
}

void Planner::Reply(Hop& hop, Pen& pen) {
  pen.Enter(kSend, hop.connection.callee_socket);
  Transfer(hop, pen, kSend, true);
  truth_.AddHop(hop, pen.time);
  At(pen.time + random_.Around(kWire), Action::kReplyArrives, &hop);
}

void Planner::ReplyArrives(Hop& hop) {
  if (hop.parent == nullptr) return Release(hop, nullptr);
  Hop& parent = *hop.parent;
  parent.host->tape.events.push_back({.time = now_,
                                      .object = hop.connection.caller_socket,
                                      .position = hop.connection.replied + hop.reply_size,
                                      .type = Type::kArrive});
  hop.reply_arrived = true;
  if (parent.host->tier == kGateway) {
    Rouse(*parent.loop);
    Turn turn(*this, *parent.loop);
    turn.Enter(kRecv, hop.connection.caller_socket);
    turn.ReadReply(hop);
    Release(hop, &turn);
    turn.Work(0.5);
    Reply(parent, turn);
  } else if (parent.worker->awaited == &hop) {
    Turn turn(*this, *parent.worker);
    turn.ResumeAt(now_ + 1);
    At(turn.time, Action::kCollect, parent.worker);
  }
}

void Planner::Release(Hop& hop, Pen* caller) {
  Connection& connection = hop.connection;
  connection.sent += hop.request_size;
  connection.replied += hop.reply_size;
  if (random_.OneIn(kUsesOfAConnection)) {
    if (caller != nullptr) caller->Call(kClose, connection.caller_socket);
    Rouse(*hop.loop);
    Turn turn(*this, *hop.loop);
    turn.Call(kRecv, connection.callee_socket, 0, connection.sent);
    turn.Call(kClose, connection.callee_socket);
  } else {
    hop.host->spare[connection.caller].push_back(connection);
  }
  free_hops_.push_back(&hop);
}

// A loop's jobs are planned in order of arrival, so only now is it known that it ran out of them.
void Planner::Park(Worker& loop) {
  if (loop.polling || loop.time >= now_) return;
  Pen pen(loop.host->tape.events, random_, loop.kit.thread, loop.time);
  pen.Block(kPoll);
  loop.time = pen.time;
  loop.polling = true;
}

void Planner::Rouse(Worker& loop) {
  Park(loop);
  Turn turn(*this, loop);
  if (std::exchange(loop.polling, false)) {
    turn.ResumeAt(turn.time + 1);
    turn.Exit(kPoll, 0, 1);
  } else if (random_.OneIn(2)) {
    turn.Call(kPoll, 0, 1 + random_.Below(3));
  }
}

void Planner::Arrive(Hop& hop) {
  Host& host = *hop.host;
  Connection& connection = hop.connection;
  hop.start = now_;
  host.tape.events.push_back({.time = now_,
                              .object = connection.callee_socket,
                              .position = connection.sent + hop.request_size,
                              .type = Type::kArrive});
  Rouse(*hop.loop);
  Turn turn(*this, *hop.loop);
  if (!std::exchange(connection.accepted, true)) {
    turn.Enter({Op::kAccept, sys::accept4});
    turn.Exit({Op::kAccept, sys::accept4}, connection.callee_socket);
  }
  turn.Enter(kRecv, connection.callee_socket);
  Transfer(hop, turn, kRecv, true);
  if (host.tier == kGateway) {
    turn.Work(0.5);
    Send(hop, kOrder, turn);
  } else {
    At(turn.time, Action::kEnqueue, &hop);
    turn.time += kWakeSlot;
  }
}

void Planner::Enqueue(Hop& hop) {
  Host& host = *hop.host;
  host.queue.push_back(&hop);
  if (host.idle.empty()) return;
  Worker& worker = *host.idle.front();
  host.idle.pop_front();
  Pen pen(host.tape.events, random_, hop.loop->kit.thread, 0);
  pen.WakeOne(host.condition, worker.kit.thread);
  Fit(std::span(host.tape.events).last(3), pen.time, now_, now_ + kWakeSlot);
  Turn turn(*this, worker);
  turn.time = std::max(turn.time, now_ + kWakeSlot);
  turn.SwitchIn();
  turn.Exit(kConditionWait, host.condition);
  At(turn.time, Action::kLook, &worker);
}

}  // namespace stitch::fleet
