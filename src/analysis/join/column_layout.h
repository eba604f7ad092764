// What the writer and the reader of columns share: docs/formats/graphs.md.
#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "analysis/join/forest.h"

namespace stitch::join::column_layout {

enum Column : uint8_t {
  // These repeat in runs.
  kShapes,  // Each hop's flags, counts and kinds of segments.
  kTexts,   // Labels, endpoints and extras, and hops that are stored whole.
  // In these some bytes are more common than others.
  kBundles,
  kReferences,
  kLinks,
  kCounts,
  kCallTimes,
  kLowTimes,  // The first byte of each duration, and the others.
  kHighTimes,
  kSteps,  // From one position or start to the next.
  // And these are random.
  kNoise,
  kShapeNumbers,  // 0 for a hop whose shape is new, or else its number. Not in version 3.
  kColumns,
};

// With so many bundles, few requests have a hop of any one. Then the columns are followed by where
// the labels begin in kTexts, so that a reader can tell at once which hops it wants.
inline constexpr size_t kManyBundles = 32;

// A hop's first byte of kShapes is its role, plus this if it is stored whole.
inline constexpr uint8_t kWhole = 4;
inline constexpr uint8_t kShortChecksum = 8;  // Or plus this.
// What comes before a call's times is a part of the shape up to this size. It was 1 in version 4.
inline constexpr size_t kShortCallHead = 2;
// A link's byte says that its connection is new; or known, and then whether the position and size
// are not the expected ones; or else is kPaired plus its index among the links that its request has
// had once. Any of those may have kNewEnd added.
inline constexpr uint8_t kNewConnection = 0;
inline constexpr uint8_t kKnownConnection = 4;
inline constexpr uint8_t kMoved = 1;
inline constexpr uint8_t kResized = 2;
inline constexpr uint8_t kPaired = 8;
inline constexpr uint8_t kNewEnd = 128;

// What was last seen of a connection.
template <typename End>
struct Connection {
  uint64_t key = 0;
  uint32_t position = 0;  // After the last request.
  uint32_t size = 0;
  std::array<End, 2> ends{};  // The client's and the server's endpoint.
};

// A call and its callee have the same link, mostly the same size, and begin at about one time.
struct Half {
  uint64_t key = 0;
  uint32_t position = 0;
  uint32_t size = 0;
  uint32_t connection = 0;  // Its number.
  uint32_t start = 0;       // Of a call, in cluster time.
};

// The links that one request has had once.
class Unpaired {
 public:
  void Clear() { size_ = 0; }
  void Add(const Half& half) {
    halves_[size_] = half;
    size_ += size_ < kMost;
  }
  Half Take(size_t index) { return std::exchange(halves_[index], halves_[--size_]); }
  size_t size() const { return size_; }
  const Half& operator[](size_t index) const { return halves_[index]; }

 private:
  static constexpr size_t kMost = 64;

  size_t size_ = 0;
  std::array<Half, kMost + 1> halves_;
};

// What is expected of the starts of one bundle's hops. A callee should begin as long after its
// cause, which is its call or else its root, as the last one did.
struct Clock {
  uint32_t Expected(Role role, uint32_t cause) const {
    return role == Role::kRoot ? last : cause + last;
  }
  void Set(Role role, uint32_t start, uint32_t cause) {
    last = role == Role::kRoot ? start : start - cause;
  }

  uint32_t offset = 0;  // From its host's time to the cluster's, roughly.
  uint32_t last = 0;
};

}  // namespace stitch::join::column_layout
