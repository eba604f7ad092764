// What the collector's framers tell of the messages on a socket. No field holds content.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace stitch {

// How a connection's bytes divide into exchanges.
enum class Framing : uint8_t {
  kUnknown,  // No frames are reported: an exchange is a turn from reading to writing.
  kHttp1,
  kRedis,
  kPostgres,
  kHttp2,  // An exchange is one stream id.
  kPush,   // Neither end answers the other: WebSocket, a subscription, replication.
  kMongo,
  kKafka,
  kDns,  // An exchange is one query id.
  kMysql,
  kFastCgi,
  kMemcached,
};
inline constexpr std::array<std::string_view, 12> kFramingNames = {
    "unknown", "http1", "redis", "postgres", "http2",   "push",
    "mongo",   "kafka", "dns",   "mysql",    "fastcgi", "memcached"};

// Whether the nth reply answers the nth request.
constexpr bool IsOrdered(Framing framing) {
  return framing != Framing::kUnknown && framing != Framing::kHttp2 && framing != Framing::kPush &&
         framing != Framing::kDns;
}

// Its replies are a database's or a broker's, and never a feed.
constexpr bool IsOfAStore(Framing framing) {
  return IsOrdered(framing) && framing != Framing::kHttp1 && framing != Framing::kFastCgi;
}

// A Type::kFrame event marks an edge of one message on the socket `object`:
//
//   op        kRead if the message comes in, kWrite if it goes out
//   position  the offset in the socket's bytes of the message's first byte if kFrameBegins, and
//             otherwise of its last frame. Under TLS, that of the record, or of the transfer
//   value     the HTTP/2 stream id, or 0
//   flags     the bits below
//   syscall   FrameDetail::Pack()
//
// It follows the exit of the read or write that carried those bytes, on the same thread. Frames
// from inside TLS come when the library has the plaintext: after the read, or before the write.
// From its first such event, every message of that connection is reported, until a kFrameLost.
inline constexpr uint8_t kFrameBegins = 1;    // A request or a reply begins.
inline constexpr uint8_t kFrameEnds = 2;      // It ends. With kFrameBegins, it is whole.
inline constexpr uint8_t kFrameReset = 4;     // The stream is cancelled.
inline constexpr uint8_t kFrameControl = 8;   // The transfer holds only set-up, pings or the like.
inline constexpr uint8_t kFrameGoodbye = 16;  // With kFrameControl: a goodbye, or as unanswered.
inline constexpr uint8_t kFrameLost = 32;     // The framer lost its place, and may find it again.
inline constexpr uint8_t kFrameInTls = 64;    // The connection has TLS.
inline constexpr uint8_t kFrameMore = 128;    // A further message of a stream that has begun.

// The class of a reply's status.
enum class Status : uint8_t { kUnknown, kOk, kClientError, kFailed };

// The HTTP statuses from 200 to 214 and from 300 to 315, in five bits. Any other becomes 0.
constexpr uint8_t PackSuccess(int status) {
  if (status >= 200 && status <= 214) return status - 199;
  return status >= 300 && status <= 315 ? status - 284 : 0;
}
constexpr uint16_t UnpackSuccess(uint8_t bits) {
  return bits == 0 ? 0 : bits + (bits < 16 ? 199 : 284);
}

struct FrameDetail {
  static constexpr uint16_t kBounded = 1 << 10, kIncidental = 1 << 11, kChunked = 1 << 12;
  static constexpr uint16_t kInTransaction = 1 << 13;

  static constexpr FrameDetail Unpack(uint16_t bits) {
    return {static_cast<Framing>(bits & 31),
            static_cast<Status>(bits >> 8 & 3),
            (bits & kBounded) != 0,
            (bits & kIncidental) != 0,
            (bits & kChunked) != 0,
            (bits & kInTransaction) != 0,
            UnpackSuccess((bits >> 5 & 7) | bits >> 14 << 3)};
  }
  constexpr uint16_t Pack() const {
    return static_cast<uint16_t>(framing) | static_cast<uint16_t>(status) << 8 |
           (bounded ? kBounded : 0) | (incidental ? kIncidental : 0) | (chunked ? kChunked : 0) |
           (in_transaction ? kInTransaction : 0) | (PackSuccess(success) & 7) << 5 |
           PackSuccess(success) >> 3 << 14;
  }

  // With kUnknown, only what is no request is reported, and the rest takes turns. That is so for
  // TLS of which only the records are seen.
  Framing framing = Framing::kUnknown;
  Status status = Status::kUnknown;
  bool bounded =
      false;  // It begins an HTTP/1 reply whose head has its length, and does not end it.
  // It begins an exchange that is a part of its caller's request, but no request by itself: a
  // login, a ping or a wait for work.
  bool incidental = false;
  bool chunked = false;         // As `bounded`, for one that comes in chunks.
  bool in_transaction = false;  // It ends a database's reply, and leaves a transaction open.
  uint16_t success = 0;         // With Status::kOk, HTTP's status if that is known.
};

}  // namespace stitch
