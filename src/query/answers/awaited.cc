#include "query/answers/awaited.h"

#include "base/core/error.h"

namespace stitch {
namespace {

thread_local const AwaitedAnswer* current = nullptr;

}  // namespace

AwaitedAnswer::AwaitedAnswer(std::function<bool()> has_left) : has_left_(std::move(has_left)) {
  current = this;
}

AwaitedAnswer::~AwaitedAnswer() { current = nullptr; }

void AwaitedAnswer::RequireWaiting() {
  if (current != nullptr && current->has_left_())
    throw Error("the question was given up, since its client has closed the connection or left");
}

}  // namespace stitch
