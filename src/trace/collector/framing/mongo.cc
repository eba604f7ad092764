// MongoDB. A message has its length, its id, the id that it answers and its kind. A command and its
// reply are each a BSON document.
#include "trace/collector/framing/inflate.h"
#include "trace/collector/framing/sized_framer.h"
#include "trace/collector/statements/commands.h"

namespace stitch::framing {
namespace {

constexpr size_t kHeaderBytes = 16;
// An error's code follows its labels and its text.
constexpr size_t kBytesRead = 1024;
constexpr uint32_t kLongestMessage = 64 << 20;
enum Opcode : uint32_t { kQuery = 2004, kCompressed = 2012, kMessage = 2013 };
constexpr uint32_t kMoreToCome = 2;  // Its sender goes on with no answer.

std::string_view From(std::string_view bytes, size_t at) {
  return bytes.substr(std::min(at, bytes.size()));
}

uint64_t NumberAt(std::string_view bytes, size_t at, size_t size = 4) {
  uint64_t number = 0;
  From(bytes, at).copy(reinterpret_cast<char*>(&number), size);
  return number;
}

uint32_t IdOf(std::string_view message) { return NumberAt(message, 4); }
uint32_t AnswersTo(std::string_view message) { return NumberAt(message, 8); }
uint32_t OpcodeOf(std::string_view message) { return NumberAt(message, 12); }
bool HasMoreToCome(std::string_view message) {
  return OpcodeOf(message) == kMessage && (NumberAt(message, kHeaderBytes) & kMoreToCome) != 0;
}

uint32_t MessageLength(std::string_view message) {
  const uint32_t length = NumberAt(message, 0);
  return length > kHeaderBytes && length < kLongestMessage ? length : 0;
}

bool IsRequest(std::string_view head) {
  const uint32_t opcode = OpcodeOf(head);
  return head.size() >= kHeaderBytes && MessageLength(head) != 0 && AnswersTo(head) == 0 &&
         (opcode == kMessage || opcode == kQuery || opcode == kCompressed);
}

constexpr size_t kCodecAt = kHeaderBytes + 8;
Codec CodecOf(std::string_view message) {
  return static_cast<Codec>(NumberAt(message, kCodecAt, 1));
}

// The start of the message that a kCompressed one holds, in `room`. Any other is left as it is, and
// so is one that cannot be read.
std::string_view Inflated(std::string_view message, std::string& room) {
  if (OpcodeOf(message) != kCompressed) return message;
  room = InflateStart(CodecOf(message), From(message, kCodecAt + 1), kBytesRead);
  if (room.empty()) return message;
  return room.insert(0, message.substr(kHeaderBytes, 4)).insert(0, message.substr(0, 12));
}

// As much as is seen of a kMessage's document. Lists of further documents may come before it.
std::string_view BodyOf(std::string_view message) {
  std::string_view section = From(message, kHeaderBytes + 4);
  while (section.starts_with('\1')) section = From(section, 1 + NumberAt(section, 1));
  return From(section, 1);
}

// Of the types that commands have at their top.
size_t SizeOfValue(char type, std::string_view value) {
  switch (type) {
    case 0x0a:
      return 0;
    case 0x08:
      return 1;
    case 0x10:
      return 4;
    case 0x01:
    case 0x09:
    case 0x11:
    case 0x12:
      return 8;
    case 0x07:
      return 12;
    case 0x03:
    case 0x04:
      return NumberAt(value, 0);
    case 0x02:
      return 4 + NumberAt(value, 0);
    case 0x05:
      return 5 + NumberAt(value, 0);
    default:
      return value.size();
  }
}

std::string_view NameOf(std::string_view field) {
  return From(field, 1).substr(0, From(field, 1).find('\0'));
}

// The value of a field at the top of a document. Empty if none is seen.
std::string_view Find(std::string_view document, std::string_view name) {
  for (std::string_view field = From(document, 4); field.size() > 1;) {
    const std::string_view value = From(field, NameOf(field).size() + 2);
    const size_t size = SizeOfValue(field[0], value);
    if (NameOf(field) == name) return value.substr(0, size);
    field = From(value, size);
  }
  return {};
}

// Empty if the value is of another type, or is not all seen.
std::string_view StringIn(std::string_view value) {
  const bool whole = value.size() > 4 && NumberAt(value, 0) == value.size() - 4;
  return whole ? value.substr(4, value.size() - 5) : "";
}

bool TendsConnection(std::string_view command) {
  constexpr auto kCommands = std::to_array<std::string_view>(
      {"hello", "isMaster", "ismaster", "ping", "buildInfo", "buildinfo", "saslStart",
       "saslContinue", "authenticate", "endSessions", "killCursors", "replSetHeartbeat",
       "replSetUpdatePosition"});
  return std::ranges::count(kCommands, command) != 0;
}

// These codes blame the server: it is unreachable, stopping or no primary, or a time limit passed,
// or transactions met. All others blame the command or its data.
Status StatusOfError(uint32_t code) {
  constexpr auto kServers =
      std::to_array<uint32_t>({1, 6, 7, 24, 50, 64, 89, 91, 112, 146, 189, 262, 9001, 10107, 11600,
                               11602, 13435, 13436, 14031});
  return std::ranges::count(kServers, code) != 0 ? Status::kFailed : Status::kClientError;
}

class Mongo : public SizedFramer {
 public:
  explicit Mongo(Side client) : SizedFramer(Framing::kMongo, client) {}

  // A client asks again only once the server has sent its last unasked reply.
  void Take(const Transfer& transfer, Report& report) override {
    if (pushing() && transfer.side == client()) StopPushing();
    SizedFramer::Take(transfer, report);
  }

 private:
  bool BeginsRequest(const Transfer& transfer) const override { return IsRequest(transfer.head()); }

  uint32_t LengthOf(std::string_view bytes) const override { return MessageLength(bytes); }

  // Zstandard gives nothing before the end of a block.
  size_t BytesWanted(std::string_view start) const override {
    const bool zstd = OpcodeOf(start) == kCompressed && CodecOf(start) == Codec::kZstd;
    return zstd ? BodyStart::kLongest : kBytesRead;
  }

  // Drivers use kQuery only to say hello.
  Question ReadQuestion(std::string_view start) override {
    if (!IsRequest(start)) return {};
    std::string room;
    start = Inflated(start, room);
    if (HasMoreToCome(start)) return {Asks::kNothing};
    bool incidental =
        OpcodeOf(start) == kQuery && From(start, kHeaderBytes + 4).starts_with("admin.$cmd");
    Operation operation;
    if (OpcodeOf(start) == kMessage) {
      const std::string_view body = BodyOf(start), cursor = Find(body, "getMore");
      // Only a cursor that waits for new documents may be given a time limit here.
      const bool waits = !cursor.empty() &&
                         (NumberAt(cursor, 0, 8) == tailed_ || !Find(body, "maxTimeMS").empty());
      const std::string_view command = NameOf(From(body, 4));
      incidental = waits || TendsConnection(command);
      operation.statement = statements::MongoCommand(
          command, StringIn(Find(body, cursor.empty() ? command : "collection")));
    }
    return {incidental ? Asks::kIncidental : Asks::kRequest, IdOf(start), operation};
  }

  std::optional<Answer> ReadAnswer(std::string_view start, uint32_t kind) override {
    if (kind != 0 && AnswersTo(start) != kind) return std::nullopt;
    std::string room;
    start = Inflated(start, room);
    if (OpcodeOf(start) != kMessage) return Answer{};
    const std::string_view body = BodyOf(start), cursor = Find(body, "cursor");
    // An open cursor with nothing to give is a change stream, or the tail of a collection.
    constexpr size_t kEmptyList = 5;
    if (Find(cursor, "firstBatch").size() == kEmptyList ||
        Find(cursor, "nextBatch").size() == kEmptyList) {
      if (const uint64_t id = NumberAt(Find(cursor, "id"), 0, 8); id != 0) tailed_ = id;
    }
    Answer answer{Status::kOk, 0, HasMoreToCome(start)};
    // A success has `ok` at its end, perhaps unseen. A failure has it near the start.
    const std::string_view ok = Find(body, "ok");
    std::string_view error =
        ok.size() == 8 && NumberAt(ok, 0, 8) == 0 ? body : Find(body, "writeConcernError");
    if (error.empty()) error = Find(Find(body, "writeErrors"), "0");
    if (error.empty()) return answer;
    const std::string_view code = Find(error, "code");
    // The server's own failures have short messages, so one that hides the code quotes a command.
    answer.status = StatusOfError(NumberAt(code, 0));
    if (code.size() == 4) answer.code = MakeCode(CodeFamily::kMongo, NumberOf(NumberAt(code, 0)));
    return answer;
  }

  uint64_t tailed_ = 0;
};

}  // namespace

std::unique_ptr<Framer> RecogniseMongo(const Transfer& transfer, Side client) {
  return transfer.side == client && IsRequest(transfer.head()) ? std::make_unique<Mongo>(client)
                                                               : nullptr;
}

}  // namespace stitch::framing
