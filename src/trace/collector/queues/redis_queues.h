// Finds what a client does with Redis's lists and streams. The framer says where each command and
// reply is, and only those of queues are looked into.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "trace/collector/framing/framer.h"

namespace stitch::queues {

class RedisQueues {
 public:
  // The framer has read the command that began at `position` up to `cursor`, which is at its end or
  // at the transfer's. `name` may be only a start yet.
  void ReadCommand(const framing::Cursor& cursor, uint32_t position, std::string_view name);
  // That was its end. `answered` tells whether it gets a reply.
  void EndCommand(bool answered, framing::Report& report);
  // The same for a reply.
  void ReadReply(const framing::Cursor& cursor, uint32_t position);
  void EndReply(framing::Report& report);

  size_t Footprint() const;

  // A command whose reply will say what became of it.
  struct Asked {
    enum Reply : uint8_t {
      kLength,
      kId,
      kValues,     // One, or an array of them.
      kKeyValues,  // A key, and then the same.
      kStreams,
      kEntries,
      kCursorEntries,
      kTransaction,
    };

    Reply reply = kLength;
    std::vector<std::string> keys{};
    std::vector<Message> messages{};
    bool came_before = false;
    uint32_t number = 0;  // Of its connection's commands, or of its transaction's.
    std::vector<Asked> parts{};
  };

 private:
  bool Expects() const { return !asked_.empty() && asked_.front().number == replies_; }

  framing::BodyStart command_;
  framing::BodyStart reply_;
  std::vector<Asked> asked_;          // The oldest first.
  std::optional<Asked> transaction_;  // Its `number` is that of the next part.
  uint32_t commands_ = 0;
  uint32_t replies_ = 0;
};

}  // namespace stitch::queues
