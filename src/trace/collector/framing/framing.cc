#include "trace/collector/framing/framing.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <bit>

#include "trace/collector/framing/excerpt_rings.h"
#include "trace/collector/framing/holes.h"
#include "trace/collector/framing/layer.h"
#include "trace/collector/framing/notes.h"
#include "trace/collector/links/links.h"
#include "trace/collector/lookups/dns.h"
#include "trace/collector/programs.h"
#include "trace/collector/queues/steps.h"
#include "trace/collector/runtimes/unread_tls.h"
#include "trace/event/socket_state.h"
#include "trace/event/syscall.h"

namespace stitch {
namespace framing {
namespace {

constexpr size_t kMostConnections = 1 << 17;  // As many as the kernel side knows.
constexpr size_t kMostFootprint = 64 << 20;
constexpr uint32_t kTicksToAnswer = 60;
constexpr size_t kSmallestRing = 128 << 10;
constexpr size_t kLeastOwnBytes = 1 << 20;

struct Connection {
  explicit Connection(Side client) : layers{Layer(client), Layer(client)} {}

  std::array<Layer, 2> layers;  // The socket's bytes, and the plaintext.
  bool tcp = false;
  bool accepted = false;
  bool ignored = false;
  bool serves_tls = false;
  uint16_t port = 0;
  uint32_t pid = 0;     // That first served it inside TLS.
  bool closed = false;  // A descriptor was, since the last transfer. Others may remain.
  uint32_t used = 0;    // In ticks.
  uint32_t holes = 0;
  // Where the last record with two bytes of plaintext is written. It has the size of an alert.
  std::optional<uint32_t> two_bytes_at;
};

class Framers : public Extension {
 public:
  Framers(const CollectorOptions& options, Catalog& catalog)
      : catalog_(catalog),
        ring_bytes_(std::max(std::bit_ceil(options.ring_bytes) / 2, kSmallestRing)),
        own_bytes_(std::min(ring_bytes_, std::max(ring_bytes_ / 2, kLeastOwnBytes))),
        notes_(
            catalog, [this] { return NewId(*programs_); }, options),
        links_(catalog) {}

  void Prepare(trace_bpf& programs) override {
    programs.rodata->excerpt_bytes = ring_bytes_;
    programs.rodata->excerpt_mask = own_bytes_ - 1;
    bpf_map__set_value_size(programs.maps.excerpts, own_bytes_ + EXCERPT_RING_SLACK);
    bpf_map__set_max_entries(programs.maps.excerpts, programs.rodata->rings);
  }

  void Start(trace_bpf& programs) override {
    programs_ = &programs;
    rings_.emplace(
        bpf_map__fd(programs.maps.excerpts), bpf_map__fd(programs.maps.cpus),
        programs.rodata->rings, ring_bytes_, own_bytes_,
        Spills(bpf_map__fd(programs.maps.spills), programs.bss->spills_made[SPILLED_EXCERPTS]));
  }

  void BeginPoll() override { rings_->BeginPoll(); }

  void Step(Harvest& harvest) override {
    if (harvest.hole_end != 0) holes_.Announce(harvest.hole_begin, harvest.hole_end);
    if (std::exchange(uncopied_, harvest.uncopied) != harvest.uncopied) crowded_ = SteadyClock();
    notes_.UseSecret(harvest.secret);
    queue_steps_.UseSecret(harvest.secret);
    notes_.book().KeepIn(harvest.book_folder);
    events_ = std::move(harvest.room);
    events_.clear();
    PassAll(harvest.events);
    harvest.events = harvest.room = std::move(events_);
    harvest.lost[static_cast<size_t>(Loss::kRingFull)] += std::exchange(missed_, 0);
    harvest.tls_users = std::exchange(new_tls_users_, {});
    harvest.hurry |= rings_->Release();
    if (!harvest.HasPassed(next_tick_)) return;
    next_tick_ = harvest.progress + kSecond;
    Tick(harvest.progress);
    harvest.unread_ports = unread_tls_.ports();
  }

 private:
  // Whether Pass would do more than copy it, while nothing is held. Types come in no pattern, so
  // this takes no branch.
  static bool MayMatter(const Event& event) {
    enum : uint8_t { kNever, kAlways, kIfZero };
    static constexpr auto kWhen = [] {
      std::array<std::array<uint8_t, 32>, 32> when{};
      for (const Type type : {Type::kFrame, Type::kServes, Type::kState})
        when[static_cast<size_t>(type)].fill(kAlways | kIfZero);
      auto& exits = when[static_cast<size_t>(Type::kExit)];
      exits[static_cast<size_t>(Op::kClose)] = kAlways | kIfZero;
      exits[static_cast<size_t>(Op::kRead)] = kIfZero;
      return when;
    }();
    const uint8_t when = kWhen[static_cast<size_t>(event.type)][static_cast<size_t>(event.op) % 32];
    return ((when >> int{event.value == 0} & 1) | int{event.syscall == sys::shutdown}) != 0;
  }

  // The list of those that matter lets it fetch their bytes ahead, which another CPU has written.
  void PassAll(std::span<const Event> events) {
    constexpr size_t kAhead = 4;
    if (listed_.size() < events.size()) listed_.resize(events.size());
    uint32_t* const listed = listed_.data();
    size_t count = 0;
    for (uint32_t at = 0; at < events.size(); ++at) {
      listed[count] = at;
      count += size_t{MayMatter(events[at])};
    }
    const Event* next = events.data();
    const auto copy_until = [&](const Event* end) {
      for (; !held_.empty() && next != end; ++next) Pass(*next);
      events_.insert(events_.end(), std::exchange(next, end), end);
    };
    for (size_t one = 0; one < count; ++one) {
      const Event& coming = events[listed[std::min(one + kAhead, count - 1)]];
      connections_.prefetch(coming.object);
      rings_->Prefetch(coming);
      copy_until(&events[listed[one]]);
      next->type == Type::kFrame ? Frame(*next, next == events.data() ? *next : next[-1])
                                 : Pass(*next);
      ++next;
    }
    copy_until(events.data() + events.size());
  }

  void Pass(const Event& event) {
    if (event.type == Type::kServes && !links_.Admit(event, events_)) return;
    events_.push_back(event);
    if (!held_.empty() && event.op == Op::kWrite && event.type == Type::kExit) ReleaseLink(event);
    if (event.op == Op::kClose && event.type == Type::kExit) NoteClose(event);
    if (event.type == Type::kState) NoteReport(event);
    if (MayEndReply(event) && event.object != 0) MarkEndOfReply(events_.back());
  }

  void NoteClose(const Event& event) {
    const auto found = connections_.find(event.object);
    if (found == connections_.end()) return;
    if (found->second.accepted) links_.requests().EndAll(event.object, event.time);
    found->second.closed = true;
    found->second.used = ticks_;
  }

  // Some other process has a socket that was closed, and has not answered.
  void NoteReport(const Event& event) {
    const auto found = connections_.find(event.object);
    if (found != connections_.end() &&
        static_cast<SocketState>(event.flags) == SocketState::kAwaited)
      found->second.used = ticks_;
  }

  static bool MayEndReply(const Event& event) {
    if (event.type != Type::kEnter && event.type != Type::kExit) return false;
    if (event.op == Op::kOther) return event.syscall == sys::shutdown;
    return event.type == Type::kExit && event.value == 0 &&
           (event.op == Op::kClose || event.op == Op::kRead);
  }

  // A server's `shutdown` that ends a reply, or hangs up on a request, is reported as a close. Any
  // other is a plain call.
  void MarkEndOfReply(Event& event) {
    const auto found = connections_.find(event.object);
    const bool open = found != connections_.end() &&
                      std::ranges::any_of(found->second.layers, &Layer::in_exchange);
    const ObjectInfo* socket = open ? catalog_.FindObject(event.object) : nullptr;
    const bool cuts = socket != nullptr && socket->accepted == (event.op != Op::kRead);
    const bool ends = cuts && found->second.layers[0].reply_ends_by_close();
    if (event.op == Op::kOther) {
      event.op = cuts ? Op::kClose : Op::kOther;
      event.object = cuts ? event.object : 0;
    }
    if (ends && event.type == Type::kExit) event.flags |= kEndsReply;
  }

  Connection* ConnectionOf(Id socket) {
    if (const auto found = connections_.find(socket); found != connections_.end())
      return &found->second;
    const ObjectInfo* info = catalog_.FindObject(socket);
    if (info == nullptr || info->kind == ObjectKind::kOther || info->kind == ObjectKind::kPipe)
      return nullptr;
    Connection& connection =
        connections_.try_emplace(socket, info->accepted ? kIn : kOut).first->second;
    connection.tcp = info->kind == ObjectKind::kTcp;
    connection.accepted = info->accepted;
    connection.ignored = info->paired;  // It has no server's end, and so no requests.
    connection.port = info->local.port;
    connection.holes = holes_.count();
    return &connection;
  }

  void Frame(const Event& event, const Event& before) {
    if (holes_.Reach(event.time)) links_.requests().NoteMissed(holes_.end());
    Connection* connection = ConnectionOf(event.object);
    if (connection == nullptr) return FrameDatagram(event);
    connection->closed = false;
    connection->used = ticks_;
    if (connection->holes != holes_.count()) {
      if (event.time > holes_.end()) connection->holes = holes_.count();
      connection->layers[0].NoteHole(!connection->tcp);
      connection->layers[1].NoteHole(true);
    }
    const bool plaintext = (event.flags & EXCERPT_PLAINTEXT) != 0;
    Layer& layer = connection->layers[plaintext ? 1 : 0];
    const bool had_http =
        layer.framing() == Framing::kHttp1;  // A reply that opens a tunnel ends it.
    auto taken = connection->ignored ? std::nullopt : rings_->Take(event, before);
    if (taken) {
      if (plaintext) taken->transfer.position = layer.next_position(taken->transfer.side);
      if (event.op == Op::kWrite) {
        if (plaintext && taken->transfer.size == 2) connection->two_bytes_at = event.position;
        taken->transfer.two_bytes = !plaintext && connection->two_bytes_at == event.position;
      }
      taken->transfer.time = event.time;
      taken->transfer.crowded = event.time <= crowded_;
      layer.Take(taken->transfer, taken->written, report_);
      if (!connection->serves_tls && connection->accepted && layer.is_tls() && report_.payload) {
        connection->serves_tls = true;
        if (const ThreadInfo* thread = catalog_.FindThread(event.thread))
          connection->pid = thread->pid;
      }
      if ((plaintext || layer.is_tls()) && tls_users_.insert(event.thread).second)
        new_tls_users_.push_back(event.thread);
      for (size_t added = 0; const Edge& edge : report_.edges) {
        if (!report_.talks.empty()) [[unlikely]]
          AddTalks(event, added++);
        AddEdge(event, edge, *connection);
      }
      if (!report_.talks.empty()) [[unlikely]]
        AddTalks(event, report_.edges.size());
      // With no word of that, the sizes of its first messages might pass for a handshake.
      if (!plaintext && layer.IsFirstPlainReply(taken->transfer) && report_.edges.empty())
        AddEdge(event, {}, *connection);
    } else {
      layer.NoteHole(plaintext);
      if (layer.framing() != Framing::kUnknown)
        AddEdge(event, {event.position, 0, kFrameLost, layer.framing()}, *connection);
    }
    if (connection->accepted && !connection->ignored) {
      const bool missed =
          taken ? IsMissed(layer, taken->transfer) : layer.framing() != Framing::kUnknown;
      missed_ += missed;
      if (missed || (taken && !had_http && layer.IsStrayReply(taken->transfer)))
        AddEdge(event, {event.position, 0, kFrameLost | kFrameReset}, *connection);
    }
    GiveOrders(event.object, *connection);
  }

  // Those that follow so many of the report's edges.
  void AddTalks(const Event& transfer, size_t edges) {
    const ThreadInfo* const thread = catalog_.FindThread(transfer.thread);
    if (thread == nullptr) return;
    for (queues::Talk& talk :
         std::ranges::equal_range(report_.talks, edges, {}, &queues::Talk::edges)) {
      uint32_t& slot = programs_->bss->fetchers[thread->process % FETCHER_SLOTS];
      if ((talk.step == QueueStep::kFetch || talk.step == QueueStep::kDeliver) &&
          std::exchange(slot, thread->process) != thread->process)
        queue_steps_.WatchPipes(thread->process, SteadyClock());
      queue_steps_.Add(transfer, thread->process, notes_.QueueOf(talk.queue, thread->id), talk,
                       events_);
    }
  }

  void ReadPipeWrite(const Event& event) {
    const ThreadInfo* const thread = catalog_.FindThread(event.thread);
    const auto taken = rings_->Take(event, event);
    if (thread == nullptr || !taken) return;
    queue_steps_.AddPipeWrite(event, taken->transfer.size, thread->process, taken->transfer.head(),
                              events_);
  }

  // A UDP socket has no state here but its orders, which say whether it has sent a DNS query.
  void FrameDatagram(const Event& event) {
    const ObjectInfo* const object = catalog_.FindObject(event.object);
    if (object == nullptr) return;
    if (object->kind == ObjectKind::kPipe) return ReadPipeWrite(event);
    const auto word = [&](uint32_t in, uint32_t out) {
      return event.object / ORDER_SLOTS * ORDER_SLOTS | in << order_shift(0, kIn) |
             out << order_shift(0, kOut);
    };
    const uint32_t of_resolver = word(COPY_HEAD, COPY_HEAD);
    const bool resolves = programs_->bss->orders[event.object % ORDER_SLOTS] == of_resolver;
    const bool sent = event.op == Op::kWrite;
    const auto taken = rings_->Take(event, event);
    if (!taken || taken->transfer.head().empty()) {
      if (resolves && !sent) AddFrame(event, {.flags = kFrameLost}, Framing::kDns);
      return;
    }
    const std::vector<lookups::Message> messages = lookups::MessagesIn(taken->transfer);
    for (const auto& [edge, labels] : messages) {
      const Event frame = AddFrame(event, edge, Framing::kDns);
      if (!sent) continue;
      events_.push_back({frame.time, frame.thread, frame.object, notes_.LookupOf(labels),
                         frame.value, Type::kNote});
    }
    if (!messages.empty()) return SetOrders(event.object, of_resolver);
    if (!resolves)
      SetOrders(event.object, word(COPY_NOTHING, sent ? COPY_NOTHING : COPY_UNDECIDED));
  }

  // Whether a full ring cost the layer, which has just taken the transfer, a part of that exchange.
  bool IsMissed(const Layer& layer, const Transfer& transfer) const {
    if (!transfer.crowded) return false;
    const auto loses = [](const Edge& edge) { return (edge.flags & kFrameLost) != 0; };
    return std::ranges::any_of(report_.edges, loses) ||
           (transfer.pieces.empty() && transfer.whole_reply == 0 && !report_.payload &&
            (layer.framing() != Framing::kUnknown || transfer.position == 0 || layer.unseen()));
  }

  Event AddFrame(Event event, const Edge& edge, Framing framing, bool accepted = false) {
    const bool plaintext = (event.flags & EXCERPT_PLAINTEXT) != 0;
    if (!plaintext) event.position = edge.position;
    event.value = static_cast<int32_t>(edge.stream);
    event.flags = edge.flags | (plaintext ? kFrameInTls : 0);
    event.syscall = FrameDetail{framing,      edge.status,         edge.bounded, edge.incidental,
                                edge.chunked, edge.in_transaction, edge.success}
                        .Pack();
    if (edge.code != 0)
      events_.push_back(
          {event.time, event.thread, event.object, edge.code, event.value, Type::kCode});
    // Inside TLS, a command with no reply is told before its write, but is about that write.
    if (plaintext && event.op == Op::kWrite && !accepted && IsOrdered(edge.framing) &&
        (edge.flags & kFrameGoodbye)) {
      held_[event.object] = event;
    } else {
      events_.push_back(event);
    }
    return event;
  }

  void AddEdge(const Event& transfer, const Edge& edge, const Connection& connection) {
    const bool of_record = !(transfer.flags & EXCERPT_PLAINTEXT) && (edge.flags & kFrameInTls);
    const Framing framing = of_record ? connection.layers[1].framing() : edge.framing;
    const Event event = AddFrame(transfer, edge, framing, connection.accepted);
    AddNotes(event, edge);
    if (edge.framing == Framing::kHttp1 || edge.framing == Framing::kHttp2)
      Link(event, edge, connection.accepted);
  }

  void AddNotes(const Event& frame, const Edge& edge) {
    const bool served = frame.op == Op::kRead;
    const auto add = [&](Id id) {
      if (id != 0)
        events_.push_back({frame.time, frame.thread, frame.object, id, frame.value, Type::kNote});
    };
    if (edge.operation >= 0) add(notes_.OperationOf(report_.operations[edge.operation]));
    if (edge.head < 0) return;
    add(notes_.EndpointOf(report_.heads[edge.head], edge.framing, served, frame.thread));
    if (served) add(notes_.TraceOf(report_.heads[edge.head]));
  }

  void Link(const Event& frame, const Edge& edge, bool accepted) {
    const links::Marks* marks = edge.head >= 0 ? &report_.heads[edge.head].marks : nullptr;
    const std::optional<Event> link = links_.Take(frame, accepted, marks);
    if (!link) return;
    if ((frame.flags & kFrameInTls) && edge.stream == 0) {
      held_[frame.object] = *link;
    } else {
      events_.push_back(*link);
    }
  }

  void ReleaseLink(const Event& write) {
    const auto held = held_.extract(write.object);
    if (held.empty()) return;
    Event& link = events_.emplace_back(held.mapped());
    link.time = write.time;
    link.thread = write.thread;
  }

  void Forget(Id socket, Nanos now) {
    links_.requests().Forget(socket, now);
    held_.erase(socket);
  }

  // Of two sockets that share a word, one is copied as if undecided until its next transfer is
  // read.
  void GiveOrders(Id socket, const Connection& connection) {
    uint32_t word = socket / ORDER_SLOTS * ORDER_SLOTS;
    for (const bool plaintext : {false, true}) {
      for (const Side side : {kIn, kOut}) {
        const Layer& layer = connection.layers[plaintext ? 1 : 0];
        word |= (connection.ignored ? COPY_NOTHING : layer.Order(side))
                << order_shift(plaintext ? 1 : 0, side);
      }
    }
    SetOrders(socket, word);
  }

  void SetOrders(Id socket, uint32_t word) {
    const std::atomic_ref slot(programs_->bss->orders[socket % ORDER_SLOTS]);
    if (slot.load(std::memory_order_relaxed) != word) slot.store(word, std::memory_order_relaxed);
  }

  void Tick(Nanos now) {
    ++ticks_;
    tls_users_.clear();
    notes_.Tick();
    report_.prepared.Sweep();
    links_.Tick(now);
    size_t footprint = 0;
    absl::erase_if(connections_, [&](auto& entry) {
      auto& [socket, connection] = entry;
      // Another process may have the socket, and be at work on its request.
      const bool owed = connection.closed && connection.layers[0].reply_owed();
      const uint32_t idle = ticks_ - connection.used;
      if (connection.closed && idle > (owed ? kTicksToAnswer : 1)) {
        SetOrders(socket, 0);
        Forget(socket, now);
        return true;
      }
      for (Layer& layer : connection.layers) {
        layer.Tick();
        footprint += layer.Footprint();
      }
      GiveOrders(socket, connection);
      if (connection.serves_tls)
        unread_tls_.Note(connection.port, !connection.layers[1].unseen(), connection.pid);
      return false;
    });
    unread_tls_.Tick();
    if (footprint > kMostFootprint || connections_.size() > kMostConnections) Shed(footprint, now);
  }

  // Those that have been idle for longest go first.
  void Shed(size_t footprint, Nanos now) {
    std::vector<std::pair<uint32_t, Id>> by_age;
    by_age.reserve(connections_.size());
    for (const auto& [socket, connection] : connections_)
      by_age.emplace_back(connection.used, socket);
    std::ranges::sort(by_age);
    for (const auto& [used, socket] : by_age) {
      const bool too_many = connections_.size() > kMostConnections * 7 / 8;
      if (!too_many && footprint <= kMostFootprint * 7 / 8) return;
      for (Layer& layer : connections_.at(socket).layers) {
        footprint -= layer.Footprint();
        layer.Evict();
      }
      SetOrders(socket, 0);
      Forget(socket, now);
      if (too_many) connections_.erase(socket);
    }
  }

  Catalog& catalog_;
  size_t ring_bytes_;
  size_t own_bytes_;
  trace_bpf* programs_ = nullptr;
  std::optional<ExcerptRings> rings_;
  Notes notes_;
  links::Links links_;
  queues::Steps queue_steps_;
  // By socket: the link or frame of a call inside TLS, which begins only with the write that
  // follows.
  absl::flat_hash_map<Id, Event> held_;
  absl::flat_hash_map<Id, Connection> connections_;
  Report report_;
  UnreadTls unread_tls_;
  absl::flat_hash_set<Id> tls_users_;  // Threads, in this tick.
  std::vector<Id> new_tls_users_;      // Those that this step has added.
  std::vector<Event> events_;
  std::vector<uint32_t> listed_;
  uint64_t uncopied_ = 0;
  uint64_t missed_ = 0;  // Servers' transfers whose frames are lost, in this step.
  Nanos crowded_ = 0;    // Transfers until then may have found the ring of excerpts full.
  Holes holes_;
  Nanos next_tick_ = 0;
  uint32_t ticks_ = 0;
};

}  // namespace
}  // namespace framing

std::unique_ptr<Extension> MakeFraming(const CollectorOptions& options, Catalog& catalog) {
  return std::make_unique<framing::Framers>(options, catalog);
}

}  // namespace stitch
