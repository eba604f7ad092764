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
  kObjects,
  kValues,
  kPositions,  // Differences from the prediction.
  kColumns,
};

inline constexpr uint8_t kOverflow = 255;

// Bits of Form::varies: the fields that are not as the form gives them.
inline constexpr uint8_t kObjectListed = 1;
inline constexpr uint8_t kObjectRepeated = 2;  // The one that was last listed for this thread.
inline constexpr uint8_t kValueListed = 4;
inline constexpr uint8_t kPositionListed = 8;
inline constexpr uint8_t kPositionPredicted = 16;
inline constexpr size_t kVariations = 32;

// An event less its time and thread. Most events are a plain copy of one.
struct Form {
  Type type;
  Op op;
  uint8_t flags;
  uint8_t varies;
  uint32_t syscall;
  uint32_t object;  // An index in the batch's objects.
  int32_t value;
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
