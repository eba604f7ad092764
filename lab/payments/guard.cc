#include "lab/payments/guard.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <shared_mutex>

#include "lab/payments/connection.h"

namespace stitch::payments {
namespace {

std::mutex books_mutex;
std::shared_mutex books_rwlock;

template <typename Lock>
nlohmann::json NameOf(const Lock& lock) {
  return {{"lock", fmt::format("{}", fmt::ptr(&lock))}, {"lock_bytes", sizeof lock}};
}

}  // namespace

Guard::Guard(GuardKind kind, std::string path) : kind_(kind), path_(std::move(path)) {}

void Guard::Hold(bool exclusive, const std::function<void()>& body) const {
  if (kind_ == GuardKind::kMutex) {
    const std::lock_guard lock(books_mutex);
    body();
  } else if (kind_ == GuardKind::kFile) {
    thread_local const Descriptor file(open(path_.c_str(), O_CREAT | O_RDWR, 0600),
                                       "open " + path_);
    flock(file.get(), LOCK_EX);
    body();
    flock(file.get(), LOCK_UN);
  } else if (exclusive) {
    const std::lock_guard lock(books_rwlock);
    body();
  } else {
    const std::shared_lock lock(books_rwlock);
    body();
  }
}

nlohmann::json Guard::Name() const {
  if (kind_ == GuardKind::kFile) return nlohmann::json::object();
  return kind_ == GuardKind::kMutex ? NameOf(books_mutex) : NameOf(books_rwlock);
}

}  // namespace stitch::payments
