// What a client of a broker does with a queue, in terms that fit every protocol. No field holds
// content.
//
// A Type::kQueue event is one step. It follows the frame, or else the transfer, that showed it:
//
//   object    the socket, or for kHandOver the pipe
//   position  the id of the queue, which is an ObjectKind::kEndpoint; 0 if that is not known
//   value     see QueueStep
//   flags     a QueueStep
//
// A Type::kMessage event follows it for each message of that step:
//
//   object           the same
//   position, value  the low and the high half of its mark
//   flags            the bits below
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "trace/event/event.h"

namespace stitch {

enum class QueueStep : uint8_t {
  kPut,       // The broker has them. `value` is the queue's length with them, or 0 if not known.
  kFetch,     // The client asks for some. `value` is 1 if the broker may keep it waiting.
  kTake,      // It has read `value` messages. With none, the queue was empty.
  kAck,       // It says that it has done with them,
  kReject,    // or that it could not.
  kHandOver,  // Its process has written one that it took to a pipe.
  kDeliver,   // As kTake, but it had not asked for these, and will not ask for the next.
};
inline constexpr std::array<std::string_view, 7> kQueueStepNames = {
    "put", "fetch", "take", "ack", "reject", "hand_over", "deliver"};

// A keyed hash of a queue's name and a message's id or bytes. It is equal wherever that message is
// seen, and 0 if too little of it was. No answer shows one.
using MessageMark = uint64_t;

inline constexpr uint8_t kMarkIsOfId = 1;         // The broker gave it that id.
inline constexpr uint8_t kMessageCameBefore = 2;  // The broker says that it is redelivered.
inline constexpr uint8_t kMessageIsGuessed = 4;   // Only order says which one was handed over.

constexpr MessageMark MarkOf(const Event& message) {
  return message.position | MessageMark{static_cast<uint32_t>(message.value)} << 32;
}

}  // namespace stitch
