#include "trace/collector/queues/redis_queues.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <charconv>

namespace stitch::queues {
namespace {

using Asked = RedisQueues::Asked;
using framing::Report;

constexpr size_t kMostBytes = 256 << 10;  // Of one command or reply.
constexpr size_t kMostAsked = 1024;
constexpr size_t kMostKeys = 32;
constexpr size_t kLongestKey = 512;
constexpr int64_t kMostMessages = 1 << 14;  // In one of them.
constexpr int kDeepest = 8;

// One of the protocol's values. What was not seen of it is missing from `text` and `parts`.
struct Value {
  static Value Parse(std::string_view& bytes, int depth = 0) {
    const size_t end = bytes.find("\r\n");
    if (end == bytes.npos || end == 0 || depth > kDeepest) return bytes = {}, Value();
    Value value{bytes[0], -1};
    std::from_chars(bytes.data() + 1, bytes.data() + end, value.number);
    bytes.remove_prefix(end + 2);
    if (value.number < 0) return value;
    if (value.type == '$') {
      value.text = bytes.substr(0, value.number);
      bytes.remove_prefix(std::min(bytes.size(), value.text.size() + 2));
    } else if (value.type == '*' || value.type == '%') {
      value.number = std::min(value.number, kMostMessages) * (value.type == '%' ? 2 : 1);
      while (!bytes.empty() && std::ssize(value.parts) < value.number)
        value.parts.push_back(Parse(bytes, depth + 1));
    }
    return value;
  }

  bool is_nil() const { return type == '_' || ((type == '$' || type == '*') && number < 0); }
  bool is_whole_text() const { return type == '$' && std::ssize(text) == number; }
  bool Is(std::string_view word) const {
    return std::ranges::equal(text, word, {}, absl::ascii_toupper);
  }
  const Value& operator[](size_t index) const {
    static const Value kUnseen;
    return index < parts.size() ? parts[index] : kUnseen;
  }

  char type = 0;  // 0 if it was not seen.
  int64_t number = 0;
  std::string_view text{};
  std::vector<Value> parts{};
};

enum class Verb : uint8_t {
  kPush,
  kPop,
  kPopAny,
  kPopMany,
  kAdd,
  kRead,
  kClaim,
  kAutoClaim,
  kAck,
  kMulti,
  kExec,
  kDiscard
};

constexpr auto kVerbs =
    std::to_array<std::pair<std::string_view, Verb>>({{"LPUSH", Verb::kPush},
                                                      {"RPUSH", Verb::kPush},
                                                      {"LPUSHX", Verb::kPush},
                                                      {"RPUSHX", Verb::kPush},
                                                      {"LPOP", Verb::kPop},
                                                      {"RPOP", Verb::kPop},
                                                      {"LMOVE", Verb::kPop},
                                                      {"BLMOVE", Verb::kPop},
                                                      {"RPOPLPUSH", Verb::kPop},
                                                      {"BRPOPLPUSH", Verb::kPop},
                                                      {"BLPOP", Verb::kPopAny},
                                                      {"BRPOP", Verb::kPopAny},
                                                      {"LMPOP", Verb::kPopMany},
                                                      {"BLMPOP", Verb::kPopMany},
                                                      {"XADD", Verb::kAdd},
                                                      {"XREAD", Verb::kRead},
                                                      {"XREADGROUP", Verb::kRead},
                                                      {"XCLAIM", Verb::kClaim},
                                                      {"XAUTOCLAIM", Verb::kAutoClaim},
                                                      {"XACK", Verb::kAck},
                                                      {"MULTI", Verb::kMulti},
                                                      {"EXEC", Verb::kExec},
                                                      {"DISCARD", Verb::kDiscard}});

std::optional<Verb> VerbOf(std::string_view name) {
  if (name.empty() || std::string_view("LRBXMED").find(absl::ascii_toupper(name[0])) == name.npos)
    return std::nullopt;
  for (const auto& [word, verb] : kVerbs) {
    if (std::ranges::equal(name, word, {}, absl::ascii_toupper)) return verb;
  }
  return std::nullopt;
}

// Kombu has a list for each priority, whose key goes on after a control character.
std::string QueueOf(std::string_view key) {
  return {key.begin(), std::ranges::find_if(key, absl::ascii_iscntrl)};
}

void Keep(framing::BodyStart& kept, const framing::Cursor& until, uint32_t position) {
  framing::Cursor from(until.transfer());
  from.Advance(std::max(static_cast<int32_t>(position - from.position()), 0));
  kept.Advance(from, until.position() - from.position(), kMostBytes);
}

Talk& Say(QueueStep step, std::string_view key, Report& report) {
  return report.talks.emplace_back(
      Talk{.step = step, .queue = QueueOf(key), .edges = report.edges.size()});
}

void SayOfEach(QueueStep step, const Asked& asked, uint32_t value, Report& report) {
  for (auto key = asked.keys.begin(); key != asked.keys.end(); ++key) {
    if (std::ranges::find(asked.keys.begin(), key, QueueOf(*key), QueueOf) == key)
      Say(step, *key, report).value = value;
  }
}

Message MessageOf(std::string_view key, const Value& value) {
  return value.type == '$' && value.number >= 0 ? Message::OfBytes(key, value.text, value.number)
                                                : Message();
}

void AddKeys(const Value& command, size_t first, int64_t count, Asked& asked) {
  for (size_t at = first; count-- > 0 && asked.keys.size() < kMostKeys; ++at) {
    if (!command[at].is_whole_text()) return;
    asked.keys.emplace_back(command[at].text.substr(0, kLongestKey));
  }
}

// Returns whether it may block.
bool AskOfStreams(const Value& command, Asked& asked) {
  bool blocks = false;
  size_t at = 1;
  for (; at < command.parts.size() && !command[at].Is("STREAMS"); ++at) {
    blocks |= command[at].Is("BLOCK");
    if (command[at].Is("GROUP")) at += 2;
  }
  const int64_t streams = (command.number - static_cast<int64_t>(at) - 1) / 2;
  AddKeys(command, at + 1, streams, asked);
  asked.came_before = command[0].Is("XREADGROUP") && command.parts.back().text != ">";
  return blocks;
}

// Tells what the command alone shows.
std::optional<Asked> Ask(Verb verb, const Value& command, Report& report) {
  bool blocks = absl::ascii_toupper(command[0].text[0]) == 'B';
  Asked asked;
  if (verb == Verb::kPopAny) {
    asked.reply = Asked::kKeyValues;
    AddKeys(command, 1, command.number - 2, asked);
  } else if (verb == Verb::kPopMany) {
    asked.reply = Asked::kKeyValues;
    const std::string_view count = command[blocks ? 2 : 1].text;
    int64_t keys = 0;
    std::from_chars(count.begin(), count.end(), keys);
    AddKeys(command, blocks ? 3 : 2, keys, asked);
  } else if (verb == Verb::kRead) {
    asked.reply = Asked::kStreams;
    blocks = AskOfStreams(command, asked);
  } else {
    AddKeys(command, 1, 1, asked);
    asked.came_before = verb == Verb::kClaim || verb == Verb::kAutoClaim;
    asked.reply = verb == Verb::kPush    ? Asked::kLength
                  : verb == Verb::kAdd   ? Asked::kId
                  : verb == Verb::kPop   ? Asked::kValues
                  : verb == Verb::kClaim ? Asked::kEntries
                                         : Asked::kCursorEntries;
  }
  if (asked.keys.empty()) return std::nullopt;
  const std::string& key = asked.keys[0];
  if (key.starts_with("rq:results:")) return std::nullopt;
  if (verb == Verb::kAck) {
    Talk& talk = Say(QueueStep::kAck, key, report);
    for (size_t at = 3; command[at].is_whole_text(); ++at)
      talk.messages.push_back(Message::OfId(key, command[at].text));
    return std::nullopt;
  }
  for (int64_t at = 2; verb == Verb::kPush && at < command.number; ++at)
    asked.messages.push_back(MessageOf(key, command[at]));
  if (verb != Verb::kPush && verb != Verb::kAdd)
    SayOfEach(QueueStep::kFetch, asked, blocks ? 1 : 0, report);
  return asked;
}

void TakeValues(std::string_view key, const Value& values, Report& report) {
  key = key.substr(0, kLongestKey);
  Talk& talk = Say(QueueStep::kTake, key, report);
  const auto add = [&](const Value& value) {
    talk.messages.emplace_back(MessageOf(key, value)).NoteContent(value.text);
  };
  if (values.type != '*') return add(values);
  for (int64_t at = 0; at < values.number; ++at) add(values[at]);
}

void TakeEntries(std::string_view key, const Value& entries, bool came_before, Report& report) {
  if (entries.type != '*' || entries.number <= 0) return;
  key = key.substr(0, kLongestKey);
  Talk& talk = Say(QueueStep::kTake, key, report);
  for (int64_t at = 0; at < entries.number; ++at) {
    const Value& entry = entries[at];
    // With JUSTID it has only changed hands. One that was deleted meanwhile has no fields.
    if (entry.type == '$' || entry.is_nil() || entry[1].is_nil()) continue;
    Message& message = talk.messages.emplace_back(
        entry[0].is_whole_text() ? Message::OfId(key, entry[0].text) : Message());
    if (came_before) message.bits |= kMessageCameBefore;
    for (const Value& field : entry[1].parts) message.NoteContent(field.text);
  }
  if (talk.messages.empty()) report.talks.pop_back();
}

void Put(std::string_view key, std::vector<Message> messages, int64_t length, Report& report) {
  Talk& talk = Say(QueueStep::kPut, key, report);
  talk.value = std::min<int64_t>(length, INT32_MAX);
  talk.messages = std::move(messages);
  talk.edges -= talk.edges > 0;
}

void Answer(Asked& asked, const Value& reply, Report& report) {
  if (reply.type == '-' || reply.type == 0) return;
  if (asked.reply == Asked::kTransaction) {
    for (Asked& part : asked.parts) Answer(part, reply[part.number], report);
    return;
  }
  const std::string& key = asked.keys[0];
  if (asked.reply == Asked::kLength) {
    if (reply.type == ':' && reply.number > 0)
      Put(key, std::move(asked.messages), reply.number, report);
  } else if (asked.reply == Asked::kId) {
    if (reply.is_whole_text()) Put(key, {Message::OfId(key, reply.text)}, 0, report);
  } else if (reply.is_nil()) {
    if (!asked.came_before) SayOfEach(QueueStep::kTake, asked, 0, report);
  } else if (asked.reply == Asked::kValues) {
    if (reply.type == '$' || reply.type == '*') TakeValues(key, reply, report);
  } else if (asked.reply == Asked::kKeyValues) {
    if (reply[0].is_whole_text()) TakeValues(reply[0].text, reply[1], report);
  } else if (asked.reply != Asked::kStreams) {
    TakeEntries(key, asked.reply == Asked::kEntries ? reply : reply[1], true, report);
  } else if (reply.type == '%') {
    for (size_t at = 0; at < reply.parts.size(); at += 2)
      TakeEntries(reply[at].text, reply[at + 1], asked.came_before, report);
  } else {
    for (const Value& stream : reply.parts)
      TakeEntries(stream[0].text, stream[1], asked.came_before, report);
  }
}

}  // namespace

void RedisQueues::ReadCommand(const framing::Cursor& cursor, uint32_t position,
                              std::string_view name) {
  constexpr uint32_t kUntilNamed = 32;
  const bool unnamed = cursor.done() && cursor.position() - position < kUntilNamed &&
                       !cursor.transfer().EndsWith("\r\n");
  if (VerbOf(name) || name.empty() || unnamed) Keep(command_, cursor, position);
}

void RedisQueues::EndCommand(bool answered, Report& report) {
  const uint32_t number = std::exchange(commands_, commands_ + (answered ? 1 : 0));
  const uint32_t part = transaction_ ? transaction_->number++ : 0;
  std::string_view bytes = command_.view();
  if (bytes.empty() && command_.whole()) return;
  const Value command = Value::Parse(bytes);
  const std::optional<Verb> verb = VerbOf(command[0].text);
  std::optional<Asked> asked;
  if (verb == Verb::kMulti) {
    transaction_ = {Asked::kTransaction};
  } else if (verb == Verb::kExec || verb == Verb::kDiscard) {
    asked = std::exchange(transaction_, {});
    if (verb == Verb::kDiscard || (asked && asked->parts.empty())) asked.reset();
  } else if (verb) {
    asked = Ask(*verb, command, report);
  }
  command_.Clear();
  std::vector<Asked>& list = transaction_ ? transaction_->parts : asked_;
  // A reply may be read on another thread before its command's write has returned.
  if (!asked || !answered || list.size() == kMostAsked ||
      static_cast<int32_t>(number - replies_) < 0)
    return;
  asked->number = transaction_ ? part : number;
  list.push_back(std::move(*asked));
}

void RedisQueues::ReadReply(const framing::Cursor& cursor, uint32_t position) {
  if (Expects()) Keep(reply_, cursor, position);
}

void RedisQueues::EndReply(Report& report) {
  if (Expects()) {
    std::string_view bytes = reply_.view();
    Answer(asked_.front(), Value::Parse(bytes), report);
    asked_.erase(asked_.begin());
    reply_.Clear();
  }
  ++replies_;
}

size_t RedisQueues::Footprint() const {
  size_t bytes = command_.Footprint() + reply_.Footprint();
  const auto add = [&](const Asked& asked) {
    bytes += sizeof asked + asked.messages.size() * sizeof(Message);
    for (const std::string& key : asked.keys) bytes += sizeof(std::string) + key.size();
  };
  for (const Asked& asked : asked_) {
    add(asked);
    std::ranges::for_each(asked.parts, add);
  }
  if (transaction_) std::ranges::for_each(transaction_->parts, add);
  return bytes;
}

}  // namespace stitch::queues
