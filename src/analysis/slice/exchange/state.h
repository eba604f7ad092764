// What is known of each connection. Only this folder reads or changes it: see ../connections.h.
#pragma once

#include <vector>

#include "analysis/slice/work/work.h"

namespace stitch::slice {

struct Arrival {
  Nanos time = 0;
  uint32_t end = 0;
};

enum class Tls : uint8_t { kNo, kPossible, kYes };

// Whether a connection has had a message of the size of an HTTP/2 ping, each way.
struct Pings {
  bool read = false;
  bool written = false;
  bool ruled_out = false;  // It has had a message that is shorter than any frame.
};

// What divides a connection's bytes into exchanges.
enum class Framer : uint8_t {
  kTurns,      // Each change from reading to writing and back.
  kPipelined,  // Frames: the nth reply answers the nth request.
  kStreams,    // Frames, by their stream.
  kPush,       // Nothing: neither end answers the other.
};

// Which end has finished first. See ends.h.
enum class Phase : uint8_t {
  kOpen,
  kGoingAway,  // The peer will begin nothing new. It may still wait for what it has begun.
  kAlerted,    // It seems to have left, as by TLS's goodbye. A further request undoes these two.
  kPeerLeft,
  kEndRead,  // And a read has told the program so.
  kSelfLeft,
};

// A reply that frames have begun and not ended.
struct OpenReply {
  bool bounded = false;    // Its head or its protocol says that it will end.
  bool delimited = false;  // A frame will end it, unless it is broken off.
  bool by_close = false;   // Only its server's close will.
  bool lulls = false;      // It has come as events do, and not as a download does.
  bool stalled = false;    // Its client had waited long for more of it when it left.
  uint32_t position = 0;   // How far it had come when it last `flowed`.
  Nanos flowed = 0;
  Nanos excuse = 0;  // The start of the one call during which a lull does not count.
};

// A request and its reply, as far as frames have told of them.
struct Exchange {
  uint32_t stream = 0;
  Ref<OpenHop> hop;    // At the server.
  Ref<OpenCall> call;  // At the client, unless it is for no request.
  bool asked = false;  // The client has written all of the request.
  bool replying = false;
  bool over = false;
  bool incidental = false;  // As in FrameDetail.
  Id operation = 0;         // At the client: the object that names what it asks.
  Nanos overtaken = 0;      // When its answer came, if the write of its request has yet to return.
  Status status = Status::kUnknown;  // These two are of such an answer.
  Code code = 0;
  OpenReply reply;  // Of a stream. Other replies come one at a time, and use the socket's.
};

// What is believed of a connection that has no frames.
struct Guesses {
  Nanos overlapped = 0;    // When it was last seen to carry several exchanges at once.
  uint8_t unanswered = 0;  // Turns in a row with no answer. A few make it a one-way stream.
  uint8_t pushes = 0;      // Rises with writes that answer no read, and falls with prompt replies.
  uint8_t spurts = 0;      // Small writes of the present reply that came after a pause.
  bool may_resume = true;  // See IsPush.
  bool notices = false;    // Its client sends messages that need no reply, and so waits for none.
  bool only_set_up = false;  // Its last reply was a part of a handshake.
  bool trickled = false;     // Its last input came in small parts, for long.
  bool flows_on = false;     // Such input has gone on with no regard to the server's writes.
  Pings pings;
  Ref<OpenCall> first_call;
  Nanos pause = 0;                    // Before the last of the `spurts`.
  std::vector<Ref<OpenHop>> waiting;  // If it is multiplexed: its hops with no reply.
};

// The process that read a request has closed its descriptor, and another has the connection.
struct Passing {
  Nanos since = 0;
  Id heir = 0;  // The child that probably has it, where no change of state will be reported.
};

struct Socket {
  SmallVector<Arrival, 2> arrivals;  // Not yet read in full.
  Tally events;                      // Their events.
  uint32_t read = 0;                 // Where the next read is expected.
  uint32_t arrived = 0;              // The end of the last arrival that was read in full.
  uint32_t written = 0;
  uint32_t read_begin = 0;  // Of the last read.
  uint32_t write_begin = 0;
  uint32_t reply_begin = 0;  // Of its last hop.
  Id reader = 0;             // The last thread to read it.
  Id writer = 0;
  bool has_read = false;
  bool listed = false;  // In HostExchange::unread.
  Phase phase = Phase::kOpen;
  Tls tls = Tls::kNo;
  Protocol protocol;  // Of its last frame of a known one.
  Framer framer = Framer::kTurns;
  Nanos last_arrival = 0;  // Of what was last read.
  Nanos starved = 0;       // When a read last found nothing, or was interrupted.

  Ref<OpenHop> hop;
  Nanos replied = 0;                    // The end of its last hop.
  SmallVector<Ref<OpenCall>, 1> calls;  // That may get more of an answer, oldest first.
  bool turn_over = false;               // `calls` holds one plain call, which has had an answer.
  uint8_t answers = 0;                  // Its calls that have had one, up to two.
  bool first_answer = false;            // The last read was the first of its call's answer.
  uint32_t handshake_end = 0;  // The position of the client's first request, until that is read.
  uint32_t hello_end = 0;      // Where the client's last flight of TLS begins, until a first reply.
  uint32_t control_end = 0;    // Of the client's bytes that were only set-up.
  uint32_t unplaced = 0;       // The least position for its next hop or call.
  // Added to its requests' positions as they are filed. Those of a Unix socket that is older than
  // the collector count from an unknown byte, and so must meet no other collector's.
  uint32_t drift = 0;

  Nanos framed = 0;      // The time of its last frame, or 0 if its messages are not being reported.
  Code code = 0;         // Of the reply in its next frame.
  uint8_t idlings = 0;   // See InStep.
  bool records = false;  // Frames tell of its TLS records, so no size is taken for an alert's.
  bool ticketed = false;     // Session tickets were written with its first request in hand.
  bool tickets_due = false;  // One read had the end of the handshake, and that request's frame.
  bool announced = false;    // Frames from inside TLS have told of the next write,
  bool aside = false;        // or that the next writes are of no reply.
  bool glimpsed = false;     // Its caller has had a part of a head from inside TLS.
  bool mid_request = false;  // Frames have begun its last request, and not ended it.
  SmallVector<Exchange, 1> exchanges;  // By stream, and then the oldest first.
  OpenReply reply;
  std::vector<Arrival> unframed;  // Read, with frames perhaps still to come.

  Guesses guesses;
  bool cut_off = false;       // A gap has ended its last hop, which had no reply.
  bool settled = false;       // No further change of state will tell of this end's close.
  bool said_goodbye = false;  // The peer's last bytes were, or had the size of, TLS's.
  uint32_t goodbye_end = 0;   // Where the server's own goodbye ends, if its client was still there.
  Nanos left = 0;             // When the peer left, if it was the first.
  Nanos surveyed = 0;         // When the survey last found its client waiting.
  Passing passing;
};

struct Object;

// A Socket as the other folders see it.
class Connection {
 public:
  const auto& arrivals() const { return socket_.arrivals; }
  uint32_t read() const { return socket_.read; }
  Framer framer() const { return socket_.framer; }
  bool framed() const { return socket_.framed != 0; }
  bool pushes() const { return framer() == Framer::kPush || socket_.guesses.pushes != 0; }
  Ref<OpenHop> last_hop() const { return socket_.hop; }
  Ref<OpenCall> last_call() const {
    return socket_.calls.empty() ? Ref<OpenCall>() : socket_.calls.back();
  }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(socket_);
  }

 private:
  friend Socket& SocketOf(Object& object);  // In socket.h.
  friend const Socket& SocketOf(const Object& object);

  Socket socket_;
};

struct NamedTrace {
  Id id = 0;
  TraceId trace{};
  uint64_t parent_span = 0;
  bool sampled = true;
  std::string asker;
};

// The thread that last read a new connection to a port.
struct Doorman {
  uint16_t port = 0;
  Id thread = 0;
};

// See reuse.h.
struct AddressUse {
  uint64_t key = 0;
  Id socket = 0;
  bool accepted = false;
  Nanos time = 0;
};

struct HostExchange {
  // Others may read `traces` and `unread`.
  uint32_t drift = 0;                 // Differs between collectors: see Socket.
  bool has_states = false;            // Its collector reports the states of sockets.
  std::vector<NamedTrace> traces;     // The latest, by id.
  std::vector<Ref<OpenHop>> dropped;  // Unread, just now. Their clients may send them again.
  std::vector<Id> unread;             // Sockets that may have arrivals.
  std::array<Doorman, 61> doormen{};
  std::array<uint16_t, 61> tls_ports{};  // More than a handshake's sizes has shown TLS there.
  std::vector<AddressUse> address_uses;  // The latest.
};

struct ProcessExchange {
  // Others may read `replying`.
  Nanos quiet_time = 0;  // Longer than the pauses seen within its replies.
  // The fewest bytes of a long reply after which it has gone on, though its hop had been filed.
  uint32_t paused_after = UINT32_MAX;
  Nanos replying = 0;      // When it was last seen to have begun a reply and not ended it.
  int answers = 0;         // Rises with its replies, and falls far with a message that needed none.
  Nanos sent_message = 0;  // These three are for unreported.h.
  Nanos forked = 0;
  Id child = 0;
  // The sizes of its latest writes in answer to the end of a TLS handshake.
  std::array<uint32_t, 4> tickets{};
  bool ended_handshake = false;  // It has read the end of one with no request.
  // Some ports that it calls, and some that it serves, which surely speak no TLS.
  std::array<std::array<uint16_t, 7>, 2> plain_ports{};
};

}  // namespace stitch::slice
