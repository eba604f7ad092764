// What a protocol's parser finds out about queues. It stays in the collector.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "trace/event/queue.h"

namespace stitch::queues {

struct Message {
  // Of a message's start, only so much goes into its digest.
  static constexpr size_t kDigestBytes = 16 << 10;

  // `place` is whatever both ends know of where it was put. `start` is as much as was seen of its
  // `size` bytes.
  static Message OfBytes(std::string_view place, std::string_view start, uint64_t size);
  static Message OfId(std::string_view place, std::string_view id);

  // For one that was taken: notes what its process may repeat as it hands it on.
  void NoteContent(std::string_view bytes);

  uint64_t digest = 0;  // Not keyed yet. 0 if too little of it was seen.
  uint8_t bits = 0;     // As in a Type::kMessage.
  std::vector<uint64_t> ids{};
};

// Hashes of the first few words that look like random ids, in order.
void AddIdsIn(std::string_view bytes, std::vector<uint64_t>& ids);

// Becomes a Type::kQueue event, and those of its messages.
struct Talk {
  QueueStep step = QueueStep::kPut;
  std::string queue;
  uint32_t value = 0;  // Unless it is the number of messages.
  std::vector<Message> messages{};
  // So many of its report's edges come first. A put that is told by its reply precedes the end of
  // that, so that its call is still the oldest.
  size_t edges = 0;
};

}  // namespace stitch::queues
