#include "query/answers/awaited.h"

#include "base/core/error.h"

namespace stitch {
namespace {

thread_local const Awaited* current = nullptr;

}  // namespace

Awaited::Awaited(std::function<bool()> has_left) : has_left_(std::move(has_left)) {
  current = this;
}

Awaited::~Awaited() { current = nullptr; }

void Awaited::RequireWaiting() {
  if (current != nullptr && current->has_left_())
    throw Error("the question was given up, since its client has closed the connection or left");
}

}  // namespace stitch
