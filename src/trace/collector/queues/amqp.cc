#include "trace/collector/queues/amqp.h"

#include <map>

#include "trace/collector/framing/fields.h"

namespace stitch::queues {
namespace {

using framing::BigEndian;
using framing::Cursor;
using framing::Fields;
using framing::Got;
using framing::Report;
using framing::Side;
using framing::Transfer;

enum FrameType : uint8_t { kMethod = 1, kHeader = 2, kBody = 3, kHeartbeat = 8 };
constexpr size_t kHeadBytes = 7;
constexpr uint32_t kLongestFrame = 1 << 27;
constexpr size_t kMostChannels = 64;  // With a message under way.
constexpr size_t kMostUnacknowledged = 4096;

// A class's number, and then its method's.
constexpr uint32_t kPublish = 60 << 16 | 40, kDeliver = 60 << 16 | 60, kGet = 60 << 16 | 70,
                   kGetOk = 60 << 16 | 71, kGetEmpty = 60 << 16 | 72, kAck = 60 << 16 | 80,
                   kReject = 60 << 16 | 90, kNack = 60 << 16 | 120, kChannelOpen = 20 << 16 | 10;

std::string_view ShortString(Fields& fields) { return fields.Take(fields.Number(1)); }

// A producer does not know the queues that its message reaches, so both ends go by its address.
std::string QueueOf(std::string_view exchange, std::string_view key) {
  if (key.empty() || key == exchange) return std::string(exchange);
  return exchange.empty() ? std::string(key) : std::string(exchange).append("/").append(key);
}

// Celery's workers tell each other how they are through these.
bool CarriesNoJobs(std::string_view exchange) {
  return exchange == "celeryev" || exchange.ends_with(".pidbox");
}

// A broker may add headers, but leaves the two ids alone.
std::string IdsAmong(Fields& properties) {
  const uint32_t present = properties.Number(2);
  const auto has = [&](int bit) { return (present >> bit & 1) != 0; };
  std::string ids;
  for (int bit = 15; bit >= 7; --bit) {
    if (!has(bit)) continue;
    const std::string_view value = bit == 13                ? properties.Take(properties.Number(4))
                                   : bit == 12 || bit == 11 ? properties.Take(1)
                                                            : ShortString(properties);
    if (bit == 10 || bit == 7) ids.append(1, 0).append(value);
  }
  return ids;
}

class Amqp : public framing::Framer {
 public:
  void Take(const Transfer& transfer, Report& report) override {
    if (!std::exchange(announced_, true))
      report.edges.push_back({transfer.position, 0, kFrameControl, Framing::kPush});
    if (transfer.position == 0 && transfer.head().starts_with("AMQP")) {
      for (Direction& each : directions_) each.in_step = true;
      return;
    }
    Direction& direction = directions_[transfer.side];
    direction.in_step = direction.in_step || BeginsFrame(transfer);
    if (!direction.in_step) return;
    for (Cursor cursor(transfer); !cursor.done();) {
      if (!Step(transfer.side, cursor, report)) return Lose(transfer.side, report);
    }
  }

  void Lose(Side side, Report& /*report*/) override { directions_[side] = {}; }
  Framing framing() const override { return Framing::kPush; }
  uint32_t Order(Side /*side*/) const override { return COPY_MOST; }

  size_t Footprint() const override {
    size_t bytes = 1024 + 256 * (unacknowledged_.size() + asked_.size());
    for (const Direction& direction : directions_) {
      bytes += direction.payload.Footprint();
      for (const auto& [channel, content] : direction.contents)
        bytes += 1024 + content.start.Footprint();
    }
    return bytes;
  }

 private:
  // A message whose frames are under way.
  struct Content {
    QueueStep step = QueueStep::kPut;
    std::string queue;
    std::string place;
    uint64_t tag = 0;
    bool came_before = false;
    bool has_header = false;
    uint64_t size = 0;
    uint64_t left = 0;
    framing::BodyStart start{};
    std::vector<uint64_t> ids{};
  };

  struct Direction {
    bool in_step = false;
    framing::Gathered<kHeadBytes> head;
    uint32_t left = 0;  // Of the frame, with its last byte.
    framing::BodyStart payload;
    std::map<uint16_t, Content> contents;  // By channel.
  };

  struct Delivered {
    std::string queue;
    uint64_t digest = 0;
  };

  // Some clients read a frame's head by itself.
  static bool BeginsFrame(const Transfer& transfer) {
    const std::string_view head = transfer.head();
    if (head.size() < kHeadBytes || (head[0] != kMethod && head[0] != kHeartbeat)) return false;
    const size_t end = kHeadBytes + BigEndian(head.substr(3, 4));
    return transfer.size == kHeadBytes ? end < 4096 : end < head.size() && head[end] == '\xce';
  }

  bool Step(Side side, Cursor& cursor, Report& report) {
    Direction& direction = directions_[side];
    if (direction.left == 0) {
      if (const Got got = direction.head.Fill(cursor, kHeadBytes); got != Got::kAll)
        return got == Got::kPart;
      direction.left = std::min(BigEndian(direction.head.view().substr(3)), kLongestFrame) + 1;
    }
    const char type = direction.head.view()[0];
    const uint16_t channel = BigEndian(direction.head.view().substr(1, 2));
    if (direction.left > kLongestFrame || ((type < kMethod || type > kBody) && type != kHeartbeat))
      return false;
    const auto content = direction.contents.find(channel);
    if (type != kBody) {
      direction.left -= direction.payload.Advance(cursor, direction.left - 1);
    } else if (content != direction.contents.end()) {
      const uint32_t taken = content->second.start.Advance(cursor, direction.left - 1);
      direction.left -= taken;
      content->second.left -= std::min<uint64_t>(content->second.left, taken);
    } else {
      direction.left -= cursor.Advance(direction.left - 1);
    }
    if (cursor.done()) return true;
    if (!cursor.Visible().empty() && cursor.Visible()[0] != '\xce') return false;
    direction.left -= cursor.Advance(1);
    direction.head.Clear();
    if (type == kMethod) {
      direction.contents.erase(channel);
      ReadMethod(side, channel, Fields(direction.payload.view()), report);
    } else if (type != kHeartbeat && content != direction.contents.end()) {
      if (type == kHeader) ReadHeader(direction.payload.view(), content->second);
      if (content->second.has_header && content->second.left == 0)
        Finish(channel, direction.contents.extract(content).mapped(), report);
    }
    direction.payload.Clear();
    return true;
  }

  static Talk& Say(QueueStep step, std::string queue, Report& report) {
    return report.talks.emplace_back(
        Talk{.step = step, .queue = std::move(queue), .edges = report.edges.size()});
  }

  void ReadMethod(Side side, uint16_t channel, Fields fields, Report& report) {
    const uint32_t method = fields.Number(4);
    if (side == framing::kOut && method != kPublish)
      return ReadClientsMethod(method, channel, fields, report);
    if (method == kGetEmpty && asked_.contains(channel))
      Say(QueueStep::kTake, asked_[channel], report);
    if (method != kPublish && method != kDeliver && method != kGetOk) return;
    Content content{method == kPublish   ? QueueStep::kPut
                    : method == kDeliver ? QueueStep::kDeliver
                                         : QueueStep::kTake};
    if (method == kPublish) {
      fields.Number(2);
    } else {
      if (method == kDeliver) ShortString(fields);
      content.tag = fields.Long();
      content.came_before = (fields.Number(1) & 1) != 0;
    }
    const std::string_view exchange = ShortString(fields), key = ShortString(fields);
    auto& contents = directions_[side].contents;
    if (!fields.whole() || CarriesNoJobs(exchange) || contents.size() == kMostChannels) return;
    content.queue = QueueOf(exchange, key);
    content.place.append(exchange).append(1, 0).append(key);
    contents[channel] = std::move(content);
  }

  void ReadClientsMethod(uint32_t method, uint16_t channel, Fields& fields, Report& report) {
    const auto from = [&](uint64_t tag) { return unacknowledged_.lower_bound({channel, tag}); };
    if (method == kChannelOpen) unacknowledged_.erase(from(0), from(UINT64_MAX));
    if (method == kGet) {
      fields.Number(2);
      if (asked_.size() == kMostChannels) asked_.clear();
      Say(QueueStep::kFetch, asked_[channel] = ShortString(fields), report);
    }
    if (method != kAck && method != kNack && method != kReject) return;
    const uint64_t tag = fields.Long();
    const bool all_before = method != kReject && (fields.Number(1) & 1) != 0;
    const auto past = from(tag == UINT64_MAX || (all_before && tag == 0) ? UINT64_MAX : tag + 1);
    for (auto at = from(all_before ? 0 : tag); at != past; at = unacknowledged_.erase(at)) {
      Say(method == kAck ? QueueStep::kAck : QueueStep::kReject, at->second.queue, report)
          .messages = {{at->second.digest}};
    }
  }

  static void ReadHeader(std::string_view payload, Content& content) {
    Fields fields(payload);
    fields.Number(4);
    content.size = content.left = fields.Long();
    content.place += IdsAmong(fields);
    content.has_header = true;
    if (content.step != QueueStep::kPut) AddIdsIn(payload, content.ids);
  }

  void Finish(uint16_t channel, Content& content, Report& report) {
    Message message = Message::OfBytes(content.place, content.start.view(), content.size);
    if (content.step != QueueStep::kPut) {
      if (content.came_before) message.bits |= kMessageCameBefore;
      message.ids = std::move(content.ids);
      message.NoteContent(content.start.view());
      // A client may have asked for no acknowledgements.
      if (unacknowledged_.size() == kMostUnacknowledged)
        unacknowledged_.erase(unacknowledged_.begin());
      unacknowledged_[{channel, content.tag}] = {content.queue, message.digest};
    }
    Say(content.step, std::move(content.queue), report).messages.push_back(std::move(message));
  }

  bool announced_ = false;
  std::array<Direction, 2> directions_;
  std::map<std::pair<uint16_t, uint64_t>, Delivered> unacknowledged_;  // By channel and tag.
  std::map<uint16_t, std::string> asked_;  // The queue of each channel's last get.
};

}  // namespace

std::unique_ptr<framing::Framer> FollowAmqpClient() { return std::make_unique<Amqp>(); }

}  // namespace stitch::queues
