// HTTP/2 and gRPC: an exchange is a stream.
#include <absl/container/flat_hash_map.h>

#include "trace/collector/framing/bpf/frame_walk.h"
#include "trace/collector/framing/framer.h"
#include "trace/collector/framing/header_decoder.h"

namespace stitch::framing {
namespace {

constexpr size_t kMostStreams = 1 << 14;
constexpr size_t kGrpcPrefixBytes = 5;
// Clients let a stream send at least this much before they have read any.
constexpr int kLeastWindow = 1 << 14;
constexpr Nanos kProgressPeriod = 250 * kMillisecond;

Status StatusOfGrpc(int code) {
  // Cancelled, invalid argument, not found, exists, denied, precondition, range, unauthenticated.
  constexpr uint32_t kCallersFault =
      1 << 1 | 1 << 3 | 1 << 5 | 1 << 6 | 1 << 7 | 1 << 9 | 1 << 11 | 1 << 16;
  if (code < 0 || code > 16) return Status::kUnknown;
  if (code == 0) return Status::kOk;
  return (kCallersFault >> code & 1) != 0 ? Status::kClientError : Status::kFailed;
}

bool HasHeaderBlock(uint8_t type) {
  return type == H2_HEADERS || type == H2_PUSH_PROMISE || type == H2_CONTINUATION;
}

class Http2 : public Framer {
 public:
  explicit Http2(Side client) : client_(client) {}

  // The request that asked for the upgrade is the first stream, and is whole.
  void StartAtUpgrade() {
    confirmed_ = true;
    first_request_ = last_request_ = 1;
    streams_[1].halves[client_] = {.begun = true, .ended = true};
    for (Direction& direction : directions_) {
      direction.walk.trust = H2_TRUSTED;
      direction.trusted = true;
      direction.decoder.StartAtFirstBlock();
    }
  }

  void Take(const Transfer& transfer, Report& report) override {
    Direction& direction = directions_[transfer.side];
    frame_walk& walk = direction.walk;
    const size_t edges_before = report.edges.size();
    Cursor cursor(transfer);
    bool in_step = true;
    while (in_step && !cursor.done()) in_step = Step(cursor, report);
    // It is evidence too that a transfer ends where a frame does.
    if (in_step && walk.have == 0 && walk.left == 0) add_trust(&walk, 1);
    if (walk.trust >= H2_TRUSTED && (in_step || direction.trusted)) {
      // Its first edge says that the connection has streams, even if a head is not yet whole.
      // Otherwise the server's settings would pass for a reply.
      if (!confirmed_ && report.control) report.payload = false;
      direction.trusted = confirmed_ = true;
    } else {
      report.edges.resize(edges_before);  // Their stream ids may be payload.
      report.payload = true;
    }
    if (!in_step) Lose(transfer.side, report);
  }

  void Lose(Side side, Report& report) override {
    Direction& direction = directions_[side];
    if (direction.trusted) report.edges.push_back({direction.frame_at, 0, kFrameLost, framing()});
    if (direction.trusted || side == client_) {
      streams_.clear();
      last_request_ = 0;
    }
    direction = {};
    report.payload = true;
    report.finished = !confirmed_;
  }

  Framing framing() const override { return confirmed_ ? Framing::kHttp2 : Framing::kUnknown; }

  uint32_t Order(Side /*side*/) const override { return confirmed_ ? COPY_FRAMES : COPY_UNDECIDED; }

  bool in_exchange() const override {
    return std::ranges::any_of(
        streams_, [&](const auto& entry) { return !entry.second.halves[Opposite(client_)].ended; });
  }

  size_t Footprint() const override {
    return sizeof(*this) + streams_.capacity() * (sizeof(Stream) + 8) +
           directions_[kIn].decoder.Footprint() + directions_[kOut].decoder.Footprint();
  }

 private:
  struct Half {
    bool begun = false;
    bool ended = false;
    bool has_data = false;
    bool opaque = false;        // Its data is not a series of gRPC messages.
    uint32_t message_left = 0;  // Of the one that has begun.
  };

  struct Stream {
    std::array<Half, 2> halves;
    Status status = Status::kUnknown;
    Code code = 0;
    uint16_t http_status = 0;
    Nanos due = INT64_MAX;      // From when its client, if it cancels, has run out of time.
    int length = 0;             // Of its reply's body, if the head has that,
    int64_t sent = 0;           // and how much of it has come.
    std::optional<Nanos> told;  // The time of its reply's last edge, if its progress is reported.
  };

  struct Direction {
    frame_walk walk{};
    bool trusted = false;
    uint32_t frame_at = 0;
    Gathered<8> start;  // Of the payload.
    bool start_read = false;
    uint32_t padding = 0;
    // The frame that began the header block in progress.
    frame_walk block{};
    uint32_t block_at = 0;
    HeaderDecoder decoder;
  };

  // Returns false if the bytes are no frames.
  bool Step(Cursor& cursor, Report& report) {
    const Side side = cursor.transfer().side;
    Direction& direction = directions_[side];
    frame_walk& walk = direction.walk;
    if (walk.left == 0) {
      if (walk.have == 0) direction.frame_at = cursor.position();
      const std::string_view bytes = cursor.Visible().substr(0, H2_HEADER_BYTES - walk.have);
      for (const char byte : bytes) add_header_byte(&walk, byte);
      cursor.Advance(bytes.size());
      if (walk.have < H2_HEADER_BYTES) return !bytes.empty();
      if (finish_header(&walk) == 0) return false;
      BeginFrame(side);
    }
    const bool of_message = (walk.type == H2_DATA || HasHeaderBlock(walk.type)) && walk.stream % 2;
    (of_message ? report.payload : report.control) = true;
    ReadPayload(cursor, report);
    if (walk.left == 0) EndFrame(cursor.transfer(), report);
    return true;
  }

  void BeginFrame(Side side) {
    Direction& direction = directions_[side];
    direction.start.Clear();
    direction.start_read = false;
    direction.padding = 0;
    const uint8_t type = direction.walk.type;
    if (type == H2_PREFACE && last_request_ == 0) {
      client_ = side;
      for (Direction& each : directions_) each.decoder.StartAtFirstBlock();
    }
    if (type != H2_HEADERS && type != H2_PUSH_PROMISE) return;
    direction.block = direction.walk;
    direction.block_at = direction.frame_at;
    direction.decoder.BeginBlock();
  }

  // How many bytes at the start of the payload have fields of the frame's own.
  static uint32_t StartBytes(const frame_walk& walk) {
    const uint32_t padded = (walk.flags & H2_PADDED) != 0 ? 1 : 0;
    switch (walk.type) {
      case H2_DATA:
        return padded + kGrpcPrefixBytes;
      case H2_HEADERS:
        return padded + ((walk.flags & H2_HAS_PRIORITY) != 0 ? 5 : 0);
      case H2_PUSH_PROMISE:
        return padded + 4;
      case H2_GOAWAY:
        return 4;
      default:
        return 0;
    }
  }

  void ReadPayload(Cursor& cursor, Report& report) {
    const Side side = cursor.transfer().side;
    Direction& direction = directions_[side];
    frame_walk& walk = direction.walk;
    if (!direction.start_read) {
      const Got got = direction.start.Fill(cursor, std::min(StartBytes(walk), walk.length));
      walk.left = walk.length - direction.start.size();
      if (got == Got::kPart) return;
      direction.start_read = true;
      std::string_view start = direction.start.view();
      if ((walk.flags & H2_PADDED) != 0 && !start.empty()) {
        direction.padding = std::min(BigEndian(start.substr(0, 1)), walk.length - 1);
        start.remove_prefix(1);
      }
      if (walk.type == H2_DATA) BeginData(cursor.transfer(), start, report);
    }
    while (HasHeaderBlock(walk.type) && walk.left > direction.padding && !cursor.done()) {
      const std::string_view fragment = cursor.Visible().substr(0, walk.left - direction.padding);
      if (fragment.empty()) {
        direction.decoder.Forget();
        break;
      }
      direction.decoder.Add(fragment);
      walk.left -= cursor.Advance(fragment.size());
    }
    walk.left -= cursor.Advance(walk.left);
  }

  void EndFrame(const Transfer& transfer, Report& report) {
    const Side side = transfer.side;
    Direction& direction = directions_[side];
    const frame_walk& walk = direction.walk;
    if (HasHeaderBlock(walk.type) && (walk.flags & H2_END_HEADERS) != 0) EndBlock(transfer, report);
    if (walk.type == H2_DATA && (walk.flags & H2_END_STREAM) != 0 && !IsOver(walk.stream))
      End(side, {direction.frame_at, walk.stream, kFrameEnds}, report);
    if (walk.type == H2_RESET) {
      const auto stream = streams_.find(walk.stream);
      const bool late = side == client_ && side == kIn && stream != streams_.end() &&
                        transfer.time >= stream->second.due;
      Reset(walk.stream, direction.frame_at, report, 0, late ? kDeadlineExceeded : 0);
    }
    if (walk.type != H2_GOAWAY) return;
    report.goodbye = true;
    if (side == client_ || direction.start.size() != 4) return;
    // The server will not answer later streams, and the client may try them elsewhere.
    const uint32_t last = BigEndian(direction.start.view());
    last_taken_ = last;
    if (last >= last_request_) return;
    std::vector<uint32_t> refused;
    for (const auto& [id, stream] : streams_) {
      if (id > last) refused.push_back(id);
    }
    std::ranges::sort(refused);
    for (const uint32_t id : refused) Reset(id, direction.frame_at, report, kFrameGoodbye);
    last_request_ = last;
  }

  // A stream that we saw begin and end or be cancelled, or one that the server pushes or will
  // ignore.
  bool IsOver(uint32_t id) const {
    const bool known = (id >= first_request_ && id <= last_request_) || id > last_taken_;
    return id % 2 == 0 || (known && !streams_.contains(id));
  }

  void EndBlock(const Transfer& transfer, Report& report) {
    const Side side = transfer.side;
    Direction& direction = directions_[side];
    const frame_walk block = std::exchange(direction.block, {});
    const HeaderFields& fields = direction.decoder.EndBlock();
    const bool ends = (block.flags & H2_END_STREAM) != 0;
    if (block.type != H2_HEADERS || IsOver(block.stream) || fields.status / 100 == 1) return;
    if (side == client_ && block.stream > last_request_) {
      if (last_request_ == 0) first_request_ = block.stream;
      last_request_ = block.stream;
    }
    if (streams_.size() >= kMostStreams) {
      report.edges.push_back({direction.block_at, 0, kFrameLost, Framing::kHttp2});
      streams_.clear();
    }
    Stream& stream = streams_[block.stream];
    Edge edge{direction.block_at, block.stream, 0, Framing::kHttp2};
    const bool begins = !std::exchange(stream.halves[side].begun, true);
    if (begins) edge.flags = kFrameBegins;
    // The request may have been read later than the reset is.
    if (side == client_ && fields.deadline) stream.due = transfer.time + *fields.deadline / 4 * 3;
    if (side != client_) {
      if (fields.status != 0) {
        stream.status = StatusOfHttp(fields.status);
        stream.code = CodeOfHttp(fields.status);
        stream.http_status = fields.status;
        stream.length = fields.length.value_or(0);
      }
      if (ends && fields.partly_unknown && !begins) stream.status = Status::kUnknown;
      const std::optional<int> code = fields.GrpcStatus(stream.halves[side].has_data);
      if (ends && code) {
        stream.status = StatusOfGrpc(*code);
        stream.code = MakeCode(CodeFamily::kGrpc, *code);
      }
    }
    if (ends) {
      edge.flags |= kFrameEnds;
      End(side, edge, report);
    } else if (begins) {
      if (side != client_ && fields.request.is_grpc == false && !fields.events) {
        edge.bounded = fields.length && *fields.length < kLeastWindow;
        edge.chunked = !edge.bounded;
        stream.told = transfer.time;
      }
      // The stream may be reset before it ends. In gRPC, a 200 says nothing of the outcome.
      if (side != client_ && (fields.request.is_grpc == false || fields.status >= 400))
        SetHttpStatus(edge, fields.status);
      report.edges.push_back(edge);
    }
    if (begins && side == client_) report.AddHead(fields.request);
  }

  // Tells a further message from the rest of a long one, by gRPC's prefix of a flag and a length.
  void BeginData(const Transfer& transfer, std::string_view prefix, Report& report) {
    const Side side = transfer.side;
    const Direction& direction = directions_[side];
    const frame_walk& walk = direction.walk;
    const uint32_t bytes =
        walk.length - ((walk.flags & H2_PADDED) != 0 ? direction.padding + 1 : 0);
    if (walk.length == 0 || bytes == 0 || IsOver(walk.stream)) return;
    const Edge more{direction.frame_at, walk.stream, kFrameMore, Framing::kHttp2};
    const auto found = streams_.find(walk.stream);
    if (found == streams_.end()) return report.edges.push_back(more);  // It is older than we are.
    if (side != client_) found->second.sent += bytes;
    Half& half = found->second.halves[side];
    if (half.message_left == 0 && !half.opaque) {
      const bool prefixed =
          prefix.size() == kGrpcPrefixBytes && BigEndian(prefix.substr(0, 2)) < 512;
      half.opaque = !prefixed && !half.has_data;
      if (prefixed) half.message_left = kGrpcPrefixBytes + BigEndian(prefix.substr(1));
      if (std::exchange(half.has_data, true)) report.edges.push_back(more);
    }
    half.message_left -= std::min(half.message_left, bytes);
    std::optional<Nanos>& told = found->second.told;
    if (side == client_ || !told || transfer.time - *told < kProgressPeriod ||
        (walk.flags & H2_END_STREAM) != 0)
      return;
    told = transfer.time;
    report.edges.push_back({direction.frame_at, walk.stream, 0, Framing::kHttp2});
  }

  void End(Side side, Edge edge, Report& report) {
    edge.framing = Framing::kHttp2;
    if (const auto found = streams_.find(edge.stream); found != streams_.end()) {
      Stream& stream = found->second;
      // HAProxy ends a reply so if the server behind it has broken off.
      if (side != client_ && stream.sent != 0 && stream.sent < stream.length)
        return Reset(edge.stream, edge.position, report);
      stream.halves[side].ended = true;
      if (side != client_) edge.status = stream.status;
      if (edge.status > Status::kOk) edge.code = stream.code;
      if (edge.status == Status::kOk) edge.success = stream.http_status;
      if (stream.halves[Opposite(side)].ended || edge.stream < first_request_)
        streams_.erase(found);
    }
    report.edges.push_back(edge);
  }

  // A server that has answered may still cancel the rest of the request. That cancels no exchange.
  void Reset(uint32_t id, uint32_t position, Report& report, uint8_t why = 0, Code code = 0) {
    if (IsOver(id)) return;
    const auto stream = streams_.extract(id);
    if (stream.empty() || !stream.mapped().halves[Opposite(client_)].ended)
      report.edges.push_back({.position = position,
                              .stream = id,
                              .flags = static_cast<uint8_t>(kFrameReset | why),
                              .framing = Framing::kHttp2,
                              .code = code});
  }

  Side client_;
  bool confirmed_ = false;
  std::array<Direction, 2> directions_;
  absl::flat_hash_map<uint32_t, Stream> streams_;
  uint32_t first_request_ = 0;  // The streams that we saw begin. A client's ids only rise.
  uint32_t last_request_ = 0;
  uint32_t last_taken_ = UINT32_MAX;  // By a server that is going away.
};

}  // namespace

std::unique_ptr<Framer> UpgradeToHttp2(Side client) {
  auto framer = std::make_unique<Http2>(client);
  framer->StartAtUpgrade();
  return framer;
}

std::unique_ptr<Framer> RecogniseHttp2(const Transfer& transfer, Side client) {
  Cursor cursor(transfer);
  Gathered<H2_HEADER_BYTES> header;
  if (header.Fill(cursor, H2_HEADER_BYTES) != Got::kAll) return nullptr;
  frame_walk walk{};
  for (const char byte : header.view()) add_header_byte(&walk, byte);
  return finish_header(&walk) != 0 ? std::make_unique<Http2>(client) : nullptr;
}

}  // namespace stitch::framing
