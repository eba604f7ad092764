// Connections on which neither end answers the other, known by a message from their midst.
#include "trace/collector/framing/framer.h"
#include "trace/collector/queues/amqp.h"

namespace stitch::framing {
namespace {

using namespace std::string_view_literals;

bool IsNats(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  if (head.starts_with("INFO {\"") || head.starts_with("CONNECT {\"")) return true;
  // A message's line ends in its size.
  const size_t end = head.substr(0, 512).find("\r\n");
  return (head.starts_with("PUB ") || head.starts_with("HPUB ") || head.starts_with("MSG ") ||
          head.starts_with("HMSG ")) &&
         end != head.npos && head[end - 1] >= '0' && head[end - 1] <= '9';
}

// A greeting, a heartbeat, or a whole frame with a method of version 0-9-1: its type, channel and
// length, the method's class, and a fixed last byte. A publisher that waits for its confirmation is
// followed to the broker like any other waiter.
bool IsAmqp(const Transfer& transfer) {
  const std::string_view head = transfer.head();
  if ((head.size() == 8 && head.starts_with("AMQP") && head[4] < 4) ||
      head == "\x08\0\0\0\0\0\0\xce"sv)
    return true;
  if (head.size() < 12 || head[0] != 1) return false;
  const size_t end = size_t{7} + BigEndian(head.substr(3, 4));
  return end < head.size() && head[end] == '\xce' && head[7] == 0 &&
         "\x0a\x14\x28\x32\x3c\x55\x5a"sv.find(head[8]) != head.npos;
}

// A standby's report of its progress, or the primary's keep-alive.
bool IsPostgresReplication(const Transfer& transfer, Side client) {
  return transfer.head().starts_with(transfer.side == client ? "d\0\0\0\x26r"sv : "d\0\0\0\x16k"sv);
}

// One whole frame: text, binary, ping or pong. Only a client masks.
bool IsWebSocketFrame(const Transfer& transfer, Side client) {
  const std::string_view head = transfer.head();
  if (head.size() < 2 || "\x81\x82\xc1\xc2\x89\x8a"sv.find(head[0]) == head.npos) return false;
  const uint32_t second = BigEndian(head.substr(1, 1));
  const bool masked = second >> 7 != 0;
  const uint32_t length = second & 127;
  const uint32_t rest = length == 126 ? 2 + BigEndian(head.substr(2, 2)) : length;
  return masked == (transfer.side == client) && length != 127 &&
         transfer.size == 2 + (masked ? 4 : 0) + rest;
}

class Push : public Framer {
 public:
  // So many transfers in a row must be WebSocket frames first.
  Push(Side client, int doubts) : client_(client), doubts_(doubts) {}

  void Take(const Transfer& transfer, Report& report) override {
    if (announced_) return;
    if (doubts_ > 0 && !IsWebSocketFrame(transfer, client_)) return Lose(transfer.side, report);
    announced_ = --doubts_ <= 0;
    if (announced_) report.edges.push_back({transfer.position, 0, kFrameControl, Framing::kPush});
  }

  void Lose(Side /*side*/, Report& report) override { report.finished = !announced_; }

  Framing framing() const override { return announced_ ? Framing::kPush : Framing::kUnknown; }
  bool recognised() const override { return doubts_ <= 0; }

  uint32_t Order(Side /*side*/) const override {
    return announced_ ? COPY_NOTHING : COPY_UNDECIDED;
  }

 private:
  Side client_;
  int doubts_;
  bool announced_ = false;
};

}  // namespace

std::unique_ptr<Framer> RecognisePush(const Transfer& transfer, Side client) {
  if (client == kOut && IsAmqp(transfer)) return queues::FollowAmqpClient();
  if (IsNats(transfer) || IsAmqp(transfer) || IsPostgresReplication(transfer, client))
    return std::make_unique<Push>(client, 0);
  return IsWebSocketFrame(transfer, client) ? std::make_unique<Push>(client, 3) : nullptr;
}

}  // namespace stitch::framing
