// Each Match function lists which carried field stands for which live one, once for both ways.
#include "analysis/slice/handover.h"

#include <algorithm>
#include <bit>
#include <map>

#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/inputs.h"

namespace stitch::slice {
namespace {

// Enough for the hops in hand and for a hang. Time before that is of unknown kind.
constexpr size_t kCarriedSpans = 32;
constexpr Nanos kAtRest = 100 * kMillisecond;

// A carry::Choice is an index of one of these. So they only grow, at the end.
constexpr std::array kStates = {
    State::kUnknown,   State::kUnborn, State::kRunning, State::kPreempted, State::kWoken,
    State::kThrottled, State::kDisk,   State::kStalled, State::kSleep,     State::kMutex,
    State::kBlocked,   State::kWait,   State::kPoll,    State::kTimer,     State::kSocket,
    State::kPipe,      State::kIdle};
constexpr std::array kRoles = {Role::kNone, Role::kHandler, Role::kChild, Role::kBorrowed,
                               Role::kReturned};
constexpr std::array kTlses = {Tls::kNo, Tls::kPossible, Tls::kYes};
constexpr std::array kFramers = {Framer::kTurns, Framer::kPipelined, Framer::kStreams,
                                 Framer::kPush};
constexpr std::array kRequests = {Request::kNone, Request::kGuessed, Request::kExpected,
                                  Request::kPartial, Request::kWhole};

template <typename T, typename Plain>
concept Is = std::is_same_v<std::remove_const_t<T>, Plain>;

void Match(auto& both, Is<carry::Span> auto& carried, auto& span) {
  both(carried.start, span.start);
  both(carried.other, span.activity.other);
  both(carried.object, span.activity.object);
  both(carried.syscall, span.activity.syscall);
  both(carried.state, span.activity.state, kStates);
  both(carried.reason, span.activity.reason);
}

void Match(auto& both, Is<carry::Thread> auto& carried, auto& thread) {
  both(carried.id, thread.id);
  both(carried.info, thread.info);
  both(carried.op, thread.op);
  both(carried.syscall, thread.syscall);
  both(carried.seen, thread.seen);
  both(carried.entered, thread.entered);
  both(carried.object, thread.object);
  both(carried.slept, thread.slept);
  both(carried.ended, thread.ended);
  both(carried.state, thread.sched.state, kStates);
  both(carried.wants_lock, thread.sched.wants_lock);
  both(carried.queued, thread.sched.queued);
  both(carried.owner_hint, thread.sched.owner_hint);
  both(carried.timeline, thread.sched.timeline);
  both(carried.events, thread.work.events);
  both(carried.before_call, thread.work.before_call);
  both(carried.idle_events, thread.work.idle_events);
  both(carried.job, thread.work.job);
  both(carried.marked, thread.work.marked);
  both(carried.attached, thread.work.attached);
  both(carried.resumed, thread.work.resumed);
  both(carried.reads_requests, thread.link.reads_requests);
  both(carried.juggles, thread.link.juggles);
  both(carried.replies, thread.link.replies);
  both(carried.posts, thread.link.posts);
  both(carried.task, thread.carrier.task);
  both(carried.carrier, thread.task.carrier);
  both(carried.charge, thread.task.charge.request);
  both(carried.role, thread.task.role, kRoles);
  both(carried.only_reads, thread.task.only_reads);
  both(carried.awaited, thread.task.awaited);
}

void Match(auto& both, Is<carry::Arrival> auto& carried, auto& arrival) {
  both(carried.time, arrival.time);
  both(carried.end, arrival.end);
}

void Match(auto& both, Is<carry::Reply> auto& carried, auto& reply) {
  both(carried.bounded, reply.bounded);
  both(carried.lulls, reply.lulls);
  both(carried.position, reply.position);
  both(carried.flowed, reply.flowed);
  both(carried.delimited, reply.delimited);
  both(carried.by_close, reply.by_close);
}

void Match(auto& both, Is<carry::Exchange> auto& carried, auto& exchange) {
  both(carried.stream, exchange.stream);
  both(carried.hop, exchange.hop);
  both(carried.call, exchange.call);
  both(carried.asked, exchange.asked);
  both(carried.replying, exchange.replying);
  both(carried.over, exchange.over);
  both(carried.reply, exchange.reply);
}

void Match(auto& both, Is<carry::Connection> auto& carried, auto& socket) {
  both(carried.arrivals, socket.arrivals);
  both(carried.events, socket.events);
  both(carried.read, socket.read);
  both(carried.arrived, socket.arrived);
  both(carried.written, socket.written);
  both(carried.has_read, socket.has_read);
  both(carried.overlapped, socket.guesses.overlapped);
  both(carried.turn_over, socket.turn_over);
  both(carried.tls, socket.tls, kTlses);
  both(carried.hop, socket.hop);
  both(carried.waiting, socket.guesses.waiting);
  both(carried.replied, socket.replied);
  both(carried.calls, socket.calls);
  both(carried.finished, socket.left);
  both(carried.framer, socket.framer, kFramers);
  both(carried.framed, socket.framed);
  both(carried.unplaced, socket.unplaced);
  both(carried.exchanges, socket.exchanges);
  both(carried.records, socket.records);
  both(carried.reply, socket.reply);
  both(carried.settled, socket.settled);
}

void Match(auto& both, Is<carry::Lock> auto& carried, auto& futex) {
  both(carried.holders, futex.holders);
  both(carried.long_holders, futex.long_holders);
  both(carried.released, futex.released);
  both(carried.waiters, futex.waiters);
  both(carried.acquirer, futex.acquirer);
  both(carried.sleeper, futex.sleeper);
  both(carried.twin, futex.twin);
  both(carried.shared, futex.shared);
  both(carried.counter, futex.counter);
  both(carried.feed, futex.feed);
  both(carried.offset, futex.offset);
}

void Match(auto& both, Is<carry::Object> auto& carried, auto& object) {
  both(carried.id, object.id);
  both(carried.info, object.info);
  both(carried.user, object.user);
  both(carried.closed, object.closed);
  both(carried.seen, object.seen);
  both(carried.connection, SocketOf(object));
  both(carried.lock, object.futex);
  both(carried.piped, object.channel.written);
  both(carried.peer, object.channel.peer);
}

void Match(auto& both, Is<carry::Handle> auto& carried, auto& handle) {
  both(carried.id, handle.id);
  both(carried.process, handle.process);
  both(carried.seen, handle.seen);
  both(carried.task, handle.task);
  both(carried.socket, handle.socket);
}

void Match(auto& both, Is<carry::Hop> auto& carried, auto& hop) {
  both(carried.self, hop.self);
  both(carried.job, hop.job);
  both(carried.socket, hop.socket);
  both(carried.process, hop.process);
  both(carried.reader, hop.reader);
  both(carried.handler, hop.handler);
  both(carried.writer, hop.writer);
  both(carried.link, hop.link);
  both(carried.request_size, hop.request_size);
  both(carried.evidence, hop.evidence);
  both(carried.flags, hop.flags);
  both(carried.serving, hop.serving);
  both(carried.closed, hop.closed);
  both(carried.streaming, hop.streaming);
  both(carried.request, hop.request, kRequests);
  both(carried.status, hop.status);
  both(carried.stream, hop.stream);
  both(carried.endpoint, hop.endpoint);
  both(carried.route, hop.route);
  both(carried.trace, hop.trace);
  both(carried.client, hop.client);
  both(carried.server, hop.server);
  both(carried.start, hop.start);
  both(carried.read, hop.read);
  both(carried.last_read, hop.last_read);
  both(carried.replied, hop.replied);
  both(carried.end, hop.end);
  both(carried.hung_up, hop.hung_up);
  both(carried.let_go, hop.let_go);
  both(carried.doubts, hop.doubts.bits);
  both(carried.outcome, hop.outcome);
  both(carried.code, hop.code);
  both(carried.feed, hop.feed);
  both(carried.parent_span, hop.parent_span);
  both(carried.sampled, hop.sampled);
}

void Match(auto& both, Is<carry::Slice> auto& carried, auto& slice) {
  both(carried.start, slice.start);
  both(carried.end, slice.end);
  both(carried.thread, slice.thread);
  both(carried.aside, slice.aside);
}

void Match(auto& both, Is<carry::Job> auto& carried, auto& job) {
  both(carried.self, job.self);
  both(carried.hop, job.hop);
  both(carried.parent, job.parent);
  both(carried.process, job.process);
  both(carried.thread, job.thread);
  both(carried.waiting, job.waiting);
  both(carried.start, job.start);
  both(carried.last, job.last);
  both(carried.events, job.events);
  both(carried.children, job.children);
  both(carried.slices, job.slices);
  both(carried.calls, job.calls);
}

void Match(auto& both, Is<carry::Call> auto& carried, auto& open) {
  both(carried.self, open.self);
  both(carried.job, open.job);
  both(carried.thread, open.thread);
  both(carried.link, open.call.link);
  both(carried.size, open.call.size);
  both(carried.start, open.call.start);
  both(carried.end, open.call.end);
  both(carried.answered, open.call.answered);
  both(carried.server, open.call.server);
  both(carried.connected, open.connected);
  both(carried.shared, open.shared);
  both(carried.framed, open.framed);
  both(carried.set_up, open.set_up);
  both(carried.unfinished, open.unfinished);
  both(carried.outcome, open.call.outcome);
  both(carried.status, open.call.status);
  both(carried.code, open.call.code);
  both(carried.operation, open.operation);
}

void Match(auto& both, Is<carry::Gap> auto& carried, auto& gap) {
  both(carried.begin, gap.begin);
  both(carried.end, gap.end);
}

void Match(auto& both, Is<carry::Carry> auto& carried, auto& host) {
  both(carried.now, host.now);
  both(carried.gaps, host.gaps);
  both(carried.last_gap, host.last_gap);
  both(carried.arrived, host.ledger.arrived);
  both(carried.in_graphs, host.ledger.in_graphs);
  both(carried.unmatched, host.ledger.unmatched);
  both(carried.lost, host.ledger.lost);
  both(carried.threads, host.threads);
  both(carried.objects, host.objects);
  both(carried.handles, host.tasks.handles);
  both(carried.tasks_started, host.tasks.started);
  both(carried.hops, host.hops);
  both(carried.jobs, host.jobs);
  both(carried.calls, host.calls);
  both(carried.has_states, host.exchange.has_states);
}

struct Giver {
  template <typename Carried, typename Live>
  void operator()(Carried& carried, const Live& live) {
    if constexpr (std::is_same_v<Carried, Live>) {
      carried = live;
    } else if constexpr (requires { live.ForEach([](auto&) {}); }) {
      carried.reserve(live.size());
      live.ForEach([&](const auto& item) { (*this)(carried.emplace_back(), item); });
    } else if constexpr (std::ranges::range<Live>) {
      for (const auto& item : live) (*this)(carried.emplace_back(), item);
    } else {
      Match(*this, carried, live);
    }
  }
  template <typename Enum, size_t count>
  void operator()(carry::Choice& carried, Enum live, const std::array<Enum, count>& choices) {
    carried = (std::ranges::find(choices, live) - choices.begin()) % count;
  }
  template <typename T>
  void operator()(carry::Serial& carried, const Ref<T>& live) {
    carried = live.serial;
  }
  void operator()(std::vector<carry::Span>& carried, const Timeline& live) {
    carried.resize(std::min(live.size(), kCarriedSpans));
    for (size_t i = 0; i < carried.size(); ++i)
      Match(*this, carried[i], live[live.size() - carried.size() + i]);
  }
};

class Taker {
 public:
  Taker(const carry::Carry& carry, Host& host) {
    Reserve(carry.hops, host.hops);
    Reserve(carry.jobs, host.jobs);
    Reserve(carry.calls, host.calls);
  }

  template <typename Carried, typename Live>
  void operator()(const Carried& carried, Live& live) {
    if constexpr (std::is_same_v<Carried, Live>) {
      live = carried;
    } else if constexpr (std::ranges::range<Live>) {
      if constexpr (requires { live.resize(0); }) live.resize(carried.size());
      for (size_t i = 0; i < std::min(carried.size(), live.size()); ++i)
        (*this)(carried[i], live[i]);
    } else {
      Match(*this, carried, live);
    }
  }
  template <typename Enum, size_t count>
  void operator()(carry::Choice carried, Enum& live, const std::array<Enum, count>& choices) {
    live = choices[carried < count ? carried : 0];
  }
  template <typename T>
  void operator()(const carry::Serial& carried, Ref<T>& live) {
    live = std::get<Renumbering<T>>(refs_)[carried];
  }
  template <typename Carried, typename T>
  void operator()(const Carried& carried, Pool<T>& live) {
    for (const auto& item : carried)
      Match(*this, item, *live.Find(std::get<Renumbering<T>>(refs_)[item.self]));
  }
  template <typename Carried, typename T>
  void operator()(const Carried& carried, IdTable<T>& live) {
    for (const auto& item : carried) Match(*this, item, live[item.id]);
  }
  void operator()(const std::vector<carry::Span>& carried, Timeline& live) {
    for (const carry::Span& item : carried) {
      Span span;
      Match(*this, item, span);
      live.Append(span.start, span.activity);
    }
  }

 private:
  template <typename T>
  using Renumbering = absl::flat_hash_map<carry::Serial, Ref<T>>;

  template <typename T>
  void Reserve(const auto& carried, Pool<T>& pool) {
    for (const auto& item : carried) std::get<Renumbering<T>>(refs_)[item.self] = pool.Add().self;
  }

  std::tuple<Renumbering<OpenHop>, Renumbering<Job>, Renumbering<OpenCall>> refs_;
};

// Makes again the lists and counts that follow from what was carried.
void Index(const carry::Carry& carry, Taker& taker, Host& host) {
  host.jobs.ForEach([&](const Job& job) { host.slices += job.slices.size(); });
  host.threads.ForEach(
      [](Thread& thread) { thread.info.id = thread.info.process != 0 ? thread.id : 0; });
  host.objects.ForEach([&](Object& object) {
    object.info.id = object.id;
    if (SocketOf(object).left != 0) SocketOf(object).phase = Phase::kPeerLeft;
    SocketOf(object).listed = !SocketOf(object).arrivals.empty();
    if (SocketOf(object).listed) host.unread.push_back(object.id);
  });
  std::vector<OpenHop*> hops;
  host.hops.ForEach([&](OpenHop& hop) { hops.push_back(&hop); });
  std::ranges::sort(hops, {}, [](const OpenHop* hop) { return hop->self.serial; });
  for (OpenHop* hop : hops) {
    // Releases before 0.4.0 had only these flags.
    if (hop->flags & kHopTouchesGap) hop->doubts.Add(Doubt::kGap);
    if (hop->flags & kHopTruncated) hop->doubts.Add(Doubt::kEndUnseen);
    if (hop->flags & kHopUnsplit) hop->doubts.Add(Doubt::kUnsplit);
    if (hop->closed) host.closed.push_back({host.now, hop->self});
    if (!hop->serving) continue;
    Process& process = host.processes[hop->process];
    process.seen = host.now;
    process.serving.push_back(hop->self);
    ++host.threads[hop->reader].link.serving;
  }
  for (const carry::Thread& thread : carry.threads) {
    for (const carry::Serial serial : thread.inputs) {
      Ref<Job> input;
      taker(serial, input);
      if (input) AddInput(host, host.threads[thread.id], *host.jobs.Find(input));
    }
  }
}

// Its sockets show which processes serve, and whom those call.
void RecallContacts(const carry::Carry& carry, Host& host) {
  std::map<Id, const ThreadInfo*> processes;
  host.threads.ForEach([&](const Thread& thread) {
    if (thread.info.id != 0 && thread.info.traced)
      processes.try_emplace(thread.info.process, &thread.info);
  });
  const BatchHeader header{
      .begin = carry.now, .clock_offset = carry.clock_offset, .host = carry.host};
  for (const auto& [id, thread] : processes) host.contacts.Follow(header, {thread, 1});
  for (const bool accepted : {true, false}) {
    host.objects.ForEach([&](const Object& object) {
      if (IsConnection(object.info) && object.info.accepted == accepted &&
          processes.contains(object.user))
        host.contacts.NoteCarried(object.info, *processes.at(object.user), carry.now);
    });
  }
}

// Most threads of a pool have long been asleep with nothing in hand. Their times and checksums do
// not compress, and no open hop needs them.
void Lighten(carry::Thread& thread, carry::Carry& carry) {
  Tally& background = carry.unmatched[static_cast<size_t>(Unmatched::kBackground)];
  background += std::exchange(thread.events, {});
  background += std::exchange(thread.idle_events, {});
  thread.before_call = {};
  thread.job = 0;
  thread.timeline.erase(thread.timeline.begin(), thread.timeline.end() - 1);
  const Nanos since =
      carry.now - static_cast<Nanos>(std::bit_floor<uint64_t>(carry.now - thread.seen));
  thread.timeline[0].start = thread.seen = thread.entered = thread.marked = since;
  if (thread.resumed != 0) thread.resumed = since;
}

}  // namespace

void HandOver(const Host& host, carry::Carry& carry) {
  Giver()(carry, host);
  auto carried = carry.threads.begin();
  host.threads.ForEach([&](const Thread& thread) {
    for (const Input& input : thread.link.inputs) {
      if (JobOf(host, input) != nullptr) carried->inputs.push_back(input.job.serial);
    }
    if (host.now - thread.seen > kAtRest && host.jobs.Find(thread.work.job) == nullptr &&
        carried->inputs.empty() && !carried->timeline.empty() && thread.sched.state >= State::kWait)
      Lighten(*carried, carry);
    carried++->info.id = 0;
  });
  for (carry::Object& object : carry.objects) object.info.id = 0;
}

void TakeOver(const carry::Carry& carry, Host& host) {
  Taker taker(carry, host);
  taker(carry, host);
  Index(carry, taker, host);
  RecallContacts(carry, host);
}

}  // namespace stitch::slice
