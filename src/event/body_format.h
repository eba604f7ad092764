// What the encoder and the decoder of a batch's body share.
#pragma once

#include <algorithm>
#include <cstdint>

#include "event/event.h"

namespace stitch::body {

// In the order in which they are stored, each as a zstd frame.
enum Column : uint8_t {
  kTables,     // Definitions, then the batch's threads, objects and forms.
  kTimes,      // A byte for each event.
  kThreads,    // A byte for each event.
  kForms,      // A byte for each event, grouped by thread.
  kOverflows,  // The rest of each number that did not fit its byte.
  kObjects,    // Grouped by thread.
  kValues,     // Grouped by thread.
  kPositions,  // Differences from the prediction.
  kColumns,
};

inline constexpr uint8_t kOverflow = 255;
// The first two thread codes stand for the previous event's thread and the one before that.
inline constexpr uint32_t kRecentThreads = 2;

enum class ObjectIs : uint8_t { kNone, kThreadsLast, kListed };
enum class PositionIs : uint8_t { kZero, kPredicted, kListed };

// All of an event that tends to repeat, and where to find the rest.
struct Form {
  Type type;
  Op op;
  uint8_t flags;
  ObjectIs object : 2;
  PositionIs position : 2;
  uint8_t value_is_listed : 4;
  uint16_t syscall;
  int16_t value;
};

// Each object has this many running positions: read, written, arrived, and one for all else.
inline constexpr uint32_t kTracks = 4;

constexpr uint32_t TrackOf(Type type, Op op) {
  if (type == Type::kArrive) return 2;
  if (type != Type::kExit) return 3;
  return op == Op::kRead ? 0 : op == Op::kWrite ? 1 : 3;
}

constexpr uint32_t Mask(bool set) { return set ? UINT32_MAX : 0; }

// Where the next event of this track is expected.
constexpr uint32_t Predict(uint32_t position, int32_t value) {
  return position + std::max(value, 0);
}

}  // namespace stitch::body
