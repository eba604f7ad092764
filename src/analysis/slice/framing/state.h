// What is known of each connection. The rules of this folder alone change it.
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

// A reply that frames have begun and not ended.
struct OpenReply {
  bool bounded = false;   // Its head or its protocol says that it will end.
  bool lulls = false;     // It has come as events do, and not as a download does.
  uint32_t position = 0;  // How far it had come when it last `flowed`.
  Nanos flowed = 0;
  bool delimited = false;  // A frame will end it, unless it is broken off.
  Nanos excuse = 0;        // The start of the one call during which a lull does not count.
};

// A request and its reply, as far as frames have told of them.
struct Exchange {
  uint32_t stream = 0;
  Ref<OpenHop> hop;    // At the server.
  Ref<OpenCall> call;  // At the client, unless it is for no request.
  bool asked = false;  // The client has written all of the request.
  bool replying = false;
  bool over = false;
  Nanos overtaken = 0;      // When its answer came, if the write of its request has yet to return.
  OpenReply reply;          // Of a stream. Other replies come one at a time, and use the socket's.
  bool incidental = false;  // As in FrameDetail.
};

struct NamedTrace {
  Id id = 0;
  TraceId trace{};
};

struct Socket {
  SmallVector<Arrival, 2> arrivals;  // Not yet read in full.
  Tally events;                      // Their events.
  uint32_t read = 0;                 // Where the next read is expected.
  uint32_t arrived = 0;              // The end of the last arrival that was read in full.
  uint32_t written = 0;
  bool has_read = false;
  bool listed = false;     // In Host::unread.
  Nanos overlapped = 0;    // When it was last seen to carry several exchanges at once.
  uint8_t unanswered = 0;  // Turns in a row with no answer. A few make it a one-way stream.
  uint8_t pushes = 0;      // Rises with writes that answer no read, and falls with prompt replies.
  uint8_t spurts = 0;      // Small writes of the present reply that came after a pause.
  bool turn_over = false;  // `calls` holds one plain call, which has had an answer.
  Tls tls = Tls::kNo;
  Pings pings;
  uint32_t handshake_end = 0;  // The position of the client's first request, until that is read.
  Ref<OpenCall> first_call;
  Ref<OpenHop> hop;
  std::vector<Ref<OpenHop>> waiting;    // If it is multiplexed: its hops with no reply.
  Nanos replied = 0;                    // The end of its last hop.
  SmallVector<Ref<OpenCall>, 1> calls;  // That may get more of an answer, oldest first.
  Nanos last_arrival = 0;               // Of what was last read.
  Nanos finished = 0;                   // When the peer closed its side.
  uint32_t read_begin = 0;              // Of the last read.
  uint32_t write_begin = 0;
  Id writer = 0;

  Framer framer = Framer::kTurns;
  Nanos framed = 0;  // The time of its last frame, or 0 if its messages are not being reported.
  bool announced = false;              // Frames from inside TLS have told of the next write.
  bool first_answer = false;           // The last read was the first of its call's answer.
  uint32_t control_end = 0;            // Of the client's bytes that were only set-up.
  uint32_t unplaced = 0;               // The least position for its next hop or call.
  SmallVector<Exchange, 1> exchanges;  // By stream, and then the oldest first.
  std::vector<Arrival> unframed;       // Read, with frames perhaps still to come.
  uint32_t checked_for = 0;            // See NoteCheck in link/reassign.h.
  uint8_t idlings = 0;                 // See InStep.
  bool records = false;    // Frames tell of its TLS records, so no size is taken for an alert's.
  bool notices = false;    // Its client sends messages that need no reply, and so waits for none.
  bool aside = false;      // Frames from inside TLS have told that the next writes are of no reply.
  bool may_resume = true;  // See IsPush.
  OpenReply reply;
  Nanos passed = 0;  // These two are for passing.h.
  Id heir = 0;
  bool trickled = false;     // Its last input came in small parts, for long.
  bool flows_on = false;     // Such input has gone on with no regard to the server's writes.
  bool mid_request = false;  // Frames have begun its last request, and not ended it.
  Nanos held = 0;  // When it was last known to be open and unanswered, though it was `passed`.
  // When its client of HTTP last said one. After a GOAWAY that may still wait for its streams.
  Nanos goodbye = 0;
  bool read_to_end = false;  // A read has told that the peer is `finished`.
};

}  // namespace stitch::slice
