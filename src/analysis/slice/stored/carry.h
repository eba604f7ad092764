// The part of a checkpoint that every later release reads: what a slicer has been told, and not
// what it has learnt. See docs/formats/checkpoint.md.
//
// A field's tag is its place in its struct, here and in the types of other folders that these
// contain. So add fields at the end, and never move or remove one.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "analysis/graph/hop.h"
#include "trace/event/window.h"

namespace stitch::slice::carry {

using Serial = uint32_t;  // Names a hop, a job or a call among its like. 0 for none.
using Choice = uint8_t;   // An index of one of the lists of enumerators in handover.cc.

struct Span {
  Nanos start = 0;
  Id other = 0;
  Id object = 0;
  uint16_t syscall = 0;
  Choice state = 0;
  Reason reason{};
};

struct Thread {
  Id id = 0;
  ThreadInfo info;
  Op op{};
  uint16_t syscall = 0;
  Nanos seen = 0;
  Nanos entered = 0;
  Id object = 0;
  bool slept = false;
  bool ended = false;

  Choice state = 0;
  bool wants_lock = false;
  bool queued = false;
  uint32_t owner_hint = 0;
  std::vector<Span> timeline;

  Tally events;
  Tally before_call;
  Tally idle_events;
  Serial job = 0;
  Nanos marked = 0;
  bool attached = false;
  Nanos resumed = 0;

  std::vector<Serial> inputs;  // The jobs that it has in hand.
  bool reads_requests = false;
  bool juggles = false;
  bool replies = false;
  bool posts = false;

  Id task = 0;  // The one that it last ran. The rest are for a task.
  Id carrier = 0;
  Serial charge = 0;
  Choice role = 0;
  bool only_reads = false;
  Id awaited = 0;
};

struct Arrival {
  Nanos time = 0;
  uint32_t end = 0;
};

struct Reply {
  bool bounded = false;
  bool lulls = false;
  uint32_t position = 0;
  Nanos flowed = 0;
  bool delimited = false;
  bool by_close = false;
};

struct Exchange {
  uint32_t stream = 0;
  Serial hop = 0;
  Serial call = 0;
  bool asked = false;
  bool replying = false;
  bool over = false;
  Reply reply;
};

struct Connection {
  std::vector<Arrival> arrivals;
  Tally events;
  uint32_t read = 0;
  uint32_t arrived = 0;
  uint32_t written = 0;
  bool has_read = false;
  Nanos overlapped = 0;
  bool turn_over = false;
  Choice tls = 0;
  Serial hop = 0;
  std::vector<Serial> waiting;
  Nanos replied = 0;
  std::vector<Serial> calls;
  Nanos finished = 0;
  Choice framer = 0;
  Nanos framed = 0;
  uint32_t unplaced = 0;
  std::vector<Exchange> exchanges;
  bool records = false;
  Reply reply;
  bool settled = false;
};

struct Lock {
  std::vector<Span> holders;
  std::vector<Span> long_holders;
  Nanos released = 0;
  uint32_t waiters = 0;
  Id acquirer = 0;
  Id sleeper = 0;
  Id twin = 0;
  bool shared = false;
  bool counter = false;
  bool feed = false;
  uint8_t offset = 0;
};

struct Object {
  Id id = 0;
  ObjectInfo info;
  Id user = 0;
  bool closed = false;
  Nanos seen = 0;
  Connection connection;
  Lock lock;
  uint32_t piped = 0;  // The bytes written to a pipe.
  Id peer = 0;         // The other end of a socket pair.
};

struct Handle {
  Id id = 0;
  Id process = 0;
  Nanos seen = 0;
  Id task = 0;
  Id socket = 0;
};

struct Hop {
  Serial self = 0;
  Serial job = 0;
  Id socket = 0;
  Id process = 0;
  Id reader = 0;
  Id handler = 0;
  Id writer = 0;
  Link link;
  uint32_t request_size = 0;
  Evidence evidence{};
  uint8_t flags = 0;
  bool serving = false;
  bool closed = false;
  bool streaming = false;
  Choice request = 0;
  Status status{};
  uint32_t stream = 0;
  Id endpoint = 0;
  uint64_t route = 0;
  TraceId trace{};
  Endpoint client;
  Endpoint server;
  Nanos start = 0;
  Nanos read = 0;
  Nanos last_read = 0;
  Nanos replied = 0;
  Nanos end = 0;
  Nanos hung_up = 0;
  Nanos let_go = 0;
  uint32_t doubts = 0;
  Outcome outcome = Outcome::kUnknown;
  Code code = 0;
  Nanos feed = 0;
  uint64_t parent_span = 0;
  bool sampled = true;
};

struct Slice {
  Nanos start = 0;
  Nanos end = 0;
  Id thread = 0;
  bool aside = false;
};

struct Job {
  Serial self = 0;
  Serial hop = 0;
  Serial parent = 0;
  Id process = 0;
  Id thread = 0;
  uint32_t waiting = 0;
  Nanos start = 0;
  Nanos last = 0;
  Tally events;
  std::vector<Serial> children;
  std::vector<Slice> slices;
  std::vector<Serial> calls;
};

struct Call {
  Serial self = 0;
  Serial job = 0;
  Id thread = 0;
  Link link;
  uint32_t size = 0;
  Nanos start = 0;
  Nanos end = 0;
  bool answered = false;
  Endpoint server;
  Nanos connected = 0;
  bool shared = false;
  bool framed = false;
  bool set_up = false;
  bool unfinished = false;
  Outcome outcome = Outcome::kUnknown;
  Status status = Status::kUnknown;
  Code code = 0;
  Id operation = 0;
};

struct Gap {
  Nanos begin = 0;
  Nanos end = 0;
};

struct Carry {
  // Where the stream stands.
  Nanos now = 0;
  Nanos next_tick = 0;
  bool ended = false;
  Window first = 0;
  std::vector<uint64_t> lost_so_far;
  std::string host;
  Nanos clock_offset = 0;
  std::vector<Gap> gaps;
  Nanos last_gap = 0;

  // The host windows that are partly written, and the ledger that is in none of them yet.
  Window next_window = 0;
  std::vector<std::string> windows;
  Tally arrived;
  Tally in_graphs;
  std::vector<Tally> unmatched;
  std::vector<uint64_t> lost;

  std::vector<Thread> threads;
  std::vector<Object> objects;
  std::vector<Handle> handles;
  uint32_t tasks_started = 0;
  std::vector<Hop> hops;
  std::vector<Job> jobs;
  std::vector<Call> calls;
  bool has_states = false;

  // As in Foresight.
  Nanos holds_until = 0;
  std::vector<std::string> held;
};

std::string Encode(const Carry& carry);
Carry Decode(std::string_view bytes);

// Reads the state of a checkpoint from before there were tags.
inline constexpr uint8_t kOldestVersion = 4, kLastUntaggedVersion = 8;
Carry ReadUntagged(uint8_t version, std::string_view state);

}  // namespace stitch::slice::carry
