// What all framers have in common.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "trace/collector/framing/bpf/excerpt_records.h"
#include "trace/collector/framing/client_headers.h"
#include "trace/collector/framing/transfer.h"
#include "trace/collector/links/marks.h"
#include "trace/collector/queues/talk.h"
#include "trace/collector/statements/prepared.h"
#include "trace/event/code.h"
#include "trace/event/frame.h"

namespace stitch::framing {

// What the head of an HTTP request says of it. It stays in the collector.
struct RequestHead {
  std::string method;
  std::string target;  // Empty if unknown.
  std::string traceparent;
  // By its content type. Nothing if that may be among fields which were sent before we looked.
  std::optional<bool> is_grpc = false;
  links::Marks marks;
  ClientHeaders client;
};

// What a store or a broker is asked. It stays in the collector.
struct Operation {
  statements::Statement statement;
  std::string subject;  // Such as a topic. It is named as a part of a path is.
};

// Becomes a Type::kFrame event.
struct Edge {
  uint32_t position = 0;
  uint32_t stream = 0;
  uint8_t flags = 0;
  Framing framing = Framing::kUnknown;
  Status status = Status::kUnknown;
  bool bounded = false;  // These three are as in FrameDetail.
  bool incidental = false;
  bool chunked = false;
  int32_t head = -1;            // An index of `Report::heads`.
  Code code = 0;                // Of a reply that is no success.
  int32_t operation = -1;       // An index of `Report::operations`.
  bool in_transaction = false;  // These two are as in FrameDetail.
  uint16_t success = 0;

  bool operator==(const Edge&) const = default;
};

// What a framer finds in one transfer.
struct Report {
  void AddHead(const RequestHead& head) {
    if (head.target.empty()) return;
    if (heads.size() == heads_used) heads.emplace_back();
    edges.back().head = static_cast<int32_t>(heads_used);
    (heads[heads_used++] = head).marks.NoteTarget(head.method, head.target);
  }

  // Of the request that the last edge ends.
  void AddOperation(const statements::Statement& statement, std::string_view subject = "") {
    if (statement.verb.empty()) return;
    if (operations.size() == operations_used) operations.emplace_back();
    edges.back().operation = static_cast<int32_t>(operations_used);
    operations[operations_used].statement = statement;
    operations[operations_used++].subject = subject;
  }

  void Clear() {
    edges.clear();
    talks.clear();
    heads_used = operations_used = 0;
    http2_from.reset();
    control = payload = goodbye = finished = asks_for_tls = false;
  }

  std::vector<Edge> edges;
  std::vector<RequestHead> heads;  // Kept for their memory.
  size_t heads_used = 0;
  std::vector<Operation> operations;  // Likewise.
  size_t operations_used = 0;
  std::vector<queues::Talk> talks;
  statements::Pool prepared;  // It outlasts Clear.
  bool control = false;       // It has bytes of no request or reply,
  bool payload = false;       // and bytes of one, or that are not understood.
  bool goodbye = false;       // With `control`.
  bool finished = false;      // The connection is not, or no longer, of this framer's protocol.
  bool asks_for_tls = false;  // With `finished`: MySQL's login goes on inside TLS.
  // With `finished`: HTTP/2 follows from this position, and its first stream is the open request.
  std::optional<uint32_t> http2_from;
};

// Follows both directions of one connection. Any bytes are safe to give it, and its memory is
// bounded.
class Framer {
 public:
  virtual ~Framer() = default;

  // Each side's transfers come in order and with nothing between them, unless Lose is called.
  virtual void Take(const Transfer& transfer, Report& report) = 0;

  // An unknown number of bytes on that side have been missed.
  virtual void Lose(Side side, Report& report) = 0;

  // The reader of the events has missed some, and has forgotten the open requests.
  virtual void Realign(Report& /*report*/) {}

  // Whether it has begun again since, so that what it missed on that side no longer matters.
  virtual bool HasMovedOn(Side /*side*/) const { return false; }

  virtual Framing framing() const = 0;

  // Whether it has found its protocol, though it may tell only of what is no request.
  virtual bool recognised() const { return framing() != Framing::kUnknown; }

  // What the kernel should copy: one of COPY_.
  virtual uint32_t Order(Side side) const = 0;

  virtual bool reply_owed() const { return false; }

  // Whether a reply is owed, or has begun and not ended.
  virtual bool in_exchange() const { return reply_owed(); }

  // Whether a reply has begun that only the end of its connection will end.
  virtual bool reply_ends_by_close() const { return false; }

  // Roughly, in bytes.
  virtual size_t Footprint() const { return 512; }
};

// Each gives a framer if the transfer is of its protocol. `client` is the side that connected.
using Recogniser = std::unique_ptr<Framer>(const Transfer& transfer, Side client);
Recogniser RecogniseFastCgi, RecogniseHttp1, RecogniseHttp2, RecogniseMemcached, RecogniseMysql,
    RecognisePostgres, RecognisePush, RecogniseRedis, RecogniseTls;

std::unique_ptr<Framer> UpgradeToHttp2(Side client);
// For the TLS that a database has agreed to, which begins with a login.
enum class Login : uint8_t { kNone, kPostgres, kMysql };
std::unique_ptr<Framer> UpgradeToTls(Side client, Login login);

constexpr Status StatusOfHttp(int code) {
  return code < 400 ? Status::kOk : code < 500 ? Status::kClientError : Status::kFailed;
}
constexpr Code CodeOfHttp(int code) { return code < 400 ? 0 : MakeCode(CodeFamily::kHttp, code); }

// Gives the edge an HTTP status, or none for 0.
constexpr void SetHttpStatus(Edge& edge, uint16_t code) {
  edge.status = code == 0 ? Status::kUnknown : StatusOfHttp(code);
  edge.code = CodeOfHttp(code);
  edge.success = code < 400 ? code : 0;
}

}  // namespace stitch::framing
