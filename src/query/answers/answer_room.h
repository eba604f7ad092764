// The memory for answers that cannot be divided into pages. Each reserves it before it is made.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>

#include "base/core/error.h"

namespace stitch {

class NoRoom : public Error {
 public:
  NoRoom() : Error("too many large answers are under way: try again") {}
};

// For any thread. It must outlive its reservations.
class AnswerRoom {
 public:
  using Reservation = std::shared_ptr<const void>;

  explicit AnswerRoom(uint64_t bytes = UINT64_MAX) : limit_(bytes) {}

  // Small answers always get room, and so does one that is alone. Throws NoRoom.
  Reservation Reserve(uint64_t bytes) {
    if (bytes <= kSmallBytes) return nullptr;
    const std::lock_guard lock(mutex_);
    if (used_ > 0 && used_ + bytes > limit_) throw NoRoom();
    used_ += bytes;
    return {this, [bytes](AnswerRoom* room) {
              const std::lock_guard lock(room->mutex_);
              room->used_ -= bytes;
            }};
  }

 private:
  static constexpr uint64_t kSmallBytes = 1 << 20;

  const uint64_t limit_;
  std::mutex mutex_;
  uint64_t used_ = 0;
};

}  // namespace stitch
