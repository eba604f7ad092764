// MySQL and MariaDB. An exchange is a command and all its results. Each turn of a login is an
// incidental one, so that a slow login is the server's time.
#include <utility>

#include "trace/collector/framing/inflate.h"
#include "trace/collector/framing/mysql_reply.h"
#include "trace/collector/framing/ordered_framer.h"
#include "trace/collector/statements/mysql_session.h"
#include "trace/collector/statements/shape.h"

namespace stitch::framing {
namespace {

using namespace std::string_view_literals;
using mysql::Answer;
using mysql::ErrorOf;
using mysql::kHeaderBytes;
using mysql::LengthOf;

// With compression the packets are cut into wrappers. A wrapper's header is a packet's, and then
// the length of what it holds, or 0 if that was left as it is.
constexpr size_t kWrapperBytes = kHeaderBytes + 3;
constexpr size_t kMostUnwrapped = 256 << 10;
// Of a login's capabilities.
constexpr uint32_t kZlib = 1 << 5, kVersion41 = 1 << 9, kTls = 1 << 11, kZstd = 1 << 26;
constexpr uint32_t kAskTlsBytes = 32;
constexpr uint8_t kGreeting = 10, kOk = 0;

enum Command : uint8_t {
  kQuit = 1,
  kQuery = 3,
  kListFields = 4,
  kStatistics = 9,
  kPing = 0x0e,
  kChangeUser = 0x11,
  kBinlogDump = 0x12,
  kPrepare = 0x16,
  kExecute = 0x17,
  kSendLongData = 0x18,
  kCloseStatement = 0x19,
  kSetOption = 0x1b,
  kFetch = 0x1c,
  kBinlogDumpByGtid = 0x1e,
  kResetConnection = 0x1f
};

uint8_t ByteAt(std::string_view bytes, size_t at) { return at < bytes.size() ? bytes[at] : 0; }

bool IsOnePacket(const Transfer& transfer) {
  return transfer.head().size() > kHeaderBytes &&
         kHeaderBytes + LengthOf(transfer.head()) == transfer.size;
}

bool IsGreeting(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  return IsOnePacket(transfer) && head.size() > kHeaderBytes + 32 && head[3] == 0 &&
         head[4] == kGreeting && head[5] >= '1' && head[5] <= '9';
}

// A server that turns a client away sends an error in place of its greeting. Later errors have a
// mark before their state.
bool IsError(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  if (ErrorOf(head) == 0 || !IsOnePacket(transfer)) return false;
  return head[3] == 0 ? mysql::StatusOfError(ErrorOf(head)) == Status::kFailed
                      : head[3] == 1 && head.substr(kHeaderBytes + 3).starts_with('#');
}

// The capabilities, if the transfer has the login with which a client begins inside TLS. A server
// reads its header apart.
std::optional<uint32_t> LoginInTls(const Transfer& transfer) {
  constexpr size_t kZerosAt = 9, kZeros = 19;
  const bool has_header = transfer.position == 0 && IsOnePacket(transfer);
  if (!has_header && transfer.position != kHeaderBytes) return std::nullopt;
  const std::string_view body = transfer.head().substr(has_header ? kHeaderBytes : 0);
  const uint32_t capabilities = LittleEndian(body.substr(0, 4));
  const bool login = body.size() > kAskTlsBytes && (~capabilities & (kVersion41 | kTls)) == 0 &&
                     body.substr(kZerosAt, kZeros).find_first_not_of('\0') == body.npos;
  return login ? std::optional(capabilities) : std::nullopt;
}

bool EndsLogin(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  return IsOnePacket(transfer) && head.size() >= kHeaderBytes + 7 && head[3] > 1 && head[3] < 8 &&
         LengthOf(head.substr(kHeaderBytes)) == 0;
}

bool IsStatement(std::string_view body) {
  return !body.empty() && (body[0] == kQuery || body[0] == kPrepare) &&
         !statements::ShapeOf(body.substr(1), statements::Dialect::kMysql, false).shape.empty();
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

Answer AnswerTo(std::string_view command) {
  constexpr size_t kCursorAt = 5;
  switch (ByteAt(command, 0)) {
    case kExecute:
      return (ByteAt(command, kCursorAt) & 7) != 0 ? Answer::kCursor : Answer::kResults;
    case kListFields:
    case kFetch:
      return Answer::kRows;
    case kPrepare:
      return Answer::kPrepared;
    case kChangeUser:
      return Answer::kLogin;
    case kStatistics:
      return Answer::kOnePacket;
    default:
      return Answer::kResults;
  }
}

bool IsUnanswered(uint8_t command) {
  return command == kQuit || command == kCloseStatement || command == kSendLongData;
}

bool TendsConnection(uint8_t command) {
  return command == kPing || command == kChangeUser || command == kSetOption ||
         command == kResetConnection;
}

class Mysql : public OrderedFramer {
 public:
  // What the client sends next.
  enum class Stage : uint8_t { kLogin, kBodyOfLogin, kRestOfLogin, kBodyOfCommand, kCommands };

  Mysql(Side client, Stage stage, uint32_t capabilities = 0)
      : OrderedFramer(Framing::kMysql, client), stage_(stage), capabilities_(capabilities) {}

  void Take(const Transfer& transfer, Report& report) override {
    if (transfer.side == client()) {
      if (stage_ == Stage::kBodyOfLogin || stage_ == Stage::kBodyOfCommand)
        return TakeBody(transfer, report);
      // The end of that reply has passed unseen.
      if (state_.rows_hidden) Lose(transfer.side, report);
    }
    const bool followed = in_step();
    OrderedFramer::Take(transfer, report);
    if (!followed && transfer.side != client()) TellErrorOfTurn(transfer, report);
  }

  void Lose(Side side, Report& report) override {
    if (stage_ == Stage::kLogin) stage_ = Stage::kRestOfLogin;
    state_.rows_hidden = false;
    OrderedFramer::Lose(side, report);
  }

  // An error may follow any number of rows.
  uint32_t Order(Side /*side*/) const override { return pushing() ? COPY_NOTHING : COPY_MOST; }

  bool in_exchange() const override { return reply_owed() || state_.reply.open(); }

  size_t Footprint() const override {
    return OrderedFramer::Footprint() + sizeof *this + state_.body.Footprint() +
           state_.tail.capacity() + state_.wrappers[kIn].body.Footprint() +
           state_.wrappers[kOut].body.Footprint() + session_.Footprint();
  }

 private:
  // Of a client's packet.
  enum class Role : uint8_t { kUnknown, kLogin, kCommand, kUnanswered, kFile };

  struct Packet {
    Gathered<mysql::Reply::kBytesRead> start;
    uint32_t position = 0;
    std::optional<uint32_t> left;  // After `start`, once that is read.
    bool continues = false;        // The one before was of the greatest length.
  };

  struct Wrapper {
    Gathered<kWrapperBytes> header;
    uint32_t position = 0;
    std::optional<uint32_t> left;
    BodyStart body;
  };

  struct State {
    Packet asked;
    Role role = Role::kUnknown;
    BodyStart body;
    bool sends_file = false;
    Packet answered;
    uint8_t number = 0;  // Of the last packet.
    bool unasked = false;
    mysql::Reply reply;
    bool rows_hidden = false;
    std::string tail;  // Of those.
    std::array<Wrapper, 2> wrappers;
  };

  // Its header was read apart, before the protocol was known.
  void TakeBody(const Transfer& body, Report& report) {
    const bool login = stage_ == Stage::kBodyOfLogin;
    stage_ = login ? Stage::kRestOfLogin : Stage::kCommands;
    const uint32_t header = body.size | (login ? 2U : 0U) << 24;
    const Piece piece{0, {reinterpret_cast<const char*>(&header), kHeaderBytes}};
    OrderedFramer::Take(
        {client(), body.position - uint32_t{kHeaderBytes}, kHeaderBytes, {&piece, 1}}, report);
    OrderedFramer::Take(body, report);
  }

  bool BeginsRequest(const Transfer& transfer) const override {
    const std::string_view head = transfer.head();
    if (head.size() < kHeaderBytes) return head.size() == transfer.size;
    return head[3] == 0 || stage_ != Stage::kCommands;
  }

  // A piece of a header, or a whole command that is owed no reply.
  bool MayFollowRequest(const Transfer& transfer) const override {
    const std::string_view head = transfer.head();
    const size_t at = wrapped_ ? kWrapperBytes : 0;
    if (head.size() <= at + kHeaderBytes) return head.size() < kHeaderBytes;
    return at + kHeaderBytes + LengthOf(head.substr(at)) == transfer.size &&
           IsUnanswered(head[at + kHeaderBytes]);
  }

  void Restart() override { state_ = {}; }

  bool StepRequest(Cursor& cursor, Report& report) override {
    // The first packet with the number 0 is a command.
    if (const std::string_view next = cursor.Visible();
        state_.asked.start.size() == 0 && next.size() >= kHeaderBytes && next[3] == 0)
      EndLogin();
    return wrapped_ ? Unwrap(cursor, report, &Mysql::StepCommand) : StepCommand(cursor, report);
  }

  bool StepReply(Cursor& cursor, Report& report) override {
    return wrapped_ ? Unwrap(cursor, report, &Mysql::StepAnswer) : StepAnswer(cursor, report);
  }

  void EndLogin() {
    stage_ = Stage::kCommands;
    wrapped_ = (capabilities_ & (kZlib | kZstd)) != 0;
  }

  // Reads on in a wrapper, and at its end gives what it holds to `step`.
  bool Unwrap(Cursor& cursor, Report& report, bool (Mysql::*step)(Cursor&, Report&)) {
    Wrapper& wrapper = state_.wrappers[cursor.transfer().side];
    if (!wrapper.left) {
      if (wrapper.header.size() == 0) wrapper.position = cursor.position();
      if (const Got got = wrapper.header.Fill(cursor, kWrapperBytes); got != Got::kAll)
        return got == Got::kPart;
      wrapper.left = LengthOf(wrapper.header.view());
    }
    *wrapper.left -= wrapper.body.Advance(cursor, *wrapper.left, MOST_BYTES);
    if (wrapper.left != 0) return true;
    const uint32_t size = LengthOf(wrapper.header.view().substr(kHeaderBytes));
    const Codec codec = size == 0                                       ? Codec::kNone
                        : wrapper.body.view().starts_with("\x28\xb5"sv) ? Codec::kZstd
                                                                        : Codec::kZlib;
    Transfer inner = cursor.transfer();
    inner.size = size != 0 ? size : LengthOf(wrapper.header.view());
    const std::string plain =
        InflateStart(codec, wrapper.body.view(), std::min<size_t>(inner.size, kMostUnwrapped));
    const Piece piece{0, plain};
    inner.pieces = {&piece, plain.empty() ? 0U : 1U};
    wrapper.header.Clear();
    wrapper.body.Clear();
    wrapper.left.reset();
    for (Cursor inside(inner); !inside.done();) {
      if (!(this->*step)(inside, report)) return false;
    }
    if (pushing()) cursor.Finish();
    return true;
  }

  uint32_t PlaceOf(const Cursor& cursor) const {
    return wrapped_ ? state_.wrappers[cursor.transfer().side].position : cursor.position();
  }

  // Reads the header and up to `wanted` bytes in all.
  Got ReadStart(Packet& packet, Cursor& cursor, size_t wanted) const {
    if (packet.left) return Got::kAll;
    if (packet.start.size() == 0) packet.position = PlaceOf(cursor);
    Got got = packet.start.Fill(cursor, kHeaderBytes);
    if (got != Got::kAll) return got;
    const size_t size = kHeaderBytes + LengthOf(packet.start.view());
    if (!packet.continues) got = packet.start.Fill(cursor, std::min(size, wanted));
    if (got == Got::kAll) packet.left = size - packet.start.size();
    return got;
  }

  static void EndPacket(Packet& packet) {
    packet = {.continues = LengthOf(packet.start.view()) == mysql::kLongestPacket};
  }

  bool StepCommand(Cursor& cursor, Report& report) {
    Packet& packet = state_.asked;
    if (const Got got = ReadStart(packet, cursor, kHeaderBytes); got != Got::kAll)
      return got == Got::kPart;
    *packet.left -= state_.body.Advance(cursor, *packet.left);
    if (state_.role == Role::kUnknown) {
      if (packet.left != 0 && state_.body.view().empty() && !state_.sends_file)
        return state_.body.whole();
      if (!BeginCommand(cursor, report)) return false;
      if (pushing() || report.finished) return true;
    }
    const bool unanswered = state_.role == Role::kUnanswered;
    (unanswered ? report.control : report.payload) = true;
    report.goodbye |= unanswered;
    if (packet.left != 0) return true;
    const uint32_t position = packet.position, length = LengthOf(packet.start.view());
    EndPacket(packet);
    if (packet.continues && state_.role != Role::kFile) return true;
    EndCommand(position, length, report);
    state_.role = Role::kUnknown;
    state_.body.Clear();
    return true;
  }

  bool BeginCommand(Cursor& cursor, Report& report) {
    const std::string_view header = state_.asked.start.view();
    const uint8_t command = ByteAt(state_.body.view(), 0);
    if (state_.sends_file) {
      state_.role = Role::kFile;
    } else if (stage_ == Stage::kLogin && LengthOf(header) == kAskTlsBytes) {
      report.finished = report.asks_for_tls = report.control = true;
    } else if (header[3] != 0) {
      if (stage_ == Stage::kCommands && !changes_user_) return false;
      state_.role = Role::kLogin;
    } else if (command == kBinlogDump || command == kBinlogDumpByGtid) {
      StartPushing(cursor, report);
    } else {
      changes_user_ = command == kChangeUser;
      state_.role = IsUnanswered(command) ? Role::kUnanswered : Role::kCommand;
    }
    if (state_.role == Role::kLogin || state_.role == Role::kCommand)
      Mark(state_.asked.position, kFrameBegins, Status::kUnknown, report);
    return true;
  }

  void EndCommand(uint32_t position, uint32_t length, Report& report) {
    if (state_.role == Role::kFile) {
      state_.sends_file = length != 0;
      return;
    }
    const std::string_view body = state_.body.view();
    const bool login = state_.role == Role::kLogin;
    if (!login && !body.empty()) {
      if (!in_exchange()) session_.BeginTurn();
      session_.Take(body[0], body.substr(1), state_.body.whole(), report.prepared);
    }
    if (state_.role == Role::kUnanswered) return;
    OweReply(static_cast<uint32_t>(login ? Answer::kLogin : AnswerTo(body)));
    Mark(position, kFrameEnds, Status::kUnknown, report);
    report.edges.back().incidental = login || TendsConnection(ByteAt(body, 0));
    if (!login) return report.AddOperation(session_.asked());
    if (stage_ != Stage::kLogin) return;
    stage_ = Stage::kRestOfLogin;
    capabilities_ = LittleEndian(body.substr(0, 4));
  }

  bool StepAnswer(Cursor& cursor, Report& report) {
    Packet& packet = state_.answered;
    mysql::Reply& reply = state_.reply;
    if (state_.rows_hidden) return StepHiddenRows(cursor, report);
    if (!packet.left) {
      const Got got = ReadStart(packet, cursor, mysql::Reply::kBytesRead);
      if (got == Got::kPart) return true;
      if (got == Got::kHidden) return StepHiddenRows(cursor, report);
      if (BeginsTooSoon(packet)) return false;
      if (!reply.open() && !packet.continues && !BeginReply(cursor.transfer(), report))
        return false;
    }
    (state_.unasked ? report.control : report.payload) = true;
    *packet.left -= cursor.Advance(*packet.left);
    if (packet.left != 0) return true;
    if (reply.open() && !packet.continues) {
      const bool asked_for_file = reply.awaits_file();
      reply.Take(packet.start.view(), cursor.Visible());
      if (!asked_for_file && reply.awaits_file()) state_.sends_file = true;
      if (!reply.open()) EndReply(packet.position, report);
      if (!reply.open() && ByteAt(packet.start.view(), kHeaderBytes) == kOk) EndLogin();
    }
    EndPacket(packet);
    return true;
  }

  // Whether its number shows it to begin the next reply, so that the end of the last was missed.
  bool BeginsTooSoon(const Packet& packet) {
    const uint8_t number = packet.start.view()[3];
    const uint8_t before = std::exchange(state_.number, number);
    return !wrapped_ && state_.reply.open() && reply_owed() && number == 1 && before != 0;
  }

  bool BeginReply(const Transfer& transfer, Report& report) {
    const std::string_view start = state_.answered.start.view();
    // A server says why it closes an idle connection, or refuses a command that is too long.
    const bool farewell = ErrorOf(start) != 0 && !reply_owed() && !transfer.overtakes;
    state_.unasked = farewell || state_.reply.TakeStraggler(start);
    if (farewell && state_.role == Role::kCommand) return false;
    report.goodbye |= farewell;
    if (state_.unasked) return true;
    // What a reply to an unseen command consists of is a guess, which a packet too many refutes.
    if (!reply_owed() && !wrapped_ && start[3] != 1) return false;
    const std::optional<uint32_t> kind = TakeRequest(transfer);
    if (!kind) return false;
    const auto answer = static_cast<Answer>(*kind);
    if (answer == Answer::kPrepared)
      session_.NotePrepared(
          ErrorOf(start) == 0 && start.size() > kHeaderBytes ? start.substr(kHeaderBytes + 1) : "");
    state_.reply.Begin(answer);
    Mark(state_.answered.position, kFrameBegins, Status::kUnknown, report);
    return true;
  }

  // Not all of a long result may be copied. The server sends its end at once.
  bool StepHiddenRows(Cursor& cursor, Report& report) {
    const Transfer& transfer = cursor.transfer();
    if (!state_.reply.open() || reply_owed() || !transfer.has_tail()) return false;
    std::string& tail = state_.tail;
    if (!std::exchange(state_.rows_hidden, true)) tail.clear();
    uint32_t end = 0;
    for (const Piece& piece : transfer.pieces) {
      if (piece.offset != std::exchange(end, piece.offset + piece.bytes.size())) tail.clear();
      tail += Last(piece.bytes, mysql::kLongestError);
      tail = std::string(Last(tail, mysql::kLongestError));
    }
    cursor.Finish();
    report.payload = true;
    state_.reply.TakeTail(tail);
    if (state_.reply.open()) return true;
    EndReply(wrapped_ ? PlaceOf(cursor) : cursor.position() - 1, report);
    state_.answered = {};
    state_.rows_hidden = false;
    return true;
  }

  static std::string_view Last(std::string_view bytes, size_t count) {
    return bytes.substr(bytes.size() - std::min(bytes.size(), count));
  }

  void EndReply(uint32_t position, Report& report) const {
    Mark(position, kFrameEnds, state_.reply.status(), report);
    report.edges.back().code = state_.reply.code();
    report.edges.back().in_transaction = state_.reply.in_transaction();
  }

  // With no frames, the slicer gives it to the last turn.
  static void TellErrorOfTurn(const Transfer& transfer, Report& report) {
    const std::string_view tail = transfer.has_tail() ? transfer.pieces.back().bytes : "";
    const uint32_t error = ErrorOf(IsError(transfer) ? transfer.head() : mysql::ErrorAtEnd(tail));
    if (error == 0) return;
    report.edges.push_back({.position = transfer.position,
                            .status = mysql::StatusOfError(error),
                            .code = MakeCode(CodeFamily::kMysql, error)});
  }

  Stage stage_;
  uint32_t capabilities_;
  bool wrapped_ = false;
  bool changes_user_ = false;  // The last command does, and so a login goes on.
  State state_;
  statements::MysqlSession session_;
};

}  // namespace

std::unique_ptr<Framer> RecogniseMysql(const Transfer& transfer, Side client) {
  using Stage = Mysql::Stage;
  if (transfer.side == client) {
    if (const auto capabilities = LoginInTls(transfer)) {
      const Stage stage = transfer.position == 0 ? Stage::kRestOfLogin : Stage::kBodyOfLogin;
      return std::make_unique<Mysql>(client, stage, *capabilities);
    }
    const std::string_view head = transfer.head();
    if (IsOnePacket(transfer) && head[3] == 0 && IsStatement(head.substr(kHeaderBytes)))
      return std::make_unique<Mysql>(client, Stage::kCommands);
    const bool body = client == kIn && transfer.position >= kHeaderBytes && IsStatement(head);
    return body ? std::make_unique<Mysql>(client, Stage::kBodyOfCommand) : nullptr;
  }
  if (IsGreeting(transfer)) return std::make_unique<Mysql>(client, Stage::kLogin);
  const bool mysql = IsReply(transfer) || IsError(transfer) || EndsLogin(transfer);
  return mysql ? std::make_unique<Mysql>(client, Stage::kCommands) : nullptr;
}

}  // namespace stitch::framing
