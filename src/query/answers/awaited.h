// Work on a question ends once nobody waits for its answer.
#pragma once

#include <functional>

namespace stitch {

// While one lives, its thread works for a caller that may leave.
class AwaitedAnswer {
 public:
  explicit AwaitedAnswer(std::function<bool()> has_left);
  ~AwaitedAnswer();
  AwaitedAnswer(const AwaitedAnswer&) = delete;

  // Throws Error if this thread's caller has left.
  static void RequireWaiting();

 private:
  const std::function<bool()> has_left_;
};

}  // namespace stitch
