#include "base/core/detached.h"

#include <pthread.h>

#include <memory>
#include <system_error>

namespace stitch {

void RunDetached(std::function<void()> work) {
  using Work = std::function<void()>;
  const auto run = [](void* given) noexcept -> void* {
    (*std::unique_ptr<Work>(static_cast<Work*>(given)))();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  auto* const given = new Work(std::move(work));
  pthread_t thread = 0;
  const int error = pthread_create(&thread, &attributes, run, given);
  pthread_attr_destroy(&attributes);
  if (error == 0) return;
  delete given;
  throw std::system_error(error, std::generic_category());
}

}  // namespace stitch
