// Redis, in versions 2 and 3 of its protocol. An exchange is a command and one value.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <charconv>

#include "trace/collector/framing/ordered_framer.h"
#include "trace/collector/queues/redis_queues.h"
#include "trace/collector/statements/commands.h"

namespace stitch::framing {
namespace {

using Word = Gathered<20>;

bool IsAnyOf(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](std::string_view known) {
    return std::ranges::equal(word, known, {}, absl::ascii_toupper);
  });
}

// The first string, if the transfer starts with an array of strings.
std::string_view FirstWord(const Transfer& transfer) {
  std::string_view head = transfer.head().substr(0, 48);
  for (const char type : {'*', '$'}) {
    const size_t end = head.find_first_not_of("0123456789", 1);
    if (!head.starts_with(type) || end == 1 || end == head.npos || head.substr(end, 2) != "\r\n")
      return {};
    head.remove_prefix(end + 2);
  }
  return !head.empty() && absl::ascii_isalpha(head[0]) ? head.substr(0, head.find('\r')) : "";
}

// A command may also be a plain line. Memcached's are alike, but never in capitals.
bool StartsWithCommand(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  const std::string_view word = head.substr(0, head.substr(0, 8).find_first_of(" \r"));
  return !FirstWord(transfer).empty() ||
         (!head.empty() && absl::ascii_isupper(head[0]) && transfer.EndsWith("\r\n") &&
          IsAnyOf(word, {"GET",  "SET",  "DEL",    "INCR",   "DECR",  "INCRBY", "MGET",
                         "MSET", "HGET", "HSET",   "LPUSH",  "RPUSH", "LPOP",   "RPOP",
                         "SADD", "ZADD", "EXISTS", "EXPIRE", "EVAL",  "PING",   "AUTH"}));
}

bool Subscribes(std::string_view command) {
  return IsAnyOf(command, {"SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE"});
}

bool Unsubscribes(std::string_view command) {
  return IsAnyOf(command, {"UNSUBSCRIBE", "PUNSUBSCRIBE", "SUNSUBSCRIBE"});
}

// Whether it only tends its connection, or waits until there is something to take.
bool IsIncidental(std::string_view command, std::string_view text) {
  if (IsAnyOf(command, {"XREAD", "XREADGROUP"}))
    return absl::StrContains(absl::AsciiStrToUpper(std::string(text)), "\nBLOCK\r");
  return IsAnyOf(
      command, {"AUTH", "CLIENT", "HELLO", "PING", "QUIT", "READONLY", "RESET", "SELECT", "BLMOVE",
                "BLMPOP", "BLPOP", "BRPOP", "BRPOPLPUSH", "BZMPOP", "BZPOPMAX", "BZPOPMIN"});
}

Status StatusOfError(std::string_view error) {
  const bool servers = IsAnyOf(error, {"BUSY", "CLUSTERDOWN", "LOADING", "MASTERDOWN", "MAXCLIENTS",
                                       "MISCONF", "NOREPLICAS", "OOM", "READONLY", "TRYAGAIN"});
  return servers ? Status::kFailed : Status::kClientError;
}

class Redis : public OrderedFramer {
 public:
  explicit Redis(Side client) : OrderedFramer(Framing::kRedis, client) {}

  void Take(const Transfer& transfer, Report& report) override {
    const bool request = transfer.side == client();
    if (pushing() && subscribed_ && request) {
      // A pool may use the connection for commands again.
      const std::string_view command = FirstWord(transfer);
      if (!command.empty() && !Subscribes(command) && !Unsubscribes(command) &&
          !IsAnyOf(command, {"PING", "QUIT"}))
        StopPushing();
    } else if (!pushing() && !in_step() && !request && IsPublished(transfer)) {
      Cursor cursor(transfer);
      subscribed_ = true;
      StartPushing(cursor, report);
    } else if (!pushing() && !request && !reply_.value.begun &&
               transfer.head().starts_with("PONG\r\n")) {
      // NATS and other protocols of lines have the same ping.
      report.finished = true;
      return;
    }
    OrderedFramer::Take(transfer, report);
  }

  uint32_t Order(Side side) const override {
    return !pushing() || (subscribed_ && side == client()) ? COPY_MOST : COPY_NOTHING;
  }

  size_t Footprint() const override { return OrderedFramer::Footprint() + queues_.Footprint(); }

  static bool IsPublished(const Transfer& transfer) {
    const std::string_view head = transfer.head();
    return head.starts_with("*3\r\n$7\r\nmessage\r\n") ||
           head.starts_with("*4\r\n$8\r\npmessage\r\n") ||
           head.starts_with("*3\r\n$8\r\nsmessage\r\n");
  }

 private:
  // As `CLIENT REPLY` has set them.
  enum class Replies : uint8_t { kOn, kSkipOne, kOff };

  struct Value {
    uint32_t position = 0;
    uint64_t open = 0;         // Elements to come, at any depth. 0 between values.
    uint64_t string_left = 0;  // With its line end.
    uint32_t strings = 0;
    bool begun = false;
    bool unasked = false;  // For a command: it gets no reply.
    Status status = Status::kOk;
    Code code = 0;
  };

  struct Direction {
    LineReader lines;
    Value value;
  };

  bool BeginsRequest(const Transfer& transfer) const override {
    return StartsWithCommand(transfer);
  }

  void Restart() override {
    request_ = reply_ = {};
    queues_ = {};
    about_to_push_ = false;
  }

  bool StepRequest(Cursor& cursor, Report& report) override {
    if (about_to_push_) {
      cursor.Finish();
      return report.control = true;
    }
    Value& value = request_.value;
    if (value.string_left > 2 && value.strings <= words_.size()) {
      Word& word = words_[value.strings - 1];
      const size_t before = word.size();
      word.Fill(cursor, before + value.string_left - 2);
      value.string_left -= word.size() - before;
    }
    if (value.open == 0 && !request_.lines.inside()) {
      // The server passes over empty lines.
      const std::string_view text = cursor.Visible();
      if (cursor.Advance(std::min(text.find_first_not_of("\r\n"), text.size())) != 0)
        return report.control = true;
      BeginWords(cursor);
    }
    if (!Read(request_, cursor, true)) return false;
    const bool whole = value.open == 0 && !request_.lines.inside();
    if (!whole && !cursor.done()) return true;
    const std::string_view command = words_[0].view();
    if (client() == kOut) queues_.ReadCommand(cursor, value.position, command);
    // A long command is reported from when its name is known.
    if (!value.begun && (whole || (value.strings > 2 && !IsAnyOf(command, {"CLIENT"})))) {
      // These get any number of confirmations. Version 3 pushes them, so that commands may go on.
      const bool confirmed = Subscribes(command) || Unsubscribes(command);
      const bool among_commands = Unsubscribes(command) || reply_owed() || !cursor.done();
      subscribed_ = confirmed && !(version3_ && among_commands);
      if (subscribed_ || IsAnyOf(command, {"MONITOR", "PSYNC", "SYNC", "REPLCONF"})) {
        about_to_push_ = reply_owed() || reply_.value.begun;
        if (!about_to_push_) StartPushing(cursor, report);
        report.control |= about_to_push_;
        return true;
      }
      value.begun = true;
      value.unasked = !GetsReply() || confirmed;
      if (!value.unasked) {
        OweReply();
        Mark(value.position, kFrameBegins, Status::kUnknown, report);
      }
    }
    (value.unasked ? report.control : report.payload) = true;
    report.goodbye |= value.unasked;
    if (!whole) return true;
    if (!value.unasked) {
      Mark(cursor.position() - 1, kFrameEnds, Status::kUnknown, report);
      report.edges.back().incidental = IsIncidental(command, TextSince(value.position, cursor));
      report.AddOperation(statements::RedisCommand(command));
    }
    if (client() == kOut) queues_.EndCommand(!value.unasked, report);
    value = {};
    return true;
  }

  // A command that is a plain line begins with its name.
  void BeginWords(Cursor cursor) {
    words_ = {};
    const std::string_view line = cursor.Visible();
    if (!line.starts_with('*')) words_[0].Fill(cursor, line.find_first_of(" \r\n"));
  }

  // As much as the start of the cursor's transfer has of it.
  static std::string_view TextSince(uint32_t position, const Cursor& cursor) {
    const Transfer& transfer = cursor.transfer();
    const std::string_view head = transfer.head().substr(0, cursor.position() - transfer.position);
    return head.substr(head.size() - std::min<size_t>(head.size(), cursor.position() - position));
  }

  // For the command in hand, once.
  bool GetsReply() {
    const Replies before = replies_;
    if (before == Replies::kSkipOne) replies_ = Replies::kOn;
    const std::string_view command = words_[0].view(), mode = words_[2].view();
    const bool sets = IsAnyOf(command, {"CLIENT"}) && IsAnyOf(words_[1].view(), {"REPLY"});
    if (IsAnyOf(command, {"RESET"}) || (sets && IsAnyOf(mode, {"ON"}))) {
      replies_ = Replies::kOn;
      return true;
    }
    if (!sets || !IsAnyOf(mode, {"OFF", "SKIP"})) return before == Replies::kOn;
    const bool off = before == Replies::kOff || IsAnyOf(mode, {"OFF"});
    replies_ = off ? Replies::kOff : Replies::kSkipOne;
    return false;
  }

  bool StepReply(Cursor& cursor, Report& report) override {
    Value& value = reply_.value;
    if (!value.begun) {
      value.begun = true;
      value.unasked = cursor.Visible().starts_with('>');
      version3_ |= cursor.Visible().substr(0, 1).find_first_of(">%_#,(~=|") == 0;
      if (!value.unasked && !TakeRequest(cursor.transfer())) return false;
      if (!value.unasked) Mark(cursor.position(), kFrameBegins, Status::kUnknown, report);
    }
    if (!Read(reply_, cursor, false)) return false;
    (value.unasked ? report.control : report.payload) = true;
    const bool whole = value.open == 0 && !reply_.lines.inside();
    if (!value.unasked && (whole || cursor.done())) queues_.ReadReply(cursor, value.position);
    if (!whole) return true;
    if (!value.unasked) {
      Mark(cursor.position() - 1, kFrameEnds, value.status, report);
      report.edges.back().code = value.code;
      queues_.EndReply(report);
    }
    value = {};
    if (about_to_push_ && !reply_owed()) StartPushing(cursor, report);
    return true;
  }

  // Reads on in a line or a string.
  static bool Read(Direction& direction, Cursor& cursor, bool request) {
    Value& value = direction.value;
    if (value.string_left != 0) {
      value.string_left -= cursor.Advance(value.string_left);
      if (value.string_left == 0) --value.open;
      return true;
    }
    const bool outermost = value.open == 0;
    if (outermost && !direction.lines.inside()) value.position = cursor.position();
    std::string_view line;
    if (const Got got = direction.lines.Next(cursor, line); got != Got::kAll)
      return got == Got::kPart;
    if (line.empty()) return false;
    // A command may also be a plain line.
    if (request && outermost && line[0] != '*') return absl::ascii_isalpha(line[0]);
    if (request && !outermost && line[0] != '$') return false;
    if (outermost) value.open = 1;
    if (outermost && line[0] == '-') {
      // A full server has no word of its own for that, so it gets that of its setting.
      const std::string_view error = line.starts_with("-ERR max number of clients")
                                         ? "MAXCLIENTS"
                                         : line.substr(1, line.find(' ') - 1);
      value.status = StatusOfError(error);
      value.code = CodeOfRedis(error);
    }
    return ReadElement(line, value);
  }

  static bool ReadElement(std::string_view line, Value& value) {
    const char type = line[0];
    int32_t count = -1;
    if (std::string_view("+-:_#,(").find(type) == line.npos) {
      const auto [end, error] = std::from_chars(line.data() + 1, line.data() + line.size(), count);
      if (error != std::errc() || end != line.data() + line.size()) return false;
    }
    if (count < 0) {
      --value.open;
    } else if (type == '$' || type == '=' || type == '!') {
      value.string_left = count + uint64_t{2};
      ++value.strings;
    } else if (type == '*' || type == '~' || type == '>') {
      value.open = value.open + count - 1;
    } else if (type == '%' || type == '|') {
      // Attributes come before the value that they describe.
      value.open = value.open + uint64_t{2} * count - (type == '%' ? 1 : 0);
    } else {
      return false;
    }
    return true;
  }

  Direction request_;
  Direction reply_;
  std::array<Word, 3> words_;  // The starts of the command's first strings.
  bool version3_ = false;      // A reply had one of its types.
  bool subscribed_ = false;
  bool about_to_push_ = false;  // Once the earlier commands have had their replies.
  Replies replies_ = Replies::kOn;
  queues::RedisQueues queues_;  // Of a client.
};

}  // namespace

std::unique_ptr<Framer> RecogniseRedis(const Transfer& transfer, Side client) {
  const bool redis =
      transfer.side == client ? StartsWithCommand(transfer) : Redis::IsPublished(transfer);
  return redis ? std::make_unique<Redis>(client) : nullptr;
}

}  // namespace stitch::framing
