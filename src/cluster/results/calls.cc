#include "cluster/results/calls.h"

namespace stitch::results {

Message Failure(std::string_view error) {
  wire::Status status;
  status.set_error(std::string(error));
  return Pack(status);
}

void Attempt(Loop& loop, Loop::Pool pool, Task work, Finished done) {
  const auto error = std::make_shared<std::string>();
  loop.Offload(
      pool,
      [work = std::move(work), error] {
        try {
          work();
        } catch (const Error& thrown) {
          *error = thrown.what();
        }
      },
      [done = std::move(done), error] { done(*error); });
}

void Pass(Loop& loop, Loop::Pool pool, uint64_t bytes, Task work, Finished done) {
  constexpr uint64_t kShortBytes = 1 << 20;  // About a millisecond.
  if (bytes > kShortBytes) return Attempt(loop, pool, std::move(work), std::move(done));
  loop.Post([work = std::move(work), done = std::move(done)] {
    try {
      work();
    } catch (const Error& error) {
      return done(error.what());
    }
    done({});
  });
}

}  // namespace stitch::results
