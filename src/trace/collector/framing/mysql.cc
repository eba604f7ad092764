// MySQL and MariaDB. They take turns, so it is enough to tell the commands that have no reply, and
// each turn's statement and status. A login stays an exchange, so that a slow one is the server's
// time.
#include <utility>

#include "trace/collector/framing/framer.h"
#include "trace/collector/statements/mysql_session.h"
#include "trace/collector/statements/shape.h"

namespace stitch::framing {
namespace {

// A length of three bytes, and a number that counts the packets of one exchange from 0.
constexpr size_t kHeaderBytes = 4;
// With compression packets are wrapped in one more header, and their length before it, or 0 if they
// were left as they are.
constexpr size_t kWrapperBytes = kHeaderBytes + 3;
constexpr uint8_t kZlib = 0x20,
                  kZstd = 0x04;  // In the first and the last byte of the capabilities.
constexpr uint8_t kGreeting = 10, kOk = 0, kError = 0xff;
constexpr uint32_t kProgress = 0xffff;  // In the place of an error's number.
constexpr uint32_t kPreparedBytes = 12;
enum Command : uint8_t {
  kQuit = 1,
  kQuery = 3,
  kBinlogDump = 0x12,
  kPrepare = 0x16,
  kSendLongData = 0x18,
  kCloseStatement = 0x19,
  kBinlogDumpByGtid = 0x1e
};
constexpr uint32_t kAskTlsBytes = 32;

uint8_t ByteAt(std::string_view bytes, size_t at) { return bytes[at]; }

uint32_t LengthOf(std::string_view header) {
  return ByteAt(header, 0) | ByteAt(header, 1) << 8 | ByteAt(header, 2) << 16;
}

bool IsGreeting(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  return head.size() > kHeaderBytes + 32 && kHeaderBytes + LengthOf(head) == transfer.size &&
         head[3] == 0 && head[4] == kGreeting && head[5] >= '1' && head[5] <= '9';
}

// 0 if the packet is no error.
uint32_t ErrorOf(std::string_view packet) {
  if (packet.size() < kHeaderBytes + 3 || ByteAt(packet, kHeaderBytes) != kError) return 0;
  const uint32_t number = ByteAt(packet, kHeaderBytes + 1) | ByteAt(packet, kHeaderBytes + 2) << 8;
  return number != kProgress ? number : 0;
}

// These blame the server, its limits or other transactions. All others blame the statement, its
// data or its user's rights.
Status StatusOfError(uint32_t number) {
  constexpr auto kServers = std::to_array<uint32_t>(
      {1021, 1024, 1026, 1030, 1034, 1037, 1038, 1040, 1041, 1047, 1053, 1114,
       1129, 1135, 1158, 1159, 1160, 1161, 1180, 1194, 1203, 1205, 1206, 1213,
       1226, 1290, 1317, 1461, 1637, 1836, 1927, 1969, 3024, 3101, 3572, 4031});
  return std::ranges::count(kServers, number) != 0 ? Status::kFailed : Status::kClientError;
}

// A server that turns a client away sends an error in place of its greeting. Later errors have a
// mark before their state.
bool IsError(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  if (ErrorOf(head) == 0 || kHeaderBytes + LengthOf(head) != transfer.size) return false;
  return head[3] == 0 ? StatusOfError(ErrorOf(head)) == Status::kFailed
                      : head[3] == 1 && head.substr(kHeaderBytes + 3).starts_with('#');
}

// The error that the transfer ends with, if any.
std::string_view ErrorAtEnd(const Transfer& transfer) {
  constexpr size_t kShortest = kHeaderBytes + 9, kLongest = kShortest + 512;
  const std::string_view tail = transfer.has_tail() ? transfer.pieces.back().bytes : "";
  for (size_t size = kShortest; size <= std::min(kLongest, tail.size()); ++size) {
    const std::string_view packet = tail.substr(tail.size() - size);
    if (kHeaderBytes + LengthOf(packet) == size && ErrorOf(packet) != 0 &&
        packet[kHeaderBytes + 3] == '#')
      return packet;
  }
  return "";
}

// Inside TLS, this is the first that the server says.
bool EndsLogin(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  return head.size() >= kHeaderBytes + 7 && kHeaderBytes + LengthOf(head) == transfer.size &&
         head[3] > 1 && head[3] < 8 && LengthOf(head.substr(kHeaderBytes)) == 0;
}

bool IsStatement(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  if (head.size() <= kHeaderBytes + 1 || kHeaderBytes + LengthOf(head) != transfer.size ||
      head[3] != 0 || (head[4] != kQuery && head[4] != kPrepare))
    return false;
  return !statements::ShapeOf(head.substr(kHeaderBytes + 1), statements::Dialect::kMysql, false)
              .shape.empty();
}

// Whole packets that count from 1: a result, or one that says that there is none.
bool IsReply(const Transfer& transfer) {
  constexpr uint32_t kShortestOk = 7, kFewestOfResult = 3;
  std::string_view rest = transfer.head();
  if (rest.size() != transfer.size || rest.size() < kHeaderBytes + kShortestOk) return false;
  const bool ok = rest[kHeaderBytes] == kOk;
  uint32_t packets = 0;
  for (; !rest.empty(); rest.remove_prefix(kHeaderBytes + LengthOf(rest))) {
    if (rest.size() < kHeaderBytes || rest.size() < kHeaderBytes + LengthOf(rest) ||
        ByteAt(rest, 3) != static_cast<uint8_t>(++packets))
      return false;
  }
  return ok || packets >= kFewestOfResult;
}

class Mysql : public Framer {
 public:
  Mysql(Side client, bool greeted) : client_(client), first_packet_(greeted) {}

  void Take(const Transfer& transfer, Report& report) override {
    if (transfer.side != client_) return TakeReply(transfer, report);
    for (Cursor cursor(transfer); !cursor.done() && !pushing_;) {
      if (left_ == 0) {
        // A server reads the header first, and then the command.
        Got got = start_.Fill(cursor, kHeaderBytes);
        if (got == Got::kAll) {
          wrapped_ |= compresses_ && ByteAt(start_.view(), 3) == 0;
          if (BytesOfPacket() < BytesNeeded()) return Lose(client_, report);
          got = start_.Fill(cursor, BytesNeeded());
        }
        if (got == Got::kPart) break;
        if (got == Got::kHidden) return Lose(client_, report);
        BeginPacket(transfer, report);
      }
      (asks_ ? report.payload : report.control) = true;
      left_ -= command_ ? body_.Advance(cursor, left_) : cursor.Advance(left_);
      if (report.finished) return;
      if (left_ == 0 && command_) EndCommand(transfer, report);
      report.goodbye = !asks_;
    }
  }

  // The client's next transfer is taken to begin a packet, and so is the start of the next reply.
  void Lose(Side side, Report& report) override {
    reply_.lost = true;
    if (side != client_) return;
    session_.BeginTurn();
    start_.Clear();
    left_ = 0;
    first_packet_ = false;
    report.payload = true;
  }

  Framing framing() const override { return pushing_ ? Framing::kPush : Framing::kUnknown; }
  bool recognised() const override { return true; }

  // An error may follow any number of rows.
  uint32_t Order(Side /*side*/) const override { return pushing_ ? COPY_NOTHING : COPY_MOST; }

  size_t Footprint() const override { return 512 + body_.Footprint() + session_.Footprint(); }

 private:
  struct Reply {
    // As far as the number of a prepared statement, or of an error.
    Gathered<kWrapperBytes + kHeaderBytes + 5> start;
    uint32_t left = 0;
    bool begun = false;
    bool told = false;
    bool lost = false;
  };

  void TakeReply(const Transfer& transfer, Report& report) {
    const size_t header = wrapped_ ? kWrapperBytes : kHeaderBytes;
    auto& start = reply_.start;
    reply_.begun = true;
    for (Cursor cursor(transfer); !cursor.done() && !reply_.lost && !pushing_;) {
      if (reply_.left == 0) {
        Got got = start.Fill(cursor, header);
        if (got == Got::kAll) got = start.Fill(cursor, header + LengthOf(start.view()));
        reply_.lost = got == Got::kHidden;
        if (got != Got::kAll) break;
        if (IsReadable(start.view())) ReadAnswer(Unwrapped(start.view()), transfer, report);
        reply_.left = header + LengthOf(start.view()) - start.size();
        start.Clear();
      }
      reply_.left -= cursor.Advance(reply_.left);
    }
    if (reply_.lost) ReadAnswer(ErrorAtEnd(transfer), transfer, report);
  }

  void ReadAnswer(std::string_view packet, const Transfer& transfer, Report& report) {
    if (packet.size() <= kHeaderBytes) return;
    if (packet[3] == 1 && packet[kHeaderBytes] == kOk && LengthOf(packet) == kPreparedBytes)
      session_.NotePrepared(packet.substr(kHeaderBytes + 1));
    if (const uint32_t error = ErrorOf(packet); error != 0) {
      report.edges.push_back({.position = transfer.position,
                              .status = StatusOfError(error),
                              .code = MakeCode(CodeFamily::kMysql, error)});
    } else if (!reply_.told && !first_packet_) {
      report.edges.push_back({.position = transfer.position, .status = Status::kOk});
    }
    reply_.told = true;
  }

  void EndCommand(const Transfer& transfer, Report& report) {
    session_.Take(*command_, body_.view(), body_.whole(), report.prepared);
    if (!asks_ || pushing_ || session_.asked().verb.empty()) return;
    report.edges.push_back({transfer.position});
    report.AddOperation(session_.asked());
  }

  bool IsReadable(std::string_view start) const {
    return !wrapped_ || LengthOf(start.substr(kHeaderBytes)) == 0;
  }
  std::string_view Unwrapped(std::string_view start) const {
    return start.substr(wrapped_ ? kWrapperBytes : 0);
  }

  size_t BytesOfPacket() const {
    return (wrapped_ ? kWrapperBytes : kHeaderBytes) + LengthOf(start_.view());
  }
  // As far as the command, or the login's capabilities.
  size_t BytesNeeded() const {
    return (wrapped_ ? kWrapperBytes : 0) + kHeaderBytes + (first_packet_ ? 4 : 1);
  }

  void BeginPacket(const Transfer& transfer, Report& report) {
    const std::string_view start = start_.view();
    const std::string_view packet = Unwrapped(start);
    const uint32_t length = LengthOf(packet);
    const uint8_t first = ByteAt(packet, kHeaderBytes);
    // A wrapper may hold several commands, and a later one may have a reply.
    const bool command = IsReadable(start) && ByteAt(start, 3) == 0 &&
                         BytesOfPacket() == start.size() - packet.size() + kHeaderBytes + length;
    left_ = BytesOfPacket() - start.size();
    if (std::exchange(first_packet_, false)) {
      report.finished = length == kAskTlsBytes;
      compresses_ = (first & kZlib) != 0 || (ByteAt(packet, kHeaderBytes + 3) & kZstd) != 0;
    }
    command_ = command ? std::optional(first) : std::nullopt;
    start_.Clear();
    body_.Clear();
    const bool unanswered = (first == kQuit && length == 1) ||
                            (first == kCloseStatement && length == 5) || first == kSendLongData;
    asks_ = !(command && unanswered);
    if (asks_ && reply_.begun) {
      reply_ = {};
      session_.BeginTurn();
    }
    pushing_ = command && (first == kBinlogDump || first == kBinlogDumpByGtid) && length > 10;
    if (pushing_) report.edges.push_back({transfer.position, 0, kFrameControl, Framing::kPush});
  }

  Side client_;
  bool first_packet_;
  bool pushing_ = false;
  bool asks_ = false;
  bool compresses_ = false;  // From its first command on, when `wrapped_` is set.
  bool wrapped_ = false;
  Gathered<kWrapperBytes + kHeaderBytes + 1> start_;
  uint32_t left_ = 0;
  std::optional<uint8_t> command_;  // Of the client's packet.
  BodyStart body_;
  Reply reply_;
  statements::MysqlSession session_;
};

}  // namespace

std::unique_ptr<Framer> RecogniseMysql(const Transfer& transfer, Side client) {
  if (transfer.side != client && IsGreeting(transfer)) return std::make_unique<Mysql>(client, true);
  const bool mysql = transfer.side == client
                         ? IsStatement(transfer)
                         : IsReply(transfer) || IsError(transfer) || EndsLogin(transfer);
  return mysql ? std::make_unique<Mysql>(client, false) : nullptr;
}

}  // namespace stitch::framing
