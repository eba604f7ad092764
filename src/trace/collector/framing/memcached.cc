// Memcached's text, meta and binary protocols. An exchange is a command and its reply, together
// with the quiet lookups before it. A miss is no error.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/core/number.h"
#include "trace/collector/framing/ordered_framer.h"

namespace stitch::framing {
namespace {

constexpr size_t kHeaderBytes = 24;
constexpr char kRequestMagic = '\x80', kReplyMagic = '\x81';
constexpr uint32_t kBinaryStats = 0x10;

struct Command {
  enum Sort : uint8_t { kLookup, kOther, kIncidental };

  std::string_view verb;
  Sort sort = kOther;
  uint8_t size_at = 0;  // Which word has the size of the data after its line.
  // In the binary protocol: its numbers as a usual command and as a quiet one.
  int opcode = -1;
  int quiet_opcode = -1;
};

using enum Command::Sort;
constexpr auto kCommands = std::to_array<Command>({
    {"get", kLookup, 0, 0x00, 0x09},
    {"get", kLookup, 0, 0x0c, 0x0d},
    {"gat", kLookup, 0, 0x1d, 0x1e},
    {"gat", kLookup, 0, 0x23, 0x24},
    {"gets", kLookup},
    {"gats", kLookup},
    {"mg", kLookup},
    {"ms", kOther, 2},
    {"set", kOther, 4, 0x01, 0x11},
    {"add", kOther, 4, 0x02, 0x12},
    {"cas", kOther, 4},
    {"replace", kOther, 4, 0x03, 0x13},
    {"append", kOther, 4, 0x0e, 0x19},
    {"prepend", kOther, 4, 0x0f, 0x1a},
    {"delete", kOther, 0, 0x04, 0x14},
    {"incr", kOther, 0, 0x05, 0x15},
    {"decr", kOther, 0, 0x06, 0x16},
    {"flush_all", kOther, 0, 0x08, 0x18},
    {"touch", kOther, 0, 0x1c},
    {"stats", kOther, 0, kBinaryStats},
    {"md"},
    {"ma"},
    {"mn", kIncidental, 0, 0x0a},
    {"version", kIncidental, 0, 0x0b},
    {"auth", kIncidental, 0, 0x20},
    {"auth", kIncidental, 0, 0x21},
    {"auth", kIncidental, 0, 0x22},
    {"quit", kIncidental, 0, 0x07, 0x17},
});

template <typename Value>
const Command* Find(Value Command::* field, Value value) {
  const auto found = std::ranges::find(kCommands, value, field);
  return found == kCommands.end() ? nullptr : &*found;
}

// A command or a reply, without its data.
struct Head {
  const Command* command = nullptr;
  uint32_t data = 0;
  bool quiet = false;  // Of a reply: it is not the last.
  uint32_t error = 0;  // As the binary protocol numbers them.
  bool ends_batch = false;
};

using Words = std::vector<absl::string_view>;
Words WordsOf(std::string_view line) {
  return absl::StrSplit(absl::string_view(line.data(), line.size()), ' ', absl::SkipEmpty());
}

bool ReadSize(const Words& words, size_t at, Head& head) {
  if (at >= words.size() || !ParseNumber({words[at].data(), words[at].size()}, head.data))
    return false;
  head.data += 2;
  return true;
}

std::optional<Head> CommandLine(std::string_view line) {
  Head head{Find(&Command::verb, line.substr(0, line.find(' ')))};
  if (head.command == nullptr) return std::nullopt;
  const auto& [verb, sort, size_at, opcode, quiet_opcode] = *head.command;
  const bool meta = verb.size() == 2;
  if (sort == kLookup && !meta)
    return line.size() > verb.size() ? std::optional(head) : std::nullopt;
  const Words words = WordsOf(line);
  if (size_at != 0 && !ReadSize(words, size_at, head)) return std::nullopt;
  head.quiet = meta ? words.size() > 2 && std::count(words.begin() + 2, words.end(), "q") > 0
                    : verb == "quit" || words.back() == "noreply";
  return head;
}

std::optional<Head> ReplyLine(std::string_view line) {
  const std::string_view word = line.substr(0, line.find(' '));
  const auto has = [&](std::string_view text) { return line.find(text) != line.npos; };
  Head head{.quiet = word == "VALUE" || word == "STAT", .ends_batch = word == "MN"};
  if (word.empty() || !(absl::ascii_isupper(word[0]) || absl::ascii_isdigit(word[0])) ||
      ((word == "VALUE" || word == "VA") && !ReadSize(WordsOf(line), word == "VA" ? 1 : 3, head)))
    return std::nullopt;
  if (word == "ERROR") head.error = has("connections") ? 0x85 : 0x81;
  if (word == "CLIENT_ERROR") head.error = 0x04;
  if (word == "SERVER_ERROR") head.error = has("too large") ? 0x03 : has("memory") ? 0x82 : 0x84;
  return head;
}

std::optional<Head> BinaryHead(std::string_view header, char magic) {
  if (header.size() < kHeaderBytes || header[0] != magic || header[5] != 0) return std::nullopt;
  const int opcode = BigEndian(header.substr(1, 1));
  const uint32_t key = BigEndian(header.substr(2, 2));
  Head head{Find(&Command::quiet_opcode, opcode), BigEndian(header.substr(8, 4))};
  head.quiet = head.command != nullptr;
  if (!head.quiet) head.command = Find(&Command::opcode, opcode);
  if (head.command == nullptr || key + BigEndian(header.substr(4, 1)) > head.data)
    return std::nullopt;
  if (magic == kRequestMagic) return head;
  head.quiet |= opcode == kBinaryStats && key != 0;
  // Not found, exists, not stored and the next step of a login are answers.
  const uint32_t status = BigEndian(header.substr(6, 2));
  head.error = status == 1 || status == 2 || status == 5 || status == 0x21 ? 0 : status;
  return head;
}

// Other protocols of lines have "delete" and "stats" too, so only these tell.
bool StartsWithCommand(const Transfer& transfer) {
  std::string_view text = transfer.head(), line;
  if (text.starts_with(kRequestMagic)) {
    const std::optional<Head> head = BinaryHead(text, kRequestMagic);
    return head && head->data < 1 << 30 && BigEndian(text.substr(2, 2)) <= 250;
  }
  if (text.empty() || !absl::ascii_islower(text[0]) || text.find("\r\n") == text.npos ||
      !LineReader::TakeWhole(text, line))
    return false;
  const std::optional<Head> head = CommandLine(line);
  return head && (head->command->sort == kLookup || head->command->size_at != 0);
}

class Memcached : public OrderedFramer {
 public:
  Memcached(Side client, bool binary)
      : OrderedFramer(Framing::kMemcached, client), binary_(binary) {}

  uint32_t Order(Side /*side*/) const override { return needs_all() ? COPY_MOST : COPY_HEAD; }
  bool in_exchange() const override { return reply_owed() || reply_.begun; }

 private:
  enum Kind : uint8_t { kOneReply, kUntilNoOp };

  struct Direction {
    LineReader lines;
    Gathered<kHeaderBytes> header;
    std::optional<Head> head;
    uint32_t position = 0;
    bool begun = false;
  };

  bool BeginsRequest(const Transfer& transfer) const override {
    return StartsWithCommand(transfer);
  }
  void Restart() override { request_ = reply_ = {}; }

  // With kAll, the direction has no head if it makes no sense.
  Got ReadHead(Direction& direction, Cursor& cursor) {
    const bool request = &direction == &request_;
    if (direction.header.size() == 0 && !direction.lines.inside())
      direction.position = cursor.position();
    std::string_view line;
    const Got got =
        binary_ ? direction.header.Fill(cursor, kHeaderBytes) : direction.lines.Next(cursor, line);
    if (got != Got::kAll) return got;
    direction.head =
        binary_   ? BinaryHead(direction.header.view(), request ? kRequestMagic : kReplyMagic)
        : request ? CommandLine(line)
                  : ReplyLine(line);
    direction.header.Clear();
    return got;
  }

  bool StepRequest(Cursor& cursor, Report& report) override {
    std::optional<Head>& head = request_.head;
    if (!head) {
      if (const Got got = ReadHead(request_, cursor); got != Got::kAll) return got == Got::kPart;
      if (!head) return false;
      if (!request_.begun && (!head->quiet || head->command->sort == kLookup)) {
        request_.begun = true;
        first_ = head->command;
        batch_ = !binary_ && (head->quiet || first_->verb == "mn");
        OweReply(batch_ ? kUntilNoOp : kOneReply);
        Mark(request_.position, kFrameBegins, Status::kUnknown, report);
      }
      // Nothing else tells the last reply from those of the quiet commands.
      if (request_.begun && batch_ && !head->quiet && head->command->verb != "mn") return false;
    }
    (request_.begun ? report.payload : report.control) = true;
    report.goodbye |= !request_.begun;
    head->data -= cursor.Advance(head->data);
    if (head->data != 0) return true;
    if (std::exchange(head, std::nullopt)->quiet) return true;
    request_.begun = false;
    Mark(cursor.position() - 1, kFrameEnds, Status::kUnknown, report);
    report.edges.back().incidental = first_->sort == kIncidental;
    report.AddOperation({first_->verb});
    return true;
  }

  bool StepReply(Cursor& cursor, Report& report) override {
    std::optional<Head>& head = reply_.head;
    if (!head) {
      if (const Got got = ReadHead(reply_, cursor); got != Got::kAll) return got == Got::kPart;
      // Redis takes commands as plain lines too.
      if (!head) return report.finished = true;
      const bool unasked = binary_ && head->quiet && head->command->quiet_opcode >= 0 &&
                           head->command->sort != kLookup;
      if (!reply_.begun && !unasked) {
        const std::optional<uint32_t> kind = TakeRequest(cursor.transfer());
        if (!kind) return false;
        std::tie(reply_.begun, awaited_, error_) = std::tuple(true, *kind, 0);
        Mark(reply_.position, kFrameBegins, Status::kUnknown, report);
      }
      if (!unasked) error_ = std::max(error_, head->error);
      head->quiet |= awaited_ == kUntilNoOp && !head->ends_batch;
    }
    (reply_.begun ? report.payload : report.control) = true;
    head->data -= cursor.Advance(head->data);
    if (head->data != 0) return true;
    if (std::exchange(head, std::nullopt)->quiet) return true;
    reply_.begun = false;
    const Status status = error_ == 0                        ? Status::kOk
                          : error_ == 0x82 || error_ >= 0x84 ? Status::kFailed
                                                             : Status::kClientError;
    Mark(cursor.position() - 1, kFrameEnds, status, report);
    report.edges.back().code = error_ == 0 ? 0 : MakeCode(CodeFamily::kMemcached, error_);
    return true;
  }

  bool binary_;
  Direction request_;
  Direction reply_;
  const Command* first_ = nullptr;  // Of the request in hand.
  bool batch_ = false;
  uint32_t awaited_ = kOneReply;
  uint32_t error_ = 0;
};

}  // namespace

std::unique_ptr<Framer> RecogniseMemcached(const Transfer& transfer, Side client) {
  if (transfer.side != client || !StartsWithCommand(transfer)) return nullptr;
  return std::make_unique<Memcached>(client, transfer.head().starts_with(kRequestMagic));
}

}  // namespace stitch::framing
