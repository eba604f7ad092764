#include "cluster/results/calls.h"

#include "base/core/failure.h"

namespace stitch::results {

Message Failure(std::string_view error) {
  wire::Status status;
  status.set_error(std::string(error));
  return Pack(status);
}

void Attempt(Loop& loop, Demand demand, Task work, Finished done) {
  const auto error = std::make_shared<std::string>();
  loop.Offload(
      demand, [work = std::move(work), error] { *error = FailureOf(work); },
      [done = std::move(done), error] { done(*error); });
}

}  // namespace stitch::results
