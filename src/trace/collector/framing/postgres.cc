// PostgreSQL. An exchange is a query, or the messages up to a Sync, and all up to ReadyForQuery.
#include <utility>

#include "trace/collector/framing/ordered_framer.h"
#include "trace/collector/statements/postgres_session.h"

namespace stitch::framing {
namespace {

using namespace std::string_view_literals;

constexpr size_t kHeaderBytes = 5;     // A letter, and a length that counts itself.
constexpr size_t kBytesOfNames = 160;  // A portal's and a statement's.
constexpr std::string_view kSync = "S\0\0\0\4"sv;
constexpr std::string_view kFlush = "H\0\0\0\4"sv;
constexpr std::string_view kTerminate = "X\0\0\0\4"sv;

// A connection's first messages have a length and one of these codes, and no letter.
constexpr uint32_t kVersion3 = 3 << 16, kCancel = 80877102, kAskTls = 80877103, kAskGss = 80877104;

[[gnu::always_inline]] inline bool IsAnyOf(char letter, std::string_view letters) {
  bool found = false;
  for (const char one : letters) found |= one == letter;
  return found;
}

bool IsOpening(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  if (head.size() < 8 || BigEndian(head.substr(0, 4)) != transfer.size) return false;
  const uint32_t code = BigEndian(head.substr(4, 4));
  return code - kVersion3 < 16 || code == kCancel || code == kAskTls || code == kAskGss;
}

bool StartsWithRequest(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  if (head.size() < kHeaderBytes) return false;
  if (head == kTerminate) return true;
  const uint32_t length = BigEndian(head.substr(1, 4));
  if (length <= 4 || length >= transfer.size) return false;
  if (head[0] == 'Q' && transfer.EndsWith("\0"sv)) return true;
  return IsAnyOf(head[0], "QPBC") && (transfer.EndsWith(kSync) || transfer.EndsWith(kFlush));
}

std::string_view CodeIn(std::string_view fields) {
  const size_t code = fields.find("\0C"sv, kHeaderBytes);
  return code != fields.npos ? fields.substr(code + 2, 5) : "";
}

// These classes of code blame the server, its connections or other transactions. All others blame
// the statement or its data, as do the codes that applications make up.
Status StatusOfError(std::string_view code) {
  if (code.size() < 2) return Status::kFailed;
  for (const std::string_view start :
       {"08", "40", "53", "55006", "55P03", "57", "58", "72", "F0", "HV", "XX"}) {
    if (code.starts_with(start)) return Status::kFailed;
  }
  return Status::kClientError;
}

class Postgres : public OrderedFramer {
 public:
  explicit Postgres(Side client) : OrderedFramer(Framing::kPostgres, client) {}

  // An error may follow any number of rows.
  uint32_t Order(Side /*side*/) const override { return pushing() ? COPY_NOTHING : COPY_MOST; }

  bool in_exchange() const override { return reply_owed() || state_.reply.open; }

  size_t Footprint() const override {
    return OrderedFramer::Footprint() + state_.body.Footprint() + state_.session.Footprint();
  }

 private:
  // What ends a reply. A request that ends in a Flush has as its kind the number of its messages,
  // each of which gets one answer.
  static constexpr uint32_t kReady = 0, kReadyAfterSync = 1 << 30;

  struct Direction {
    Gathered<kHeaderBytes + 48> start;
    uint32_t position = 0;
    uint32_t left = 0;  // After `start`, once that is read.
    bool in_body = false;
    bool open = false;  // A request or reply has begun.
  };

  struct State {
    Direction request;
    Direction reply;
    bool logging_in = false;
    bool asked_for_encryption = false;
    bool spare_sync = false;  // The server ignores the Sync that came with a COPY FROM.
    bool skipping = false;    // After an error it ignores all up to the next Sync.
    bool rows_hidden = false;
    bool answered_early = false;
    uint32_t messages = 0;  // Of the open request.
    uint32_t answers = 0;   // To messages, in the open reply.
    uint32_t awaited = kReady;
    Status status = Status::kOk;
    Code code = 0;
    bool had_empty = false;  // The reply has answered a query with nothing in it, as pings are,
    bool had_work = false;   // or another.
    BodyStart body;          // Of the client's message.
    statements::PostgresSession session;
  };

  bool BeginsRequest(const Transfer& transfer) const override {
    return IsOpening(transfer) || StartsWithRequest(transfer);
  }

  void Restart() override { state_ = {}; }

  // Reads on in a message. With kAll it is over, and `start` has its header, and an error's fields.
  Got Read(Direction& direction, Cursor& cursor, bool reply) {
    auto& start = direction.start;
    if (!direction.in_body) {
      if (start.size() == 0) direction.position = cursor.position();
      if (const Got got = start.Fill(cursor, kHeaderBytes); got != Got::kAll) return got;
      const uint32_t length = BigEndian({&start.view()[1], 4});
      if (length < 4 || length >> 30 != 0) return Got::kHidden;
      if (reply && IsAnyOf(start.view()[0], "EZ") && start.Fill(cursor, 1 + length) == Got::kPart)
        return Got::kPart;
      direction.left = 1 + length - start.size();
      direction.in_body = true;
    }
    const size_t wanted = IsAnyOf(start.view()[0], "QP") ? BodyStart::kLongest : kBytesOfNames;
    direction.left -= reply ? cursor.Advance(direction.left)
                            : state_.body.Advance(cursor, direction.left, wanted);
    direction.in_body = direction.left != 0;
    return direction.in_body ? Got::kPart : Got::kAll;
  }

  bool StepRequest(Cursor& cursor, Report& report) override {
    Direction& request = state_.request;
    if (request.start.size() == 0 && cursor.position() == cursor.transfer().position &&
        IsOpening(cursor.transfer())) {
      state_.logging_in = true;
      state_.asked_for_encryption = BigEndian(cursor.Visible().substr(4, 4)) >= kAskTls;
      cursor.Finish();
      return report.control = true;
    }
    if (request.start.size() == 0) state_.body.Clear();
    const Got got = Read(request, cursor, false);
    if (got == Got::kHidden) return false;
    const char letter = request.start.view()[0];
    if (got == Got::kAll) request.start.Clear();
    if (letter == 'X' || letter == 'p' || (letter == 'H' && !request.open) ||
        (letter == 'S' && state_.spare_sync)) {
      if (letter == 'S' && got == Got::kAll) state_.spare_sync = false;
      report.goodbye |= letter == 'X';
      return report.control = true;
    }
    if (IsAnyOf(letter, "dcf")) {
      // The rows of a COPY FROM. The server drops those that come after its error.
      const bool dropped = !state_.reply.open && !reply_owed();
      report.goodbye |= dropped;
      return (dropped ? report.control : report.payload) = true;
    }
    if (!IsAnyOf(letter, "QFPBDECSH")) return false;
    if (letter == 'S') state_.skipping = false;
    if (state_.skipping && !request.open) return report.goodbye = report.control = true;
    report.payload = true;
    if (!std::exchange(request.open, true)) {
      state_.messages = 0;
      state_.session.BeginExchange();
      Mark(request.position, kFrameBegins, Status::kUnknown, report);
    }
    if (got == Got::kPart) return true;
    state_.session.Take(letter, state_.body.view(), state_.body.whole(), report.prepared);
    if (IsAnyOf(letter, "PBDEC")) ++state_.messages;
    // If no answer is left to end the reply, the Sync does.
    const bool countable =
        !state_.answered_early ||
        (state_.answers < state_.messages && state_.status == Status::kOk && !state_.rows_hidden);
    const bool flushes = letter == 'H' && cursor.done() && countable;
    if (!state_.skipping && (IsAnyOf(letter, "QFS") || flushes)) {
      request.open = false;
      const uint32_t kind = letter == 'H' ? state_.messages : letter == 'S' ? kReadyAfterSync : 0;
      if (std::exchange(state_.answered_early, false)) {
        state_.awaited = letter == 'H' ? state_.messages - state_.answers : kReadyAfterSync;
      } else {
        OweReply(kind == kReadyAfterSync && reply_owed() ? kReady : kind);
      }
      Mark(request.position, kFrameEnds, Status::kUnknown, report);
      report.AddOperation(state_.session.asked());
    }
    return true;
  }

  bool StepReply(Cursor& cursor, Report& report) override {
    Direction& reply = state_.reply;
    if (std::exchange(state_.asked_for_encryption, false)) {
      if (cursor.Visible().empty()) return false;
      report.finished = !cursor.Visible().starts_with('N');
      cursor.Finish();
      return report.control = true;
    }
    const Got got = state_.rows_hidden ? Got::kHidden : Read(reply, cursor, true);
    if (got == Got::kHidden) return StepHiddenRows(cursor, report);
    const auto start = reply.start;
    const char letter = start.view()[0];
    if (got == Got::kAll) reply.start.Clear();
    const bool unasked = !reply.open && !reply_owed() && !state_.request.open &&
                         !cursor.transfer().overtakes && IsAnyOf(letter, "ENS");
    if (state_.logging_in || letter == 'A' || unasked) {
      if (letter == 'Z' && got == Got::kAll) state_.logging_in = false;
      report.goodbye |= letter == 'E';
      if (state_.logging_in && letter == 'E' && got == Got::kAll) RefuseLogin(start.view(), report);
      return report.control = true;
    }
    report.payload = true;
    if (!IsAnyOf(letter, "123CDEGHINSTVWZcdnst")) return false;
    if (!reply.open && !BeginReply(cursor.transfer(), report)) return false;
    if (got == Got::kAll) ReadAnswer(start.view(), cursor, report);
    return true;
  }

  // A login has no frames, so this is the status of its turn.
  void RefuseLogin(std::string_view error, Report& report) const {
    report.edges.push_back({.position = state_.reply.position,
                            .status = StatusOfError(CodeIn(error)),
                            .code = CodeOfSqlState(CodeIn(error))});
  }

  bool BeginReply(const Transfer& transfer, Report& report) {
    // The server answers a long batch before its Sync has come.
    state_.answered_early = state_.request.open && !reply_owed();
    const std::optional<uint32_t> kind = state_.answered_early ? kReady : TakeRequest(transfer);
    if (!kind) return false;
    state_.awaited = *kind;
    state_.status = Status::kOk;
    state_.code = 0;
    state_.answers = 0;
    state_.had_empty = state_.had_work = false;
    state_.reply.open = true;
    Mark(state_.reply.position, kFrameBegins, Status::kUnknown, report);
    return true;
  }

  static bool IsCount(uint32_t kind) { return kind != kReady && kind != kReadyAfterSync; }
  bool counted() const { return IsCount(state_.awaited); }

  void ReadAnswer(std::string_view message, Cursor& cursor, Report& report) {
    const char letter = message[0];
    if (letter == 'E') {
      state_.status = StatusOfError(CodeIn(message));
      state_.code = CodeOfSqlState(CodeIn(message));
    }
    if (letter == 'G') state_.spare_sync = state_.awaited == kReadyAfterSync;
    state_.had_empty |= letter == 'I';
    state_.had_work |= IsAnyOf(letter, "CEs");
    const bool answers = IsAnyOf(letter, "123TnCIs");
    state_.answers += answers ? 1 : 0;
    const bool fatal = letter == 'E' && message.find("FATAL\0"sv) != message.npos;
    if (letter == 'Z' || letter == 'W' || fatal ||
        (counted() && (letter == 'E' || (answers && --state_.awaited == 0))))
      EndReply(state_.reply.position, message, report);
    if (letter == 'E' && counted() && !fatal) SkipToSync(cursor.transfer(), report);
    if (letter == 'W') StartPushing(cursor, report);  // Replication.
  }

  // The error is all the answer that the flushed requests after it get. They were never run.
  void SkipToSync(const Transfer& transfer, Report& report) {
    while (IsCount(NextKind().value_or(kReady))) {
      TakeRequest(transfer);
      Mark(state_.reply.position, kFrameBegins | kFrameEnds, Status::kUnknown, report);
      report.edges.back().incidental = true;
    }
    state_.skipping = !reply_owed();
  }

  // Not all of a long result may be copied. The server sends at once what ends in ReadyForQuery.
  bool StepHiddenRows(Cursor& cursor, Report& report) {
    // The last bytes of that may come by themselves.
    const bool too_short = cursor.transfer().size <= kHeaderBytes;
    if (!state_.reply.open || reply_owed() || counted() || too_short) return false;
    state_.rows_hidden = report.payload = true;
    cursor.Finish();
    for (const std::string_view ready : {"Z\0\0\0\5I"sv, "Z\0\0\0\5T"sv, "Z\0\0\0\5E"sv}) {
      if (!cursor.transfer().EndsWith(ready)) continue;
      if (state_.status == Status::kOk) state_.status = Status::kUnknown;
      EndReply(cursor.position() - ready.size(), ready, report);
      state_.reply = {};
      state_.rows_hidden = false;
    }
    return true;
  }

  void EndReply(uint32_t position, std::string_view last, Report& report) {
    state_.reply.open = false;
    Mark(position, kFrameEnds, state_.status, report);
    report.edges.back().code = state_.code;
    report.edges.back().in_transaction =
        last[0] == 'Z' && last.size() > kHeaderBytes && last[kHeaderBytes] != 'I';
    report.edges.back().incidental = state_.had_empty && !state_.had_work && !state_.rows_hidden;
  }

  State state_;
};

}  // namespace

std::unique_ptr<Framer> RecognisePostgres(const Transfer& transfer, Side client) {
  if (transfer.side != client || !(IsOpening(transfer) || StartsWithRequest(transfer)))
    return nullptr;
  return std::make_unique<Postgres>(client);
}

}  // namespace stitch::framing
