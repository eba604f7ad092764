// HTTP/1.0 and 1.1.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <charconv>
#include <cstring>

#include "trace/collector/bpf/records.h"
#include "trace/collector/framing/ordered_framer.h"

namespace stitch::framing {
namespace {

constexpr std::string_view kVersion = "HTTP/1.";
constexpr std::string_view kEnd = "\n0\r\n\r\n";  // Of chunks.

absl::string_view ForAbsl(std::string_view text) { return {text.data(), text.size()}; }

std::string_view Stripped(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  return text;
}

// The value, if the line is the header `name`, which is in lower case and ends in its colon. With
// that a constant, it takes two or three comparisons of words.
[[gnu::always_inline]] inline std::optional<std::string_view> ValueOf(std::string_view line,
                                                                      std::string_view name) {
  const auto is_alike = [&](size_t at) {
    constexpr uint64_t kLetters = 0x4040404040404040;
    uint64_t given = 0, wanted = 0;
    std::memcpy(&given, &line[at], sizeof(given));
    std::memcpy(&wanted, &name[at], sizeof(wanted));
    return (given | (wanted & kLetters) >> 1) == wanted;
  };
  if (line.size() < name.size() || !is_alike(0) || !is_alike((name.size() - 8) / 2) ||
      !is_alike(name.size() - 8))
    return std::nullopt;
  return Stripped(line.substr(name.size()));
}

bool StartsWithNumber(std::string_view text, int base, uint64_t& number) {
  return std::from_chars(text.data(), text.data() + text.size(), number, base).ec == std::errc() &&
         number >> 60 == 0;
}

// The method's length, or 0. A line that is cut short need not have the version.
size_t MethodOf(std::string_view line, bool whole) {
  constexpr size_t kLongest = 16;
  size_t length = 0;
  while (length < std::min(line.size(), kLongest) && absl::ascii_isupper(line[length])) ++length;
  if (length < 3 || line.size() <= length + 1 || line[length] != ' ') return 0;
  const bool http =
      whole ? line.substr(0, line.size() - 1).ends_with(kVersion) : line[length + 1] == '/';
  return http ? length : 0;
}

bool StartsWithRequest(const Transfer& transfer) {
  Cursor cursor(transfer);
  LineReader lines;
  std::string_view line;
  Got got = Got::kPart;
  // Most transfers of other protocols are turned down by their first byte.
  if (transfer.head().empty() || !absl::ascii_isupper(transfer.head()[0])) return false;
  while (got == Got::kPart && !cursor.done() && !cursor.Visible().empty())
    got = lines.Next(cursor, line);
  return MethodOf(line, got == Got::kAll && line.size() + 1 < LineReader::kLongest) != 0;
}

class Http1 : public OrderedFramer {
 public:
  explicit Http1(Side client) : OrderedFramer(Framing::kHttp1, client) {}

  uint32_t Order(Side side) const override {
    if (pushing()) return COPY_NOTHING;
    if (needs_all()) return COPY_MOST;
    if (side == client()) return COPY_REQUEST;
    return came_whole_ ? COPY_STATUS : COPY_HEAD;
  }

  bool in_exchange() const override { return reply_owed() || reply_.message.part > Part::kHeaders; }
  bool reply_ends_by_close() const override { return reply_.message.part == Part::kUntilClose; }

 private:
  // What a reply's reader must know of its request, as bits.
  enum Asked : uint8_t { kHead = 1, kConnect = 2, kHttp2 = 4 };

  enum class Part : uint8_t {
    kStartLine,
    kHeaders,
    kBody,
    kChunkSize,
    kChunk,
    kTrailers,
    kHiddenChunks,  // Their sizes were not copied. The last one shows at the end of a transfer.
    kUntilClose,
    kHiddenRest  // Of a request whose head was not all copied. It ends where another begins.
  };

  struct Message {
    Part part = Part::kStartLine;
    uint32_t position = 0;
    uint64_t code = 0;  // 0 for a request.
    std::optional<uint64_t> length;
    uint64_t left = 0;
    bool chunked = false;
    bool events = false;           // Server-sent events.
    std::optional<bool> to_http2;  // By its Upgrade header, if it has one.
  };

  struct Direction {
    LineReader lines;
    Message message;
    std::string tail;  // The last bytes of hidden chunks, which may be read one at a time.
  };

  bool BeginsRequest(const Transfer& transfer) const override {
    return StartsWithRequest(transfer);
  }

  void Restart() override { request_ = reply_ = {}; }

  bool StepRequest(Cursor& cursor, Report& report) override {
    return Step(request_, cursor, report);
  }
  bool StepReply(Cursor& cursor, Report& report) override {
    const Transfer& transfer = cursor.transfer();
    if (transfer.whole_reply != 0 && reply_.message.part == Part::kStartLine &&
        !reply_.lines.inside()) {
      reply_.message = {Part::kHeaders, transfer.position, transfer.whole_reply, 0};
      cursor.Finish();
      return BeginReply(cursor, report);
    }
    const bool followed = Step(reply_, cursor, report);
    // A reply begins once its head is whole. Until then its client has nothing.
    const Part part = reply_.message.part;
    report.control |=
        followed && cursor.done() &&
        (part == Part::kHeaders || (part == Part::kStartLine && reply_.lines.inside() &&
                                    reply_.lines.start().starts_with(kVersion)));
    return followed;
  }

  // A client need not send the body of a request that has been refused.
  bool MayHaveEndedUnseen(const Direction& direction) const {
    const Message& message = direction.message;
    if (message.part <= Part::kHeaders || &direction != &request_) return false;
    const bool between = (message.part == Part::kBody && message.left == message.length) ||
                         (message.part == Part::kChunkSize && !direction.lines.inside());
    return message.part == Part::kHiddenRest || (between && !in_exchange());
  }

  bool Step(Direction& direction, Cursor& cursor, Report& report) {
    Message& message = direction.message;
    if (MayHaveEndedUnseen(direction) && cursor.position() == cursor.transfer().position &&
        StartsWithRequest(cursor.transfer()))
      message = {};
    if (message.events && message.part > Part::kHeaders && report.edges.empty())
      Mark(cursor.position(), kFrameMore, Status::kUnknown, report);
    if (message.part > Part::kHeaders) report.payload = true;
    switch (message.part) {
      case Part::kBody:
      case Part::kChunk:
        message.left -= cursor.Advance(message.left);
        if (message.left != 0) return true;
        if (message.part == Part::kBody) return End(message, cursor, report);
        message.part = Part::kChunkSize;
        return true;
      case Part::kHiddenChunks:
      case Part::kUntilClose:
      case Part::kHiddenRest:
        return StepUnframed(direction, cursor, report);
      default:
        return StepLine(direction, cursor, report);
    }
  }

  bool StepUnframed(Direction& direction, Cursor& cursor, Report& report) {
    const Transfer& transfer = cursor.transfer();
    cursor.Finish();
    if (direction.message.part != Part::kHiddenChunks) return true;
    if (!transfer.has_tail()) return false;  // The end could pass unseen.
    std::string& tail = direction.tail;
    uint32_t seen = 0;
    for (const Piece& piece : transfer.pieces) {
      if (piece.offset != seen) tail.clear();
      seen = piece.offset + piece.bytes.size();
      tail += piece.bytes.substr(std::max(piece.bytes.size(), kEnd.size()) - kEnd.size());
      tail.erase(0, std::max(tail.size(), kEnd.size()) - kEnd.size());
    }
    // With another reply owed, this may be the end of that one.
    if (&direction == &reply_ && reply_owed()) return false;
    if (tail == kEnd) return End(direction.message, cursor, report);
    if (tail.ends_with("\r\n\r\n")) return false;  // Trailers may have ended it.
    return &direction == &reply_ || reply_owed() || reply_.message.part > Part::kHeaders;
  }

  bool StepLine(Direction& direction, Cursor& cursor, Report& report) {
    Message& message = direction.message;
    if (message.part == Part::kStartLine && !direction.lines.inside())
      message.position = cursor.position();
    std::string_view line;
    const Got got = direction.lines.Next(cursor, line);
    // Mostly the whole head is in view, and its lines need not each pass through the cursor.
    if (got == Got::kAll && message.part <= Part::kHeaders && !line.empty()) {
      const std::string_view visible = cursor.Visible();
      std::string_view rest = visible;
      bool sound = true;
      do {
        sound = ReadHeadLine(line, direction);
      } while (sound && LineReader::TakeWhole(rest, line) && !line.empty());
      cursor.Advance(visible.size() - rest.size());
      if (!sound || !line.empty()) return sound;
    }
    if (got == Got::kPart) return true;
    if (got == Got::kHidden) {
      if (message.part <= Part::kHeaders) return StepHiddenHead(direction, cursor, report);
      direction.lines = {};
      message.part = Part::kHiddenChunks;
      return true;
    }
    switch (message.part) {
      case Part::kStartLine:
        return report.control = true;
      case Part::kHeaders:
        return message.code == 0 ? BeginRequest(cursor, report) : BeginReply(cursor, report);
      case Part::kChunkSize:
        if (!StartsWithNumber(line, 16, message.left)) return false;
        message.part = message.left == 0 ? Part::kTrailers : Part::kChunk;
        message.left += 2;
        return true;
      default:
        return !line.empty() || End(message, cursor, report);
    }
  }

  // The first line still tells the endpoint or the status, though the message's end is not known.
  bool StepHiddenHead(Direction& direction, Cursor& cursor, Report& report) {
    Message& message = direction.message;
    if (&direction == &reply_) {
      if (message.code >= 200 && TakeRequest(cursor.transfer())) MarkReply(report);
      return false;
    }
    if (cursor.transfer().pieces.empty() ||
        (message.part == Part::kStartLine &&
         !(direction.lines.inside() && ReadRequestLine(direction.lines.start()))))
      return false;
    NeedAll();
    message = {.position = message.position};
    BeginRequest(cursor, report);
    direction = {.message = {.part = Part::kHiddenRest}};
    cursor.Finish();
    return true;
  }

  bool ReadHeadLine(std::string_view line, Direction& direction) {
    if (std::exchange(direction.message.part, Part::kHeaders) == Part::kHeaders)
      return ReadHeader(line, direction.message);
    return &direction == &request_ ? ReadRequestLine(line) : ReadStatusLine(line);
  }

  bool ReadRequestLine(std::string_view line) {
    const size_t length = MethodOf(line, line.size() + 1 < LineReader::kLongest);
    if (length == 0) return false;
    if (head_.method != line.substr(0, length)) head_.method = line.substr(0, length);
    line.remove_prefix(length + 1);
    head_.target = line.substr(0, line.find(' '));
    head_.traceparent.clear();
    head_.marks = {};
    head_.client.Clear();
    return true;
  }

  bool ReadStatusLine(std::string_view line) {
    constexpr size_t kCodeAt = kVersion.size() + 2;
    uint64_t& code = reply_.message.code;
    return line.starts_with(kVersion) && line.size() > kCodeAt &&
           StartsWithNumber(line.substr(kCodeAt, 3), 10, code) && code >= 100;
  }

  bool ReadHeader(std::string_view line, Message& message) {
    if (const auto length = ValueOf(line, "content-length:"))
      return StartsWithNumber(*length, 10, message.length.emplace());
    if (const auto coding = ValueOf(line, "transfer-encoding:"))
      message.chunked = absl::EndsWithIgnoreCase(ForAbsl(*coding), "chunked");
    if (const auto protocol = ValueOf(line, "upgrade:"))
      message.to_http2 = absl::StartsWithIgnoreCase(ForAbsl(*protocol), "h2c");
    if (message.code == 0) {
      if (const auto parent = ValueOf(line, "traceparent:")) head_.traceparent = *parent;
      if (const auto path = ValueOf(line, "forwarded:")) head_.client.Note("forwarded", *path);
      const size_t colon = links::Marks::MayMatter(line) ? line.find(':') : line.npos;
      if (colon != line.npos) {
        const std::string_view value = Stripped(line.substr(colon + 1));
        head_.marks.NoteHeader(line.substr(0, colon), value);
        head_.client.Note(line.substr(0, colon), value);
      }
    } else if (const auto type = ValueOf(line, "content-type:")) {
      message.events = type->starts_with("text/event-stream");
    }
    return true;
  }

  bool BeginRequest(Cursor& cursor, Report& report) {
    Message& message = request_.message;
    OweReply((head_.method == "HEAD" ? kHead : 0) | (head_.method == "CONNECT" ? kConnect : 0) |
             (message.to_http2 == true ? kHttp2 : 0));
    Mark(message.position, kFrameBegins, Status::kUnknown, report);
    report.AddHead(head_);
    if (!message.length) message.length = 0;
    return BeginBody(message, cursor, report);
  }

  bool BeginReply(Cursor& cursor, Report& report) {
    Message& message = reply_.message;
    const uint64_t code = message.code;
    if (code < 200 && code != 101) {
      message = {};
      return report.control = true;
    }
    const std::optional<uint32_t> asked = TakeRequest(cursor.transfer());
    if (!asked) return false;
    // Jetty's 101 does not name the protocol.
    if (code == 101 && message.to_http2.value_or((*asked & kHttp2) != 0)) {
      report.http2_from = cursor.position();
      return report.control = report.finished = true;
    }
    MarkReply(report);
    const Transfer& transfer = cursor.transfer();
    const uint32_t head = cursor.position() - transfer.position;
    came_whole_ = transfer.whole_reply != 0 ||
                  (head <= READ_HEAD_BYTES && message.length == transfer.size - head);
    const bool tunnel = (*asked & kConnect) != 0 && code < 300;
    if (!tunnel && code != 101 && code != 204 && code != 304 && (*asked & kHead) == 0) {
      report.edges.back().bounded = message.length && !message.chunked;
      report.edges.back().chunked = message.chunked;
      if (message.events) report.edges.back().flags |= kFrameMore;
      return BeginBody(message, cursor, report);
    }
    End(message, cursor, report);
    report.finished = tunnel;
    if (code == 101) StartPushing(cursor, report);
    return true;
  }

  void MarkReply(Report& report) const {
    const Message& message = reply_.message;
    Mark(message.position, kFrameBegins, Status::kUnknown, report);
    SetHttpStatus(report.edges.back(), message.code);
  }

  bool BeginBody(Message& message, Cursor& cursor, Report& report) {
    if (!message.chunked && message.length == 0) return End(message, cursor, report);
    message.left = message.length.value_or(0);
    message.part = message.chunked  ? Part::kChunkSize
                   : message.length ? Part::kBody
                                    : Part::kUntilClose;
    return true;
  }

  bool End(Message& message, const Cursor& cursor, Report& report) {
    const Status status = message.code == 0 ? Status::kUnknown : StatusOfHttp(message.code);
    Mark(cursor.position() - 1, kFrameEnds, status, report);
    message = {};
    return true;
  }

  Direction request_;
  Direction reply_;
  RequestHead head_;
  bool came_whole_ = false;  // The last reply did, so that the kernel could have read it.
};

}  // namespace

std::unique_ptr<Framer> RecogniseHttp1(const Transfer& transfer, Side /*client*/) {
  return StartsWithRequest(transfer) ? std::make_unique<Http1>(transfer.side) : nullptr;
}

}  // namespace stitch::framing
